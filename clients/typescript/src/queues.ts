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

/** An account remembers this many ranges of references. If as many overtake one, that could become stale. */
const ranges = 16;

/** An account's work, numbered as it came. All before the oldest has ended. */
interface Line {
  oldest: number;
  next: number;
  unended: Map<number, () => void>;
}

export class ReferenceTurns {
  readonly #accounts = new Map<string, Line>();

  /** Does some work once the account's oldest that has not ended is fewer than 16 places before it, unless the signal comes first. */
  async take<T>(account: string, signal: AbortSignal, work: () => Promise<T>): Promise<T> {
    signal.throwIfAborted();
    const line: Line = this.#accounts.get(account) ?? { oldest: 0, next: 0, unended: new Map() };
    this.#accounts.set(account, line);
    const place = line.next++;
    try {
      await new Promise<void>((go, leave) => {
        line.unended.set(place, go);
        if (place < line.oldest + ranges) go();
        else signal.addEventListener("abort", () => leave(signal.reason));
      });
      return await work();
    } finally {
      line.unended.delete(place);
      while (line.oldest < line.next && !line.unended.has(line.oldest)) line.unended.get(line.oldest++ + ranges)?.();
      if (line.unended.size === 0) this.#accounts.delete(account);
    }
  }
}
