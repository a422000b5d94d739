/**
 * An app: a catalog, and the namespaces that it lists. The catalog's policy holds the app's roles and bans.
 *
 * A creation lists its namespace and then reads the rights. A change of rights goes into the catalog and then
 * reads the list. The catalog orders the two, so whichever comes second sees the other.
 */

import { Handover } from "./app-handover.js";
import { History, RANK } from "./app-history.js";
import { type Asked, makesGrantsFall, needsNewPlan, NOTHING_NEW, Rights } from "./app-rights.js";
import { inEach, NOT_ENTITLED, savedIn, Sweeper, trimmedOf } from "./app-sweep.js";
import { knowsLess } from "./app-withdrawals.js";
import type { Client } from "./client.js";
import { parseKey } from "./format/printed.js";
import { inOrder } from "./format/settings.js";
import { type Change, type Owners, type Role, ROLES } from "./format/types.js";
import type { Signer } from "./format/write.js";
import { checkPublic, invite, type Terms } from "./key.js";
import { only } from "./options.js";
import type { ReadError, Written } from "./outcome.js";
import { isWithdrawn } from "./withdrawals.js";

const NO_GUESTS: Change = { kind: "set", settings: [{ kind: "app", value: null }] };

function keysOf(given: string | string[]): Set<string> {
  checkPublic([given].flat());
  return new Set([given].flat().map(parseKey));
}

function ownersOf(keys: string | string[], options: { threshold?: number }): Owners {
  only(options, "threshold");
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
    const { client, catalog, as } = this;
    const [before, trimmed] = await Promise.all([this.sweeper.history(catalog), this.trimmed()]);
    if (!before.isOwner(as.key.public)) savedIn(catalog, NOT_ENTITLED);
    const ns = await client.create(name, { ...as, ...options });
    // Another app lists this catalog, and its guests must not read or write here.
    if (before.app && before.appGiven.size === 0 && before.rank(as.key.public) === RANK.owner)
      savedIn(catalog, await client.change(catalog, NO_GUESTS, as));
    const ownedAt = (at: number) =>
      new History(before.entries.filter(({ seq }) => seq <= at)).isOwner(as.key.public);
    for (let id = `catalog/${ns}`; ;) {
      const written = await client.write(catalog, JSON.stringify({ ns, name }), { ...as, id });
      const isTaken = written.outcome === "refused" && written.reason === "conflict";
      if (!isTaken && savedIn(catalog, written) > trimmed && ownedAt(savedIn(catalog, written))) break;
      id = `catalog/${ns}/after-${isTaken ? written.at : savedIn(catalog, written)}`;
    }
    if (ns !== catalog)
      await this.complete(ns, await this.sweeper.history(ns), await this.rights(), NOTHING_NEW);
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
    const [recorded, trimmed] = [await this.record(asked), await this.inEach(asked)];
    if (recorded) savedIn(this.catalog, recorded);
    if (trimmed) throw trimmed;
  }

  /**
   * Takes roles from keys, by default all, in the catalog and all the app's namespaces, and keeps their invitations out
   * of later ones too. They can be granted again. It takes an owner of the catalog, and throws where a ban does.
   */
  async withdraw(keys: string | string[], options: { role?: Role | Role[] } = {}): Promise<void> {
    only(options, "role");
    const withdrawn = { keys: keysOf(keys), roles: inOrder([options.role ?? ROLES].flat()) };
    const recorded = await this.record({ ...NOTHING_NEW, withdrawn });
    if (recorded) savedIn(this.catalog, recorded);
    const trimmed = await this.inEach({ ...NOTHING_NEW, withdrawn });
    if (trimmed) throw trimmed;
  }

  /**
   * Gives each of the app's namespaces the bans, withdrawals, roles and recovery commitment that it lacks.
   * As a ban does, it throws for a foreign namespace or a trimmed listing, and where this key may not take away
   * what the catalog has.
   */
  async sync(): Promise<void> {
    const trimmed = await this.inEach({ ...NOTHING_NEW, isSync: true });
    if (trimmed) throw trimmed;
  }

  /** Gives the app's namespaces and then its catalog to other owners. */
  async rotate(keys: string | string[], options: { threshold?: number } = {}): Promise<void> {
    await new Handover(this.sweeper, { kind: "set_owners", owners: ownersOf(keys, options) }).rotate();
  }

  /** Takes over the catalog and then the app's namespaces, as a key of their recovery commitment. */
  async recover(keys: string | string[], options: { threshold?: number } = {}): Promise<void> {
    await new Handover(this.sweeper, { kind: "recover", owners: ownersOf(keys, options) }).takeOver();
  }

  /** Signs one invitation for all the app's namespaces. It counts once the app has an inviter or an admin. */
  invite(guest: string, terms: Omit<Terms, "app">): Promise<string> {
    only(terms, "expires", "mayRead");
    return invite(this.as.key, this.catalog, guest, { ...terms, app: true });
  }

  private async trimmed(): Promise<number> {
    const reader = await this.sweeper.kept();
    reader.close();
    return trimmedOf(reader);
  }

  private async rights(): Promise<Rights> {
    return new Rights(await this.sweeper.history(this.catalog));
  }

  /** Puts a change in the catalog, unless it is there. The holders of the roles that fall are banned in a second round. */
  private async record(asked: Asked, isFirst = true): Promise<Written | undefined> {
    const { keys, roles } = asked.withdrawn ?? asked;
    if (keys.size === 0 || roles?.length === 0) return { outcome: "refused", reason: "malformed" };
    const [rights, me] = [await this.rights(), this.as.key.public];
    const [at, changes] = [rights.bars(asked), rights.unrecorded(me, asked)];
    if (at !== undefined) return { outcome: "refused", reason: "names_revoked_key", at };
    if (changes.length > 0 && rights.isBeyond(me, asked)) return NOT_ENTITLED;
    const written = await this.sendAll(this.catalog, changes);
    const looksAgain = isFirst && written?.outcome === "saved" && changes.some(makesGrantsFall);
    return looksAgain ? this.record(asked, false) : written;
  }

  /** The first that is not saved, or else the last. */
  private async sendAll(ns: string, changes: Change[], since?: number): Promise<Written | undefined> {
    let last;
    for (const change of changes) {
      // Its numbers come from the policy that was just read.
      last = await (since === undefined
        ? this.client.change(ns, change, { ...this.as, era: this.client.knownEra(ns) })
        : this.client.copy(ns, change, this.as, since));
      if (last.outcome !== "saved") break;
    }
    return last;
  }

  /** Returns an error if listings may have been trimmed. */
  private async inEach(asked: Asked): Promise<ReadError | undefined> {
    const [{ sweeper }, rights, isBan] = [this, await this.rights(), !asked.roles];
    const { listings, trimmed } = await sweeper.listings();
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

  private async complete(
    ns: string,
    lot: History,
    rights: Rights,
    asked: Asked,
    overtaken = -1,
  ): Promise<void> {
    // This sweep's own copy of a withdrawal may have landed on a grant that a later sweep has made.
    if (knowsLess(rights.catalog, lot)) rights = await this.rights();
    const changes = lot.isDeleted ? [] : rights.missing(lot, this.as.key.public, asked);
    const fall = changes.findIndex(needsNewPlan);
    if (fall >= 0) changes.length = fall + 1;
    const written = await this.sendAll(ns, changes, lot.lastWithdrawal);
    const refusal = written?.outcome === "refused" && written.reason;
    if (!written || refusal === "deleted") return;
    // A withdrawal has come meanwhile, unless the policy showed none when a node last said so.
    if (isWithdrawn(written) && overtaken < lot.lastWithdrawal)
      return this.complete(ns, await this.sweeper.history(ns), rights, asked, lot.lastWithdrawal);
    // A key has been revoked meanwhile, and the next round leaves it out.
    if (refusal !== "names_revoked_key") savedIn(ns, written);
    if (refusal || fall >= 0) return this.complete(ns, await this.sweeper.history(ns), rights, asked);
  }
}
