"""Creation, grants, bans and handovers for a whole app."""

from collections.abc import Callable, Iterable

from ._arguments import EVERY_ROLE, Role, many, owners_of
from ._native import AppRights, Task
from ._tasks import awaiting, blocking


class _Operations:
    def __init__(self, catalog: str, handle: Callable[[int], AppRights]) -> None:
        """`handle` takes the era that new namespaces accept."""
        self.catalog = catalog
        self._handle = handle
        self._app = handle(0)

    def invite(self, guest: str, *, expires: float, may_read: bool = False) -> str:
        """Signs one invitation for all the app's namespaces, and sends nothing. It counts once the app has
        an inviter or an admin, which an owner can make itself with `grant`."""
        return self._app.invite(guest, expires, may_read)

    def _create(self, name: str, *, accept_era: int = 0) -> Task[str]:
        """As an owner of the catalog, creates a namespace, lists it, and gives it the app's bans and roles.
        Returns its ID. `accept_era` is as in `Client.create`."""
        return (self._handle(accept_era) if accept_era else self._app).create(name)

    def _grant(self, keys: str | Iterable[str], role: Role | Iterable[Role] = "writer") -> Task[None]:
        """As an owner of the catalog, gives keys one role or several in all the app's namespaces, later ones
        too."""
        return self._app.grant(many(keys), many(role))

    def _withdraw(self, keys: str | Iterable[str], role: Role | Iterable[Role] = EVERY_ROLE) -> Task[None]:
        """As an owner of the catalog, takes roles from keys there and in all the app's namespaces, and keeps
        their invitations out of later ones too. They can be granted again. It fails where a ban does."""
        return self._app.withdraw(many(keys), many(role))

    def _revoke(self, keys: str | Iterable[str], *, grants_fall: bool = False) -> Task[None]:
        """Bars keys from the catalog and all the app's namespaces, later ones too. With `grants_fall` the
        grants that they made fall, and the keys whose roles in the app fall are banned as well. If listings
        may have been trimmed, it reaches the rest and then raises `Trimmed`."""
        return self._app.revoke(many(keys), grants_fall)

    def _sync(self) -> Task[None]:
        """Gives each of the app's namespaces the bans, withdrawals, roles and recovery commitment that it
        lacks."""
        return self._app.sync()

    def _rotate(
        self, owners: str | Iterable[str], threshold: int | None = None, *, keep_recovery: bool = False
    ) -> Task[None]:
        """Hands the app's namespaces and then its catalog to other public keys. The owners who leave lose
        their roles. The app then loses its recovery keys too, unless `keep_recovery` is set."""
        return self._app.rotate(*owners_of(owners, threshold), keep_recovery)

    def _recover(self, owners: str | Iterable[str], threshold: int | None = None) -> Task[None]:
        """As the key of their recovery commitment, takes over the catalog and then the app's namespaces.
        `owners` are those that the commitment names."""
        return self._app.recover(*owners_of(owners, threshold))


class App(_Operations):
    """One key's handle on an app, whose catalog has the ID `catalog`.

    A namespace that fails holds up no other. The first failure is raised, with that namespace as its `ns`.
    A call takes several steps, so an interrupt or the client's close stops it part way. Each is safe to
    repeat."""

    create = blocking(_Operations._create)
    grant = blocking(_Operations._grant)
    withdraw = blocking(_Operations._withdraw)
    revoke = blocking(_Operations._revoke)
    sync = blocking(_Operations._sync)
    rotate = blocking(_Operations._rotate)
    recover = blocking(_Operations._recover)


class AsyncApp(_Operations):
    """`App` for asyncio. A call runs only while it is awaited, so cancelling stops it part way."""

    create = awaiting(_Operations._create)
    grant = awaiting(_Operations._grant)
    withdraw = awaiting(_Operations._withdraw)
    revoke = awaiting(_Operations._revoke)
    sync = awaiting(_Operations._sync)
    rotate = awaiting(_Operations._rotate)
    recover = awaiting(_Operations._recover)
