// The third judge: nodes that return, slow links, backlogs, members and the command line. Like standing.mjs it needs only the record and the verified chain.
import { verdicts } from "./check.mjs";
import { NOTICE, fatesOf, lastBefore, ofTheNewest } from "./standing.mjs";
import * as W from "./wire.mjs";

const num = (x) => Number(x ?? 0), codeOf = (error) => error?.code?.replace("ERROR_CODE_", "");
export const printed = (e) => { try { return JSON.parse(e.output.split("\n")[0]); } catch { return {}; } };

export function returns({ genesis: { applications }, nodes, events, calls, half }, { settled, decided, top, sent, paid, manifests, model }) {
  const { result, expect, count, note } = verdicts(events), told = [], of = (kind) => events.filter((x) => x[kind]), at = (x, node = "all") => ({ node, t1: x.t - 1 });
  for (const e of calls) if (num(e.reply?.height) > (told.at(-1)?.height ?? 0)) told.push({ t1: e.t1, height: num(e.reply.height) });
  const seen = (t) => told[lastBefore(told, t)]?.height ?? 0, statuses = calls.filter((e) => e.call === "GetStatus" && e.reply);
  const legsOf = (id) => W.readTransaction(W.b64(sent.get(id).bytes)).legs;

  // P9 lets no height commit on which honest validators disagree.
  const dissents = new Map(statuses.flatMap((e) => (e.reply.disagreements ?? []).filter((d) => d.kind === "KIND_DISSENT").map((d) => [`${e.node} ${d.height}`, [e, d]])).reverse());
  for (const [e, d] of dissents.values()) expect(!decided.has(num(d.height)), "dissent", `height ${d.height} committed, though an honest node has another result for ${d.application}`, e);
  // When half are made wrong, one of them may already have run the height that is being voted on, or the next, which is built early. The other is then a minority there.
  // That is the only dissent that `quarantine` may commit over. At any later height both are wrong, however few of them say so.
  for (const [e, d] of dissents.values()) {
    const x = events.findLast((x) => x.fault && x.t <= e.t1), h = num(d.height), powerOf = (names) => names.reduce((sum, n) => sum + num(nodes[n]?.power), 0);
    if (!x?.fault.startsWith("quarantine") || !decided.has(h)) continue;
    const staged = calls.find((c) => c.t1 > x.t).t1, begun = Math.min(...(manifests.get(h - 2)?.signers.values() ?? [])) <= staged; // no reply is recorded while the fault is being set up
    const few = 3 * powerOf([...dissents.values()].filter(([, o]) => num(o.height) === h).map(([c]) => c.node)) < powerOf(Object.keys(nodes));
    const why = !half.includes(e.node) ? "of a node that was not made wrong" : !few ? "of a third or more" : !begun && "although it was begun after half were made wrong";
    expect(!why, "disputed", `the disputed height ${h} committed over a dissent ${why}`, e);
  }

  // The statuses of a stall show each validator's latest votes, and no two may show different ones for one round.
  const votes = new Map(), twice = new Set();
  for (const e of statuses) for (const v of e.reply.stall?.voters ?? []) for (const kind of ["prevote", "precommit"].filter((kind) => v[kind])) {
    const position = `${v.validator}'s ${kind} at height ${e.reply.stall.height}, round ${num(v[kind].round)}`, block = v[kind].block ?? "nil", first = votes.get(position) ?? votes.set(position, { block, node: e.node }).get(position);
    const after = (what) => events.some((x) => x[what] === v.validator && x.t <= e.t1);
    if (first.block !== block && !twice.has(position) && twice.add(position)) expect(after("excused"), after("rolledBack") ? "rollback" : "equivocation", `a key signed two votes: ${position} is ${first.block} on ${first.node}, and ${block} on ${e.node}`, e);
  }
  count("votes_compared", votes.size);
  // A node that was sent both halves of a conflict reports just that, unless one was forged.
  for (const e of calls.filter((e) => e.conflict)) {
    const words = (q) => `${q.validator}'s ${q.kind}s at height ${q.height}, round ${num(q.round)}`, shown = (e.reply?.equivocations ?? []).map(words).join(), { forged } = e.conflict;
    const wrong = forged ? `a node blames a validator for a forgery: ${shown}` : `a node was sent two of ${words(e.conflict)}, and reports ${shown || "nothing"}`;
    if (expect(e.reply && shown === (forged ? "" : words(e.conflict)), "conflict", wrong, e) && !forged) count("conflicts_reported");
  }

  // Where a quorum is connected, heights commit.
  for (const x of of("moves")) {
    const inside = [...manifests.values()].some((m) => [...m.signers.values()].every((t) => t > x.from && t < x.t));
    if (expect(inside, x.moves, `no height committed in ${Math.round((x.t - x.from) / 1000)} s, when ${x.what}. ${x.words}`, at(x))) note("moved", `in ${Math.round((x.t - x.from) / 1000)} s, when ${x.what}`, at(x));
  }
  // A node that returns catches up, or at least gains a tenth of a height for each that the chain grows, in the second half of the watch.
  for (const x of of("chases")) {
    const lags = statuses.filter((e) => e.node === x.chases && e.t0 > x.from && e.t1 < x.t).map((e) => ({ t1: e.t1, lag: seen(e.t0) - num(e.reply.height) })), midway = (x.from + x.t) / 2;
    const [first, middle, last] = [lags[0], lags[lastBefore(lags, midway)], lags.at(-1)].map((l) => l?.lag), back = lags.some((l) => l.lag <= x.near), seconds = Math.round((x.t - x.from) / 1000);
    const how = `${first} heights behind at first, ${middle} half way and ${last} after ${seconds} s, ${x.what}`;
    if (expect(back || last < middle - (seen(x.t) - seen(midway)) / 10, x.rule, `a node does not catch up: ${how}. ${x.words}`, at(x, x.chases))) note(back ? "caught_up" : "still_gaining", how, at(x, x.chases));
  }
  // One that has been away for over 5 s answers for the newest state only from the height that there was when it woke.
  for (const x of of("woke")) for (const e of calls.filter((e) => e.node === x.woke && e.call && e.t1 >= x.t && e.t0 > x.from && e.t0 < x.t + 5000)) {
    const h = num(e.reply?.height), behind = ofTheNewest(e) && h < seen(x.t) - 1;
    if (e.t0 > x.from + NOTICE) expect(!behind, "waking", `${e.call}${e.reply?.phase ? ` (${e.reply.phase})` : ""} is answered at ${h}, ${e.t1 - x.t} ms after ${x.t - x.from} ms away, in which the chain had reached ${seen(x.t)}`, e);
    else if (behind) count("lagging_answers_within_the_notice");
    count("asked_on_waking");
  }

  // Without one application, what does not touch it is settled: at least half of what was sent in the first half of the time, by its end.
  const firstSent = new Map();
  for (const e of calls) for (const id of e.batch?.map((tx) => tx.id) ?? (e.id ? [e.id] : [])) if (!firstSent.has(id)) firstSent.set(id, e.batch ? e.t1 : e.t0);
  for (const x of of("without")) {
    const others = [...firstSent].filter(([id, t]) => t > x.from + 200 && t < (x.from + x.t) / 2 && settled.has(id)).map(([id]) => [id, legsOf(id)]).filter(([, legs]) => legs.every(([app]) => app !== x.without));
    for (const [kind, some] of [["singles", others.filter(([, legs]) => legs.length === 1)], ["bundles", others.filter(([, legs]) => legs.length > 1)]]) {
      const done = some.filter(([id]) => decided.get(settled.get(id).height) < x.t).length;
      expect(done && 2 * done >= some.length, "isolation", `only ${done} of ${some.length} ${kind} that do not touch ${x.without} were settled while it was away`, at(x));
      count("settled_beside_a_stuck_application", done);
    }
  }

  // A refusal tells no fate, since anyone may submit the bytes again. Here nobody else has them, so what was refused for a backlog each time that it was sent is never settled,
  // unless a follower, which may have passed it on, said OVERLOADED. No node says BACKLOG of a bundle that it has admitted, and a surge of bundles has no single refused so.
  const sends = new Map(), streams = new Map(), backlog = new Map(), admitted = new Map();
  const admit = (id, e) => admitted.has(`${e.node} ${id}`) || admitted.set(`${e.node} ${id}`, e.t1);
  const refuse = (id, error, e, sentAt) => {
    if (codeOf(error) === "BACKLOG") {
      expect(nodes[e.node.split("-")[0]].power && error.backlog, "backlog", `${id} is refused as BACKLOG by a follower, or without the field backlog`, e);
      expect(!(admitted.get(`${e.node} ${id}`) < sentAt) || legsOf(id).length === 1, "backlog", `${id} is refused as BACKLOG by a node that had admitted it`, e);
    }
    if (codeOf(error) === "BACKLOG" || error?.backlog) backlog.set(id, [...(backlog.get(id) ?? []), { ...e, final: codeOf(error) === "BACKLOG" || !e.node.startsWith("follower") }]);
  };
  for (const e of calls) {
    for (const id of e.batch?.map((tx) => tx.id) ?? (e.id ? [e.id] : [])) sends.set(id, (sends.get(id) ?? 0) + 1);
    if (e.id && e.reply) admit(e.id, e); else if (e.id) refuse(e.id, e.error, e, e.t0);
    if (e.call !== "SubmitStream") continue;
    const s = streams.get(e.stream) ?? streams.set(e.stream, { txs: [], answered: 0 }).get(e.stream);
    s.txs.push(...(e.batch ?? []).map(({ id }) => ({ id, t: e.t1 })));
    for (const { error, ordinals } of e.reply?.refusals ?? []) for (const i of ordinals) { s.txs[i].refused = true; refuse(s.txs[i].id, error, e, s.txs[i].t); }
    for (; s.answered < num(e.reply?.answered); s.answered++) if (!s.txs[s.answered].refused) admit(s.txs[s.answered].id, e);
  }
  for (const [id, all] of backlog) {
    if (all.filter((e) => e.final).length === sends.get(id)) { expect(!settled.has(id), "backlog", `${id} was only ever refused as BACKLOG, and is settled: ${settled.get(id)?.text}`, all[0]); count("backlog_refusals"); }
    for (const e of all) if (of("surge").some((x) => e.t1 > x.from && e.t1 < x.t)) { expect(legsOf(id).length > 1, "backlog", `the single ${id} is refused as BACKLOG in a surge of bundles`, e); count("refused_in_a_surge"); }
  }

  // An application may leap over what would take more than a second to replay, at 2 ms a height and 50 MiB a second, or if it trails its own node by 16 MiB.
  // That is judged by what the audit has sent, and not by the node's word.
  const mib = Array(top + 1).fill(0), leaps = new Map(), disks = of("disk").map((x) => ({ ...x, node: x.disk, t1: x.t }));
  for (const [id, { height }] of settled) mib[height] += (sent.get(id)?.bytes?.length ?? 0) / 2 ** 20; // in base64, which leaves a third for all else
  for (let h = 1; h <= top; h++) mib[h] += mib[h - 1];
  for (const e of [...statuses, ...disks].sort((a, b) => a.t1 - b.t1)) {
    const tip = Math.min(top, seen(e.t1)), node = Math.min(top, num(e.reply?.height));
    for (const { name, height } of e.reply?.applications ?? applications.filter(({ name }) => (e.parts ?? ["data"]).some((part) => `data/applications/${name}/`.startsWith(`${part}/`)))) { // what was replaced may be empty
      const key = `${e.node} ${name}`, all = leaps.get(key) ?? leaps.set(key, []).get(key), open = all.at(-1)?.to === Infinity && all.at(-1);
      const least = Math.min(node, num(height));
      if (2 * (tip - least) + 20 * (mib[tip] - mib[least]) > 1000 || mib[node] - mib[least] > 16) open || all.push({ from: e.t1, to: Infinity });
      else if (open && e.reply && num(height) >= (open.landed ??= node)) open.to = num(height); // the node lands first
    }
  }
  const leapt = (e) => leaps.get(`${e.node} ${e.request.application}`)?.some((x) => x.from < e.t1 && e.request.height < x.to);

  // History: within the retention after an outage, all that an archive had, and the last 60 heights of state where no snapshot or leap can have been taken.
  const snapshots = Object.values(nodes).some((n) => n.prunes) ? 0 : Math.min(...events.filter((x) => x.halted).map((x) => x.t)), damaged = of("damaged"), archives = of("archive");
  for (const e of calls.filter((e) => e.call)) {
    const kept = archives.find((x) => x.archive === e.node && x.t < e.t0), { application, height } = e.request;
    for (const f of e.outage || kept ? fatesOf(e) : []) {
      const h = settled.get(f.id)?.height, pruned = f.state === "STATE_PRUNED";
      if (e.outage && decided.get(h) > e.t1 - nodes[e.node].retention + 2000) { expect(!pruned, "outage", `${f.id}, settled at ${h} only ${e.t1 - decided.get(h)} ms ago, is pruned`, e); count("receipts_after_an_outage"); }
      if (kept && h <= kept.had) { expect(!pruned, "archive", `${f.id}, settled at ${h}, is pruned on an archive that had reached ${kept.had}`, e); count("receipts_below_an_archives_gap"); }
    }
    const pruned = codeOf(e.error) === "PRUNED";
    if (kept && height <= kept.had) expect(!pruned, application ? "reach" : "archive", `${e.call} at ${height} is pruned on an archive that had run ${kept.had} heights before it went away`, e);
    if (application && height && e.t1 < snapshots && !leapt(e) && !damaged.some((x) => x.damaged === e.node && x.from < e.t1) && !e.lost && height >= Math.max(seen(e.t1), num(e.error?.height)) - 60) {
      expect(!pruned, "reach", `${application} at ${height} is pruned, by a node at ${e.error?.height} that names ${e.error?.oldestHeight} and had no cause to skip it`, e);
      count("reads_of_the_last_60_heights");
    }
  }

  // No validator prunes what a listed archive lacks, and all prune again once it is off their lists.
  for (const x of of("claimant")) for (const e of statuses.filter((e) => nodes[e.node].power && e.t0 > x.from && e.t1 < x.t)) {
    expect(num(e.reply.oldestHeight) <= x.lacks, "claim", `history is kept only from ${e.reply.oldestHeight}, though ${x.claimant} is listed and lacks ${x.lacks}`, e);
    count("statuses_under_a_claim");
  }
  for (const x of of("unlisted")) expect(x.pruned, "claim", `the validators do not prune within 60 s of taking ${x.unlisted} off their lists`, at(x));

  // Where an operator must act, the status says so, and how. It asks for no height below one that was shown.
  for (const x of of("rebooted")) expect(/reboot/.test(x.warning) && x.warning.includes(x.away) && x.advice.includes(`recover-signer --gone ${x.away}`), "reboot", `the status says "${x.warning}" before a reboot, and "${x.advice}" after it`, at(x, x.rebooted));
  for (const x of of("voids")) expect(x.voids.every((h) => Number(h) >= seen(x.t)), "void", `the statuses would void all above ${x.voids}, and the chain is at ${seen(x.t)}`, at(x));

  for (const x of of("founded")) {
    expect(x.tips.every((status) => status === "rejected") && x.supply === `${x.opening},0,0,0`, "founding", `a stranger's tips are ${x.tips}, and the supply is ${x.supply} after an opening balance of ${x.opening}`, at(x));
    expect(x.oldest <= 1, "founding", `a validator from init has deleted the heights below ${x.oldest}, which no archive has`, at(x));
    count("networks_founded");
  }

  // The command line pays once, prints the chain's receipts and values, and never goes back.
  const shown = [];
  for (const e of calls.filter((e) => e.shipped)) {
    const out = printed(e), ran = paid.get(e.memo) ?? [], before = shown[lastBefore(shown, e.t0)]?.height ?? 0;
    expect(ran.length < 2, "client", `one payment ran ${ran.length} times: ${ran}`, e);
    if (!out.verified) continue;
    if (e.memo && out.height <= top) expect(`${ran}` === out.id && settled.get(out.id).height === out.height && settled.get(out.id).text.startsWith(`STATUS_${out.status.toUpperCase()}`), "client", `a payment is printed as ${out.id} ${out.status} at ${out.height}, and the chain has ${ran.map((id) => `${id} ${settled.get(id).text}`)}`, e);
    if (!e.memo) expect(out.height >= before && (out.height > top || out.value === model.read(out.height, "ledger", ["supply"]).join(" ")), "client", `a read gives ${out.value} at ${out.height}, in a home that had seen ${before}`, e);
    if (out.height > (shown.at(-1)?.height ?? 0)) shown.push({ t1: e.t1, height: out.height });
    count(e.memo ? "payments_by_the_command" : "reads_by_the_command");
  }

  // Strangers.
  for (const e of calls.filter((e) => e.stranger || e.junk || e.call === "MESH")) {
    const { method, path } = e.request, probe = path === "/livez" || path === "/readyz", plain = method === "POST" && path.startsWith("/megablock");
    if (e.call === "MESH") expect(!e.bytes, "stranger", `the mesh sends a stranger ${e.bytes} bytes`, e);
    else if (e.junk) expect(e.lost || (e.status >= 400 && e.code && e.code !== "INTERNAL") || (e.status === 200 && path.endsWith("/Query") && !/height|nobody/.test(e.request.body)), "stranger", `${path} ${e.request.body.slice(0, 60)} gives ${e.status} ${e.text}`, e);
    else {
      expect(!e.status || (probe ? e.status === 200 || (path === "/readyz" && e.status === 503) : plain ? e.code === "NOT_A_MEMBER" || /node is stopping/.test(e.text) : e.status >= 300), "members", `${method} ${path} from a stranger gives ${e.status} ${e.text ?? ""}`, e);
      expect(!settled.has(e.stranger), "members", `a stranger's transaction ${e.stranger} is settled`, e);
    }
    if (e.status || e.call === "MESH") count(e.stranger ? "strangers_answered" : "junk_requests");
  }

  // Stops that are allowed must be clear ones, and nothing that cannot be replaced is touched.
  const clear = (status, words) => status === 1 && !/^(panic:|fatal error:|goroutine \d+ )/m.test(words);
  for (const x of damaged) {
    expect(x.exit === undefined ? /^(recovery|application down)$/.test(x.end) : clear(x.exit, x.words), "damage", `damage to ${x.file} ends in ${x.end}, with status ${x.exit}: ${x.words.split("\n").at(-1)}`, at(x, x.damaged));
    note("damage", `${x.file}: ${x.end}${x.exit === undefined ? "" : `, ${x.words.split("\n").at(-1).slice(0, 200)}`}`, at(x, x.damaged)); count("files_damaged");
  }
  for (const x of of("mayExit").filter((x) => !damaged.some((y) => y.from < x.t && x.t <= y.t))) expect(clear(x.status, x.words), "recovery", `${x.exited} ended by itself with ${x.status}: ${x.words.split("\n").at(-1)}`, at(x, x.exited));
  for (const x of of("restores")) expect(x.back, "recovery", `${x.restores} is not back on the validators after 60 s, though two archives have it: ${x.words}`, at(x));
  for (const x of of("orphans")) expect(false, "recovery", `${x.orphans} processes outlive a node that was killed`, at(x, x.of));
  for (const x of of("demoted")) { expect(x.exit === 1, "irreplaceable", "an archive starts as a node that prunes", at(x, x.demoted)); count("archives_demoted"); }
  for (const x of of("keysOf")) expect(x.before === x.after, "irreplaceable", "a node's keys have changed", at(x, x.keysOf));
  for (const x of of("harried")) count("kills_during_a_return", x.harried);
  return result;
}
