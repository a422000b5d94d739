/**
 * An app: a catalog, and the namespaces that it lists. The catalog's policy holds the app's roles and bans.
 *
 * A creation lists its namespace and then reads the rights. A change of rights goes into the catalog and then
 * reads the list. The catalog orders the two, so whichever comes second sees the other.
 */

import pLimit from "p-limit";
import { Rights } from "./app-rights.js";
import type { Client } from "./client.js";
import { parseKey } from "./format/printed.js";
import { inOrder } from "./format/settings.js";
import { LIMITS, type Role } from "./format/types.js";
import type { Signer } from "./format/write.js";
import { invite, type Terms } from "./key.js";
import { saved } from "./outcome.js";

/** One policy may be tens of megabytes. */
const IN_FLIGHT = 64;

/** One key's handle on an app. Each call is safe to repeat, and throws the first `WriteError` or `ReadError`. */
export class App {
  /** @internal */
  constructor(
    private readonly client: Client,
    readonly catalog: string,
    private readonly as: { key: Signer; timeoutMs?: number },
  ) {}

  /** Creates a namespace, lists it, and gives it the app's bans and roles. Returns its ID. */
  async create(name: string, { acceptEra }: { acceptEra?: number } = {}): Promise<string> {
    const { client, catalog, as } = this;
    const ns = await client.create(name, { ...as, acceptEra });
    const list = async (id: string) =>
      saved(await client.write(catalog, JSON.stringify({ ns, name }), { ...as, id }));
    const [first, trimmed] = await Promise.all([list(`catalog/${ns}`), this.trimmed()]);
    for (let seq = first; seq <= trimmed;) seq = await list(`catalog/${ns}/after-${seq}`);
    await this.complete(ns, await this.rights());
    return ns;
  }

  /** Gives keys one role or several in all the app's namespaces, later ones too. It takes an owner of the catalog. */
  async grant(keys: string | string[], { role = "writer" }: { role?: Role | Role[] } = {}): Promise<void> {
    const [all, roles] = [[...new Set([keys].flat().map(parseKey))], inOrder([role].flat())];
    do {
      const keys = all.splice(0, LIMITS.keysPerChange);
      saved(await this.client.change(this.catalog, { kind: "app_grant", roles, keys }, this.as));
    } while (all.length > 0);
    const rights = await this.rights();
    await this.inEach((ns) => this.complete(ns, rights));
  }

  /** Bars keys from the catalog and all the app's namespaces, later ones too. */
  async revoke(
    keys: string | string[],
    { grants = "stand" }: { grants?: "stand" | "fall" } = {},
  ): Promise<void> {
    const revoke = (ns: string) => this.client.revoke(ns, keys, { ...this.as, grants: { kind: grants } });
    saved(await revoke(this.catalog));
    await this.inEach(async (ns) => {
      const written = await revoke(ns);
      if (written.outcome !== "refused" || written.reason !== "deleted") saved(written);
    });
  }

  /** Signs one invitation for all the app's namespaces. It counts once the app has an inviter or an admin. */
  invite(guest: string, terms: Omit<Terms, "app">): Promise<string> {
    return invite(this.as.key, this.catalog, guest, { ...terms, app: true });
  }

  /** The catalog's last entry that has been trimmed, or 0. */
  private async trimmed(): Promise<number> {
    const reader = await this.client.read(this.catalog, { ...this.as, from: "earliest" });
    reader.close();
    return parseInt(reader.cursor().split(":")[1]!);
  }

  private async rights(): Promise<Rights> {
    return new Rights(this.catalog, await this.client.policy(this.catalog, this.as));
  }

  /** A namespace that fails holds up no other. */
  private async inEach(work: (ns: string) => Promise<void>): Promise<void> {
    const [listed, inTurn] = [new Set<string | undefined>(), pLimit(IN_FLIGHT)];
    for await (const { text } of await this.client.read(this.catalog, { ...this.as, from: "earliest" }))
      listed.add(listedBy(text));
    const others = [...listed].filter((ns) => ns !== undefined).filter((ns) => ns !== this.catalog);
    for (const result of await Promise.allSettled(others.map((ns) => inTurn(work, ns))))
      if (result.status === "rejected") throw result.reason;
  }

  private async complete(ns: string, rights: Rights): Promise<void> {
    if (ns === this.catalog) return;
    for (const change of rights.missing(await this.client.policy(ns, this.as))) {
      const written = await this.client.change(ns, change, this.as);
      const refusal = written.outcome === "refused" && written.reason;
      if (refusal === "deleted") return;
      // A key has been revoked meanwhile, and the next round leaves it out.
      if (refusal === "names_revoked_key") return this.complete(ns, rights);
      saved(written);
    }
  }
}

/** The namespace that a catalog's entry lists, if it lists one. */
export function listedBy(text: string): string | undefined {
  try {
    const { ns } = JSON.parse(text) as { ns: unknown };
    return typeof ns === "string" && /^[0-9a-f]{64}$/i.test(ns) ? ns.toLowerCase() : undefined;
  } catch {
    return undefined;
  }
}
