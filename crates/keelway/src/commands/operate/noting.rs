//! Notes that a plan may have been applied, just before the first request that could change a node.

use anyhow::Result;
use keelway_format::recovery::{Call, Step};
use keelway_format::wire::Reply;
use keelway_format::{Entry, NodeInfo, Verdict, Write};
use keelway_recover::{Network, Stopped};

pub struct Noting<N, F> {
    net: N,
    note: F,
    noted: Option<Result<()>>,
}

impl<N, F: FnMut() -> Result<()>> Noting<N, F> {
    pub fn new(net: N, note: F) -> Self {
        Self { net, note, noted: None }
    }

    /// Fails if the note did, in which case no such request was sent.
    pub fn finish(self) -> Result<()> {
        self.noted.unwrap_or(Ok(()))
    }

    fn note(&mut self) -> Result<(), Stopped> {
        self.noted.get_or_insert_with(&mut self.note).as_ref().map_or(Err(Stopped), |()| Ok(()))
    }
}

impl<N: Network, F: FnMut() -> Result<()>> Network for Noting<N, F> {
    fn call(&mut self, calls: &[(&NodeInfo, Call)]) -> Result<Vec<Option<Reply>>, Stopped> {
        if calls
            .iter()
            .any(|(_, call)| matches!(call.step, Step::Store(_) | Step::Clear { .. } | Step::Load { .. }))
        {
            self.note()?;
        }
        self.net.call(calls)
    }

    fn read_roster(&mut self) -> Result<Option<Vec<Entry>>, Stopped> {
        self.net.read_roster()
    }

    fn submit(&mut self, write: &Write) -> Result<Option<Verdict>, Stopped> {
        self.note()?;
        self.net.submit(write)
    }

    fn pause(&mut self, failures: u32) -> Result<(), Stopped> {
        self.net.pause(failures)
    }

    fn nonce(&mut self) -> u64 {
        self.net.nonce()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_format::{NsId, Prefix};

    /// Counts its rounds of calls.
    struct Silent(usize);

    impl Network for Silent {
        fn call(&mut self, _: &[(&NodeInfo, Call)]) -> Result<Vec<Option<Reply>>, Stopped> {
            self.0 += 1;
            Ok(vec![None])
        }

        fn read_roster(&mut self) -> Result<Option<Vec<Entry>>, Stopped> {
            Ok(None)
        }

        fn submit(&mut self, _: &Write) -> Result<Option<Verdict>, Stopped> {
            Ok(None)
        }

        fn pause(&mut self, _: u32) -> Result<(), Stopped> {
            Ok(())
        }

        fn nonce(&mut self) -> u64 {
            0
        }
    }

    #[test]
    fn questions_leave_no_note_and_no_change_is_sent_without_one() {
        let (key, disk, name, operator, site, address, url) = Default::default();
        let node = NodeInfo { key, disk, name, operator, site, address, url };
        let sent = |step| {
            let mut net = Noting::new(Silent(0), || anyhow::bail!("the home is full"));
            _ = net.call(&[(&node, Call::new(NsId([0; 32]), key, 0, step, None))]);
            (net.net.0, net.finish().is_ok())
        };
        assert_eq!(sent(Step::Survey { from: Prefix::default() }), (1, true));
        assert_eq!(sent(Step::Clear { era: 1, committee: Prefix::default(), archive: true }), (0, false));
    }
}
