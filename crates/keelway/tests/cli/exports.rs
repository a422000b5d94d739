//! Exports of a log that changes meanwhile.

use crate::relay::relayed;
use crate::shell::Shell;
use keelway_format::wire::{Query, Request};

#[test]
fn an_export_outruns_a_trim_that_lands_after_each_fetch_of_the_policy() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create lot; seq 100 | keelway write lot --lines");
    let (mut floor, mut is_due) = (10, true);
    let trim_in_between = |request: &Request| {
        let Request::Query { query, .. } = request else { return None };
        if matches!(query, Query::Read { .. }) && std::mem::take(&mut is_due) {
            floor += 1;
            shell.ok(&format!("keelway ns trim lot --below {floor}"));
        } else if matches!(query, Query::Policy { .. }) {
            // The policy's head is then past the read's.
            shell.ok("keelway ns set lot --public");
            is_due = true;
        }
        None
    };
    let exported = relayed(&shell, trim_in_between, |flags| {
        shell.json(0, &format!("keelway export lot --out file {flags}"))
    });
    let verified = shell.json(0, "keelway verify file");
    assert_eq!(
        [&verified["first_seq"], &verified["last_seq"]],
        [&exported["first_seq"], &exported["last_seq"]]
    );
    assert!(exported["first_seq"].as_u64() <= Some(floor) && exported["last_seq"].as_u64() > Some(100));
}
