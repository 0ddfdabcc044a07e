// Puts one question to each node of a Go test, and prints the answers. See internal/base/typescripttest.
import { empty, hex } from "../src/format/bytes.js";
import { decodeReceipt } from "../src/format/results.js";
import { Address, Client, Forged, Malformed, parseGenesis } from "../src/index.js";
import { Router } from "../src/net/router.js";
import { Verifier, verifyReceipt } from "../src/verify/verifier.js";

const [file, [name, ...args], urls] = JSON.parse(process.argv[2]) as [string, [string, ...never[]], string[]];
const genesis = parseGenesis(file);
const bytes = (base64: string) => Uint8Array.from(Buffer.from(base64, "base64"));

function certify(links: string[], height: number, certificate: string) {
  const verifier = new Verifier(genesis);
  links.forEach((link, i) => verifier.addLink(i, bytes(link)));
  return verifier.certificate(height, bytes(certificate));
}

const questions = (client: () => Client): Record<string, (...args: never[]) => unknown> => ({
  certificate: certify,
  evidence: (links: string[], receipt: string, certificate: string) => {
    const claim = decodeReceipt(bytes(receipt));
    return verifyReceipt(claim, empty, claim.id, certify(links, claim.height, certificate), genesis.window);
  },
  read: (application: string, keys: string[], height: number) => client().readAll(keys.map((key) => ({ application, key: bytes(key), decode: hex })), { height }),
  roots: () => client().roots(),
  receipt: (id: string) => client().receipt(id),
  megablock: (height: number) => client().megablock({ height }),
  send: (transaction: string) => client().send(bytes(transaction)),
  schema: (application: string) => client().schema(application),
  history: (account: string, cursor: string) => client().history({ account: new Address(bytes(account)) }, { cursor }),
  sync: async () => {
    const c = client();
    return [await c.sync(), c.charter.hash];
  },
});

/** Resolves with the answer, or rejects with the first forgery that the client holds against the node. */
const ask = (url: string) => new Promise((resolve, reject) => {
  Router.prototype.blame = (node, failure) => void (node.endpoint.url === url && isForgery(failure) && reject(failure));
  Promise.resolve(questions(() => new Client({ genesis, endpoints: [{ url }] }))[name](...args)).then(resolve, reject);
});
const isForgery = (error: unknown) => error instanceof Forged || error instanceof Malformed;
const show = (answer: unknown) => JSON.stringify(answer, (_, v: unknown) => (typeof v === "bigint" ? String(v) : v instanceof Uint8Array ? hex(v) : v));

const answers: string[] = [];
for (const url of urls) answers.push(await ask(url).then(show, (error: Error) => (isForgery(error) ? `refused: ${error.message}` : Promise.reject(error))));
process.stdout.write(JSON.stringify(answers), () => process.exit());
