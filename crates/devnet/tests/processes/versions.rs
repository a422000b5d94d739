//! What a client is told when a namespace uses something that its version cannot read.

use crate::ports::open_socket;
use crate::support::{Net, sign};
use keelway_format::wire::{Query, Reply, Request};
use keelway_format::{Action, Change, Decline, NotYet, NsId, Setting, decode_all, encode};
use tungstenite::Message;

/// Sends one request on a new socket, and gives the replies until the node closes that.
fn ask(net: &Net, parameters: &str, request: &Request) -> impl Iterator<Item = Reply> + use<> {
    let mut socket = open_socket(net, 0, parameters).unwrap();
    socket.send(Message::binary(encode(request))).unwrap();
    std::iter::from_fn(move || match socket.read().unwrap() {
        Message::Close(why) => {
            assert!(why.unwrap().reason.contains("upgrade"));
            None
        }
        message => Some(decode_all(&message.into_data()).unwrap()),
    })
    .flatten()
}

fn query(ns: NsId, query: Query) -> Request {
    Request::Query { tag: 1, ns, token: None, query }
}

#[test]
fn a_client_that_names_no_version_gets_only_what_it_can_read() {
    let net = Net::start(1);
    let ns = net.create("lot", true);
    net.save(0, ns, Action::data("first"));
    let mut follow = ask(&net, "", &query(ns, Query::Follow));
    assert!(matches!(follow.next(), Some(Reply::Page { .. })));
    net.save(0, ns, Action::Change(Box::new(Change::Set(vec![Setting::MaxPayload(Some(5))]))));

    let is_told = |replies: Vec<Reply>| {
        let has_entries = |reply: &Reply| matches!(reply, Reply::Live(page) if !page.runs.is_empty());
        matches!(replies.last(), Some(Reply::Hello { version: 2, .. })) && !replies.iter().any(has_entries)
    };
    assert!(is_told(follow.collect()));
    for asked in [Query::Read { from: 1, limit: 3 }, Query::Policy { from: 1 }] {
        let replies = Vec::from_iter(ask(&net, "", &query(ns, asked)).take(1));
        assert!(is_told(replies), "{asked:?}");
        for named in ["?version=2", "?version=9&more=1"] {
            let reply = ask(&net, named, &query(ns, asked)).next();
            assert!(matches!(reply, Some(Reply::Page { .. } | Reply::Policy { .. })), "{asked:?}");
        }
    }
    let older_entries = ask(&net, "", &query(ns, Query::Read { from: 1, limit: 2 })).next();
    assert!(matches!(older_entries, Some(Reply::Page { page, .. }) if page.last() == 2));

    let write = Request::Write { tag: 1, write: sign(ns, &net.owner, Action::data("too long")) };
    for (named, why) in [("", NotYet::OverQuota), ("?version=2", NotYet::OverSize { max_payload: 5 })] {
        assert_eq!(
            ask(&net, named, &write).next(),
            Some(Reply::Declined { tag: 1, why: Decline::NotYet(why) })
        );
    }
}
