//! What the stewards must tell `recover plan`, since no node and no backup knows it.

use crate::commands::eventually;
use crate::shell::{Shell, text};

const PLAN: &str = "keelway recover plan node1.kwb --out plan --replace --timeout 2s";
const BACK_UP: &str = "keelway node backup node1.kwb --config home/dev/node1/node.toml --replace";

/// Nodes that all sit on each committee, and a backup of the first that holds one bid.
fn backed_up(nodes: usize) -> Shell {
    let shell = Shell::offline();
    shell.ok(&format!("keelway dev --detach --nodes {nodes} --members {nodes} --operators 1"));
    shell.ok("cp home/dev/keys/*.key home/keys; keelway ns create auction; keelway write auction first");
    shell.ok(&format!("cp home/keys/{{{},acme}}.key", text(&shell.nodes()[0]["operator"])));
    let export = "keelway export auction --backup node1.kwb --out export --replace --json";
    eventually(&shell, &format!("{BACK_UP}; {export} | jq -e '.last_seq >= 2'"));
    shell
}

#[test]
fn a_backup_from_before_every_change_of_key_recovers_the_loss_of_all_disks() {
    let shell = backed_up(5);
    shell.ok("for n in 1 2 3 4 5; do
        keelway node rotate-key --config home/dev/node$n/node.toml --key acme; done");
    let plan = format!("{PLAN} --card home/dev/node?/card.toml");
    shell.fails(2, &plan.replace("2s", "60s"), "node add");
    shell.ok("keelway dev stop; rm -r home/dev/node?/data");
    shell.ok("for n in 1 2 3 4 5; do keelway dev start node$n --new-disk; done");
    shell.fails(5, &format!("{PLAN} --lost-silent"), "--card");

    eventually(&shell, &format!("{plan} --json | jq -e '.cards | length == 5'"));
    shell.ok("keelway sign plan --key steward; keelway recover apply plan; keelway ns resume auction");
    shell.ok("keelway write auction second; keelway read auction | grep first");
    eventually(&shell, "keelway status");
    shell.ok("keelway node add home/dev/node1/card.toml --key acme");
}

#[test]
fn a_steward_who_has_applied_a_plan_signs_no_denial_of_that() {
    let shell = backed_up(3);
    let (network, url) = (shell.json(0, "keelway dev status")["network"].clone(), &shell.nodes()[0]["url"]);
    let renew = "keelway dev stop; rm -r home/dev/node1/data; keelway dev start node1 --new-disk";
    let plan = format!("{PLAN} --lost node2,node3");
    shell.ok(renew);
    eventually(&shell, &plan);
    shell.ok(&format!("keelway sign plan --key steward; keelway recover apply plan; cp plan first; {renew}"));

    let denial = format!("{plan} --never-applied 1");
    shell.fails(2, &denial, "has run here");
    let elsewhere = format!("--home other --network {} --node {}", text(&network), text(url));
    eventually(&shell, &format!("{denial} --after first {elsewhere}"));
    shell.fails(3, "keelway sign plan --key steward", "--applied 1");
}
