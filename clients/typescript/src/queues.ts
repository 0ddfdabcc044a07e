// What transactions wait for before they are sent: a shared signature, and room among their account's references.
import type { SignedTransaction } from "./format/transaction.js";
import { type Draft, type Signer, signTogether } from "./signing.js";

/** A longer path would cost the network more bytes than the signatures that it saves. */
const mostShared = 16;
/** Larger drafts are signed alone, so that one which is too large fails alone. */
const mostSharedBytes = 64 << 10;

/** Gives drafts that a key is to sign at the same moment one signature. */
export class SharedSigning {
  readonly #open = new Map<Signer, { drafts: Draft[]; signed: Promise<SignedTransaction[]> }>();

  async sign(key: Signer, draft: Draft): Promise<SignedTransaction> {
    if (draft.signed.length > mostSharedBytes) return (await signTogether(key, [draft]))[0];
    let group = this.#open.get(key);
    if (!group || group.drafts.length === mostShared) {
      const drafts: Draft[] = [];
      group = { drafts, signed: Promise.resolve().then(() => (this.#open.delete(key), signTogether(key, drafts))) };
      this.#open.set(key, group);
    }
    const index = group.drafts.push(draft) - 1;
    return (await group.signed)[index];
  }
}


/** The right to send one reference. All calls with that reference share it, so that a retry never waits for its first try. */
interface Turn {
  reference: bigint;
  begun: PromiseLike<void>;
  begin: () => void;
  /** The calls, and the signings that were given up and may yet be ordered. */
  holders: number;
  /** A receipt has shown that the reference is used. */
  used: boolean;
}

interface Line {
  /** In the order in which they began, from the oldest that has not ended. */
  begun: Turn[];
  /** By falling reference. */
  waiting: Turn[];
  open: Map<bigint, Turn>;
}

/** What some work can say of its reference. */
export interface Holding {
  /** Keeps the turn beyond the work's end, until a promise settles. `isAwaited` says whether others wait for it. */
  keep: (until: (isAwaited: () => boolean) => Promise<unknown>) => void;
  /** Ends the turn for all who hold it. */
  used: () => void;
}

export class ReferenceTurns {
  readonly #accounts = new Map<string, Line>();

  /** It takes the charter format that the network is known to have, which says how many ranges of references a row remembers. */
  constructor(private readonly format: () => number = () => 0) {}

  /** Does some work once the account's oldest turn that has not ended is fewer than so many places before it, unless the signal comes first. Those that wait go lowest first. */
  async take<T>(account: string, reference: bigint, signal: AbortSignal, work: (holding: Holding) => Promise<T>): Promise<T> {
    signal.throwIfAborted();
    const line: Line = this.#accounts.get(account) ?? { begun: [], waiting: [], open: new Map() };
    this.#accounts.set(account, line);
    const turn = line.open.get(reference) ?? enqueue(line, reference);
    const count = (holders: number) => {
      turn.holders += holders;
      this.#advance(account, line, turn);
    };
    count(1);
    try {
      await new Promise<void>((go, leave) => {
        void turn.begun.then(go);
        signal.addEventListener("abort", () => leave(signal.reason));
      });
      return await work({
        keep: (until) => (count(1), void until(() => line.begun[0] === turn && line.waiting.length > 0).catch(() => {}).finally(() => count(-1))),
        used: () => (turn.used = true),
      });
    } finally {
      count(-1);
    }
  }

  #advance(account: string, line: Line, changed: Turn): void {
    const hasEnded = (turn: Turn) => turn.used || turn.holders === 0;
    if (hasEnded(changed) && line.open.get(changed.reference) === changed) line.open.delete(changed.reference);
    while (line.begun.length > 0 && hasEnded(line.begun[0])) line.begun.shift();
    for (let next; line.begun.length < (this.format() >= 4 ? 128 : 16) && (next = line.waiting.pop()); ) {
      if (hasEnded(next)) continue;
      line.begun.push(next);
      next.begin();
    }
    if (line.begun.length === 0 && this.#accounts.get(account) === line) this.#accounts.delete(account);
  }
}

function enqueue(line: Line, reference: bigint): Turn {
  let begin = () => {};
  const begun = new Promise<void>((resolve) => (begin = resolve));
  const turn = { reference, begun, begin, holders: 0, used: false };
  const lower = line.waiting.findIndex((other) => other.reference < reference);
  line.waiting.splice(lower < 0 ? line.waiting.length : lower, 0, turn);
  line.open.set(reference, turn);
  return turn;
}
