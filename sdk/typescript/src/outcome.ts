/** What became of a write, and why a read ended. */

import type { Decree, NotYet, Refusal } from "./format/types.js";

/** A variant as `{reason, ...values}`. */
type Reason<T> = T extends { kind: infer Kind } ? { reason: Kind } & Omit<T, "kind"> : never;

/** The last thing that stood between a request and its answer. */
export type Doubt = "timeout" | "busy" | "unavailable";

export type Outcome =
  /** In the log at `seq`, for good, or for a batch from there to `lastSeq`. `era` is present after a recovery. */
  | { outcome: "saved"; seq: number; lastSeq?: number; era?: number }
  /** Not in the log, and these bytes never will be. */
  | ({ outcome: "refused" } & Reason<Refusal | { kind: "closing_time_past" }>)
  /** Turned away now, on a node's word. A copy could still land before the deadline. */
  | ({ outcome: "not_yet" } & Reason<NotYet>)
  /** No answer that can be trusted. Submit the same write again to find out. */
  | { outcome: "unknown"; reason: Doubt };

export type Written = Outcome & {
  /** The write's ID. It and `write` are absent if nothing was sent or stored, and so the write can never land. */
  id?: string;
  /** The signed bytes that the outcome is about, for `Client.submit`. Gathered writes share those of their batch. */
  write?: Uint8Array;
  /** If a committee judged the write: its proof, as a file that `keelway verify` checks offline. */
  receipt?: () => Uint8Array;
};

export const refused = ({ kind, ...values }: Refusal) =>
  ({ outcome: "refused", reason: kind, ...values }) as Outcome;
export const notYet = ({ kind, ...values }: NotYet) =>
  ({ outcome: "not_yet", reason: kind, ...values }) as Outcome;

const EXPLANATIONS: Record<Exclude<Outcome, { outcome: "saved" }>["reason"], string> = {
  malformed: "the write breaks a rule of form, such as a weak key, an empty list of keys or an empty batch",
  too_large: "a payload or a batch holds at most 1 MiB, and a batch 1,024 entries: split it",
  bad_signature: "a signature is wrong: an invitation works only for its own guest and namespace",
  wrong_network: "the first policy names another network",
  revoked: "the key was revoked: use a new key",
  issuer_revoked: "the invitation's issuer was revoked: ask for a new invitation",
  names_revoked_key: "the change names a revoked key: leave it out",
  invitation_expired: "the invitation has expired: ask for a new one",
  closed: "the namespace is closed",
  deleted: "the namespace was deleted",
  conflict: "this ID was already saved with other content: use a new ID",
  seq_passed: "another entry took the expected number: read it, then write again",
  expired: "the deadline passed: send a new write",
  closing_time_past:
    "the closing time is over a day ago: give milliseconds since the Unix epoch, not seconds",
  predecessor_lost: "an earlier write of this writer failed, or a recovery lost it: open a new writer",
  no_namespace: "there is no such namespace: create it, then submit the same write",
  not_writer: "the key may not write here: grant it, then submit the same write",
  not_entitled: "the key lacks the rank for this: see the namespace's policy",
  seq_ahead: "the namespace has not reached the expected number: submit the same write later",
  predecessor_missing: "an earlier write of this writer is not saved: submit both again, in order",
  deadline_too_far: "the deadline is over 300 s ahead: use a shorter lifetime, or a named ID",
  no_ticket: "the network wants an operator's ticket for this owner: connect with `tickets`",
  ticket_lapsed: "the owner's ticket has lapsed or was withdrawn: submit the same write once it has another",
  outdated: "this client is too old for what the namespace now uses: upgrade it",
  no_batches: "the namespace takes no batches: its owners must set `batches`",
  over_burst: "the batch is more than the key's rate ever allows at once: send at most `entries` and `bytes`",
  network_outdated: "the network's version is too old for this write: its stewards must upgrade it",
  withdrawn: "that role was withdrawn from the key: only a new grant gives it back",
  no_withdrawals: "only owners and admins may withdraw roles here: one of them must set `withdrawals`",
  withheld:
    "a recovery keeps only the entries up to `kept` for sure, and a resumption must say so: sign it again, with no expected number",
  over_quota: "the owner is over quota: submit the same write later",
  blocked: "an operator has blocked the namespace",
  disk_full: "the committee's disks are full: submit the same write later",
  frozen: "the namespace is frozen after a recovery, until its owners run `keelway ns resume`",
  over_rate: "the key is over the namespace's limit for each key: submit the same write after `retryMs`",
  over_size: "the payload is over the namespace's limit: send at most `maxPayload` bytes",
  closes_early:
    "the namespace would close less than its extension after its last data: sign it with this `closeAt` or a later one",
  unplaceable:
    "the namespace's sites must have a node for each member, of enough operators: name more sites or fewer members",
  forgotten:
    "its automatic ID, or that of the write before it, expired over an hour ago and may have been trimmed: it may have been saved, so look in the log or its archive",
  other_era:
    "it means entries of another era, whose numbers a recovery has given again: read the log again, and pass the cursor, saved write or head that this gives, or its `era`. Without one, a write means era 0",
  timeout: "no answer came in time: submit the same write to find out",
  busy: "the node or this client has too many open writes: submit the same write to find out",
  unavailable: "the namespace's committee lacks a majority: submit the same write to find out",
};

export class WriteError extends Error {
  override name = "WriteError";
  /** After a call on a whole app, the namespace that failed. */
  declare ns?: string;
  constructor(readonly written: Exclude<Written, { outcome: "saved" }>) {
    super(`${written.outcome}: ${EXPLANATIONS[written.reason]}`);
  }
}

/** A write's number. Throws `WriteError` for any other outcome. */
export function saved(written: Written): number {
  if (written.outcome !== "saved") throw new WriteError(written);
  return written.seq;
}

const READ_ERRORS = {
  no_namespace: "there is no such namespace: create it, or read with `wait`",
  not_reader: "the namespace is private: read with a key or token that may read it",
  foreign:
    "no owner of the catalog listed the namespace: if it is the app's, rotate it to the catalog's owner, who then lists it. If not, trim its listing and seek to its end",
  token_expired: "the token has expired, or expires over an hour ahead: get a new one",
  trimmed: "the entries were trimmed: read from `earliest`",
  deleted: "the namespace was deleted",
  broken_promise: "the committee certified two different histories",
  diverged: "the namespace is shorter than, or differs from, what the cursor or this client has seen",
  frozen: EXPLANATIONS.frozen,
  outdated: EXPLANATIONS.outdated,
  timeout: "no answer came in time: check the nodes' URLs",
  busy: "the node stayed busy: try again",
  unavailable: "the namespace's committee lacks a majority: try again later",
  stopped: "the client or reader was closed",
  held: "the worker has rejected it on every try",
};

/** Why entries that a reader has seen are gone, and where it can go on. */
export interface Recovery {
  /** The stewards' decree, under which the namespace is now served. */
  decree: Decree;
  /** The reader's entries up to this number are still in the log. It must undo those after. */
  kept: number;
  /** Where it goes on, for `resume`. That is `kept`, or past the trimmed start of an atomic batch whose end was lost. */
  cursor: string;
}

export class ReadError extends Error {
  override name = "ReadError";
  /** With `trimmed`, the first entry that can be read. */
  readonly floor: number | undefined;
  /** With `deleted`, the entry that deleted it. With `diverged`, an entry that is missing or differs. With `held`, the one that is rejected. */
  readonly at: number | undefined;
  /** With `diverged`, if a decree explains it. */
  readonly recovery: Recovery | undefined;

  constructor(
    readonly code: keyof typeof READ_ERRORS,
    readonly ns: string,
    values: { floor?: number; at?: number; recovery?: Recovery; why?: string } = {},
  ) {
    const { recovery, at, why } = values;
    const cure = recovery
      ? `, since the stewards recovered it in era ${recovery.decree.era}: undo the entries after ${recovery.kept}, and resume from \`recovery.cursor\``
      : "";
    const what = code === "held" ? `the place has not moved past entry ${at} of` : "cannot read";
    super(`${what} ${ns}: ${why ?? READ_ERRORS[code]}${cure}`);
    ({ floor: this.floor, at: this.at, recovery: this.recovery } = values);
  }
}
