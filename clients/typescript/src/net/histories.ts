// Pages of histories. Each entry has a proof, and what a page leaves out has none, so other nodes are asked for the same stretch.
import { create } from "@bufbuild/protobuf";
import { proven, Refused } from "../errors.js";
import type { Place } from "../format/results.js";
import { decodeTransaction, memoBytes } from "../format/transaction.js";
import { ErrorCode, ErrorSchema } from "../gen/megablock/api/v1/error_pb.js";
import { cursorOf, type Entry, order, placeOf, type Subject, verifyPage } from "../verify/history.js";
import { basisOf } from "./belief.js";
import { callMs, type Chain } from "./chain.js";
import { explain, type Node } from "./node.js";
import { Depths, vouch } from "./witnesses.js";

const defaultLimit = 20;

/** Every entry is verified. That none is left out, and that the page is the last, is the nodes' word about the heights that they keep. */
export interface Page {
  entries: Entry[];
  next: string;
  done: boolean;
  oldestHeight: number;
  height: number;
  /** Whether those nodes hold over a third of the power. If not, they are a named archive, or all of endpoints that hold too little to be sure of more. */
  confirmed: boolean;
}

export interface Paging {
  /** A height, or the `next` of an earlier page from any node. */
  cursor?: string;
  newestFirst?: boolean;
  limit?: number;
  /** Waits up to 2 s for a first entry. */
  wait?: boolean;
}

export async function readPage(chain: Chain, node: Node, subject: Subject, paging: Paging, signal: AbortSignal, timeoutMs?: number): Promise<Page> {
  const { cursor, newestFirst = false, limit, wait } = paging;
  const whose = "application" in subject ? subject : { account: subject.account.hex, reference: subject.reference, idempotencyKey: memoBytes(subject.key) };
  const minHeight = BigInt(chain.verifier.height);
  const reply = await (wait ? node.waiting : node.api).getHistory({ ...whose, cursor, newestFirst, limit, wait, minHeight, proof: {} }, { signal, timeoutMs });
  proven(reply.height >= minHeight && reply.entries.length <= (limit || defaultLimit), "the page is stale or too long");
  // A cursor from the future would make a subscriber skip all that comes until then.
  await chain.confirm(node, Number(reply.height));
  const entries: Entry[] = [];
  for (const sent of reply.entries) {
    const transaction = decodeTransaction(sent.transaction);
    const receipt = await chain.receipt(node, transaction.id, sent.receipt, reply.certificates);
    await chain.checkDated(transaction, receipt, "account" in subject && Boolean(subject.reference || subject.key), signal);
    entries.push({ transaction: transaction.body, receipt });
  }
  verifyPage(subject, entries, cursor, reply, newestFirst);
  return { entries, next: reply.next, done: reply.done, oldestHeight: Number(reply.oldestHeight), height: Number(reply.height), confirmed: false };
}

/** Whether paging begins with the oldest height, or with the newest. */
const isOpen = (cursor?: string) => placeOf(cursor || "0").height === 0;

/** The height at which a page has met the oldest that its node keeps, or else 1. */
function depthOf({ cursor, newestFirst }: Paging, { done, next, oldestHeight }: Page): number {
  if (newestFirst) return done ? placeOf(next).height : 1;
  return isOpen(cursor) ? Math.max(oldestHeight, 1) : 1;
}

/** The heights and places of a page, in the order of its query. */
class Stretch {
  readonly #shown: Map<string, Entry>;
  readonly #most: number;

  constructor(private readonly paging: Paging, private readonly page: Page) {
    this.#shown = new Map(page.entries.map((entry) => [cursorOf(entry.receipt), entry]));
    this.#most = paging.limit || defaultLimit;
  }

  /** Notes a witness's entries, and returns the height from which on it has shown all. One that has pruned the start is asked for the rest. */
  async hear(read: (paging: Paging) => Promise<Page>): Promise<number> {
    for (let [paging, count, since] = [this.paging, 0, 1]; ; ) {
      const page = await read(paging).catch((error: unknown) => prunedUpTo(error, placeOf(paging.cursor || "0").height));
      if (typeof page === "number") since = page;
      else {
        for (const entry of page.entries) if (this.#spans(this.#side(entry, false))) this.#shown.set(cursorOf(entry.receipt), entry);
        [since, count] = [Math.max(since, depthOf(paging, page)), count + page.entries.length];
      }
      const [cursor, done] = typeof page === "number" ? [String(page), paging.newestFirst] : [page.next, page.done];
      if (done || count > this.#most || !this.#spans(placeOf(cursor))) return since;
      paging = { ...paging, cursor };
    }
  }

  /** The page with all that was shown. It ends earlier if that is too much. */
  get merged(): Page {
    const { page } = this;
    if (this.#shown.size === page.entries.length) return page;
    const entries = [...this.#shown.values()].sort((a, b) => this.#compare(a.receipt, b.receipt)).slice(0, this.#most);
    const [end, cut] = [this.#side(entries[entries.length - 1], true), this.#shown.size > this.#most];
    const next = cut || this.#compare(end, placeOf(page.next)) > 0 ? cursorOf(end) : page.next;
    return { ...page, entries, next, done: page.done && !cut, oldestHeight: Math.min(page.oldestHeight, entries[0].receipt.height, end.height) };
  }

  /** The height from which on that needs its witnesses. Where it meets the oldest height, they need only keep that of its other end. */
  get mustConfirm(): number {
    const [{ cursor = "", newestFirst }, { done, next }] = [this.paging, this.merged];
    return placeOf((newestFirst && !done) || isOpen(cursor) ? next : cursor).height;
  }

  #compare(a: Place, b: Place): number {
    return this.paging.newestFirst ? order(b, a) : order(a, b);
  }

  #side({ receipt }: Entry, far: boolean): Place {
    return { ...receipt, index: receipt.index + Number(far !== Boolean(this.paging.newestFirst)) };
  }

  /** A page that ends with the oldest height says that nothing follows. */
  #spans(place: Place): boolean {
    return this.#compare(place, placeOf(this.page.next)) < 0 || Boolean(this.paging.newestFirst && this.page.done);
  }
}

/** The oldest height of a node that has refused a lower one as pruned. It throws any other error again. */
function prunedUpTo(error: unknown, asked: number): number {
  const failure = explain(error);
  if (failure instanceof Refused && failure.code === "PRUNED" && failure.detail.oldestHeight > asked) return Number(failure.detail.oldestHeight);
  throw error;
}

/**
 * Adds to a node's page the entries that witnesses show in its stretch. It gives a refusal unless they confirm all of that.
 * Only a page that asks for the oldest height is shortened instead, to the heights that enough of them keep.
 */
export async function completePage(chain: Chain, source: Node, subject: Subject, { cursor, newestFirst, limit }: Paging, first: Page, signal: AbortSignal): Promise<Page | Refused> {
  const paging = { cursor: newestFirst && isOpen(cursor) ? String(first.height + 1) : cursor, newestFirst, limit };
  const [stretch, depths] = [new Stretch(paging, first), new Depths(chain.router).set(source, depthOf(paging, first))];
  await vouch(depths, () => stretch.mustConfirm, (node) => stretch.hear((rest) => readPage(chain, node, subject, rest, signal, callMs)), signal);
  const [{ merged: page, mustConfirm }, since = Infinity, start] = [stretch, depths.confirmedSince("endpoints"), placeOf(paging.cursor || "0").height];
  const confirmed = basisOf(depths.hearingFrom(Math.max(mustConfirm, since))) === "third";
  if (since <= mustConfirm) return { ...page, oldestHeight: Math.max(page.oldestHeight, since), confirmed };
  if (since <= (start || page.height + 1)) {
    const entries = page.entries.filter(({ receipt }) => receipt.height >= since);
    return { ...page, entries, next: String(since), done: Boolean(newestFirst) || since > page.height, oldestHeight: since, confirmed };
  }
  const message = `too few validators keep height ${start} to confirm the history, so ask only a node that you trust`;
  return new Refused(create(ErrorSchema, { code: ErrorCode.PRUNED, message, oldestHeight: BigInt(since < Infinity ? since : 0) }));
}
