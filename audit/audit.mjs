// Networks under faults, a few side by side and each from a process of its own; each record is checked, and then doctored. See README.md.
import { fork } from "node:child_process";
import { randomBytes } from "node:crypto";
import * as fs from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { accounts } from "./accounts.mjs";
import { BANK, MEMBER, bankJobs, configureBank } from "./bank.mjs";
import { check } from "./check.mjs";
import { AMENDED } from "./council.mjs";
import { doctor, doctorReturns } from "./doctor.mjs";
import { audit, CROWD, FAR, FAULTS, RETURNS, SHORT } from "./faults.mjs";
import { MARKET } from "./market.mjs";
import { ordering } from "./ordering.mjs";
import { brokenBy, PROMISES, tried } from "./promises.mjs";
import { returns } from "./returns.mjs";
import { service } from "./service.mjs";
import { standing } from "./standing.mjs";

const but = (pattern) => Object.keys(FAULTS).filter((f) => !pattern.test(f)), FOUR = { powers: [1, 1, 1, 1], sets: { third: [3], half: [0, 1], over: [1, 2], last: [0] } };
const NETWORKS = { // `after` names the network whose faults must have ended first
  equal: { ...FOUR, followers: 1, faults: but(/^pruning|^all lose|^wipe the data|wakes|is gone|hears nothing/), lies: true,
    configure: (nodes) => nodes.forEach((n) => n.power && n.interpose("notary")) },
  // A short window and retention bring expiry, pruning and snapshots into the run. validator0 is an archive, and the last two keep their history.
  unequal: { powers: [7, 5, 4, 3, 3, 2, 1], window: 120, sets: { third: [1, 3], half: [0, 2, 6], over: [1, 2], last: [6] }, faults: but(/^wrong|upgrade|^one application|^cut off|comes back into|^over a third/),
    configure: ([first, ...rest]) => { first.configure("archive", (first.archive = true)); rest.slice(0, -2).forEach((n) => { n.configure("retention", "'5s'"); n.prunes = true; }); } },
  returns: { ...FOUR, after: "equal", followers: 1, schedule: RETURNS, rate: 150, commands: true, configure: (nodes) => nodes.at(-1).serveOnlyMembers(randomBytes(32).toString("hex")) },
  far: { ...FOUR, after: "equal", schedule: FAR, rate: 50, configure() {} },
  short: { ...FOUR, after: "unequal", followers: 2, window: 64, quarantine: true, schedule: SHORT, rate: 150, commands: true, configure: (nodes) => nodes.forEach((n, i) => {
    n.switchable("lending");
    if (i < 2) n.interpose("notary");
    if (n.power) n.configure("retention", `'${(n.retention = 10000) / 1000}s'`); else n.configure("archive", true);
    n[i === 4 ? "archive" : "prunes"] = true; // the second archive will have a gap, and is judged by the rule `archive`
  }) },
  crowd: { after: "short", powers: [1, 1, 1, 1, 1, 1, 1, 1, 1, 20], sets: { third: [0], over: [1, 2, 3, 4, 5, 6, 7, 8], last: [1] }, schedule: CROWD, rate: 50, configure() {} },
  // Its powers, keys and prices come by a motion, and its old disks are from before that.
  amended: { after: "far", firstPowers: [1, 1, 1, 1], powers: [7, 6, 5, 4], sets: { third: [1], half: [0, 3], over: [1, 2], last: [3] }, followers: 1, schedule: AMENDED, rate: 100, commands: true, configure() {} },
  // The public quotas are those of a real genesis, the founders' are too small for the load, and the nodes have the least capacity.
  market: { ...FOUR, followers: 1, window: 240, prices: { public_rate: 625, founder_rate: 50 }, schedule: MARKET, rate: 50, configure: (nodes) => {
    nodes.forEach((n) => { n.cores = 4; n.configure("capacity", 10000); });
    nodes[0].interpose("notary"); nodes[4].configure("archive", true);
  } },
  // Its validators prune, and its keys, powers and prices come by a motion. The last validator and the archive serve only members, of which one has a scope.
  bank: { after: "market", firstPowers: [1, 1, 1, 1], powers: [7, 6, 5, 4], sets: { third: [1], half: [0, 3], over: [1, 2], last: [3] }, followers: 1, window: 240, schedule: BANK, rate: 50, more: bankJobs,
    configure: (nodes, load) => configureBank(nodes, load.accounts[MEMBER].address.slice(1)) },
};
const noted = (figures) => STRICT && Object.keys(figures).some((k) => k.startsWith("note_") && !/^note_(moved|caught_up|damage)$/.test(k)); // those three only say how a fault went
const SIGNALS = ["SIGINT", "SIGTERM", "SIGHUP"], { ONLY, KEEP, STRICT, ACCEPT = "" } = process.env, began = Number((process.env.BEGAN ??= Date.now())), LIMIT = 1500000;

async function stage(name, binary, scratch, log) {
  const { schedule = FAULTS, faults = Object.keys(schedule), ...network } = NETWORKS[name], chosen = faults.filter((f, i) => !i || new RegExp(ONLY ?? "").test(`${name}: ${f}`));
  if (chosen.length === 1) return;
  return { cut: !!ONLY, narrow: schedule !== FAULTS /* it need have no stall */, ...(await audit({ rate: 250, ...network, schedule, faults: chosen, slot: Object.keys(NETWORKS).indexOf(name), binary, dir: join(scratch, name), deadline: began + LIMIT - 180000, log })) };
}
async function reread(file) {
  const lines = [];
  for await (const line of createInterface({ input: fs.createReadStream(file) })) lines.push(JSON.parse(line));
  return lines[0]?.calls === lines.length - 1 && { ...lines[0], calls: lines.slice(1) }; // one that is cut short is as good as none
}

async function one(name, binary, scratch) {
  for (const s of [...SIGNALS, "disconnect"]) process.on(s, () => process.exit(2)); // which ends the nodes
  const log = (line) => console.log(`${name}: ${line}`), file = join(scratch, `${name}.jsonl`), again = binary === scratch;
  const record = again ? fs.existsSync(file) && (await reread(file)) : await stage(name, binary, scratch, log);
  await new Promise((sent) => process.send({ ended: true }, sent));
  if (!record) return {};
  record.half = NETWORKS[name].sets.half?.map((i) => Object.keys(record.nodes)[i]);
  const save = () => { const fd = fs.openSync(file, "w"); for (const line of [{ ...record, calls: record.calls.length }, ...record.calls]) fs.writeSync(fd, JSON.stringify(line) + "\n"); };
  if (KEEP && !again) save();
  const of = (kind) => record.events.filter((x) => x[kind]).map((x) => x[kind]), faults = of("fault").filter((f) => !of("unstaged").includes(f));
  const { schedule = FAULTS, faults: planned = Object.keys(schedule) } = NETWORKS[name], whole = !record.cut && planned.every((f) => faults.includes(f));
  const { chain, methods, ...first } = check(record), broken = {};
  const figures = { faults: of("fault").length - 2, skipped: of("skipped").length, unstaged: of("unstaged").length, violations: 0, answers_by_a_follower: record.calls.filter((e) => e.reply && e.node.startsWith("follower")).length };
  const add = (k, n) => (figures[k] = (figures[k] ?? 0) + n);
  for (const { violations, counts, notes } of [first, standing(record, chain), returns(record, chain), ordering(record, chain), service(record, chain), accounts(record, chain)]) {
    for (const [rule, all] of Object.entries(violations)) {
      const kinds = new Map(all.toReversed().map((v) => [v.replace(/ \(\w[\w-]*, during|, \d\d:.*|[0-9a-f]{64}|\d+/g, ""), v])); // the first of each kind, in each fault
      add("violations", all.length); add(`broke_${rule}`, all.length);
      log(`VIOLATION of "${rule}", ${all.length} times:\n  ${[...kinds.values()].slice(0, 12).join("\n  ")}`);
      for (const v of all) for (const p of brokenBy(rule, v).length ? brokenBy(rule, v) : ["other"]) { const where = `${rule} in "${name}: ${v.match(/during "(.*)"/)?.[1] ?? "the run"}"`; (broken[p] ??= {})[where] = (broken[p][where] ?? 0) + 1; }
    }
    for (const [k, all] of Object.entries(notes)) { add(`note_${k}`, all.length); log(all.length > 8 ? `note: ${k}, ${all.length} times, such as ${all[0]}` : `note: ${k}:\n  ${all.join("\n  ")}`); }
    for (const [k, n] of Object.entries(counts)) add(k, n);
  }
  if (!KEEP && !again && (figures.violations || noted(figures) || figures.skipped || figures.unstaged)) save();
  await new Promise((sent) => process.send({ figures, methods, faults, broken, whole }, sent));
  const old = NETWORKS[name].lies && !record.cut && !figures.skipped && figures.conservation_sweeps ? doctor(record, chain, log) : { planted: 0, missed: [] }, more = doctorReturns(name, record, chain, faults, log);
  return { lies: { planted: old.planted + more.planted, missed: [...old.missed, ...more.missed] } };
}

async function all(binary) {
  const again = fs.statSync(binary).isDirectory(), scratch = again ? binary : fs.mkdtempSync(join(tmpdir(), "bb")), totals = { violations: 0 }, methods = new Set(), children = [], ended = {};
  const lies = { planted: 0, missed: [] }, faults = [], broken = {}, missing = new Set(Object.keys(NETWORKS)); // those without a record of all their faults
  let trouble;
  const abort = (why) => { trouble ??= why; children.aborted = true; for (const c of children) { c.kill("SIGTERM"); setTimeout(() => c.kill("SIGKILL"), 5000); } }; // only the checks ignore SIGTERM, and by then no node runs
  for (const s of SIGNALS) process.on(s, () => abort("INTERRUPTED"));
  setTimeout(abort, LIMIT, "OUT_OF_TIME");
  await Promise.all(Object.entries(NETWORKS).map(async ([name, { after }]) => {
    let end;
    ended[name] = new Promise((done) => (end = done));
    await ended[after];
    if (children.aborted) return end();
    await new Promise((done) => children.push(fork(fileURLToPath(import.meta.url), [name, binary, scratch]).on("message", (m) => {
      if (m.ended) end();
      if (m.whole) missing.delete(name);
      for (const [k, n] of Object.entries(m.figures ?? {})) totals[k] = (totals[k] ?? 0) + n;
      for (const [p, where] of Object.entries(m.broken ?? {})) broken[p] = { ...broken[p], ...where };
      m.methods?.forEach((x) => methods.add(x)); faults.push(...(m.faults ?? []));
      lies.planted += m.lies?.planted ?? 0; lies.missed.push(...(m.lies?.missed ?? []));
    }).on("close", (status) => { if (status !== 0) trouble ??= "ERROR"; end(); done(); })));
  }));
  const accepted = (p) => ACCEPT.split(",").includes(`P${p}`), numbers = Object.keys(PROMISES), list = (ps) => ps.map((p) => `P${p}`).join(" ") || "none";
  const failed = Object.keys(broken).some((p) => !accepted(p)) || lies.missed.length || noted(totals) || (again && !ONLY && missing.size);
  const verdict = failed ? "FAIL" : trouble ?? (totals.skipped ? "OUT_OF_TIME" : totals.unstaged ? "ERROR" : ONLY || missing.size || !lies.planted ? "PARTIAL" : "PASS");
  if (again || KEEP || failed || verdict === "OUT_OF_TIME" || verdict === "ERROR") console.log(`logs and records are in ${scratch}`); else fs.rmSync(scratch, { recursive: true, force: true, maxRetries: 10 });
  const figures = { ...(trouble && { trouble }), ...totals, methods_applied: methods.size }, kept = numbers.filter((p) => PROMISES[p] && !broken[p] && tried(p, faults, totals));
  console.log("figures:", Object.entries(figures).map((f) => f.join("=")).join(" "));
  for (const [p, where] of Object.entries(broken)) console.log(`${PROMISES[p] ? `P${p} BROKEN${accepted(p) ? ", and accepted" : ""}, ${PROMISES[p][0]}` : "BROKEN, under no number"}: ${Object.entries(where).map(([w, n]) => `${w} (${n})`).join(", ")}`);
  console.log(`kept: ${list(kept)}\nnot tried in this run: ${list(numbers.filter((p) => PROMISES[p] && !broken[p] && !kept.includes(p)))}\nnot checked here: ${list(numbers.filter((p) => !PROMISES[p]))}`);
  console.log(`${verdict} broken=${Object.keys(broken).map((p) => (PROMISES[p] ? `P${p}` : p)).join() || "none"} kept=${kept.length}/${numbers.filter((p) => PROMISES[p]).length}${ACCEPT && ` accepted=${ACCEPT}`}${trouble ? ` trouble=${trouble}` : ""}${missing.size ? ` incomplete=${[...missing]}` : ""}`,
    `faults=${totals.faults ?? 0} skipped=${totals.skipped ?? 0} unstaged=${totals.unstaged ?? 0} violations=${totals.violations} lies_caught=${lies.planted - lies.missed.length}/${lies.planted} seconds=${Math.round((Date.now() - began) / 1000)}`);
  process.exit(verdict === "PASS" ? 0 : failed || verdict === "OUT_OF_TIME" ? 1 : 2);
}

if (process.send) process.send(await one(...process.argv.slice(2)), () => process.exit(0));
else if (process.argv.length === 3) await all(resolve(process.argv[2]));
else { console.error("usage: run MEGABLOCK_BINARY, or run FOLDER to judge again the records that a run has kept"); process.exit(2); }
