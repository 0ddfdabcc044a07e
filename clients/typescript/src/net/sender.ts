// Sends signed bytes until they have a receipt, or provably never will.
import { Lapsed, Refused, Unsettled } from "../errors.js";
import { expiryOf, type SignedTransaction } from "../format/transaction.js";
import { Fate_State as State } from "../gen/megablock/api/v1/api_pb.js";
import type { Receipt } from "../verify/verifier.js";
import type { Chain } from "./chain.js";
import type { Fates } from "./fates.js";
import { explain, type Node } from "./node.js";
import { Pace } from "./pace.js";
import { NotYet } from "./router.js";
import { SubmitStream } from "./stream.js";
import { sleep } from "./timers.js";

/** A node waits 30 s for a receipt. */
const waitMs = 40_000;
/** A browser has six connections to a node by HTTP/1.1. Calls that wait for a hung application must leave some for all else. */
const mostWaiting = 3;
const longestPollMs = 2000;

export class Sender {
  readonly #streams = new Map<Node, SubmitStream>();
  /** How many calls wait for a receipt at each node. */
  readonly #waiting = new Map<Node, number>();
  readonly #pace = new Pace();

  constructor(private readonly chain: Chain, private readonly fates: Fates) {}

  async send(transaction: SignedTransaction, timeoutMs: number, signal?: AbortSignal): Promise<Receipt> {
    const { id, bytes } = transaction;
    let unrefused = 0; // attempts through which the transaction may have entered
    let attempts = 0;
    const { height } = this.chain.verifier;
    const { hedgeMs, isOvertaken, settled } = this.#pace.expect(transaction.body.legs.map((leg) => leg.application), Math.max(1000, 4 * this.chain.intervalMs));
    const attempt = async (node: Node, signal: AbortSignal) => {
      const isFirst = attempts++ === 0;
      unrefused++;
      node.probe();
      const receipt = await this.#through(node, transaction, signal).catch((error: unknown) => {
        const failure = explain(error);
        if (!(failure instanceof Refused)) throw failure;
        unrefused--;
        if (failure.code === "EXPIRED" || failure.code === "PRUNED") return undefined;
        // An earlier sending may itself have spent the credit, or replaced the keys.
        throw unrefused > 0 && (failure.code === "UNFUNDED" || failure.code === "UNAUTHORIZED") ? new NotYet(failure.message) : failure;
      });
      if (isFirst && receipt && receipt.ordered > height) settled(); // Bytes that had been sent before settle early, and overtake nobody.
      const fate = receipt ?? (await this.fates.ask(id));
      if (typeof fate === "string" && fate !== "lapsed") throw new NotYet(`its fate is ${fate}`);
      return fate;
    };
    const fate = await this.chain.router.race({ attempt, hedgeMs, isOvertaken, timeoutMs, signal }).catch((error: unknown) => {
      throw new Unsettled(id, bytes, error); // No refusal is signed, and whoever has seen the bytes can still have them ordered.
    });
    if (fate === "lapsed") throw new Lapsed(id);
    return fate;
  }

  async #through(node: Node, transaction: SignedTransaction, signal: AbortSignal): Promise<Receipt | undefined> {
    if (node.connection.duplex) {
      let stream = this.#streams.get(node);
      if (!stream || stream.ended) this.#streams.set(node, (stream = new SubmitStream(this.chain, node)));
      return stream.send(transaction, signal);
    }
    const count = (calls: number) => this.#waiting.set(node, (this.#waiting.get(node) ?? 0) + calls);
    const wait = (this.#waiting.get(node) ?? 0) < mostWaiting;
    count(Number(wait));
    const { fate, certificate } = await node.api.submit({ transaction: transaction.bytes, wait, proof: {} }, { signal, timeoutMs: waitMs }).finally(() => count(-Number(wait)));
    if (fate?.state === State.FINAL) return this.chain.receipt(node, transaction.id, fate.receipt, [certificate]);
    return wait ? undefined : this.#poll(node, transaction.id, signal);
  }

  /** Asks a node for a receipt for as long as a call would have waited. All do so on the same beat, and so share a call. */
  async #poll(node: Node, id: string, signal: AbortSignal): Promise<Receipt | undefined> {
    const [beatMs, end] = [Math.min(this.chain.intervalMs, longestPollMs), performance.now() + waitMs];
    while (performance.now() < end && (await sleep(beatMs - (performance.now() % beatMs), signal))) {
      const fate = await this.fates.ask(id, node);
      if (typeof fate !== "string") return fate;
      if (fate === "withheld") break; // Its receipt comes only to whoever sends its bytes again.
      if (this.chain.verifier.height >= expiryOf(id)) break; // Only all nodes together can tell whether it has lapsed.
    }
  }

  close(): void {
    for (const stream of this.#streams.values()) stream.end(new Error("the client is closed"));
  }
}
