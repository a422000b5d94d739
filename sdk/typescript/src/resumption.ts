/**
 * The steps by which owners let a recovered namespace go on.
 *
 * Before a namespace opens, its log says all that its copies were known to have taken away, or its owners have decided
 * otherwise. The steps follow from the log as it is, so it is safe to start again.
 */

import { decode } from "./format/codec.js";
import { same } from "./format/decree.js";
import type { Entry } from "./format/page.js";
import { changeFor, type Settings, settingsOf } from "./format/settings.js";
import { Change, SETTING_NAMES, type Write } from "./format/types.js";
import { namedEra } from "./format/write.js";
import { resumedEra } from "./lineage.js";
import { changeOf, ownersIn, repeats } from "./lost.js";
import { ReadError, type Written } from "./outcome.js";
import { type Policy, resumesOf } from "./policy.js";

type Field = keyof Settings;

const CLOSING: Field[] = ["closeAt", "extendMs", "closeBy"];

/** A leader judges these as a whole. */
const PLACEMENT: Field[] = ["ownCommittee", "members", "sites"];

const UNDECIDED =
  "The namespace admits only them until they make each again, or overrule it, and then resume again. To overrule a " +
  "close, set `closeAt`, even to null, or close the namespace if that is refused. For a revocation grant the keys, " +
  "for a setting or owners set them, and for a deletion write one entry";

/**
 * The changes to send in order, or none if the namespace is already as asked. The last is the `resume` that was asked
 * for. If a deletion comes before it, it is refused as `deleted`, just as it is where the recovery kept the deletion.
 * While the owners have something to decide, that step is left out, and once no other remains this throws.
 */
export async function resumption(
  ns: string,
  policy: Policy,
  open: boolean,
  readLost: () => Promise<Write[]>,
): Promise<Change[]> {
  const [{ era, entries }, last] = [policy, resumesOf(policy).at(-1)];
  const isDone = last?.era === era && last.open === open;
  if (era === 0 || (isDone && open)) return [];
  const losses = new Losses(policy, entries.some(({ kind }) => kind === "delete") ? [] : await readLost());
  const [steps, undecided] = open ? [losses.repeats(), losses.undecided()] : [losses.guards(), []];
  if (isDone && steps.length === 0) return [];
  if (steps.length + undecided.length > 0 && last?.era !== era)
    steps.unshift({ kind: "resume", era, open: false });
  if (undecided.length === 0) return [...steps, { kind: "resume", era, open }];
  if (steps.length > 0) return steps;
  const lost = undecided.map((change) => JSON.stringify(change)).join("; ");
  const why = `the recovery of era ${era} lost changes that only the owners can weigh: ${lost}. ${UNDECIDED}`;
  throw new ReadError("frozen", ns, { why });
}

/**
 * The terms with which a `resume` or a takeover must be signed again, if a recovery has withheld something. The leader
 * holds back any but the right numbers, so a node that lies about them gains nothing.
 */
export function namingWhatWasKept(
  written: Written,
): { era: number; since: number; expectSeq: number | undefined } | undefined {
  if (written.outcome !== "not_yet" || written.reason !== "withheld") return undefined;
  const { era, kept, lastSeq } = written;
  return { era, since: kept, expectSeq: kept < lastSeq ? lastSeq + 1 : undefined };
}

const fieldsOf = (settings: Settings): Field[] => SETTING_NAMES.filter((field) => field in settings);

const isClosing = (change: Change): boolean =>
  change.kind === "close" || CLOSING.some((field) => field in settingsOf(change));

/** Whether a namespace has closed by `time`. `lastData` is the stamp of its last data. */
function hasClosed({ closeAt, extendMs, closeBy }: Settings, time: number, lastData = -Infinity): boolean {
  return (
    time >= Math.min(Math.max(closeAt ?? Infinity, extendMs ? lastData + extendMs : 0), closeBy ?? Infinity)
  );
}

/** What the roster holds for a namespace, held against its log. */
class Losses {
  private readonly present: Settings;

  constructor(
    private readonly policy: Policy,
    private readonly lost: Write[],
  ) {
    this.present = policy.entries.reduce<Settings>((all, { settings }) => Object.assign(all, settings), {});
  }

  repeats(): Change[] {
    const [settings, { entries }] = [this.settings(), this.policy];
    const only = (fields: Field[]) =>
      changeFor(Object.fromEntries(fields.map((one) => [one, settings[one]])));
    const closing = fieldsOf(settings).filter((field) => CLOSING.includes(field));
    const placement = fieldsOf(settings).filter((field) => PLACEMENT.includes(field));
    const others = fieldsOf(settings).filter((field) => ![...closing, ...placement].includes(field));
    const isDue = closing.length > 0 && !this.hasClose() && this.closes().length === 0;
    return [
      ...this.trim(),
      ...others.map((field) => only([field])),
      ...(placement.length > 0 ? [only(placement)] : []),
      ...(isDue ? [only(closing)] : []),
      ...repeats(this.lost, entries),
      ...(this.deletes() ? [{ kind: "delete" } as const] : []),
    ];
  }

  /** The lost settings that matter even while it stays shut: who reads, and who can take it over. */
  guards(): Change[] {
    const { public: isPublic, recovery } = this.settings();
    return [
      ...(isPublic === false ? [changeFor({ public: false })] : []),
      ...(recovery ? [changeFor({ recovery })] : []),
    ];
  }

  /** The changes that keep it shut. One of which no backup shows that it counted comes as data. */
  undecided(): Change[] {
    if (this.deletes()) return [];
    const doubted = this.lost.flatMap(({ action, order }) => {
      if (action.kind !== "data" || action.payload.kind !== "bytes") return [];
      const [change, era] = [decode(Change, action.payload.bytes), namedEra(order)];
      return !this.hasOpened(era) && this.isOpenQuestion(change, era) ? [change] : [];
    });
    return [...this.closes(), ...doubted];
  }

  private deletes(): boolean {
    return this.lost.some(
      (write) => changeOf(write)?.kind === "delete" && this.owesDeletion(namedEra(write.order) + 1),
    );
  }

  /** The trim to the floor from which this era's seed starts. Another era's seed may have started higher. */
  private trim(): Change[] {
    const changes = this.lost.filter(({ order }) => namedEra(order) === this.policy.era).map(changeOf);
    const change = changes.find((change) => change?.kind === "trim");
    const covers = ({ seq, write }: Entry) => {
      const saved = changeOf(write);
      return saved?.kind === "trim" && Math.min(seq, saved.floor) >= change!.floor;
    };
    return change && !this.policy.entries.some(covers) ? [change] : [];
  }

  /** The policy entries from the one that resumed the log in `era`, or in a later one. */
  private since(era: number): Entry[] {
    const at = this.policy.entries.findIndex((entry) => resumedEra(entry) >= Math.max(era, 1));
    return at < 0 ? [] : this.policy.entries.slice(at);
  }

  private hasSince(era: number, isIt: (change: Change) => boolean): boolean {
    return this.since(era).some(({ write }) => changeOf(write) && isIt(changeOf(write)!));
  }

  private hasOpened(era: number): boolean {
    return this.hasSince(era, (change) => change.kind === "resume" && change.open);
  }

  private hasOpenedAfter(stamp: number): boolean {
    return this.policy.entries.some(({ time, write }) => {
      const change = changeOf(write);
      return time > stamp && change?.kind === "resume" && change.open;
    });
  }

  /**
   * Whether this retention would drop data that the log's own keeps. Like a deletion, it lapses once the namespace has
   * opened without it.
   */
  private keepsLess(field: Field, value: unknown): boolean {
    if (field !== "maxAgeMs" && field !== "maxBytes") return false;
    return typeof value === "number" && value < (this.present[field] ?? Infinity);
  }

  /** Whether the log lacks a setting that `era` has lost. Whoever sets one part of the closing has decided on all. */
  private lacks(field: Field, value: unknown, era: number): boolean {
    const overrules = CLOSING.includes(field) ? isClosing : (change: Change) => field in settingsOf(change);
    return !this.hasSince(era, overrules) && !same(this.present[field], value);
  }

  /** The lost settings that are still the last words on their fields. */
  private settings(): Settings {
    const owed = SETTING_NAMES.flatMap((field): [Field, unknown][] => {
      const sets = (write: Write) => changeOf(write) && field in settingsOf(changeOf(write)!);
      const write = this.lost.filter(sets).at(-1);
      if (!write) return [];
      const [value, stamp] = [settingsOf(changeOf(write)!)[field], write.id.deadline];
      // The seed of a later era may have come from a longer copy.
      const last = this.policy.entries.filter(({ settings }) => field in settings).at(-1);
      const isOutdated =
        (stamp > 0 && last !== undefined && last.time > stamp) ||
        (this.keepsLess(field, value) && this.hasOpenedAfter(stamp));
      return this.lacks(field, value, namedEra(write.order)) && !isOutdated ? [[field, value]] : [];
    });
    return Object.fromEntries(owed);
  }

  /** Whether it has closed, however late its last data came. */
  private hasClosed(): boolean {
    const { time } = this.policy.head;
    return this.hasClose() || hasClosed(this.present, time, time);
  }

  /** Whether an entry has closed it. Only then can no lost closing time matter. */
  private hasClose(): boolean {
    return this.policy.entries.some(({ kind }) => kind === "close");
  }

  private awaitsWordOnClose(era: number): boolean {
    return !this.hasClosed() && !this.hasOpened(era) && !this.hasSince(era, isClosing);
  }

  /** The lost changes of its closing, if by those or by its own the namespace may have closed. */
  private closes(): Change[] {
    const [settings, { time }] = [this.settings(), this.policy.head];
    const fields = fieldsOf(settings).filter((field) => CLOSING.includes(field));
    const isClosed = this.lost.some(
      (write) => changeOf(write)?.kind === "close" && this.awaitsWordOnClose(namedEra(write.order)),
    );
    const mayClose =
      isClosed || [this.present, { ...this.present, ...settings }].some((one) => hasClosed(one, time));
    if (!mayClose || this.hasClose()) return [];
    const changes = fields.map((field) => changeFor({ [field]: settings[field] }));
    return isClosed ? [...changes, { kind: "close" }] : changes;
  }

  /** Whether the log neither has the effect of a change that `era` may have lost, nor has overruled it since. */
  private isOpenQuestion(doubted: Change, era: number): boolean {
    const { entries } = this.policy;
    const owners = entries.flatMap(ownersIn).at(-1)!;
    const lists = (key: string, kinds: string[]) => (change: Change | undefined) =>
      change !== undefined && kinds.includes(change.kind) && "keys" in change && change.keys.includes(key);
    const keepsRights = (key: string) =>
      !owners.keys.includes(key) &&
      !entries.map(({ write }) => changeOf(write)).some(lists(key, ["revoke"])) &&
      !this.hasSince(era, lists(key, ["grant", "grant_roles", "withdraw"]));
    switch (doubted.kind) {
      case "revoke":
      case "withdraw":
        return doubted.keys.some(keepsRights);
      case "set_owners":
      case "recover":
        return !same(owners, doubted.owners) && !this.hasSince(era, (change) => "owners" in change);
      case "delete":
        return this.owesDeletion(era);
      case "close":
        return this.awaitsWordOnClose(era);
      default: {
        const settings = settingsOf(doubted);
        const lapses = (field: Field) => (field === "public" || field === "open") && settings[field];
        if (isClosing(doubted) && this.hasClose()) return false;
        return fieldsOf(settings).some((field) => !lapses(field) && this.lacks(field, settings[field], era));
      }
    }
  }

  /** A lost deletion lapses once `era` or a later one has opened the namespace or taken data, which it never covered. */
  private owesDeletion(era: number): boolean {
    const since = this.since(era);
    const keepsShut = ({ write }: Entry) => {
      const change = changeOf(write);
      return change !== undefined && !(change.kind === "resume" && change.open);
    };
    return since.length === 0 || since[0]!.seq + since.filter(keepsShut).length > this.policy.size;
  }
}
