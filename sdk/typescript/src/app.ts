/**
 * An app: a catalog, and the namespaces that it lists. The catalog's policy holds the app's roles and bans.
 *
 * A creation lists its namespace and then reads the rights. A change of rights goes into the catalog and then
 * reads the list. The catalog orders the two, so whichever comes second sees the other.
 *
 * Sweeps may overlap, and be paused at any point. So each plans from a namespace and a catalog that it has read in
 * that order, and its writes name that reading of the namespace. A later sweep's copy there holds them back.
 */

import { Handover } from "./app-handover.js";
import { History } from "./app-history.js";
import { outcomeOf } from "./app-marks.js";
import { type Asked, makesGrantsFall, needsNewPlan, NOTHING_NEW, type Rights } from "./app-rights.js";
import { inEach, mayBeOvertaken, NOT_ENTITLED, PLANS, savedIn, Sweeper, trimmedOf } from "./app-sweep.js";
import type { Client } from "./client.js";
import { checkFlag } from "./format/codec.js";
import { parseKey } from "./format/printed.js";
import { inOrder } from "./format/settings.js";
import { type Change, type Owners, type Role, ROLES } from "./format/types.js";
import type { Signer } from "./format/write.js";
import { checkPublic, invite, type Terms } from "./key.js";
import { only } from "./options.js";
import type { ReadError, Written } from "./outcome.js";

function keysOf(given: string | string[]): Set<string> {
  checkPublic([given].flat());
  return new Set([given].flat().map(parseKey));
}

function ownersOf(keys: string | string[], options: { threshold?: number }): Owners {
  return { threshold: options.threshold ?? 1, keys: [...keysOf(keys)].sort() };
}

/** One key's handle on an app. Each call is safe to repeat, and throws the first `WriteError` or `ReadError`. */
export class App {
  private readonly sweeper: Sweeper;

  /** @internal */
  constructor(
    private readonly client: Client,
    readonly catalog: string,
    private readonly as: { key: Signer; timeoutMs?: number },
  ) {
    this.sweeper = new Sweeper(client, catalog, as);
  }

  /** Creates a namespace, lists it, and gives it the app's bans and roles. It takes an owner of the catalog. */
  async create(name: string, options: { acceptEra?: number } = {}): Promise<string> {
    only(options, "acceptEra");
    const { client, catalog, as, sweeper } = this;
    const [{ catalog: before }, trimmed] = await Promise.all([sweeper.rights(), this.trimmed()]);
    if (!before.isOwner(as.key.public)) savedIn(catalog, NOT_ENTITLED);
    const ns = await client.create(name, { ...as, ...options });
    const ownedAt = (at: number) =>
      new History(before.entries.filter(({ seq }) => seq <= at)).isOwner(as.key.public);
    for (let replaces: number[] | undefined; ;) {
      const id = replaces ? `catalog/${ns}/after-${replaces.at(-1)}` : `catalog/${ns}`;
      const written = await client.write(catalog, JSON.stringify({ ns, name, replaces }), { ...as, id });
      const isTaken = written.outcome === "refused" && written.reason === "conflict";
      if (!isTaken && savedIn(catalog, written) > trimmed && ownedAt(savedIn(catalog, written))) break;
      replaces = [...(replaces ?? []), isTaken ? written.at : savedIn(catalog, written)];
    }
    await sweeper.mark(before);
    if (ns !== catalog)
      await this.complete(ns, await sweeper.history(ns), await sweeper.rights(), NOTHING_NEW);
    return ns;
  }

  /** Gives keys one role or several in all the app's namespaces, later ones too. It takes an owner of the catalog. */
  async grant(keys: string | string[], options: { role?: Role | Role[] } = {}): Promise<void> {
    only(options, "role");
    const { role = "writer" } = options;
    const asked = { keys: keysOf(keys), roles: inOrder([role].flat()) };
    const recorded = await this.record(asked);
    if (recorded) savedIn(this.catalog, recorded);
    await this.inEach(asked);
  }

  /**
   * Bars keys from the catalog and all the app's namespaces, later ones too. A key whose role in the app falls with
   * them is banned too, unless another owner has given it that role.
   * If listings may have been trimmed, it reaches the rest and then throws `trimmed`.
   */
  async revoke(keys: string | string[], options: { grants?: "stand" | "fall" } = {}): Promise<void> {
    only(options, "grants");
    const { grants = "stand" } = options;
    if (!["stand", "fall"].includes(grants)) throw new TypeError('`grants` is "stand" or "fall"');
    const asked = { keys: keysOf(keys), grantsFall: grants === "fall" };
    await this.sweep(async () => {
      const [recorded, trimmed] = [await this.record(asked), await this.inEach(asked)];
      if (recorded) savedIn(this.catalog, recorded);
      return trimmed;
    });
  }

  /**
   * Takes roles from keys, by default all, in the catalog and all the app's namespaces, and keeps their invitations out
   * of later ones too. They can be granted again. It takes an owner of the catalog, and throws where a ban does.
   */
  async withdraw(keys: string | string[], options: { role?: Role | Role[] } = {}): Promise<void> {
    only(options, "role");
    const withdrawn = { keys: keysOf(keys), roles: inOrder([options.role ?? ROLES].flat()) };
    await this.sweep(async () => {
      const recorded = await this.record({ ...NOTHING_NEW, withdrawn });
      if (recorded) savedIn(this.catalog, recorded);
      return this.inEach({ ...NOTHING_NEW, withdrawn });
    });
  }

  /**
   * Gives each of the app's namespaces the bans, withdrawals, roles and recovery commitment that it lacks.
   * As a ban does, it throws for a foreign namespace or a trimmed listing, and where this key may not take away
   * what the catalog has.
   */
  async sync(): Promise<void> {
    const asked = { ...NOTHING_NEW, isSync: true };
    await this.sweep(async () => {
      // The namespaces get the bans of those whose roles have fallen even if the catalog does not take them.
      await this.record(asked);
      return this.inEach(asked);
    });
  }

  /**
   * Gives the app's namespaces and then its catalog to other owners. The owners who leave lose their roles. The app
   * then loses its recovery keys too, unless `keepRecovery` is set.
   */
  async rotate(
    keys: string | string[],
    options: { threshold?: number; keepRecovery?: boolean } = {},
  ): Promise<void> {
    only(options, "threshold", "keepRecovery");
    const change = { kind: "set_owners", owners: ownersOf(keys, options) } as const;
    await new Handover(this.sweeper, change, checkFlag(options.keepRecovery ?? false)).run();
  }

  /** Takes over the catalog and then the app's namespaces, as a key of their recovery commitment. */
  async recover(keys: string | string[], options: { threshold?: number } = {}): Promise<void> {
    only(options, "threshold");
    await new Handover(this.sweeper, { kind: "recover", owners: ownersOf(keys, options) }, true).run();
  }

  /** Signs one invitation for all the app's namespaces. It counts once the app has an inviter or an admin. */
  invite(guest: string, terms: Omit<Terms, "app">): Promise<string> {
    only(terms, "expires", "mayRead");
    return invite(this.as.key, this.catalog, guest, { ...terms, app: true });
  }

  /** Runs work that takes rights away, and throws the error that it returns. The outbox has the next run finish it. */
  private async sweep(work: () => Promise<ReadError | undefined>): Promise<void> {
    const call = work();
    this.client.holdFor(
      this.catalog,
      call.then(() => ({ outcome: "saved" }), outcomeOf),
    );
    const trimmed = await call;
    if (trimmed) throw trimmed;
  }

  private async trimmed(): Promise<number> {
    const reader = await this.sweeper.kept();
    reader.close();
    return trimmedOf(reader);
  }

  /** Puts a change in the catalog, unless it is there. The holders of the roles that fall are banned in a second round. */
  private async record(asked: Asked, isFirst = true): Promise<Written | undefined> {
    const { keys, roles } = asked.withdrawn ?? asked;
    if ((keys.size === 0 && !asked.isSync) || roles?.length === 0)
      return { outcome: "refused", reason: "malformed" };
    const [rights, me] = [await this.sweeper.rights(), this.as.key.public];
    const [at, changes] = [rights.bars(asked), rights.unrecorded(me, asked)];
    if (at !== undefined) return { outcome: "refused", reason: "names_revoked_key", at };
    if (changes.length > 0 && rights.isBeyond(me, asked)) return NOT_ENTITLED;
    const written = await this.recordAll(changes);
    const looksAgain = isFirst && written?.outcome === "saved" && changes.some(makesGrantsFall);
    return looksAgain ? this.record(asked, false) : written;
  }

  /** The first that is not saved, or else the last. */
  private async recordAll(changes: Change[]): Promise<Written | undefined> {
    const { client, catalog, as } = this;
    let last;
    for (const change of changes) {
      // Its numbers come from the policy that was just read.
      last = await client.changeAlone(catalog, change, { ...as, era: client.knownEra(catalog) });
      if (last.outcome !== "saved") break;
    }
    return last;
  }

  /** Returns an error if listings may have been trimmed. */
  private async inEach(given: Asked): Promise<ReadError | undefined> {
    const [{ sweeper }, rights, isBan] = [this, await this.sweeper.rights(), !given.roles];
    const asked = { ...given, began: rights.catalog.place };
    const { listings, trimmed } = await sweeper.listings();
    // A catalog from before 0.7.0 gets its mark here, and a failure of that must stop no ban.
    if (listings.some(({ isForeign }) => !isForeign))
      await sweeper.mark(rights.catalog).catch(() => undefined);
    await inEach(listings, async (listing) => {
      const [{ ns }, lot] = [listing, await sweeper.historyIfAny(listing.ns)];
      if (lot?.isDeleted) return;
      if (!sweeper.isForeign(rights.catalog, listing, lot))
        return this.complete(ns, lot ?? (await sweeper.history(ns)), rights, asked);
      const holds = (key: string) =>
        lot?.revoked.of(key).some(({ trusted }) => !asked.grantsFall || trusted === 0);
      if (!isBan)
        console.warn(`skipped ${ns}, as it is foreign: the catalog's owner must own it, and list it`);
      else if (asked.keys.size === 0 || ![...asked.keys].every(holds)) savedIn(ns, NOT_ENTITLED);
    });
    return trimmed;
  }

  /** `rights` may be out of date, so they only decide that nothing is missing. */
  private async complete(ns: string, lot: History, rights: Rights, asked: Asked): Promise<void> {
    const [{ sweeper }, me] = [this, this.as.key.public];
    for (let plansLeft = PLANS; !lot.isDeleted;) {
      let changes = rights.missing(lot, me, asked);
      const known = rights;
      if (changes.length > 0) rights = await sweeper.rights();
      if (rights !== known) changes = rights.missing(lot, me, asked);
      const firstStage = changes.findIndex(needsNewPlan) + 1;
      const steps = changes.slice(0, firstStage || Infinity).map((change) => ({
        change,
        id: change.kind === "set_recovery" ? rights.missingRecoveryCopy(lot) : undefined,
      }));
      const written = await sweeper.sendAll(ns, steps, lot);
      if (!written || (written.outcome === "refused" && written.reason === "deleted")) return;
      if (!mayBeOvertaken(written) || plansLeft-- === 0) savedIn(ns, written);
      if (written.outcome === "saved") {
        // A leader of 0.6.0 holds nothing back, and none holds back what only an admin has overtaken.
        const present = await sweeper.rights();
        if (present.catalog.overtakes(rights.catalog.place, changes)) rights = present;
        else if (!firstStage) return;
      }
      const before = lot.place.seq;
      lot = await sweeper.history(ns);
      if (lot.place.seq === before) savedIn(ns, written);
    }
  }
}
