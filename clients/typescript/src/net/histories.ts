// Pages of histories, and the search for a reference among all nodes.
import { proven, Unanswered } from "../errors.js";
import { decodeTransaction } from "../format/transaction.js";
import { type Entry, type Subject, verifyPage } from "../verify/history.js";
import { callMs, type Chain } from "./chain.js";
import { explain, type Node } from "./node.js";

/** Every entry is verified. That none is left out, and that the page is the last, is one node's word. */
export interface Page {
  entries: Entry[];
  next: string;
  done: boolean;
  oldestHeight: number;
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
  const whose = "application" in subject ? subject : { account: subject.account.hex, reference: subject.reference };
  const minHeight = BigInt(chain.verifier.height);
  const reply = await node.api.getHistory({ ...whose, cursor, newestFirst, limit, wait, minHeight, proof: {} }, { signal, timeoutMs });
  proven(reply.height >= minHeight && reply.entries.length <= (limit || 20), "the page is stale or too long");
  // A cursor from the future would make a subscriber skip all that comes until then.
  await chain.confirm(node, Number(reply.height));
  const entries: Entry[] = [];
  for (const sent of reply.entries) {
    const transaction = decodeTransaction(sent.transaction);
    const receipt = await chain.receipt(node, transaction.id, sent.receipt, reply.certificates);
    await chain.checkDated(transaction, receipt, "account" in subject && Boolean(subject.reference), signal);
    entries.push({ transaction: transaction.body, receipt });
  }
  verifyPage(subject, entries, cursor, reply, newestFirst);
  // The next page comes from elsewhere, or one node could keep its reader paging for ever.
  if (entries.length === 0 && !reply.done) chain.router.blame(node, new Unanswered("the page is empty"));
  return { entries, next: reply.next, done: reply.done, oldestHeight: Number(reply.oldestHeight) };
}

/**
 * Asks all nodes for a subject's newest entry. That there is none takes the word of every node, or else
 * of over a third of the power and of every node without power, since that may be the only archive.
 */
export function findNewest(chain: Chain, subject: Subject, signal: AbortSignal): Promise<Entry | undefined> {
  const { router } = chain;
  const [{ nodes }, lacking] = [router, new Set<Node>()];
  const followers = nodes.filter((node) => !router.validatorsOf([node]).some((v) => v.power > 0n));
  return new Promise((resolve, reject) => {
    let cause: unknown;
    const search = async (node: Node) => {
      for (let page: Page | undefined; !page?.done; ) {
        page = await readPage(chain, node, subject, { cursor: page?.next, newestFirst: true, limit: 1 }, signal, callMs);
        if (page.entries.length > 0) return resolve(page.entries[0]);
      }
      if (lacking.add(node).size === nodes.length || (router.includesHonest(lacking) && followers.every((follower) => lacking.has(follower)))) resolve(undefined);
    };
    void Promise.all(nodes.map((node) => search(node).catch((error: unknown) => signal.aborted || router.blame(node, (cause = explain(error))))))
      .then(() => reject(new Unanswered(`only ${lacking.size} of ${nodes.length} nodes say that there is none: ${String(cause)}`, { cause })));
  });
}
