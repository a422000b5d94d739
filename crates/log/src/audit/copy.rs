//! Checks one node's copy of a namespace, which comes as entries and not as pages.
//!
//! No certificate is needed to replay the entries. What others say of the namespace, in a certified head or in
//! another copy, is held against it as a [`Mark`].

use crate::policy::Policy;
use crate::replay::{BadEntry, Fault, Prepared, Replay, prepare};
use keelway_format::{Entry, Frontier, Hash, NsId, Seq};

/// Entries whose hashes and signatures are worked out. That is nearly all of the work, and any thread can do it.
#[derive(Debug)]
pub struct Signed(Vec<Prepared>);

impl Signed {
    pub fn check(entries: Vec<Entry>) -> Self {
        Self(prepare(entries))
    }
}

/// What the copy must be at one size. A root inside the trimmed entries cannot be compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    pub size: Seq,
    pub root: Hash,
    pub policy_hash: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CopyError {
    #[error(transparent)]
    Entry(#[from] BadEntry),
    #[error("its entries up to {} are not the expected ones", .0.size)]
    Differs(Mark),
    #[error("it starts at entry {0}, and no trim or retention allows that")]
    LeftOut(Seq),
}

#[derive(Debug)]
pub struct CopyAudit {
    replay: Replay,
    tree: Frontier,
    /// Those that are not reached yet, the nearest last.
    marks: Vec<Mark>,
}

impl CopyAudit {
    /// `trimmed` is the tree of the entries that the copy lacks.
    pub fn new(network: NsId, ns: NsId, trimmed: Frontier, mut marks: Vec<Mark>) -> Self {
        marks.sort_by_key(|mark| std::cmp::Reverse(mark.size));
        Self { replay: Replay::new(network, ns), tree: trimmed, marks }
    }

    /// Takes the next policy entries among the trimmed ones.
    pub fn take_policy(&mut self, entries: &Signed) -> Result<(), CopyError> {
        for entry in &entries.0 {
            self.reach(entry.seq.saturating_sub(1).min(self.tree.size()))?;
            self.replay.step_policy(entry, self.tree.size())?;
        }
        Ok(())
    }

    /// Takes the next entries, of which those up to `old_through` may be old uses of invitations.
    pub fn take(&mut self, entries: &Signed, old_through: Option<Seq>) -> Result<(), CopyError> {
        self.replay.old_through = self.replay.old_through.max(old_through.unwrap_or(0));
        for entry in &entries.0 {
            self.reach(self.tree.size())?;
            if entry.seq != self.tree.size() + 1 || !entry.is_whole {
                let fault = if entry.is_whole { Fault::OutOfOrder } else { Fault::NoPayload };
                return Err(BadEntry { seq: self.tree.size() + 1, fault }.into());
            }
            self.replay.step(entry)?;
            entry.leaves().for_each(|leaf| self.tree.push(leaf));
        }
        Ok(())
    }

    /// Fails if its last entries could stand only just before a resumption that has withheld them.
    pub fn check_turns(&self) -> Result<(), CopyError> {
        Ok(self.replay.check_turns()?)
    }

    pub fn size(&self) -> Seq {
        self.tree.size()
    }

    /// Ends the copy, whose entries may be dropped below `floor`, and returns its policy.
    pub fn finish(mut self, floor: Seq) -> Result<Box<Policy>, CopyError> {
        self.reach(self.tree.size())?;
        if let Some(mark) = self.marks.pop() {
            return Err(CopyError::Differs(mark));
        }
        self.replay.policy.filter(|policy| policy.may_start_at(floor)).ok_or(CopyError::LeftOut(floor))
    }

    /// Compares the marks up to `size`. Every policy entry up to there is taken, and none after it.
    fn reach(&mut self, size: Seq) -> Result<(), CopyError> {
        while let Some(mark) = self.marks.pop_if(|mark| mark.size <= size) {
            let policy_hashes = [self.replay.policy_hash, self.replay.old_policy_hash];
            if (mark.size == self.tree.size() && mark.root != self.tree.root())
                || mark.policy_hash.is_some_and(|hash| !policy_hashes.contains(&hash))
            {
                return Err(CopyError::Differs(mark));
            }
        }
        Ok(())
    }
}
