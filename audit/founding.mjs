// Founds a network of one as operations.md says, with `init` and `genesis` and their defaults, and notes what a stranger and the retention can do to it.
import { randomBytes } from "node:crypto";
import * as fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Node } from "./network.mjs";
import * as W from "./wire.mjs";

const OPENING = 5000000, WINDOW = 64;
const TIPPED = [["names", "register", "free", 86400, 1000], ["escrow", "open", 1, "@" + "11".repeat(32), "@" + "22".repeat(32), 60, 1000], ["auction", "list", 1, 60, 1], ["invoices", "issue", 1, "@" + "11".repeat(32), 5, 60, 1]];
const LOANS = [["lending", "flash", "USD", 1], ["exchange", "payout", "USD", 1], ["ledger", "withdraw", "USD", 1]];

// An address in bech32m (BIP 350) with the prefix mb.
function checksummed(hex) {
  const groups = (number, count) => Array.from({ length: count }, (_, i) => Number((number >> BigInt(5 * (count - 1 - i))) & 31n));
  const data = groups(BigInt(`0x${hex}`) << 4n, 52), generator = [0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3];
  const step = (sum, group) => generator.reduce((next, g, i) => ((sum >> (25 + i)) & 1 ? next ^ g : next), ((sum & 0x1ffffff) << 5) ^ group);
  const sum = [3, 3, 0, 13, 2, ...data, 0, 0, 0, 0, 0, 0].reduce(step, 1) ^ 0x2bc830a3;
  return "mb1" + [...data, ...groups(BigInt(sum), 6)].map((group) => "qpzry9x8gf2tvdw0s3jn54khce6mua7l"[group]).join("");
}

export async function found({ binary, home: dir }, port) {
  const node = new Node({ binary, name: "founded", home: `${dir}/founded`, port: port + 1, applications: [], onExit() {}, onOrphans() {} });
  const [operator, stranger] = [0, 1].map(() => W.account(randomBytes(32))), treasurer = operator.address.slice(1);
  const run = async (...args) => { const { exit, output } = await node.command(args, 20000); W.need(exit === 0, `megablock ${args[0]}: ${output}`); };
  const reply = async (call, request) => { const answer = await node.post(call, request, 10000); W.need(answer.reply, `${call}: ${JSON.stringify(answer)}`); return answer.reply; };
  await run("init", "--mesh", `127.0.0.1:${port}`, "--api", `127.0.0.1:${port + 1}`, "--admin", `127.0.0.1:${port + 2}`);
  fs.writeFileSync(`${dir}/balances.csv`, `account,asset,millionths\n${treasurer},USD,${OPENING}\n`);
  await run("genesis", "--network", "founded", "--operator", checksummed(treasurer), "--balances", `${dir}/balances.csv`, "--out", `${dir}/founded-genesis`, `${node.home}/validator.json`);
  fs.cpSync(`${dir}/founded-genesis`, node.home, { recursive: true });
  // A short window and retention, so that only the wait for an archive keeps the first heights.
  fs.writeFileSync(`${node.home}/genesis.json`, fs.readFileSync(`${node.home}/genesis.json`, "utf8").replace(/"window": \d+/, `"window": ${WINDOW}`));
  node.configure("retention", "'2s'");
  node.start();
  try {
    await run("status", "--wait");
    const { genesisHash } = await reply("GetStatus", {}), status = () => reply("GetStatus", {}), tips = [];
    for (const leg of [...TIPPED, ...LOANS]) {
      const raw = W.sign(stranger, genesisHash, Number((await status()).height) + WINDOW / 2, [leg, ["ledger", "deposit", stranger.address, "USD", "all"]]);
      const { outcome } = (await reply("Submit", { transaction: raw.toString("base64"), wait: true })).fate.receipt;
      tips.push(outcome.status === "STATUS_REJECTED" && !outcome.leg && /^(limit|funds|liquidity)$/.test(outcome.code) ? "rejected" : JSON.stringify(outcome));
    }
    const supply = W.readValues(new W.Reader(W.b64((await reply("Query", { application: "ledger", key: W.call(["supply"]).toString("base64") })).value)));
    for (let end = Date.now() + 60000; Number((await status()).height) < 3 * WINDOW; await sleep(500)) W.need(Date.now() < end, "the founded chain does not grow");
    return { founded: true, opening: OPENING, tips, supply: `${supply}`, oldest: Number((await status()).oldestHeight ?? 0) };
  } finally { await node.stop(); }
}

// Starts a network of one without `lending`, which later comes with the data that it has in `foreign`, a copy of a home of another chain.
export async function launch({ binary, home: dir }, port, foreign) {
  const node = new Node({ binary, name: "launched", home: `${dir}/launched/validator0`, port: port + 1, applications: [], onExit() {}, onOrphans() {} }), data = "data/applications/lending";
  const { exit, output } = await node.command(["testnet", "--validators", "1", "--base-port", `${port}`, "--out", `${dir}/launched`], 20000), states = new Set();
  W.need(exit === 0, `megablock testnet: ${output}`);
  const watch = async (ms, done) => { for (const end = Date.now() + ms; Date.now() < end; await sleep(50)) { const { reply } = await node.post("GetStatus", {}, 2000); if (reply && done(reply)) return reply; } };
  node.switchable("lending"); node.fail(true); node.start();
  try {
    W.need(await watch(30000, () => true), "the launched node gives no status");
    const from = Date.now(), first = await watch(40000, (s) => s.height), waited = Date.now() - from;
    fs.rmSync(`${node.home}/${data}`, { recursive: true, force: true }); fs.cpSync(`${foreign}/${data}`, `${node.home}/${data}`, { recursive: true });
    const copied = `${fs.readdirSync(`${node.home}/${data}`, { recursive: true })}`;
    node.fail(false);
    const started = await watch(30000, () => `${fs.readdirSync(`${node.home}/${data}`, { recursive: true })}` !== copied || /another (chain|genesis|network)/.test(node.lastWords));
    await watch(4000, (s) => void states.add(s.applications.find((a) => a.name === "lending").state));
    return { launched: true, waited, started: !!started, states: [...states], grew: !!(await watch(10000, (s) => Number(s.height) > Number((started ?? first)?.height) + 4)) };
  } finally { await node.stop(); }
}
