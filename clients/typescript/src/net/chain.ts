// Keeps the verifier abreast of the network: its newest height, and its charters.
import { create } from "@bufbuild/protobuf";
import { Forged, proven, Refused, Unanswered } from "../errors.js";
import { empty, equal, hash, tag } from "../format/bytes.js";
import { decodeReceipt } from "../format/results.js";
import type { SignedTransaction } from "../format/transaction.js";
import type { Certificate as Encoded, Receipt as Sent } from "../gen/megablock/api/v1/api_pb.js";
import type { GetLinksResponse } from "../gen/megablock/api/v1/charter_pb.js";
import { ErrorCode, ErrorSchema } from "../gen/megablock/api/v1/error_pb.js";
import { type Certificate, digestOf, verifyCertificate } from "../verify/certificate.js";
import { holderSignedExpiry, verifySignatures } from "../verify/history.js";
import { type Receipt, type Verifier, verifyReceipt } from "../verify/verifier.js";
import { basisOf, mayDoWithFewer } from "./belief.js";
import { explain, type Node } from "./node.js";
import { Past } from "./past.js";
import { Rivals } from "./rivals.js";
import { avoidMs, NotYet, type Router } from "./router.js";

export const callMs = 10_000;
/** How long a sync waits for more answers, if a faulty third could keep it from having enough. */
export const patienceMs = 3000;
const pollIntervals = 8;
const leastPollMs = 1000;
const pollMs = 500;
/** A charter can have megabytes, so a call for links goes on for as long as this much comes in each `callMs`. */
const leastLinkBytes = 64 << 10;

function whileLinksCome<T>(node: Node, call: (signal: AbortSignal) => Promise<T>): Promise<T> {
  const stalled = new AbortController();
  let heard = node.linkBytes;
  const watch = setInterval(() => {
    if (node.linkBytes < heard + leastLinkBytes) stalled.abort(new Unanswered(`the node has sent next to nothing for ${callMs} ms`));
    heard = node.linkBytes;
  }, callMs);
  stalled.signal.addEventListener("abort", () => clearInterval(watch)); // An interceptor need not heed the signal.
  return call(stalled.signal).finally(() => clearInterval(watch));
}

export class Chain {
  // These are by the wall clock, which also runs while a laptop sleeps.
  #syncedAt = -Infinity;
  #polledAt = -Infinity;
  #linksSoughtAt = -Infinity;
  #turn = 0;
  #refreshing?: Promise<unknown>;
  #seeking?: Promise<void>;
  readonly #confirming = new Map<string, Promise<void>>();
  /** The certificates of past validators that have been held against what other nodes show. */
  readonly #passed = new WeakSet<Certificate>();
  /** Those that a proof of their height has shown to be true. */
  readonly #proven = new WeakSet<Certificate>();
  readonly #past = new Past(this);
  readonly #rivals: Rivals;

  constructor(readonly verifier: Verifier, readonly router: Router) {
    this.#rivals = new Rivals(verifier, router, patienceMs);
  }

  get intervalMs(): number {
    return this.verifier.charterAt(this.verifier.height).blockIntervalMs;
  }

  /** Learns a node's newest height, and all charters up to there, unless that is below the least. */
  async follow(node: Node, timeoutMs?: number, least?: number): Promise<void> {
    for (const { verifier } = this; ; ) {
      const [first, newest, began] = [verifier.charters.length - 1, verifier.newest, performance.now()];
      const reply = await whileLinksCome(node, (signal) => node.api.getLinks({ first }, { timeoutMs, signal }));
      node.roundTripMs = performance.now() - began;
      try {
        reply.links.forEach((link, i) => verifier.addLink(first + i, link));
      } catch (error) {
        this.#rivals.suspects.add(node);
        if (!(await this.#reconsider(node, first, reply))) throw error;
      }
      if (reply.links.length === 0 && reply.nodeHashes.length === 64 && !this.#rivals.knows(reply)) this.#rivals.suspects.add(node);
      if (reply.links.length === 0) await this.#reconsider(node, first, reply);
      if (verifier.charters[first] !== newest) continue; // it was void
      if (reply.links.length > 0) continue; // there may be more
      if (reply.height < Math.max(least ?? verifier.height, Math.min(verifier.newest.start, verifier.height))) return; // it has no news
      return verifier.checkComplete(first, verifier.certificate(Number(reply.height), reply.certificate), reply.nodeHashes, reply.head);
    }
  }

  /** Looks into a reply that has added no link, and whose newest charter may not be the client's. Resolves with whether that was void. */
  async #reconsider(node: Node, links: number, { certificate, nodeHashes, head }: GetLinksResponse): Promise<boolean> {
    const { verifier } = this;
    // Only the head itself shows that there is no charter.
    const [{ charters, newest }, plain] = [verifier, nodeHashes.length !== 64];
    if (charters.length !== links + 1 || (plain && head.length <= 65)) return false;
    const named = plain ? 0 : charters.findIndex((charter, i) => i > 0 && equal(charter.hash, nodeHashes.subarray(32)));
    try {
      if (named >= 0 && named < links) verifier.disown(named, certificate, plain ? hash(head) : hash(tag("N"), nodeHashes), () => true);
    } catch {
      // The node may only be behind.
    }
    // The node has a charter that does not follow the client's. Go back to where their links part.
    for (let first = links - 1; named < 0 && first >= 0 && verifier.newest === newest; first--) {
      const reply = await whileLinksCome(node, (signal) => node.api.getLinks({ first }, { signal }));
      try {
        reply.links.forEach((link, i) => verifier.addLink(first + i, link));
        if (reply.links.length > 0) break;
      } catch {
        // They may part earlier.
      }
    }
    return charters[links] !== newest;
  }

  /** Verifies a certificate that a node has sent, which may be of validators that the client has yet to hear of. */
  async certificate(node: Node, height: number, bytes: Uint8Array = empty): Promise<Certificate> {
    const { verifier, router } = this;
    const certificate = await this.signed(node, height, bytes);
    await this.#rivals.checkIfLearnt();
    if (!verifier.isDated(certificate) || this.#passed.has(certificate) || this.#proven.has(certificate)) return certificate;
    if (verifier.charterAt(verifier.height).format < 4) {
      await this.#checkUpheld(certificate);
      return certificate;
    }
    try {
      await this.#past.prove(certificate);
      this.#proven.add(certificate);
    } catch (error) {
      // Only a height from before format 4 is put to a poll.
      if (error instanceof Forged || height >= verifier.firstInTree || (await this.#weigh(certificate, router.nodes)) !== "upheld") throw error;
      this.#passed.add(certificate);
    }
    return certificate;
  }

  /** Before format 4, holds a certificate of past validators against what other nodes show. */
  async #checkUpheld(certificate: Certificate): Promise<void> {
    if (this.router.nodes.length === 1) return;
    const [{ height }, standing] = [certificate, await this.#weigh(certificate, this.router.nodes)];
    proven(standing !== "contradicted", `past validators have certified two megablocks at height ${height}, and too few of today's show this one`);
    if (standing === "unheard") throw new Unanswered(`only past validators certify height ${height}, and too few of today's answer`);
    if (standing === "unshown") {
      const message = `only past validators certify height ${height}, and too few of today's keep it, so ask only a node that you trust`;
      throw new Refused(create(ErrorSchema, { code: ErrorCode.PRUNED, message }));
    }
    this.#passed.add(certificate);
  }

  /** `certificate`, but for its check of what only past validators have signed. */
  async signed(node: Node, height: number, bytes: Uint8Array): Promise<Certificate> {
    try {
      return this.verifier.certificate(height, bytes);
    } catch (error) {
      if (!(error instanceof Forged)) throw error;
      await this.follow(node);
      return this.verifier.certificate(height, bytes);
    }
  }

  async receipt(node: Node, id: string, sent: Sent | undefined, certificates: (Encoded | undefined)[]): Promise<Receipt> {
    proven(sent, "the receipt is missing");
    const claim = decodeReceipt(sent.proof);
    const encoded = certificates.find((c) => c?.height === BigInt(claim.height))?.encoding;
    return verifyReceipt(claim, sent.outputs, id, await this.certificate(node, claim.height, encoded), this.verifier.genesis.window);
  }

  /**
   * Past validators can certify anything at their own heights, and in a history the node chooses both the height and the transaction.
   * So such an entry needs its signatures, unless its height is proven. The fate of a reference also needs today's validators, unless its holder has tied it to its time.
   */
  async checkDated(transaction: SignedTransaction, { certificate }: Receipt, ofReference: boolean, signal: AbortSignal): Promise<void> {
    if (!this.verifier.isDated(certificate) || this.#proven.has(certificate)) return;
    verifySignatures(transaction, this.verifier.genesis.hash);
    if (ofReference && !holderSignedExpiry(transaction.body) && (await this.#weigh(certificate, this.router.withAllValidators, signal)) !== "upheld") {
      throw new Unanswered(`only past validators certify the reference's use by transaction ${transaction.id} at height ${certificate.height}, which too few of today's show: `
        + "if you trust that node, ask it for the receipt");
    }
  }

  /**
   * What nodes say of a certificate: over a third of the power shows it, or else one shows another, or too few answer, or too few keep its height.
   * As with an answer without proof, it is then trusted if the client's user has named an archive that shows it, or too few validators, of which none lacks it.
   */
  #weigh({ height, digest }: Certificate, nodes: Node[], signal?: AbortSignal): Promise<"upheld" | "contradicted" | "trusted" | "unshown" | "unheard"> {
    const { router, verifier } = this;
    const [same, other, heard]: Node[][] = [[], [], []];
    const awaited = new Set(nodes.filter((node) => node.silentUntil <= performance.now())); // One that is avoided for showing another must still be heard.
    const standing = () => {
      if (other.length > 0) return "contradicted";
      const hearing = { ...router.hearingOf(same, heard), backed: true }; // The node that has sent it does.
      if (!mayDoWithFewer(hearing)) return "unheard";
      return basisOf(hearing) === "unconfirmed" ? "unshown" : "trusted";
    };
    return new Promise((resolve) => void Promise.all(nodes.map(async (node) => {
      try {
        const shown = (await node.api.getRoots({ height: BigInt(height), proof: {} }, { timeoutMs: callMs, signal })).certificate?.encoding ?? empty;
        const alike = equal(digestOf(shown), digest);
        proven(alike || verifyCertificate(shown, verifier.genesis.hash, (h) => verifier.charterAt(h)).height === height, "the certificate is of another height");
        (alike ? same : other).push(node);
        heard.push(node);
      } catch (error) {
        const failure = explain(error);
        if (failure instanceof Refused && failure.code === "PRUNED") heard.push(node);
        else if (!signal?.aborted) {
          router.blame(node, failure);
          node.silentUntil = performance.now() + avoidMs;
        }
      }
      awaited.delete(node);
      if (router.includesHonest(same)) resolve("upheld");
      else if (router.includesHonest(other) || (awaited.size === 0 && standing() === "trusted")) resolve(standing());
    })).then(() => resolve(standing())));
  }

  /** Has a node prove that the network has reached the height that it names in a reply without proof. */
  async confirm(node: Node, height: number): Promise<void> {
    if (height <= this.verifier.height) return;
    // A thousand subscriptions may come with one height at once.
    const call = `${height} ${node.endpoint.url}`;
    if (!this.#confirming.has(call)) this.#confirming.set(call, this.#confirm(node, height).finally(() => this.#confirming.delete(call)));
    return this.#confirming.get(call);
  }

  /** Verifies the signatures that a member with a scope gets in place of a proof. */
  async attested(node: Node, message: Uint8Array, { signatures, height }: { signatures: Uint8Array; height: bigint }): Promise<void> {
    if (this.verifier.isAttested(message, signatures)) return;
    await this.confirm(node, Number(height)); // The validators may have changed.
    if (height < this.verifier.charterAt(this.verifier.height).start) throw new NotYet("the node has yet to learn of the newest validators");
    proven(this.verifier.isAttested(message, signatures), "too few validators have attested the answer");
  }

  async #confirm(node: Node, height: number): Promise<void> {
    const reply = await node.api.getRoots({ height: BigInt(height), proof: {} }, { timeoutMs: callMs }).catch((error: unknown) => {
      const failure = explain(error);
      throw failure instanceof Refused && failure.code !== "OVERLOADED" ? new Forged(`the node names height ${height}, and cannot prove it`) : failure;
    });
    await this.certificate(node, height, reply.certificate?.encoding);
  }

  /** Asks every node for its height, until the answers must include an honest validator's. For `thePast`, it will do in the end that they show their links. */
  async sync(thePast = false): Promise<void> {
    const [hasNewest, heardAt] = [await this.#hear(thePast), Date.now()];
    await this.#rivals.check();
    if (hasNewest) this.#syncedAt = this.#polledAt = heardAt;
    this.#linksSoughtAt = heardAt;
  }

  /** Resolves with whether enough nodes have shown their height, and not only their links. */
  #hear(thePast: boolean): Promise<boolean> {
    const { router } = this;
    return new Promise((resolve, reject) => {
      const [asked, answered, failures] = [new Set<Node>(), new Set<Node>(), [] as unknown[]];
      const halted = new Set<Node>(); // They have shown all their links, and know no newest height.
      let timer: ReturnType<typeof setTimeout> | undefined;
      let over = false;
      const suffice = (nodes: Set<Node>) => router.includesHonest(nodes) || (!router.isOwedAThird && nodes.size > 0);
      const done = () => {
        clearTimeout(timer);
        over = true;
        resolve(suffice(answered));
      };
      const review = () => {
        if (over) return;
        for (const node of router.nodes.filter((node) => !asked.has(node))) { // a new charter may bring new ones
          asked.add(node);
          this.follow(node).then(() => answered.add(node), (error: unknown) => {
            const failure = explain(error);
            failures.push(failure);
            if (thePast && failure instanceof Refused && failure.code === "CATCHING_UP") halted.add(node);
            else router.blame(node, failure);
          }).finally(review);
        }
        const [mayDoWithFewer, allHeard] = [suffice(new Set([...answered, ...halted])), answered.size + failures.length === asked.size];
        if (router.includesHonest(answered) || (mayDoWithFewer && allHeard)) return done();
        if (mayDoWithFewer) timer ??= setTimeout(done, patienceMs);
        if (!allHeard) return;
        const cause = failures.find((failure) => failure instanceof Refused) ?? failures[0];
        reject(new Unanswered(`only ${answered.size} of ${asked.size} nodes show their height: ${String(cause)}`, { cause }));
      };
      review();
    });
  }

  /** Whether `refresh` has nothing to do. */
  get fresh(): boolean {
    return !this.#refreshing && this.synced && !this.#pollDue;
  }

  /** Whether it has heard the newest height within half a window. */
  get synced(): boolean {
    return !this.#isStale(this.#syncedAt);
  }

  #isStale(time: number): boolean {
    return Date.now() - time > (this.verifier.genesis.window * this.intervalMs) / 2;
  }

  /** `refresh` for a read of what is final, which needs no chain that goes on. */
  async refreshForThePast(): Promise<void> {
    if (this.synced) return this.refresh();
    if (this.#isStale(this.#linksSoughtAt)) await (this.#seeking ??= this.sync(true).finally(() => (this.#seeking = undefined)));
  }

  get #pollDue(): boolean {
    return Math.abs(Date.now() - this.#polledAt) > Math.max(pollIntervals * this.intervalMs, leastPollMs);
  }

  /** Syncs if the client has not for half a window, and otherwise asks one more node now and then, so that none can keep it in the past. */
  async refresh(): Promise<void> {
    if (!this.synced) {
      this.#refreshing ??= this.sync().finally(() => (this.#refreshing = undefined));
    } else if (this.#pollDue) {
      const { nodes } = this.router;
      const node = nodes[this.#turn++ % nodes.length];
      this.#polledAt = Date.now();
      this.#refreshing ??= this.follow(node, pollMs).catch((error: unknown) => this.router.blame(node, explain(error))).finally(() => (this.#refreshing = undefined));
    }
    await this.#refreshing;
  }
}
