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

#[test]
fn a_range_and_a_receipt_show_their_times_offline() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create lot; keelway key new bob; keelway grant lot bob; seq -f 'bid %g' 3 20 | keelway write lot --lines");
    shell.ok("keelway write lot mine --receipt mine; keelway write lot sealed --key bob --receipt bobs; keelway ns close lot");
    shell.ok("keelway export lot --out whole; keelway export lot --from 5 --to 9 --out part");
    shell.ok("keelway export lot --from 21 --to 99 --out end; keelway export lot --to 3 --out start");
    shell.fails(5, "keelway export lot --from 24 --out none", "ends at 23");
    shell.fails(5, "keelway export lot --from 9 --to 5 --out none", "no entry");
    let (log, network) =
        (shell.json_lines(0, "keelway read lot"), shell.json(0, "keelway dev status")["network"].clone());
    shell.ok("keelway dev stop; test ! -e none");

    let stranger = |command: &str| {
        shell.json_lines(0, &format!("keelway {command} --home elsewhere --network {network}"))
    };
    for (file, first, last) in
        [("whole", 1, 23), ("part", 5, 9), ("end", 21, 23), ("start", 1, 3), ("part --from 6 --to 7", 6, 7)]
    {
        assert_eq!(stranger(&format!("read --export {file}")), log[first - 1..last]);
    }
    assert!(shell.ok("keelway verify part").contains("which had 23"));
    assert_eq!(stranger("verify mine")[0]["time"], log[20]["time"]);
    let by = stranger("verify bobs")[0]["no_later_than"].as_u64();
    assert!(log[21]["time"].as_u64() <= by && by <= log[22]["time"].as_u64());

    shell.fails(6, "sed 's/bid 9/bid 0/' part > forged; keelway read --export forged", "entry 9");
    shell.fails(5, "keelway read --export part --from 4", "starts at entry 5");
    shell.fails(2, "keelway read --export mine", "not an export");
    shell.fails(2, "keelway read --export part --home elsewhere", "--network");
}

#[test]
fn an_export_catches_a_retentions_floor_that_has_risen_at_each_new_read() {
    let shell = Shell::with_network(3);
    shell.ok("keelway ns create lot --max-age 1h; seq 200 | keelway write lot --lines");
    let outrun_new_reads = |request: &Request| {
        if let Request::Query { query: Query::Read { from, limit: 1.. }, .. } = request {
            shell.ok(&format!("keelway ns trim lot --below {}", from + 1));
        }
        None
    };
    relayed(&shell, outrun_new_reads, |flags| {
        shell.json(0, &format!("keelway export lot --out file {flags}"))
    });
    assert!(shell.json(0, "keelway verify file")["last_seq"].as_u64() > Some(200));
}
