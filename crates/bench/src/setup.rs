//! What must exist before a run: namespaces, grants and earlier entries, written as fast as the
//! network takes them.

use crate::bulk::{Order, Pace};
use crate::cast::{Cast, Group};
use crate::net::{Net, PATIENCE, wall_time};
use crate::plan::{Nonce, Payloads};
use crate::progress::Progress;
use crate::time::Moment;
use crate::workload::{Admitted, Made, Workload};
use anyhow::{Result, anyhow};
use keelway_check::{Outcome, Record, WriteDigest};
use keelway_client::Client;
use keelway_format::limits::{DEFAULT_DEADLINE_MS, KEYS_PER_CHANGE};
use keelway_format::{Action, Body, Change, Hashed, Role, SecretKey, Seq, WriteId};
use rayon::prelude::*;
use serde::Serialize;
use std::collections::VecDeque;
use std::time::Instant;
use tokio::runtime::Handle;

const CONNECTIONS: usize = 16;
/// About how many bytes of writes go together, by one connection.
const RUN_BYTES: usize = 64 << 10;
/// About what a write takes beside its payload or keys.
const WRITE_BYTES: usize = 256;

/// How fast one step of the setup went.
#[derive(Clone, Debug, Serialize)]
pub struct Step {
    pub what: String,
    pub count: usize,
    pub seconds: f64,
    pub per_s: f64,
}

#[derive(Default)]
pub struct Setup {
    pub steps: Vec<Step>,
    /// For each group, the writes that were saved, with their namespaces' positions.
    saved: Vec<Vec<(u32, WriteDigest, Seq)>>,
    /// Keeps the nonces of different steps apart.
    writes: u64,
}

impl Setup {
    pub fn run(
        workload: &Workload,
        cast: &Cast,
        net: &Net,
        runtime: &Handle,
        progress: &Progress,
    ) -> Result<Self> {
        let mut setup = Self::default();
        let payloads = Payloads::new(cast);
        for group in &cast.groups {
            setup.saved.push(Vec::new());
            let (spec, count) = (&group.spec, group.ids.len());
            if spec.made != Made::Before {
                continue;
            }
            let clients =
                runtime.block_on(net.connect(&net.anywhere(CONNECTIONS), 0..CONNECTIONS, PATIENCE))?;
            let bulk = Bulk { group, clients, runtime, progress };
            setup
                .step(&bulk, format!("creating {}", spec.name), count, 1, 0, |nth, _| group.creation(nth))?;

            for (keys, secrets) in workload.keys.iter().zip(&cast.keys) {
                if keys.of == spec.name && keys.admitted == Admitted::Before {
                    let lists: Vec<&[SecretKey]> = secrets.chunks(KEYS_PER_CHANGE).collect();
                    let grant = |nth: usize, _| {
                        let keys = lists[nth / count].iter().map(SecretKey::public).collect();
                        Action::change(Change::Grant { role: Role::Writer, keys })
                    };
                    let what = format!("granting {}", keys.name);
                    setup.step(
                        &bulk,
                        what,
                        count * secrets.len(),
                        lists.len(),
                        33 * lists[0].len(),
                        grant,
                    )?;
                }
            }
            if spec.entries > 0 {
                let data =
                    |_, nonce| Action::Data { payload: payloads.cut(nonce, spec.payload), invitation: None };
                let what = format!("filling {}", spec.name);
                setup.step(&bulk, what, count * spec.entries, spec.entries, spec.payload, data)?;
            }
        }
        Ok(setup)
    }

    /// Adds the setup's writes to `record`, for the namespaces that will be checked.
    pub fn record(&mut self, cast: &Cast, checked: &[Vec<bool>], record: &mut Record) {
        for ((saved, group), checked) in self.saved.drain(..).zip(&cast.groups).zip(checked) {
            for (ns, digest, seq) in saved.into_iter().filter(|saved| checked[saved.0 as usize]) {
                record.exchanged(group.ids[ns as usize], digest, Outcome::Saved(seq));
            }
        }
    }

    /// Has the owners write `each` actions of about `bytes` to every namespace of a group.
    fn step(
        &mut self,
        bulk: &Bulk,
        what: String,
        count: usize,
        each: usize,
        bytes: usize,
        action: impl Fn(usize, Nonce) -> Action + Sync,
    ) -> Result<()> {
        let (Bulk { group, clients, runtime, progress }, started) = (bulk, Instant::now());
        let writes = each * group.ids.len();
        progress.stage(&what, writes);
        let order = Order::new(&group.ids, RUN_BYTES.div_ceil(WRITE_BYTES + bytes));
        let send = |run: usize| {
            let (deadline, client) =
                (wall_time().plus_ms(DEFAULT_DEADLINE_MS), &clients[run % clients.len()]);
            let sign = |nth: usize| {
                let ns = nth % group.ids.len();
                let nonce = Nonce(Nonce::new(Nonce::SETUP, Moment(0), 0).0 + self.writes + nth as u64);
                let body =
                    Body::new(group.ids[ns], WriteId::Auto { deadline, nonce: nonce.0 }, action(nth, nonce));
                (ns as u32, Hashed::new(body.sign(group.owner(ns))))
            };
            let signed: Vec<_> = order.run(run, writes).map(sign).collect();
            let submit =
                |(ns, write): (u32, Hashed)| (ns, WriteDigest::of(&write), client.submit(write.write));
            (Instant::now(), signed.into_iter().map(submit).collect::<Vec<_>>())
        };
        let (mut unsent, mut out, mut pace) = (0..order.runs(writes), VecDeque::new(), Pace::default());
        let saved = self.saved.last_mut().expect("a group is being set up");
        loop {
            let next: Vec<usize> = unsent.by_ref().take(pace.room(out.len())).collect();
            out.par_extend(next.into_par_iter().map(send));
            let Some((sent_at, run)) = out.pop_front() else { break };
            progress.advance(run.len());
            runtime.block_on(async {
                for (ns, digest, pending) in run {
                    let seq = pending.await.saved().map_err(|outcome| anyhow!("{what}: {outcome}"))?;
                    saved.push((ns, digest, seq));
                }
                anyhow::Ok(())
            })?;
            pace.answered(sent_at.elapsed());
        }
        self.writes += writes as u64;
        let seconds = started.elapsed().as_secs_f64();
        self.steps.push(Step { what, count, seconds, per_s: count as f64 / seconds });
        Ok(())
    }
}

struct Bulk<'a> {
    group: &'a Group,
    clients: Vec<Client>,
    runtime: &'a Handle,
    progress: &'a Progress,
}
