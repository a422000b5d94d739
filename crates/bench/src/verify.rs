//! The final read: streams each log through the real client into the checker.

use crate::cast::Cast;
use crate::net::{Net, PATIENCE};
use crate::progress::Progress;
use crate::replicas::FinalLogs;
use crate::tally::Verdict;
use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use keelway_check::{ArchiveWriter, Checker, Logged, Record};
use keelway_client::{Client, Read, ReadError};
use keelway_format::{NsId, SecretKey, Time};
use rayon::prelude::*;
use std::fs::File;
use std::io::BufWriter;
use std::path::Path;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

const CONNECTIONS: usize = 16;
const LOGS_AT_ONCE: usize = 512;
const HASH_TOGETHER: usize = 64;
/// After this many logs that can't be read, the rest are not waited for.
const MOST_FAILURES: usize = 16;

struct Verifier {
    checker: Checker,
    archive: Option<Mutex<ArchiveWriter<BufWriter<File>>>>,
    progress: Progress,
    shared_from: Option<Time>,
    own: AtomicU64,
    others: AtomicU64,
    logs: Mutex<FinalLogs>,
}

pub struct Verified {
    pub verdict: Verdict,
    /// Where logs are shared: how many entries this process sent, and how many of the run's it did not.
    pub own: u64,
    pub others: u64,
    pub logs: FinalLogs,
}

/// `checked` says, for each group, which namespaces to read. With `shared_from`, the logs hold writes that
/// are not in `record`, and those from before that time are no part of the run.
pub async fn verify(
    mut record: Record,
    shared_from: Option<Time>,
    checked: &[Vec<bool>],
    cast: &Cast,
    net: &Net,
    save_to: Option<&Path>,
    progress: &Progress,
) -> Result<Verified> {
    if shared_from.is_some() {
        record.allow_strangers();
    }
    progress.stage("checking every answer against the logs", record.writes());
    let (network, checker) = (net.trust.network(), Checker::new(net.trust.network(), record));
    let open = |path| ArchiveWriter::new(BufWriter::new(File::create(path)?), network, checker.record());
    let archive = save_to.map(open).transpose().context("saving the record")?.map(Mutex::new);
    let (progress, (own, others, logs)) = (progress.clone(), Default::default());
    let verifier = Arc::new(Verifier { checker, archive, progress, shared_from, own, others, logs });

    let clients = net.connect(&net.anywhere(CONNECTIONS), 0..CONNECTIONS, PATIENCE).await?;
    let logs = cast.groups.iter().zip(checked).flat_map(|(group, checked)| {
        (0..checked.len()).filter(|at| checked[*at]).map(|at| (group.ids[at], group.owner(at).clone()))
    });
    let failures = AtomicUsize::new(0);
    let logs =
        logs.take_while(|_| failures.load(Ordering::Relaxed) < MOST_FAILURES).zip(clients.iter().cycle());
    let read = |((ns, owner), client): (_, &Client)| {
        let (verifier, client) = (verifier.clone(), client.clone());
        tokio::spawn(async move {
            verifier.read(&client, ns, &owner).await.with_context(|| format!("reading {ns}"))
        })
    };
    let (mut reads, mut first_failure) = (stream::iter(logs).map(read).buffer_unordered(LOGS_AT_ONCE), None);
    while let Some(result) = reads.next().await {
        if let Err(error) = result? {
            failures.fetch_add(1, Ordering::Relaxed);
            first_failure.get_or_insert(format!("{error:#}"));
        }
    }
    drop(reads);

    let Verifier { checker, archive, own, others, logs, .. } =
        Arc::into_inner(verifier).expect("every read has ended");
    if let Some(archive) = archive {
        archive.into_inner().expect("no read panicked").finish().context("saving the record")?;
    }
    let mut verdict = Verdict::from(checker.finish());
    verdict.examples.splice(0..0, first_failure);
    let logs = logs.into_inner().expect("no read panicked");
    Ok(Verified { verdict, own: own.into_inner(), others: others.into_inner(), logs })
}

impl Verifier {
    async fn read(&self, client: &Client, ns: NsId, owner: &SecretKey) -> Result<()> {
        let (mut log, mut stamps) = (self.checker.log(ns), Vec::new());
        let archive = || self.archive.as_ref().map(|archive| archive.lock().expect("no read panicked"));
        match client.read(Read::new(ns).key(owner).timeout(PATIENCE)).await {
            Ok(mut reader) => {
                while let Some(batch) = reader.next_batch().await {
                    let entries = batch?.entries.into_par_iter().with_min_len(HASH_TOGETHER);
                    let entries: Vec<Logged> = entries.map(Logged::from).collect();
                    for entry in &entries {
                        log.push(entry);
                        let (time, digest) = entry.stamp();
                        stamps.push((time, digest.unwrap_or_default()));
                        match self.shared_from {
                            Some(_) if log.was_sent(entry) => _ = self.own.fetch_add(1, Ordering::Relaxed),
                            Some(from) if time >= from => _ = self.others.fetch_add(1, Ordering::Relaxed),
                            _ => {}
                        }
                    }
                    archive().map(|mut archive| archive.entries(ns, &entries)).transpose()?;
                    self.progress.advance(entries.len());
                }
            }
            Err(ReadError::NotFound) => {}
            Err(error) => return Err(error.into()),
        }
        archive().map(|mut archive| archive.end_of_log(ns, 0)).transpose()?;
        log.finish();
        self.logs.lock().expect("no read panicked").insert(ns, stamps);
        Ok(())
    }
}
