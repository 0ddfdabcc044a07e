// Puts one question to each node of a Go test, or to its whole network, and prints the answers. See internal/base/typescripttest.
import { empty, hex, textOf } from "../src/format/bytes.js";
import { decodeReceipt } from "../src/format/results.js";
import { expiryOf } from "../src/format/transaction.js";
import { Address, Client, Forged, Key, leg, Malformed, parseGenesis, Proposal, UpgradeNeeded } from "../src/index.js";
import { Node } from "../src/net/node.js";
import { type Request, Router } from "../src/net/router.js";
import { verifyRead } from "../src/verify/state.js";
import { Verifier, verifyReceipt } from "../src/verify/verifier.js";

const [file, [name, ...args], whom] = JSON.parse(process.argv[2]) as [string, [string, ...never[]], string[] | number];
const genesis = parseGenesis(file);
const bytes = (base64: string) => Uint8Array.from(Buffer.from(base64, "base64"));
const patient = { timeoutMs: 120_000 };
const files = new Map<string, Uint8Array>();
const row = (application: string, key: string) => ({ application, key: bytes(key), decode: hex });
const clientOf = (urls?: string[]) => urls && new Client({ genesis, endpoints: urls.map((url) => ({ url })) });
const expiry = async (c: Client, application: string, timeoutMs?: number) =>
  expiryOf((await c.sign({ key: new Key(new Uint8Array(32)), legs: [leg(application, "any")] }, { timeoutMs })).id);

/** Whether a height, asked for again and again, grows by a window within ten seconds. */
async function grows(height: () => Promise<number>): Promise<boolean> {
  for (const [first, end] = [await height(), performance.now() + 10_000]; performance.now() < end; await new Promise((wake) => setTimeout(wake, 50))) {
    if ((await height()) >= first + genesis.window) return true;
  }
  return false;
}

/** Calls a node again as soon as a call has failed, while its connection is still closing. Returns how many failed. */
async function insist(url: string, calls: number): Promise<number> {
  const node = new Node({ url }, {});
  let failures = 0;
  for (let i = 0; i < calls; i++) await node.api.getStatus({}).catch(() => failures++);
  node.close();
  await new Promise((drained) => process.once("beforeExit", drained));
  return failures;
}

function certify(links: string[], height: number, certificate: string) {
  const verifier = new Verifier(genesis, { read: (name) => files.get(name) ?? empty, write: (name, link) => void files.set(name, link) });
  links.forEach((link, i) => verifier.addLink(i, bytes(link)));
  return verifier.certificate(height, bytes(certificate));
}

const questions = (client: () => Client): Record<string, (...args: never[]) => unknown> => ({
  insist,
  certificate: certify,
  absence: (root: string, key: string, proof: string) => (verifyRead(bytes(root), bytes(key), empty, bytes(proof)), true),
  asMember: (token: string, question: string, ...rest: never[]) =>
    questions(() => new Client({ genesis, endpoints: [{ url: genesis.validators[0].api, token }] }))[question](...rest),
  nextRun: (link: string, height: number, certificate: string, later: number, fork: string) => (certify([link], height, certificate), certify([], later, fork)),
  evidence: (links: string[], receipt: string, certificate: string) => {
    const claim = decodeReceipt(bytes(receipt));
    return verifyReceipt(claim, empty, claim.id, certify(links, claim.height, certificate), genesis.window);
  },
  account: (account: string) => client().account(Address.parse(account), patient),
  read: (application: string, keys: string[], height: number, timeoutMs?: number) => client().readAll(keys.map((key) => row(application, key)), { height, timeoutMs }),
  bytesToRead: async (application: string, key: string) => {
    const before = process.memoryUsage.rss();
    await client().read(row(application, key), { timeoutMs: 120_000 });
    return process.memoryUsage.rss() - before;
  },
  bytesForMegablock: async () => {
    const before = process.memoryUsage.rss();
    await client().megablock();
    return process.memoryUsage.rss() - before;
  },
  readsKeepUp: (application: string, key: string, c: Client = client()) => grows(async () => (await c.read(row(application, key))).certificate.height),
  query: (application: string, call: string, height?: number, timeoutMs = patient.timeoutMs, urls?: string[]) =>
    (clientOf(urls) ?? client()).query({ application, call: bytes(call), decode: hex }, { height, timeoutMs }),
  expiry: (application: string, timeoutMs?: number) => expiry(client(), application, timeoutMs),
  expiriesKeepUp: (application: string, c: Client = client()) => grows(() => expiry(c, application)),
  roots: (height?: number, timeoutMs: number = patient.timeoutMs, urls?: string[]) => (clientOf(urls) ?? client()).roots({ height, timeoutMs }),
  receipt: (id: string, timeoutMs?: number) => client().receipt(id, { timeoutMs }),
  timelines: (id: string) => client().timelines(id),
  megablock: (height: number) => client().megablock({ height }),
  settled: async (height: number) => (await client().megablock({ height, timeoutMs: 1_200_000 })).settled.length,
  send: (transaction: string, timeoutMs?: number) => client().send(bytes(transaction), { timeoutMs }),
  submitBundle: async (application: string) =>
    (await client().submit({ key: new Key(new Uint8Array(32)), legs: [leg(application, "a"), leg(application, "b")] })).outcome.status,
  submitSlowly: async (application: string) => {
    const [key, watcher] = [new Key(new Uint8Array(32)), client()];
    const sign = async (message: Uint8Array) => {
      for (const end = (await watcher.sync(patient)) + genesis.window; (await watcher.sync(patient)) < end; ) await new Promise((wake) => setTimeout(wake, 10));
      return key.sign(message);
    };
    return (await client().submit({ key: { address: key.address, sign }, legs: [leg(application, "any")] })).outcome.status;
  },
  sendByHTTP1: async (transactions: string[]) => {
    let [waiting, mostWaiting] = [0, 0];
    const c = new Client({ genesis, endpoints: [{ url: genesis.validators[0].api, http1: true }], interceptors: [(next) => (request) => {
      const waits = Number("wait" in request.message && request.message.wait);
      mostWaiting = Math.max(mostWaiting, (waiting += waits));
      return next(request).finally(() => (waiting -= waits));
    }] });
    const receipts = await Promise.all(transactions.map((transaction) => c.send(bytes(transaction))));
    return { applied: receipts.filter(({ outcome }) => outcome.status === "applied").length, mostWaiting };
  },
  order: async (seed: string, method: string, asset: string, c: Client = client()) => {
    const { bundles, unbound } = await c.heeded([leg("ledger", method, asset)], patient);
    return [bundles.length, bundles[0].length, unbound, (await c.submit({ key: new Key(bytes(seed)), legs: bundles[0] })).outcome.status];
  },
  schema: (application: string) => client().schema(application),
  history: (account: string, cursor: string) => client().history({ account: new Address(bytes(account)) }, { cursor }),
  keysFrom: async (account: string, cursor: string, urls?: string[], c: Client = clientOf(urls) ?? client()) => {
    const keys = [];
    for (let page; !page?.done; keys.push(...page.entries.flatMap(({ transaction: { once } }) => (once ? [textOf(once.key)] : [])))) {
      page = await c.history({ account: new Address(bytes(account)) }, { cursor: page?.next ?? cursor, ...patient });
    }
    return keys;
  },
  wholeHistory: async (account: string, newestFirst: boolean, limit: number, c: Client = client()) => {
    const references = [];
    for (let page; !page?.done; references.push(...page.entries.map((entry) => Number(entry.transaction.reference ?? 0)))) {
      page = await c.history({ account: new Address(bytes(account)) }, { cursor: page?.next, newestFirst, limit, ...patient });
    }
    return references;
  },
  reference: async (account: string, reference: number, timeoutMs: number = patient.timeoutMs, urls?: string[]) =>
    (await (clientOf(urls) ?? client()).reference(new Address(bytes(account)), BigInt(reference), { timeoutMs }))?.receipt.outcome.status ?? "none",
  payment: async (account: string, key: string, deadline: number, urls?: string[]) =>
    (await (clientOf(urls) ?? client()).payment(new Address(bytes(account)), { key, deadline: new Date(deadline) }, patient)).state,
  pay: async (application: string, key: string, deadline: number) => {
    const { state, entry, copy } = await client().pay({ key: new Key(new Uint8Array(32)), legs: [{ application, call: empty }], once: { key, deadline: new Date(deadline) } });
    return [state, entry?.receipt.id, copy?.outcome.status];
  },
  revoke: async (file: string, seed: string) => (await client().revoke(Proposal.parse(file), { key: new Key(bytes(seed)) })).state,
  watch: async (accounts: string[], from: number, last: number) => {
    const ids = [];
    for await (const { height, entries, confirmed } of client().watch(accounts.map((account) => new Address(bytes(account))), from, patient)) {
      ids.push(...entries.map((entry) => entry.receipt.id));
      if (height >= last) return [ids, confirmed];
    }
  },
  lock: async (account: string) => (await client().account(new Address(bytes(account)), patient)).row?.lock.hex ?? "none",
  userOf: async (account: string, reference: number) => (await client().reference(new Address(bytes(account)), BigInt(reference), patient))?.receipt.id,
  // Each step is a link, or a height and its certificate. The answer has the verifier's height after each, or 0 if it refused the step.
  heights: (steps: (string | [number, string])[]) => {
    const verifier = new Verifier(genesis);
    return steps.map((step) => {
      try {
        if (typeof step === "string") verifier.addLink(verifier.charters.length - 1, bytes(step));
        else verifier.certificate(step[0], bytes(step[1]));
        return verifier.height;
      } catch {
        return 0;
      }
    });
  },
  sync: async (timeoutMs: number = patient.timeoutMs) => {
    const c = client();
    return [await c.sync({ timeoutMs }), c.charter.hash];
  },
});

/** Resolves with the answer, or rejects with the first forgery that the client holds against the node. */
const ask = (url: string) => new Promise((resolve, reject) => {
  Router.prototype.blame = (node, failure) => void (node.endpoint.url === url && isDisbelief(failure) && reject(failure));
  Promise.resolve(questions(() => new Client({ genesis, endpoints: [{ url }] }))[name](...args)).then(resolve, reject);
});
const isDisbelief = (error: unknown) => error instanceof Forged || error instanceof Malformed || error instanceof UpgradeNeeded;
const show = (answer: unknown) => JSON.stringify(answer, (_, v: unknown) => (typeof v === "bigint" ? String(v) : v instanceof Uint8Array ? hex(v) : v));

/** Asks all validators. One of them is the nearest, and gets the first attempt of each request, whatever it has done before. */
async function askAll(nearest: number) {
  const { race } = Router.prototype;
  Router.prototype.race = function <T>(this: Router, request: Request<T>) {
    this.nodes.forEach((node, i) => Object.assign(node, i === nearest ? { roundTripMs: 0, avoidedUntil: 0 } : { roundTripMs: 1000 }));
    return (race<T>).call(this, request);
  };
  return questions(() => new Client({ genesis }))[name](...args);
}

const answers: string[] = [];
if (typeof whom === "number") answers.push(await askAll(whom).then(show, String));
else for (const url of whom) answers.push(await ask(url).then(show, (error: Error) => (isDisbelief(error) ? `refused: ${error.message}` : Promise.reject(error))));
process.stdout.write(JSON.stringify(answers), () => process.exit());
