// That one node lacks the use of a key or a reference says nothing of the others, so it is sought at all.
import { isOutOfScope, Unanswered } from "../errors.js";
import { type Entry, order, type Subject } from "../verify/history.js";
import { persistenceOf } from "./belief.js";
import { callMs, type Chain, patienceMs } from "./chain.js";
import { type Page, readPage } from "./histories.js";
import { explain, type Node } from "./node.js";
import { Depths } from "./witnesses.js";

const hurriedMs = 100;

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
async function searchNode(
  chain: Chain, node: Node, subject: Subject, signal: AbortSignal, wanted: (entry: Entry) => boolean = () => true, progressed = () => {},
): Promise<{ entry?: Entry; since: number }> {
  for (let page: Page | undefined, since = 1; ; progressed()) {
    page = await readPage(chain, node, subject, { cursor: page?.next, newestFirst: true, limit: 1 }, signal, callMs);
    since = Math.max(since, page.oldestHeight); // It may have filled a gap that the search has passed.
    const entry = page.entries.find(wanted);
    if (page.done || entry) return { entry, since };
  }
}

export interface Sought {
  wanted?: (entry: Entry) => boolean;
  /**
   * For a payment that is safe to send whatever the search finds, if it has its stored deadline. The search
   * then never fails, ends once no node has got further for some seconds, and hardly waits for the last third of the power.
   */
  hurried?: boolean;
  /** The network remembers the key. An archive that had every height would show what has used it. */
  isUsed?: boolean;
}

export interface Search {
  entry?: Entry;
  /** The newest that was not wanted. */
  other?: Entry;
  /** The first height from which over a third of the power, or a named archive, has searched in vain. */
  since?: number;
}

/** Asks all nodes for a subject's wanted entry. Without one it rejects unless enough have answered for their word to count. */
export function findUse(chain: Chain, subject: Subject, { wanted = () => true, hurried, isUsed }: Sought, signal: AbortSignal): Promise<Search> {
  const [{ router }, began] = [chain, performance.now()];
  const [depths, open, failures] = [new Depths(router), new Set(router.nodes), new Map<Node, unknown>()];
  let [other, cause, over]: [Entry | undefined, unknown, boolean] = [undefined, undefined, false];
  let [stall, impatience]: (ReturnType<typeof setTimeout> | undefined)[] = [];
  const isWanted = (seen: Entry) => {
    if (wanted(seen)) return true;
    if (!other || order(seen.receipt, other.receipt) > 0) other = seen; // A liar may show an old one first.
    return false;
  };
  return new Promise<Search>((resolve, reject) => {
    const end = () => {
      // No named archive reaches further back than any other. They may be validators under other URLs, of which one lies.
      const archives = [...depths].filter(([node]) => router.isArchive(node));
      for (const [node] of archives) depths.set(node, Math.max(...archives.map(([, since]) => since)));
      if (hurried || depths.confirmedSince("endpoints")) return resolve({ other, since: depths.confirmedSince(isUsed && !other ? "third" : "archive") });
      const barred = [...failures.values()].filter(isOutOfScope).map((refusal) => router.confirmed(refusal, failures)).find(Boolean);
      reject(barred ?? new Unanswered(`too few nodes have searched the history: ${String(cause)}`, { cause }));
    };
    const progressed = () => {
      clearTimeout(stall);
      if (hurried && !over) stall = setTimeout(end, patienceMs);
    };
    progressed();
    for (const node of open) {
      void searchNode(chain, node, subject, signal, isWanted, progressed).then(({ entry, since }) => (entry ? resolve({ entry }) : depths.set(node, since)), (error: unknown) => {
        failures.set(node, (cause = explain(error)));
      }).then(() => {
        open.delete(node);
        const persistence = persistenceOf(depths.hearingFrom(1, [...open]));
        if (persistence === "stop" || open.size === 0) end();
        else if (persistence === "briefly" && !over) impatience ??= setTimeout(end, (hurried ? hurriedMs : patienceMs) + performance.now() - began);
      });
    }
  }).finally(() => ((over = true), clearTimeout(stall), clearTimeout(impatience)));
}
