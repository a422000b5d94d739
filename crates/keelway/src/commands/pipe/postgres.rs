//! One connection to PostgreSQL, which books each entry exactly once.
//!
//! One statement checks the worker's fence and places, adds a batch's rows and moves the places. No transaction stays
//! open between two messages, so a worker that freezes holds no lock against the one that takes over. No statement is
//! prepared under a name, which behind a pooler could be another pipe's.

use super::{Rejection, hosts};
use crate::{commands::feed::NoticeLine, exit::Exit, outage::Outage};
use anyhow::{Context as _, Result, anyhow, ensure};
use keelway_client::{AppBatch, Claim, Cursor};
use keelway_format::{Entry, NsId};
use std::{cell::Cell, collections::HashMap, error::Error as _, fmt::Display, io, time::Duration};
use tokio::{task::JoinSet, time::Instant};
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, Config, Error, NoTls, Row, config::SslMode, error::DbError, error::SqlState};
use tokio_postgres_rustls::MakeRustlsConnect;

const FENCES: &str = "grp text, share smallint, fence bigint not null, primary key (grp, share)";
const PLACES: &str =
    r#"grp text collate "C", ns text collate "C", cursor text not null, primary key (grp, ns)"#;
const ENTRIES: &str = r#"
    ns text collate "C", seq bigint, time timestamptz not null, kind text not null, signer text, data text, bytes bytea,
    primary key (ns, seq)"#;

const NOTICES: &str = r#"
    grp text collate "C", ns text collate "C", kind text, seq bigint, first bigint, time timestamptz,
    era integer not null default 0, primary key (grp, ns, kind, seq, era)"#;

const LACKS_ERA: &str = "select not exists (select from pg_attribute where attrelid = to_regclass('keelway_notices') and attname = 'era')";

/// For a table of 0.6.0, which is left as it is until a recovered namespace has a notice.
const ADD_ERA: &str = "alter table keelway_notices add column if not exists era integer not null default 0, \
    drop constraint if exists keelway_notices_pkey, add primary key (grp, ns, kind, seq, era)";

const RAISE_FENCES: &str = "
    insert into keelway_fences select $1, unnest($2), $3
    on conflict (grp, share) do update set fence = greatest(keelway_fences.fence, excluded.fence)";

const HELD: &str = "
    with held as (
        select count(*) = cardinality($2) and not exists (
            select from unnest($4, $5) known (ns, cursor) where known.cursor is distinct from
                (select cursor from keelway_places stored where grp = $1 and stored.ns = known.ns)
        ) as is_whole from (
            select from keelway_fences where grp = $1 and share = any($2) and fence = $3 order by share for share) shares
    )";

const ROWS: &str = "
    , given (ns, seq, time, kind, signer, data, bytes) as (
        select unnest($6), unnest($7), to_timestamp(0) + unnest($8) * interval '1 ms',
            unnest($9), unnest($10), unnest($11), unnest($12)
    )";

/// For a table in which another group has booked some of the entries. Only an equal row is a repeat, since a recovery
/// gives numbers again, so the second insert fails on any other. The order keeps two groups from a deadlock.
const BOOK_LACKING: &str = "
    , booked as (
        insert into ENTRIES (ns, seq, time, kind, signer, data, bytes)
        select given.* from given, may_book where is_whole order by ns, seq on conflict (ns, seq) do nothing returning 1
    ), differing as (
        insert into ENTRIES (ns, seq, time, kind, signer, data, bytes)
        select given.* from held, given join ENTRIES stored using (ns, seq)
        where is_whole and (given.time, given.signer, given.data, given.bytes)
            is distinct from (stored.time, stored.signer, stored.data, stored.bytes)
    )";

/// `ENTRIES` stands for the table's name.
const BOOK: &str = "
    , booked as (
        insert into ENTRIES (ns, seq, time, kind, signer, data, bytes) select given.* from given, may_book where is_whole
        returning 1
    )";

const MOVE: &str = "
    , moved as (
        insert into keelway_places select $1, left(cursor, 64), cursor from held, unnest($13) cursor where is_whole
        on conflict (grp, ns) do update set cursor = excluded.cursor
    )";

/// The parts of a statement run in no set order, and their triggers fire in the order in which they ran. So each of
/// these counts the rows of the one before: what was missed, the entries, and the closes. A seek tells a close again.
fn in_order(book: &str, notices: &[NoticeLine]) -> String {
    let after =
        |part: &str| format!("select is_whole and (select count(*) from {part}) >= 0 as is_whole from held");
    let (column, era) = if notices.iter().any(|line| line.era.is_some()) {
        (", era", ", coalesce(era, 0)")
    } else {
        ("", "")
    };
    let tell = |kind: &str, gate: &str| {
        notices.iter().any(|line| line.notice.kind() == kind).then(|| {
            format!(
                ", {kind} as (
                    insert into keelway_notices (grp, ns, kind, seq, first, time{column})
                    select $1, ns, kind, seq, first, to_timestamp(0) + time * interval '1 ms'{era}
                    from ({gate}) gate, jsonb_to_recordset($14::jsonb)
                        as notice (ns text, kind text, seq bigint, first bigint, time bigint, era integer)
                    where is_whole and kind = '{kind}' on conflict do nothing returning 1
                )"
            )
        })
    };
    let (held, closed) = ("select is_whole from held", tell("closed", &after("booked")).unwrap_or_default());
    let (missed, gate) =
        tell("missed", held).map_or((String::new(), held.into()), |part| (part, after("missed")));
    format!("{missed}, may_book as ({gate}){book}{closed}")
}

/// It is null if the server does not track its statements.
const AT_WORK: &str = "
    select case when current_setting('track_activities')::boolean then exists (
        select from pg_stat_activity
        where starts_with(query, $1) and state = 'active' and coalesce(wait_event_type, '') not in ('Lock', 'Client')
    ) end";

const SILENT: &str = "no answer came within --timeout";
/// The errors that a row can cause: a bad value, a constraint, one too large for an index, and a trigger's exception.
const REJECTING: [&str; 4] = ["22", "23", "54000", "P0001"];
const POOLERS_PASSING: [&str; 6] = [
    "server_login_retry",
    "cannot connect",
    "conn crashed",
    "shutting down",
    "no more connections",
    "_timeout",
];

type Values<'a> = &'a [(&'a (dyn ToSql + Sync), Type)];

/// A failure after which a new connection and a new claim may go on.
fn outage(what: impl Display) -> anyhow::Error {
    Outage::error(format_args!("PostgreSQL: {what}"))
}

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

fn failure(error: Error) -> anyhow::Error {
    let (can_pass, error) = (can_pass(&error), anyhow!(error));
    if can_pass { outage(format_args!("{error:#}")) } else { error.context("PostgreSQL") }
}

/// A lost connection, a conflict, a shortage, a shutdown, a lock's time-out or a standby. A wrong password, a missing
/// right and a bad certificate do not pass.
fn can_pass(error: &Error) -> bool {
    match error.as_db_error().map(|error| (error.code().code(), error.message())) {
        // pgbouncer gives this code to all of its own errors, refused logins too, so only the words tell them apart.
        Some(("08P01", said)) => POOLERS_PASSING.iter().any(|words| said.contains(words)),
        Some((code, _)) => {
            ["080", "40", "53", "57", "55P03", "25006"].iter().any(|class| code.starts_with(class))
        }
        None => {
            let cause = error.source().and_then(|cause| cause.downcast_ref::<io::Error>());
            error.is_closed() || cause.is_some_and(|cause| cause.kind() != io::ErrorKind::InvalidData)
        }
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
        self.if_held(claim, &[], "", &[]).await
    }

    /// Runs `work` only if the claim's fences stand, and these cursors' namespaces are where this session left them.
    async fn if_held(&self, claim: Claim, cursors: &[Cursor], work: &str, more: Values<'_>) -> Result<()> {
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
            row = self.client.query_typed_one(&statement, &values) => row.map_err(failure)?.try_get(0)?,
            silence = self.database.until_stalled(&label) => return Err(silence),
        };
        self.database.patience.set(self.database.timeout.max(2 * began.elapsed()));
        ensure!(is_held, outage("another worker has taken over, or the stored places were changed"));
        Ok(())
    }

    pub async fn book(&mut self, batch: &AppBatch) -> Result<()> {
        let AppBatch { entries, cursors, claim, .. } = batch;
        fn column<'a, T>(entries: &'a [Entry], value: impl Fn(&'a Entry) -> T) -> Vec<T> {
            entries.iter().map(value).collect()
        }
        let (mut texts, mut others) = (Vec::new(), Vec::new());
        for payload in column(entries, |entry| entry.write.payload().map(|bytes| &bytes[..])) {
            let text = self.as_text(payload).await?;
            texts.push(text);
            others.push(payload.filter(|_| text.is_none()));
        }
        let signer = |entry: &Entry| entry.write.signatures().next().map(|(key, _)| key.to_string());
        let values: Values = &[
            (&column(entries, |entry| entry.write.body.ns.to_string()), Type::TEXT_ARRAY),
            (&column(entries, |entry| entry.seq as i64), Type::INT8_ARRAY),
            (&column(entries, |entry| entry.time.0 as i64), Type::INT8_ARRAY),
            (&column(entries, |entry| entry.write.body.action.kind()), Type::TEXT_ARRAY),
            (&column(entries, signer), Type::TEXT_ARRAY),
            (&texts, Type::TEXT_ARRAY),
            (&others, Type::BYTEA_ARRAY),
            (&Vec::from_iter(cursors.iter().map(Cursor::to_string)), Type::TEXT_ARRAY),
        ];
        let notices = Vec::from_iter(NoticeLine::each(batch));
        if notices.iter().any(|line| line.era.is_some()) && self.is(LACKS_ERA, &[]).await? {
            let added = self.database.answer(self.client.batch_execute(ADD_ERA)).await;
            added
                .with_context(|| format!("a notice needs its era: have the table's owner run `{ADD_ERA}`"))?;
        }
        let told = serde_json::to_string(&notices)?;
        let told: Values = if notices.is_empty() { &[] } else { &[(&told, Type::TEXT)] };
        let values = &[values, told].concat();
        loop {
            let book =
                if self.shares_table { BOOK_LACKING } else { BOOK }.replace("ENTRIES", &self.database.table);
            let work = format!("{ROWS}{}{MOVE}", in_order(&book, &notices));
            let Err(error) =
                self.if_held(claim.expect("it is a worker's batch"), cursors, &work, values).await
            else {
                break;
            };
            let Some(said) = error.downcast_ref().and_then(Error::as_db_error) else { return Err(error) };
            if *said.code() != SqlState::UNIQUE_VIOLATION {
                let is_rejected = REJECTING.iter().any(|class| said.code().code().starts_with(class));
                ensure!(!is_rejected, Rejection(format!("PostgreSQL: {}", said.message())));
                return Err(error);
            }
            if std::mem::replace(&mut self.shares_table, true) {
                ensure!(is_of_the_key(said), Rejection(format!("PostgreSQL: {}", said.message())));
                return Err(error
                    .context("the table has another row for an entry: delete it if a recovery has lost it"));
            }
        }
        self.known.extend(cursors.iter().map(|cursor| (cursor.ns.to_string(), cursor.to_string())));
        self.last_moved = cursors.first().map(|cursor| cursor.ns.to_string());
        Ok(())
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

/// Whether a row clashes with another in `ns` and `seq`, and not in an index of the user's own.
fn is_of_the_key(error: &DbError) -> bool {
    error.detail().is_none_or(|detail| detail.contains("(ns, seq)="))
}

fn columns(claim: Claim) -> (Vec<i16>, i64) {
    (claim.shares.iter().map(i16::from).collect(), claim.fence as i64)
}
