//! Several load processes, on one machine or many, sharing one run.
//!
//! Each derives the same plan from the seed and takes its share. They agree on when to start, and
//! pool their tallies, by writing to a namespace of the network that they are loading.

use crate::args::Options;
use crate::cast::Seed;
use anyhow::{Context, Result, bail, ensure};
use keelway_client::{Client, Read, Reader};
use keelway_format::{NsId, SecretKey, Seq, Time, decode, encode};
use std::collections::BTreeMap;
use std::process::{Child, Command, Stdio};
use std::str::FromStr;
use std::time::Duration;

const CHUNK_BYTES: usize = 512 << 10;
/// The exit codes of a part that ran to its end, and has handed in a tally that says what went wrong.
const MISSED: i32 = 4;
const BROKEN: i32 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    /// From 0.
    pub index: usize,
    pub count: usize,
}

impl Part {
    /// The first sets up, changes policies, injects faults and reports.
    pub fn is_first(self) -> bool {
        self.index == 0
    }

    pub fn has(self, nth: usize) -> bool {
        nth % self.count == self.index
    }

    /// This part's numbers below `total`.
    pub fn share(self, total: usize) -> impl Iterator<Item = usize> {
        (self.index..total).step_by(self.count)
    }
}

impl FromStr for Part {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split_once('/').map(|(nth, count)| (nth.parse::<usize>(), count.parse())) {
            Some((Ok(nth), Ok(count))) if (1..=count).contains(&nth) => Ok(Self { index: nth - 1, count }),
            _ => Err("write it as 2/4, for the second of four"),
        }
    }
}

/// Load processes that this one started. They end with it.
#[derive(Default)]
pub struct Children(Vec<Child>);

impl Children {
    /// Starts every part but the first, on the same workload file.
    pub fn start(options: &Options, seed: Seed, part: Part, urls: &[String], network: NsId) -> Result<Self> {
        let mut children = Self::default();
        for nth in 2..=part.count {
            let mut command = Command::new(std::env::current_exe()?);
            command
                .arg("bench")
                .arg(options.file.as_ref().context("several processes need a workload file")?);
            command.args([format!("--part={nth}/{}", part.count), format!("--seed={}", seed.0)]);
            command.args([format!("--url={}", urls.join(",")), format!("--network={network}")]);
            command.args(options.scale.map(|scale| format!("--scale={scale}")));
            command.args(options.seconds.map(|seconds| format!("--seconds={seconds}")));
            command.args(options.stay.then_some("--stay"));
            children
                .0
                .push(command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?);
        }
        Ok(children)
    }

    pub fn pids(&self) -> Vec<u32> {
        self.0.iter().map(Child::id).collect()
    }

    fn check(&mut self) -> Result<()> {
        for child in &mut self.0 {
            if child.try_wait()?.is_some_and(|status| !matches!(status.code(), Some(0 | MISSED | BROKEN))) {
                let said = child.stderr.take().map(std::io::read_to_string).transpose()?;
                bail!("another load process failed: {}", said.unwrap_or_default().trim_end());
            }
        }
        Ok(())
    }
}

impl Drop for Children {
    fn drop(&mut self) {
        for child in &mut self.0 {
            // It may have ended already.
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

/// A step, a part, whether more of its message follows, and some of the message.
type Chunk = (u8, u64, bool, Vec<u8>);

pub struct Meeting {
    part: Part,
    step: u8,
    /// None if there is only one part.
    place: Option<Place>,
    children: Children,
}

struct Place {
    client: Client,
    ns: NsId,
    owner: SecretKey,
    reader: Reader,
    last: Seq,
    /// By step and part: the message so far, and its time once it is whole.
    heard: BTreeMap<(u8, u64), (Vec<u8>, Option<Time>)>,
}

impl Meeting {
    pub async fn join(client: &Client, seed: Seed, part: Part, children: Children) -> Result<Self> {
        let mut meeting = Self { part, step: 0, place: None, children };
        if part.count > 1 {
            let owner = seed.key("meeting", "", 0);
            let (ns, created) = client.create(&owner, "meeting");
            created.await.saved().context("creating the load processes' namespace")?;
            let reader = client.read(Read::new(ns).key(&owner).follow()).await?;
            meeting.place =
                Some(Place { client: client.clone(), ns, owner, reader, last: 0, heard: BTreeMap::new() });
        }
        Ok(meeting)
    }

    /// Waits until every part has come this far. Returns the network's time when the last did, and
    /// the other parts' messages, or None if there are no others.
    pub async fn meet(&mut self, message: &[u8]) -> Result<Option<(Time, Vec<Vec<u8>>)>> {
        let (Some(place), part) = (&mut self.place, self.part.index as u64) else { return Ok(None) };
        self.step += 1;
        let chunks = message.chunks(CHUNK_BYTES).map(|chunk| (true, chunk)).chain([(false, &[][..])]);
        let mut own = 0;
        for (more, chunk) in chunks {
            let written =
                place.client.write(place.ns, &place.owner, encode(&(self.step, part, more, chunk))).await;
            own = written.saved().context("writing to the other load processes")?;
        }
        let step = (self.step, 0)..=(self.step, u64::MAX);
        let arrived =
            |place: &Place| place.heard.range(step.clone()).filter(|(_, heard)| heard.1.is_some()).count();
        while place.last < own || arrived(place) < self.part.count {
            if let Ok(heard) = tokio::time::timeout(Duration::from_secs(1), place.listen()).await {
                heard?;
            }
            self.children.check()?;
        }
        let time = place.heard.range(step.clone()).filter_map(|(_, heard)| heard.1).max().unwrap_or_default();
        let others = place.heard.range(step).filter(|((_, from), _)| *from != part);
        Ok(Some((time, others.map(|(_, heard)| heard.0.clone()).collect())))
    }
}

impl Place {
    async fn listen(&mut self) -> Result<()> {
        for entry in self.reader.next_batch().await.context("the load processes' namespace ended")??.entries {
            self.last = entry.seq;
            let Some(payload) = entry.write.payload() else { continue };
            let (step, part, more, bytes): Chunk = decode(payload)?;
            let (message, whole) = self.heard.entry((step, part)).or_default();
            ensure!(whole.is_none(), "part {} has already run with this seed: use a new --seed", part + 1);
            message.extend(bytes);
            *whole = (!more).then_some(entry.time);
        }
        Ok(())
    }
}
