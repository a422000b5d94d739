//! The statements that a worker sends to PostgreSQL.

use crate::commands::feed::NoticeLine;
use keelway_format::Entry;

pub const FENCES: &str = "grp text, share smallint, fence bigint not null, primary key (grp, share)";
pub const PLACES: &str =
    r#"grp text collate "C", ns text collate "C", cursor text not null, primary key (grp, ns)"#;
pub const ENTRIES: &str = r#"
    ns text collate "C", seq bigint, time timestamptz not null, kind text not null, signer text, data text, bytes bytea,
    primary key (ns, seq)"#;

pub const NOTICES: &str = r#"
    grp text collate "C", ns text collate "C", kind text, seq bigint, first bigint, time timestamptz,
    era integer not null default 0, primary key (grp, ns, kind, seq, era)"#;

pub const LACKS_ERA: &str = "select not exists (select from pg_attribute where attrelid = to_regclass('keelway_notices') and attname = 'era')";

/// For a table of 0.6.0, which is left as it is until a recovered namespace has a notice.
pub const ADD_ERA: &str = "alter table keelway_notices add column if not exists era integer not null default 0, \
    drop constraint if exists keelway_notices_pkey, add primary key (grp, ns, kind, seq, era)";

pub const RAISE_FENCES: &str = "
    insert into keelway_fences select $1, unnest($2), $3
    on conflict (grp, share) do update set fence = greatest(keelway_fences.fence, excluded.fence)";

pub const HELD: &str = "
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

/// All that follows `HELD` in the statement that books a batch.
pub fn book(table: &str, shares_table: bool, notices: &[NoticeLine]) -> String {
    let book = if shares_table { BOOK_LACKING } else { BOOK }.replace("ENTRIES", table);
    format!("{ROWS}{}{MOVE}", in_order(&book, notices))
}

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
pub const AT_WORK: &str = "
    select case when current_setting('track_activities')::boolean then exists (
        select from pg_stat_activity
        where starts_with(query, $1) and state = 'active' and coalesce(wait_event_type, '') not in ('Lock', 'Client')
    ) end";

/// Whether the index `$3` in the schema `$2` is the key `(ns, seq)` of the table `$1`, or of one of its partitions.
pub const IS_KEY: &str = "
    select exists (
        select from pg_index join pg_class on pg_class.oid = indexrelid join pg_namespace on pg_namespace.oid = relnamespace
        where (nspname, relname, indnkeyatts) = ($2, $3, 2)
            and (indrelid = to_regclass($1) or to_regclass($1) in (select pg_partition_ancestors(indrelid)))
            and 2 = (select count(*) from pg_attribute
                where attrelid = indrelid and attnum in (indkey[0], indkey[1]) and attname in ('ns', 'seq'))
    )";

pub fn has_rows(table: &str) -> String {
    format!("select exists (select from {table} where (ns, seq) in (select unnest($1), unnest($2)))")
}

/// Inserts the payload of `other` in the place of `entry`, and undoes that. It is one message, which takes no
/// parameters, so the payload goes as hexadecimal digits.
pub fn trial(table: &str, entry: &Entry, other: &Entry, is_text: bool) -> String {
    let (ns, seq, time) = (entry.write.body.ns, entry.seq, entry.time.0);
    let signer = other.write.signatures().next().map_or("null".into(), |(key, _)| format!("'{key}'"));
    let bytes =
        format!("decode('{}', 'hex')", hex::encode(other.write.payload().map_or(&[][..], |bytes| bytes)));
    let payload =
        if is_text { format!("convert_from({bytes}, 'utf8'), null") } else { format!("null, {bytes}") };
    format!(
        "insert into {table} (ns, seq, time, kind, signer, data, bytes)
        values ('{ns}', {seq}, to_timestamp(0) + {time} * interval '1 ms', 'data', {signer}, {payload});
        set constraints all immediate; rollback"
    )
}
