// What transactions cost: see docs/reference/charter.md.
import { equal } from "./bytes.js";
import type { Charter } from "./genesis.js";
import { nodePart, type Outcome, type Place } from "./results.js";
import { type Body, encodeBody, keyLifeOf, type Leg, signingBytesOf } from "./transaction.js";
import { type Address, encodeCall } from "./values.js";

/** The credit that ordering takes for a transaction under a charter. */
export function priceOf({ prices, applications, governors }: Charter, body: Body): bigint {
  const { sender, legs, growth = 0n, times } = body;
  const governs = (account: Address) => governors.some((governor) => equal(governor, account.bytes));
  if (!legs[0].application && (prices.node === 0n || governs(sender) || (!times && governs(legs[0].party?.account ?? sender)))) return 0n;
  let sum = growth * prices.growth;
  for (const { application } of legs) {
    const price = application ? applications.find(({ name }) => name === application)?.legPrice : prices.node;
    if (price === undefined) return 0n;
    sum += price;
  }
  return (BigInt(encodeBody(body).length + signingBytesOf(body)) + keyLifeOf(body)) * prices.byte + BigInt(legs.length) * sum;
}

/** For whom a transaction calls a method of the node, once for each leg. The legs after a vote are the council's. */
function nodeActors({ legs, sender }: Body, method: string): Address[] {
  const calls = ({ call }: Leg, name: string) => equal(call.subarray(0, encodeCall(name).length), encodeCall(name));
  return legs.some((leg) => leg.application || calls(leg, "vote")) ? [] : legs.filter((leg) => calls(leg, method)).map((leg) => leg.party?.account ?? sender);
}

/** What the legs that open rows take, if they apply. */
export const openingsOf = ({ prices }: Charter, body: Body): bigint => BigInt(nodeActors(body, "open").length) * prices.row;

/** The accounts whose reference a transaction uses, or whose keys it replaces. Each that has no row buys one. */
export function rowsNeeded(body: Body): Address[] {
  const accounts = [...(body.reference ? [body.parties[0]?.account ?? body.sender] : []), ...nodeActors(body, "lock")];
  return [...new Map(accounts.map((account) => [account.hex, account])).values()];
}

/** Ordering looks at the reference after it has charged. */
const referenceCodes = ["duplicate", "stale_reference", "untimely", "table_full", "no_credit"];
const isFarReference = (outcome: Outcome) => outcome.status === "rejected" && outcome.code === "unsupported" && outcome.reason.startsWith("the account's next reference ");

/**
 * What was taken for the transaction of a receipt, or undefined if nothing shows whether or at what prices it paid.
 * `findOrdered` gives the height that ordered a bundle which ran. It is called only if the receipt leaves a doubt.
 */
export async function chargeOf(
  charterAt: (height: number) => Charter, window: number, body: Body,
  { part, ordered, outcome }: Place & { outcome: Outcome }, findOrdered: () => Promise<number | undefined>,
): Promise<bigint | undefined> {
  const [price, code] = [priceOf(charterAt(ordered), body), "code" in outcome ? outcome.code : ""];
  if (part !== nodePart) return price;
  if (outcome.status === "refused" && code === "unfunded") return 0n;
  if (!body.legs[0].application) return price > 0n && (code === "unauthorized" || (code === "unsupported" && !isFarReference(outcome))) ? undefined : price;
  const { format, applications } = charterAt(ordered);
  const takesBundles = applications.some(({ name, singlesOnly }) => name === body.legs[0].application && !singlesOnly);
  const bundle = body.legs.length > 1 || (body.times !== undefined && !body.once && format >= 3 && takesBundles);
  let steady = true;
  for (let c = charterAt(ordered); steady && c.start > Math.max(Number(body.expiry) - window + 1, 0); ) {
    c = charterAt(c.start - 1);
    steady = priceOf(c, body) === price;
  }
  if (steady && (price === 0n || outcome.status === "applied" || outcome.status === "expired")) return price;
  const height = bundle && (outcome.status === "applied" || outcome.status === "rejected") && (await findOrdered());
  if (height) return priceOf(charterAt(height), body);
  if (referenceCodes.includes(code) || isFarReference(outcome)) return price;
  return ["expired", "suspended", "backlog"].includes(code) && (bundle || (body.reference && code === "backlog")) ? undefined : 0n;
}
