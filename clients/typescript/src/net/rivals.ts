// Retired keys can certify links of their own, and nothing tells a new client which of two chains is the true one.
// So before its first answer it compares what it has learnt with what its other endpoints have, and refuses to choose.
import { Forked, Unanswered } from "../errors.js";
import { equal } from "../format/bytes.js";
import type { Charter } from "../format/genesis.js";
import type { GetLinksResponse } from "../gen/megablock/api/v1/charter_pb.js";
import { sameValidators, type Verifier } from "../verify/verifier.js";
import type { Node } from "./node.js";
import type { Router } from "./router.js";
import { after } from "./timers.js";

/** Asked from here on, a node sends no link, and only names its newest charter. */
const beyondAllLinks = 2 ** 31 - 1;

export class Rivals {
  /** What the client began with, which no link that it has learnt since can have changed. */
  readonly #outset: { charters: Charter[]; nodes: Node[] };
  /** The nodes that have named or shown a charter that does not follow the client's. */
  readonly suspects = new Set<Node>();
  #verdict?: Promise<void>;

  constructor(private readonly verifier: Verifier, private readonly router: Router, private readonly patienceMs: number) {
    this.#outset = { charters: [...verifier.charters], nodes: router.nodes };
    if (router.nodes.length === 1) this.#verdict = Promise.resolve();
    else verifier.setSaving(false); // The next run would trust a fork's links.
  }

  /** Whether a reply names a newest charter that the client has. */
  knows({ nodeHashes }: GetLinksResponse): boolean {
    return this.verifier.charters.some((charter) => equal(charter.hash, nodeHashes.subarray(32)));
  }

  /** Rejects, now and ever after, if an endpoint has a chain that contradicts the links which this run has learnt. */
  check(everyone = false): Promise<void> {
    return this.#verdict ??= this.#compare(everyone).catch((error: unknown) => {
      if (!(error instanceof Forked)) this.#verdict = undefined;
      throw error;
    });
  }

  /** `check` for an answer that may come before any sync, when nothing is known of the other endpoints. */
  async checkIfLearnt(): Promise<void> {
    if (this.verifier.newest !== this.#outset.charters.at(-1)) await this.check(true);
  }

  async #compare(everyone: boolean): Promise<void> {
    const { verifier } = this;
    const kept = verifier.charters.filter((charter, i) => charter === this.#outset.charters[i]).length;
    // A fork's roster may give its own node all the power, so that the others have not been heard.
    everyone ||= verifier.charters.slice(kept).some((charter) => !sameValidators(charter, verifier.charters[kept - 1]));
    const nodes = this.#outset.nodes.filter((node) => everyone || this.suspects.has(node));
    const [chains, over] = [nodes.map(() => verifier.first(kept - 1)), new AbortController()];
    await new Promise<unknown>((resolve) => {
      over.signal.addEventListener("abort", after(this.patienceMs, () => resolve(undefined)));
      // A node that fails is left out, but the links before a false one count.
      void Promise.allSettled(nodes.map((node, i) => this.#fetch(node, chains[i], over.signal))).then(resolve);
    });
    over.abort("the comparison is over");
    if (this.router.closed) throw new Unanswered("the client was closed before it had compared its endpoints' links");
    for (const theirs of chains) {
      const index = verifier.charters.slice(1, theirs.charters.length).findIndex((charter, i) => !equal(charter.hash, theirs.charters[i + 1].hash));
      if (index < 0 || verifier.voids(theirs, index)) continue;
      if (theirs.voids(verifier, index)) throw new Unanswered(`link ${index} is void, and the client has yet to follow the chain that shows so`);
      throw new Forked(index);
    }
    verifier.setSaving(true);
  }

  /** Adds a node's links to a verifier of their own, unless the client has them all. */
  async #fetch(node: Node, theirs: Verifier, signal: AbortSignal): Promise<void> {
    const newest = await node.api.getLinks({ first: beyondAllLinks }, { signal }).catch(() => undefined);
    if (newest && this.knows(newest)) return;
    for (let first = -1; !signal.aborted && first < theirs.charters.length - 1; ) {
      first = theirs.charters.length - 1;
      const { links } = await node.api.getLinks({ first }, { signal });
      links.forEach((link, i) => theirs.addLink(first + i, link));
    }
  }
}
