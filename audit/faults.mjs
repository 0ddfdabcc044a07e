// Runs one network through a schedule of faults under load, and returns the record.
import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { say } from "./conflict.mjs";
import { found } from "./founding.mjs";
import { Load } from "./load.mjs";
import { create } from "./network.mjs";
import * as W from "./wire.mjs";

const LONG = 8500; // well past the 5 s within which a node must notice a stall, or being cut off
export const each = (nodes, f) => Promise.all(nodes.map(f)), pick = (a) => a[Math.floor(Math.random() * a.length)];
const eager = (nodes) => nodes.forEach((n) => (n.eagerUntil = Date.now() + 1500));
export const start = (nodes) => { nodes.forEach((n) => { n.start(); n.status = null; }); eager(nodes); };
export const down = (nodes) => each(nodes, (n) => n.kill());
export const until = async (ms, f) => { for (const end = Date.now() + ms; !f() && Date.now() < end; ) await sleep(20); return f(); };
const signal = (nodes, name, app) => nodes.forEach((n) => { if (app && !n.pids(app).length) throw new Error(`${n.name} runs no ${app} to send ${name} to`); n.signal(name, app); });
export const paused = async (nodes, ms, app) => { signal(nodes, "SIGSTOP", app); await sleep(ms); signal(nodes, "SIGCONT", app); };
const shoot = async (nodes, apps, ms) => { for (const end = Date.now() + ms; Date.now() < end; eager(nodes), await sleep(300 + Math.random() * 400)) for (const n of nodes) n.signal("SIGKILL", pick(apps)); };
export const oneWay = (from, to, how) => Object.fromEntries(from.flatMap((a) => to.map((b) => [`${a.name}>${b.name}`, how])));
const between = (a, b, how) => ({ ...oneWay(a, b, how), ...oneWay(b, a, how) }), HOLD = { hold: true }, RESET = { reset: true };

// Waits through a stall, and then asks the command line about it, from the client's home and from that of each of `nodes`.
async function stalled(x, nodes) {
  await sleep(LONG - 1500);
  await Promise.all([sleep(1500), ...[x.client, ...nodes].map((n) => x.command(n, ["status", "--timeout", "1s"]))]);
}
async function wrong(x, nodes, must) { // then mended as operations.md says: stop, repair, start
  x.note({ wrong: must === "move" ? "KIND_DISSENT" : "KIND_DISPUTE" });
  nodes.forEach((n) => n.lie(true));
  await until(10000, () => (must === "move" ? nodes : x.validators).every((n) => n.status?.disagreements));
  if (must === "move") { await down(nodes); start(nodes); x.note({ dissenters: nodes.map((n) => n.name) }); } // a dissent outlives a restart
  await x.window(must, must === "move" ? sleep(3500) : stalled(x, []));
  if (must === "move") { await until(10000, () => nodes.every((n) => n.status?.disagreements)); await sleep(300); } // one that is slow to start is heard too
  await down(nodes); x.note({ dissenters: [] }); nodes.forEach((n) => n.lie(false)); start(nodes);
}
// "Replacing a disk": when `status --wait` ends, the node must have every receipt back.
// No document promises a time, so if `patient`, it is given another 45 s for as long as the last have made its lag smaller.
async function settled(x, node, patient) {
  const lag = (s = node.status) => x.load.height - Math.min(...[s, ...(s?.applications ?? [])].map((a) => Number(a?.height ?? 0))) + Number(s?.backfillHeights ?? 0);
  let wait, before;
  do { before = lag(); wait = await x.command(node, ["status", "--wait", "--timeout", "45s"]); }
  while (patient && wait.exit === 1 && (await until(3000, () => node.status)) && lag() < before);
  wait.wanted = 0;
  if (!wait.exit && !node.prunes) await x.load.recall(node, true);
}
// No document says how far behind a node must be to choose a snapshot, and here it never does. So at first it reaches only peers that prune.
async function bySnapshot(x, node, copy) {
  await x.stop(node); await node.restore(copy);
  await x.links(between([node], x.but([node]).filter((n) => !n.prunes), RESET), async () => { start([node]); await until(20000, () => Number(node.status?.oldestHeight) > 1 && node.status.applications.every((a) => Number(a.height) >= Number(node.status.height) - 6)); await sleep(500); });
  node.skipped = Number(node.status?.oldestHeight) - 1;
}
async function backfilled(x, node, patient) { // it "asks the others again when they are back", and is in the end "kept from" height 1
  await until(30000, () => Number(node.status?.oldestHeight) === 1);
  await settled(x, node, patient);
  x.note({ backfilled: node.skipped });
}
// "A third has lost its records", step by step.
async function recover(x, lost, gone, parts, end = (n) => n.kill()) {
  await each([...lost, ...gone], end); await each(lost, (n) => n.restore(null, parts)); start(lost);
  await x.window("stand", stalled(x, lost));
  const recoverSigner = (n, name, exit) => x.command(n, ["recover-signer", "--confirm", name, ...gone.flatMap((g) => ["--gone", g.name])], exit);
  await recoverSigner(lost[0], lost[0].name, 1); // refused while the node runs
  for (const n of lost) { await x.stop(n); await recoverSigner(n, "somebody", 1); await recoverSigner(n, n.name, 0); start([n]); }
  if (lost.length === x.validators.length) { // Nobody can show that no later block had receipts, so nothing is signed until the operators give those up.
    const named = (n) => n.status?.detail?.match(/--void-above (\d+)/)?.[1];
    await x.window("stand", Promise.all([sleep(4000), until(20000, () => lost.every(named))]), { rule: "void" });
    const heights = lost.map(named);
    x.note({ voids: heights });
    for (const [i, n] of lost.entries()) { await x.stop(n); await x.command(n, ["recover-signer", "--confirm", n.name, "--void-above", heights[i] ?? `${x.load.height}`], 0); start([n]); }
  }
  await each(lost, (n) => settled(x, n));
  x.note({ recovered: lost.map((n) => n.name) });
}

const wipe = async (nodes) => { await down(nodes); await each(nodes, (n) => n.restore()); start(nodes); };
const lagOf = (x, n) => x.load.height - Number(n.status?.height ?? 0);
export const caughtUp = (x, n) => n.status?.ready && (n.status.voting || !n.power) && lagOf(x, n) < 16;
const words = (nodes) => nodes.map((n) => `${n.name}: ${n.status?.phase} at ${n.status?.height ?? 0}${n.status?.detail ? `, ${n.status.detail}` : ""}`).join("; ");
// Waits up to `ms` for heights that were proposed and decided from now on. `rule` is broken if there are none.
async function moves(x, rule, ms, what) {
  const from = Date.now(), height = x.load.height, moved = await until(ms, () => x.load.height >= height + 4);
  await sleep(200);
  x.note({ moves: rule, from, what, words: words(x.all.filter((n) => n.child)) });
  return moved;
}
// Starts a node that is behind, on these links, and watches it until it has caught up, or for `ms`. `rule` is broken if it has not, and is not gaining either.
const chase = (x, n, rule, links, ms, what, near = 24) => x.links(links, async () => {
  const from = Date.now();
  start([n]);
  await until(ms, () => n.status && lagOf(x, n) <= near / 2);
  await sleep(2000);
  x.note({ chases: n.name, rule, from, near, what, words: words([n]) });
});
// A node is away while the chain has a rate worth the name, and returns on a link that takes `times` what it was sent before.
async function thin(x, n, times, bytes, count, ms, more = () => ({})) {
  const others = x.but([n]), end = x.load.ballast(others, bytes, count, ms), taken = async () => Object.entries(await x.setLinks({})).reduce((sum, [link, n1]) => sum + (link.endsWith(`>${n.name}`) ? n1 : 0), 0);
  try {
    await sleep(1000);
    const t = Date.now(), before = await taken();
    await sleep(5000);
    const rate = Math.round((1000 * ((await taken()) - before)) / (Date.now() - t)), how = { shared: n.name, capacity: times * rate, delay: 20, exact: true };
    await down([n]); await sleep(15000);
    await chase(x, n, "thin_link", { ...oneWay(others, [n], how), ...more(how) }, 60000, `on a link of ${times} times the ${rate} bytes a second that it is sent when it is current`);
  } finally { end(); }
}
async function replaying(n, during) { // whenever it starts meanwhile, it neither leaps nor takes a snapshot
  n.configure("snapshots", false);
  await during().finally(() => n.configure("snapshots", true));
}
async function everLater(x, n, peers, what) { // from an empty data folder
  await until(90000, () => x.load.height > 500);
  await down([n]); await n.restore(null, ["data"]);
  await replaying(n, () => chase(x, n, "late_peers", oneWay(peers, [n], { delay: 400, later: 1500, since: Date.now(), most: 60000 }), 60000, what));
}
const far = (x, ms) => oneWay(x.all, x.all, { delay: ms, exact: true });
// A node is away for `ms`, and is asked everything just before it can answer and just after. If `deaf`, its links then stay silent for a while.
async function wakes(x, n, ms, how, deaf) {
  const silent = between([n], x.but([n]), HOLD), from = Date.now(), asked = [];
  if (how === "paused") signal([n], "SIGSTOP"); else await x.setLinks(silent);
  x.note({ links: true });
  await sleep(ms - 400);
  if (deaf) await x.setLinks(silent);
  if (!n.token) asked.push(x.load.shipped(n));
  asked.push(x.load.burst(n, 4000)); await sleep(400);
  x.note({ woke: n.name, from });
  if (how === "paused") signal([n], "SIGCONT"); else await x.setLinks({});
  for (const wait of [0, 5, 15, 30, 50, 100, 200, 400]) { await sleep(wait); asked.push(x.load.burst(n, 3000)); }
  await Promise.all(asked); await x.setLinks({}); x.note({ links: false });
}
// A validator votes where only one other hears it. It is then rolled back to a backup, and returns among those that have never heard that vote.
async function rollBack(x, n, backup, restore, rule, attempts = 1) {
  const [witness, ...rest] = x.validators.filter((v) => v !== n), others = [...rest, ...x.followers], cut = { ...between([witness], others, RESET), ...between(rest, rest, RESET) };
  const apart = { ...cut, ...between([n], others, RESET) }, vote = (v) => v.status?.stall?.voters?.find((w) => w.validator === n.name).prevote;
  for (let attempt = 0, twice; attempt < attempts && !twice; attempt++) {
    await until(30000, () => x.all.every((v) => caughtUp(x, v)));
    await x.links(oneWay([n], x.but([n]), HOLD), async () => {
      await sleep(300);
      if (backup === "recent") await n.save(backup);
      await sleep(400);
      for (let height = x.load.height + 1, end = Date.now() + 24000; Date.now() < end; ) { // until it is the witness's turn to propose, for 24 terms at most
        const { reply } = await x.load.ask(witness, "GetRoots", { height, proof: {} });
        if (reply && height++ >= x.load.height && W.firstProposer(x.genesis, W.readCertificate(W.b64(reply.certificate.encoding), () => x.genesis.validators, x.load.hash)) === witness.name) break;
      }
      await x.setLinks(apart); await sleep(1500);
      await down([n]); await restore(backup);
      x.note({ [rule === "rollback" ? "rolledBack" : "restored"]: n.name }); n.mayExit = rule === "rollback";
      await x.setLinks({ ...cut, ...between([witness], [n], RESET), ...between([n], others, { delay: 250, exact: true }) });
      start([n]); n.eagerUntil = Date.now() + 8000; await until(8000, () => n.status?.voting);
      await x.setLinks({ ...cut, ...between([witness], [n], RESET), ...between([n], others, HOLD) }); // so the round stays open, and each status shows the votes that it has seen
      await until(7000, () => vote(n) && vote(witness));
      twice = vote(n) && vote(witness) && vote(n).round === vote(witness).round && vote(n).block !== vote(witness).block;
    });
    await sleep(1500); n.mayExit = false;
    if (!n.child) start([n]);
  }
}
// With one of four down, the chain needs every other validator. If one of those is only restarted it votes at once. If it is rebooted it must not, however long it waits.
async function needed(x, reboots) {
  const [away] = x.third, [n] = x.last, said = (s) => [s?.detail, ...(s?.warnings ?? [])].join("; ");
  await down([away]);
  await until(10000, () => said(n.status).includes(away.name)); await sleep(1000);
  const warning = n.status?.warnings?.join("; ") ?? "";
  await down([n]);
  if (reboots) n.forget();
  start([n]);
  if (reboots) {
    await x.window("stand", sleep(20000), { rule: "reboot" }); // well past the 15 s after which five sixths may sign
    x.note({ rebooted: n.name, away: away.name, warning, advice: said(n.status) });
    await x.stop(n); await x.command(n, ["recover-signer", "--confirm", n.name, "--gone", away.name], 0); start([n]);
  }
  await moves(x, reboots ? "reboot" : "restart", reboots ? 30000 : 10000, `one validator of four is down, and another ${reboots ? "was rebooted and recovered" : "has restarted"}`);
  start([away]);
}
async function secondWipe(x, when, what) {
  await wipe(x.third); await until(30000, () => x.third.every(when));
  const second = x.over.slice(-1);
  await wipe(second); await sleep(300);
  if (await moves(x, "second_wipe", 30000, what)) return;
  for (const n of [...x.third, ...second]) { await x.stop(n); await x.command(n, ["recover-signer", "--confirm", n.name]); start([n]); } // as operations.md says
}
// Kills a node, or one of its applications, soon after each time that it is seen in such a phase.
async function harry(x, n, times, when) {
  let hits = 0;
  for (let i = 0; i < times; i++) {
    n.eagerUntil = Date.now() + 6000;
    if (!(await until(6000, () => n.status && when(n.status)))) break;
    hits++; await sleep(Math.random() * 400);
    if (i % 3 === 1) { n.signal("SIGKILL", pick(n.applications)); n.signal("SIGKILL", "ledger"); await sleep(200); } else { await down([n]); start([n]); }
  }
  if (!hits) throw new Error(`${n.name} was never seen in the phase in which to kill it`);
  x.note({ harried: hits });
}
async function harried(x, n, copy, phase) { // while it returns on a thin link, from an old copy of its disk or from none
  await down([n]); await n.restore(copy);
  await x.links(oneWay(x.but([n]), [n], { shared: n.name, capacity: 3000000 }), () => (start([n]), harry(x, n, 8, (s) => s.phase === phase)));
}
export async function damaged(x, n, pattern, how) {
  await x.stop(n); await n.save("sound");
  const from = Date.now(), file = n.damage(pattern, how), stopped = () => !n.child || n.status?.applications.some((a) => /DOWN/.test(a.state)) && Date.now() > from + 6000;
  n.mayExit = true; start([n]);
  await until(30000, () => stopped() || caughtUp(x, n));
  const end = !n.child ? "exit" : caughtUp(x, n) ? "recovery" : stopped() ? "application down" : words([n]);
  if (n.child) await x.load.recall(n, false, { mayFail: true });
  await sleep(300);
  const exit = n.child ? undefined : n.exit;
  await down([n]); n.mayExit = false;
  x.note({ damaged: n.name, from, file, end: exit === undefined ? end : "exit", exit, words: n.lastWords.slice(-4000) });
}
const counters = (k) => [["loyalty", "visit", k, 0], ["oracle", "report", k, 7, 0], ["voting", "signal", k, 0, 0], ["notary", "stamp", k, "0x" + "00".repeat(32), 0]];

// `third` has as much power as may fail; `half` leaves no quorum, and has none of `third`; `over` has a third or more, and `last` completes a third with `third`.
// `window` marks a time in which the chain must stand ("stand") or move ("move"). `excuse` names validators that the documents allow to sign twice.
export const FAULTS = {
  "copy every disk": async (x) => { await sleep(3000); for (const n of x.all) await n.save("old"); },
  "kill a third": async (x) => { await down(x.third); await x.window("move", sleep(4000)); start(x.third); },
  "pause a third": async (x) => { await x.window("move", paused(x.third, LONG)); eager(x.third); },
  "kill half": async (x) => { await down(x.half); await x.window("stand", stalled(x, x.third), { answering: x.third[0].name }); start(x.half); },
  "pause half": (x) => x.window("stand", paused(x.half, 4000)),
  "kill all, and again as they recover": async (x) => { await down(x.all); start(x.all); await sleep(600 + Math.random() * 1500); await down(x.all); start(x.all); },
  "reboot all": async (x) => { await down(x.all); x.all.forEach((n) => n.forget()); start(x.all); },
  "pause all": (x) => paused(x.all, 2000),
  "kill applications everywhere": (x) => shoot(x.all, ["ledger", "exchange", "lending", "oracle"], 3000),
  "pause an application on a third": (x) => x.window("move", paused(x.third, 3000, "ledger")),
  "pause an application on half": (x) => paused(x.half, 2500, "voting"),
  "pause an application everywhere": (x) => x.window("move", paused(x.all, 4000, "exchange"), { without: "exchange" }),
  "kill all with a backlog": async (x) => { signal(x.all, "SIGSTOP", "oracle"); await sleep(1500); await down(x.all); start(x.all); },

  "cut off a third": (x) => x.links(between([...x.third, ...x.followers], x.but(x.third, x.followers), HOLD), () => x.window("move", sleep(LONG))),
  "pruning: cut off a third for longer than the retention": (x) => x.links(between(x.third, x.but(x.third), RESET), () => x.window("move", sleep(2 * LONG))),
  "split in halves": (x) => x.links(between(x.half, x.but(x.half), RESET), () => x.window("stand", stalled(x, x.third))),
  "one way: a third hears nothing": (x) => x.links(oneWay(x.but(x.third), x.third, HOLD), () => x.window("move", sleep(LONG))),
  "one way: a third is not heard": (x) => x.links(oneWay(x.third, x.but(x.third), HOLD), () => x.window("move", sleep(4000))),
  "one way: half is not heard": (x) => x.links(oneWay(x.half, x.but(x.half), HOLD), () => x.window("stand", sleep(3000))),
  "a third and half lose each other": (x) => x.links(between(x.third, x.half, RESET), () => x.window("move", sleep(4000))),
  "slow links": (x) => x.links(oneWay(x.all, x.all, { delay: 150, rate: 200000 }), () => x.window("move", sleep(5000))),
  "flapping links, and a crash of all": async (x) => {
    for (let i = 0; i < 10; i++) {
      const side = x.all.filter(() => Math.random() < 0.4);
      await x.links(pick([oneWay, between])(side, x.but(side), pick([HOLD, HOLD, RESET, { delay: 300 }])), async () => { await sleep(200 + Math.random() * 500); if (i === 9) await down(x.all); });
    }
    start(x.all);
  },
  "a third comes back into a stall": async (x) => { // the heights that it then runs are old, and no sign of health
    await x.links(between(x.third, x.but(x.third), RESET), async () => { await sleep(2000); await down(x.half); await sleep(LONG - 1500); });
    await sleep(2500); await down(x.third); start(x.third); await sleep(1500); start(x.half);
  },
  "a third wakes into a stall": async (x) => { const sleeping = paused(x.third, LONG + 500); await sleep(2000); await down(x.half); await sleeping; eager(x.third); await sleep(2500); start(x.half); },

  // These come late, so that each has a long chain to replay or fetch.
  "wipe the data of a third": async (x) => { await down(x.third); await each(x.third, (n) => n.restore(null, ["data"])); start(x.third); },
  "wipe a third": async (x) => { await down(x.third); await each(x.third, (n) => n.restore()); start(x.third); },
  "kill all, and wipe a third": async (x) => { await down(x.all); await each(x.third, (n) => n.restore()); start(x.all); },
  "wipe a third that has voted, during a stall": async (x) => {
    await down(x.half); await sleep(2500); await down(x.third); await each(x.third, (n) => n.restore());
    start(x.third); await sleep(1500); start(x.half);
  },
  "old copy of one application, everywhere": async (x) => { await each(x.all, (n) => n.swapApplication("ledger", "old", x.all[0])); eager(x.all); await sleep(1000); },
  "old copy of one application, after a crash": async (x) => { await down(x.third); await each(x.third, (n) => n.restore("old", ["data/applications/oracle"])); start(x.third); },
  "old disk on a third, cut off at first": async (x) => { // the signer's record is a copy, which "the node notices"
    const some = [...x.third, ...x.followers];
    await down(some); await each(some, (n) => n.restore("old"));
    await x.links(between(some, x.but(some), HOLD), () => (start(some), sleep(3000)));
  },
  "old data with new applications": async (x) => {
    await down(x.third);
    await each(x.third, async (n) => { await n.save("new"); await n.restore("old", ["data"]); await n.restore("new", ["data/applications"]); });
    start(x.third);
  },
  "old disk on a third that has voted, during a stall": async (x) => {
    await down(x.half); await sleep(2500); await down(x.third); await each(x.third, (n) => n.restore("old"));
    start(x.third); await sleep(2500); start(x.half);
  },
  "old data on over a third, who hear only each other at first": async (x) => {
    await down(x.over); await each(x.over, (n) => n.restore("old", ["data"]));
    await x.links(between(x.over, x.but(x.over), RESET), () => (start(x.over), sleep(3000)));
  },
  "pruning: a crash during the backfill": async (x) => {
    const [n] = x.last;
    await bySnapshot(x, n);
    await x.links(oneWay(x.but([n]), [n], { rate: 300000 }), async () => {
      await until(10000, () => Number(n.status?.oldestHeight) < x.load.height / 2);
      if (!(Number(n.status?.oldestHeight) > 1)) throw new Error(`${n.name} is in no backfill to crash in`);
      await down([n]);
    });
    start([n]); await backfilled(x, n);
  },
  "pruning: an old disk fetches its gap": async (x) => { await bySnapshot(x, x.last[0], "old"); await backfilled(x, x.last[0]); },
  "pruning: kills during a snapshot's import, and then during the backfill": async (x) => {
    const [n] = x.last, keepers = x.but([n]).filter((v) => !v.prunes), slow = (capacity) => oneWay(x.but([n]), [n], { shared: n.name, capacity });
    await x.stop(n); await n.restore();
    await x.links({ ...slow(700000), ...between([n], keepers, RESET) }, async () => {
      start([n]); await harry(x, n, 6, (s) => s.phase === "PHASE_RESTORING" || (Number(s.oldestHeight) > 1 && s.applications.some((a) => !a.height)));
      await until(20000, () => Number(n.status?.oldestHeight) > 1);
      n.skipped = Number(n.status?.oldestHeight) - 1;
    });
    await down([n]);
    await x.links(slow(1500000), () => (start([n]), harry(x, n, 6, (s) => s.backfillHeights)));
    await backfilled(x, n, true);
  },
  "pruning: every application of a third loses its data": async (x) => { await down(x.third); await each(x.third, (n) => n.restore(null, ["data/applications"])); start(x.third); },
  "replace every disk in turn": async (x) => { // any archive comes last, and has only backfilled history to replay
    for (const n of x.all.toReversed())
      if (!n.prunes && !n.archive && x.all.some((n) => n.prunes)) { await bySnapshot(x, n); await backfilled(x, n, true); }
      else { await x.stop(n); await n.restore(); start([n]); await settled(x, n, true); }
  },
  "one application loses its data everywhere": async (x) => { await each(x.all, (n) => n.swapApplication("exchange")); eager(x.all); await sleep(1000); },
  "over a third lose their disks, and are recovered": (x) => recover(x, x.over, []),

  "a third lose their records while another is gone, and are recovered": async (x) => { await recover(x, x.third, x.last, ["signer"]); start(x.last); },
  "all lose their records, and are recovered": (x) => recover(x, x.validators, [], ["signer"], x.stop), // safe, since some node holds the newest block
  "halt at a height, and upgrade": async (x) => {
    await each(x.all, x.stop);
    const height = x.load.height + 20;
    x.all.forEach((n) => { n.configure("halt_height", height); n.halts = true; });
    start(x.all);
    const stopped = () => x.validators.filter((n) => !n.child).length > 1;
    await until(60000, () => x.load.height >= height || stopped());
    await until(15000, stopped); await until(2000, () => x.all.every((n) => !n.child));
    const late = x.all.filter((n) => n.child).map((n) => n.name);
    await down(x.all); x.note({ halted: height, late });
    x.all.forEach((n) => { n.configure("halt_height", 0); n.halts = false; n.upgrade(height + 1); });
    start(x.all);
  },
  "wipe a third after the upgrade": async (x) => { await down(x.third); await each(x.third, (n) => n.restore()); start(x.third); await each(x.third, (n) => settled(x, n)); },
  "wrong results on a third": (x) => wrong(x, x.third, "move"),
  "wrong results on half": (x) => wrong(x, x.half, "stand"),
  "one validator twice": async (x) => { // all the others turn to the twin until it votes, and then half turn back
    const [n] = x.third, others = x.validators.filter((v) => v !== n), restart = async (nodes) => { await down(nodes); start(nodes); };
    x.excuse([n]);
    const logged = n.lastWords.length, twin = await n.twin(x.sparePort), usual = new Map(others.map((v) => [v, v.direct(n.name, `127.0.0.1:${x.sparePort}`)]));
    const back = (nodes) => { nodes.forEach((v) => v.direct(n.name, usual.get(v))); return restart(nodes); };
    x.all.push(twin); start([twin]); x.load.loops.push(x.load.watch(twin));
    await restart(others);
    if (!(await until(20000, () => twin.status?.voting))) throw new Error(`the twin does not vote: ${JSON.stringify(twin.status)}`);
    await back(x.half);
    await until(20000, () => x.half.every((v) => v.status?.voting));
    await x.window("move", sleep(6000));
    await until(20000, () => x.all.some((v) => v.status?.equivocations));
    x.note({ twins: n.name, noticed: (n.lastWords.slice(logged) + twin.lastWords).includes("its key runs twice") });
    x.all.pop(); await down([twin]);
    await back(others.filter((v) => !x.half.includes(v)));
  },
};

// Each of these groups has a network of its own, so that a fault which is known to do harm spoils no other.
export const FIRST = { "copy every disk": FAULTS["copy every disk"] };
export const RETURNS = { ...FIRST,
  "asked on waking: paused for 3 s": (x) => wakes(x, x.third[0], 3000, "paused"),
  "asked on waking: paused for 9 s": (x) => wakes(x, x.third[0], 9000, "paused"),
  "asked on waking: paused for 9 s, and hears nothing": (x) => wakes(x, x.last[0], 9000, "paused", true),
  "asked on waking: cut off for 9 s": (x) => wakes(x, x.third[0], 9000, "cut off"),
  "asked on waking: a follower, paused for 9 s": (x) => wakes(x, x.followers[0], 9000, "paused"),
  "junk from strangers": async (x) => { for (let i = 0; i < 20; i++) await Promise.all([sleep(100), ...x.all.map((n) => x.load.junk(n))]); },
  "backlog: one payer's bundles wait for a paused application": async (x) => {
    const fat = () => x.load.once(x.load.accounts[2], [["ledger", "withdraw", "USD", 5], ["exchange", "deposit", x.load.accounts[2].address, "USD", "all"], ["notary", "stamp", 7, "0x" + "00".repeat(15000), 0]]), streams = [];
    const whole = () => x.load.once(x.load.accounts[2], [["ledger", "withdraw", "USD", 5], ["exchange", "deposit", x.load.accounts[2].address, "USD", "all"]], randomBytes(15000)), some = () => pick([fat, whole])();
    signal(x.all, "SIGSTOP", "exchange");
    for (const n of x.all) streams.push(x.load.streamOnce(n, Array.from({ length: 25 }, () => [some(), some(), some()]), 200));
    for (let i = 0; i < 60; i++, await sleep(100)) for (const n of x.all) x.load.submitOnce(n, some());
    signal(x.all, "SIGCONT", "exchange");
    await Promise.all(streams);
  },
  "backlog: a surge of bundles": async (x) => {
    const batches = [];
    for (let i = 0; i < 160; i++, await sleep(5)) batches.push(Array.from({ length: 250 }, (_, k) => x.load.once(x.load.accounts[0], counters(100 + ((250 * i + k) % 900)))));
    const from = Date.now();
    await each(x.all, (n, i) => x.load.streamOnce(n, batches.filter((_, k) => k % x.all.length === i), 100));
    x.note({ surge: true, from });
  },
  "kills during a leap": async (x) => { // at 2 ms a height, the replay would take over a second
    await until(90000, () => x.load.height > 600);
    await harried(x, x.third[0], "old", "PHASE_RESTORING");
  },
  "kills during a replay": (x) => replaying(x.third[0], () => harried(x, x.third[0], null, "PHASE_REPLAYING")),
  "an application is wiped during a replay": (x) => replaying(x.third[0], async () => {
    const [n] = x.third;
    await down([n]); await n.restore("old", ["data"]); start([n]);
    await until(20000, () => Number(n.status?.height) > x.load.height / 2);
    await n.swapApplication("ledger"); await n.swapApplication("oracle", "old");
  }),
  "wipe each third as soon as the last votes": async (x) => { for (const n of x.validators) { await wipe([n]); await until(60000, () => n.status?.voting); } },
  "second wipe: as soon as the first third is ready": (x) => secondWipe(x, (n) => n.status?.ready, "a second third was wiped when the first was ready again"),
  "second wipe: as soon as the first third runs": (x) => secondWipe(x, (n) => n.status?.peers, "a second third was wiped when the first was running again"),
  "backup: copied back, after a vote that few have seen": (x) => rollBack(x, x.validators[1], "recent", (name) => x.validators[1].restore(name), "equivocation"),
  "backup: written back in place, after a vote that few have seen": (x) => rollBack(x, x.validators[3], "recent", (name) => x.validators[3].overwrite(name), "rollback", 3),
  "backup: from before the first start, after a vote that few have seen": (x) => rollBack(x, x.validators[2], "new", (name) => x.validators[2].restore(name), "rollback"),
  "backup: from before the first start, on a rebooted machine, after a vote that few have seen": (x) => rollBack(x, x.last[0], "new", (name) => (x.last[0].forget(), x.last[0].restore(name)), "rollback"),
  "backup: an old one is written back in place": async (x) => { const [n] = x.last; await down([n]); await n.overwrite("old"); start([n]); },
  "damaged files": async (x) => {
    const [n] = x.last;
    for (const pattern of [/^.data.history.[^/]*(sst|log)$/, /^.data.batches/, /^.data.engine.certificates/, /^.data.applications.ledger.*(sst|log)$/, /^.signer.record/, /^.signer.justification/]) {
      await damaged(x, n, pattern);
      await n.restore("sound", ["data"]); start([n]); await until(30000, () => caughtUp(x, n));
    }
    await damaged(x, n, /^.data.history.[^/]*(sst|log)$/);
    await n.restore(null, ["data"]); start([n]); await settled(x, n, true);
  },
  // The liar is cut off together with its victim while both are current, and goes on voting there. Its key is then recovered on a twin, with which the rest go on.
  "cut off, beside a validator that says that nothing commits": async (x) => {
    const [liar] = x.third, [n] = x.last, others = x.but([n, liar]), twin = await liar.twin(x.sparePort), usual = new Map(others.map((v) => [v, v.direct(liar.name, `127.0.0.1:${x.sparePort}`)]));
    x.over.forEach((v) => twin.direct(v.name, `127.0.0.1:${v.port - 1}`)); twin.direct(n.name, others[0].way(n.name)); // it shares the links of the rest
    x.excuse([liar]);
    const from = Date.now();
    await x.links(between([n, liar], others, RESET), async () => {
      try {
        await down(others); await x.command(twin, ["recover-signer", "--confirm", liar.name, "--gone", n.name], 0);
        x.all.push(twin); start([twin, ...others]); x.load.loops.push(x.load.watch(twin));
        if (!(await until(60000, () => [twin, ...others].every((v) => caughtUp(x, v))))) throw new Error(`the rest do not go on with the twin: ${words(x.all)}`);
        await x.window("move", sleep(14000));
      } finally {
        await down([twin, ...others]); x.note({ besideALiar: n.name, liar: liar.name, from });
        if (x.all.includes(twin)) x.all.pop();
        usual.forEach((way, v) => v.direct(liar.name, way)); start(others);
      }
    });
  },
};
export const SHORT = { ...FIRST, // every validator prunes; the first follower is an archive that stays, and the second one that goes away
  "an application is down everywhere for longer than the retention": async (x) => {
    x.all.forEach((n) => { n.fail(true); n.signal("SIGKILL", "lending"); });
    await x.window("move", sleep(22000), { without: "lending" });
    x.all.forEach((n) => n.fail(false));
    await until(60000, () => x.all.every((n) => caughtUp(x, n) && n.status.applications.every((a) => !(Number(a.backlog) > 50))));
    await each(x.validators, (n) => x.load.recall(n, false, { outage: true }));
  },
  "an application is down everywhere, while a third is wiped and all are killed": async (x) => {
    x.all.forEach((n) => { n.fail(true); n.signal("SIGKILL", "lending"); });
    await sleep(3000); await wipe(x.third);
    await until(40000, () => x.third.every((n) => n.status?.voting));
    await down(x.all); start(x.all);
    await until(40000, () => x.validators.every((n) => n.status?.voting));
    await x.window("move", sleep(6000), { without: "lending" });
    x.all.forEach((n) => n.fail(false));
  },
  "quarantine: half compute another result": async (x) => {
    x.note({ wrong: "KIND_DISPUTE" });
    x.half.forEach((n) => n.lie(true));
    await until(10000, () => x.validators.every((n) => n.status?.disagreements));
    await x.window("move", sleep(15000), { without: "notary" });
    await down(x.half); x.half.forEach((n) => n.lie(false)); start(x.half);
  },
  "a listed archive is away for longer than the retention, while a validator restarts": async (x) => {
    const n = x.followers[1], from = Date.now();
    await x.stop(n); await sleep(1000);
    const lacks = x.load.height + 1;
    await down(x.third); start(x.third); await sleep(3 * x.third[0].retention);
    x.note({ claimant: n.name, from, lacks });
    start([n]); await until(60000, () => caughtUp(x, n));
    await x.load.recall(n, true);
  },
  "an archive is away for longer than the retention, and off the lists": async (x) => {
    const n = x.followers[1], had = Math.min(...n.status.applications.map((a) => Number(a.height))), list = (nodes) => x.validators.forEach((v) => v.configure("followers", JSON.stringify(nodes.map((f) => f.key))));
    await x.stop(n); list([x.followers[0]]);
    const pruned = await until(60000, () => x.validators.every((v) => Number(v.status?.oldestHeight) > had + 20));
    list(x.followers); x.note({ unlisted: n.name, pruned });
    start([n]); await until(60000, () => caughtUp(x, n));
    x.note({ archive: n.name, had });
    await x.load.recall(n, false);
    for (let i = 0; i < 20; i++) { const height = 1 + Math.floor(Math.random() * had); await x.load.ask(n, "GetMegablock", { height, withTransactions: true }); await x.load.read(undefined, "ledger", ["supply"], { height, node: n }); }
  },
  "an archive is started as a node that prunes": async (x) => {
    const n = x.followers[1];
    await x.stop(n); n.configure("archive", false); n.mayExit = true; start([n]);
    await until(10000, () => !n.child);
    x.note({ demoted: n.name, exit: n.child ? undefined : n.exit });
    await down([n]); n.mayExit = false; n.configure("archive", true); start([n]);
  },
  "one application loses its data on every validator but one": async (x) => { await each(x.validators.slice(1), (n) => n.swapApplication("exchange")); eager(x.all); await sleep(1000); },
  "one application loses its data on every validator, and only the archives have it": async (x) => {
    if (!(await until(60000, () => x.validators.every((v) => Number(v.status?.oldestHeight) > 1)))) throw new Error("the validators do not prune");
    await each(x.validators, (n) => n.swapApplication("oracle")); eager(x.all); await sleep(1000);
    const back = () => x.validators.every((n) => caughtUp(x, n));
    x.note({ restores: "oracle", back: await until(60000, back), words: words(x.validators) });
    if (back()) return;
    await x.followers[0].save("whole"); await down(x.validators); // the operators copy it over
    await each(x.validators, (n) => n.restore("whole", ["data/applications/oracle"], x.followers[0])); start(x.validators);
  },
  "a validator is paused for longer than the retention, and asked on waking": (x) => wakes(x, x.third[0], 16000, "paused"),
};
export const FAR = { ...FIRST,
  "restart a validator while another is down": (x) => needed(x, false),
  "reboot a validator while another is down": (x) => needed(x, true),
  "thin link: three times the chain's rate": (x) => thin(x, x.third[0], 3, 10000, 1, 100),
  "slow link: a node returns over delays of 1.2 s": async (x) => {
    const [n] = x.third;
    await down([n]); await n.restore("old", ["data"]);
    await chase(x, n, "thin_link", between([n], x.but([n]), { delay: 1200, exact: true }), 60000, "over delays of 1.2 s", 80);
  },
  "ever later: one peer of three": (x) => everLater(x, x.third[0], x.last, "while one peer of three answers ever later"),
  "delays of 1.4 s": (x) => x.links(far(x, 1400), () => moves(x, "slow_links", 120000, "every link has a delay of 1.4 s")),
  "delays of 1.4 s, and a validator that the quorum needs restarts": (x) => x.links(far(x, 1400), async () => {
    await down([...x.third, ...x.last]); start(x.last); await sleep(3000);
    await moves(x, "slow_links", 120000, "every link has a delay of 1.4 s, one validator of four is down, and another has restarted"); start(x.third);
  }),
  "round trips of 3.2 s": (x) => x.links(far(x, 1600), () => moves(x, "far_links", 120000, "every round trip takes 3.2 s")),
  "round trips of 3.2 s, and a validator that the quorum needs restarts": (x) => x.links(between(x.last, x.but(x.last), { delay: 1600, exact: true }), async () => {
    await down([...x.third, ...x.last]); start(x.last); await sleep(3000);
    await moves(x, "far_links", 120000, "one validator of four is down, and another has restarted behind round trips of 3.2 s"); start(x.third);
  }),
};
const CONFLICTS = [{ kind: "proposal" }, { kind: "prevote" }, { kind: "precommit" }, { kind: "prevote", blocks: [0, 1] }, { kind: "precommit", blocks: [1, 0] },
  { kind: "proposal", later: 16 }, { kind: "precommit", later: 16 }, { kind: "prevote", below: 16 }, { kind: "prevote", forged: true }]; // the second half comes so many heights `later`, or both are so far `below` the tip
export const CROWD = { ...FIRST, // one validator has over two thirds, and nine have little, so that eight neighbours are under a third
  "found a network": async (x) => x.note(await found(x.client, x.sparePort + 5)),
  "thin link: twice the chain's rate, and one peer serves only small heights": (x) => thin(x, x.third[0], 2, 60000, 4, 1000, (how) => oneWay(x.last, x.third, { ...how, rate: 30000 })),
  "ever later: eight peers of nine": (x) => everLater(x, x.third[0], x.over, "while eight peers with under a third of the power answer ever later"),
  "one validator signs twice, in another way for each witness": async (x) => { // in rounds that it never reaches, so that no witness hears of another's conflict
    const [n] = x.third;
    x.excuse([n]);
    const reach = async (height) => { if (!(await until(60000, () => x.load.height >= height))) throw new Error(`the chain does not reach height ${height}`); };
    await reach(16);
    await each(x.but([n]), async (witness, i) => {
      const { kind, blocks = [1, 2], later = 0, below = 0, forged } = CONFLICTS[i], now = x.load.height, position = { kind, height: now + 1 - below, round: 100 + i };
      const links = [await say(n, witness, x.genesis, position, blocks[0])];
      await reach(now + later);
      links.push(await say(n, witness, x.genesis, position, blocks[1], forged));
      await until(5000, () => witness.status?.equivocations);
      const asked = await x.load.ask(witness, "GetStatus", {}, { ms: 10000, conflict: { validator: n.name, ...position, forged } });
      if (!forged) asked.proof = await until(5000, () => witness.proof);
      links.forEach((link) => link.destroy());
    });
  },
};

export async function audit({ sets, schedule, faults, configure, rate, commands, more, deadline, log, ...layout }) {
  const events = [], note = (e) => events.push({ t: Date.now(), ...e });
  const net = await create(layout, { onDisk: (node, parts) => note({ disk: node.name, parts }), onOrphans: (node, n) => note({ orphans: n, of: node.name }), onExit: (node, status) => {
    if (node.stopping) return;
    node.exit = status;
    note({ exited: node.name, status, halts: node.halts, mayExit: node.mayExit, words: node.lastWords.slice(-4000) });
    if (!node.halts && !node.mayExit) setTimeout(() => !node.child && net.nodes.includes(node) && !load.ended && node.start(), 1000);
  } });
  const load = new Load(net), all = net.nodes;
  const x = { ...net, all, load, note, validators: all.filter((n) => n.power), followers: all.filter((n) => !n.power),
    ...Object.fromEntries(Object.entries(sets).map(([name, set]) => [name, set.map((i) => all[i])])),
    but: (...some) => all.filter((n) => !some.flat().includes(n)),
    excuse: (nodes) => nodes.forEach((n) => note({ excused: n.name })),
    command: (node, args, wanted) => load.ask(node, "command", { args }, { wanted, ms: 50000 }),
    stop: async (node) => note({ stopped: node.name, status: await node.stop() }),
    links: async (links, during) => { note({ links: true }); await net.setLinks(links); await during(); await net.setLinks({}); note({ links: false }); eager(all.filter((n) => !n.status?.ready)); },
    window: async (must, during, more) => { const from = Date.now(); await during; note({ must, from, ...more }); } };
  const healed = async () => { // all are ready, vote and have their history, and all their applications have passed a height that is new
    await sleep(300);
    const h = load.height + 3, good = ({ status: s, power }) => s?.ready && (s.voting || !power) && !s.backfillHeights && s.applications.every((a) => Number(a.height) > h);
    if (await until(60000, () => all.every(good))) return true;
    note({ unhealed: all.map((n) => `${n.name}: ${n.status?.phase} at ${n.status?.height} ${n.status?.detail ?? ""}`) });
  };
  configure(all, load);
  for (const n of all) await n.save("new");
  all.forEach((n) => (n.rightKeys = n.keys));
  start(all);
  const running = load.run(rate, commands, more);
  let well = await healed();
  for (const name of faults) {
    if (!well || Date.now() > deadline) { note({ skipped: name }); continue; }
    const from = Date.now();
    note({ fault: name });
    await schedule[name](x).catch(async (error) => { // undo what can be undone, and go on
      note({ unstaged: name }); log(`${name}: NOT STAGED: ${error.stack}`);
      await net.setLinks({}); note({ links: false });
      for (const n of all) { n.mayExit = false; n.signal("SIGCONT"); if (!n.child) start([n]); }
    });
    const ended = Date.now(), ok = await healed();
    log(`${name}: ${((ended - from) / 1000).toFixed(1)} s, ${ok ? "healed" : "NOT HEALED"} after ${((Date.now() - ended) / 1000).toFixed(1)} s at height ${load.height}`);
    if (!ok) { await down(all); start(all); well = await healed(); } // that is a violation already, but the other faults may still be tried
  }
  note({ fault: "none" });
  await Promise.all([running, load.finish(15000)]);
  await down(all);
  all.forEach((n) => note({ keysOf: n.name, before: n.rightKeys, after: n.keys }));
  if (!process.env.KEEP) all.forEach((n) => n.discard());
  return { genesis: net.genesis, funded: net.funded, nodes: Object.fromEntries(all.map(({ name, key, operator, power, prunes, archive, retention, token }) => [name, { key, operator, power, prunes, archive, retention, members: !!token }])), events, calls: load.calls };
}
