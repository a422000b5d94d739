//! Books each entry in PostgreSQL exactly once.
//!
//! One statement checks the worker's fence, adds a batch's rows and moves its places. No transaction stays open
//! between two messages, so a worker that freezes holds no lock against the one that takes over.

use crate::{exit::Exit, print};
use anyhow::{Context as _, Result, anyhow};
use keelway_client::{AppBatch, Claim, Cursor};
use keelway_format::{Entry, NsId};
use std::time::Duration;
use tokio_postgres::config::SslMode;
use tokio_postgres::{Client, Config, NoTls, Statement};
use tokio_postgres_rustls::MakeRustlsConnect;

/// The lock lets workers start at the same time. `ENTRIES` stands for the table's name.
const TABLES: &str = r#"
    select pg_advisory_xact_lock(hashtext('keelway_tables'));
    create table if not exists keelway_fences (grp text, share smallint, fence bigint not null, primary key (grp, share));
    create table if not exists keelway_places (grp text collate "C", ns text collate "C", cursor text not null, primary key (grp, ns));
    create table if not exists ENTRIES (
        ns text collate "C", seq bigint, time timestamptz not null, kind text not null, signer text, data text, bytes bytea,
        primary key (ns, seq))"#;

const RAISE_FENCES: &str = "
    insert into keelway_fences select $1, unnest($2::smallint[]), $3
    on conflict (grp, share) do update set fence = greatest(keelway_fences.fence, excluded.fence)";

const BOOK: &str = "
    with held as (
        select count(*) = cardinality($2::smallint[]) as is_whole from (
            select from keelway_fences where grp = $1 and share = any($2) and fence = $3 order by share for share) shares
    ), booked as (
        insert into ENTRIES (ns, seq, time, kind, signer, data, bytes)
        select unnest($4::text[]), unnest($5::bigint[]), to_timestamp(0) + unnest($6::bigint[]) * interval '1 ms',
            unnest($7::text[]), unnest($8::text[]), unnest($9::text[]), unnest($10::bytea[])
        from held where is_whole
    )
    insert into keelway_places select $1, left(cursor, 64), cursor from held, unnest($11::text[]) cursor where is_whole
    on conflict (grp, ns) do update set cursor = excluded.cursor";

pub struct Postgres {
    client: Client,
    group: String,
    book: Statement,
}

impl Postgres {
    pub async fn open(url: &str, table: &str, group: NsId, timeout: Duration) -> Result<Self> {
        let config: Config = url.parse().map_err(|why| {
            Exit::Usage.because(format_args!("--to: {:#}", anyhow::Error::new::<tokio_postgres::Error>(why)))
        })?;
        let connected = tokio::time::timeout(timeout, connect(&config)).await;
        let client =
            connected.unwrap_or_else(|late| Err(late.into())).context("cannot connect to PostgreSQL")?;
        let quoted =
            Vec::from_iter(table.split('.').map(|name| format!("\"{}\"", name.replace('"', "\"\""))))
                .join(".");
        client.batch_execute(&TABLES.replace("ENTRIES", &quoted)).await.map_err(failed)?;
        let book = client.prepare(&BOOK.replace("ENTRIES", &quoted)).await.map_err(failed)?;
        Ok(Self { client, group: group.to_string(), book })
    }

    /// Shuts out the earlier holders of these shares, and only then reads how far they have come.
    pub async fn take_up(&self, claim: Claim) -> Result<Vec<Cursor>> {
        let (shares, fence) = columns(claim);
        self.client.execute(RAISE_FENCES, &[&self.group, &shares, &fence]).await.map_err(failed)?;
        let rows =
            self.client.query("select cursor from keelway_places where grp = $1", &[&self.group]).await;
        rows.map_err(failed)?
            .iter()
            .map(|row| row.try_get::<_, &str>(0)?.parse().context("in keelway_places"))
            .collect()
    }

    pub async fn book(&self, AppBatch { entries, cursors, claim }: &AppBatch) -> Result<()> {
        fn column<'a, T>(entries: &'a [Entry], value: impl Fn(&'a Entry) -> T) -> Vec<T> {
            entries.iter().map(value).collect()
        }
        /// PostgreSQL's text cannot hold a zero byte.
        fn text(entry: &Entry) -> Option<&str> {
            str::from_utf8(entry.write.payload()?).ok().filter(|text| !text.contains('\0'))
        }
        let (shares, fence) = columns(claim.expect("it is a worker's batch"));
        let values: [&(dyn tokio_postgres::types::ToSql + Sync); _] = [
            &self.group,
            &shares,
            &fence,
            &column(entries, |entry| entry.write.body.ns.to_string()),
            &column(entries, |entry| entry.seq as i64),
            &column(entries, |entry| entry.time.0 as i64),
            &column(entries, |entry| entry.write.body.action.kind()),
            &column(entries, |entry| entry.write.signatures().next().map(|(key, _)| key.to_string())),
            &column(entries, text),
            &column(entries, |entry| {
                entry.write.payload().map(|bytes| &bytes[..]).filter(|_| text(entry).is_none())
            }),
            &Vec::from_iter(cursors.iter().map(Cursor::to_string)),
        ];
        if self.client.execute(&self.book, &values).await.map_err(failed)? == 0 {
            print::note("Another worker has taken over, so this batch is left to it.");
        }
        Ok(())
    }
}

/// Over TLS the server's certificate is always checked, so TLS is used only if the URL requires it.
async fn connect(config: &Config) -> Result<Client> {
    if config.get_ssl_mode() == SslMode::Require {
        let (tls, _) =
            MakeRustlsConnect::with_native_certs().map_err(|why| anyhow!("no root certificates: {why:?}"))?;
        let (client, connection) = config.connect(tls).await?;
        tokio::spawn(connection);
        return Ok(client);
    }
    let (client, connection) = config.connect(NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

fn columns(claim: Claim) -> (Vec<i16>, i64) {
    (claim.shares.iter().map(i16::from).collect(), claim.fence as i64)
}

fn failed(error: tokio_postgres::Error) -> anyhow::Error {
    anyhow!("PostgreSQL: {:#}", anyhow!(error))
}
