//! Keys as they are printed for people.

use crate::shell::{Shell, text};
use keelway_format::PublicKey;

/// The same text with its 20th character changed.
fn mistyped(key: &str) -> String {
    format!("{}{}{}", &key[..19], if &key[19..20] == "q" { "p" } else { "q" }, &key[20..])
}

#[test]
fn a_key_is_printed_with_a_checksum_and_taken_in_either_form() {
    let shell = Shell::with_network(3);
    let (ns, alice) = (shell.ok("keelway ns create lot"), shell.ok("keelway key new alice"));
    let digits = text(&shell.json(0, "keelway key show alice")["key"]);
    assert_eq!(digits.parse::<PublicKey>().unwrap().printed().to_string(), alice);
    assert_eq!(digits.len(), 64);

    let slip = mistyped(&alice);
    for command in ["grant lot", "revoke lot", "ns rotate lot", "invite lot", "ticket issue", "may-write lot"]
    {
        shell.fails(1, &format!("keelway {command} {slip}"), "checksum");
    }
    shell.fails(1, &format!("echo '{digits} # bob{alice}' | keelway grant lot --keys-from -"), "comment");
    let saved = shell.json(0, &format!("keelway grant lot {alice} --id once"));
    assert_eq!(shell.json(0, &format!("keelway grant lot {digits} --id once")), saved);
    shell.ok("keelway key list | keelway grant lot --keys-from - --role reader");
    assert!(shell.ok("keelway ns policy lot --keys").contains(&alice));
    assert!(shell.ok("keelway ns policy lot").contains(&shell.ok("keelway key show")));
    assert!(shell.ok("keelway read lot --from 2 --to 2").ends_with(&alice[..11]));

    let ask = |key: &str| {
        format!(
            "admin=$(grep -A5 -F '[admin]' home/dev/node1/node.toml | grep -om1 '127[0-9.:]*')
             curl -sS --noproxy '*' -H \"Authorization: Bearer $(cat home/dev/node1/data/admin.token)\" \
             \"http://$admin/may-write?ns={ns}&key={key}\""
        )
    };
    assert_eq!(
        shell.ok(&format!("{} | jq -c '[.may_write, .key]'", ask(&alice))),
        format!("[true,\"{digits}\"]")
    );
    assert!(shell.ok(&ask(&slip)).contains("checksum"));
}
