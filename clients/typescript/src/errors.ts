import { ErrorCode, type Error as Detail } from "./gen/megablock/api/v1/error_pb.js";
import type { Entry } from "./verify/history.js";

/** Bytes or arguments that break the encoding's rules. */
export class Malformed extends Error {
  override name = "Malformed";
}

/** An answer that does not verify. */
export class Forged extends Error {
  override name = "Forged";
}

/** A new client's endpoints show two valid chains of links, and nothing tells it which is the true one. All its later calls fail too. */
export class Forked extends Forged {
  override name = "Forked";

  constructor(link: number) {
    super(`the endpoints show two chains that part at link ${link}, so past validators' keys have forged one: name only endpoints that you trust`);
  }
}

/** A node's refusal. One reaches the caller only once over a third of the power, or every endpoint, has given it. */
export class Refused extends Error {
  override name = "Refused";
  /** One of the API's stable codes, such as `QUERY_REJECTED`. */
  readonly code: string;

  constructor(readonly detail: Detail) {
    super(`${ErrorCode[detail.code]}: ${detail.message}`);
    this.code = ErrorCode[detail.code];
  }
}

/** Whether a request failed because the client's credential may not read that. */
export const isOutOfScope = (error: unknown): error is Refused => error instanceof Refused && error.detail.code === ErrorCode.OUT_OF_SCOPE;

/** For a `catch` that does without what is out of scope. */
export const unlessOutOfScope = (error: unknown): Promise<undefined> => (isOutOfScope(error) ? Promise.resolve(undefined) : Promise.reject(error));

/** No node gave an answer that verifies in time. The cause is the last failure. */
export class Unanswered extends Error {
  override name = "Unanswered";
}

/**
 * The account has forgotten a reference, which can never pay now. Over a third of the power says that it has paid nothing from the height `since` on.
 * If that is 1, or the payment was first sent after it, pay with a new reference.
 */
export class Unpaid extends Unanswered {
  override name = "Unpaid";

  constructor(reference: bigint, readonly since: number) {
    super(`reference ${reference} is forgotten, and has paid nothing since height ${since}: if it was first sent after that, pay with a new one`);
  }
}

/** A transaction with other legs or another memo has applied with the same idempotency key. */
export class OtherPayment extends Error {
  override name = "OtherPayment";

  constructor(readonly id: string) {
    super(`the idempotency key has paid something else, by transaction ${id}`);
  }
}

/** A transaction was not sent, because the same payment has been made with its idempotency key, and the network has forgotten that or is about to. */
export class AlreadyPaid extends Error {
  override name = "AlreadyPaid";

  constructor(readonly entry: Entry) {
    super(`the idempotency key has paid already, by transaction ${entry.receipt.id} with an earlier deadline`);
  }
}

/** A transaction was sent, and may yet settle, even if the cause is a refusal. Send the same bytes again, or ask for its receipt: do not sign anew. */
export class Unsettled extends Error {
  override name = "Unsettled";

  constructor(readonly id: string, readonly bytes: Uint8Array, cause: unknown) {
    super(`transaction ${id} has no receipt yet, and may still settle: ${String(cause)}`, { cause });
  }
}

/** Over a third of the power has signed that no height can order the transaction, so it is safe to sign anew. */
export class Lapsed extends Error {
  override name = "Lapsed";

  constructor(readonly id: string) {
    super(`transaction ${id} expired before any height ordered it`);
  }
}

/** The network has passed a charter with an addition that clients must understand, and this one does not. */
export class UpgradeNeeded extends Error {
  override name = "UpgradeNeeded";

  constructor(reason: string) {
    super(`this program must be upgraded: ${reason}`);
  }
}

/** Why a signal has ended a call. If that is an error of this client, it is another call's verdict, and only its text is kept. */
export function reasonOf(signal?: AbortSignal): unknown {
  const reason: unknown = signal?.reason;
  const isVerdict = [AlreadyPaid, Malformed, Forged, Refused, Unanswered, OtherPayment, Unsettled, Lapsed, UpgradeNeeded].some((verdict) => reason instanceof verdict);
  return isVerdict ? new DOMException(`the call was aborted (${String(reason)})`, "AbortError") : reason;
}

export function wellFormed(condition: unknown, otherwise: string): asserts condition {
  if (!condition) throw new Malformed(otherwise);
}

export function proven(condition: unknown, otherwise: string): asserts condition {
  if (!condition) throw new Forged(otherwise);
}
