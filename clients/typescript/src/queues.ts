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

/** An account remembers this many ranges of references. With more under way, a late one could become stale. */
const ranges = 16;

export class ReferenceTurns {
  readonly #accounts = new Map<string, { running: number; waiting: (() => void)[] }>();

  async take<T>(account: string, work: () => Promise<T>): Promise<T> {
    const turns = this.#accounts.get(account) ?? { running: 0, waiting: [] };
    this.#accounts.set(account, turns);
    if (turns.running < ranges) turns.running++;
    else await new Promise<void>((go) => turns.waiting.push(go));
    try {
      return await work();
    } finally {
      const next = turns.waiting.shift();
      if (next) next();
      else if (--turns.running === 0) this.#accounts.delete(account);
    }
  }
}
