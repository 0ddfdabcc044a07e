// Drives two instances with viem, ethers, the TypeScript client and the command. bankA has the gateways $A and $A2, and bankB $B.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import * as ethers from "ethers";
import * as viem from "viem";
import { mnemonicToAccount } from "viem/accounts";
import * as evm from "../../clients/typescript/dist/src/evm.js";
import { Client, Feed, Key, leg, parseGenesis } from "../../clients/typescript/dist/src/index.js";

const { A, A2, B, ARTIFACTS, MEGABLOCK, MEGABLOCK_HOME } = process.env;
const timeout = 240_000; // only turns a hang into a failure
const phrase = "test test test test test test test test test test test junk";
const me = mnemonicToAccount(phrase);
const payee = "0x" + "11".repeat(20);
const deadline = 2n ** 40n;

const home = (file) => fs.readFileSync(`${MEGABLOCK_HOME}/${file}`, "utf8");
const network = new Client({ genesis: parseGenesis(home("genesis.json")) });
const key = new Key(home("keys/accounts/alice.key"));
const artifact = (name) => JSON.parse(fs.readFileSync(`${ARTIFACTS}/${name}.json`));
const calldata = (contract, functionName, ...args) => viem.encodeFunctionData({ abi: artifact(contract).abi, functionName, args });
const word = (name) => viem.stringToHex(name, { size: 32 });

async function step(what, run) {
  console.log(what);
  await run();
}

async function open(url) {
  const transport = viem.http(url, { timeout, retryCount: 0 });
  const id = await viem.createPublicClient({ transport }).getChainId();
  const chain = viem.defineChain({ id, name: "bank", nativeCurrency: { name: "-", symbol: "-", decimals: 18 }, rpcUrls: { default: { http: [url] } } });
  const c = viem.createWalletClient({ account: me, chain, transport, pollingInterval: 50, cacheTime: 0 }).extend(viem.publicActions);
  const done = async (hash, status = "success") => {
    const receipt = await c.waitForTransactionReceipt({ hash: await hash, timeout });
    assert.equal(receipt.status, status);
    return receipt;
  };
  return Object.assign(c, {
    done,
    deploy: async (contract, ...args) => (await done(c.deployContract({ ...artifact(contract), args }))).contractAddress,
    write: (contract, address, functionName, ...args) => done(c.writeContract({ abi: artifact(contract).abi, address, functionName, args })),
    read: (contract, address, functionName, ...args) => c.readContract({ abi: artifact(contract).abi, address, functionName, args }),
  });
}
const [a, a2, b] = await Promise.all([A, A2, B].map(open));

/** Waits until the gateways have all that has been settled. */
async function catchUp() {
  const { height } = await network.submit({ key, legs: [leg("bankA", "tick"), leg("bankB", "tick")] }, { timeoutMs: timeout });
  for (const gateway of [a, a2, b]) while (Number((await gateway.getBlock()).megablockHeight) < height) await sleep(20);
}

async function settle(legs, want = "applied") {
  const receipt = await evm.submit(network, { key, legs }, { timeoutMs: timeout });
  assert.equal(receipt.outcome.status, want, JSON.stringify(receipt.outcome));
  await catchUp();
  return receipt;
}

/** Runs a command that must succeed, and returns its output. */
function command(line, verb = "tx --from alice") {
  const { stdout, stderr, status } = spawnSync(MEGABLOCK, `${verb} --timeout 4m ${line}`.split(" "), { encoding: "utf8" });
  assert.equal(status, 0, stdout + stderr);
  return stdout;
}

let td, router, desk;

await step("viem deploys OpenZeppelin's ERC-20, transfers, and reads the past", async () => {
  td = await a.deploy("Token");
  const { blockNumber, logs, transactionHash } = await a.write("Token", td, "transfer", payee, 5n);
  const balance = { abi: artifact("Token").abi, address: td, functionName: "balanceOf", args: [payee] };
  assert.deepEqual([await a.readContract(balance), await a.readContract({ ...balance, blockNumber: blockNumber - 1n })], [5n, 0n]);
  assert.equal(viem.parseEventLogs({ abi: balance.abi, logs })[0].args.value, 5n);
  const block = await a.getBlock({ blockNumber, includeTransactions: true });
  assert.deepEqual(block.transactions, [await a.getTransaction({ hash: transactionHash })]);
  assert.equal((await a.getBlock({ blockHash: block.parentHash })).number, blockNumber - 1n);
  await assert.rejects(a.write("Token", td, "transfer", payee, viem.maxUint256), /ERC20InsufficientBalance/);
  await a.done(a.sendTransaction({ to: payee, value: 7n }));
  assert.equal(await a.getBalance({ address: payee }), 7n);
  await assert.rejects(b.sendTransaction({ to: payee, value: 7n, gas: 21_000n }), /insufficient funds/);
});

await step("viem deploys Uniswap V2", async () => {
  router = await b.deploy("UniswapV2Router02", await b.deploy("UniswapV2Factory", me.address), payee);
  desk = await b.deploy("Desk");
});

let usdInB, tdInB;

await step("an ERC-20 of bankA and the ledger's dollars move to bankB, where Uniswap pools them", async () => {
  await a.write("Port", evm.port, "export", "TD", td, 10n ** 12n);
  await a.write("Token", td, "transfer", evm.addressOf(key.address), 10n ** 24n);
  assert.match(command(`bankA call ${td} approve(address,uint256) ${evm.port} ${viem.maxUint256}`), /outcome +applied/);
  await settle([
    evm.withdraw("bankA", "bankA-TD", 1_000_000_000n), evm.deposit("bankB", me.address, "bankA-TD", "all"),
    leg("ledger", "withdraw", "USD", 500_000_000n), evm.deposit("bankB", me.address, "USD", "all"),
  ]);
  [usdInB, tdInB] = await Promise.all(["USD", "bankA-TD"].map((asset) => b.read("Port", evm.port, "tokenOf", word(asset))));
  assert.equal(await b.read("Token", tdInB, "symbol"), "bankA-TD");
  assert.equal(await b.read("Token", tdInB, "totalSupply") * 10n ** 12n, await a.read("Token", td, "balanceOf", evm.port));
  for (const token of [usdInB, tdInB]) await b.write("Token", token, "approve", router, viem.maxUint256);
  await b.write("UniswapV2Router02", router, "addLiquidity", usdInB, tdInB, 400_000_000n, 400_000_000n, 0n, 0n, me.address, deadline);
  await b.write("UniswapV2Router02", router, "swapExactTokensForTokens", 1000n, 0n, [usdInB, tdInB], me.address, deadline);
});

await step("one bundle borrows, swaps in bankB, pays in bankA and repays, or changes nothing", async () => {
  const look = async () => [await a.read("Token", td, "balanceOf", payee), await b.read("Token", usdInB, "totalSupply"), await b.read("Token", tdInB, "totalSupply")];
  const paying = [
    leg("lending", "flash", "USD", 50_000n),
    evm.call("bankB", desk, calldata("Desk", "swap", router, word("USD"), word("bankA-TD"))),
    evm.deposit("bankA", payee, "bankA-TD", new Feed(1, 0)),
  ];
  const repaying = (least) => [leg("ledger", "withdraw", "EUR", 60_000n), leg("exchange", "swap", 0n, "EUR", "all", 1n), leg("lending", "settle", "USD", least)];
  const before = await look();
  assert.equal((await settle([...paying, ...repaying(10n ** 9n)], "rejected")).outcome.leg, 5);
  assert.deepEqual(await look(), before);

  await settle([...paying, ...repaying(0n)]);
  const [paid, dollars, deposits] = (await look()).map((amount, i) => amount - before[i]);
  assert(paid > 49_000n * 10n ** 12n && dollars === 50_000n && deposits * 10n ** 12n === -paid);
  const logs = await a.getContractEvents({ abi: artifact("Token").abi, address: td, eventName: "Transfer", args: { from: evm.port, to: payee }, fromBlock: 0n });
  assert.deepEqual(logs.map((log) => log.args.value), [paid]);
  assert.equal((await a.getTransactionReceipt({ hash: logs[0].transactionHash })).from, evm.addressOf(key.address));

  const line = `lending flash USD 50000, bankB call ${desk} swap(address,bytes32,bytes32) ${router} USD bankA-TD, bankA deposit ${payee} bankA-TD all, ` +
    "ledger withdraw EUR 60000, exchange swap 0 EUR all 1, lending settle USD 0";
  assert.match(command(line), /bytes of padding[^]*outcome +applied/);
});

await step("a leg that is prepared for later is padded before it is sealed", async () => {
  const file = `${MEGABLOCK_HOME}/deal.json`;
  command(`--reference 1 --prepare ${file} bankB call ${desk} burn(uint256) 600000`);
  spawnSync(MEGABLOCK, ["sign", file, "--key", "alice"]);
  assert.match(command(file, "send --sponsor alice"), /bytes of padding[^]*outcome +applied/);
});

await step("a repeat is the same payment, although its dry run finds no padding", async () => {
  for (let i = 0; i < 2; i++) command(`--reference 2 bankB call ${desk} burn(uint256) 600000`);
});

await step("a call gets the gas to do all of its work, even if it would not fail without", async () => {
  for (const name of ["tryBurn", "burnIfAble", "demand"]) {
    const { outputs } = await settle([evm.call("bankB", desk, calldata("Desk", name, 900_000n)), evm.call("bankB", desk, calldata("Desk", name, 300_000n))]);
    assert.deepEqual(outputs.map(({ values }) => values[0].at(-1)), [1, 1], name);
    assert.match(command(`bankB call ${desk} ${name}(uint256) 1900000`), /result +1\n[^]*outcome +applied/, name);
  }
});

await step("an address that fails its checksum is refused", async () => {
  const slip = me.address.replace(/6$/, "7");
  assert.throws(() => evm.deposit("bankA", slip, "USD", "all"), /fails its checksum/);
  assert.throws(() => evm.call("bankA", slip), /fails its checksum/);
  assert.throws(() => evm.signed("bankA", { from: slip, nonce: 0, deadline, gas: 1n }, td), /fails its checksum/);
});

await step("a contract tells the oracle's price from a typed one", async () => {
  const price = leg("oracle", "require", 0n, 0n, 9_999_999n);
  const priced = (value) => evm.call("bankB", desk, calldata("Desk", "priced", viem.keccak256(price.call)), value);
  await settle([price, priced(new Feed(0, 0))]);
  assert.match((await settle([price, priced(1_000_000n)], "rejected")).outcome.reason, /no such fed value/);
});

await step("an Ethereum key signs a bundle over two instances, and a gateway relays it", async () => {
  const other = "0x" + "22".repeat(20);
  const signer = { from: me.address, nonce: await b.getTransactionCount(me), deadline, gas: 400_000n };
  const first = evm.signed("bankB", signer, evm.port, calldata("Port", "give", word("bankA-TD"), 7n));
  const second = (to) => evm.deposit("bankA", to, "bankA-TD", "all");
  const signature = await b.signTypedData(evm.typedData(b.chain.id, await b.request({ method: "megablock_actor" }), [first, second(other)]));
  const relay = (...legs) => b.request({ method: "megablock_sendBundle", params: [evm.forGateway(legs)] });
  await assert.rejects(relay(evm.withSignature(first, signature), second(payee)), /has not signed this bundle/);
  await assert.rejects(relay(leg("ledger", "withdraw", "USD", 1n), second(payee)), /needs an eth_signed leg/);
  const outcome = await relay(evm.withSignature(first, signature), second(other));
  assert.equal(outcome.status, "applied");
  assert.deepEqual(await relay(evm.withSignature(first, signature), second(other)), outcome);
  await assert.rejects(relay(evm.withSignature(first, signature), second(payee)), /next nonce/);
  await catchUp();
  assert.equal(await a.read("Token", td, "balanceOf", other), 7n * 10n ** 12n);
});

await step("one sender's transactions come in reverse order through two gateways", async () => {
  const nonce = await a.getTransactionCount(me);
  const hashes = [];
  for (let i = 5; i >= 0; i--) {
    const serializedTransaction = await me.signTransaction({ chainId: a.chain.id, nonce: nonce + i, to: payee, gas: 21_000n, maxFeePerGas: 0n, type: "eip1559" });
    await assert.rejects(b.sendRawTransaction({ serializedTransaction }), /invalid chain id/);
    hashes.push(await (i % 2 ? a : a2).sendRawTransaction({ serializedTransaction }));
  }
  for (const hash of hashes) assert.deepEqual(await a.done(hash), await a2.done(hash));
  await assert.rejects(a.sendTransaction({ to: payee, nonce, gas: 22_000n }), /nonce too low/);
});

await step("many logs fit, and what can never fit fails at once", async () => {
  assert.equal((await b.write("Desk", desk, "noise", 1000n)).logs.length, 1000);
  await assert.rejects(b.write("Desk", desk, "noise", 2000n), /its logs take/);
  await b.done(b.sendTransaction({ to: desk, gas: 5_000_000n, data: calldata("Desk", "noise", 2000n) }), "reverted");
  await assert.rejects(b.sendTransaction({ to: desk, gas: 2n ** 24n + 1n }), /gas limit too high/);
  await assert.rejects(b.sendTransaction({ to: desk, gas: 20_999n }), /intrinsic gas too low/);
  await assert.rejects(b.sendTransaction({ to: desk, gas: 2n ** 24n, data: "0x" + "00".repeat(125_000) }), /a transaction has 64 to/);
});

await step("ethers deploys, waits for confirmations, polls a filter and subscribes", async () => {
  const provider = new ethers.JsonRpcProvider(A, undefined, { pollingInterval: 100, cacheTimeout: -1 });
  const socket = new ethers.WebSocketProvider(A.replace("http", "ws"));
  const factory = new ethers.ContractFactory(artifact("Token").abi, artifact("Token").bytecode, ethers.Wallet.fromPhrase(phrase, provider));
  const token = await (await factory.deploy()).waitForDeployment();
  let hear;
  const heard = new Promise((resolve) => (hear = resolve));
  await token.connect(socket).once("Transfer", (_from, _to, value) => hear(value));
  const head = new Promise((resolve) => socket.once("block", resolve));
  await socket.getBlockNumber();
  const filter = await a.createEventFilter({ address: token.target });
  await (await token.transfer(payee, 9n)).wait(2);
  assert.equal(await heard, 9n);
  assert((await head) > 0);
  assert.deepEqual([(await a.getFilterChanges({ filter })).length, (await a.getFilterChanges({ filter })).length], [1, 0]);
  assert.equal((await token.queryFilter(token.filters.Transfer(null, payee))).length, 1);
  assert.equal((await a.getFeeHistory({ blockCount: 4, rewardPercentiles: [10, 90] })).reward.length, 4);
  provider.destroy();
  await socket.destroy();
});

network.close();
process.exit();
