//! An auction house signs bidders up in mid-sale, survives a leaked key, settles a dispute and
//! deletes old lots.

use crate::shell::{Shell, text};
use serde_json::json;
use std::fs;

fn new_keys(shell: &Shell, names: &str) {
    shell.ok(&format!("for name in {names}; do keelway key new $name; done"));
}

/// A node that has no seat on the namespace's committee.
fn outsider(shell: &Shell, ns: &str) -> String {
    let members = shell.json(0, &format!("keelway ns show {ns}"))["members"].as_array().unwrap().clone();
    text(&shell.nodes().iter().find(|node| !members.contains(&node["name"])).unwrap()["url"])
}

#[test]
fn the_whole_story() {
    let shell = Shell::with_network(5);
    new_keys(&shell, "ann ben cat auctioneer desk desk2 alice bob carol thief crony late");
    let seq = |script: &str| shell.json(0, script)["seq"].as_u64().unwrap();
    let refusal = |script: &str| text(&shell.json(3, script)["reason"]);
    let by_partners = |change: &str| {
        shell.ok(&format!("rm -f change; keelway {change} --propose change"));
        shell.ok("keelway sign change --key ann; keelway sign change --key cat");
        seq("keelway submit change")
    };

    // Any two of three partners own the lot. One is not enough, and a stranger's signature is no help.
    shell.ok("keelway ns create lot --owners ann,ben,cat --threshold 2 --propose lot");
    shell.ok("cp lot lot-ben; keelway sign lot --key ann; keelway sign lot --key thief");
    shell.fails(5, "keelway submit lot", "2 of the owners must sign, and it has 1");
    shell.ok("keelway sign lot-ben --key ben");
    assert_eq!(seq("keelway submit lot lot-ben"), 1);
    shell.exits(5, "keelway grant lot auctioneer --role admin --key ann");
    let appointed = by_partners("grant lot auctioneer --role admin");
    shell.ok("keelway sign change --key ben");
    assert_eq!(seq("keelway submit change"), appointed, "a change applies once, whoever signs it");
    shell.ok("keelway grant lot desk --role inviter --key auctioneer");
    shell.exits(5, "keelway grant lot crony --role inviter --key desk");

    // The desk signs bidders up in mid-sale, with no network.
    shell.ok("for guest in alice bob late; do keelway invite lot $guest --read --key desk >$guest; done");
    let first_bid = seq("keelway write lot 100 --key alice --invitation alice");
    shell.fails(3, "keelway write lot 105 --key thief --invitation bob", "not for thief");
    let last_honest = seq("keelway write lot 110 --key bob --invitation \"$(cat bob)\"");
    shell.ok("keelway invite lot carol --key desk --expires 2020-01-01T00:00:00+01:00 >carol");
    assert_eq!(refusal("keelway write lot 115 --key carol --invitation carol"), "invitation_expired");

    // The desk's key leaks. The thief invites itself, grants a crony, and keeps a spare invitation.
    shell.ok("keelway invite lot thief --read --key desk >thief; keelway grant lot crony --key desk");
    let stolen_bid = seq("keelway write lot 999 --key thief --invitation thief");
    let watching = shell.start("keelway read lot --follow --json --key thief");
    while watching.next().unwrap()["seq"] != stolen_bid {}
    let revoked = seq(&format!("keelway revoke lot desk --grants after {last_honest} --key auctioneer"));
    shell.exits(5, "keelway write lot 1000 --key thief");
    shell.exits(5, "keelway write lot 1000 --key crony");
    assert_eq!(refusal("keelway write lot 1000 --key thief --invitation thief"), "issuer_revoked");
    assert_eq!(refusal("keelway write lot 1000 --key late --invitation late"), "issuer_revoked");
    assert_eq!(refusal("keelway grant lot crony --key desk"), "revoked");
    assert_eq!(refusal("keelway grant lot desk --key auctioneer"), "names_revoked_key");

    // The sale goes on, with the honest bidders and a new desk.
    shell.ok(
        "keelway grant lot desk2 --role inviter --key auctioneer; keelway invite lot late --key desk2 >late",
    );
    shell.ok("keelway write lot 120 --key late --invitation late");
    let winning = shell.json(0, "keelway write lot 130 --key alice --receipt won");
    let (seen, code) = watching.finish();
    assert!(code == Some(5) && seen.iter().all(|entry| entry["seq"].as_u64() <= Some(revoked)), "{seen:?}");
    shell.ok("keelway ns set lot --close-at 1h --key auctioneer; keelway ns set lot --close-at 2h --key auctioneer");
    let closed = seq("keelway ns close lot --key auctioneer");
    assert_eq!(refusal("keelway write lot 140 --key bob --id late-bid --receipt lost"), "closed");

    // Bob disputes the result. A node outside the committee answers from the policy entries.
    let may_write = format!("keelway may-write lot --key auctioneer --node {}", outsider(&shell, "lot"));
    shell.exits(5, &format!("{may_write} alice --at {}", first_bid - 1));
    assert_eq!(shell.ok(&format!("{may_write} alice --at {}", winning["seq"])), "yes");
    assert_eq!(shell.ok(&format!("{may_write} thief --at {revoked}")), "yes");
    assert_eq!(shell.json(5, &format!("{may_write} thief --at {}", revoked + 1))["reason"], "not_writer");
    assert_eq!(shell.json(3, &format!("{may_write} desk --at {}", revoked + 1))["reason"], "revoked");
    assert_eq!(shell.json(3, &format!("{may_write} bob"))["reason"], "closed");
    let id = text(&winning["id"]);
    assert_eq!(shell.json(0, &format!("keelway fate lot --id {id} --key alice"))["seq"], winning["seq"]);
    assert_eq!(
        shell.json(0, &format!("keelway fate lot --id {id} --signer alice --key bob"))["seq"],
        winning["seq"]
    );
    shell.exits(5, "keelway fate lot --id late-bid --key bob");
    assert_eq!(shell.json(0, "keelway ns show lot")["last_seq"], closed, "asking leaves no entry");
    shell.ok("keelway export lot --out sale --key auctioneer");

    // Old bids are trimmed, and later the whole lot is deleted.
    by_partners(&format!("ns trim lot --below {}", winning["seq"]));
    shell.fails(5, "keelway read lot --key auctioneer --from 1", &format!("read from {}", winning["seq"]));
    assert_eq!(shell.data(&format!("keelway read lot --key auctioneer --from {}", winning["seq"])), ["130"]);
    assert_eq!(shell.ok(&format!("{may_write} alice --at {first_bid}")), "yes");
    shell.ok("keelway export lot --out trimmed --key auctioneer");
    let deleted = by_partners("ns delete lot");
    shell.fails(5, "keelway read lot --key auctioneer", &format!("deleted at {deleted}"));
    assert_eq!(refusal("keelway write lot 1 --key alice"), "deleted");
    shell.ok("keelway export lot --out tombstone --key auctioneer");

    // A judge has the files, the network's ID and nothing else.
    let network = text(&shell.json(0, "keelway dev status")["network"]);
    shell.ok("keelway dev stop");
    let verify =
        |code, file| shell.json(code, &format!("keelway verify {file} --home judge --network {network}"));
    assert_eq!(
        (&verify(0, "sale")["first_seq"], &verify(0, "sale")["last_seq"]),
        (&json!(1), &json!(closed))
    );
    assert_eq!(verify(0, "trimmed")["first_seq"], winning["seq"]);
    assert_eq!(verify(0, "tombstone")["last_seq"], deleted);
    let won = verify(0, "won");
    assert_eq!((&won["seq"], &won["write"]["data"]), (&winning["seq"], &json!("130")));
    assert_eq!(won["write"]["signer"], shell.json(0, "keelway key show alice")["key"]);
    assert_eq!(verify(0, "lost")["reason"], "closed");

    let mut sale = fs::read(shell.path("sale")).unwrap();
    let bid = sale.windows(7).position(|bytes| bytes == b"\x03\0\0\x00110").unwrap();
    sale[bid + 4] = b'9';
    fs::write(shell.path("forged"), sale).unwrap();
    assert_eq!(verify(6, "forged")["first_bad_entry"], last_honest);
    shell.fails(6, &format!("keelway verify sale --network {}", "ab".repeat(32)), "not from the one given");
}

#[test]
fn ungranted_and_revoked_readers_get_no_data() {
    let shell = Shell::with_network(5);
    new_keys(&shell, "reader writer stranger");
    let ns = shell.ok("keelway ns create vault");
    shell.ok("keelway grant vault reader --role reader; keelway grant vault writer");
    shell.ok("keelway write vault sealed-one --key writer");
    shell.ok("for key in reader writer stranger; do keelway token vault --key $key >$key; done");
    shell.ok("keelway token other >misdirected; keelway token vault --expires 2020-01-01T00:00:00Z >stale");
    let urls: Vec<_> = shell.nodes().iter().map(|node| text(&node["url"])).collect();
    let http = |url: &str, token: &str, accept: &str| {
        let query = if token.is_empty() { String::new() } else { format!("&token=$(cat {token})") };
        format!(
            "curl -sS --noproxy '*' --fail-with-body -H 'Accept: {accept}' \"{url}/v1/ns/{ns}/entries?from=1{query}\""
        )
    };
    let gets_nothing = |name: &str, has_key: bool| {
        for url in &urls {
            for accept in ["application/json", "text/event-stream"] {
                assert!(!shell.exits(22, &http(url, name, accept)).stdout.contains("sealed"));
            }
            let credentials = [
                has_key.then(|| format!("--key {name}")),
                (!name.is_empty()).then(|| format!("--token {name}")),
            ];
            for credential in credentials.into_iter().flatten() {
                shell.fails(5, &format!("keelway read vault {credential} --node {url}"), "");
                shell.fails(5, &format!("keelway read vault {credential} --node {url} --follow"), "");
            }
        }
        if has_key {
            shell.fails(5, &format!("keelway export vault --key {name} --out stolen"), "private");
            assert!(!shell.path("stolen").exists());
        }
    };

    // A granted reader keeps a stream open on every node, so each node has the data at hand.
    let follow = |(at, url): (usize, &String)| {
        let credential = if at % 2 == 0 { "--key reader" } else { "--token reader" };
        assert!(shell.ok(&http(url, "reader", "application/json")).contains("sealed-one"));
        let stream =
            shell.start(&format!("keelway read vault --from last -f --json --node {url} {credential}"));
        assert_eq!(stream.next().unwrap()["data"], "sealed-one");
        stream
    };
    let streams: Vec<_> = urls.iter().enumerate().map(follow).collect();
    for (name, has_key) in
        [("", false), ("stranger", true), ("writer", true), ("misdirected", false), ("stale", false)]
    {
        gets_nothing(name, has_key);
    }

    let revoked = shell.json(0, "keelway revoke vault reader")["seq"].as_u64();
    shell.ok("keelway write vault sealed-two --key writer");
    for stream in streams {
        let (seen, code) = stream.finish();
        assert!(code == Some(5) && seen.iter().all(|entry| entry["seq"].as_u64() <= revoked), "{seen:?}");
    }
    gets_nothing("reader", true);

    shell.ok("keelway ns set vault --public");
    assert_eq!(shell.data("keelway read vault --key stranger"), ["sealed-one", "sealed-two"]);
    shell.ok("keelway ns set vault --public=false");
    gets_nothing("stranger", true);
}

#[test]
fn owners_rotate_and_recover_under_one_id() {
    let shell = Shell::with_network(3);
    new_keys(&shell, "heir safe1 safe2 safe3");
    let ns = shell.ok("keelway ns create estate --recovery safe1,safe2,safe3 --recovery-threshold 2");
    shell.fails(2, "keelway ns rotate estate heir safe1", "--threshold 1 to 2");
    shell.fails(2, "keelway ns rotate estate heir --threshold 2", "--threshold 1 to 1");
    shell.ok("keelway ns rotate estate heir");
    shell.exits(5, "keelway ns set estate --open");
    shell.ok(
        "keelway ns set estate --max-age 30d --key heir; keelway ns set estate --max-size 1GB --key heir",
    );

    shell.exits(5, "keelway ns recover estate safe1 --key safe1");
    shell.ok("keelway ns recover estate safe3 safe2 safe1 --threshold 2 --propose plan");
    shell.ok("keelway sign plan --key safe1; sed -i 's/$/\\r/' plan; keelway sign plan --key safe3; keelway submit plan");
    let policy = shell.json(0, "keelway ns policy estate --key safe2");
    assert_eq!(
        (&policy["ns"], &policy["threshold"], &policy["recovery"]),
        (&json!(ns), &json!(2), &json!(null))
    );
    assert_eq!(
        (&policy["max_age_ms"], &policy["max_bytes"]),
        (&json!(2_592_000_000u64), &json!(1_000_000_000))
    );
    shell.exits(5, "keelway ns delete estate --key heir");
    shell.fails(1, "head -c 200 plan >cut; keelway sign cut --key safe2", "damaged");
}

#[test]
fn a_writes_fate_is_final_only_when_it_can_no_longer_land() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create log; keelway key new guest; keelway write log a --id named; keelway write log '' --id empty");
    let pending = text(&shell.json(5, "keelway write log b --key guest")["id"]);
    let expired = format!("auto-{:016x}{:016x}", 1_000_000, 7);
    for (who, guest) in [("", "--key guest"), ("--signer dev", "--signer guest")] {
        assert_eq!(shell.ok(&format!("keelway fate log --id named {who}")), "saved at 2");
        assert_eq!(shell.ok(&format!("keelway fate log --id empty {who}")), "saved at 3");
        shell.exits(5, &format!("keelway fate log --id other {who}"));
        shell.exits(5, &format!("keelway fate log --id named {guest}"));
        shell.exits(5, &format!("keelway fate log --id {pending} {guest}"));
        shell.exits(3, &format!("keelway fate log --id {expired} {who}"));
    }
    shell.ok(&format!(
        "keelway grant log guest; keelway write log b --key guest --id {pending}; keelway revoke log guest"
    ));
    assert_eq!(shell.ok(&format!("keelway fate log --id {pending} --key guest")), "saved at 5");
    shell.exits(3, "keelway fate log --id other --key guest");
}

/// Restoring every member from a backup is the one fork that honest nodes can be brought to make.
#[test]
fn a_reader_that_meets_a_fork_stops_and_keeps_evidence_that_verifies() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create lot; keelway dev stop; cp -a home/dev backup; keelway dev --detach");
    shell.ok("keelway write lot first; keelway read lot --cursor place > got");
    let reader = shell.start("sh -c 'echo $$ > reader; exec keelway read lot --from 2 --follow --json'");
    assert_eq!(reader.next().unwrap()["data"], "first");
    // A reader that saw the restored log while it was still shorter would stop for that reason.
    shell.ok("kill -STOP $(cat reader)");
    shell.ok("keelway dev stop; rm -r home/dev; mv backup home/dev; keelway dev --detach");
    shell.fails(6, "keelway read lot --cursor place", "the log ends at entry 1, but entry 2 was seen before");
    assert_eq!(shell.ok("keelway write lot second"), "saved at 2");
    shell.ok("keelway write lot third; kill -CONT $(cat reader)");

    assert_eq!(reader.finish(), (vec![], Some(6)));
    assert_eq!(shell.json(0, "keelway verify home/evidence/*")["kind"], "fork");
    shell.fails(6, "keelway read lot --cursor place", "not the ones that the cursor was saved after");
}
