// Has further nodes confirm what has no proof.
import { Refused, Unanswered } from "../errors.js";
import type { Address } from "../format/values.js";
import type { GetAccountResponse } from "../gen/megablock/api/v1/charter_pb.js";
import { callMs, type Chain } from "./chain.js";
import { explain, type Node } from "./node.js";
import type { Router } from "./router.js";

const hedgeMs = 500;

/**
 * Asks nodes until those that have answered, with the source, hold over a third of the power, and then resolves with true.
 * It settles for less once it has heard all that it can reach, since some may have pruned what only an archive keeps.
 */
export function vouch(router: Router, source: Node, ask: (node: Node) => Promise<void>, signal: AbortSignal): Promise<boolean> {
  const avoided = (node: Node) => node.avoidedUntil > performance.now();
  const unasked = router.nodes.filter((node) => node !== source).sort((a, b) => Number(avoided(a)) - Number(avoided(b)) || a.roundTripMs - b.roundTripMs || 0);
  const [backing, heard, open] = [[source], [source], new Set<Node>()];
  let cause: unknown;
  let hedging: ReturnType<typeof setInterval> | undefined;
  return new Promise<boolean>((resolve, reject) => {
    const launch = () => {
      const node = unasked.shift();
      if (!node) return;
      open.add(node);
      ask(node).then(() => (backing.push(node), heard.push(node)), (error: unknown) => {
        cause = explain(error);
        if (cause instanceof Refused && cause.code === "PRUNED") heard.push(node);
        else if (!signal.aborted) router.blame(node, cause);
      }).finally(() => (open.delete(node), review()));
    };
    const review = () => {
      const left = [...open, ...unasked];
      if (router.includesHonest(backing)) return resolve(true);
      if (left.every(avoided) && (router.includesHonest(heard) || !router.isOwedAThird)) return resolve(false);
      if (left.length === 0 || signal.aborted) return reject(new Unanswered(`too few validators confirm the answer: ${String(cause)}`, { cause }));
      while (unasked.length > 0 && !router.includesHonest([...backing, ...open])) launch();
    };
    hedging = setInterval(launch, hedgeMs);
    review();
  }).finally(() => clearInterval(hedging));
}

/** Whether an account's encoded row, which is empty if it has none, passes a test. */
export const testRow = (chain: Chain, account: Address, test: (row: Uint8Array) => boolean, signal: AbortSignal): Promise<boolean> =>
  agreeOnAccount(chain, { account }, ({ row }) => test(row), signal);

/**
 * The gist of what nodes say of an account: by the word of over a third of the power, or of all that answer if the endpoints hold too little.
 * With a reference or a key, no later read falls below the heights of their answers.
 */
export function agreeOnAccount<G>(
  chain: Chain, { account, reference, key }: { account: Address; reference?: bigint; key?: Uint8Array }, gistOf: (reply: GetAccountResponse) => G, signal: AbortSignal,
): Promise<G> {
  const { router, verifier } = chain;
  const sides = new Map<string, { gist: G; nodes: Node[] }>();
  return new Promise((resolve, reject) => void Promise.allSettled(router.nodes.map(async (node) => {
    const reply = await node.api.getAccount({ account: account.hex, reference, idempotencyKey: key, minHeight: BigInt(verifier.height) }, { signal, timeoutMs: callMs });
    if (reference || key) await chain.confirm(node, Number(reply.height));
    const gist = gistOf(reply);
    const side = sides.get(JSON.stringify(gist)) ?? { gist, nodes: [] };
    sides.set(JSON.stringify(gist), side);
    side.nodes.push(node);
    if (router.includesHonest(side.nodes)) resolve(gist);
  })).then(() => {
    if (!router.isOwedAThird && sides.size === 1) resolve([...sides.values()][0].gist);
    reject(new Unanswered("too few validators agree on the account's row"));
  }));
}
