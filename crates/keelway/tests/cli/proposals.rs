//! Proposals that are submitted late, twice or in part.

use crate::relay::relayed;
use crate::shell::{Shell, text};
use base64::{Engine, engine::general_purpose::STANDARD};
use keelway_format::wire::Request;
use keelway_format::{Action, Body, Change, Retention, Time, WriteId, encode};

/// With a private namespace `lot`, which two of ann, ben and cat must sign for.
fn owned_jointly() -> Shell {
    let shell = Shell::with_network(3);
    shell.ok("for key in ann ben cat dan; do keelway key new $key; done");
    propose(&shell, "create", "ns create lot --owners ann,ben,cat --threshold 2 --max-age 1h", "ann ben");
    shell.ok("keelway submit create");
    shell
}

fn propose(shell: &Shell, file: &str, command: &str, signers: &str) {
    shell.ok(&format!("keelway {command} --key ann --propose {file}"));
    shell.ok(&format!("for key in {signers}; do keelway sign {file} --key $key; done"));
}

fn limits(shell: &Shell) -> (Option<u64>, Option<u64>) {
    let policy = shell.json(0, "keelway ns policy lot --key ann");
    (policy["max_age_ms"].as_u64(), policy["max_bytes"].as_u64())
}

#[test]
fn a_proposal_with_a_later_number_puts_back_nothing_either() {
    let shell = owned_jointly();
    propose(&shell, "lift", "ns set lot --max-age none --expect-seq 2", "ann ben");
    propose(&shell, "size", "ns set lot --max-size 10GB --expect-seq 3", "ann ben");
    shell.ok("keelway submit lift --key dan");
    shell.ok("keelway submit size --key ann");
    assert_eq!(limits(&shell), (None, Some(10_000_000_000)));
}

#[test]
fn a_proposed_setting_puts_back_nothing_that_has_changed_since() {
    let shell = owned_jointly();
    propose(&shell, "size", "ns set lot --max-size 10GB", "ann ben");
    propose(&shell, "seats", "ns set lot --members 3", "ann ben");
    propose(&shell, "lift", "ns set lot --max-age none", "ann ben");
    shell.ok("keelway submit lift --key ann; keelway submit seats --key ann");
    assert_eq!(shell.json(0, "keelway submit size --key dan")["seq"], 4);
    assert_eq!(limits(&shell), (None, Some(10_000_000_000)));
    assert_eq!(shell.json(0, "keelway submit lift --key ann")["seq"], 2);
}

#[test]
fn a_saved_proposal_keeps_its_number_when_a_signer_is_no_longer_an_owner() {
    let shell = owned_jointly();
    propose(&shell, "rotation", "ns rotate lot ann,cat,dan --threshold 2 --expect-seq 2", "ann ben");
    let saved = shell.json(0, "keelway submit rotation --key ann");
    assert_eq!(shell.json(0, "keelway submit rotation --key ann"), saved);
}

#[test]
fn a_former_owner_is_not_told_that_what_it_signed_is_not_saved() {
    let shell = owned_jointly();
    propose(&shell, "rotation", "ns rotate lot ann,cat,dan --threshold 2", "ann ben");
    let id = text(&shell.json(0, "keelway submit rotation --key ann")["id"]);
    assert_eq!(shell.ok(&format!("keelway fate lot --id {id} --key ann")), "saved at 2");
    shell.fails(4, &format!("keelway fate lot --id {id} --key ben"), "cannot tell");
    shell.exits(5, "keelway fate lot --id bid --key ben");
}

#[test]
fn a_proposal_that_stops_short_prints_the_id_that_stands_for_all_of_it() {
    let shell = owned_jointly();
    propose(&shell, "both", "ns set lot --open=false --public", "ann");
    let stopped = shell.json(5, "keelway submit both --key ann");
    shell.ok("keelway sign both --key ben");
    let saved = shell.json(0, "keelway submit both --key ann");
    assert_eq!((&stopped["id"], &saved["seq"]), (&saved["id"], &2.into()));
}

#[test]
fn a_proposal_that_is_overtaken_on_its_way_puts_back_nothing() {
    let shell = owned_jointly();
    for (file, part, rival, field) in [
        ("size", "--max-size 10GB", "--max-age none", "max_age_ms"),
        ("own", "--own-committee=false", "--members 3", "members"),
    ] {
        propose(&shell, file, &format!("ns set lot {part}"), "ann ben");
        propose(&shell, &format!("{file}-rival"), &format!("ns set lot {rival}"), "ann ben");
        let setting = || shell.json(0, "keelway ns policy lot --key ann")[field].clone();
        let (before, mut meant) = (setting(), None);
        let hold = |request: &Request| {
            if matches!(request, Request::Write { .. }) && meant.is_none() {
                shell.ok(&format!("keelway submit {file}-rival --key ann"));
                meant = Some(setting());
            }
            None
        };
        let ran =
            relayed(&shell, hold, |flags| shell.run(&format!("keelway submit {file} --key ann {flags}")));
        assert_ne!(meant, Some(before));
        assert_eq!(Some(setting()), meant, "{ran:?}");
        assert_eq!(ran.code, 0, "{ran:?}");
    }
}

#[test]
fn a_key_that_may_not_read_can_submit_and_repeat_a_proposal() {
    let shell = owned_jointly();
    propose(&shell, "size", "ns set lot --max-size 10GB", "ann ben");
    let saved = shell.json(0, "keelway submit size --key dan");
    propose(&shell, "lift", "ns set lot --max-age none", "ann ben");
    shell.ok("keelway submit lift --key dan");
    assert_eq!(shell.json(0, "keelway submit size --key dan"), saved);
    assert_eq!(shell.json(0, "keelway submit size --key ann"), saved);
}

#[test]
fn whoever_may_read_learns_the_fate_of_a_proposal_that_others_signed() {
    let shell = owned_jointly();
    propose(&shell, "bar", "revoke lot dan --ungranted", "ann ben");
    propose(&shell, "show", "ns set lot --public", "ann ben");
    propose(&shell, "close", "ns close lot", "ann");
    shell.ok("keelway submit bar --key ann");
    let saved = text(&shell.json(0, "keelway submit show --key dan")["id"]);
    let open = text(&shell.json(5, "keelway submit close --key dan")["id"]);
    for key in ["dev", "dan", "cat"] {
        assert_eq!(shell.ok(&format!("keelway fate lot --id {saved} --key {key}")), "saved at 3");
        shell.exits(5, &format!("keelway fate lot --id {open} --key {key}"));
    }
}

#[test]
fn no_part_of_a_refused_proposal_lands_whoever_submits_it() {
    let shell = owned_jointly();
    propose(&shell, "closing", "ns set lot --public --close-at 1h --max-size 1GB", "ann ben");
    propose(&shell, "close", "ns close lot", "ann ben");
    shell.ok("keelway submit close --key dan");
    for key in ["dan", "ann"] {
        assert_eq!(shell.json(3, &format!("keelway submit closing --key {key}"))["reason"], "closed");
    }
    assert_eq!(shell.json(0, "keelway ns policy lot --key ann")["last_seq"], 2);
}

#[test]
fn a_copy_that_0_4_0_proposed_is_not_sent() {
    let shell = owned_jointly();
    let ns = text(&shell.json(0, "keelway ns policy lot --key ann")["ns"]).parse().unwrap();
    let id = WriteId::Named { deadline: Time(u64::MAX >> 16), name: *b"copy\0\0\0\0\0\x01random" };
    let copy = Change::SetRetention(Retention { max_age_ms: Some(3_600_000), max_bytes: Some(1 << 30) });
    let writes = vec![Body::new(ns, id, Action::change(copy)).with_shares(Vec::new())];
    std::fs::write(shell.path("old"), format!("keelway proposal 1\n{}\n", STANDARD.encode(encode(&writes))))
        .unwrap();
    shell.ok("keelway sign old --key ann; keelway sign old --key ben");
    for key in ["dan", "ann"] {
        shell.fails(1, &format!("keelway submit old --key {key}"), "propose it again");
    }
    assert_eq!(limits(&shell), (Some(3_600_000), None));
}

#[test]
fn a_proposed_extension_that_misses_the_last_bid_is_saved_only_after_a_later_close() {
    let shell = Shell::with_network(3);
    shell.ok("keelway key new clerk; keelway ns create lot --close-at 1h; keelway write lot bid");
    shell.ok("keelway ns set lot --extend 2h --propose it; keelway sign it");
    let before = shell.ok("keelway ns closing lot");
    let turned_away = shell.json(5, "keelway submit it --key clerk");
    assert_eq!(turned_away["reason"], "closes_early");
    assert_eq!(shell.json(0, "keelway ns show lot")["last_seq"], 3);
    shell.ok("keelway submit it");
    assert!(shell.ok("keelway ns closing lot") > before);

    shell.ok("keelway ns set lot --extend 3h --close-at 4h --propose both; keelway sign both");
    shell.ok("keelway submit both --key clerk");
}

#[test]
fn a_setting_whose_close_was_moved_is_saved_when_it_is_repeated() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create lot; keelway write lot bid");
    let set = "keelway ns set lot --extend 2h --close-at 1h --close-by 3h --id soft";
    assert!(shell.exits(0, set).stderr.contains("It also sets --close-at"));
    assert_eq!(shell.json(0, set)["seq"], 3);
    assert_eq!(shell.json(3, &set.replace("--close-at 1h", "--close-at 150m"))["reason"], "conflict");
    assert_eq!(shell.json(0, "keelway ns show lot")["last_seq"], 3);
}

#[test]
fn only_a_proposal_that_knows_of_a_withdrawal_undoes_it() {
    let shell = owned_jointly();
    propose(&shell, "first", "grant lot dan", "ann ben");
    propose(&shell, "spare", "grant lot dan", "ann ben");
    shell.ok("keelway submit first --key ann");
    propose(&shell, "out", "withdraw lot dan", "ann ben");
    let at = shell.json(0, "keelway submit out --key ann")["seq"].as_u64().unwrap();
    shell.ok("keelway submit first --key dan");
    assert_eq!(shell.json(5, "keelway submit spare --key dan")["reason"], "withdrawn");
    assert_eq!(shell.json(5, "keelway write lot bid --key dan")["reason"], "not_writer");
    shell.fails(
        2,
        &format!("keelway grant lot dan --key ann --since {} --propose early", at + 1),
        "past the last",
    );
    propose(&shell, "back", &format!("grant lot dan --since {at}"), "ann ben");
    shell.ok("keelway submit back --key dan && keelway write lot bid --key dan");
    assert_eq!(shell.json(5, "keelway leave lot --key dan")["reason"], "no_withdrawals");
    propose(&shell, "allow", "ns set lot --withdrawals", "ann ben");
    shell.ok("keelway submit allow --key dan && keelway leave lot --key dan");
    assert_eq!(shell.json(5, "keelway write lot bid --key dan")["reason"], "not_writer");
}
