// Follows many accounts on one stream. Each entry has a proof, and what a stream leaves out has none. So one node streams the entries, and others
// only a digest of each height's. A height is yielded once those whose entries the client has, or whose digest is that of all the entries
// which it has, hold over a third of the power: one of them is honest.
import { Forked, proven, reasonOf, Refused, Unanswered, UpgradeNeeded, wellFormed } from "../errors.js";
import { concat, empty, equal, hash, unhex } from "../format/bytes.js";
import { decodeReceipt } from "../format/results.js";
import { decodeTransaction } from "../format/transaction.js";
import type { Address } from "../format/values.js";
import type { HistoryEntry, WatchResponse } from "../gen/megablock/api/v1/api_pb.js";
import type { Certificate } from "../verify/certificate.js";
import { accountsOf, type Entry, order } from "../verify/history.js";
import { verifyReceipt } from "../verify/verifier.js";
import { basisOf } from "./belief.js";
import type { Chain } from "./chain.js";
import { explain, type Node } from "./node.js";
import type { Limits } from "./router.js";
import { after } from "./timers.js";
import { type Turn, Turns } from "./turns.js";

const maxAccounts = 10_000;
/** By so much may a stream fall behind another before the watch opens more. */
const patienceMs = 500;
/** For so long it leaves a node alone that has failed. */
const restMs = 1000;
/** For so long it waits for a silent node, where a third of the power is not to be had. */
const excuseMs = 3000;

/** All that touched some accounts at one height. Nothing did at the heights between the last activity and this. */
export interface Activity {
  height: number;
  /** In the order of a history, each with those of the watched accounts that it touches. There are often none. */
  entries: (Entry & { accounts: Address[] })[];
  /** Whether over a third of the power says that none is left out. */
  confirmed: boolean;
}

/** What a stream says of a height, and that there was nothing since its last word. */
interface Word {
  height: number;
  entries: Activity["entries"];
  digest: Uint8Array;
}

/** One node's stream. It reads a word only when the watch has used up the one before. */
class Feed {
  word?: Word;
  failure?: { cause: unknown };
  /** It has entries, because its digest was not that of the entries shown. */
  differed = false;
  readonly opened = performance.now();
  readonly #over = new AbortController();
  readonly #words: AsyncGenerator<Word, never>;

  constructor(readonly node: Node, readonly full: boolean, listen: (signal: AbortSignal) => AsyncGenerator<Word, never>, private readonly ring: () => void) {
    this.#words = listen(this.#over.signal);
    this.pull();
  }

  pull(): void {
    this.word = undefined;
    void this.#words.next().then(({ value }) => (this.word = value), (cause: unknown) => (this.failure = { cause })).finally(this.ring);
  }

  close(): void {
    this.#over.abort("the watch needs it no more");
  }
}

const digestOf = (entries: Entry[]) => (entries.length > 0 ? hash(concat(...entries.map(({ receipt }) => unhex(receipt.id, 32)))) : empty);

export class Watch {
  readonly #accounts: Map<string, Address>;
  readonly #encoded: Uint8Array;
  readonly #restingUntil = new Map<Node, number>();
  #feeds: Feed[] = [];
  /** For how long the slowest of the feeds has kept the others waiting, less a block interval for each height. */
  #lagMs = 0;
  #wake = () => {};

  /** `height` is the next to establish. */
  constructor(private readonly chain: Chain, accounts: Address[], private height: number) {
    this.#accounts = new Map(accounts.map((account) => [account.hex, account]));
    wellFormed(Number.isSafeInteger(height) && height > 0 && this.#accounts.size > 0 && this.#accounts.size <= maxAccounts, `a watch needs a height, and from 1 to ${maxAccounts} accounts`);
    this.#encoded = concat(...[...this.#accounts.values()].map((account) => account.bytes));
  }

  /** Establishes one height, or several that are empty. */
  async next({ timeoutMs = Infinity, signal }: Limits): Promise<Activity> {
    const [{ router, intervalMs }, began, failures] = [this.chain, performance.now(), new Map<Node, unknown>()];
    for (let heardAt: number | undefined; ; ) {
      const now = performance.now();
      if (signal?.aborted) throw reasonOf(signal);
      if (router.closed) throw new Error("the client is closed");
      this.#collect(failures, now);
      if (this.#feeds.some((feed) => feed.word)) heardAt ??= now;
      const due = heardAt === undefined ? began + 2 * (intervalMs + patienceMs) : heardAt + intervalMs + patienceMs - this.#lagMs;
      const overdueMs = (feed: Feed) => (feed.word ? -1 : now - Math.max(due, feed.opened + patienceMs));
      const entries = this.#shown();
      const digest = digestOf(entries);
      const backs = ({ word, full }: Feed) => word !== undefined && (full || equal(word.height > this.height ? empty : word.digest, digest));
      this.#staff((feed) => overdueMs(feed) >= 0, backs, now);
      const backing = this.#feeds.filter(backs);
      const basis = basisOf({ ...router.hearingOf(backing.map((feed) => feed.node)), opposed: this.#feeds.some((feed) => !backs(feed) && overdueMs(feed) < excuseMs) });
      // Only a certificate shows that there is such a height.
      if (backing.some((feed) => feed.full) && basis !== "unconfirmed") {
        this.#lagMs = Math.min(Math.max(0, this.#lagMs + now - (heardAt ?? now) - intervalMs), patienceMs);
        return this.#moveOn({ height: entries.length > 0 ? this.height : Math.max(this.height, Math.min(...backing.map(emptyThrough))), entries, confirmed: basis === "third" });
      }
      if (now - began >= timeoutMs) throw new Unanswered(`height ${this.height} was not established within ${timeoutMs} ms`, { cause: [...failures.values()].at(-1) });
      await new Promise<void>((wake) => {
        const cancel = after(patienceMs / 5, wake);
        this.#wake = () => (cancel(), wake());
      });
    }
  }

  close(): void {
    this.#hangUp(() => true);
  }

  #hangUp(test: (feed: Feed) => boolean): void {
    this.#feeds = this.#feeds.filter((feed) => !test(feed) || (feed.close(), false));
  }

  /** Drops the feeds that have failed, and throws if no other can do better. */
  #collect(failures: Map<Node, unknown>, now: number): void {
    const { router } = this.chain;
    for (const feed of this.#feeds) {
      if (feed.word && feed.word.height < this.height) feed.pull();
      if (!feed.failure) continue;
      const failure = explain(feed.failure.cause);
      if (failure instanceof UpgradeNeeded || failure instanceof Forked) throw failure;
      failures.set(feed.node, failure);
      router.blame(feed.node, failure);
      this.#restingUntil.set(feed.node, now + restMs);
      const verdict = failure instanceof Refused && router.confirmed(failure, failures);
      if (verdict) throw verdict;
    }
    this.#hangUp((feed) => feed.failure !== undefined);
  }

  /** All the entries that any feed has shown of the height. */
  #shown(): Activity["entries"] {
    const all = this.#feeds.flatMap(({ word }) => (word?.height === this.height ? word.entries : [])).sort((a, b) => order(a.receipt, b.receipt));
    return all.filter((entry, i) => i === 0 || order(all[i - 1].receipt, entry.receipt) !== 0);
  }

  /** Opens feeds until those that are not late would be enough. */
  #staff(isLate: (feed: Feed) => boolean, backs: (feed: Feed) => boolean, now: number): void {
    const { router } = this.chain;
    const free = router.nodes.filter((node) => (this.#restingUntil.get(node) ?? 0) <= now && !this.#feeds.some((feed) => feed.node === node));
    for (const node of free.sort((a, b) => Number(a.avoidedUntil > now) - Number(b.avoidedUntil > now) || a.roundTripMs - b.roundTripMs || 0)) {
      if (router.includesHonest(this.#feeds.filter((feed) => !isLate(feed)).map((feed) => feed.node))) break;
      this.#feeds.push(this.#dial(node, this.#feeds.length === 0));
    }
    if (this.#feeds.some((feed) => feed.full && !feed.word && !isLate(feed))) return; // Its entries may end all doubt.
    // A witness is asked for its entries if nobody else gives any, or if its digest is of others.
    const sourced = this.#feeds.some((feed) => feed.full && feed.word);
    const witness = this.#feeds.find((feed) => !feed.full && feed.word && (!sourced || !backs(feed)));
    if (!witness) return;
    this.#hangUp((feed) => feed === witness);
    this.#feeds.push(Object.assign(this.#dial(witness.node, true), { differed: sourced }));
  }

  /** Goes past an activity, and closes the feeds that have turned out to be spare. */
  #moveOn(activity: Activity): Activity {
    let sources = 0;
    this.#hangUp(({ word, full, differed }) => (word ? full && !differed && ++sources > 1 : activity.confirmed));
    this.height = activity.height + 1;
    return activity;
  }

  #dial(node: Node, full: boolean): Feed {
    return new Feed(node, full, (signal) => this.#listen(node, full, this.height, signal), () => this.#wake());
  }

  async *#listen(node: Node, full: boolean, least: number, signal: AbortSignal): AsyncGenerator<Word, never> {
    for (const turns = node.connection.turns ?? new Turns(); ; ) {
      const turn = await turns.take(signal);
      try {
        for await (const word of this.#listenOnce(node, full, least, turn)) yield ((least = word.height + 1), word);
      } catch (error) {
        if (!turn.signal.aborted) throw error;
      } finally {
        turn.end();
      }
    }
  }

  async *#listenOnce(node: Node, full: boolean, least: number, turn: Turn): AsyncGenerator<Word, never> {
    const { signal } = turn;
    let begun: (Word & { certificate: Certificate }) | undefined; // the height whose entries are coming
    const responses: AsyncIterable<WatchResponse> = node.waiting.watch({ accounts: this.#encoded, fromHeight: BigInt(least), digests: !full }, { signal });
    for await (const { entries, more, certificate, digest, ...response } of responses) {
      turn.hear(false);
      const height = begun?.height ?? Number(response.height);
      proven(Number.isSafeInteger(height) && height >= least, "a watch goes back");
      if (full) {
        begun ??= { height, entries: [], digest: empty, certificate: await this.chain.certificate(node, height, certificate) };
        for (const sent of entries) begun.entries.push(await this.#entry(sent, begun.certificate, begun.entries.at(-1), signal));
        if (more) continue;
      }
      turn.hear(true);
      yield begun ?? { height, entries: [], digest };
      [begun, least] = [undefined, height + 1];
    }
    throw new Unanswered("the node has ended the watch");
  }

  async #entry({ transaction: bytes, receipt: sent }: HistoryEntry, certificate: Certificate, before: Entry | undefined, signal: AbortSignal): Promise<Activity["entries"][0]> {
    proven(sent, "the receipt is missing");
    const transaction = decodeTransaction(bytes);
    const receipt = verifyReceipt(decodeReceipt(sent.proof), sent.outputs, transaction.id, certificate, this.chain.verifier.genesis.window);
    await this.chain.checkDated(transaction, receipt, false, signal);
    const entry = { transaction: transaction.body, receipt };
    const accounts = [...new Set(accountsOf(entry).flatMap((account) => this.#accounts.get(account.hex) ?? []))];
    proven(accounts.length > 0 && (!before || order(before.receipt, receipt) < 0), "an entry is out of order, or touches none of the watched accounts");
    return { ...entry, accounts };
  }
}

/** The last height up to which a feed has said that there was nothing. */
const emptyThrough = ({ word }: Feed): number => (word ? word.height - Number(word.entries.length + word.digest.length > 0) : 0);
