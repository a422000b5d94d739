//! No command guesses which of two operators or nodes a name means.

use crate::shell::{Shell, text};

/// Lists a node that never runs, and gives its key.
fn add(shell: &Shell, operator: &str, folder: &str, name: &str, operator_name: &str) -> String {
    let init = format!(
        "keelway node init --config {folder}/node.toml --name {name} --site here --operator {operator} \
         --operator-name {operator_name} --peers-listen 127.0.0.1:1 --clients-listen 127.0.0.1:2"
    );
    let key = text(&shell.json(0, &init)["key"]);
    shell.ok(&format!("keelway node add {folder}/card.toml --key {operator}"));
    key
}

fn network() -> Shell {
    let shell = Shell::with_network(3);
    shell.ok("cp home/dev/keys/*.key home/keys
              for key in acme dune; do keelway operator admit $(keelway key new $key) --key steward; done");
    shell
}

#[test]
fn a_name_that_may_mean_two_operators_removes_neither() {
    let shell = network();
    let remove = |name: &str| format!("keelway operator remove {name} --key steward");
    let operators =
        || Vec::from_iter(shell.json_lines(0, "keelway operator list").iter().map(|one| text(&one["name"])));
    add(&shell, "acme", "a", "a", "Honest");
    add(&shell, "dune", "d", "d", "acme");
    shell.fails(1, &remove("acme"), "more than one operator");
    // A name passes from one to the other.
    add(&shell, "acme", "a", "a", "Renamed");
    add(&shell, "dune", "d", "d", "Honest");
    shell.fails(1, &remove("Honest"), "listed as Renamed");
    assert_eq!(operators().len(), 5);

    let key = text(&shell.json(0, "keelway key show acme")["key"]);
    add(&shell, "dune", "d", "d", &key);
    shell.ok(&remove("Renamed"));
    shell.ok(&format!("{} || true", remove(&key)));
    assert_eq!((operators().len(), operators().contains(&key)), (4, true));
    add(&shell, "dune", "d", "d", "Renamed");
    shell.fails(1, &remove("Renamed"), "formerly Renamed");
}

#[test]
fn a_name_that_a_retired_node_shares_does_not_stand_for_its_replacement() {
    let shell = network();
    let old = add(&shell, "acme", "old", "twin", "acme");
    shell.ok("keelway node retire twin --key acme");
    let new = add(&shell, "acme", "new", "Twin", "acme");
    for command in [
        "node retire twin --key acme",
        "node drain twin --key acme",
        "recover plan --lost twin --out plan",
        "recover plan --at twin=http://127.0.0.1:2 --out plan",
    ] {
        let exit = if command.starts_with("recover") { 2 } else { 1 };
        shell.fails(exit, &format!("keelway {command}"), "more than one node is named twin");
    }
    let retired =
        |name: &str, by: &str| text(&shell.json(0, &format!("keelway node retire {name} --key {by}"))["key"]);
    assert_eq!([retired(&old, "acme"), retired(&new, "acme")], [old, new]);
    let foreign = add(&shell, "dune", "foreign", "twin", "dune");
    assert_eq!(retired("twin", "dune"), foreign);
}

#[test]
fn a_node_that_is_named_like_a_key_is_not_taken_for_it() {
    let shell = network();
    let key = text(&shell.json(0, "keelway status")["nodes"][0]["key"]);
    add(&shell, "dune", "d", &key, "dune");
    crate::commands::eventually(&shell, &format!("(keelway status --nodes || true) | grep '{key} *dune'"));
    shell.ok(&format!("keelway ns create room; keelway ns consent room --to {key},node2,node3"));
}
