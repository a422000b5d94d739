"""Keelway's client: signed writes with checked receipts, and gap-free reads.

with keelway.connect(urls, network, key=keelway.Key.load("alice.key")) as client:
    client.create("auction")
    print(client.write("auction", '{"bid": 100}').seq)
    for entry in client.read("auction", follow=True):
        print(entry.seq, entry.data)
"""

from ._app_rights import App, AsyncApp
from ._apps import Batch, Batches, Claim, Notice, Worker
from ._client import AsyncClient, Client, connect, connect_async
from ._closing import Closing
from ._errors import (
    Closed,
    ConnectFailed,
    Decree,
    Deleted,
    Diverged,
    Foreign,
    Frozen,
    Held,
    KeelwayError,
    NotFound,
    NotReader,
    NotYet,
    Outdated,
    ProofFailed,
    ReadError,
    ReadTimeout,
    Refused,
    Trimmed,
    Unknown,
    WriteError,
)
from ._native import (
    Entry,
    Head,
    Key,
    Lag,
    Policy,
    Saved,
    namespace_id,
    parse_key,
    print_key,
    share_of,
    verify,
)
from ._streams import AsyncWriter, Pending, Reader, Writer, merge

__all__ = [
    "App",
    "AsyncApp",
    "AsyncClient",
    "AsyncWriter",
    "Batch",
    "Batches",
    "Claim",
    "Client",
    "Closed",
    "Closing",
    "ConnectFailed",
    "Decree",
    "Deleted",
    "Diverged",
    "Entry",
    "Foreign",
    "Frozen",
    "Head",
    "Held",
    "KeelwayError",
    "Key",
    "Lag",
    "NotFound",
    "NotReader",
    "NotYet",
    "Notice",
    "Outdated",
    "Pending",
    "Policy",
    "ProofFailed",
    "ReadError",
    "ReadTimeout",
    "Reader",
    "Refused",
    "Saved",
    "Trimmed",
    "Unknown",
    "Worker",
    "WriteError",
    "Writer",
    "connect",
    "connect_async",
    "merge",
    "namespace_id",
    "parse_key",
    "print_key",
    "share_of",
    "verify",
]
