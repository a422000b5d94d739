/**
 * An app: a catalog, and the namespaces that it lists. The catalog's policy holds the app's roles and bans.
 *
 * A creation lists its namespace and then reads the rights. A change of rights goes into the catalog and then
 * reads the list. The catalog orders the two, so whichever comes second sees the other.
 */

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import pLimit from "p-limit";
import { COPY, History, RANK } from "./app-history.js";
import { listedBy } from "./app-reader.js";
import { type Asked, Rights, shiftsRanks } from "./app-rights.js";
import { IN_FLIGHT, Succession, trimmedOf } from "./app-succession.js";
import type { Client } from "./client.js";
import type { Entry } from "./format/page.js";
import { parseKey } from "./format/printed.js";
import { inOrder } from "./format/settings.js";
import type { Change, Role } from "./format/types.js";
import { parseId, printId, type Signer } from "./format/write.js";
import { checkPublic, invite, type Terms } from "./key.js";
import { only } from "./options.js";
import { ReadError, saved, type Written } from "./outcome.js";
import type { Reader } from "./reader.js";

const NO_GUESTS: Change = { kind: "set", settings: [{ kind: "app", value: null }] };

type Listing = Pick<Entry, "ns" | "signer" | "time"> & { isOwn: boolean };

function keysOf(given: string | string[]): Set<string> {
  checkPublic([given].flat());
  return new Set([given].flat().map(parseKey));
}

/** One key's handle on an app. Each call is safe to repeat, and throws the first `WriteError` or `ReadError`. */
export class App {
  /** @internal */
  constructor(
    private readonly client: Client,
    readonly catalog: string,
    private readonly as: { key: Signer; timeoutMs?: number },
  ) {}

  /** Creates a namespace, lists it, and gives it the app's bans and roles. Returns its ID. */
  async create(name: string, options: { acceptEra?: number } = {}): Promise<string> {
    only(options, "acceptEra");
    const { client, catalog, as } = this;
    const ns = await client.create(name, { ...as, ...options });
    const [before, trimmed] = await Promise.all([this.history(catalog), this.trimmed()]);
    if (!new Rights(before).oversees(as.key.public)) saved({ outcome: "not_yet", reason: "not_entitled" });
    // Another app lists this catalog, and its guests must not list namespaces here.
    if (before.app && before.appGiven.size === 0 && before.rank(as.key.public) >= RANK.admin)
      saved(await client.change(catalog, NO_GUESTS, as));
    for (let id = `catalog/${ns}`; ;) {
      const written = await client.write(catalog, JSON.stringify({ ns, name }), { ...as, id });
      const isTaken = written.outcome === "refused" && written.reason === "conflict";
      if (!isTaken && saved(written) > trimmed) break;
      id = `catalog/${ns}/after-${isTaken ? written.at : saved(written)}`;
    }
    // A rotation, or a ban that makes a role fall, may look at the namespace before its copy has landed.
    for (let rights = await this.rights(), isDone = false; !isDone;) {
      await this.complete(ns, rights, (lot) => rights.missingToJoin(lot, as.key.public), true);
      const [then, now] = [rights.catalog, (rights = await this.rights()).catalog];
      isDone =
        then.lastFall === now.lastFall && String(then.overseersUnder()) === String(now.overseersUnder());
    }
    return ns;
  }

  /** Gives keys one role or several in all the app's namespaces, later ones too. It takes an owner of the catalog. */
  async grant(keys: string | string[], options: { role?: Role | Role[] } = {}): Promise<void> {
    only(options, "role");
    const { role = "writer" } = options;
    const asked = { keys: keysOf(keys), roles: inOrder([role].flat()) };
    const recorded = await this.record(asked);
    if (recorded) saved(recorded);
    await this.inEach(asked);
  }

  /**
   * Bars keys from the catalog and all the app's namespaces, later ones too.
   * If listings may have been trimmed, it reaches the rest and then throws `trimmed`.
   */
  async revoke(keys: string | string[], options: { grants?: "stand" | "fall" } = {}): Promise<void> {
    only(options, "grants");
    const { grants = "stand" } = options;
    if (!["stand", "fall"].includes(grants)) throw new TypeError('`grants` is "stand" or "fall"');
    const asked = { keys: keysOf(keys), grantsFall: grants === "fall" };
    const [recorded, trimmed] = [await this.record(asked), await this.inEach(asked)];
    if (recorded) saved(recorded);
    if (trimmed > 0) throw new ReadError("trimmed", this.catalog, { floor: trimmed + 1 });
  }

  /**
   * Hands the catalog to other owners, and with it the oversight of other keys' namespaces. If a former owner may
   * still oversee one, it does the rest and then throws. It can be repeated while the key may read the catalog.
   */
  async rotate(keys: string | string[], options: { threshold?: number } = {}): Promise<void> {
    only(options, "threshold");
    const { threshold = 1 } = options;
    await new Succession(this.client, this.catalog, this.as, {
      threshold,
      keys: [...keysOf(keys)].sort(),
    }).run();
  }

  /** Signs one invitation for all the app's namespaces. It counts once the app has an inviter or an admin. */
  invite(guest: string, terms: Omit<Terms, "app">): Promise<string> {
    only(terms, "expires", "mayRead");
    return invite(this.as.key, this.catalog, guest, { ...terms, app: true });
  }

  private kept(ns: string): Promise<Reader> {
    return this.client.read(ns, { ...this.as, from: "earliest" });
  }

  private async trimmed(): Promise<number> {
    const reader = await this.kept(this.catalog);
    reader.close();
    return trimmedOf(reader);
  }

  private async history(ns: string): Promise<History> {
    return new History(await this.client.policy(ns, this.as));
  }

  private async rights(): Promise<Rights> {
    return new Rights(await this.history(this.catalog));
  }

  /** Puts a change in the catalog, unless it is there. */
  private async record(asked: Asked): Promise<Written | undefined> {
    if (asked.keys.size === 0 || asked.roles?.length === 0)
      return { outcome: "refused", reason: "malformed" };
    const [rights, me] = [await this.rights(), this.as.key.public];
    const [at, changes] = [rights.bars(asked), rights.unrecorded(me, asked)];
    if (at !== undefined) return { outcome: "refused", reason: "names_revoked_key", at };
    if (changes.length > 0 && rights.isBeyond(me, asked))
      return { outcome: "not_yet", reason: "not_entitled" };
    return this.sendAll(this.catalog, changes);
  }

  /** The first that is not saved, or else the last. */
  private async sendAll(ns: string, changes: Change[], areCopies = false): Promise<Written | undefined> {
    let last;
    for (const change of changes) {
      const id = `named-${COPY}${bytesToHex(randomBytes(12))}`;
      const isMarked = areCopies && change.kind.startsWith("grant");
      // Its numbers come from the policy that was just read.
      const as = { ...this.as, era: this.client.knownEra(ns) };
      last = await this.client.change(ns, change, isMarked ? { ...as, id } : as);
      if (last.outcome !== "saved") break;
    }
    return last;
  }

  /** A namespace that fails holds up no other. Returns the catalog's last entry that has been trimmed, or 0. */
  private async inEach(asked: Asked): Promise<number> {
    const [rights, reader, me] = [await this.rights(), await this.kept(this.catalog), this.as.key.public];
    const [trimmed, listings, inTurn] = [trimmedOf(reader), [] as Listing[], pLimit(IN_FLIGHT)];
    for await (const entry of reader) {
      const ns = listedBy(entry);
      if (ns !== undefined)
        listings.push({ ns, signer: entry.signer, time: entry.time, isOwn: this.listsOwn(entry, ns) });
    }
    const foreign = new Set<string>();
    const apply = (listing: Listing) =>
      this.complete(listing.ns, rights, (lot) => {
        const hasSay = lot.governors.has(me) || lot.rank(me) > 0;
        const voucher = listing.signer === me && hasSay ? RANK.owner : lot.voucher(this.catalog, listing);
        if (voucher !== undefined && (asked.roles ?? []).every((role) => voucher > RANK[role]))
          return rights.missing(lot, me, asked, voucher);
        foreign.add(listing.ns);
        return [];
      }).catch((error: ReadError) => {
        // A lot that its own creator has listed is the app's, so it counts as a failure.
        if (error.code !== "not_reader" || listing.isOwn || !rights.catalog.isOwner(me)) throw error;
        foreign.add(listing.ns);
      });
    for (const result of await Promise.allSettled(listings.map((listing) => inTurn(apply, listing))))
      if (result.status === "rejected" && (result.reason as ReadError).code !== "no_namespace")
        throw result.reason;
    // Readers of the app still read these, so a ban has failed unless another listing brought it there.
    for (const ns of foreign) {
      const lot = asked.roles ? undefined : await this.history(ns);
      const holds = (key: string) =>
        lot?.revoked.of(key).some(({ trusted }) => !asked.grantsFall || trusted === 0);
      if ([...asked.keys].every(holds)) continue;
      console.warn(`skipped a listing of ${ns}, which none of its owners or admins made`);
      if (!asked.roles) saved({ outcome: "not_yet", reason: "not_entitled" });
    }
    return trimmed;
  }

  private async complete(
    ns: string,
    rights: Rights,
    missing: (lot: History) => Change[],
    areCopies = false,
  ): Promise<void> {
    if (ns === this.catalog) return;
    const lot = await this.history(ns);
    const changes = lot.isDeleted ? [] : missing(lot);
    const shift = changes.findIndex(shiftsRanks);
    if (shift >= 0) changes.length = shift + 1;
    const setting = changes.findIndex(({ kind }) => kind === "set");
    // That setting takes a read of the whole namespace, for which no ban waits.
    const isPart = setting >= 0 && changes[0]!.kind === "revoke";
    if (isPart) changes.length = changes.findIndex(({ kind }) => kind !== "revoke");
    else if (setting >= 0 && (await this.isCatalog(ns, rights, lot))) changes[setting] = NO_GUESTS;
    const written = await this.sendAll(ns, changes, areCopies);
    const refusal = written?.outcome === "refused" && written.reason;
    if (!written || refusal === "deleted") return;
    // A key has been revoked meanwhile, and the next round leaves it out.
    if (refusal !== "names_revoked_key") saved(written);
    if (refusal || isPart || shift >= 0) return this.complete(ns, rights, missing, areCopies);
  }

  /** Whether the signer of a listing of `ns` has created that. */
  private listsOwn({ text, signer }: Entry, ns: string): boolean {
    const { name } = JSON.parse(text) as { name?: unknown };
    return typeof name === "string" && ns === this.client.namespace(name, signer);
  }

  /** Whether an owner or admin has listed a namespace in it, or a seller its own. Nothing in a policy need show that. */
  private async isCatalog(ns: string, rights: Rights, lot: History): Promise<boolean> {
    const entries = await this.kept(ns);
    const isTrimmed = trimmedOf(entries) > 0;
    for await (const entry of entries) {
      const [listed, { signer }] = [listedBy(entry), entry];
      if (listed === undefined) continue;
      const isOwn = this.listsOwn(entry, listed);
      // The ID of a listing that is made again depends on an entry that is gone.
      const isAgain = isTrimmed && isOwn && entry.write.id.kind !== "auto";
      if (!isAgain && entry.id !== printId(parseId(`catalog/${listed}`, 0))) continue;
      if (lot.governors.has(signer) || (isOwn && rights.isSeller(lot, signer))) return true;
    }
    return false;
  }
}
