//! The Rust client behind the line protocol of `conformance/README.md`.

mod app_rights;
mod apps;
mod points;

use anyhow::{Context, Result};
use futures::StreamExt;
use hex::FromHex;
use keelway_client::format::{
    Change, Entry, Grants, Invitation, NsId, PublicKey, Refusal, SecretKey, Setting, Time, Token,
};
use keelway_client::{
    Changes, Client, Draft, Options, Outcome, Pending, Read, ReadError, Reader, Start, Writer, Written,
};
use serde::Deserialize;
use serde_json::{Value, json};
use std::{collections::HashMap, time::Duration};

#[derive(Deserialize)]
struct Connect {
    urls: Vec<String>,
    network: NsId,
    timeout_ms: u64,
    tickets: Vec<String>,
    stay: bool,
}

#[derive(Deserialize)]
struct Call {
    seed: Option<String>,
    #[serde(default)]
    ns: NsId,
    #[serde(flatten)]
    op: Op,
}

#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
enum Op {
    Url,
    Create {
        name: String,
        accept_era: Option<u32>,
    },
    Resume {
        open: bool,
    },
    Write {
        data: String,
        id: Option<String>,
        expect_seq: Option<u64>,
        era: Option<u32>,
        invitation: Option<String>,
    },
    Batch {
        data: Vec<String>,
        id: Option<String>,
        expect_seq: Option<u64>,
    },
    Set {
        settings: serde_json::Map<String, Value>,
        id: Option<String>,
    },
    Grant {
        keys: Vec<PublicKey>,
        roles: Option<Vec<String>>,
        id: Option<String>,
    },
    Withdraw {
        keys: Vec<PublicKey>,
        roles: Option<Vec<String>>,
        id: Option<String>,
    },
    GiveUp,
    Revoke {
        keys: Vec<PublicKey>,
        id: Option<String>,
    },
    Close,
    CloseAt {
        time: u64,
        id: Option<String>,
    },
    Invite {
        guest: PublicKey,
        expires: u64,
    },
    Token {
        expires: u64,
    },
    Append {
        data: Vec<String>,
    },
    Flush,
    Policy,
    Watch,
    Open {
        start: Option<Value>,
        to: Option<u64>,
        follow: Option<bool>,
        resume: Option<String>,
        token: Option<String>,
        since: Option<u64>,
        latest_ms: Option<u64>,
    },
    Take {
        count: usize,
    },
    DatedWrite {
        data: String,
    },
    Keep {
        what: String,
    },
    At(points::At),
    InApp(app_rights::Op),
    #[serde(untagged)]
    App(apps::Op),
}

struct Adapter {
    client: Client,
    writer: Option<(Writer, Vec<Pending>)>,
    readers: HashMap<NsId, Reader>,
    watches: HashMap<NsId, keelway_client::ClosingWatch>,
    batches: Option<apps::Batches>,
    kept: Option<keelway_client::Point>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let mut lines = std::io::stdin().lines();
    let Connect { urls, network, timeout_ms, tickets, stay } =
        serde_json::from_str(&lines.next().context("no input")??)?;
    let options = Options { timeout: Duration::from_millis(timeout_ms), stay, ..Options::new(urls, network) };
    let client = Client::connect_with(options).await?;
    for ticket in tickets {
        client.use_ticket(ticket.parse()?);
    }
    let mut adapter = Adapter {
        client,
        writer: None,
        watches: HashMap::new(),
        readers: HashMap::new(),
        batches: None,
        kept: None,
    };
    println!("{{}}");
    for line in lines {
        let answer = adapter.call(serde_json::from_str(&line?)?).await;
        println!("{}", answer.or_else(|error| error.downcast().map(|error| failure(&error)))?);
    }
    Ok(())
}

impl Adapter {
    async fn call(&mut self, Call { seed, ns, op }: Call) -> Result<Value> {
        let client = &self.client;
        let given = seed.map(FromHex::from_hex).transpose()?.map(SecretKey::from_seed);
        let key = || given.as_ref().context("this needs a seed");
        Ok(match op {
            Op::App(op) => op.run(client, ns, key(), &mut self.batches).await?,
            Op::InApp(op) => match op.run(&client.app(ns, key()?)).await {
                Ok(answer) => answer,
                Err(error) => {
                    let ns = error.ns();
                    let mut answer = self.outcome(&error.written()?);
                    (answer["ns"], answer["id"]) = (json!(ns), Value::Null);
                    answer
                }
            },
            Op::DatedWrite { data } => {
                let written = client.write(ns, key()?, hex::decode(data)?).await;
                json!({"receipt": client.dated_receipt(&written, key()?.into()).await.map(hex::encode)})
            }
            Op::Url => json!({"url": client.url()}),
            Op::Resume { open } => {
                let written = client.resume(ns, key()?, open).await?;
                written.map_or(json!({}), |written| self.outcome(&written))
            }
            Op::Create { name, accept_era } => {
                let (ns, created) = client.with_accept_era(accept_era.unwrap_or(0)).create(key()?, &name);
                let created = created.await;
                match created.outcome {
                    Outcome::Saved(_) => json!({"ns": ns}),
                    Outcome::Refused(Refusal::Malformed) => json!({"error": "invalid"}),
                    _ => self.outcome(&created),
                }
            }
            Op::Write { data, id, expect_seq, era, invitation } => {
                let mut draft = Draft::data(ns, key()?, hex::decode(data)?);
                if let Some(invitation) = invitation {
                    draft = draft.invitation(invitation.parse()?);
                }
                (draft.id, draft.expect_seq, draft.era) = (id, expect_seq, era);
                self.outcome(&client.send(draft).await)
            }
            Op::Batch { data, id, expect_seq } => {
                let payloads = data.iter().map(hex::decode).collect::<Result<Vec<_>, _>>()?;
                self.outcome(
                    &client.send(Draft { id, expect_seq, ..Draft::batch(ns, key()?, payloads) }).await,
                )
            }
            Op::Set { settings, id } => {
                let settings = settings.into_iter().map(setting).collect::<Result<Vec<_>>>()?;
                self.change(ns, key()?, Changes::new(vec![Change::set(settings)]).named(id)).await
            }
            Op::Grant { keys, roles, id } => {
                let roles = app_rights::roles(roles);
                let changes = Changes::of_keys(&keys, |keys| Change::grant(roles.clone(), keys));
                self.change(ns, key()?, changes.named(id)).await
            }
            Op::Withdraw { keys, roles, id } => {
                let roles = app_rights::roles_or_all(roles);
                let changes = Changes::of_keys(&keys, |keys| Change::withdraw(roles.clone(), keys));
                self.change(ns, key()?, changes.named(id)).await
            }
            Op::GiveUp => self.outcome(&client.leave(ns, key()?).await),
            Op::Revoke { keys, id } => {
                let changes = Changes::of_keys(&keys, |keys| Change::Revoke { keys, grants: Grants::Stand });
                self.change(ns, key()?, changes.named(id)).await
            }
            Op::CloseAt { time, id } => {
                self.change(ns, key()?, Changes::new(vec![Change::CloseAt(Some(Time(time)))]).named(id)).await
            }
            Op::Close => self.outcome(&client.change(ns, key()?, Change::Close).await),
            Op::Keep { what } => {
                let payloads = if what == "batch" { &["kept", "too"][..] } else { &["kept"] };
                let receipt = client.write_batch(ns, key()?, payloads).await.point();
                let head = client.head(ns, key()?.into()).await?;
                self.kept = if what == "head" { Some((&head).into()) } else { receipt };
                json!({})
            }
            Op::At(at) => match at.draft(ns, key()?, self.kept) {
                Ok(draft) => self.outcome(&client.send(draft).await),
                Err(_) => json!({"error": "invalid"}),
            },
            Op::Invite { guest, expires } => {
                json!({"text": Invitation::sign(key()?, ns, guest, true, Time(expires)).to_string()})
            }
            Op::Token { expires } => json!({"text": Token::sign(key()?, ns, Time(expires)).to_string()}),
            Op::Append { data } => {
                let key = key()?;
                let (writer, pending) =
                    self.writer.get_or_insert_with(|| (client.writer(ns, key), Vec::new()));
                for data in data {
                    pending.push(writer.write(hex::decode(data)?).await);
                }
                json!({})
            }
            Op::Flush => {
                let (_writer, pending) = self.writer.take().context("nothing was appended")?;
                let all = futures::future::join_all(pending).await;
                json!({"seqs": all.iter().map(|written| written.saved().ok()).collect::<Vec<_>>(), "ids": all.iter().map(Written::printed_id).collect::<Vec<_>>()})
            }
            Op::Watch => {
                match self.watches.get_mut(&ns) {
                    Some(watch) => drop(watch.changed().await?),
                    None => drop(self.watches.insert(ns, client.closing(ns, key()?.into()).await?)),
                }
                json!({"closed": self.watches[&ns].state().closed})
            }
            Op::Policy => {
                let entries = client.policy(ns, key()?.into()).await?.entries;
                json!({"kinds": entries.iter().map(|entry| entry.write.body.action.kind()).collect::<Vec<_>>()})
            }
            Op::Open { start, to, follow, resume, token, since, latest_ms } => {
                let start = match (resume, start) {
                    (Some(cursor), _) => Start::After(cursor.parse()?),
                    (_, Some(start)) if start == "earliest" => Start::Earliest,
                    (_, Some(start)) if start == "last" => Start::Last,
                    (_, Some(start)) if start == "last-data" => Start::LastData,
                    (_, Some(start)) if start == "next" => Start::Next,
                    (_, start) => Start::At(start.and_then(|start| start.as_u64()).unwrap_or(1)),
                };
                let read = match (token, &given) {
                    (Some(token), _) => Read::new(ns).token(token.parse()?),
                    (_, Some(key)) => Read::new(ns).key(key),
                    _ => Read::new(ns),
                };
                let (since, latest) = (since.map(Time), latest_ms.map(Duration::from_millis));
                let read = Read { to, since, latest, follow: follow.unwrap_or(false), ..read.start(start) };
                self.readers.insert(ns, client.read(read).await?);
                json!({})
            }
            Op::Take { count } => {
                let reader = self.readers.get_mut(&ns).context("no reader is open")?;
                let taken: Vec<_> = reader.by_ref().take(count).collect().await;
                let entries =
                    taken.into_iter().map(|taken| taken.map(entry)).collect::<Result<Vec<_>, _>>()?;
                json!({"entries": entries, "cursor": reader.cursor().to_string(), "skipped": reader.skipped()})
            }
        })
    }

    async fn change(&self, ns: NsId, key: &SecretKey, changes: Changes) -> Value {
        self.outcome(&self.client.change_all(ns, &key.clone().into(), &changes).await)
    }

    fn outcome(&self, written: &Written) -> Value {
        let id = written.printed_id();
        let (outcome, reason) = match written.outcome {
            Outcome::Saved(seq) => {
                let receipt = self.client.receipt_file(written).map(hex::encode);
                let mut answer = json!({"outcome": "saved", "seq": seq, "id": id, "receipt": receipt});
                if let Some(all) = written.seqs().ok().filter(|all| *all.end() > seq) {
                    answer["last_seq"] = json!(all.end());
                }
                return answer;
            }
            Outcome::Refused(why) => ("refused", why.code()),
            Outcome::NotYet(why) => ("not_yet", why.code()),
            Outcome::Unknown(why) => ("unknown", why.code()),
        };
        json!({"outcome": outcome, "reason": reason, "id": id})
    }
}

fn setting((name, value): (String, Value)) -> Result<Setting> {
    use serde_json::from_value;
    Ok(match name.as_str() {
        "public" => Setting::Public(from_value(value)?),
        "open" => Setting::Open(from_value(value)?),
        "close_at" => Setting::CloseAt(value.as_u64().map(Time)),
        "recovery" => Setting::Recovery(from_value(value)?),
        "extend_ms" => Setting::Extend(from_value(value)?),
        "max_age_ms" => Setting::MaxAge(from_value(value)?),
        "max_bytes" => Setting::MaxBytes(from_value(value)?),
        "own_committee" => Setting::OwnCommittee(from_value(value)?),
        "members" => Setting::Members(from_value(value)?),
        "sites" => Setting::Sites(from_value(value)?),
        "max_payload" => Setting::MaxPayload(from_value(value)?),
        "batches" => Setting::Batches(from_value(value)?),
        "withdrawals" => Setting::Withdrawals(from_value(value)?),
        _ => anyhow::bail!("there is no setting {name}"),
    })
}

fn entry(entry: Entry) -> Value {
    let (batch, Entry { seq, time, write }) = (entry.batch(), entry);
    let signer = write.signatures().next().map(|(key, _)| key);
    let data = write.payload().map(hex::encode).unwrap_or_default();
    let mut told =
        json!({"seq": seq, "time": time.0, "kind": write.body.action.kind(), "signer": signer, "data": data});
    if let Some(all) = batch {
        told["batch"] = json!({"first": all.start(), "last": all.end()});
    }
    told
}

fn failure(error: &ReadError) -> Value {
    match error {
        ReadError::Diverged { at, recovery: Some(recovery) } => {
            json!({"error": "diverged", "at": at, "era": recovery.decree.era, "kept": recovery.kept,
                   "cursor": recovery.cursor.to_string()})
        }
        _ => json!({"error": code(error)}),
    }
}

fn code(error: &ReadError) -> &'static str {
    match error {
        ReadError::NotFound => "no_namespace",
        ReadError::Outdated => "outdated",
        ReadError::Held { .. } => "held",
        ReadError::NotReader | ReadError::Foreign | ReadError::TokenExpired => "not_reader",
        ReadError::Frozen { .. } | ReadError::Undecided { .. } => "frozen",
        ReadError::Trimmed { .. } => "trimmed",
        ReadError::Deleted { .. } => "deleted",
        ReadError::Timeout(_) | ReadError::Stopped => "timeout",
        ReadError::Fork(_)
        | ReadError::Diverged { .. }
        | ReadError::Behind { .. }
        | ReadError::BadPolicy(_) => "proof_failed",
    }
}
