import { shelf } from "#platform";
import { AlreadyPaid, Lapsed, OtherPayment, proven, reasonOf, Refused, Unanswered, unlessOutOfScope, Unpaid, Unsettled, wellFormed } from "./errors.js";
import { concat, empty, equal, hash, hex, unhex, utf8 } from "./format/bytes.js";
import type { Charter, Genesis } from "./format/genesis.js";
import { chargeOf, openingsOf, priceOf, rowsNeeded } from "./format/price.js";
import { decodeOutputs, encodeAttestation, nodePart, type Outcome, type Output } from "./format/results.js";
import { type Account, decodeRow, hasUsed } from "./format/row.js";
import { assemble, type Body, decodeTransaction, doTheSame, encodeBody, expiryOf, type Leg, leg, maxKeyBytes, maxLegs, memoBytes, type SignedTransaction } from "./format/transaction.js";
import type { Address } from "./format/values.js";
import { Outcome_Status, Step_Kind } from "./gen/megablock/api/v1/api_pb.js";
import { isAtLeast } from "./net/belief.js";
import { callMs, Chain } from "./net/chain.js";
import { type Fate, Fates } from "./net/fates.js";
import { completePage, type Page, type Paging, readPage } from "./net/histories.js";
import { type Access, type Endpoint, explain, type Node } from "./net/node.js";
import { findForgotten, findPayment, hasApplied, type Payment } from "./net/payments.js";
import { type Hearsay, leads, poll } from "./net/poll.js";
import { revoke } from "./net/revoke.js";
import { type Limits, NotYet, Router } from "./net/router.js";
import { findNewest, findUse } from "./net/search.js";
import { Sender } from "./net/sender.js";
import { after, idle, sleep } from "./net/timers.js";
import { type Activity, Watch } from "./net/watch.js";
import { agreeOnAccount, testRow } from "./net/witnesses.js";
import { ReferenceTurns, SharedSigning } from "./queues.js";
import type { Query, Row, Schema } from "./schema.js";
import { bodyFor, draft, type Once, type Proposal, type Signer, signTogether, type Transaction } from "./signing.js";
import type { Certificate } from "./verify/certificate.js";
import { belongs, type Entry, hasReference, isLegsRejection, placeOf, type Subject } from "./verify/history.js";
import { type Megablock, Pages, verifyOrdered } from "./verify/megablock.js";
import { verifyRow } from "./verify/row.js";
import { verifyRead } from "./verify/state.js";
import { type Receipt, Verifier } from "./verify/verifier.js";

/** One node's account of a transaction. A step's `kind` is `received`, `admitted`, `slow_height`, `ordered` or `settled`, and its time is in Unix milliseconds. */
export interface Timeline {
  validator: string;
  steps: { kind: string; timeMs: number; height: number; text: string }[];
}

/** A purse has room for so many obligations. */
const maxOrders = 8;
const readMs = 20_000;
const readHedgeMs = 500;
/** A megablock may be slow because it is large. */
const megablockMs = 120_000;
const megablockHedgeMs = 5000;
const submitMs = 180_000;
const mostSignings = 20;
const searchedPages = 10;
const mostKeys = 256;
/** How long an order waits for an application to answer, once its issuer's has. */
const heedPatienceMs = 10_000;
const mostKeyBytes = 16 << 10;
/** A node waits this long for a history's next entry. */
const historyWaitMs = 2000;
/** So many block intervals lie between two looks at a transaction that its caller has given up. */
const watchHeights = 4;

export interface Config extends Access {
  genesis: Genesis;
  /** The nodes to use. By default they are the validators, and change as those do. */
  endpoints?: Endpoint[];
}

export interface ReadOptions extends Limits {
  /** Reads at exactly this height, in place of the newest. */
  height?: number;
  /** Never reads below this height, such as that of another client's receipt. */
  minHeight?: number;
}

/** Who revokes a proposal. */
export interface Revoking {
  key: Signer;
  cosigners?: Signer[];
  revocation?: Proposal;
}

interface SignOptions extends Limits {
  /** How many heights its signers are expected to take, by which its expiry is put off. */
  lead?: number;
}

export interface SubmitOptions extends Limits {
  /** Is awaited before each signed transaction is sent. Store its bytes, and after a crash `send` them again. */
  onSigned?: (transaction: SignedTransaction) => unknown;
}

export type HistoryOptions = Limits & Paging;

type Asking<T> = (node: Node, heights: { height: bigint; minHeight: bigint }, signal: AbortSignal) => Promise<T>;

/** Returns what is left of some limits at each later moment. */
function limitsFrom({ timeoutMs = readMs, signal }: Limits): () => Limits {
  const deadline = performance.now() + timeoutMs;
  return () => ({ signal, timeoutMs: Math.max(1, Math.ceil(deadline - performance.now())) });
}

const notSentWithin = (timeoutMs: number) => new Unanswered(`the transaction was not sent within ${timeoutMs} ms`);

/** A client of one network. It believes the genesis, and what it can verify from there. */
export class Client {
  readonly genesis: Genesis;
  readonly #verifier: Verifier;
  readonly #chain: Chain;
  readonly #fates: Fates;
  readonly #sender: Sender;
  readonly #signing = new SharedSigning();
  readonly #references = new ReferenceTurns(() => this.#verifier.charterAt(this.height).format);
  readonly #life = new AbortController();

  constructor({ genesis, endpoints, ...access }: Config) {
    this.genesis = genesis;
    this.#verifier = new Verifier(genesis, shelf);
    this.#chain = new Chain(this.#verifier, new Router(this.#verifier, endpoints, access));
    this.#fates = new Fates(this.#chain);
    this.#sender = new Sender(this.#chain, this.#fates);
  }

  /** The highest height that the client has verified. No read of the newest state is older. */
  get height(): number {
    return this.#verifier.height;
  }

  /** The charter in force at that height, or the genesis. */
  get charter(): Charter {
    return this.#verifier.charterAt(this.height);
  }

  /** Learns the newest height from over a third of the power. Later reads show all that an honest one of them had by then. */
  async sync(limits: Limits = {}): Promise<number> {
    await this.#persist(() => this.#chain.sync(), limits);
    return this.height;
  }

  /** Signs a transaction that expires in half a window, and sends nothing. */
  async sign(transaction: Transaction, { lead = 0, ...limits }: SignOptions = {}): Promise<SignedTransaction> {
    await this.#refresh(limits);
    for (const { application } of ("proposal" in transaction ? transaction.proposal.body : transaction).legs) if (application) await this.#part(application, limits);
    const unsigned = await draft(transaction, this.genesis.hash, BigInt(this.height + lead + Math.ceil(this.genesis.window / 2)), undefined, this.#verifier.time);
    await this.#checkTimes(unsigned.body, limits);
    const adopted = this.charter !== this.genesis; // a shared signature needs a charter
    return adopted ? this.#signing.sign(transaction.key, unsigned) : (await signTogether(transaction.key, [unsigned]))[0];
  }

  /** Refuses one leg with times unless it would wait as a bundle, since a single in its application's queue runs however long that hangs. */
  async #checkTimes({ times, once, legs, keys }: Body, limits: Limits): Promise<void> {
    const [{ application }] = legs;
    if (keys) await this.#needFormat(4, "this network takes only keys of Ed25519 until its council passes format 4", limits);
    if (keys?.some((key) => key.kind === "bound-passkey")) await this.#needFormat(5, "this network takes no passkeys that are bound to an origin until its council passes format 5", limits);
    if (once) return this.#needFormat(4, "this network takes no idempotency keys until its council passes format 4: use a reference", limits);
    if (!times || legs.length > 1 || !application) return;
    const part = await this.#part(application, limits);
    wellFormed(!this.#verifier.newest.applications[part].singlesOnly, `${application} cannot undo work, and so cannot keep a notAfter: give it an idempotency key, or no times`);
    await this.#needFormat(3, "one leg cannot be held to its notAfter until the council raises the format: send it without times", limits);
  }

  async #checkUnpaid(body: Body, limits: Limits): Promise<void> {
    const entry = body.once && (await this.#persist((signal) => findForgotten(this.#chain, body, signal), limits));
    if (entry) throw new AlreadyPaid(entry);
  }

  async #needFormat(format: number, otherwise: string, limits: Limits): Promise<void> {
    if (this.charter.format >= format) return;
    await this.sync(limits); // It may have risen.
    await this.#learnCharters(limits, this.height);
    wellFormed(this.#verifier.charterAt(this.height + 1).format >= format, otherwise);
  }

  /**
   * The credit that a transaction costs by the proven charter. It signs nothing.
   * It includes the rows that legs open, and by the word of over a third of the power, those that a first reference or change of keys buys.
   */
  async price(transaction: Transaction, limits: Limits = {}): Promise<bigint> {
    await this.#refresh(limits);
    const { height } = this;
    await this.#learnCharters(limits, height);
    const [charter, body] = [this.#verifier.charterAt(height + 1), bodyFor(transaction, this.genesis.hash, 1n, 0n, this.#verifier.time)];
    return priceOf(charter, body) + openingsOf(charter, body) + charter.prices.row * await this.#countRowless(rowsNeeded(body), limits);
  }

  /** What a transaction would do on the newest state, by one node's word. It signs nothing, so that node cannot send it. */
  async dryRun(transaction: Transaction, limits: Limits = {}): Promise<{ outcome: Outcome; outputs: Output[] }> {
    const body = bodyFor(transaction, this.genesis.hash, 1n);
    const signature = new Uint8Array(64);
    const seals = body.parties.flatMap(({ policy }) => Array.from({ length: policy.threshold }, (_, key) => ({ key, path: [], signature })));
    const { bytes } = assemble(body, encodeBody(body), seals, [], signature);
    return this.#ask(limits, readHedgeMs, async (node, signal) => {
      const reply = await node.api.dryRun({ transaction: bytes, minHeight: BigInt(this.height) }, { signal, timeoutMs: callMs });
      const { status = 0, leg = 0, code = "", reason = "" } = reply.outcome ?? {};
      return {
        outcome: status === Outcome_Status.APPLIED ? { status: "applied" } : { status: "rejected", leg, code, reason },
        outputs: reply.legs.map(({ output }) => (output.length > 0 ? decodeOutputs(concat(Uint8Array.of(1), output))[0] : { values: [], events: [] })),
      };
    });
  }

  /** An account's row with its keys, credit and references, or undefined if it has none. Either is proven, which takes charter format 4. */
  async account(account: Address, options: Omit<ReadOptions, "height"> = {}): Promise<{ row: Account | undefined; certificate: Certificate }> {
    await this.#refresh(options);
    await this.#needFormat(4, "this network proves no rows until its council passes format 4", options);
    const minHeight = Math.max(options.minHeight ?? 0, this.#verifier.charters.find(({ format }) => format >= 4)?.start ?? 0);
    return this.#at({ ...options, height: 0, minHeight }, async (node, { minHeight }, signal) => {
      const reply = await node.api.getAccount({ account: account.hex, minHeight, prove: true }, { signal });
      const certificate = await this.#chain.certificate(node, Number(reply.height), reply.certificate);
      const { attestation } = reply;
      if (attestation) await this.#chain.attested(node, encodeAttestation(this.genesis.hash, true, certificate.node.state, [[account.bytes, attestation.row]]), attestation);
      const row = attestation ? attestation.row : verifyRow(reply.proof, account, certificate.node.state);
      return { row: row?.length ? decodeRow(row) : undefined, certificate, height: certificate.height };
    });
  }

  async #countRowless(accounts: Address[], limits: Limits): Promise<bigint> {
    const rows = await Promise.all(accounts.map((account) => this.#persist((signal) => testRow(this.#chain, account, (row) => row.length > 0, signal), limits)));
    return BigInt(rows.filter((has) => !has).length);
  }

  /**
   * The credit that its sender or the public paid for the transaction of a receipt, or undefined if the receipt does not show that.
   * Before charter format 3 it leaves out the row that a first reference or lock has bought: see `showsRows`.
   */
  async charge(receipt: Receipt, transaction: Transaction | Body, limits: Limits = {}): Promise<bigint | undefined> {
    await this.#learnCharters(limits, receipt.height);
    if ("once" in transaction && transaction.once && !("sender" in transaction)) return undefined; // Its key was priced from the time of its signing.
    const body = "sender" in transaction ? transaction : bodyFor(transaction, this.genesis.hash, BigInt(expiryOf(receipt.id)));
    const price = await chargeOf((height) => this.#verifier.charterAt(height), this.genesis.window, body, receipt, () => this.#findOrdered(receipt, limits));
    const openings = receipt.outcome.status === "applied" ? openingsOf(this.#verifier.charterAt(receipt.ordered), body) : 0n;
    return price === undefined ? undefined : price + openings + (receipt.marks?.rowCharge ?? 0n);
  }

  /** The height that ordered the bundle of a receipt, if it ran. */
  #findOrdered(receipt: Receipt, limits: Limits): Promise<number | undefined> {
    return this.#ask(limits, megablockHedgeMs, async (node, signal) => {
      const { megablock } = await node.bulk.getMegablock({ height: BigInt(receipt.height), paged: true, firstPart: receipt.certificate.applications.length }, { signal });
      return verifyOrdered(receipt, megablock?.transcript ?? empty, megablock?.parts.at(0)?.results ?? empty, signal);
    });
  }

  /** Whether `charge`, once it has resolved, includes every row that the transaction may have bought. */
  showsRows({ id, ordered, marks }: Receipt, body: Body): boolean {
    // A bundle's receipt names the height that settled it. None buys a row before the first charter.
    const earliest = Math.max(expiryOf(id) - this.genesis.window + 1, this.#verifier.charters.at(1)?.start ?? 0);
    const charter = this.#verifier.charterAt(body.legs.length > 1 ? earliest : ordered);
    const isFree = charter.prices.row === 0n && this.#verifier.charterAt(ordered).prices.row === 0n;
    return Boolean(marks?.rowCharge) || charter.format >= 3 || isFree || rowsNeeded(body).length === 0;
  }

  /** Sends signed bytes until they have a receipt. It is safe to repeat. They may have been sent before, so every failure of a transaction is `Unsettled`, unless it has `Lapsed`. */
  async send(bytes: Uint8Array, { timeoutMs = submitMs, signal }: Limits = {}): Promise<Receipt> {
    const [transaction, left] = [decodeTransaction(bytes), limitsFrom({ timeoutMs, signal })];
    const { parties, sender, reference } = transaction.body;
    try {
      await this.#checkTimes(transaction.body, left());
      await this.#checkUnpaid(transaction.body, left());
      return await this.#inTurn(parties.at(0)?.account ?? sender, reference, left(), () => this.#sender.send(transaction, left().timeoutMs ?? 0, signal));
    } catch (error) {
      throw (error instanceof Lapsed || error instanceof Unsettled) && error.id === transaction.id ? error : new Unsettled(transaction.id, bytes, error);
    }
  }

  /**
   * Signs and sends a transaction, and returns its verified receipt, whatever the outcome. It signs anew only on proof that the last can never run.
   * Call it many times at once for volume. After `Unsettled` the transaction may still settle; after any other error it will not.
   */
  async submit(transaction: Transaction, { timeoutMs = submitMs, signal, onSigned }: SubmitOptions = {}): Promise<Receipt> {
    const deadline = performance.now() + timeoutMs;
    const left = () => Math.max(0, Math.ceil(deadline - performance.now()));
    const settle = async () => {
      for (let [signings, lead] = [1, 0]; ; signings++) {
        const began = performance.now();
        const signed = await this.sign(transaction, { timeoutMs: left(), signal, lead });
        const signedAt = expiryOf(signed.id) - lead - Math.ceil(this.genesis.window / 2);
        await this.#checkUnpaid(signed.body, { timeoutMs: left(), signal });
        if (left() === 0) throw notSentWithin(timeoutMs);
        await onSigned?.(signed);
        const signingMs = performance.now() - began;
        try {
          const receipt = await this.#sender.send(signed, left(), signal);
          const pauseMs = signings * this.#chain.intervalMs;
          if (["applied", "rejected"].includes(receipt.outcome.status) || signings >= mostSignings || left() <= pauseMs) return receipt;
          if (!(await sleep(pauseMs, signal))) return receipt;
        } catch (error) {
          if (!(error instanceof Lapsed)) throw error;
          await this.sync({ timeoutMs: left(), signal });
          lead = Math.min(Math.floor(signingMs / this.#chain.intervalMs), this.height - signedAt); // It may have lapsed while it was being signed.
        }
      }
    };
    const { reference, legs } = "proposal" in transaction ? transaction.proposal.body : transaction;
    const holder = "proposal" in transaction ? transaction.proposal.body.parties[0] : legs[0]?.party;
    return this.#inTurn(holder?.account ?? transaction.key.address, reference, { timeoutMs, signal }, settle);
  }

  /**
   * Submits a transaction that has an idempotency key, and returns what has become of the payment. That is the same for every copy: if another has used
   * the key, it finds that one's receipt, and waits for it if need be. After `Unsettled` or `Unanswered`, call it again with the same key and deadline.
   * The state is `open` only if ordering has rejected this copy without using the key, and the deadline has yet to pass: `copy` then says why.
   */
  async pay(transaction: Transaction, { timeoutMs = submitMs, signal, onSigned }: SubmitOptions = {}): Promise<Payment> {
    let body = bodyFor(transaction, this.genesis.hash, 1n, 0n, this.#verifier.time);
    const { once, times } = body;
    wellFormed(once && times, "the transaction has no idempotency key: give it `once`");
    const left = limitsFrom({ timeoutMs, signal });
    const copy = await this.submit(transaction, { timeoutMs, signal, onSigned: (signed) => ((body = signed.body), onSigned?.(signed)) })
      .catch((error: unknown) => (error instanceof AlreadyPaid ? error : Promise.reject(error)));
    if (copy instanceof AlreadyPaid) return { state: "paid", entry: copy.entry, used: false, waits: false };
    const [account, own] = [body.parties[0]?.account ?? body.sender, { transaction: body, receipt: copy }];
    if (belongs({ account, key: once.key }, own)) {
      // It may have been rejected only because an earlier copy, whose key is forgotten, has spent the money.
      const paid = hasApplied(own) ? own : await this.#findApplied({ account, key: once.key }, left());
      if (paid && !doTheSame(body, paid.transaction)) throw new OtherPayment(paid.receipt.id);
      return { state: paid ? "paid" : "not paid", entry: paid ?? own, used: true, waits: false, copy };
    }
    for (;;) {
      const found = await this.payment(account, { key: once.key, deadline: new Date(Number(times.notAfter)) }, left());
      if (found.entry && found.state === "paid" && !doTheSame(body, found.entry.transaction)) throw new OtherPayment(found.entry.receipt.id);
      if (found.state !== "open" || !found.waits) return { ...found, copy };
      const pauseMs = watchHeights * this.#chain.intervalMs;
      if ((left().timeoutMs ?? 0) <= pauseMs || !(await sleep(pauseMs, signal))) throw new Unanswered("the payment is ordered, and waits for its application");
    }
  }

  /** The transaction that has applied with a key. A sponsor that may not read the payer's history finds none. */
  async #findApplied(subject: Subject, limits: Limits): Promise<Entry | undefined> {
    return this.#persist((signal) => findUse(this.#chain, subject, { wanted: hasApplied }, signal).then(({ entry }) => entry, unlessOutOfScope), limits);
  }

  /**
   * What has become of the payment that was sent with an idempotency key and a deadline. Give it the deadline that was stored with the key.
   * For ten minutes after that, the validators can call a payment `not paid` by the keys that they remember. Later they need its history.
   */
  async payment(account: Address, { key, deadline }: Once, limits: Limits = {}): Promise<Payment> {
    const subject = { account, key: memoBytes(key) };
    wellFormed(subject.key.length >= 1 && subject.key.length <= maxKeyBytes && deadline instanceof Date && deadline.getTime() > 0, `it takes a key of 1 to ${maxKeyBytes} bytes, and its deadline`);
    return this.#payment(subject, BigInt(deadline.getTime()), limits);
  }

  async #payment(subject: { account: Address; key: Uint8Array }, deadline: bigint, limits: Limits, file?: Body): Promise<Payment> {
    await this.#refresh(limits);
    const timeAt = async (height: number) => (await this.roots({ ...limits, height })).time;
    return this.#persist((signal) => findPayment(this.#chain, subject, deadline, timeAt, signal, file), limits);
  }

  /**
   * Takes a proposal back for its first party. Once this has returned, the proposal can never run, whoever holds it. The state is then `not paid`,
   * or `paid` if it came too late, or `unknown` if the endpoints have pruned the heights that would tell. After an error, call it again.
   * `key` sends the revocation, and it and the cosigners seal that. Keys that are kept offline seal `proposal.revocation()` instead.
   */
  async revoke(proposal: Proposal, { key, cosigners = [], revocation = proposal.revocation() }: Revoking, { timeoutMs = submitMs, signal }: Limits = {}): Promise<Payment> {
    const [left, { body }] = [limitsFrom({ timeoutMs, signal }), proposal];
    const pauseMs = watchHeights * this.#chain.intervalMs;
    return revoke(body, revocation.body, {
      payment: (subject, deadline) => this.#payment(subject, deadline, left(), body),
      reference: (account, reference) => this.reference(account, reference, left()),
      send: () => this.submit({ key, cosigners: [key, ...cosigners], proposal: revocation }, left()),
      pause: async () => (left().timeoutMs ?? 0) > pauseMs && sleep(pauseMs, signal),
    });
  }

  /** When a transaction took effect. For a single that is the time of the height which ordered it, so a keyed payment's is never after its deadline. */
  async timeOf({ ordered, height, certificate }: Receipt, limits: Limits = {}): Promise<Date> {
    return new Date((ordered === height ? certificate : await this.roots({ ...limits, height: ordered })).time);
  }

  /** Sends a reference once too few can overtake it to make it stale. Its turn lasts for as long as it may settle. */
  async #inTurn(account: Address, reference: bigint | undefined, { timeoutMs = submitMs, signal }: Limits, settle: () => Promise<Receipt>): Promise<Receipt> {
    if (!reference) return settle();
    const waiting = new AbortController();
    const [cancel, stop] = [after(timeoutMs, () => waiting.abort(notSentWithin(timeoutMs))), () => waiting.abort(reasonOf(signal))];
    signal?.addEventListener("abort", stop);
    if (signal?.aborted) stop();
    return this.#references.take(account.hex, reference, waiting.signal, async (turn) => {
      const receipt = await settle().catch((error: unknown) => {
        if (error instanceof Unsettled) turn.keep((isAwaited) => this.#outlast(error.id, isAwaited));
        throw error;
      });
      if (receipt.outcome.status === "applied" || receipt.part !== nodePart || receipt.outcome.code === "duplicate") turn.used();
      return receipt;
    }).finally(() => {
      cancel();
      signal?.removeEventListener("abort", stop);
    });
  }

  /** Resolves once a transaction that was given up has a receipt or has expired. It sends nothing again, and asks only while others wait. */
  async #outlast(id: string, isAwaited: () => boolean): Promise<void> {
    const { signal } = this.#life;
    while (this.height < expiryOf(id) && (await idle(watchHeights * this.#chain.intervalMs, signal))) {
      const fate = isAwaited() ? await this.receipt(id, { signal }).catch(() => "unknown") : "unknown";
      if (fate === "lapsed" || fate === "withheld" || typeof fate !== "string") return;
    }
  }

  /** What has become of a transaction. Only a receipt and `lapsed` are proven. */
  async receipt(id: string, limits: Limits = {}): Promise<Exclude<Fate, "undecided">> {
    const canonical = hex(unhex(id.trim(), 32));
    await this.#refresh(limits, true);
    return this.#persist(async () => {
      const [synced, first] = [this.#chain.synced, await this.#fates.ask(canonical)];
      // A receipt is final, even while the chain stands. Any other fate must be recent.
      const fate = typeof first === "string" && !synced ? await this.#chain.refresh().then(() => this.#fates.ask(canonical)) : first;
      if (fate === "undecided") throw new Unanswered("too few nodes agree on the transaction's fate");
      return fate;
    }, limits);
  }

  /** Asks every endpoint where a recent transaction's time went. Each answer is one node's word, by its own clock. It leaves out those that have none. */
  async timelines(id: string, { timeoutMs = callMs, signal }: Limits = {}): Promise<Timeline[]> {
    const request = { id: hex(unhex(id.trim(), 32)) };
    const answers = await Promise.allSettled(this.#chain.router.nodes.map((node) => node.api.getTimeline(request, { timeoutMs, signal })));
    const replies = answers.flatMap((answer) => (answer.status === "fulfilled" ? [answer.value] : []));
    if (replies.length === 0) throw explain((answers[0] as PromiseRejectedResult).reason);
    return replies.filter(({ steps }) => steps.length > 0).map(({ validator, steps }) => ({
      validator,
      steps: steps.map(({ kind, timeUnixUs, height, text }) => ({ kind: (Step_Kind[kind] ?? "").toLowerCase(), timeMs: Number(timeUnixUs) / 1000, height: Number(height), text })),
    }));
  }

  /** Reads a key, and verifies its value or its absence. */
  async read<T>({ application, key, decode }: Row<T>, options: ReadOptions = {}): Promise<{ value: T | undefined; certificate: Certificate }> {
    const { values: [value], certificate } = await this.#readSome(application, [key], options);
    return { value: value.length > 0 ? decode(value) : undefined, certificate };
  }

  /** Reads any number of one application's keys at one height. */
  async readAll<T>(rows: Row<T>[], options: ReadOptions = {}): Promise<{ values: (T | undefined)[]; certificate: Certificate }> {
    wellFormed(new Set(rows.map((row) => row.application)).size === 1, "the rows must be of one application");
    const values: (T | undefined)[] = [];
    for (let { height } = options; ; ) {
      let bytes = 0;
      const keys = rows.slice(values.length, values.length + mostKeys).map((row) => row.key).filter((key, i) => (bytes += key.length) <= mostKeyBytes || i === 0);
      const { certificate, ...page } = await this.#readSome(rows[0].application, keys, { ...options, height });
      for (const value of page.values) values.push(value.length > 0 ? rows[values.length].decode(value) : undefined);
      if (values.length === rows.length) return { values, certificate };
      height = certificate.height;
    }
  }

  /** Proves the values of the first of some keys. */
  async #readSome(application: string, keys: Uint8Array[], options: ReadOptions) {
    const part = await this.#part(application, options);
    const question = keys.length > 1 ? { keys } : { question: { case: "key" as const, value: keys[0] } };
    return this.#at(options, async (node, heights, signal) => {
      const { reads, ...reply } = await node.api.query({ application, ...question, proof: {}, ...heights }, { signal });
      const certificate = await this.#chain.certificate(node, Number(reply.height), reply.certificate?.encoding);
      const root = certificate.applications.at(part)?.state;
      if (!root?.some(Boolean)) throw new NotYet(`no quorum has computed the state of ${application} yet`);
      proven(reads.length >= 1 && reads.length <= keys.length, "the answer has no proof, or too many");
      const values = keys.length > 1 ? reads.map((read) => read.value) : [reply.value];
      if (reply.attestation) await this.#chain.attested(node, encodeAttestation(this.genesis.hash, false, root, values.map((value, i) => [keys[i], value])), reply.attestation);
      else values.forEach((value, i) => verifyRead(root, keys[i], value, reads[i].proof));
      return { height: certificate.height, values, certificate };
    });
  }

  /**
   * Runs a named query. Nothing can prove its answer, so over a third of the power must give it at one height.
   * `confirmed` is false only if the endpoints hold at most two thirds, or if `height` is kept only by a follower among `endpoints`.
   */
  async query<T>({ application, call, decode }: Query<T>, options: ReadOptions = {}): Promise<{ unverified: T; height: number; confirmed: boolean }> {
    await this.#part(application, options);
    const left = limitsFrom(options);
    const ask: Asking<Hearsay & { node: Node }> = async (node, heights, signal) => {
      const reply = await node.api.query({ application, question: { case: "call", value: call }, ...heights }, { signal, timeoutMs: callMs });
      await this.#chain.confirm(node, Number(reply.height));
      return { node, height: Number(reply.height), value: reply.value };
    };
    const first = await this.#at(options, ask);
    const pollAt = (heights: ReadOptions, signal: AbortSignal, known?: typeof first) => {
      const attempt = this.#holding(heights, ask);
      return poll(this.#chain.router, Boolean(options.height), known && [known.node, known], (node) => attempt(node, signal), signal);
    };
    // A busy ABCI application reads only its newest state. So all are then asked for that, and at last to wait for one that is to come.
    const verdict = await this.#persist((signal) => leads(options.height ? Infinity : this.#chain.intervalMs).reduce(
      (polled, lead) => polled.catch(() => pollAt({ ...options, minHeight: Math.max(options.minHeight ?? 0, this.height + lead) }, signal)),
      pollAt({ height: first.height }, signal, first)), left());
    if (verdict instanceof Refused) throw verdict;
    return { unverified: decode(verdict.value), height: verdict.height, confirmed: verdict.confirmed };
  }

  /** The verified roots and time of a height. */
  roots(options: ReadOptions = {}): Promise<Certificate> {
    return this.#at(options, async (node, heights, signal) => {
      const reply = await node.api.getRoots({ proof: {}, ...heights }, { signal });
      return this.#chain.certificate(node, Number(reply.height), reply.certificate?.encoding);
    });
  }

  /** All that a height settled, with its transactions, and the purses between each bundle's legs. */
  async megablock({ timeoutMs = megablockMs, ...options }: ReadOptions = {}): Promise<Megablock & { height: number }> {
    const left = limitsFrom({ timeoutMs, signal: options.signal });
    const ask = (node: Node, where: object, signal: AbortSignal) => node.bulk.getMegablock({ withTransactions: true, paged: true, ...where }, { signal });
    let pages = await this.#at({ timeoutMs, ...options }, async (node, heights, signal) => {
      const { height, megablock } = await ask(node, heights, signal);
      const certificate = await this.#chain.certificate(node, Number(height), megablock?.certificate);
      return Pages.begin(certificate, megablock?.transcript ?? empty).with(megablock, signal);
    }, megablockHedgeMs);
    // Each page is verified as it comes, so any node can give the next.
    while (!pages.whole) {
      const [before, where] = [pages, { height: BigInt(pages.height), firstPart: pages.nextPart }];
      pages = await this.#ask(left(), megablockHedgeMs, async (node, signal) => before.with((await ask(node, where, signal)).megablock, signal), true);
    }
    return { ...pages.megablock, height: pages.height };
  }

  /**
   * The bundles that put an issuer's orders into force, such as the leg `ledger freeze USD @bob`. Each has the orders, and a leg `heed` for
   * each application that has that method. There is one unless the network has too many applications. `unbound` are the applications that cannot heed,
   * or do not answer within ten seconds. The orders do not bind those, so send them again later.
   */
  async heeded(orders: Leg[], limits: Limits = {}): Promise<{ bundles: Leg[][]; unbound: string[] }> {
    const issuer = orders.at(0)?.application ?? "";
    wellFormed(orders.length >= 1 && orders.length <= maxOrders && orders.every(({ application }) => application === issuer),
      `give 1 to ${maxOrders} orders, all for the application that issues the asset`);
    await this.sync(limits);
    await this.#heeds(issuer, limits); // So the others are not taken for dead while all is slow.
    const applications = this.#verifier.charterAt(this.height + 1).applications.filter(({ name, singlesOnly }) => name !== issuer && !singlesOnly);
    const patience = { signal: limits.signal, timeoutMs: heedPatienceMs };
    const heeds = await Promise.all(applications.map(async ({ name, suspended }) => !suspended && await this.#heeds(name, patience).catch(() => false)));
    if (limits.signal?.aborted) throw reasonOf(limits.signal);
    // An application's bundle follows from its place in the charter, since different runs may send the bundles, and find different ones silent.
    const [places, bundles] = [applications.map(({ name }, i) => (heeds[i] ? [leg(name, "heed")] : [])), [] as Leg[][]];
    do bundles.push([...orders, ...places.splice(0, maxLegs - orders.length - 1).flat(), leg(issuer, "heed")]);
    while (places.length > 0);
    return { bundles, unbound: applications.filter((_, i) => !heeds[i]).map(({ name }) => name) };
  }

  /** Whether an application has the method `heed`, and runs. A node can give the schema of one that hangs, but no record. */
  async #heeds(application: string, limits: Limits): Promise<boolean> {
    const heed = (await this.schema(application, limits)).schema.methods?.find((method) => method.name === "heed");
    if (!heed || heed.untyped || heed.arguments?.length) return false;
    await this.#readSome(application, [leg(application, "issuer_policy", "any").call], limits);
    return true;
  }

  /** An application's schema. It is verified if the charter holds its hash. */
  async schema(application: string, limits: Limits = {}): Promise<{ schema: Schema; verified: boolean }> {
    const part = await this.#part(application, limits);
    await this.#refresh(limits);
    const { height } = this;
    await this.#learnCharters(limits, height);
    const chartered = this.#verifier.charterAt(height + 1).applications.at(part)?.schema;
    return this.#ask(limits, readHedgeMs, async (node, signal) => {
      const { schema } = await node.api.getSchema({ application }, { signal });
      proven(!chartered || equal(chartered, hash(utf8(schema))), "the schema is not the charter's");
      return { schema: JSON.parse(schema || "{}") as Schema, verified: Boolean(chartered) };
    });
  }

  /** A page of the transactions that touched an account or an application. */
  async history(subject: Subject, options: HistoryOptions = {}): Promise<Page> {
    if (options.cursor) placeOf(options.cursor);
    if ("application" in subject) await this.#part(subject.application, options);
    const left = limitsFrom(options);
    const [node, page] = await this.#ask(options, readHedgeMs + (options.wait ? historyWaitMs : 0),
      async (node, signal) => [node, await readPage(this.#chain, node, subject, options, signal)] as const);
    // The next page comes from elsewhere, or one node could keep its reader paging for ever.
    if (page.entries.length === 0 && !page.done) this.#chain.router.blame(node, new Unanswered("the page is empty"));
    const completed = await this.#persist((signal) => completePage(this.#chain, node, subject, options, page, signal), left());
    if (completed instanceof Refused) throw completed;
    return completed;
  }

  /**
   * Follows a history from a cursor, and repeats nothing. Each page says who confirms that it leaves nothing out.
   * Store each page's `next` along with what you make of its entries.
   */
  async *subscribe(subject: Subject, cursor: string | undefined, limits: Limits = {}): AsyncGenerator<Page, never> {
    for (;;) {
      const page = await this.history(subject, { ...limits, cursor, limit: 200, wait: true });
      cursor = page.next;
      yield page;
    }
  }

  /**
   * Follows up to 10,000 accounts on one stream, from a height on, and yields a height at a time. It moves between nodes as they fail, lie or lag, and repeats
   * nothing. Store each `height` along with what you make of its entries, and resume from the next. `timeoutMs` bounds the wait for each, and by default nothing does.
   */
  async *watch(accounts: Address[], from: number, limits: Limits = {}): AsyncGenerator<Activity, never> {
    const watch = new Watch(this.#chain, accounts, from);
    try {
      await this.#refresh(limits);
      for (;;) yield await watch.next(limits);
    } finally {
      watch.close();
    }
  }

  /**
   * The transaction that used a reference of an account. That there is none is the word of over a third of the power,
   * and one that is used but not found throws `Unanswered`. That is an `Unpaid` if the account has forgotten the number, and it has paid nothing in the heights that the nodes keep.
   */
  async reference(account: Address, reference: bigint, limits: Limits = {}): Promise<Entry | undefined> {
    wellFormed(reference > 0n, "a reference is not zero");
    await this.#refresh(limits);
    const find = (isUsed: boolean) => this.#persist((signal) => findNewest(this.#chain, { account, reference }, isUsed, signal), limits);
    const found = await find(false);
    if (found || !(await this.#persist((signal) => testRow(this.#chain, account, (row) => hasUsed(row, reference), signal), limits))) return found;
    await this.sync(limits); // It may just have been used.
    const used = (await find(true)) ?? (await this.#findRejection(account, reference, limits));
    if (used) return used;
    const subject = { account, reference };
    const { gist: isSettled, basis } = await this.#persist((signal) => agreeOnAccount(this.#chain, subject, (reply) => reply.settled, signal), limits);
    if (isSettled && isAtLeast(basis, "archive")) {
      const { entry, since } = await this.#persist((signal) => findUse(this.#chain, subject, {}, signal), limits);
      if (entry) return entry;
      if (since) throw new Unpaid(reference, since);
    }
    throw new Unanswered(`reference ${reference} is used or forgotten, and no endpoint shows its transaction: ask again, or ask an archive`);
  }

  /** Before charter format 3, only the account's history has what a node leg or a leg of a bundle has rejected with a code of ordering. */
  async #findRejection(account: Address, reference: bigint, limits: Limits): Promise<Entry | undefined> {
    for (let pages = 0, page: Page | undefined; pages < searchedPages && !page?.done; pages++) {
      page = await this.history({ account }, { ...limits, cursor: page?.next, newestFirst: true, limit: 200 });
      for (const entry of page.entries) {
        const { transaction, receipt } = entry;
        if (!hasReference(transaction, account, reference) || this.#verifier.isDated(receipt.certificate)) continue;
        const isBundle = transaction.legs.length > 1 && transaction.legs[0].application;
        if (isBundle ? await this.#findOrdered(receipt, limits) : isLegsRejection(entry)) return entry;
      }
    }
  }

  /** Ends all calls and connections. */
  close(): void {
    this.#life.abort();
    this.#chain.router.close();
    this.#sender.close();
  }

  /** An application's index. One that the client does not know may just have been installed. */
  async #part(application: string, { timeoutMs, signal }: Limits): Promise<number> {
    const find = () => this.#verifier.newest.applications.findIndex((a) => a.name === application);
    if (find() < 0) await this.#refresh({ timeoutMs, signal }, true);
    if (find() < 0) await this.sync({ timeoutMs, signal });
    const part = find();
    wellFormed(part >= 0, `the network has no application "${application}"`);
    return part;
  }

  async #learnCharters(limits: Limits, height: number): Promise<void> {
    if (this.#verifier.chartersKnown >= height) return;
    await this.#ask(limits, readHedgeMs, async (node) => {
      await this.#chain.follow(node, undefined, height);
      if (this.#verifier.chartersKnown < height) throw new NotYet(`no node proves the charters up to height ${height}`);
    });
  }

  #refresh(limits: Limits, thePast = false): Promise<void> {
    return this.#chain.fresh ? Promise.resolve() : this.#persist(() => (thePast ? this.#chain.refreshForThePast() : this.#chain.refresh()), limits);
  }

  /** Repeats work that chooses its own nodes. */
  #persist<T>(work: (signal: AbortSignal) => Promise<T>, { timeoutMs = readMs, signal }: Limits): Promise<T> {
    const attempt = (_: Node, signal: AbortSignal) => work(signal).catch((cause: Error) => Promise.reject(new NotYet(cause.message, { cause })));
    return this.#chain.router.race({ attempt, hedgeMs: timeoutMs, timeoutMs, signal });
  }

  async #ask<T>({ timeoutMs = readMs, signal }: Limits, hedgeMs: number, attempt: (node: Node, signal: AbortSignal) => Promise<T>, thePast = false): Promise<T> {
    await this.#refresh({ timeoutMs, signal }, thePast);
    return this.#chain.router.race({ attempt, hedgeMs, timeoutMs, signal });
  }

  /** Asks for something at a height. */
  #at<T extends { height: number }>(options: ReadOptions, ask: Asking<T>, hedgeMs = readHedgeMs): Promise<T> {
    return this.#ask(options, hedgeMs, this.#holding(options, ask), Boolean(options.height));
  }

  /** An attempt that holds its answer to the heights that were asked for. */
  #holding<T extends { height: number }>({ height = 0, minHeight = 0 }: ReadOptions, ask: Asking<T>) {
    const [exact, least] = [BigInt(height), BigInt(minHeight)];
    return async (node: Node, signal: AbortSignal) => {
      const floor = exact ? 0n : least > this.height ? least : BigInt(this.height);
      const answer = await ask(node, { height: exact, minHeight: floor }, signal);
      proven(exact ? answer.height === height : answer.height >= floor, `the answer is of height ${answer.height}, which was not asked for`);
      return answer;
    };
  }
}
