// The submit stream, which carries thousands of transactions a second where a call for each would not.
import { proven, Refused } from "../errors.js";
import { empty, hex } from "../format/bytes.js";
import { decodeReceipt, hasOutputs } from "../format/results.js";
import type { SignedTransaction } from "../format/transaction.js";
import type { Settlement, SubmitStreamResponse } from "../gen/megablock/api/v1/api_pb.js";
import type { Certificate } from "../verify/certificate.js";
import { type Receipt, verifyReceipt } from "../verify/verifier.js";
import type { Chain } from "./chain.js";
import type { Node } from "./node.js";

// A message may have 512 KiB and 4,096 transactions. It is closed after the one that passes this, which has up to 128 KiB.
const messageBytes = 256 << 10;
const certificateBytes = 256 << 10;
const idleMs = 1000;

interface Waiter {
  transaction: SignedTransaction;
  /** With nothing, if the node says that no receipt will come from it. */
  resolve(receipt?: Receipt): void;
  reject(error: unknown): void;
}

export class SubmitStream {
  readonly #over = new AbortController();
  readonly #unsent = new Set<Waiter>();
  readonly #unanswered = new Map<bigint, Waiter>();
  readonly #waiting = new Map<string, Set<Waiter>>();
  readonly #certificates = new Map<number, Uint8Array>();
  #ordinal = 0n;
  #wake = () => {};
  #idle?: ReturnType<typeof setTimeout>;

  constructor(private readonly chain: Chain, private readonly node: Node) {
    this.#receive().then(() => this.end(new Error("the node ended the stream")), (error: unknown) => this.end(error));
  }

  get ended(): boolean {
    return this.#over.signal.aborted;
  }

  send(transaction: SignedTransaction, signal: AbortSignal): Promise<Receipt | undefined> {
    clearTimeout(this.#idle);
    return new Promise((resolve, reject) => {
      const waiter = { transaction, resolve, reject };
      const waiters = this.#waiting.get(transaction.id) ?? new Set();
      this.#waiting.set(transaction.id, waiters.add(waiter));
      this.#unsent.add(waiter);
      this.#wake();
      signal.addEventListener("abort", () => this.#forget(waiter));
    });
  }

  end(error: unknown): void {
    clearTimeout(this.#idle);
    this.#over.abort("the stream has ended");
    this.#wake();
    for (const waiters of this.#waiting.values()) for (const waiter of waiters) waiter.reject(error);
  }

  #forget(waiter: Waiter): void {
    const waiters = this.#waiting.get(waiter.transaction.id);
    this.#unsent.delete(waiter);
    if (waiters?.delete(waiter) && waiters.size === 0) this.#waiting.delete(waiter.transaction.id);
    if (this.#waiting.size > 0 || this.ended) return;
    clearTimeout(this.#idle);
    this.#idle = setTimeout(() => this.end(undefined), idleMs);
  }

  async *#messages(): AsyncIterable<{ transactions: Uint8Array[] }> {
    while (!this.ended) {
      if (this.#unsent.size === 0) await new Promise<void>((wake) => (this.#wake = wake));
      await new Promise((gathered) => setTimeout(gathered));
      const transactions = [];
      let bytes = 0;
      for (const waiter of this.#unsent) {
        if (bytes > messageBytes) break;
        this.#unsent.delete(waiter);
        this.#unanswered.set(this.#ordinal++, waiter);
        transactions.push(waiter.transaction.bytes);
        bytes += waiter.transaction.bytes.length;
      }
      if (transactions.length > 0) yield { transactions };
    }
  }

  async #receive(): Promise<void> {
    for await (const reply of this.node.api.submitStream(this.#messages(), { signal: this.#over.signal })) {
      this.#answer(reply);
      for (const settlement of reply.settlements) await this.#settle(settlement);
      for (const id of [...reply.lapsed, ...reply.pruned]) this.#waiting.get(hex(id))?.forEach((waiter) => waiter.resolve());
    }
  }

  #answer({ refusals, answered }: SubmitStreamResponse): void {
    proven(answered <= this.#ordinal, "the node answers transactions that it was not sent");
    for (const { error, ordinals } of refusals) {
      proven(error && ordinals.every((ordinal) => ordinal < this.#ordinal), "a refusal has no error, or is of a transaction that was not sent");
      const refused = new Refused(error);
      for (const ordinal of ordinals) this.#unanswered.get(ordinal)?.reject(refused);
    }
    for (const ordinal of this.#unanswered.keys()) {
      if (ordinal >= answered) break;
      this.#unanswered.delete(ordinal);
    }
  }

  async #settle(settlement: Settlement): Promise<void> {
    const height = Number(settlement.height);
    proven(settlement.certificate.length <= certificateBytes, "a certificate is too large");
    if (settlement.certificate.length > 0) this.#certificates.set(height % 256, Uint8Array.from(settlement.certificate));
    let withOutputs = 0;
    let certificate: Certificate | undefined;
    for (const bytes of settlement.receipts) {
      const claim = decodeReceipt(bytes);
      const outputs = hasOutputs(claim) ? (settlement.outputs[withOutputs++] ?? empty) : empty;
      if (!this.#waiting.has(claim.id)) continue; // so a node cannot keep the client busy with certificates that it does not need
      certificate ??= await this.chain.certificate(this.node, height, this.#certificates.get(height % 256));
      const receipt = verifyReceipt(claim, outputs, claim.id, certificate, this.chain.verifier.genesis.window);
      this.#waiting.get(claim.id)?.forEach((waiter) => waiter.resolve(receipt));
    }
  }
}
