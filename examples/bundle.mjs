// Signs and submits a bundle, with nothing but Node.js 18 and docs/reference/encoding.md.
// It changes 5,000 dollars into euros and pays them to somebody.
//
//   node bundle.mjs GENESIS.json KEY_FILE ADDRESS
import { createHash, createPrivateKey, createPublicKey, randomBytes, sign } from "node:crypto";
import { readFileSync } from "node:fs";
import { address, bytes, genesisHash, hex, join, leg, list, number, text, u64be } from "./encoding.mjs";

const [genesisFile, keyFile, payee] = process.argv.slice(2);
const genesisText = readFileSync(genesisFile, "utf8");
const genesis = JSON.parse(genesisText);

// A key file holds the seed in hexadecimal. Node.js wants it inside PKCS #8.
const pkcs8 = hex("302e020100300506032b657004220420" + readFileSync(keyFile, "utf8").trim());
const key = createPrivateKey({ key: pkcs8, format: "der", type: "pkcs8" });
const sender = Buffer.from(createPublicKey(key).export({ format: "jwk" }).x, "base64url");

async function call(method, request) {
  const reply = await fetch(`${genesis.validators[0].api}/megablock.api.v1.NodeService/${method}`, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(request),
  });
  const body = await reply.json();
  if (!reply.ok) throw new Error(`${method}: ${body.message}`);
  return body;
}

const legs = [
  leg("ledger", "withdraw", text("USD"), number(5000n)),
  leg("exchange", "swap", number(0n), text("USD"), text("all"), number(1n)),
  leg("ledger", "deposit", address(payee), text("EUR"), text("all")),
];
const { height = 0 } = await call("GetStatus", {});
const expiry = u64be(BigInt(height) + BigInt(genesis.window) / 2n);
const signed = join("T", sender, randomBytes(8), expiry, genesisHash(genesisText), list(legs), bytes("a memo"));

// The ID is known before sending: with it, a lost reply can be asked for again.
console.log(join(expiry, createHash("sha256").update(signed).digest().subarray(0, 24)).toString("hex"));

const transaction = join(signed, sign(null, signed, key)).toString("base64");
const { fate } = await call("Submit", { transaction, wait: true });
console.error(`${fate.receipt?.outcome.status ?? fate.state} at height ${fate.height}`);
process.exitCode = fate.receipt?.outcome.status === "STATUS_APPLIED" ? 0 : 1;
