//! The calls on whole apps and on groups.

use anyhow::{Context, Result};
use keelway_client::format::{NsId, SecretKey, Time};
use keelway_client::{
    AppBatch, AppReader, Client, Cursor, Group, GroupError, Read, ReadError, Start, Turn, Worker,
};
use serde_json::{Value, json};
use std::{collections::BTreeMap, time::Duration};

#[derive(serde::Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Op {
    ReadApp {
        follow: Option<bool>,
        resume: Option<String>,
        since: Option<u64>,
        start: Option<String>,
    },
    Join {
        group: String,
        follow: Option<bool>,
        lease_ms: u64,
        places: Option<Vec<Cursor>>,
        start: Option<String>,
        tries: Option<u32>,
        dead_letter: Option<NsId>,
        #[serde(default)]
        skip_trimmed: bool,
        #[serde(default)]
        closes: bool,
    },
    Batches {
        count: usize,
        reject: Option<String>,
    },
    Leave,
    Lag {
        group: String,
    },
    Seek {
        group: String,
        places: Vec<Cursor>,
    },
}

pub enum Batches {
    App(Box<AppReader>),
    Group(Worker, Vec<Cursor>),
}

impl Op {
    pub async fn run(
        self,
        client: &Client,
        app: NsId,
        key: Result<&SecretKey>,
        open: &mut Option<Batches>,
    ) -> Result<Value> {
        match self {
            Self::ReadApp { follow, resume, start, since } => {
                let start = match start.as_deref() {
                    Some("next") => Start::Next,
                    Some("last") => Start::Last,
                    Some("last-data") => Start::LastData,
                    _ => Start::Earliest,
                };
                let places =
                    resume.unwrap_or_default().lines().map(str::parse).collect::<Result<Vec<_>, _>>()?;
                let read = Read {
                    since: since.map(Time),
                    follow: follow.unwrap_or(false),
                    ..Read::new(app).key(key?).start(start)
                };
                let reader = client.read_app(read, places).await?;
                let cursor = Vec::from_iter(reader.cursors().map(|cursor| cursor.to_string())).join("\n");
                *open = Some(Batches::App(reader.into()));
                return Ok(json!({"cursor": cursor}));
            }
            Self::Join {
                group,
                follow,
                lease_ms,
                places,
                start,
                tries,
                dead_letter,
                skip_trimmed,
                closes,
            } => {
                let (follow, lease) = (follow.unwrap_or(false), Duration::from_millis(lease_ms));
                let group = Group {
                    from: if start.as_deref() == Some("next") { Start::Next } else { Start::Earliest },
                    tries: tries.unwrap_or(Group::DEFAULT_TRIES),
                    dead_letter,
                    skip_trimmed,
                    closes,
                    follow,
                    lease,
                    own_places: places.is_some(),
                    ..Group::of_app(group, app, key?)
                };
                *open = Some(Batches::Group(client.join(group).await?, places.unwrap_or_default()));
            }
            Self::Batches { count, reject } => {
                return open.as_mut().context("nothing is open")?.take(count, reject).await;
            }
            Self::Leave => {
                if let Some(Batches::Group(worker, _)) = open.take() {
                    worker.leave().await;
                }
            }
            Self::Lag { group } => {
                let lag = client.lag(&Group::of_app(group, app, key?)).await?;
                let failed = Vec::from_iter(
                    lag.namespaces.iter().filter(|(.., last)| last.is_err()).map(|(ns, ..)| ns),
                );
                let total = lag.total;
                return Ok(if failed.is_empty() {
                    json!({"lag": total})
                } else {
                    json!({"lag": total, "failed": failed})
                });
            }
            Self::Seek { group, places } => {
                match client.seek(&Group::of_app(group, app, key?), &places).await {
                    Err(GroupError::Usage(_) | GroupError::Place { .. }) => {
                        return Ok(json!({"error": "refused"}));
                    }
                    sought => sought?,
                }
            }
        }
        Ok(json!({}))
    }
}

impl Batches {
    async fn take(&mut self, count: usize, reject: Option<String>) -> Result<Value> {
        let (mut entries, mut cursors, mut claim, mut failed) =
            (Vec::new(), BTreeMap::new(), None, Vec::new());
        let (mut notices, mut held) = (Vec::new(), Vec::new());
        let is_bad = |batch: &AppBatch, word: &str| {
            batch
                .entries
                .iter()
                .any(|entry| entry.write.payload().is_some_and(|data| data.starts_with(word.as_bytes())))
                || batch.notices.iter().any(|notice| notice.kind() == word)
        };
        while entries.len() + notices.len() < count {
            let turn = match self {
                Self::App(reader) => reader.next().await.transpose()?,
                Self::Group(worker, _) => worker.next().await.transpose()?,
            };
            match (turn, &mut *self) {
                (Some(Turn::Entries(batch)), Self::Group(worker, _))
                    if reject.as_ref().is_some_and(|word| is_bad(&batch, word)) =>
                {
                    worker.reject("it is bad");
                }
                (Some(Turn::Entries(batch)), _) => {
                    notices.extend(batch.notices);
                    entries.extend(
                        batch.entries.iter().map(|entry| format!("{}:{}", entry.write.body.ns, entry.seq)),
                    );
                    cursors.extend(batch.cursors.into_iter().map(|cursor| (cursor.ns, cursor)));
                    claim = batch.claim;
                }
                (Some(Turn::Failed(ns, ReadError::Held { seq, .. })), _) => held.push(format!("{ns}:{seq}")),
                (Some(Turn::Failed(ns, _)), _) => failed.push(ns),
                (Some(Turn::Claimed(_)), Self::Group(worker, places)) => worker.resume(places.clone()),
                _ => break,
            }
        }
        Ok(
            json!({"entries": entries, "cursors": Vec::from_iter(cursors.values()), "claim": claim, "failed": failed, "notices": notices, "held": held}),
        )
    }
}
