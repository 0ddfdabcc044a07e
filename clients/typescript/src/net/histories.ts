// Pages of histories, and the search for a reference among all nodes.
import { proven, Unanswered } from "../errors.js";
import type { Place } from "../format/results.js";
import { decodeTransaction, memoBytes } from "../format/transaction.js";
import { cursorOf, type Entry, order, placeOf, type Subject, verifyPage } from "../verify/history.js";
import { callMs, type Chain } from "./chain.js";
import { explain, type Node } from "./node.js";
import { vouch } from "./witnesses.js";

const defaultLimit = 20;

/** Every entry is verified. That none is left out, and that the page is the last, is the nodes' word about the heights that they keep. */
export interface Page {
  entries: Entry[];
  next: string;
  done: boolean;
  oldestHeight: number;
  height: number;
  /** Whether those nodes hold over a third of the power. */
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

/** Adds to a node's page the entries that witnesses show in its stretch, and ends it earlier if they are then too many. */
export async function completePage(chain: Chain, source: Node, subject: Subject, { cursor, newestFirst, limit }: Paging, page: Page, signal: AbortSignal): Promise<Page> {
  const most = limit || defaultLimit;
  const compare = (a: Place, b: Place) => (newestFirst ? order(b, a) : order(a, b));
  const side = ({ receipt }: Entry, far: boolean): Place => ({ ...receipt, index: receipt.index + Number(far !== Boolean(newestFirst)) });
  // A page that ends with the oldest height says that nothing follows.
  const spans = (place: Place) => compare(place, placeOf(page.next)) < 0 || (newestFirst && page.done);
  const from = newestFirst && placeOf(cursor || "0").height === 0 ? String(page.height + 1) : cursor;
  const shown = new Map(page.entries.map((entry) => [cursorOf(entry.receipt), entry]));
  const confirmed = await vouch(chain.router, source, async (node) => {
    for (let [at, count] = [from, 0]; ; ) {
      const { entries, next, done } = await readPage(chain, node, subject, { cursor: at, newestFirst, limit }, signal, callMs);
      for (const entry of entries) if (spans(side(entry, false))) shown.set(cursorOf(entry.receipt), entry);
      if (done || (count += entries.length) > most || !spans(placeOf((at = next)))) return;
    }
  }, signal);
  if (shown.size === page.entries.length) return { ...page, confirmed };
  const entries = [...shown.values()].sort((a, b) => compare(a.receipt, b.receipt)).slice(0, most);
  const [end, cut] = [side(entries[entries.length - 1], true), shown.size > most];
  const next = cut || compare(end, placeOf(page.next)) > 0 ? cursorOf(end) : page.next;
  return { ...page, entries, next, done: page.done && !cut, oldestHeight: Math.min(page.oldestHeight, entries[0].receipt.height, end.height), confirmed };
}

/**
 * Asks all nodes for a subject's newest entry. That there is none takes the word of every node, or else
 * of over a third of the power and of every node without power, since that may be the only archive.
 * If it is known that there was one, it `awaitsAll`, since a validator may be the archive too.
 */
export function findNewest(chain: Chain, subject: Subject, awaitsAll: boolean, signal: AbortSignal): Promise<Entry | undefined> {
  const { router } = chain;
  const [{ nodes }, lacking] = [router, new Set<Node>()];
  const followers = nodes.filter((node) => !router.validatorsOf([node]).some((v) => v.power > 0n));
  return new Promise((resolve, reject) => {
    let cause: unknown;
    const isDenied = () => lacking.size === nodes.length || (router.includesHonest(lacking) && followers.every((follower) => lacking.has(follower)));
    const search = async (node: Node) => {
      const { entry } = await searchNode(chain, node, subject, signal);
      if (entry) return resolve(entry);
      lacking.add(node);
      if (!awaitsAll && isDenied()) resolve(undefined);
    };
    void Promise.all(nodes.map((node) => search(node).catch((error: unknown) => signal.aborted || router.blame(node, (cause = explain(error))))))
      .then(() => (isDenied() ? resolve(undefined) : reject(new Unanswered(`only ${lacking.size} of ${nodes.length} nodes say that there is none: ${String(cause)}`, { cause }))));
  });
}

/** A subject's newest entry at one node that is wanted, or else the height from which that has searched without a gap. */
async function searchNode(chain: Chain, node: Node, subject: Subject, signal: AbortSignal, wanted: (entry: Entry) => boolean = () => true): Promise<{ entry?: Entry; since: number }> {
  for (let page: Page | undefined, since = 1; ; ) {
    page = await readPage(chain, node, subject, { cursor: page?.next, newestFirst: true, limit: 1 }, signal, callMs);
    since = Math.max(since, page.oldestHeight); // It may have filled a gap that the search has passed.
    const entry = page.entries.find(wanted);
    if (page.done || entry) return { entry, since };
  }
}

/** A subject's newest wanted entry. Or else any other, and the first height from which over a third of the power has searched in vain, if so many answer. */
export function findAbsence(chain: Chain, subject: Subject, signal: AbortSignal, wanted: (entry: Entry) => boolean = () => true): Promise<{ entry?: Entry; other?: Entry; since?: number }> {
  const heard: { node: Node; since: number }[] = [];
  let other: Entry | undefined;
  const agreed = () => heard.sort((a, b) => a.since - b.since).find((_, i) => chain.router.includesHonest(heard.slice(0, i + 1).map(({ node }) => node)))?.since;
  return new Promise((resolve) => void Promise.allSettled(chain.router.nodes.map(async (node) => {
    const { entry, since } = await searchNode(chain, node, subject, signal, (seen) => wanted(seen) || ((other ??= seen), false));
    if (entry) return resolve({ entry });
    heard.push({ node, since });
    if (agreed() === 1) resolve({ other, since: 1 });
  })).then(() => resolve({ other, since: agreed() })));
}
