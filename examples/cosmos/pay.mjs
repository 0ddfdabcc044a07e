// Pays bob with unmodified CosmJS. Usage: node pay.mjs URL AMOUNT
import { createHash } from "node:crypto";
import { DirectSecp256k1Wallet } from "@cosmjs/proto-signing";
import { BroadcastTxError, SigningStargateClient, coins } from "@cosmjs/stargate";

// The order of secp256k1's group. Like keyOf in wallet.go, this derives a key from a name, so it is no secret.
const order = 0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141n;

async function accountOf(name) {
  const scalar = (BigInt("0x" + createHash("sha256").update(name).digest("hex")) % (order - 1n)) + 1n;
  const wallet = await DirectSecp256k1Wallet.fromKey(Buffer.from(scalar.toString(16).padStart(64, "0"), "hex"));
  const [{ address }] = await wallet.getAccounts();
  return { wallet, address };
}

const [url, amount] = process.argv.slice(2);
const [alice, bob, stranger] = await Promise.all(["alice", "bob", "stranger"].map(accountOf));
const client = await SigningStargateClient.connectWithSigner(url, alice.wallet, { broadcastPollIntervalMs: 100 });
const result = await client.sendTokens(alice.address, bob.address, coins(amount, "stake"), { amount: [], gas: "200000" }).catch((error) => {
  if (error instanceof BroadcastTxError) return error;
  throw error;
});
console.log(`code ${result.code} on ${await client.getChainId()}, ${result.code ? result.log : `at height ${result.height}`}`);
console.log(`bob has ${(await client.getBalance(bob.address, "stake")).amount}`);
console.log(`a stranger's account is ${await client.getAccount(stranger.address)}`);
