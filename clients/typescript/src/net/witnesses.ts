// Has further nodes confirm what has no proof.
import { isOutOfScope, Refused, Unanswered } from "../errors.js";
import type { Address } from "../format/values.js";
import type { GetAccountResponse } from "../gen/megablock/api/v1/charter_pb.js";
import { type Basis, basisOf, type Hearing, isAtLeast, mayDoWithFewer, persistenceOf } from "./belief.js";
import { callMs, type Chain, patienceMs } from "./chain.js";
import { explain, type Node } from "./node.js";
import type { Router } from "./router.js";

const hedgeMs = 500;

/** For each node that has had its say, the first height from which on it has shown all of a history. That is `Infinity` if it vouches for none. */
export class Depths extends Map<Node, number> {
  constructor(readonly router: Router) {
    super();
  }

  reaching(height: number): Node[] {
    return [...this].filter(([, since]) => since <= height).map(([node]) => node);
  }

  /** Weighs the claim that all has been shown from some height on. */
  hearingFrom(height: number, awaited?: Node[]): Hearing {
    return this.router.hearingOf(this.reaching(height), [...this.keys()], awaited);
  }

  /** The first height from which on that claim has at least some basis. */
  confirmedSince(least: Basis): number | undefined {
    return [...new Set(this.values())].sort((a, b) => a - b).find((height) => height < Infinity && isAtLeast(basisOf(this.hearingFrom(height)), least));
  }
}

/** Asks further nodes for their depths, for as long as that may confirm a history from some height on. It rejects if too few answer. */
export function vouch(depths: Depths, from: () => number, ask: (node: Node) => Promise<number>, signal: AbortSignal): Promise<void> {
  const { router } = depths;
  const avoided = (node: Node) => node.avoidedUntil > performance.now();
  const unasked = router.nodes.filter((node) => !depths.has(node)).sort((a, b) => Number(avoided(a)) - Number(avoided(b)) || a.roundTripMs - b.roundTripMs || 0);
  const open = new Set<Node>();
  let [cause, over]: [unknown, boolean] = [undefined, false];
  let hedging: ReturnType<typeof setInterval> | undefined;
  let impatience: ReturnType<typeof setTimeout> | undefined;
  return new Promise<void>((resolve, reject) => {
    const launch = () => {
      const node = unasked.shift();
      if (!node) return;
      open.add(node);
      ask(node).then((since) => over || depths.set(node, since), (error: unknown) => {
        cause = explain(error);
        if (cause instanceof Refused && router.blamesRequest(cause)) depths.set(node, Infinity);
        else if (!signal.aborted) router.blame(node, cause);
      }).finally(() => (open.delete(node), over || review()));
    };
    const end = () => {
      over = true;
      if (mayDoWithFewer(depths.hearingFrom(from()))) resolve();
      else reject(new Unanswered(`too few validators confirm the answer: ${String(cause)}`, { cause }));
    };
    const review = () => {
      // Those that have failed lately are waited for only if the answer needs them.
      const [left, hasBasis] = [[...open, ...unasked], basisOf(depths.hearingFrom(from())) !== "unconfirmed"];
      const persistence = persistenceOf(depths.hearingFrom(from(), left.filter((node) => !hasBasis || !avoided(node))));
      if (persistence === "stop" || left.length === 0 || signal.aborted) return end();
      if (persistence === "briefly") impatience ??= setTimeout(end, patienceMs);
      while (unasked.length > 0 && !router.includesHonest([...depths.reaching(from()), ...open])) launch();
    };
    hedging = setInterval(launch, hedgeMs);
    review();
  }).finally(() => (clearInterval(hedging), clearTimeout(impatience)));
}

/** Whether an account's encoded row, which is empty if it has none, passes a test. */
export const testRow = (chain: Chain, account: Address, test: (row: Uint8Array) => boolean, signal: AbortSignal): Promise<boolean> =>
  agreeOnAccount(chain, { account }, ({ row }) => test(row), signal).then(({ gist }) => gist);

/**
 * The gist of what nodes say of an account: by the word of over a third of the power, or of all that answer if the endpoints hold too little.
 * With a reference or a key, no later read falls below the heights of their answers.
 */
export function agreeOnAccount<G>(
  chain: Chain, { account, reference, key }: { account: Address; reference?: bigint; key?: Uint8Array }, gistOf: (reply: GetAccountResponse) => G, signal: AbortSignal,
): Promise<{ gist: G; basis: Basis }> {
  const { router, verifier } = chain;
  const [sides, refusals] = [new Map<string, { gist: G; nodes: Node[] }>(), new Map<Node, unknown>()];
  return new Promise((resolve, reject) => void Promise.allSettled(router.nodes.map(async (node) => {
    const reply = await node.api.getAccount({ account: account.hex, reference, idempotencyKey: key, minHeight: BigInt(verifier.height) }, { signal, timeoutMs: callMs })
      .catch((error: unknown) => {
        const failure = explain(error);
        const barred = isOutOfScope(failure) && router.confirmed(failure, refusals.set(node, failure));
        if (barred) reject(barred);
        throw failure;
      });
    if (reference || key) await chain.confirm(node, Number(reply.height));
    const gist = gistOf(reply);
    const side = sides.get(JSON.stringify(gist)) ?? { gist, nodes: [] };
    sides.set(JSON.stringify(gist), side);
    side.nodes.push(node);
    if (router.includesHonest(side.nodes)) resolve({ gist, basis: "third" });
  })).then(() => {
    const [side] = sides.values();
    const basis = basisOf({ ...router.hearingOf(side?.nodes ?? []), opposed: sides.size > 1 });
    if (basis !== "unconfirmed") resolve({ gist: side.gist, basis });
    reject(new Unanswered("too few validators agree on the account's row"));
  }));
}
