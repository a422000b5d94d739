//! One connection to PostgreSQL, which books each entry exactly once.
//!
//! One statement checks the worker's fence and places, adds a batch's rows and moves the places. No transaction stays
//! open between two messages, so a worker that freezes holds no lock against the one that takes over. No statement is
//! prepared under a name, which behind a pooler could be another pipe's.

mod errors;
mod sql;

use super::{blame::Rejection, hosts};
use crate::{commands::feed::NoticeLine, exit::Exit, outage::Outage};
use anyhow::{Context as _, Result, anyhow, bail, ensure};
use errors::{Fault, failure, outage};
use keelway_client::{AppBatch, Claim, Cursor};
use keelway_format::{Entry, NsId};
use sql::{ADD_ERA, AT_WORK, ENTRIES, FENCES, HELD, IS_KEY, LACKS_ERA, NOTICES, PLACES, RAISE_FENCES};
use std::{cell::Cell, collections::HashMap, time::Duration};
use tokio::{task::JoinSet, time::Instant};
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, Config, Error, NoTls, Row, config::SslMode, error::DbError, error::SqlState};
use tokio_postgres_rustls::MakeRustlsConnect;

const SILENT: &str = "no answer came within --timeout";

type Values<'a> = &'a [(&'a (dyn ToSql + Sync), Type)];

pub struct Database {
    hosts: Vec<Config>,
    /// The one that is tried first, since it answered last.
    host: Cell<usize>,
    has_notices: bool,
    /// It always checks the server's certificate, so it is used only if the URL requires TLS.
    tls: Option<MakeRustlsConnect>,
    /// Quoted.
    table: String,
    group: String,
    pub timeout: Duration,
    /// How long a batch may show no sign of life. It grows when one is given up, since it may only have been slow.
    patience: Cell<Duration>,
    /// Whether a batch has been given up though the server could not say that it had stalled.
    pub may_be_slow: Cell<bool>,
}

impl Database {
    pub fn new(url: &str, table: &str, group: NsId, has_notices: bool, timeout: Duration) -> Result<Self> {
        let config: Config = url
            .parse()
            .map_err(|why: Error| Exit::Usage.because(format_args!("--to: {:#}", anyhow!(why))))?;
        let parts = Vec::from_iter(table.split('.').map(|name| format!("\"{}\"", name.replace('"', "\"\""))));
        let tls = (config.get_ssl_mode() == SslMode::Require).then(MakeRustlsConnect::with_native_certs);
        let tls =
            tls.transpose().map_err(|why| anyhow!("no root certificates: {why:?}"))?.map(|(tls, _)| tls);
        Ok(Self {
            hosts: hosts::each(config),
            host: 0.into(),
            has_notices,
            tls,
            table: parts.join("."),
            group: group.to_string(),
            timeout,
            patience: timeout.into(),
            may_be_slow: false.into(),
        })
    }

    pub async fn connect(&self) -> Result<Session<'_>> {
        let mut first_error = None;
        for _ in &self.hosts {
            let config = &self.hosts[self.host.get()];
            let limit =
                config.get_connect_timeout().filter(|_| self.hosts.len() > 1).unwrap_or(&Duration::MAX);
            let opened = async {
                let logged_in = tokio::time::timeout(*limit, self.log_in()).await;
                let mut session =
                    logged_in.map_err(|_| outage("no answer came within connect_timeout"))??;
                session.prepare().await.map(|()| session)
            };
            match opened.await {
                Ok(session) => return Ok(session),
                // If one host may yet answer, the worker waits for it.
                Err(error) if error.is::<Outage>() => first_error = Some(error),
                Err(error) => _ = first_error.get_or_insert(error),
            }
            self.host.update(|host| (host + 1) % self.hosts.len());
        }
        Err(first_error.expect("there is a host"))
    }

    async fn log_in(&self) -> Result<Session<'_>> {
        let (mut task, config) = (JoinSet::new(), &self.hosts[self.host.get()]);
        let client = if let Some(tls) = &self.tls {
            let (client, connection) = self.answer(config.connect(tls.clone())).await?;
            task.spawn(connection);
            client
        } else {
            let (client, connection) = self.answer(config.connect(NoTls)).await?;
            task.spawn(connection);
            client
        };
        let (known, last_moved, shares_table, characters) = Default::default();
        Ok(Session { database: self, client, _task: task, known, last_moved, shares_table, characters })
    }

    /// Asks on another connection, after each time-out, whether the server is at work on the statement that begins
    /// with `label`. It returns once that is not so.
    async fn until_stalled(&self, label: &str) -> anyhow::Error {
        loop {
            tokio::time::sleep(self.patience.get()).await;
            let is_at_work = async { self.log_in().await?.is(AT_WORK, &[(&label, Type::TEXT)]).await };
            if let answer @ (Ok(false) | Err(_)) = is_at_work.await {
                self.may_be_slow.set(answer.is_err());
                self.patience.update(|patience| patience.saturating_mul(4));
                return outage(SILENT);
            }
        }
    }

    async fn answer<T>(&self, call: impl Future<Output = Result<T, Error>>) -> Result<T> {
        let answer = tokio::time::timeout(self.timeout, call).await;
        answer.map_err(|_| outage(SILENT))?.map_err(failure)
    }
}

pub struct Session<'a> {
    database: &'a Database,
    client: Client,
    /// Dropping it closes the socket, also if the server is silent.
    _task: JoinSet<Result<(), Error>>,
    /// The stored cursors by namespace, as this session has read or written them.
    known: HashMap<String, String>,
    /// A namespace of the last batch. A restore that undoes any batch undoes that one.
    last_moved: Option<String>,
    /// Whether it has met rows that were there already. Until then it needs no right to read them.
    shares_table: bool,
    /// Whether the database's encoding has each character that has been met. None if it takes all text.
    characters: Option<HashMap<char, bool>>,
}

impl Session<'_> {
    async fn query(&self, statement: &str, values: Values<'_>) -> Result<Vec<Row>> {
        self.database.answer(self.client.query_typed(statement, values)).await
    }

    async fn is(&self, question: &str, values: Values<'_>) -> Result<bool> {
        Ok(self.database.answer(self.client.query_typed_one(question, values)).await?.try_get(0)?)
    }

    /// The server does not notice a closed socket while a statement waits for a lock, so each try would leave a
    /// session there.
    pub async fn cancel(self) {
        let token = self.client.cancel_token();
        let _ = match &self.database.tls {
            Some(tls) => self.database.answer(token.cancel_query(tls.clone())).await,
            None => self.database.answer(token.cancel_query(NoTls)).await,
        };
    }

    async fn prepare(&mut self) -> Result<()> {
        let is_read_only = self.is("select current_setting('transaction_read_only')::boolean", &[]).await?;
        ensure!(!is_read_only, outage("the server is a standby, or takes only reads"));
        let tables =
            [("keelway_fences", FENCES), ("keelway_places", PLACES), (&self.database.table, ENTRIES)];
        let notices = self.database.has_notices.then_some(("keelway_notices", NOTICES));
        for (table, columns) in tables.into_iter().chain(notices) {
            // `if not exists` alone would need the right to create it. The lock lets workers start at the same time.
            if self.is("select to_regclass($1) is null", &[(&table, Type::TEXT)]).await? {
                let create = format!(
                    "select pg_advisory_xact_lock(hashtext('keelway_tables')); create table if not exists {table} ({columns})"
                );
                self.database.answer(self.client.batch_execute(&create)).await?;
            }
        }
        let is_narrow =
            self.is("select current_setting('server_encoding') not in ('UTF8', 'SQL_ASCII')", &[]);
        self.characters = is_narrow.await?.then(HashMap::new);
        Ok(())
    }

    /// Shuts out the earlier holders of these shares, and only then reads how far they have come.
    pub async fn take_up(&mut self, claim: Claim) -> Result<Vec<Cursor>> {
        let (group, (shares, fence)) = (&self.database.group, columns(claim));
        self.query(RAISE_FENCES, &[(group, Type::TEXT), (&shares, Type::INT2_ARRAY), (&fence, Type::INT8)])
            .await?;
        let rows = self
            .query("select ns, cursor from keelway_places where grp = $1", &[(group, Type::TEXT)])
            .await?;
        self.known = rows.iter().map(|row| Ok((row.try_get(0)?, row.try_get(1)?))).collect::<Result<_>>()?;
        self.last_moved = None;
        self.known.values().map(|cursor| cursor.parse().context("in keelway_places")).collect()
    }

    /// Fails if the database has gone back, or another worker has taken over.
    pub async fn check(&self, claim: Claim) -> Result<()> {
        self.if_held(claim, &[], "", &[]).await?.map_err(failure)
    }

    /// Runs `work` only if the claim's fences stand, and these cursors' namespaces are where this session left them.
    /// The inner error is the statement's own.
    async fn if_held(
        &self,
        claim: Claim,
        cursors: &[Cursor],
        work: &str,
        more: Values<'_>,
    ) -> Result<Result<(), Error>> {
        let (shares, fence) = columns(claim);
        let namespaces =
            Vec::from_iter(cursors.iter().map(|cursor| cursor.ns.to_string()).chain(self.last_moved.clone()));
        let known = Vec::from_iter(namespaces.iter().map(|ns| self.known.get(ns)));
        let values: Values = &[
            (&self.database.group, Type::TEXT),
            (&shares, Type::INT2_ARRAY),
            (&fence, Type::INT8),
            (&namespaces, Type::TEXT_ARRAY),
            (&known, Type::TEXT_ARRAY),
        ];
        let label = format!("/* {} {fence} */", self.database.group);
        let (statement, values) =
            (format!("{label}{HELD}{work} select is_whole from held"), [values, more].concat());
        let began = Instant::now();
        let is_held: bool = tokio::select! {
            biased;
            row = self.client.query_typed_one(&statement, &values) => match row {
                Ok(row) => row.try_get(0)?,
                Err(error) => return Ok(Err(error)),
            },
            silence = self.database.until_stalled(&label) => return Err(silence),
        };
        self.database.patience.set(self.database.timeout.max(2 * began.elapsed()));
        ensure!(is_held, outage("another worker has taken over, or the stored places were changed"));
        Ok(Ok(()))
    }

    /// A failure is an outage, a [`Rejection`], or a fault of the set-up that no row has caused.
    pub async fn book(&mut self, batch: &AppBatch) -> Result<()> {
        let AppBatch { entries, cursors, claim, .. } = batch;
        let (claim, mut rows) = (claim.expect("it is a worker's batch"), Vec::new());
        for entry in entries {
            rows.push((entry, self.as_text(entry.write.payload().map(|bytes| &bytes[..])).await?));
        }
        let notices = Vec::from_iter(NoticeLine::each(batch));
        if notices.iter().any(|line| line.era.is_some()) && self.is(LACKS_ERA, &[]).await? {
            let added = self.database.answer(self.client.batch_execute(ADD_ERA)).await;
            added
                .with_context(|| format!("a notice needs its era: have the table's owner run `{ADD_ERA}`"))?;
        }
        let told = (!notices.is_empty()).then(|| serde_json::to_string(&notices)).transpose()?;
        loop {
            let work = sql::book(&self.database.table, self.shares_table, &notices);
            let Err(error) = self.insert(claim, &work, &rows, cursors, told.as_deref()).await? else { break };
            let (Some(said), Fault::Batch(doubt)) = (error.as_db_error(), Fault::of(&error)) else {
                return Err(failure(error));
            };
            if *said.code() == SqlState::UNIQUE_VIOLATION {
                if !self.shares_table && self.has_rows(entries).await? {
                    self.shares_table = true;
                    continue;
                } else if self.is_of_the_key(said).await? {
                    let cure = if self.shares_table {
                        "delete it if a recovery has lost it"
                    } else {
                        "groups that share a table need the right to select from it"
                    };
                    return Err(
                        failure(error).context(format!("the table has another row for an entry: {cure}"))
                    );
                }
            }
            // What also fails with no rows is not their fault.
            if super::blame::size(batch) <= 1
                && let Err(bare) = self.insert(claim, &work, &[], &[], told.as_ref().map(|_| "[]")).await?
                && (bare.code() == error.code() || Fault::of(&bare) == Fault::Outage)
            {
                return Err(failure(bare));
            }
            bail!(Rejection { said: words(said), doubt });
        }
        self.known.extend(cursors.iter().map(|cursor| (cursor.ns.to_string(), cursor.to_string())));
        self.last_moved = cursors.first().map(|cursor| cursor.ns.to_string());
        Ok(())
    }

    /// Runs a statement of [`sql::book`]. Each row is an entry, with its payload if that is text.
    async fn insert(
        &self,
        claim: Claim,
        work: &str,
        rows: &[(&Entry, Option<&str>)],
        cursors: &[Cursor],
        notices: Option<&str>,
    ) -> Result<Result<(), Error>> {
        fn column<T>(rows: &[(&Entry, Option<&str>)], value: impl Fn(&Entry) -> T) -> Vec<T> {
            rows.iter().map(|(entry, _)| value(entry)).collect()
        }
        let signer = |entry: &Entry| entry.write.signatures().next().map(|(key, _)| key.to_string());
        let bytes =
            rows.iter().map(|(entry, text)| Some(&entry.write.payload().filter(|_| text.is_none())?[..]));
        let values: Values = &[
            (&column(rows, |entry| entry.write.body.ns.to_string()), Type::TEXT_ARRAY),
            (&column(rows, |entry| entry.seq as i64), Type::INT8_ARRAY),
            (&column(rows, |entry| entry.time.0 as i64), Type::INT8_ARRAY),
            (&column(rows, |entry| entry.write.body.action.kind()), Type::TEXT_ARRAY),
            (&column(rows, signer), Type::TEXT_ARRAY),
            (&Vec::from_iter(rows.iter().map(|(_, text)| *text)), Type::TEXT_ARRAY),
            (&Vec::from_iter(bytes), Type::BYTEA_ARRAY),
            (&Vec::from_iter(cursors.iter().map(Cursor::to_string)), Type::TEXT_ARRAY),
            (&notices, Type::TEXT),
        ];
        self.if_held(claim, cursors, work, &values[..values.len() - usize::from(notices.is_none())]).await
    }

    /// Whether the table has a row for any of these entries, as far as the worker may see.
    async fn has_rows(&self, entries: &[Entry]) -> Result<bool> {
        let (namespaces, numbers): (Vec<_>, Vec<_>) =
            entries.iter().map(|entry| (entry.write.body.ns.to_string(), entry.seq as i64)).unzip();
        let values: Values = &[(&namespaces, Type::TEXT_ARRAY), (&numbers, Type::INT8_ARRAY)];
        match self.is(&sql::has_rows(&self.database.table), values).await {
            Err(error) if !error.is::<Outage>() => Ok(false),
            has_rows => has_rows,
        }
    }

    /// Whether a row clashes with another in `ns` and `seq`, and not in an index of the user's own.
    async fn is_of_the_key(&self, error: &DbError) -> Result<bool> {
        let (table, schema, index) = (&self.database.table, error.schema(), error.constraint());
        self.is(IS_KEY, &[(table, Type::TEXT), (&schema, Type::TEXT), (&index, Type::TEXT)]).await
    }

    /// Tries the payload of `other` in the place of `entry`, and returns what a rejection of that would say. Nothing is booked.
    pub async fn try_out(&mut self, entry: &Entry, other: &Entry) -> Result<Option<String>> {
        let is_text = self.as_text(other.write.payload().map(|bytes| &bytes[..])).await?.is_some();
        let trial = sql::trial(&self.database.table, entry, other, is_text);
        let tried = async {
            match self.client.batch_execute(&trial).await {
                Err(error) if Fault::of(&error) != Fault::Outage => {
                    Ok(Some(error.as_db_error().map(words).unwrap_or_default()))
                }
                tried => tried.map(|()| None),
            }
        };
        self.database.answer(tried).await
    }

    /// A payload, if the database can hold it as text. None can hold a zero byte.
    async fn as_text<'a>(&mut self, payload: Option<&'a [u8]>) -> Result<Option<&'a str>> {
        let text = payload.and_then(|bytes| str::from_utf8(bytes).ok()).filter(|text| !text.contains('\0'));
        let Some(characters) = &mut self.characters else { return Ok(text) };
        for character in text.unwrap_or_default().chars().filter(|character| !character.is_ascii()) {
            let ask = async {
                match self.client.query_typed("select $1", &[(&character.to_string(), Type::TEXT)]).await {
                    Err(error) if error.code() == Some(&SqlState::UNTRANSLATABLE_CHARACTER) => Ok(false),
                    rows => Ok(rows?.iter().all(|row| row.try_get(0).ok() == Some(character.to_string()))),
                }
            };
            let fits = match characters.get(&character) {
                Some(fits) => *fits,
                None => self.database.answer(ask).await?,
            };
            characters.insert(character, fits);
            if !fits {
                return Ok(None);
            }
        }
        Ok(text)
    }
}

fn words(error: &DbError) -> String {
    format!("PostgreSQL: {}", error.message())
}

fn columns(claim: Claim) -> (Vec<i16>, i64) {
    (claim.shares.iter().map(i16::from).collect(), claim.fence as i64)
}
