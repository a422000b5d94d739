//! The longest certified head that the index has for each namespace.
//!
//! A namespace's row holds its head and the hashes that tie it to its batch's root. The certificate has a row of its
//! own, which all the heads of that batch share, and which goes when the last of them is replaced or forgotten.

use crate::namespace::scan_summaries;
use crate::page::Reader;
use crate::rows::{self, Key, Step, go_on_if};
use crate::summary::Summary;
use crate::{Disk, Result, StoreError, View};
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_format::{
    Certificate, Certified, Frontier, Hash, Head, NsId, Proof, Seq, Time, decode, subtrees,
};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

/// A search for uncovered namespaces passes over up to this many for each that it may return.
const PASSED_PER_FOUND: usize = 16;

/// The start of a statement's digest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct CertificateId(pub [u8; 16]);

impl CertificateId {
    fn of(certificate: &Certificate) -> Self {
        let digest = certificate.statement.digest(NsId::default());
        Self(std::array::from_fn(|at| digest.0[at]))
    }
}

/// The first two fields are all that [`peek`] decodes.
#[derive(BorshSerialize, BorshDeserialize)]
struct HeadRow {
    size: Seq,
    certificate: CertificateId,
    root: Hash,
    policy_hash: Hash,
    time: Time,
    position: u32,
    proof: Proof,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct CertificateRow {
    /// How many heads refer to it.
    heads: i64,
    certificate: Certificate,
}

fn peek(row: &[u8]) -> Result<(Seq, CertificateId)> {
    Ok(decode(row.get(..24).unwrap_or(row))?)
}

fn lost_certificate() -> StoreError {
    StoreError::Damaged("the index has lost the certificate of a head".into())
}

/// The longest certified head that is stored for the namespace. The index holds all the entries that it covers.
pub fn certified_head(disk: &Disk, ns: NsId) -> Result<Option<Certified<Head>>> {
    read(&*disk.index.view()?, ns)
}

fn read(view: &dyn View, ns: NsId) -> Result<Option<Certified<Head>>> {
    let Some(row) = rows::get(view, Key::head(ns))? else { return Ok(None) };
    let HeadRow { size, certificate, root, policy_hash, time, position, proof } = row;
    let CertificateRow { certificate, .. } =
        rows::get(view, Key::certificate(certificate))?.ok_or_else(lost_certificate)?;
    let item = Head { ns, size, root, policy_hash, time };
    Ok(Some(Certified { item, position, proof, certificate: Arc::new(certificate) }))
}

/// Fails if the index says that the namespace has `size` entries, and holds a head of more.
///
/// A head is filed only once its entries are, and goes only with them. So one of the two rows is then lost or stale,
/// and the node must not call the namespace absent or give its numbers again.
pub(crate) fn check_size(view: &dyn View, ns: NsId, size: Seq) -> Result<()> {
    let certified = view.get(&Key::head(ns).0)?.as_deref().map(peek).transpose()?.map_or(0, |(size, _)| size);
    if certified <= size || !keelway_marks::rule("store.heads_show_lost_namespaces") {
        return Ok(());
    }
    Err(StoreError::Damaged(format!(
        "the index has lost entries {} to {certified} of namespace {ns}",
        size + 1
    )))
}

/// Where a copied part of a namespace ends, and what ties that to a longer history.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct End {
    pub ns: NsId,
    pub tree: Frontier,
    /// The hashes of `subtrees(tree.size(), size)`.
    pub right: Vec<Hash>,
    pub size: Seq,
    /// The stored head, if it reaches as far as `tree`. Otherwise `size` is the namespace's own.
    pub head: Option<Certified<Head>>,
}

impl End {
    /// The root at `size`.
    pub fn root(&self) -> Option<Hash> {
        self.tree.root_at(self.size, &self.right)
    }
}

/// The end of the first `size` entries, which must include all that were trimmed.
pub fn end_at(disk: &Disk, ns: NsId, size: Seq) -> Result<End> {
    Reader::with(disk, ns, |reader| {
        reader.check_holds(size.saturating_add(1), size)?;
        let head = read(reader.view, ns)?.filter(|head| size <= head.item.size);
        let to = head.as_ref().map_or(reader.summary.tree.size(), |head| head.item.size);
        let right = subtrees(size, to).map(|subtree| reader.hash(subtree)).collect::<Result<_>>()?;
        Ok(End { ns, tree: reader.tree(size)?, right, size: to, head })
    })
}

/// The first namespaces in `ids` that have entries past their certified heads and none stamped after `until`, up to
/// `limit`, and where to go on. It may end sooner, after many others.
pub fn uncovered(
    disk: &Disk,
    ids: RangeInclusive<NsId>,
    until: Time,
    limit: usize,
) -> Result<(Vec<NsId>, Option<NsId>)> {
    let (view, mut sizes) = (disk.index.view()?, BTreeMap::new());
    let next = scan_summaries(&*view, ids.clone(), limit.saturating_mul(PASSED_PER_FOUND), |ns, row| {
        let (time, size) = Summary::peek(row)?;
        sizes.extend((size > 0 && time <= until).then_some((ns, size)));
        Ok(1)
    })?;
    rows::scan(&*view, Key::head(*ids.start()), Key::head(next.unwrap_or(*ids.end())), |key, row| {
        let (ns, (certified, _)) = (Key::ns_in(key)?, peek(row)?);
        if sizes.get(&ns).is_some_and(|size| *size <= certified) {
            sizes.remove(&ns);
        }
        Ok(go_on_if(true))
    })?;
    let mut found = sizes.into_keys();
    Ok((found.by_ref().take(limit).collect(), found.next().or(next)))
}

/// Keeps each head that is longer than the stored one, and no longer than its namespace is after this step.
pub(crate) fn file(step: &mut Step, given: Vec<Certified<Head>>) -> Result<()> {
    let mut heads = Vec::with_capacity(given.len());
    for head in given {
        heads.extend((head.item.size <= size_after(step, head.item.ns)?).then_some(head));
    }
    heads.sort_by_key(|head| (head.item.ns, std::cmp::Reverse(head.item.size)));
    heads.dedup_by_key(|head| head.item.ns);
    let keys = Vec::from_iter(heads.iter().map(|head| Key::head(head.item.ns)));
    let rows = rows::get_many(&*step.view, &keys)?;
    let mut changes = BTreeMap::<CertificateId, (i64, Option<Arc<Certificate>>)>::new();
    for ((key, row), Certified { item, position, proof, certificate }) in
        keys.into_iter().zip(rows).zip(heads)
    {
        // A row that this step has changed was forgotten.
        let old = row.filter(|_| !step.changes.contains_key(&key.0)).as_deref().map(peek).transpose()?;
        let Head { size, root, policy_hash, time, .. } = item;
        if size <= old.map_or(0, |(size, _)| size) {
            continue;
        }
        let id = CertificateId::of(&certificate);
        step.put(key, &HeadRow { size, certificate: id, root, policy_hash, time, position, proof });
        let change = changes.entry(id).or_default();
        *change = (change.0 + 1, Some(certificate));
        if let Some((_, old)) = old {
            changes.entry(old).or_default().0 -= 1;
        }
    }
    changes.into_iter().try_for_each(|(id, (change, certificate))| count(step, id, change, certificate))
}

pub(crate) fn forget(step: &mut Step, ns: NsId) -> Result<()> {
    let Some(HeadRow { certificate, .. }) = step.get(Key::head(ns))? else { return Ok(()) };
    step.delete(Key::head(ns));
    count(step, certificate, -1, None)
}

fn size_after(step: &Step, ns: NsId) -> Result<Seq> {
    let key = Key::summary(ns);
    let size = |row: Option<&[u8]>| row.map_or(Ok(0), |row| Ok(Summary::peek(row)?.1));
    match step.changes.get(&key.0) {
        Some(row) => size(row.as_deref()),
        None => size(step.view.get(&key.0)?.as_deref()),
    }
}

/// Changes the number of heads that refer to a certificate.
fn count(step: &mut Step, id: CertificateId, change: i64, new: Option<Arc<Certificate>>) -> Result<()> {
    let first = || new.map(|new| CertificateRow { heads: 0, certificate: Arc::unwrap_or_clone(new) });
    let mut row = step.get(Key::certificate(id))?.or_else(first).ok_or_else(lost_certificate)?;
    row.heads = row.heads.saturating_add(change);
    if row.heads > 0 {
        step.put(Key::certificate(id), &row);
    } else {
        step.delete(Key::certificate(id));
    }
    Ok(())
}
