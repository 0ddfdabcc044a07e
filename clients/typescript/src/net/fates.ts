// Asks all nodes what has become of transactions, since no one node's word makes it safe to sign anew.
import { proven } from "../errors.js";
import { hex } from "../format/bytes.js";
import { expiryOf } from "../format/transaction.js";
import { Fate_State as State } from "../gen/megablock/api/v1/api_pb.js";
import type { Receipt } from "../verify/verifier.js";
import { callMs, type Chain } from "./chain.js";
import { explain, type Node } from "./node.js";

const mostIds = 256;
const gatherMs = 5;

/** `pending`, `unknown` and `withheld` (it has run, outside the credential's scope) are the word of over a third of the power, or of every endpoint. `undecided` is too few agreeing. */
export type Fate = Receipt | "lapsed" | "pending" | "unknown" | "pruned" | "withheld" | "undecided";

interface Inquiry {
  id: string;
  resolve(fate: Fate): void;
  said: Map<Node, State>;
  /** The node keys that have signed its lapse. */
  lapses: Set<string>;
}

export class Fates {
  readonly #gathered = new Map<Node | undefined, Inquiry[]>();

  constructor(private readonly chain: Chain) {}

  /** Asks all nodes, or only one. */
  ask(id: string, only?: Node): Promise<Fate> {
    return new Promise((resolve) => {
      const gathered = this.#gathered.get(only) ?? [];
      this.#gathered.set(only, gathered);
      if (gathered.push({ id, resolve, said: new Map(), lapses: new Set() }) > 1) return;
      setTimeout(() => {
        while (gathered.length > 0) void this.#askAll(only ? [only] : this.chain.router.nodes, gathered.splice(0, mostIds));
      }, gatherMs);
    });
  }

  async #askAll(nodes: Node[], inquiries: Inquiry[]): Promise<void> {
    const { router } = this.chain;
    await Promise.all(nodes.map((node) => this.#askOne(node, inquiries).catch((error: unknown) => router.blame(node, explain(error)))));
    for (const { resolve, said } of inquiries) resolve(router.nodes.every((node) => said.get(node) === State.PRUNED) ? "pruned" : "undecided");
  }

  async #askOne(node: Node, inquiries: Inquiry[]): Promise<void> {
    const { router, verifier } = this.chain;
    const [ids, floor] = [inquiries.map((inquiry) => inquiry.id), verifier.height];
    const { fates, certificates, lapseSignature } = await node.api.getReceipts({ ids, minHeight: BigInt(floor), proof: {} }, { timeoutMs: callMs });
    proven(fates.length === ids.length && fates.every((fate, i) => fate.id === ids[i]), "the fates are of other transactions");
    const lapsed = new Set(fates.filter((fate) => fate.state === State.UNKNOWN && fate.height >= expiryOf(fate.id)));
    // The signers may have been retired since the height that the client knows.
    for (const fate of lapsed) if (expiryOf(fate.id) > verifier.height) await this.chain.confirm(node, Number(fate.height));
    const validator = router.validatorsOf([node]).at(0);
    const signer = lapsed.size === 0 ? undefined : verifier.lapseSigner([...lapsed].map((fate) => fate.id), lapseSignature, validator?.name);
    proven(lapsed.size === 0 || signer || !validator?.power, "the validator has not signed that the transactions lapsed");

    for (const [i, { id, resolve, said, lapses }] of inquiries.entries()) {
      const { state, receipt, height } = fates[i];
      if (state === State.FINAL) {
        resolve(await this.chain.receipt(node, id, receipt, certificates));
        continue;
      }
      proven(height >= floor || state === State.PRUNED, "a fate is stale");
      if (signer && lapsed.has(fates[i])) lapses.add(hex(signer.nodeKey));
      if (verifier.includesHonest(verifier.charterAt(verifier.height).validators.filter((v) => lapses.size > 0 && lapses.has(hex(v.nodeKey))))) resolve("lapsed");
      const agreeing = [...said.set(node, state).keys()].filter((other) => said.get(other) === state);
      // Once it has expired, the others may yet prove that it has lapsed.
      const enough = agreeing.length === router.nodes.length || (router.includesHonest(agreeing) && !lapsed.has(fates[i]));
      if (enough && state !== State.PRUNED) resolve(state === State.PENDING ? "pending" : state === State.WITHHELD ? "withheld" : "unknown");
    }
  }
}
