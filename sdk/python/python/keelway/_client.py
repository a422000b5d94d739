"""The two clients. Each operation is written once, as a task, which one blocks on and the other awaits."""

from __future__ import annotations

import os
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from types import EllipsisType
from typing import TYPE_CHECKING, Literal, TypeAlias

from ._app_rights import App, AsyncApp
from ._apps import Batches, OwnPlaces, Worker
from ._arguments import EVERY_ROLE, Role, batch_of, many, owners_of
from ._closing import Closing
from ._exit import settle_when_worker_ends
from ._native import AppRights, Connection, Feed, Head, Key, Lag, Places, Policy, Saved, Task, namespace_id
from ._streams import ID, AsyncWriter, OnError, Owner, Reader, Writer
from ._tasks import awaiting, blocking, finish, taking

if TYPE_CHECKING:
    from typing_extensions import Self

Start: TypeAlias = int | Literal["earliest", "last", "last-data", "next"]
Point: TypeAlias = int | str | Saved | Head
Resume: TypeAlias = str | os.PathLike[str] | None


class _Operations:
    """A namespace is its ID, or the name under which the client's own key created it. `key` signs in
    place of the client's own."""

    def __init__(
        self,
        urls: str | Iterable[str],
        network: str,
        *,
        key: Key | None = None,
        timeout: float = 30,
        stay: bool = False,
    ) -> None:
        """Connects in the background. `timeout` is the seconds that a write or one page may take. With
        `stay`, the client does not move to a hub while a committee is busy."""
        self._connection = Connection(many(urls), network, timeout, stay)
        self._resumed: tuple[bytes | str, Places] | None = None
        settle_when_worker_ends()
        self.network = network
        self.key = key

    @property
    def url(self) -> str | None:
        """The node in use, if one is connected."""
        return self._connection.url()

    def namespace(self, name: str, owner: str | None = None) -> str:
        """The ID of the namespace that the public key `owner` creates under `name`."""
        return namespace_id(self.network, owner or self._signer(None).public, name)

    def _subject(self, ns: str) -> dict[str, str]:
        return {"ns": self._id(ns), "given": ns}

    def _distinct_subjects(self, namespaces: Iterable[str]) -> list[dict[str, str]]:
        return list({subject["ns"]: subject for subject in map(self._subject, namespaces)}.values())

    def _places(self, resume: Resume) -> Places | None:
        """A file that does not exist yet has none. The last cursor is kept parsed, since reads of many
        namespaces give the same one."""
        text: bytes | str | None
        if isinstance(resume, os.PathLike):
            path = Path(resume)
            origin, text = str(path), path.read_bytes() if path.exists() else None
        else:
            origin, text = "the cursor", resume
        if text is None:
            return None
        if (last := self._resumed) is None or last[0] != text:
            last = self._resumed = text, Places(text.encode() if isinstance(text, str) else text, origin)
        return last[1]

    def _id(self, ns: str) -> str:
        return ns.lower() if ID.fullmatch(ns) else self.namespace(ns)

    def _owners(self) -> list[Owner]:
        return [] if self.key is None else [(self.network, self.key.public)]

    def _signer(self, key: Key | None) -> Key:
        if (key := key or self.key) is None:
            raise ValueError("writes and names of namespaces need a key: connect with key=...")
        return key

    def _app(self, catalog: str, key: Key | None) -> tuple[str, Callable[[int], AppRights]]:
        return self._id(catalog), partial(self._connection.app, self._id(catalog), self._signer(key))

    def _ready(self) -> Task[None]:
        """Waits until a node is connected."""
        return self._connection.ready()

    def _time(self, ns: str) -> Task[float]:
        """The network's time, in seconds since the Unix epoch."""
        return self._connection.time(self._id(ns))

    def _dial_leader(self, ns: str) -> Task[None]:
        """Moves to the node that leads the namespace, which saves a hop."""
        return self._connection.dial_leader(self._subject(ns))

    def use_ticket(self, ticket: str) -> None:
        """Shows an operator's ticket to every node, so that its key may create namespaces."""
        self._connection.use_ticket(ticket)

    def _create(self, name: str, *, key: Key | None = None, accept_era: int = 0) -> Task[str]:
        """Creates a private namespace and returns its ID. It is safe to repeat. After a recovery a new
        namespace starts frozen, unless `accept_era` is that recovery's era or a later one."""
        return self._connection.create(name, self._signer(key), accept_era)

    def _resume(self, ns: str, *, open: bool = True, key: Key | None = None) -> Task[Saved | None]:
        """As its owner, lets a recovered namespace go on, though its last entries may be lost. Unless it is
        `open`, it admits only its owners. Returns None if it is already as asked."""
        return self._connection.resume(self._subject(ns), self._signer(key), open)

    def _write(
        self,
        ns: str,
        data: bytes | str,
        *,
        key: Key | None = None,
        id: str | None = None,
        expect_seq: Point | None = None,
        era: Point | None = None,
        invitation: str | None = None,
    ) -> Task[Saved]:
        """Saves one entry, or raises Refused, NotYet or Unknown. Of one key's writes with one `id`, at
        most one is ever saved. With `expect_seq`, the write takes that number or none, or it comes
        directly after that cursor, `Saved` or `Head`. Those carry their era. A plain number is one of
        `era`, which may be given as any of them too, and is 0 by default."""
        return self._connection.write(
            self._id(ns), self._signer(key), data, id, (expect_seq, era), invitation
        )

    def _write_batch(
        self,
        ns: str,
        payloads: Iterable[bytes | str],
        *,
        key: Key | None = None,
        id: str | None = None,
        expect_seq: Point | None = None,
        era: Point | None = None,
    ) -> Task[Saved]:
        """As `write`, for up to 1,024 entries of 1 MiB in all. They take consecutive numbers, or none is
        saved. `expect_seq` is for the first. The namespace's owners must have set `batches`."""
        return self._connection.write_batch(
            self._id(ns), self._signer(key), batch_of(payloads), id, (expect_seq, era)
        )

    def _grant(
        self,
        ns: str,
        keys: str | Iterable[str],
        role: Role | Iterable[Role] = "writer",
        *,
        key: Key | None = None,
        id: str | None = None,
    ) -> Task[Saved]:
        """Gives one role or several to any number of public keys, and returns the last entry that this
        took. As in every change, `id` works as it does in `write`."""
        return self._connection.grant(self._id(ns), self._signer(key), many(keys), many(role), id)

    def _withdraw(
        self,
        ns: str,
        keys: str | Iterable[str],
        role: Role | Iterable[Role] = EVERY_ROLE,
        *,
        key: Key | None = None,
        id: str | None = None,
    ) -> Task[Saved]:
        """Takes roles from public keys, by default all. They can be granted again, and what they have
        granted stands."""
        return self._connection.withdraw(self._id(ns), self._signer(key), many(keys), many(role), id)

    def _leave(
        self,
        ns: str,
        role: Role | Iterable[Role] = EVERY_ROLE,
        *,
        key: Key | None = None,
        id: str | None = None,
    ) -> Task[Saved]:
        """Gives up this key's own roles, where `withdrawals` is set. It is `not_entitled` if the key has
        none, or is an owner."""
        return self._withdraw(ns, self._signer(key).public, role, key=key, id=id)

    def _revoke(
        self,
        ns: str,
        keys: str | Iterable[str],
        *,
        grants_fall_after: Point | None = None,
        era: Point | None = None,
        key: Key | None = None,
        id: str | None = None,
    ) -> Task[Saved]:
        """Revokes public keys for ever. The grants that they made stand, except those at numbers above
        `grants_fall_after`. `era` is as in `write`. It changes one namespace, even in a catalog: for a ban
        in all of an app's, use `app(name).revoke`."""
        return self._connection.revoke(
            self._id(ns), self._signer(key), many(keys), grants_fall_after, id, era
        )

    def _change(
        self,
        ns: str,
        key: Key | None,
        id: str | None,
        kind: str,
        value: float | None = None,
        era: Point | None = None,
    ) -> Task[Saved]:
        return self._connection.change(self._id(ns), self._signer(key), kind, value, id, era)

    def _set(
        self,
        ns: str,
        *,
        public: bool | EllipsisType = ...,
        open: bool | EllipsisType = ...,
        close_at: float | EllipsisType | None = ...,
        recovery: str | EllipsisType | None = ...,
        max_age: float | EllipsisType | None = ...,
        max_bytes: int | EllipsisType | None = ...,
        own_committee: bool | EllipsisType = ...,
        members: int | EllipsisType | None = ...,
        sites: list[str] | EllipsisType = ...,
        max_payload: int | EllipsisType | None = ...,
        writes_per_key: tuple[int, float] | EllipsisType | None = ...,
        bytes_per_key: tuple[int, float] | EllipsisType | None = ...,
        extend: float | EllipsisType | None = ...,
        close_by: float | EllipsisType | None = ...,
        batches: bool | EllipsisType = ...,
        withdrawals: bool | EllipsisType = ...,
        key: Key | None = None,
        id: str | None = None,
    ) -> Task[Saved]:
        """Sets the given fields of the policy in one entry, and leaves the others. Either all are set or
        none is. None clears a field. `max_age` and `extend` are seconds, and a rate is (amount, seconds).

        The entry also sets a later `close_at` if a first extension needs that to cover the last data. That
        time stays if the extension is shortened, until it is set again."""
        fields = {
            "public": public,
            "open": open,
            "close_at": close_at,
            "recovery": recovery,
            "max_age": max_age,
            "max_bytes": max_bytes,
            "own_committee": own_committee,
            "members": members,
            "sites": sites,
            "max_payload": max_payload,
            "writes_per_key": writes_per_key,
            "bytes_per_key": bytes_per_key,
            "extend": extend,
            "close_by": close_by,
            "batches": batches,
            "withdrawals": withdrawals,
        }
        given: dict[str, object] = {name: value for name, value in fields.items() if value is not ...}
        return self._connection.set(self._id(ns), self._signer(key), given, id)

    def _set_public(
        self, ns: str, public: bool = True, *, key: Key | None = None, id: str | None = None
    ) -> Task[Saved]:
        """Lets anybody read."""
        return self._change(ns, key, id, "set_public", public)

    def _set_open(
        self, ns: str, open: bool = True, *, key: Key | None = None, id: str | None = None
    ) -> Task[Saved]:
        """Lets any key that is not revoked write."""
        return self._change(ns, key, id, "set_open", open)

    def _close_namespace(self, ns: str, *, key: Key | None = None, id: str | None = None) -> Task[Saved]:
        """Refuses all data from here on."""
        return self._change(ns, key, id, "close")

    def _close_at(
        self, ns: str, time: float | None, *, key: Key | None = None, id: str | None = None
    ) -> Task[Saved]:
        """Sets, moves or clears the time from which data is refused."""
        return self._change(ns, key, id, "close_at", None if time is None else float(time))

    def _trim(
        self,
        ns: str,
        floor: Point,
        *,
        era: Point | None = None,
        key: Key | None = None,
        id: str | None = None,
    ) -> Task[Saved]:
        """Drops the data entries before `floor`: a number, a `Saved`, whose own entry stays, or the place
        of a cursor or a `Head`. `era` is as in `write`."""
        return self._connection.trim(self._id(ns), self._signer(key), floor, id, era)

    def _delete(
        self, ns: str, *, era: Point | None = None, key: Key | None = None, id: str | None = None
    ) -> Task[Saved]:
        """Drops all data, for ever. In a recovered namespace it needs `era`, as `write` takes it."""
        return self._change(ns, key, id, "delete", era=era)

    def _head(self, ns: str, *, key: Key | None = None, token: str | None = None) -> Task[Head]:
        """The namespace's present state. Its size is 0 if it does not exist."""
        return self._connection.head(self._subject(ns), key or self.key, token)

    def _rotate(
        self,
        ns: str,
        owners: str | Iterable[str],
        threshold: int | None = None,
        *,
        key: Key | None = None,
        id: str | None = None,
    ) -> Task[Saved]:
        """Hands the namespace to other public keys. With several, say how many must sign a change."""
        return self._connection.rotate(self._id(ns), self._signer(key), *owners_of(owners, threshold), id)

    def _policy(self, ns: str, *, key: Key | None = None, token: str | None = None) -> Task[Policy]:
        """Who may do what, from policy entries that are checked here."""
        return self._connection.policy(self._subject(ns), key or self.key, token)

    def _locate(self, ns: str) -> Task[list[tuple[str, str]]]:
        """The name and URL of each node that orders the namespace, the leader first. It is a node's word."""
        return self._connection.locate(self._subject(ns))

    def _export(
        self,
        ns: str,
        path: str | os.PathLike[str],
        start: int | None = None,
        to: int | None = None,
        *,
        key: Key | None = None,
    ) -> Task[tuple[int, int]]:
        """Saves the entries that are kept, or a range, in a new file for `verify`. Returns the first
        number and the last."""
        return self._connection.export(self._subject(ns), path, key or self.key, (start, to))

    def _receipt(self, saved: Saved, *, key: Key | None = None) -> Task[bytes]:
        """As `saved.receipt()`, with a proof of the entry's time. For a key that may not read, it proves
        that the entry is no later than this call."""
        return self._connection.receipt(saved, key or self.key)

    def _group(
        self, name: str, app: str | None, ns: str | None, key: Key | None
    ) -> tuple[str, dict[str, str], bool, Key]:
        if (source := app or ns) is None or (app and ns):
            raise ValueError("a group reads either `app` or `ns`: give one")
        return name, self._subject(source), bool(app), self._signer(key)

    def _lag(
        self, group: str, *, app: str | None = None, ns: str | None = None, key: Key | None = None
    ) -> Task[Lag]:
        """Compares a group's places with its namespaces' heads."""
        return self._connection.lag(self._group(group, app, ns, key))

    def _seek(
        self,
        group: str,
        cursor: str,
        *,
        app: str | None = None,
        ns: str | None = None,
        key: Key | None = None,
    ) -> Task[None]:
        """Moves a group to a cursor's places, as it must after a trim or a recovery has passed one."""
        return self._connection.seek(self._group(group, app, ns, key), Places(cursor.encode(), "the cursor"))

    def _read(
        self,
        ns: str | Iterable[str],
        key: Key | None,
        token: str | None,
        resume: Resume,
        span: tuple[Start, int | None, bool, bool, float | None, float | None],
    ) -> Task[Feed]:
        subjects = self._subject(ns) if isinstance(ns, str) else self._distinct_subjects(ns)
        return self._connection.read(subjects, key or self.key, token, self._places(resume), span)


class Client(_Operations):
    """One connection, with blocking calls. Any number of threads may share it."""

    ready = blocking(_Operations._ready)
    time = blocking(_Operations._time)
    dial_leader = blocking(_Operations._dial_leader)
    create = blocking(_Operations._create)
    resume = blocking(_Operations._resume)
    write = blocking(_Operations._write)
    write_batch = blocking(_Operations._write_batch)
    grant = blocking(_Operations._grant)
    withdraw = blocking(_Operations._withdraw)
    leave = blocking(_Operations._leave)
    revoke = blocking(_Operations._revoke)
    set = blocking(_Operations._set)
    set_public = blocking(_Operations._set_public)
    set_open = blocking(_Operations._set_open)
    close_namespace = blocking(_Operations._close_namespace)
    close_at = blocking(_Operations._close_at)
    trim = blocking(_Operations._trim)
    delete = blocking(_Operations._delete)
    rotate = blocking(_Operations._rotate)
    head = blocking(_Operations._head)
    policy = blocking(_Operations._policy)
    locate = blocking(_Operations._locate)
    export = blocking(_Operations._export)
    receipt = blocking(_Operations._receipt)
    lag = blocking(_Operations._lag)
    seek = blocking(_Operations._seek)

    def app(self, catalog: str, *, key: Key | None = None) -> App:
        """Calls for all the namespaces that a catalog lists. `create` makes a catalog, like any namespace."""
        return App(*self._app(catalog, key))

    def writer(self, ns: str, *, key: Key | None = None) -> Writer:
        return Writer(self._connection.writer(self._id(ns), self._signer(key)))

    def read(
        self,
        ns: str | Iterable[str],
        start: Start = 1,
        to: int | None = None,
        *,
        follow: bool = False,
        wait: bool = False,
        since: float | None = None,
        latest: float | None = None,
        resume: Resume = None,
        key: Key | None = None,
        token: str | None = None,
        on_error: OnError = None,
    ) -> Reader:
        """Reads from `start` to `to`, both included, or to the present end. `follow` goes on past that
        end, and `wait` waits for the namespace to be created. `resume` is a cursor, or the `Path` of a
        saved one; if it has a place in this namespace, that replaces `start`.

        Entries from before the time `since` are passed over, unless `resume` has a place. With `latest`, a
        follow gives only the newest data entry, at most once in so many seconds.

        Several namespaces are opened together and read as `merge` does, with its `on_error`."""
        return Reader(
            self._read(ns, key, token, resume, (start, to, follow, wait, since, latest)).wait(),
            on_error,
            self._owners(),
        )

    def closing(self, ns: str, *, key: Key | None = None, token: str | None = None) -> Closing:
        """When the namespace closes, with the extensions so far."""
        return Closing(*self._connection.closing(self._subject(ns), key or self.key, token).wait())

    def read_app(
        self,
        app: str,
        start: Start = "earliest",
        *,
        follow: bool = False,
        since: float | None = None,
        resume: Resume = None,
        key: Key | None = None,
        on_error: OnError = None,
    ) -> Batches:
        """Reads every namespace that an app's catalog lists, and with `follow` later ones too. One that
        cannot be read goes to `on_error`, or else to the log, and stops no other."""
        task = self._connection.read_app(
            self._subject(app), key or self.key, self._places(resume), start, since, follow
        )
        return Batches(task.wait(), on_error, follow)

    def join(
        self,
        group: str,
        *,
        app: str | None = None,
        ns: str | None = None,
        follow: bool = False,
        lease: float = 10,
        places: OwnPlaces = None,
        start: Literal["earliest", "next"] = "earliest",
        tries: int = 3,
        dead_letter: str | None = None,
        skip_trimmed: bool = False,
        closes: bool = False,
        key: Key | None = None,
        on_error: OnError = None,
    ) -> Worker:
        """Joins a group of workers, which share an `app` or take turns at one `ns`. The group keeps the
        places, unless `places` gives, for each new claim, the cursors that you have kept.

        An entry that is rejected `tries` times goes to the namespace `dead_letter`, or else holds up its own.
        With `skip_trimmed` and `closes`, batches have notices of what was missed and of what has closed."""
        letters = None if dead_letter is None else self._subject(dead_letter)
        rules = start, tries, letters, skip_trimmed, closes
        task = self._connection.join(
            self._group(group, app, ns, key), follow, lease, places is not None, rules
        )
        return Worker(task.wait(), on_error, follow, places)

    def close(self) -> None:
        """Ends all reads, and waits for the open writes. If a writer has failed and no call has raised
        that yet, this does."""
        if flushed := self._connection.close():
            flushed.wait()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error: type[BaseException] | None, *_: object) -> None:
        if error is None:
            self.close()
        else:
            self._connection.close()


class AsyncClient(_Operations):
    """`Client` for asyncio. Cancelling a write stops the wait, not the write."""

    ready = awaiting(_Operations._ready)
    time = awaiting(_Operations._time)
    dial_leader = awaiting(_Operations._dial_leader)
    create = taking(_Operations._create)
    resume = awaiting(_Operations._resume)
    write = taking(_Operations._write)
    write_batch = taking(_Operations._write_batch)
    grant = taking(_Operations._grant)
    withdraw = taking(_Operations._withdraw)
    leave = taking(_Operations._leave)
    revoke = taking(_Operations._revoke)
    set = taking(_Operations._set)
    set_public = taking(_Operations._set_public)
    set_open = taking(_Operations._set_open)
    close_namespace = taking(_Operations._close_namespace)
    close_at = taking(_Operations._close_at)
    trim = taking(_Operations._trim)
    delete = taking(_Operations._delete)
    rotate = taking(_Operations._rotate)
    head = awaiting(_Operations._head)
    policy = awaiting(_Operations._policy)
    locate = awaiting(_Operations._locate)
    export = awaiting(_Operations._export)
    receipt = awaiting(_Operations._receipt)
    lag = awaiting(_Operations._lag)
    seek = awaiting(_Operations._seek)

    def app(self, catalog: str, *, key: Key | None = None) -> AsyncApp:
        """See `Client.app`."""
        return AsyncApp(*self._app(catalog, key))

    def writer(self, ns: str, *, key: Key | None = None) -> AsyncWriter:
        return AsyncWriter(self._connection.writer(self._id(ns), self._signer(key)))

    async def read(
        self,
        ns: str | Iterable[str],
        start: Start = 1,
        to: int | None = None,
        *,
        follow: bool = False,
        wait: bool = False,
        since: float | None = None,
        latest: float | None = None,
        resume: Resume = None,
        key: Key | None = None,
        token: str | None = None,
        on_error: OnError = None,
    ) -> Reader:
        """See `Client.read`."""
        return Reader(
            await finish(self._read(ns, key, token, resume, (start, to, follow, wait, since, latest))),
            on_error,
            self._owners(),
        )

    async def closing(self, ns: str, *, key: Key | None = None, token: str | None = None) -> Closing:
        """See `Client.closing`."""
        return Closing(*await finish(self._connection.closing(self._subject(ns), key or self.key, token)))

    async def read_app(
        self,
        app: str,
        start: Start = "earliest",
        *,
        follow: bool = False,
        since: float | None = None,
        resume: Resume = None,
        key: Key | None = None,
        on_error: OnError = None,
    ) -> Batches:
        """See `Client.read_app`."""
        task = self._connection.read_app(
            self._subject(app), key or self.key, self._places(resume), start, since, follow
        )
        return Batches(await finish(task), on_error, follow)

    async def join(
        self,
        group: str,
        *,
        app: str | None = None,
        ns: str | None = None,
        follow: bool = False,
        lease: float = 10,
        places: OwnPlaces = None,
        start: Literal["earliest", "next"] = "earliest",
        tries: int = 3,
        dead_letter: str | None = None,
        skip_trimmed: bool = False,
        closes: bool = False,
        key: Key | None = None,
        on_error: OnError = None,
    ) -> Worker:
        """See `Client.join`."""
        letters = None if dead_letter is None else self._subject(dead_letter)
        rules = start, tries, letters, skip_trimmed, closes
        task = self._connection.join(
            self._group(group, app, ns, key), follow, lease, places is not None, rules
        )
        return Worker(await finish(task), on_error, follow, places)

    def close(self) -> None:
        """Ends all reads. The open writes go on, and the process waits for them before it exits."""
        self._connection.close()

    async def aclose(self) -> None:
        """See `Client.close`."""
        if flushed := self._connection.close():
            await finish(flushed)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, error: type[BaseException] | None, *_: object) -> None:
        if error is None:
            await self.aclose()
        else:
            self.close()


def connect(
    urls: str | Iterable[str],
    network: str,
    *,
    key: Key | None = None,
    timeout: float = 30,
    stay: bool = False,
) -> Client:
    """Connects to the first of `urls` that answers for the network with this ID."""
    client = Client(urls, network, key=key, timeout=timeout, stay=stay)
    try:
        client.ready()
    except BaseException:
        client._connection.close()
        raise
    return client


async def connect_async(
    urls: str | Iterable[str],
    network: str,
    *,
    key: Key | None = None,
    timeout: float = 30,
    stay: bool = False,
) -> AsyncClient:
    """`connect` for asyncio."""
    client = AsyncClient(urls, network, key=key, timeout=timeout, stay=stay)
    try:
        await client.ready()
    except BaseException:
        client._connection.close()
        raise
    return client
