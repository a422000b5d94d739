//! One wrong argument must not publish a secret, destroy something, or do less than it says.

use crate::shell::{Shell, text};
use keelway_format::{PublicKey, SecretKey};
use std::fs;

/// A secret as 0.2.0 could draw it, whose digits are also those of a real public key.
fn unlucky_secret(number: u8) -> SecretKey {
    SecretKey::from_seed(SecretKey::from_seed([number; 32]).public().0)
}

#[test]
fn no_command_takes_a_secret_key_for_a_public_one() {
    let shell = Shell::with_network(3);
    let (old, foreign) = (unlucky_secret(1), unlucky_secret(2));
    fs::write(shell.path("home/keys/old.key"), PublicKey(old.seed()).to_string()).unwrap();
    fs::write(shell.path("foreign"), PublicKey(foreign.seed()).to_string()).unwrap();
    shell.ok("keelway key new new --home elsewhere; cp elsewhere/keys/new.key new; cp home/keys/old.key old");
    shell.ok(&format!("keelway ns create lot --app house; keelway grant lot old {}", foreign.public()));

    for file in ["new", "old"] {
        let secret = shell.ok(&format!("cat {file}"));
        for command in [
            format!("revoke lot --ungranted --keys-from {file}"),
            format!("grant lot --keys-from - <{file}"),
            format!("invite lot {secret}"),
            format!("app revoke house {secret}"),
            format!("ns rotate lot {secret}"),
            format!("ns set lot --recovery {secret}"),
            format!("ticket issue {secret}"),
            format!("operator admit {secret}"),
        ] {
            let said = shell.exits(1, &format!("keelway {command}")).stderr;
            assert!(said.contains("secret") && !said.contains(&secret), "{command}: {said}");
        }
    }
    shell.fails(
        1,
        "keelway revoke lot --keys-from foreign",
        &format!("secret half of {}", foreign.public().printed()),
    );
    shell.fails(1, "cp foreign a.key; keelway grant lot --keys-from a.key", "named like a secret key");
    assert_eq!(shell.json(0, "keelway write lot bid --key old")["seq"], 3);
}

#[test]
fn a_revocation_bars_every_key_that_its_list_names_or_sends_nothing() {
    let shell = Shell::with_network(3);
    let [a, b, c, stranger] =
        [1, 2, 3, 4].map(|number| SecretKey::from_seed([number; 32]).public().to_string());
    shell.ok(&format!("keelway ns create lot --app house; keelway grant lot {a} {b} {c}"));
    let revoke = |list: String| {
        fs::write(shell.path("list"), list).unwrap();
        "keelway revoke lot --keys-from list"
    };
    for digit in "0123456789abcdef".chars().filter(|digit| !c.starts_with(*digit)) {
        shell.fails(1, revoke(format!("{a}\n{b}\n{digit}{}\n", &c[1..])), "keelway key show");
    }
    shell.fails(1, revoke(format!("{a} # ann\n{b} # bob{c} # cat\n")), "line 2: its comment holds a key");
    shell.fails(1, revoke(format!("{a}\n# end{c}\n")), "line 2: its comment holds a key");
    shell.fails(
        1,
        revoke(format!("{a}\n{stranger}\n")),
        &format!("1 of 2 keys were never granted:\n  {}", stranger.parse::<PublicKey>().unwrap().printed()),
    );
    shell.fails(1, "keelway revoke lot --keys-from list --propose p", "never granted");
    shell.fails(1, "keelway app revoke house --keys-from list", "1 of 2 keys were never granted");
    assert_eq!(shell.json(0, "keelway ns show lot")["last_seq"], 2);

    let list = format!("{a} # ann\u{2028}{b} # bob\u{b}\u{feff}{c} # cat\n# {stranger}\n");
    assert_eq!(shell.json(0, revoke(list))["keys"], 3);
    for key in [&a, &b, &c] {
        shell.exits(3, &format!("keelway may-write lot {key}"));
    }
    assert_eq!(shell.json(0, &format!("keelway revoke lot {stranger} --ungranted"))["keys"], 1);
    shell.ok(&format!("keelway ns create forum --open; keelway revoke forum {stranger}"));
}

#[test]
fn lines_that_end_in_another_way_are_refused_before_any_is_sent() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create log");
    for order in [u16::to_le_bytes, u16::to_be_bytes] {
        let bytes: Vec<u8> = "\u{feff}y1\r\ny2\r\n".encode_utf16().flat_map(order).collect();
        fs::write(shell.path("lines"), bytes).unwrap();
        shell.fails(1, "keelway write log --lines <lines", "UTF-16");
        shell.fails(1, "keelway ns create - <lines", "UTF-16");
    }
    shell.fails(1, "printf 'a\\rb\\r' | keelway write log --lines", "carriage returns alone");
    assert_eq!(shell.json(0, "keelway ns show log")["last_seq"], 1);
}

#[test]
fn no_output_replaces_a_file_unasked() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create log; echo precious >file");
    for command in ["export log --out", "write log a --receipt", "ns set log --public --receipt"] {
        shell.fails(1, &format!("keelway {command} file"), "add --replace");
        assert_eq!(shell.ok("cat file"), "precious");
        shell.ok(&format!("keelway {command} file --replace; keelway verify file; echo precious >file"));
    }
    assert_eq!(shell.json(0, "keelway ns show log")["last_seq"], 3);
}

#[test]
fn neither_a_command_nor_a_node_harms_the_roster() {
    let shell = Shell::with_network(3);
    let network = text(&shell.json(0, "keelway dev status")["network"]);
    shell.ok("cp home/dev/keys/steward.key home/keys/; keelway ns create lot");
    for change in
        ["delete", "close", "trim --below 2", "set --public=false", "set --max-age 1h", "set --close-at 1h"]
    {
        let command = format!("keelway ns {change} {network} --key steward");
        shell.fails(3, &command, "the network's roster");
        shell.fails(3, &format!("{command} --propose p"), "the network's roster");
    }

    // A client of 0.2.0 sends the change, as this one does.
    let steward = keelway_node::keyfile::read(&shell.path("home/keys/steward.key")).unwrap();
    let (url, network) = (text(&shell.nodes()[0]["url"]), network.parse().unwrap());
    let written = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = keelway_client::Client::connect([url], network).await.unwrap();
        client.change(network, &steward, keelway_format::Change::Delete).await
    });
    assert_eq!(written.outcome, keelway_client::Outcome::Refused(keelway_format::Refusal::Malformed));
    assert!(written.receipt.is_some());
    shell.ok("keelway operator admit dev --key steward; keelway operator list");
}

#[test]
fn settings_that_cannot_mean_what_they_say_are_refused() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create lot");
    for command in ["keelway ns set lot", "keelway ns create other"] {
        shell.fails(2, &format!("{command} --max-size 10"), "with its unit");
        shell.fails(2, &format!("{command} --members 7"), "has 3 nodes");
        shell.fails(2, &format!("{command} --sites atlantis"), "atlantis");
        shell.fails(3, &format!("{command} --close-at 2020-01-01T00:00:00Z --propose p"), "closing time");
    }
    shell.fails(2, "keelway ns create l\u{200b}ot", "invisible");
    assert_eq!(shell.json(0, "keelway ns show lot")["last_seq"], 1);
    shell.exits(5, "keelway ns show other");
}

#[test]
fn a_key_that_a_flag_names_beats_a_token_in_the_environment() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create lot; keelway key new stranger; keelway token lot >token");
    for script in ["keelway read lot --key stranger", "keelway --key stranger read lot"] {
        shell.fails(5, &format!("KEELWAY_TOKEN=token {script}"), "private");
    }
    shell.ok("KEELWAY_TOKEN=token KEELWAY_KEY=stranger keelway read lot");
    shell.ok("keelway read lot --token token --key stranger");
}
