// Whom to believe where there is no proof. The Go client has the same rule, and both run client/testdata/belief.txt.

/** Who has said what about one claim. */
export interface Hearing {
  /** These are voting power: of all validators, of those among the endpoints, of those that have had their say, and of those that back the claim. */
  total: bigint;
  reach: bigint;
  heard: bigint;
  backing: bigint;
  /** Some endpoint backs it. */
  backed?: boolean;
  /** A named archive does. */
  archived?: boolean;
  /** Some endpoint has pruned what would tell. */
  lacking?: boolean;
  /** Some endpoint says otherwise. */
  opposed?: boolean;
  /** Some endpoint has yet to have its say. */
  awaited?: boolean;
  /** A named archive has. */
  archiveAwaited?: boolean;
}

/**
 * The grounds for a claim, from the weakest. No caller gets one that is `unconfirmed`. `endpoints` is all that have answered, where they hold too
 * little power to be sure of more. `archive` is one that the user has named. `third` is over a third of the power, which includes an honest validator.
 */
const bases = ["unconfirmed", "endpoints", "archive", "third"] as const;
export type Basis = (typeof bases)[number];

export const isAtLeast = (basis: Basis, least: Basis): boolean => bases.indexOf(basis) >= bases.indexOf(least);

const includesHonest = ({ total }: Hearing, power: bigint) => 3n * power > total;

/** Whether over a third of the power is sure to answer among so much, since less than a third is faulty. */
export const isSureOfAThird = ({ total }: Pick<Hearing, "total">, power: bigint): boolean => 3n * power > 2n * total;

/** Whether a third has been heard, or cannot be counted on. */
export const mayDoWithFewer = (h: Hearing): boolean => includesHonest(h, h.heard) || !isSureOfAThird(h, h.reach);

/** The ground for the claim if no more is heard. */
export function basisOf(h: Hearing): Basis {
  if (includesHonest(h, h.backing)) return "third";
  if (!h.backed || h.opposed || !mayDoWithFewer(h)) return "unconfirmed";
  if (h.archived) return "archive";
  return h.lacking || isSureOfAThird(h, h.reach) ? "unconfirmed" : "endpoints";
}

/** How much longer it is worth asking: only `briefly` if those that are left may be faulty, and never answer. */
export function persistenceOf(h: Hearing): "on" | "briefly" | "stop" {
  if (includesHonest(h, h.backing) || (!h.awaited && mayDoWithFewer(h))) return "stop";
  const mayBeAll = isSureOfAThird(h, h.reach) ? isSureOfAThird(h, h.heard) && !h.archiveAwaited : h.backed || h.lacking || h.opposed;
  return mayBeAll ? "briefly" : "on";
}
