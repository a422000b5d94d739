//! Atomic batches on real nodes.

use crate::support::{Net, PATIENCE, eventually, sign};
use futures::TryStreamExt;
use keelway_client::{Client, Options, Read};
use keelway_format::version::{BATCHES, UNNAMED, V0_6};
use keelway_format::wire::{self, Query, Reply, Request};
use keelway_format::{
    Action, Body, Change, Decline, Entry, NotYet, NsId, Role, Setting, WriteId, decode_all, encode,
};
use std::cell::RefCell;
use std::path::Path;

fn line(seq: u64) -> String {
    format!("the line of number {seq:05}.")
}

fn lines(seqs: std::ops::RangeInclusive<u64>) -> Action {
    Action::batch(seqs.map(line))
}

fn with_batches(net: &Net) -> NsId {
    let ns = net.create("lines", true);
    let (status, answer) = net.post(0, &sign(ns, &net.owner, lines(2..=3)));
    assert_eq!((status, answer["error"].as_str().or(answer["reason"].as_str())), (403, Some("no_batches")));
    assert_eq!(net.save(0, ns, Action::change(Change::set([Setting::Batches(true)]))), 2);
    ns
}

async fn read(net: &Net, at: usize, read: Read) -> Vec<Entry> {
    let options =
        Options { timeout: PATIENCE, ..Options::new([&net.devnet.urls()[at]], net.devnet.network()) };
    Client::connect_with(options).await.unwrap().read(read).await.unwrap().try_collect().await.unwrap()
}

fn assert_lines(entries: &[Entry], seqs: std::ops::RangeInclusive<u64>) {
    let got = entries.iter().map(|entry| (entry.seq, entry.write.payload().unwrap().to_vec()));
    assert!(got.eq(seqs.map(|seq| (seq, line(seq).into_bytes()))));
}

fn is_on_disk(folder: &Path, text: &str) -> bool {
    std::fs::read_dir(folder).into_iter().flatten().flatten().map(|file| file.path()).any(|path| {
        let holds = |bytes: Vec<u8>| bytes.windows(text.len()).any(|part| part == text.as_bytes());
        if path.is_dir() { is_on_disk(&path, text) } else { std::fs::read(path).is_ok_and(holds) }
    })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_takes_its_numbers_once_and_is_read_from_any_of_them() {
    let net = Net::start(3);
    let ns = with_batches(&net);
    let named = |later_ms, action| {
        let id = WriteId::from_text("first", crate::support::now().plus_ms(later_ms));
        Body { expect_seq: Some(3), ..Body::new(ns, id, action) }.sign(&net.owner)
    };
    assert_eq!(net.post(1, &named(60_000, lines(3..=1026))).1["seq"], 3);
    assert_eq!(net.save(2, ns, Action::data(line(1027))), 1027);
    assert_eq!(net.save(2, ns, lines(1028..=1030)), 1028);
    (0..3).for_each(|at| net.devnet.restart(at).unwrap());
    assert_eq!(net.post(2, &named(90_000, lines(3..=1026))).1["seq"], 3);
    assert_eq!(net.post(0, &named(90_000, lines(3..=1025))).1["reason"], "conflict");
    for (at, first, last) in [(0, 3, 1030), (1, 500, 501), (2, 1026, 1029)] {
        assert_lines(&read(&net, at, Read::new(ns).from(first).to(last)).await, first..=last);
    }
    let batches = read(&net, 0, Read::new(ns).from(1026).to(1030)).await;
    assert!(batches[..3].iter().map(Entry::batch).eq([Some(3..=1026), None, Some(1028..=1030)]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_trim_inside_a_batch_erases_just_the_entries_below_its_floor() {
    let net = Net::start(3);
    let ns = with_batches(&net);
    assert_eq!(net.save(0, ns, lines(3..=102)), 3);
    assert_eq!(net.save(0, ns, Action::change(Change::Trim { floor: 50 })), 103);
    let is_kept = |seq| is_on_disk(net.folder.path(), &line(seq));
    eventually("the trimmed lines are gone", || !is_kept(49));
    assert!(!is_kept(3) && is_kept(50));
    assert!((0..3).all(|at| net.devnet.status(at).is_ok()), "no node has stopped");
    (0..3).for_each(|at| net.devnet.restart(at).unwrap());
    assert_lines(&read(&net, 1, Read::new(ns).from(50).to(102)).await, 50..=102);
    assert_eq!(net.get(0, &format!("/v1/ns/{ns}/entries?from=49&timeout=60s")).0, 410);
}

#[test]
fn an_older_client_is_never_sent_a_batch_or_a_withdrawal_and_is_served_elsewhere() {
    let net = Net::start(1);
    let (ns, plain) = (with_batches(&net), net.create("plain", true));
    let outdated = Decline::NotYet(NotYet::Outdated);
    for (version, why) in [(V0_6, outdated), (UNNAMED, Decline::NotReader), (BATCHES, outdated)] {
        let url = net.url(0, wire::PATH).replace("http", "ws");
        let socket = RefCell::new(tungstenite::connect(url).unwrap().0);
        let send = |request: Request| socket.borrow_mut().send(encode(&request).into()).unwrap();
        let messages = std::iter::repeat_with(|| socket.borrow_mut().read().unwrap().into_data());
        let mut replies = messages.flat_map(|message| decode_all::<Reply>(&message).unwrap());
        let mut next = || replies.find(|reply| !matches!(reply, Reply::Hello { .. })).unwrap();
        let ask = |tag, ns, query| send(Request::Query { tag, ns, token: None, query });
        (version > UNNAMED).then(|| send(Request::speaks(version)));

        ask(1, ns, Query::Follow);
        let Reply::Page { page, .. } = next() else { panic!("a follow starts with a head") };
        let (mut first, mut last) = (page.first(), page.first() + 2);
        net.save(0, ns, lines(first..=last));
        if version == BATCHES {
            assert!(matches!(next(), Reply::Live(page) if page.entries() == 3));
            let withdrawal = Change::withdraw(Role::ALL, vec![keelway_client::new_key().public()]);
            (first, last) = (net.save(0, ns, Action::change(withdrawal)), last + 1);
        }
        let Reply::Live(page) = next() else { panic!("the head grows") };
        assert_eq!((page.open().unwrap().0, page.head.item.size), (Vec::new(), last));
        for query in [Query::Fill { from: first, limit: 3 }, Query::Policy { from: 1 }] {
            ask(2, ns, query);
            assert_eq!(next(), Reply::Declined { tag: 2, why });
        }
        ask(3, plain, Query::Read { from: 1, limit: 9 });
        assert!(matches!(next(), Reply::Page { tag: 3, page } if page.entries() == 1));
    }
}
