"""The Python client behind the line protocol of ../README.md."""

import json
import sys
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice
from typing import Any

import keelway

Json = dict[str, Any]

OUTCOMES = {keelway.Refused: "refused", keelway.NotYet: "not_yet", keelway.Unknown: "unknown"}
READ_ERRORS = {
    keelway.NotFound: "no_namespace",
    keelway.NotReader: "not_reader",
    keelway.Trimmed: "trimmed",
    keelway.Deleted: "deleted",
    keelway.Frozen: "frozen",
    keelway.Outdated: "outdated",
    keelway.ReadTimeout: "timeout",
    keelway.ProofFailed: "proof_failed",
}


def outcome(saved: keelway.Saved) -> Json:
    last = {"last_seq": saved.last_seq} if saved.last_seq > saved.seq else {}
    receipt = None
    with suppress(LookupError):
        receipt = saved.receipt().hex()
    return {"outcome": "saved", "seq": saved.seq, "id": saved.id, "receipt": receipt, **last}


def seq(pending: keelway.Pending | None) -> int | None:
    with suppress(keelway.WriteError):
        return pending.result().seq if pending else None
    return None


def in_seconds(options: Json) -> Json:
    names = {"since": "since", "latest_ms": "latest"}
    return {
        names.get(name, name): value / 1000 if name in names else value for name, value in options.items()
    }


def notice(told: keelway.Notice) -> Json:
    fields = told._asdict() | {"time": told.time and round(told.time * 1000)}
    return {name: value for name, value in fields.items() if value is not None}


def printed_id(pending: keelway.Pending | None) -> str | None:
    try:
        return pending.result().id if pending else None
    except keelway.WriteError as error:
        return error.id


class Adapter:
    def __init__(
        self, urls: list[str], network: str, timeout_ms: int, tickets: list[str], stay: bool
    ) -> None:
        self.client = keelway.connect(urls, network, timeout=timeout_ms / 1000, stay=stay)
        for ticket in tickets:
            self.client.use_ticket(ticket)
        self.writer: keelway.Writer | None = None
        self.pending: list[keelway.Pending | None] = []
        self.readers: dict[str, keelway.Reader] = {}
        self.watches: dict[str, Iterator[keelway.Closing]] = {}
        self.failed: list[keelway.ReadError] = []

    def url(self) -> Json:
        return {"url": self.client.url}

    def create(self, key: keelway.Key, name: str, accept_era: int = 0) -> Json:
        try:
            return {"ns": self.client.create(name, key=key, accept_era=accept_era)}
        except ValueError:
            return {"error": "invalid"}

    def resume(self, key: keelway.Key, ns: str, open: bool) -> Json:
        saved = self.client.resume(ns, open=open, key=key)
        return outcome(saved) if saved else {}

    def write(self, ns: str, data: str, **options: Any) -> Json:
        return outcome(self.client.write(ns, bytes.fromhex(data), **options))

    def batch(self, ns: str, data: list[str], **options: Any) -> Json:
        return outcome(self.client.write_batch(ns, map(bytes.fromhex, data), **options))

    def grant(self, ns: str, keys: list[str], roles: Any = "writer", **options: Any) -> Json:
        return outcome(self.client.grant(ns, keys, roles, **options))

    def set(self, ns: str, settings: Json, **options: Any) -> Json:
        for in_ms, in_seconds in (
            ("close_at", "close_at"),
            ("max_age_ms", "max_age"),
            ("extend_ms", "extend"),
        ):
            if in_ms in settings:
                ms = settings.pop(in_ms)
                settings[in_seconds] = ms and ms / 1000
        return outcome(self.client.set(ns, **settings, **options))

    def withdraw(self, key: keelway.Key, ns: str, keys: list[str], **given: Any) -> Json:
        roles = [given.pop("roles")] if "roles" in given else []
        return outcome(self.client.withdraw(ns, keys, *roles, key=key, **given))

    def give_up(self, key: keelway.Key, ns: str) -> Json:
        return outcome(self.client.leave(ns, key=key))

    def revoke(self, key: keelway.Key, ns: str, keys: list[str], id: str | None = None) -> Json:
        return outcome(self.client.revoke(ns, keys, key=key, id=id))

    def close_at(self, key: keelway.Key, ns: str, time: int, id: str | None = None) -> Json:
        return outcome(self.client.close_at(ns, time / 1000, key=key, id=id))

    def close(self, key: keelway.Key, ns: str) -> Json:
        return outcome(self.client.close_namespace(ns, key=key))

    def keep(self, key: keelway.Key, ns: str, what: str) -> Json:
        saved = self.client.write_batch(ns, ["kept", "too"] if what == "batch" else ["kept"], key=key)
        self.kept = saved if what != "head" else self.client.head(ns, key=key)
        return {}

    def at(self, key: keelway.Key, ns: str, what: str, keys: list[str], point: Any, era: Any) -> Json:
        point, era = (self.kept if one == "kept" else one for one in (point, era))
        try:
            match what:
                case "write":
                    return outcome(self.client.write(ns, "next", expect_seq=point, era=era, key=key))
                case "revoke":
                    return outcome(self.client.revoke(ns, keys, grants_fall_after=point, era=era, key=key))
                case "trim":
                    return outcome(self.client.trim(ns, point, era=era, key=key))
                case _:
                    return outcome(self.client.delete(ns, era=point, key=key))
        except ValueError:
            return {"error": "invalid"}

    def invite(self, key: keelway.Key, ns: str, guest: str, expires: int) -> Json:
        return {"text": key.invite(ns, guest, expires=expires / 1000, may_read=True)}

    def token(self, key: keelway.Key, ns: str, expires: int) -> Json:
        return {"text": key.token(ns, expires=expires / 1000)}

    def append(self, key: keelway.Key, ns: str, data: list[str]) -> Json:
        self.writer = self.writer or self.client.writer(ns, key=key)
        for payload in data:
            try:
                self.pending.append(self.writer.write(bytes.fromhex(payload)))
            except keelway.WriteError:
                self.pending.append(None)
        return {}

    def flush(self) -> Json:
        seqs = [seq(pending) for pending in self.pending]
        ids = [printed_id(pending) for pending in self.pending]
        self.writer, self.pending = None, []
        return {"seqs": seqs, "ids": ids}

    def open(self, ns: str, **options: Any) -> Json:
        self.readers[ns] = self.client.read(ns, **in_seconds(options))
        return {}

    def policy(self, key: keelway.Key, ns: str) -> Json:
        return {"kinds": [entry.kind for entry in self.client.policy(ns, key=key).entries]}

    def watch(self, key: keelway.Key, ns: str) -> Json:
        if ns not in self.watches:
            self.watches[ns] = iter(self.client.closing(ns, key=key))
        return {"closed": next(self.watches[ns]).closed}

    def dated_write(self, key: keelway.Key, ns: str, data: str) -> Json:
        saved = self.client.write(ns, bytes.fromhex(data), key=key)
        return {"receipt": self.client.receipt(saved, key=key).hex()}

    def in_app(self, key: keelway.Key, ns: str, what: str, **given: Any) -> Json:
        app = self.client.app(ns, key=key)
        try:
            match what:
                case "create":
                    return {"ns": app.create(given["name"])}
                case "invite":
                    return {"text": app.invite(given["guest"], expires=given["expires"] / 1000)}
                case "grant":
                    app.grant(given["keys"], given.get("roles", "writer"))
                case "withdraw" if "roles" in given:
                    app.withdraw(given["keys"], given["roles"])
                case "rotate" | "recover":
                    getattr(app, what)(given["keys"])
                case _:
                    getattr(app, what)(**given)
        except keelway.WriteError as error:
            return {"outcome": OUTCOMES[type(error)], "reason": error.reason, "id": error.id, "ns": error.ns}
        return {}

    def read_app(self, ns: str, **options: Any) -> Json:
        self.source = self.client.read_app(ns, on_error=self.failed.append, **in_seconds(options))
        return {"cursor": self.source.cursor}

    def join(self, ns: str, lease_ms: int, places: list[str] | None = None, **options: Any) -> Json:
        own = None if places is None else lambda _: places
        self.source = self.client.join(
            app=ns, lease=lease_ms / 1000, places=own, on_error=self.failed.append, **options
        )
        return {}

    def batches(self, count: int, reject: str | None = None) -> Json:
        entries: list[str] = []
        cursors: dict[str, str] = {}
        claim = None
        notices: list[Json] = []
        while len(entries) + len(notices) < count and (batch := next(self.source, None)):
            words = [entry.data for entry in batch.entries] + [one.kind.encode() for one in batch.notices]
            if reject and any(word.startswith(reject.encode()) for word in words):
                assert isinstance(self.source, keelway.Worker)
                self.source.reject("it is bad")
                continue
            notices += map(notice, batch.notices)
            entries += [f"{entry.ns}:{entry.seq}" for entry in batch.entries]
            cursors |= batch.cursors
            claim = batch.claim._asdict()
        failed = [error.ns for error in self.failed if not isinstance(error, keelway.Held)]
        held = [f"{error.ns}:{error.seq}" for error in self.failed if isinstance(error, keelway.Held)]
        self.failed.clear()
        return {
            "entries": entries,
            "cursors": [*cursors.values()],
            "claim": claim,
            "failed": failed,
            "notices": notices,
            "held": held,
        }

    def leave(self) -> Json:
        self.source.close()
        return {}

    def lag(self, key: keelway.Key, ns: str, group: str) -> Json:
        lag = self.client.lag(group, app=ns, key=key)
        failed = [ns for ns, count in lag.behind.items() if count is None]
        return {"lag": lag.total, "failed": failed} if failed else {"lag": lag.total}

    def seek(self, key: keelway.Key, ns: str, group: str, places: list[str]) -> Json:
        try:
            self.client.seek(group, "\n".join(places), app=ns, key=key)
        except ValueError:
            return {"error": "refused"}
        return {}

    def take(self, ns: str, count: int) -> Json:
        entries = [
            {
                "seq": e.seq,
                "time": round(e.time * 1000),
                "kind": e.kind,
                "signer": e.signer,
                "data": e.data.hex(),
            }
            | ({"batch": {"first": e.batch[0], "last": e.batch[1]}} if e.batch else {})
            for e in islice(self.readers[ns], count)
        ]
        return {"entries": entries, "cursor": self.readers[ns].cursor, "skipped": self.readers[ns].skipped}


def main() -> None:
    adapter = Adapter(**json.loads(input()))
    print("{}", flush=True)
    for line in sys.stdin:
        call = json.loads(line)
        if "seed" in call:
            call["key"] = keelway.Key.from_seed(bytes.fromhex(call.pop("seed")))
        try:
            answer = getattr(adapter, call.pop("op"))(**call)
        except keelway.WriteError as error:
            answer = {"outcome": OUTCOMES[type(error)], "reason": error.reason, "id": error.id}
        except keelway.Diverged as error:
            answer = {"error": "diverged", "at": error.at, "era": error.decree.era, "cursor": error.cursor}
            answer["kept"] = error.kept
        except keelway.ReadError as error:
            answer = {"error": READ_ERRORS[type(error)]}
        print(json.dumps(answer), flush=True)


if __name__ == "__main__":
    main()
