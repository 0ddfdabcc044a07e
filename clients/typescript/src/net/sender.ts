// Sends signed bytes until they have a receipt, or provably never will.
import { Lapsed, Refused, Unsettled } from "../errors.js";
import type { SignedTransaction } from "../format/transaction.js";
import { Fate_State as State } from "../gen/megablock/api/v1/api_pb.js";
import type { Receipt } from "../verify/verifier.js";
import type { Chain } from "./chain.js";
import type { Fates } from "./fates.js";
import { explain, type Node } from "./node.js";
import { NotYet } from "./router.js";
import { SubmitStream } from "./stream.js";

/** A node waits 30 s for a receipt. */
const waitMs = 40_000;

export class Sender {
  readonly #streams = new Map<Node, SubmitStream>();

  constructor(private readonly chain: Chain, private readonly fates: Fates) {}

  async send(transaction: SignedTransaction, timeoutMs: number, signal?: AbortSignal): Promise<Receipt> {
    const { id, bytes } = transaction;
    let unrefused = 0; // attempts through which the transaction may have entered
    const attempt = async (node: Node, signal: AbortSignal) => {
      unrefused++;
      const receipt = await this.#through(node, transaction, signal).catch((error: unknown) => {
        const failure = explain(error);
        if (!(failure instanceof Refused)) throw failure;
        unrefused--;
        if (failure.code === "EXPIRED" || failure.code === "PRUNED") return undefined;
        // An earlier sending may itself have spent the credit, or replaced the keys.
        throw unrefused > 0 && (failure.code === "UNFUNDED" || failure.code === "UNAUTHORIZED") ? new NotYet(failure.message) : failure;
      });
      const fate = receipt ?? (await this.fates.ask(id));
      if (typeof fate === "string" && fate !== "lapsed") throw new NotYet(`its fate is ${fate}`);
      return fate;
    };
    const hedgeMs = Math.max(1000, 4 * this.chain.intervalMs);
    const fate = await this.chain.router.race({ attempt, hedgeMs, timeoutMs, signal }).catch((error: unknown) => {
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
    const { fate, certificate } = await node.api.submit({ transaction: transaction.bytes, wait: true, proof: {} }, { signal, timeoutMs: waitMs });
    return fate?.state === State.FINAL ? this.chain.receipt(node, transaction.id, fate.receipt, [certificate]) : undefined;
  }

  close(): void {
    for (const stream of this.#streams.values()) stream.end(new Error("the client is closed"));
  }
}
