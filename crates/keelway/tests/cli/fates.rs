//! Asking what became of a write, by `fate` or by sending it again.

use crate::relay::relayed;
use crate::shell::Shell;
use keelway_format::wire::{Query, Request};

#[test]
fn a_search_that_a_trim_overtakes_does_not_deny_a_saved_write() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create lot; head -c 900000 /dev/zero | tr '\\0' x >large");
    shell.ok("for _ in $(seq 8); do keelway write lot <large; done; keelway write lot bid --id bid");
    let mut is_due = true;
    let trim_midway = |request: &Request| {
        let is_midway = matches!(request, Request::Query { query: Query::Read { from: 3.., .. }, .. });
        if is_midway && std::mem::take(&mut is_due) {
            shell.ok("keelway ns trim lot --below 10");
        }
        None
    };
    relayed(&shell, trim_midway, |flags| {
        shell.fails(4, &format!("keelway fate lot --id bid --signer dev {flags}"), "cannot tell");
    });
    assert_eq!(shell.json(0, "keelway fate lot --id bid --signer dev")["seq"], 10);
}
