// Where a request goes, and when it goes somewhere else too.
import { Forked, reasonOf, Refused, Unanswered, UpgradeNeeded, wellFormed } from "../errors.js";
import { powerOf, type Validator } from "../format/genesis.js";
import { ErrorCode } from "../gen/megablock/api/v1/error_pb.js";
import type { Verifier } from "../verify/verifier.js";
import { type Hearing, isSureOfAThird } from "./belief.js";
import { type Access, type Endpoint, explain, Node } from "./node.js";
import { after } from "./timers.js";

export const avoidMs = 10_000;
/** A node that loses transactions by fits would win its share back between them. So each time it is avoided for longer, up to this. */
const longestAvoidMs = 90_000;
/** Nodes within this of the quickest eighth are as good as those. */
const nearMs = 25;
/** First attempts keep to one node for this long, so that they share a message, and it checks a shared signature once. */
const stickMs = 20;
const firstPauseMs = 25;
const longestPauseMs = 2000;
const longestHedgeMs = 8000;
/** Each request earns a part of a hedge, so that hedges cannot double the load on a network that is slow for all. */
const hedgeEarned = 0.3;
const mostHedgesSaved = 100;

/** Refusals that no honest node would answer otherwise. Every other failure is worth another try. */
const verdicts = new Set([ErrorCode.MALFORMED, ErrorCode.TOO_LARGE, ErrorCode.WRONG_NETWORK, ErrorCode.UNKNOWN_APPLICATION, ErrorCode.BAD_SIGNATURE,
  ErrorCode.QUERY_REJECTED, ErrorCode.UNFUNDED, ErrorCode.UNAUTHORIZED, ErrorCode.OUT_OF_SCOPE]);
/** Refusals that end a request once every node has given them. */
const lacks = new Set([ErrorCode.PRUNED, ErrorCode.NOT_A_MEMBER]);
/** Refusals of a node that is not worth asking for a while. */
const faults = new Set([ErrorCode.CATCHING_UP, ErrorCode.DISSENTING, ErrorCode.INTERNAL, ErrorCode.NOT_A_MEMBER]);

/** An attempt that has no answer yet, through no fault of its node. */
export class NotYet extends Error {
  override name = "NotYet";
}

export interface Limits {
  signal?: AbortSignal;
  timeoutMs?: number;
}

export interface Request<T> extends Limits {
  timeoutMs: number;
  /** How long an attempt may take before another begins beside it. */
  hedgeMs: number;
  /** Whether later requests have passed this one by, so that its first node has probably lost it. */
  isOvertaken?(): boolean;
  attempt(node: Node, signal: AbortSignal): Promise<T>;
}

export class Router {
  readonly #nodes = new Map<string, Node>();
  readonly #cancels = new Set<(reason: unknown) => void>();
  #closed?: Error;
  #hedges = mostHedgesSaved;
  #favourite?: { node: Node; until: number };

  constructor(private readonly verifier: Verifier, private readonly endpoints: Endpoint[] | undefined, private readonly access: Access) {
    wellFormed(this.nodes.length > 0, "there is no endpoint, and the genesis names no validator's API");
  }

  /** The given endpoints, or else those of the validators that are in force or announced. */
  get nodes(): Node[] {
    const { verifier } = this;
    return this.#dial(this.endpoints ?? endpointsOf([...new Set([verifier.charterAt(verifier.height), verifier.newest])].flatMap((charter) => charter.validators)));
  }

  /** Those nodes, and each validator in force that is not among them. */
  get withAllValidators(): Node[] {
    const { nodes, verifier } = this;
    const given = new Set(this.validatorsOf(nodes));
    return [...nodes, ...this.#dial(endpointsOf(verifier.charterAt(verifier.height).validators.filter((v) => !given.has(v))))];
  }

  #dial(endpoints: Endpoint[]): Node[] {
    return [...new Set(endpoints.map((endpoint) => {
      const node = this.#nodes.get(endpoint.url) ?? new Node(endpoint, this.access);
      this.#nodes.set(endpoint.url, node);
      return node;
    }))];
  }

  /** The validators that these nodes speak for, each once. */
  validatorsOf(nodes: Iterable<Node>) {
    const endpoints = [...nodes].map((node) => node.endpoint);
    return this.verifier.charterAt(this.verifier.height).validators
      .filter((v) => endpoints.some(({ url, validator }) => (validator ? validator === v.name : url === v.api)));
  }

  includesHonest(nodes: Iterable<Node>): boolean {
    return this.verifier.includesHonest(this.validatorsOf(nodes));
  }

  /** Whether over a third of the power is sure to answer, since less than a third is faulty. */
  get isOwedAThird(): boolean {
    return this.areOwedAThird(this.nodes);
  }

  areOwedAThird(nodes: Node[]): boolean {
    return isSureOfAThird({ total: this.#totalPower }, powerOf(this.validatorsOf(nodes)));
  }

  get #totalPower(): bigint {
    return powerOf(this.verifier.charterAt(this.verifier.height).validators);
  }

  /** Weighs the nodes that back a claim, and all that have had their say. It takes the others among those for lacking. */
  hearingOf(backing: Node[], heard: Node[] = backing, awaited: Node[] = []): Hearing {
    const [power, isArchive] = [(nodes: Node[]) => powerOf(this.validatorsOf(nodes)), (node: Node) => this.isArchive(node)];
    return {
      total: this.#totalPower, reach: power(this.nodes), heard: power(heard), backing: power(backing), backed: backing.length > 0, archived: backing.some(isArchive),
      lacking: heard.length > backing.length, awaited: awaited.length > 0, archiveAwaited: awaited.some(isArchive),
    };
  }

  /** Whether the client's user has named a node that no known charter has given a validator. */
  isArchive({ endpoint: { url, validator } }: Node): boolean {
    return Boolean(this.endpoints) && !validator && !this.verifier.charters.some((charter) => charter.validators.some((v) => v.api === url));
  }

  /** Whether a refusal is a node's last word on a request. */
  blamesRequest({ detail: { code } }: Refused): boolean {
    return verdicts.has(code) || code === ErrorCode.PRUNED;
  }

  /** Has a node avoided if its failure calls for that. */
  blame(node: Node, failure: unknown): void {
    if (failure instanceof Refused ? faults.has(failure.detail.code) : !(failure instanceof NotYet)) avoid(node, avoidMs);
  }

  /** Leaves out those that are short of CPU, since the quorum may be waiting for them. Liars that alone claim to be well cannot draw the traffic. */
  #sparing(nodes: Node[]): Node[] {
    const now = performance.now();
    const well = nodes.filter((node) => node.busyUntil <= now && node.avoidedUntil <= now);
    return nodes.some((node) => node.busyUntil > now) && this.includesHonest(well) ? well : nodes;
  }

  #first(): Node {
    const now = performance.now();
    if (!this.#favourite || this.#favourite.until < now || this.#favourite.node.avoidedUntil > now) {
      this.#favourite = { node: anyOf(nearest(preferred(this.#sparing(this.nodes)))), until: now + stickMs };
    }
    return this.#favourite.node;
  }

  /** Makes attempts, one node after another and side by side if they are slow, until one succeeds. */
  race<T>({ attempt, hedgeMs, isOvertaken, timeoutMs, signal }: Request<T>): Promise<T> {
    return new Promise((resolve, reject) => {
      const over = new AbortController();
      const busy = new Set<Node>();
      const failures = new Map<Node, unknown>();
      let [failed, hedged] = [0, 0];
      let last: unknown;
      let cancelNext = () => {};

      const end = (settle: () => void) => {
        cancelNext();
        cancelDeadline();
        signal?.removeEventListener("abort", aborted);
        this.#cancels.delete(fail);
        over.abort("the request is over");
        settle();
      };
      const fail = (reason: unknown) => end(() => reject(reason));
      const aborted = () => fail(reasonOf(signal));
      const next = (ms: number, then: () => void) => {
        cancelNext();
        cancelNext = after(ms, then);
      };
      const awaitHedge = () => next(Math.min(hedgeMs * 2 ** hedged, Math.max(hedgeMs, longestHedgeMs)), () => {
        const isFirst = hedged++ === 0;
        // A loss is no guess, and so needs no saved hedge.
        if (isFirst && failed === 0 && isOvertaken?.()) busy.forEach(noteLoss);
        else if (isFirst && this.#hedges < 1) return awaitHedge();
        this.#hedges = Math.max(0, this.#hedges - 1);
        another(isFirst ? nearest : undefined); // All that are near may be faulty.
      });
      const another = (narrow = (nodes: Node[]) => nodes) => {
        const idle = this.nodes.filter((node) => !busy.has(node));
        const untried = idle.filter((node) => !failures.has(node));
        if (idle.length > 0) launch(anyOf(narrow(preferred(this.#sparing(untried.length > 0 ? untried : idle)))));
        else awaitHedge();
      };
      const launch = (node: Node) => {
        busy.add(node);
        awaitHedge();
        attempt(node, over.signal).then((value) => {
          for (const slower of busy) {
            if (slower === node) break;
            avoid(slower, avoidMs);
          }
          end(() => resolve(value));
        }, (error: unknown) => {
          if (over.signal.aborted) return;
          for (let cause = error; cause instanceof Error; cause = cause.cause) {
            if (cause instanceof UpgradeNeeded || cause instanceof Forked) return fail(cause); // That is proven, so no other node can do better.
          }
          const failure = (last = explain(error));
          busy.delete(node);
          failures.set(node, failure);
          this.blame(node, failure);
          const verdict = failure instanceof Refused && this.confirmed(failure, failures);
          if (verdict) return fail(verdict);
          next(pauseMs(failure, failed++, failures.size < this.nodes.length), another);
        });
      };

      const cancelDeadline = after(timeoutMs, () => fail(new Unanswered(`no verified answer within ${timeoutMs} ms${last ? `: ${String(last)}` : ""}`, { cause: last })));
      if (this.#closed ?? signal?.aborted) return fail(this.#closed ?? reasonOf(signal));
      signal?.addEventListener("abort", aborted);
      this.#cancels.add(fail);
      this.#hedges = Math.min(mostHedgesSaved, this.#hedges + hedgeEarned);
      launch(this.#first());
    });
  }

  /** The refusal to pass on, if enough nodes have given its code. They must agree in the words too, or it says that they do not. */
  confirmed(refusal: Refused, failures: Map<Node, unknown>): Refused | undefined {
    const { code, message } = refusal.detail;
    const agreed = (words?: string) => {
      const agreeing = this.nodes.filter((node) => {
        const failure = failures.get(node);
        return failure instanceof Refused && failure.detail.code === code && failure.detail.message === (words ?? failure.detail.message);
      });
      const all = agreeing.length === this.nodes.length;
      return verdicts.has(code) ? all || this.includesHonest(agreeing) : all && lacks.has(code);
    };
    if (agreed(message)) return refusal;
    if (failures.size >= this.nodes.length && agreed()) return new Refused({ ...refusal.detail, message: `too few confirm these words: ${message}` });
  }

  get closed(): boolean {
    return Boolean(this.#closed);
  }

  close(): void {
    this.#closed = new Error("the client is closed");
    for (const cancel of this.#cancels) cancel(this.#closed);
    for (const node of this.#nodes.values()) node.close();
  }
}

const endpointsOf = (validators: Validator[]): Endpoint[] =>
  validators.filter((v) => v.power > 0n && /^https?:/i.test(v.api) && URL.canParse(v.api)).map((v) => ({ url: v.api }));

const anyOf = <T>(list: T[]): T => list[Math.floor(Math.random() * list.length)];

function preferred(nodes: Node[]): Node[] {
  const now = performance.now();
  const good = nodes.filter((node) => node.avoidedUntil <= now);
  return good.length > 0 ? good : nodes;
}

function nearest(nodes: Node[]): Node[] {
  const sorted = [...nodes].sort((a, b) => a.roundTripMs - b.roundTripMs || 0);
  const reach = sorted[sorted.length >> 3].roundTripMs + nearMs;
  return sorted.filter((node) => node.roundTripMs <= reach);
}

function avoid(node: Node, ms: number): void {
  node.avoidedUntil = Math.max(node.avoidedUntil, performance.now() + ms);
}

/** Has a node avoided for three times as long as the last time, unless that is long ago. All that it has lost at once counts once. */
function noteLoss(node: Node): void {
  const [now, { at, forMs }] = [performance.now(), node.lost];
  if (now < at + forMs) return;
  node.lost = { at: now, forMs: now < at + forMs + longestAvoidMs ? Math.min(3 * forMs, longestAvoidMs) : avoidMs };
  avoid(node, node.lost.forMs);
}

/** How long to wait after a failure. What a node asks for is only its word, so it counts for little at first. */
function pauseMs(failure: unknown, earlier: number, anyUntried: boolean): number {
  const detail = failure instanceof Refused ? failure.detail : undefined;
  const backlog = detail?.backlog || detail?.code === ErrorCode.BACKLOG;
  if (anyUntried && !backlog && detail?.code !== ErrorCode.OVERLOADED && !(failure instanceof NotYet)) return 0;
  const pause = firstPauseMs * 2 ** earlier;
  return Math.min(longestPauseMs, Math.max(pause, backlog ? Math.min(detail?.retryAfterMs ?? 0, 10 * pause) : 0));
}
