//! Targets that need no running node.

use crate::support;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use keelway_core::{Batch, PeerMessage};
use keelway_format::json::EntryJson;
use keelway_format::wire::{Reply, Request};
use keelway_format::*;
use keelway_log::audit::{self, Chunk, Evidence, Fork};
use keelway_log::{Decision, Known, Log, PolicyTrail};
use keelway_protocol::{Cursor, Trust};
use serde_json::Value;
use std::sync::LazyLock;
use std::{fmt::Debug, fmt::Display, str::FromStr};

static DIRECTORY: LazyLock<Directory> = LazyLock::new(support::directory);

/// Whatever decodes has no second spelling.
pub fn canonical<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Vec<T> {
    let Ok(values) = decode_all::<T>(bytes) else { return Vec::new() };
    assert_eq!(values.iter().flat_map(encode).collect::<Vec<u8>>(), bytes);
    values
}

/// A client's message. Its writes go to one log as if their signatures held, so that the fuzzer
/// reaches the accept function.
pub fn request(bytes: &[u8]) {
    let mut log: Option<Log> = None;
    for request in canonical::<Request>(bytes) {
        let Request::Write { write, .. } = request else { continue };
        let write = Hashed::new(write);
        assert_eq!(write.stripped().hash(), write.hash);
        let log = log.get_or_insert_with(|| Log::new(DIRECTORY.network(), write.body.ns));
        let time = write.body.id.deadline();
        if write.check_form().is_ok()
            && write.body.ns == log.ns()
            && log.judge(&write, time, Known::NEW) == Decision::Accept
        {
            log.append(&write, time, |_, _| {});
        }
        let entry = Entry { seq: log.size(), time, write: write.write };
        serde_json::to_string(&EntryJson::new(&entry)).unwrap();
    }
}

/// A node's message, with every proof in it checked.
pub fn reply(bytes: &[u8]) {
    let mut directory = DIRECTORY.clone();
    for reply in canonical::<Reply>(bytes) {
        match reply {
            Reply::Founding(founding) => {
                drop(Directory::new(founding).map(|new| new.owner(new.network()).clone()))
            }
            Reply::Verdicts(judged) => {
                let leaves = judged.verdicts.iter().map(|one| (one.position, Hash::default())).collect();
                let _ = (judged.proof.root(leaves), directory.verify(&judged.certificate));
            }
            Reply::Page { page, .. } | Reply::Live(page) => {
                if let Ok((entries, tree)) = page.open() {
                    assert_eq!(
                        (page.first() + entries.len() as u64, tree.size()),
                        (page.last() + 1, page.last())
                    );
                    let fork = Fork(Evidence::page(&page).unwrap(), Evidence::head(page.head.clone()));
                    assert!(!matches!(fork.check(&directory), Ok(Some(_))));
                }
            }
            Reply::Policy { page, .. } => {
                let _ = PolicyTrail::new(directory.network(), page.head.item.ns).add(&page, &directory);
            }
            Reply::Located { location, .. } => {
                location.chain.iter().for_each(|handover| drop(directory.learn(handover)));
            }
            Reply::Decree { proof, .. } => drop(directory.learn_decree(&proof)),
            Reply::Stewards(told) => drop(told.check(directory.founding())),
            _ => {}
        }
    }
}

/// A run's writes, which may hold atomic batches. However it is cut, its entries and their leaves stay the same.
pub fn run(bytes: &[u8]) {
    let writes = canonical::<Write>(bytes);
    let count = writes.iter().map(|write| write.body.action.entries()).sum();
    let run = Run { time: Time(1), count, writes: Bytes::copy_from_slice(bytes) };
    let cuts = [0, 1, count / 2, count.saturating_sub(1), count].map(|cut| cut.min(count));
    let Ok(entries) = run.decode() else {
        return cuts.into_iter().for_each(|cut| drop((run.skip(cut.into()), run.take(cut.into(), 200))));
    };
    let leaves = run.leaves(1).unwrap();
    assert!((1..).zip(&entries).map(|(seq, write)| write.leaf(seq, run.time)).eq(leaves.iter().copied()));
    for cut in cuts {
        let (rest, start) = (run.skip(cut.into()).unwrap(), run.take(cut.into(), usize::MAX).unwrap());
        assert_eq!(rest.decode().unwrap(), entries[cut as usize..]);
        assert_eq!(rest.leaves(1 + Seq::from(cut)).unwrap(), leaves[cut as usize..]);
        assert!(start.count >= cut && leaves.starts_with(&start.leaves(1).unwrap()));
    }
}

/// Decrees, each signed here by the steward, so that the fuzzer reaches what a directory does with them.
pub fn decree(bytes: &[u8]) {
    let (mut directory, mut learned) = (DIRECTORY.clone(), Vec::new());
    for decree in canonical::<Decree>(bytes) {
        let write = support::roster_write(directory.network(), 198, decree.action());
        assert_eq!(Decree::of(&write).as_ref(), Some(&decree));
        if directory.learn_decree(&DecreeProof { rotations: Vec::new(), write }.into()).is_ok() {
            learned.push(decree);
        }
    }
    let named = learned.iter().flat_map(|decree| &decree.committees);
    for prefix in named.flat_map(|new| new.keeps.iter().chain([&new.committee])) {
        let replacing = learned.iter().filter(|decree| decree.replaces(prefix));
        assert_eq!(directory.era_at(prefix), replacing.map(|decree| decree.era).max().unwrap_or(0));
        let owner = directory.owner(*prefix.ids().end());
        assert_eq!(owner.era(), directory.era_at(&owner.committee));
        let _ = (directory.reach(prefix), directory.chain(prefix));
    }
}

/// Everything that is parsed from a URL, a flag or a file of settings.
pub fn text(bytes: &[u8]) {
    fn prints_as_it_parses<T: FromStr + Display + PartialEq + Debug>(text: &str) {
        if let Ok(value) = text.parse::<T>() {
            assert_eq!(value.to_string().parse::<T>().ok(), Some(value));
        }
    }
    let Ok(text) = str::from_utf8(bytes) else { return };
    prints_as_it_parses::<Token>(text);
    prints_as_it_parses::<Invitation>(text);
    prints_as_it_parses::<Ticket>(text);
    prints_as_it_parses::<keelway_format::UsageReport>(text);
    prints_as_it_parses::<Prefix>(text);
    prints_as_it_parses::<PublicKey>(text);
    prints_as_it_parses::<DiskId>(text);
    prints_as_it_parses::<Cursor>(text);
    if let id @ WriteId::Auto { .. } = WriteId::from_text(text, Time(0)) {
        assert_eq!(id.to_string(), text.to_lowercase());
    }
}

/// An export, a receipt, evidence of a fork, or a client's cache of handovers.
pub fn file(bytes: &[u8]) {
    let check_all = |chunks: Vec<Chunk>| chunks.into_iter().map(Chunk::check).collect();
    let _ = audit::verify(DIRECTORY.network(), bytes, check_all, drop).map_err(|error| error.to_string());
    let _ = Trust::new(DIRECTORY.network()).load(bytes);
}

/// A message between nodes, or the batch inside one.
pub fn peer(bytes: &[u8]) {
    for message in canonical::<PeerMessage>(bytes) {
        let _ = (message.is_bulk(), message.live());
    }
    is_batch(bytes);
}

pub fn is_batch(bytes: &[u8]) -> bool {
    Batch::parse(Bytes::copy_from_slice(bytes)).is_ok_and(|batch| batch.decode_writes().is_ok())
}

/// The `bytes` of each element of one list in the published vectors.
fn vectors(file: &str, list: &str, field: &str) -> Vec<Vec<u8>> {
    let text = std::fs::read(format!("{}/../vectors/{file}.json", env!("CARGO_MANIFEST_DIR"))).unwrap();
    let all: Value = serde_json::from_slice(&text).unwrap();
    let bytes = |one: &Value| hex::decode(one.pointer(field).and_then(Value::as_str).unwrap()).unwrap();
    all[list].as_array().unwrap().iter().map(bytes).collect()
}

/// One namespace's life, with every kind of write.
pub fn published_writes() -> Vec<Write> {
    vectors("writes", "entries", "/write/bytes").iter().map(|bytes| decode(bytes).unwrap()).collect()
}

pub fn seeds() -> Vec<(&'static str, Vec<u8>)> {
    let lists = [("request", "wire", "requests"), ("reply", "wire", "replies"), ("file", "files", "files")];
    let listed =
        |(target, file, list)| vectors(file, list, "/bytes").into_iter().map(move |bytes| (target, bytes));
    let mut seeds: Vec<_> = lists.into_iter().flat_map(listed).collect();

    let hub = wire::Hub { node: support::key(1).public(), url: "https://a:1".into(), is_insider: true };
    seeds.push(("reply", encode(&Reply::Steer(wire::Steer::To(vec![hub])))));
    seeds.push(("reply", vectors("eras", "replies", "/bytes").concat()));
    seeds.extend(vectors("eras", "files", "/bytes").into_iter().map(|file| ("file", file)));
    let batches = vectors("batches", "entries", "/write/bytes");
    seeds.push(("run", batches.concat()));
    seeds.push((
        "request",
        batches.iter().flat_map(|write| [&encode(&(0u8, 1u64))[..], write].concat()).collect(),
    ));
    let withdrawals = vectors("withdrawals", "entries", "/write/bytes");
    seeds.push(("run", withdrawals.concat()));
    seeds.push((
        "request",
        withdrawals.iter().flat_map(|write| [&encode(&(0u8, 1u64))[..], write].concat()).collect(),
    ));
    let pages = vectors("batches", "pages", "/bytes").into_iter();
    seeds.extend(pages.map(|page| ("reply", [&[5][..], &page].concat())));
    let proofs =
        vectors("eras", "steps", "/bytes").into_iter().filter_map(|bytes| decode::<DecreeProof>(&bytes).ok());
    seeds.push((
        "decree",
        proofs.filter_map(|proof| Decree::of(&proof.write)).flat_map(|decree| encode(&decree)).collect(),
    ));
    let life = published_writes().into_iter().flat_map(|write| encode(&Request::Write { tag: 1, write }));
    seeds.push(("request", life.collect()));
    seeds.push(("file", encode(&(DIRECTORY.founding(), support::move_away(DIRECTORY.network()).to_vec()))));
    let (ns, key) = (DIRECTORY.network(), support::key(1));
    let auto = WriteId::Auto { deadline: Time(1), nonce: 2 };
    let texts: [&dyn Display; 5] =
        [&Token::sign(&key, ns, Time(1)), &Prefix::of(ns, 13), &ns, &DiskId([7; 16]), &auto];
    seeds.extend(texts.map(|text| ("text", text.to_string().into_bytes())));
    seeds.push(("text", Invitation::sign(&key, ns, key.public(), true, Time(1)).to_string().into_bytes()));
    seeds.push((
        "text",
        Cursor { ns, seq: 7, root: Some(Hash([7; 32])), era: 1, lineage: Default::default() }
            .to_string()
            .into_bytes(),
    ));
    let mut folded = keelway_log::Folded::default();
    for entry in published_changes() {
        folded.add(&entry);
        seeds.push(("sum", encode(&folded)));
    }
    seeds
}

fn published_changes() -> impl Iterator<Item = keelway_format::Entry> {
    let entries = published_writes().into_iter().zip(1..);
    let entries = entries.filter(|(write, _)| write.payload().is_none());
    entries.map(|(write, seq)| keelway_format::Entry { seq, time: Time(seq), write })
}

/// A stored sum of policy entries.
pub fn sum(bytes: &[u8]) {
    if let Ok(folded) = decode::<keelway_log::Folded>(bytes) {
        let again = encode(&folded);
        assert_eq!(decode::<keelway_log::Folded>(&again).map(|folded| encode(&folded)).ok(), Some(again));
    }
}

/// Roster records, each folded in as if every operator and node had signed it in turn.
pub fn roster(bytes: &[u8]) {
    let genesis = DIRECTORY.genesis();
    let mut roster = keelway_roster::Roster::founded(genesis);
    let signers = genesis.operators.iter().map(|one| one.key).chain(genesis.nodes.iter().map(|one| one.key));
    for record in canonical::<keelway_roster::Record>(bytes) {
        for signer in signers.clone() {
            let id = WriteId::Auto { deadline: Time(0), nonce: roster.size };
            let body = Body::new(DIRECTORY.network(), id, Action::data(encode(&record)));
            let write = Write { body, signers: Signers::Key(signer, Signature([0; 64])) };
            roster.fold(&Entry { seq: roster.size + 1, time: Time(0), write });
        }
    }
    assert!(roster.nodes.iter().all(|(key, listing)| *key == listing.info.key));
}
