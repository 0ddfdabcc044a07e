// What an application computes has no proof, and changes from height to height. So over a third of the power must say the same of one height.
import { Refused, Unanswered } from "../errors.js";
import { equal } from "../format/bytes.js";
import { basisOf, mayDoWithFewer } from "./belief.js";
import { patienceMs } from "./chain.js";
import { explain, type Node } from "./node.js";
import type { Router } from "./router.js";

export interface Hearsay {
  height: number;
  value: Uint8Array;
}

export interface Verdict extends Hearsay {
  /** Whether those that said it hold over a third of the power. */
  confirmed: boolean;
}

/** A node waits this long for a height. */
const heightWaitMs = 1000;

/** How many heights ahead each further poll asks. Nodes at different distances always show different heights, unless each waits for the same. */
export const leads = (intervalMs: number): number[] => [0, 1, 2, 4, 8, 16, 32].filter((lead) => lead === 0 || lead * intervalMs <= heightWaitMs);

/** What nodes have said to one question. */
class Tally {
  readonly #sides: { said: Hearsay; nodes: Node[] }[] = [];
  readonly #refusals = new Map<Node, Refused>();

  /** `exact` is whether the caller has chosen the height. */
  constructor(private readonly router: Router, private readonly exact: boolean) {}

  get heard(): Node[] {
    return [...this.#sides.flatMap((side) => side.nodes), ...this.#refusals.keys()];
  }

  /** Returns the answer or the refusal, once that is certain. */
  add(node: Node, said: Hearsay | Refused): Verdict | Refused | undefined {
    if (said instanceof Refused) return this.router.confirmed(said, this.#refusals.set(node, said));
    const side = this.#sides.find((side) => side.said.height === said.height && equal(side.said.value, said.value)) ?? { said, nodes: [] };
    if (side.nodes.push(node) === 1) this.#sides.push(side);
    return this.router.includesHonest(side.nodes) ? { ...said, confirmed: true } : undefined;
  }

  /** What stands if no more is heard. Less than a third will do if the endpoints cannot promise one, or for a height that only a named archive keeps. */
  close(): Verdict | Refused | undefined {
    const [{ router }, [side, rival], refusals] = [this, this.#sides, [...this.#refusals.values()]];
    if (!side || rival || refusals.some((refusal) => refusal.code !== "PRUNED")) return;
    const hearing = router.hearingOf(side.nodes, this.heard);
    if (hearing.lacking && (!this.exact || !mayDoWithFewer(hearing))) return;
    if (basisOf(hearing) !== "unconfirmed") return { ...side.said, confirmed: false };
    if (!hearing.lacking) return;
    const { detail } = refusals[0];
    return new Refused({ ...detail, message: `too few validators keep the height to confirm the answer, so ask only a node that you trust: ${detail.message}` });
  }
}

/** Asks each node once, unless it has given the first answer. It rejects if that decides nothing. */
export function poll(router: Router, exact: boolean, first: [Node, Hearsay] | undefined, ask: (node: Node) => Promise<Hearsay>, signal: AbortSignal): Promise<Verdict | Refused> {
  const [tally, open] = [new Tally(router, exact), new Set(router.nodes.filter((node) => node !== first?.[0]))];
  let timer: ReturnType<typeof setTimeout> | undefined;
  let cause: unknown;
  return new Promise<Verdict | Refused>((resolve, reject) => {
    const end = (verdict = tally.close()) =>
      verdict ? resolve(verdict) : reject(new Unanswered(`too few validators give the same answer${cause ? `: ${String(cause)}` : ""}`, { cause }));
    const hear = (node: Node, said?: Hearsay | Refused) => {
      open.delete(node);
      const [verdict, { heard }] = [said && tally.add(node, said), tally];
      const mayEnd = heard.length > 0 && (!router.isOwedAThird || (exact && router.includesHonest(heard)));
      // Beyond two thirds, the rest may be faulty and never answer.
      const over = verdict ?? (open.size === 0 || (!exact && router.areOwedAThird(heard)) || (mayEnd && [...open].every((node) => node.avoidedUntil > performance.now())));
      if (over) end(verdict);
      else if (heard.length > 0 && !router.isOwedAThird) timer ??= setTimeout(end, patienceMs);
      return over;
    };
    if (first && hear(...first)) return;
    for (const node of open) {
      ask(node).then((said) => hear(node, said), (error: unknown) => {
        cause = explain(error);
        if (!signal.aborted) router.blame(node, cause);
        hear(node, cause instanceof Refused && router.blamesRequest(cause) ? cause : undefined);
      });
    }
  }).finally(() => clearTimeout(timer));
}
