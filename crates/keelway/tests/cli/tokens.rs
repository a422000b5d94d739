//! What a reader's token gives to whoever carries it.

use crate::relay::relayed;
use crate::shell::{Shell, text};
use keelway_format::wire::{self, Query, Reply, Request};
use keelway_format::{Decline, decode_all, encode};

/// The last entry that a query gets, or 0. None if it is refused.
fn last_given(url: &str, request: &Request) -> Option<u64> {
    let (mut socket, _) = tungstenite::connect(url.replace("http", "ws") + wire::PATH).unwrap();
    socket.send(encode(request).into()).unwrap();
    loop {
        for reply in decode_all(&socket.read().unwrap().into_data()).unwrap() {
            match reply {
                Reply::Page { page, .. } => return Some(if page.runs.is_empty() { 0 } else { page.last() }),
                Reply::Declined { why: Decline::Invalid(_), .. } => return None,
                Reply::Declined { .. } => socket.send(encode(request).into()).unwrap(),
                _ => {}
            }
        }
    }
}

#[test]
fn a_reads_token_gives_its_carrier_no_other_entry() {
    let (shell, mut seen) = (Shell::with_network(3), Vec::new());
    shell.ok("keelway ns create lot; keelway write lot earlier; keelway write lot wanted");
    let note = |request: &Request| {
        if let &Request::Query { ns, token: Some(token), query, .. } = request
            && matches!(query.plain(), Query::Read { .. })
        {
            seen.push((ns, token.sent_with(query), query));
        }
        None
    };
    relayed(&shell, note, |flags| shell.ok(&format!("keelway read lot --from 3 {flags}")));
    shell.ok("keelway write lot later");
    let (url, mut last) = (text(&shell.nodes()[0]["url"]), None);
    for (ns, token, same) in seen {
        let ask = |query| last_given(&url, &Request::Query { tag: 1, ns, token: Some(token), query });
        let others = [Query::Read { from: 2, limit: 1 }, Query::Fill { from: 4, limit: 1 }, Query::Follow];
        assert_eq!(others.map(ask), [None; 3]);
        last = last.max(ask(same));
    }
    assert_eq!(last, Some(3));
}

#[test]
fn a_token_of_a_whole_hour_works_at_once_though_its_signers_clock_is_a_little_ahead() {
    let shell = Shell::with_network(3);
    let (ns, url) = (text(&shell.json(0, "keelway ns create lot")["ns"]), text(&shell.nodes()[0]["url"]));
    let key = keelway_format::SecretKey::from_seed([7; 32]);
    shell.ok(&format!("keelway grant lot {} --role reader", key.public()));
    let status = |ahead_s: u64| {
        let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let expires = keelway_format::Time(now_ms + 1000 * ahead_s);
        let token = keelway_format::Token::sign(&key, ns.parse().unwrap(), expires);
        shell.ok(&format!("curl -so /dev/null -w '%{{http_code}}' '{url}/v1/ns/{ns}/entries?token={token}'"))
    };
    assert_eq!([status(3601), status(3720)], ["200", "401"]);
}
