//! Hooks for tests. Without the `sim` feature they all compile to nothing.
//!
//! - [`mark`] records that a rare branch ran, so that a test can prove that it reached it.
//! - [`rule`] guards a safety rule. A test removes the rule and demands that a promise then breaks,
//!   which shows that the test would notice its loss.
//! - [`note_fact`] and [`is_fact`] let a simulation skip a costly check whose answer it already knows.
//! - [`signer`] lets it make valid signatures cheaply, where keys need no secrecy.
//!
//! All are per thread, because one simulation runs on one thread.

/// Records that the named rare branch ran.
#[inline(always)]
pub fn mark(_name: &'static str) {
    #[cfg(feature = "sim")]
    sim::REACHED.with_borrow_mut(|reached| reached.insert(_name));
}

/// Whether the named safety rule is in force: always, unless a test has removed it.
#[inline(always)]
#[must_use]
pub fn rule(_name: &'static str) -> bool {
    #[cfg(feature = "sim")]
    if sim::REMOVED.with_borrow(|removed| removed.contains(&_name)) {
        return false;
    }
    true
}

/// Notes that the check which these bytes name would pass, if this thread keeps facts.
#[inline(always)]
pub fn note_fact(_fact: impl FnOnce() -> Vec<u8>) {
    #[cfg(feature = "sim")]
    sim::FACTS.with_borrow_mut(|facts| facts.as_mut().map(|facts| facts.insert(_fact())));
}

/// Whether exactly these bytes were noted: never, unless this thread keeps facts.
#[inline(always)]
#[must_use]
pub fn is_fact(_fact: impl FnOnce() -> Vec<u8>) -> bool {
    #[cfg(feature = "sim")]
    if sim::FACTS.with_borrow(|facts| facts.as_ref().is_some_and(|facts| facts.contains(&_fact()))) {
        return true;
    }
    false
}

/// Makes an Ed25519 signature from a key's seed, its public half and a message.
pub type Signer = fn(&[u8; 32], &[u8; 32], &[u8]) -> [u8; 64];

/// What signs in place of the library: nothing, unless a simulation has said so.
#[inline(always)]
#[must_use]
pub fn signer() -> Option<Signer> {
    #[cfg(feature = "sim")]
    return sim::SIGNER.get();
    #[cfg(not(feature = "sim"))]
    None
}

#[cfg(feature = "sim")]
pub use sim::{fails_without, keeping_facts, take_marks, with_signer, without_rule};

#[cfg(feature = "sim")]
mod sim {
    use super::Signer;
    use std::cell::{Cell, RefCell};
    use std::collections::{BTreeSet, HashSet};

    thread_local! {
        pub static REACHED: RefCell<BTreeSet<&'static str>> = const { RefCell::new(BTreeSet::new()) };
        pub static REMOVED: RefCell<Vec<&'static str>> = const { RefCell::new(Vec::new()) };
        pub static SIGNER: Cell<Option<Signer>> = const { Cell::new(None) };
        pub static FACTS: RefCell<Option<HashSet<Vec<u8>>>> = const { RefCell::new(None) };
    }

    /// The marks that this thread has reached since the last call.
    pub fn take_marks() -> BTreeSet<&'static str> {
        REACHED.take()
    }

    /// Runs `test` with facts kept, and then forgets them.
    pub fn keeping_facts<T>(test: impl FnOnce() -> T) -> T {
        FACTS.set(Some(HashSet::new()));
        let _undo = Undo(|| FACTS.set(None));
        test()
    }

    pub fn with_signer<T>(signer: Signer, test: impl FnOnce() -> T) -> T {
        SIGNER.set(Some(signer));
        let _undo = Undo(|| SIGNER.set(None));
        test()
    }

    /// Runs `test` with one more rule removed.
    pub fn without_rule<T>(name: &'static str, test: impl FnOnce() -> T) -> T {
        REMOVED.with_borrow_mut(|removed| removed.push(name));
        let _undo = Undo(|| _ = REMOVED.with_borrow_mut(Vec::pop));
        test()
    }

    /// Runs `test`, which must then panic with the rule removed.
    #[track_caller]
    pub fn fails_without(name: &'static str, test: impl Fn()) {
        test();
        let without = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| without_rule(name, &test)));
        assert!(without.is_err(), "it passes without {name}");
    }

    /// Runs even if the test panics.
    struct Undo(fn());

    impl Drop for Undo {
        fn drop(&mut self) {
            self.0();
        }
    }
}
