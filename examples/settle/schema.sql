-- `bids` has no key, so only the fences and the places keep a bid from being booked twice.
create table bids (lot text, seq bigint, bidder text, data bytea);
create table places (lot text primary key, cursor text not null);
create table fences as select generate_series(0, 63) as share, 0::bigint as fence;

create function raise_fences(mine bigint, shares int[]) returns void as $$
    select from fences where share = any(shares) order by share for update;
    update fences set fence = greatest(fence, mine) where share = any(shares);
$$ language sql;

-- One call is one transaction, so a worker that freezes holds no lock. It books nothing unless the worker's fence
-- stands, and the `checked` lots have the cursors that it `expected`.
create function book(
    mine bigint, shares int[], checked text[], expected text[],
    cursors text[], lots text[], seqs bigint[], bidders text[], payloads bytea[]
) returns boolean as $$ begin
    if (select bool_and(fence = mine) from (select fence from fences where share = any(shares) order by share for share) held)
        and expected = array(select (select cursor from places where lot = one) from unnest(checked) one) then
        insert into bids select unnest(lots), unnest(seqs), unnest(bidders), unnest(payloads);
        insert into places select left(one, 64), one from unnest(cursors) one on conflict (lot) do update set cursor = excluded.cursor;
        return true;
    end if;
    return false;
end $$ language plpgsql;
