//! A node's settings and card, as `node init` leaves them and other commands find them.

use crate::shell::Shell;

const INIT: &str = "keelway node init --name one --site here --operator acme";

fn with_node() -> Shell {
    let shell = Shell::offline();
    shell.ok(&format!("keelway key new acme; {INIT} --notes notes --peers-advertise 127.0.0.1:1"));
    shell
}

#[test]
fn flags_that_init_refuses_are_not_saved() {
    let shell = with_node();
    let saved = shell.ok("cat node.toml");
    shell.fails(1, "keelway node init --peers-advertise 127.0.0.1", "host:port");
    shell.fails(2, "keelway node init --join http://127.0.0.1:1", "--network");
    assert_eq!(shell.ok("cat node.toml"), saved);
}

#[test]
fn init_saves_no_flag_that_the_node_could_not_run_on() {
    let shell = with_node();
    let saved = shell.ok("cat node.toml card.toml");
    for (code, flags, cure) in [
        (1, "--log-level warning", "log.level"),
        (2, "--join a.example --network $(printf %064d 1)", "`join`"),
        (1, "--peers-advertise :7401", "host:port"),
        (1, "--peers-advertise http://a.example:7401", "host:port"),
        (1, "--peers-advertise 0.0.0.0:7401", "host:port"),
        (1, "--peers-advertise a.example:0", "host:port"),
        (1, "--admin-listen 127.0.0.1:7401", "a port of its own"),
        (1, "--data card.toml/data", "cannot use the folder"),
        (1, "--notes card.toml", "cannot use the folder"),
    ] {
        shell.fails(code, &format!("keelway node init {flags}"), cure);
    }
    assert_eq!(shell.ok("cat node.toml card.toml"), saved);
    shell.ok(
        "keelway node init --peers-advertise [::1]:7401 --log-level warn,keelway_node::peers=debug --data a/b
              test ! -e a",
    );
}

#[test]
fn init_makes_a_lost_card_again_but_none_for_another_nodes_data() {
    let shell = with_node();
    let card = shell.ok("cat card.toml; rm card.toml");
    shell.ok(INIT);
    assert_eq!(shell.ok("cat card.toml"), card);
    let other =
        format!("{INIT} --config other/node.toml --data data --notes notes --peers-advertise 127.0.0.1:2");
    for _ in 0..2 {
        shell.fails(1, &other, "already holds");
    }
}

#[test]
fn commands_read_the_settings_in_the_working_folder() {
    let shell = Shell::offline();
    shell.ok(r#"keelway dev --detach --nodes 1
           sed "s|^data = .*|data = '$PWD/home/dev/node1/data'|" home/dev/node1/node.toml >node.toml
           keelway node vouch; keelway node apps"#);
}

#[test]
fn adding_a_card_again_writes_only_what_has_changed() {
    let shell = Shell::offline();
    shell.ok("keelway dev --detach --nodes 1; cp home/dev/keys/steward.key home/keys
              keelway operator admit $(keelway key new acme) --key steward
              keelway node init --name new --site here --operator acme --notes notes --peers-advertise 127.0.0.1:1");
    let add = || {
        shell.ok("keelway node add card.toml --key acme");
        shell.ok("keelway read $(keelway status --json | jq -r .network) --json").lines().count()
    };
    let size = add();
    assert_eq!(add(), size);
    shell.ok("keelway node init --site there");
    assert_eq!(add(), size + 1);
}
