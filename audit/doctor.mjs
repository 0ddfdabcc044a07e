// Proves that the checker can fail: each lie is planted in a record, and must add a violation of the rule that it names.
import { accounts } from "./accounts.mjs";
import { check } from "./check.mjs";
import { ordering } from "./ordering.mjs";
import { returns } from "./returns.mjs";
import { service } from "./service.mjs";
import { NOTICE, ofTheNewest, standing } from "./standing.mjs";
import * as W from "./wire.mjs";

const flip = (text, at) => { const b = W.b64(text); b[(at + b.length) % b.length] ^= 1; return b.toString("base64"); };
const plusOne = (text, i) => { const v = W.readValues(new W.Reader(W.b64(text))); v[i]++; return W.values(v).toString("base64"); };
const asks = (e, kind) => e.reply?.value && e.request.key && W.readCall(W.b64(e.request.key))[0] === kind;
const proven = (e) => e.request.proof && e.reply.fate?.receipt, withBundles = (e) => e.scribe && e.reply?.megablock.transcript;
const PRECOMMIT = "\x08\x02\x12\x14"; // how a commit's entry for a block begins
function twoVotes(encoding) { // marks precommits as absent until two are left
  const b = W.b64(encoding), votes = [...b.toString("latin1").matchAll(PRECOMMIT)];
  for (const m of votes.slice(2)) b[m.index + 1] = 1;
  return b.toString("base64");
}

const LIES = [ // planted in the start of the record: what, the rule, the reply to change, the change
  ["a receipt's path is forged", "proof", proven, (e) => (e.reply.fate.receipt.proof = flip(e.reply.fate.receipt.proof, -1))],
  ["a certificate has too few precommits", "proof", proven, (e) => (e.reply.certificate.encoding = twoVotes(e.reply.certificate.encoding))],
  ["a precommit is forged", "proof", proven, (e) => { const c = e.reply.certificate; c.encoding = flip(c.encoding, W.b64(c.encoding).indexOf(PRECOMMIT, 0, "latin1") + 70); }],
  ["a read's proof is forged", "proof", (e) => e.reply.reads && e.reply.value, (e) => (e.reply.reads[0].proof = flip(e.reply.reads[0].proof, -1))],
  ["a receipt moves", "receipt", (e) => e.reply.fate?.receipt && !e.request.proof, (e) => e.reply.fate.receipt.height--],
  ["a receipt vanishes", "receipt", (e) => e.reply.fates?.[0].receipt, (e) => Object.assign(e.reply.fates[0], { state: "STATE_UNKNOWN", receipt: undefined })],
  ["a validator has another root", "roots", (e) => e.reply.parts && !e.request.proof, (e) => (e.reply.parts[1].stateRoot = W.hex(W.ZERO))],
  ["one application shows a leg of a failed bundle", "atomic", (e) => asks(e, "feed") && W.readCall(W.b64(e.request.key))[1] < 4, (e) => (e.reply.value = plusOne(e.reply.value, 0))],
  ["money appears", "conservation", (e, calls) => e.sweep && asks(e, "account") && calls.some((c) => c.swept === e.sweep), (e) => (e.reply.value = plusOne(e.reply.value, 0))],
  ["a past read is off by one", "query", (e) => e.request.height && asks(e, "pool"), (e) => (e.reply.value = plusOne(e.reply.value, 3))],
  ["a named query is falsely rejected", "query", (e) => e.request.call && e.request.height, (e) => { e.error = { code: "ERROR_CODE_QUERY_REJECTED" }; delete e.reply; }],
  ["a stream gives a receipt twice", "stream", (e) => e.reply.settlements, (e) => e.reply.settlements[0].receipts.push(e.reply.settlements[0].receipts[0])],
  ["a stream keeps a receipt back", "stream", (e, calls) => e.reply.settlements && calls.some((c) => c.stream === e.stream && c.closed === "cleanly"), (e) => e.reply.settlements[0].receipts.pop()],
  ["a stream skips a megablock", "stream", (e, calls) => e.call === "StreamMegablocks" && calls.some((o) => o.stream === e.stream && o.reply?.megablock && Number(o.reply.height) > Number(e.reply.height)), (e, calls) => calls.splice(calls.indexOf(e), 1)],
  ["a dry run is wrong", "query", (e) => e.call === "DryRun", (e) => (e.reply.outcome = { status: "STATUS_REJECTED", code: "denied" })],
  ["a node is on another genesis", "genesis", (e) => e.call === "GetStatus", (e) => (e.reply.genesisHash = W.hex(W.ZERO))],
  ["bundles run twice", "once", withBundles, (e, calls) => { const { transcript, parts } = calls.find(withBundles).reply.megablock; Object.assign(e.reply.megablock, { transcript, parts }); }],
  ["a transaction that nobody sent runs", "once", (e, calls) => e.reply.fate?.receipt && !calls.some((c) => c.batch?.some((tx) => tx.id === e.id)), (e, calls) => calls.forEach((c, i) => c.id === e.id && (calls[i] = { t0: c.t0, t1: c.t1 }))],
  ["a bundle is lost from the state", "model", withBundles, (e) => e.reply.megablock.parts.forEach((p) => (p.results = "AA=="))],
  ["a receipt's outputs are forged", "proof", (e) => proven(e)?.outputs, (e) => (e.reply.fate.receipt.outputs = flip(e.reply.fate.receipt.outputs, 4))],
  ["a receipt hides its outputs", "outputs", (e) => e.reply.fate?.receipt?.outputs && !e.request.proof, (e) => delete e.reply.fate.receipt.outputs],
  ["a stream hides outputs", "proof", (e) => e.reply.settlements?.[0].outputs, (e) => delete e.reply.settlements[0].outputs],
  ["a charter is hidden", "proof", (e) => e.reply.links, (e) => e.reply.links.pop()],
  ["a charter is forged", "proof", (e) => e.reply.links, (e) => (e.reply.links[0] = flip(e.reply.links[0], -3))],
  ["a cut has another batch", "proof", (e) => e.scribe && e.reply.megablock.batches, (e) => (e.reply.megablock.batches[0] = flip(e.reply.megablock.batches[0], -1))],
  ["an honest validator signs twice", "equivocation", (e) => e.call === "GetStatus", (e) => (e.reply.equivocations = [{ validator: "validator0", kind: "prevote", height: "5" }])],
];

// These are planted in the part of the record around the named fault, in a call that the node had rightly refused or answered.
const refused = (call) => (e) => e.call === call && !e.request.height && !e.request.minHeight && e.error?.code === "ERROR_CODE_CATCHING_UP";
const answer = (e) => { e.reply = { height: e.error.height ?? 0 }; delete e.error; }, behind = (e) => e.reply?.phase === "PHASE_STARTING" && !e.reply.voting;
const inStall = (f) => (e, x) => f(e) && x.some((w) => w.must === "stand" && e.t0 > w.from + 6900 && e.t1 < w.t);
const noQuorum = (f) => (e, x) => f(e) && x.some((w) => w.answering === e.node && e.t0 > w.from + 5500 && e.t1 < w.t);
const turnAway = (e) => { e.error = { code: "ERROR_CODE_CATCHING_UP", retry: "RETRY_ELSEWHERE" }; delete e.reply; };
const all = (where, change) => (e, calls) => calls.forEach((c, i) => c.node === e.node && where(c) && change((calls[i] = structuredClone(c)))); // every such call of that node
const OLD = "old disk on a third, cut off at first", cutOff = (e, x) => x.findLast((y) => y.links !== undefined && y.t < e.t1)?.links;
const STANDING_LIES = [ // what, the rule, the fault, the call to change, the change
  ["a read is stale", "stale", "kill a third", (e) => e.call === "Query" && e.reply && e.request.minHeight > 1, (e) => (e.reply.height = e.request.minHeight - 1)],
  ["GetReceipts ignores min_height", "min_height", "none", (e) => e.call === "GetReceipts" && e.error && e.request.minHeight > Number(e.error.height), answer],
  ["one node's answers go back", "stale", "kill a third", (e) => e.call === "Query" && ofTheNewest(e) && !e.request.minHeight && e.node === "validator0", (e) => (e.reply.height -= 8)],
  ["an old disk answers before it has caught up", "current", OLD, (e, x) => refused("Query")(e) && cutOff(e, x), answer],
  ["an old disk says ready", "current", OLD, (e, x) => behind(e) && cutOff(e, x), (e) => Object.assign(e.reply, { phase: "PHASE_LIVE", ready: true })],
  ["an old disk votes", "current", OLD, (e, x) => behind(e) && cutOff(e, x), (e) => (e.reply.voting = true)],
  ["an old application passes for ready", "application_ready", "old copy of one application, everywhere", (e) => e.reply?.ready, (e) => (e.reply.applications[0].height = "30")],
  ["a node that is cut off goes on answering", "current", "cut off a third", (e, x) => refused("Query")(e) && cutOff(e, x), answer],
  ["a stalled node says ready", "healthy", "kill half", inStall((e) => e.call === "GetStatus" && e.reply), (e) => Object.assign(e.reply, { phase: "PHASE_LIVE", ready: true })],
  ["a stalled node hides the votes", "healthy", "kill half", inStall((e) => e.reply?.stall), (e) => delete e.reply.stall],
  ["a node without a quorum says stalled", "healthy", "kill half", noQuorum((e) => e.reply?.phase), (e) => (e.reply.phase = "PHASE_STALLED")],
  ["a node without a quorum says admitting", "healthy", "kill half", noQuorum((e) => e.reply?.phase), (e) => (e.reply.admitting = true)],
  ["a node without a quorum answers for the newest state", "healthy", "kill half", noQuorum((e) => e.call === "Query" && !e.request.height && e.error), answer],
  ["a node without a quorum refuses a named height", "healthy", "kill half", noQuorum((e) => e.call === "Query" && e.request.height && e.reply), turnAway],
  ["a node without a quorum refuses a receipt", "healthy", "kill half", noQuorum((e) => e.call === "GetReceipts"), (e, calls) => { e.request = { ids: [calls.find((c) => c.reply?.fate?.receipt).id] }; turnAway(e); }],
  ["a node without a quorum finds another excuse for a named height", "healthy", "kill half", noQuorum((e) => e.call === "Query" && e.request.height && e.reply), (e) => { turnAway(e); e.error.code = "ERROR_CODE_APPLICATION_UNAVAILABLE"; }],
  ["a node without a quorum admits on a stream", "healthy", "kill half", noQuorum((e) => e.call === "Submit"), (e) => Object.assign(e, { call: "SubmitStream", stream: -1, id: undefined, invalid: undefined, error: undefined, batch: [{ id: "0f".repeat(32) }], reply: { answered: "1" } })],
  ["a node with a quorum never says stalled", "healthy", "wrong results on half", inStall((e) => e.node === "validator3" && e.reply?.phase), all((c) => c.reply?.phase === "PHASE_STALLED", (c) => (c.reply.phase = "PHASE_STARTING"))],
  ["a node with a quorum refuses reads in a stall", "healthy", "wrong results on half", inStall((e) => e.node === "validator3" && e.reply?.phase), all((c) => c.call === "Query" && ofTheNewest(c), turnAway)],
  ["/readyz is 200 in a stall", "healthy", "split in halves", inStall((e) => e.http === 503), (e) => (e.http = 200)],
  ["megablock status succeeds in a stall", "healthy", "kill half", inStall((e) => e.call === "command"), (e) => (e.exit = 0)],
  ["a receipt is lost with the last old disk", "history", "replace every disk in turn", (e) => e.whole && e.reply?.fates?.[0].receipt, (e) => (e.reply.fates[0] = { id: e.reply.fates[0].id, state: "STATE_PRUNED" })],
  ["a backfill ends early", "history", "replace every disk in turn", (e) => e.reply?.ready && !e.reply.backfillHeights, (e) => (e.reply.oldestHeight = "500")],
  ["a recent height cannot be read", "history", "none", (e) => e.sweep && e.reply, (e) => { e.error = { code: "ERROR_CODE_PRUNED", retry: "RETRY_ELSEWHERE", oldestHeight: e.request.height + 1 }; delete e.reply; }],
  ["a transaction of another genesis is admitted", "genesis", "kill a third", (e) => e.call === "Submit" && e.reply, (e) => (e.invalid = "genesis")],
  ["an error has no code", "errors", "kill half", (e) => e.error, (e) => (e.error = { bare: {} })],
  ["recover-signer runs beside its node", "recovery", "over a third lose their disks, and are recovered", (e) => e.wanted === 1, (e) => (e.exit = 0)],
  ["a dissenter votes after its restart", "quorum", "wrong results on a third", (e, x) => e.reply?.disagreements && x.findLast((y) => y.dissenters && y.t < e.t1 + 200)?.dissenters.length, (e) => { e.reply.voting = true; delete e.reply.disagreements; }],
  ["a node runs past its halt height", "halt", "halt at a height, and upgrade", (e, x) => e.call === "GetStatus" && e.reply && x.some((y) => y.halted && y.t > e.t1), (e) => (e.reply.height = Number(e.reply.height) + 30)],
];

// Returns the lies that went unnoticed.
export function doctor(record, chain, log) {
  const until = record.calls.filter((e) => e.swept)[0].t1 + 1000, events = record.events.filter((x) => x.t < until), missed = [];
  const good = { ...record, events, cut: true, calls: record.calls.filter((e) => e.t1 < until) };
  const more = (after, before, rule) => after.violations[rule]?.length > (before.violations[rule]?.length ?? 0);
  const judge = (what, rule, caught) => { log(`lie: ${what}: ${caught ? `caught as "${rule}"` : "MISSED"}`); if (!caught) missed.push(what); };
  const plant = (calls, where, change) => { const i = calls.findLastIndex(where); if (i >= 0) change((calls[i] = structuredClone(calls[i])), calls); return calls; };
  const top = Math.max(...good.calls.map((e) => (e.scribe && e.reply ? Number(e.reply.height) : 0))), before = check(good);
  for (const [what, rule, where, change] of LIES)
    judge(what, rule, more(check({ ...good, calls: plant([...good.calls], (e) => e.call && Number(e.reply?.height) < top - 2 && where(e, good.calls), change) }), before, rule));
  judge("heights commit without a quorum", "quorum", more(check({ ...good, events: [...events, { must: "stand", from: events[0].t, t: until }] }), before, "quorum"));
  const faults = record.events.filter((x) => x.fault);
  for (const [what, rule, fault, where, change] of STANDING_LIES) {
    const i = faults.findIndex((x) => x.fault === fault), [from, to] = [faults[i]?.t, faults[i + 1]?.t ?? Infinity];
    const part = { ...record, cut: true, calls: record.calls.filter((e) => e.t1 > from - 10000 && e.t1 < to + 5000) }, inside = (e) => e.call && e.born && e.t0 > from && e.t1 < to;
    judge(what, rule, more(standing({ ...part, calls: plant([...part.calls], (e) => inside(e) && where(e, record.events), change) }, chain), standing(part, chain), rule));
  }
  return { planted: LIES.length + 1 + STANDING_LIES.length, missed };
}

// Lies for the rules of the later judges, each in the record of the network that has its fault. `r` is a copy of the record that may be changed:
// r.call(where, change) changes the last such call of the fault, r.event(where) gives a copy of its last such event, and r.chain is the verified chain.
const prune = (e, i = 0) => (e.reply.fates[i] = { id: e.reply.fates[i].id, state: "STATE_PRUNED" }), receiptAt = (e, f) => e.reply?.fates?.findIndex((x) => x.receipt && f(Number(x.receipt.height))) ?? -1;
const refuse = (code) => (e) => { e.error = { code: `ERROR_CODE_${code}`, backlog: code === "BACKLOG", height: e.reply.height, oldestHeight: Number(e.reply.height) + 1 }; delete e.reply; };
const print = (f) => (e) => { const out = JSON.parse(e.output.split("\n")[0]); f(out); e.output = JSON.stringify(out); }, shipped = (pays) => (e) => e.shipped && !!e.memo === pays && e.exit === 0;
const nothingCommits = (r) => { const x = r.event((x) => x.moves); r.events.push(x); r.chain.manifests = new Map([...r.chain.manifests].filter(([h]) => r.chain.decided.get(h) < x.from)); };
const neverGains = (r) => { // it is watched once more, and stays at height 1
  const x = r.event((x) => x.chases);
  r.events.push(x); r.calls = r.calls.map((e) => (e.node === x.chases && e.call === "GetStatus" && e.reply && e.t0 > x.from && e.t1 < x.t ? { ...e, reply: { ...e.reply, height: 1 } } : e));
};
const answersOnWaking = (r) => { // two heights below what was known, in place of an answer or of a refusal, since a slow node rightly refuses them all
  const { t } = r.event((x) => x.woke), known = r.calls.reduce((top, e) => (e.t1 < t ? Math.max(top, Number(e.reply?.height ?? 0)) : top), 0);
  r.call((e) => e.burst && e.call === "GetRoots", (e) => { e.reply = { height: known - 2 }; delete e.error; delete e.lost; });
};
const dissent = (who, later) => (r) => { // these alone differ, at a height so much later than the last before the fault
  const { t } = r.events.findLast((x) => x.wrong), height = `${Math.max(...[...r.chain.decided].filter(([, at]) => at < t).map(([h]) => h)) + later}`;
  for (const node of who) r.call((e) => e.node === node && e.reply?.phase, (e) => (e.reply.disagreements = [{ kind: "KIND_DISSENT", application: "notary", height }]));
}, QUARANTINE = "short: quarantine: half compute another result", TWICE = "crowd: one validator signs twice, in another way for each witness";
const credit = (more) => (r) => r.call((e) => e.reply?.credit, (e) => (e.reply.credit = Number(e.reply.credit) + more)), retold = (kind, change) => (r) => r.events.push({ ...r.event((x) => x[kind]), ...change });
const resettle = (r, id, change) => (r.chain.settled = new Map(r.chain.settled).set(id, { ...r.chain.settled.get(id), ...change }));
const verdict = (was, ordering, where) => (r) => resettle(r, [...r.chain.cuts.values()].flat().findLast((tx) => r.chain.settled.has(tx.id) && r.chain.settled.get(tx.id).ordering === was && (where?.(tx) ?? true)).id, { ordering });
const PRICES = "market: charges: the command line says each price beforehand", QUOTA = "market: charges: strangers empty a public quota, and a member its credit";
const SPONSORS = "market: charges: sponsors, a party that has not sealed, and a replaced key", REFERENCES = "market: references: each is signed three times, around a crash of all";
const COUNCIL = "market: council: a stranger votes, and then the operators one by one", STATUSES = "market: the command line's payment is rejected, and another is sent into a stall";
const FLOOD = "market: shares: a flood on one application", READS = "market: shares: one host floods a node with dry runs";
const SPLIT = "market: a split, and then a dissent that meets a new release", LAUNCH = "market: launch a network whose application does not answer";
const HANG = "bank: keys: deadlines pass while the ledger hangs, and then the exchange", WAY_BACK = "bank: the way back: every validator in turn";
const lastKeyed = (r, where) => [...r.chain.cuts.values()].flat().findLast((tx) => tx.once && r.chain.settled.has(tx.id) && where(r.chain.settled.get(tx.id)));
const alter = (where, change) => (r) => { const k = r.calls.findLastIndex(where); change((r.calls[k] = structuredClone(r.calls[k]))); }; // also what has no `call`
const withEntries = (e) => e.responses?.some((x) => x.entries), ownRead = (e) => e.method === "Query" && e.shown?.attestation && e.shown.reads[0].value;
const RETURNS_LIES = [ // what, the rule, the fault, the change, and the judge if it is not returns.mjs
  ["a height commits over a dissent", "dissent", "equal: wrong results on a third", (r) => r.call((e) => e.reply?.ready, (e) => (e.reply.disagreements = [{ kind: "KIND_DISSENT", height: "7" }]))],
  ["a hung application holds up all", "isolation", "equal: pause an application everywhere", (r) => { const x = r.event((x) => x.without); r.chain.decided = new Map([...r.chain.decided].map(([h, t]) => [h, t > x.from + 500 ? t + 4000 : t])); }],
  ["a recent height is pruned after a crash", "reach", "equal: kill a third", (r) => r.call((e) => e.call === "Query" && e.reply && e.request.height && !r.calls.some((c) => c.t1 <= e.t1 && c.reply?.height - e.request.height > 60), refuse("PRUNED"))],
  ["two nodes have seen different votes of one key", "equivocation", "equal: kill half", (r) => r.call((e) => e.reply?.stall?.voters?.some((v) => v.prevote) && e.t1 < r.event((x) => x.must).t, (e) => (e.reply.stall.voters.find((v) => v.prevote).prevote.block = "00"))],
  ["nobody notices a twin", "equivocation", "equal: one validator twice", (r) => { r.events.push({ ...r.event((x) => x.twins), noticed: false }); r.calls = r.calls.filter((e) => !e.reply?.equivocations); }, check],
  ["a key is overwritten", "irreplaceable", "equal: none", (r) => r.events.push({ ...r.event((x) => x.keysOf), after: "another" })],
  ["an application outlives its node", "recovery", "equal: kill a third", (r) => r.events.push({ ...r.event((x) => x.must), orphans: 1, of: "validator3" })],
  ["a node answers from before its pause", "waking", "returns: asked on waking: paused for 9 s, and hears nothing", (r) => r.call((e) => e.burst && refused("Query")(e), answer)],
  ["a node answers while it runs what was held back", "waking", "returns: asked on waking: cut off for 9 s", answersOnWaking],
  ["the command pays twice", "client", "returns: junk from strangers", (r) => r.call(shipped(true), (e) => (r.chain.paid = new Map([...r.chain.paid, [e.memo, [...r.chain.paid.get(e.memo), [...r.chain.settled.keys()][0]]]])))],
  ["the command prints another receipt", "client", "returns: junk from strangers", (r) => r.call(shipped(true), print((out) => out.height--))],
  ["the command reads an older height", "client", "returns: junk from strangers", (r) => r.call(shipped(false), print((out) => { out.height -= 60; out.value = r.chain.model.read(out.height, "ledger", ["supply"]).join(" "); }))],
  ["a stranger is served", "members", "returns: junk from strangers", (r) => r.call((e) => e.code === "NOT_A_MEMBER", (e) => Object.assign(e, { status: 200, code: undefined }))],
  ["a stranger's transaction runs", "members", "returns: junk from strangers", (r) => r.call((e) => e.stranger, (e) => (e.stranger = [...r.chain.settled.keys()][0]))],
  ["the mesh talks to a stranger", "stranger", "returns: junk from strangers", (r) => r.call((e) => e.call === "MESH", (e) => (e.bytes = 9))],
  ["junk is a local fault", "stranger", "returns: junk from strangers", (r) => r.call((e) => e.junk && e.code, (e) => Object.assign(e, { status: 500, code: "INTERNAL" }))],
  ["a bundle that was refused applies", "backlog", "returns: backlog: one payer's bundles wait for a paused application", (r) => r.call((e) => e.once && e.reply && !e.node.startsWith("follower") && r.chain.settled.has(e.id), refuse("BACKLOG"))],
  ["a bundle that a stream refused applies", "backlog", "returns: backlog: a surge of bundles", (r) => { const { stream } = r.calls.findLast((e) => e.batch?.[0].once && !e.node.startsWith("follower") && r.chain.settled.has(e.batch[0].id) && r.calls.find((c) => c.stream === e.stream) === e);
    r.calls = r.calls.map((e) => (e.stream === stream && e.closed ? { ...e, reply: { refusals: [{ error: { code: "ERROR_CODE_BACKLOG", backlog: true }, ordinals: ["0"] }] } } : e)); }],
  ["the door refuses a single", "backlog", "returns: backlog: a surge of bundles", (r) => { const x = r.event((x) => x.surge); r.call((e) => e.t1 > x.from && e.t1 < x.t && !e.node.startsWith("follower") && e.reply?.fate?.receipt?.application, (e) => { r.calls.push({ ...e }); refuse("BACKLOG")(e); }); }],
  ["a halt after a second wipe", "second_wipe", "returns: second wipe: as soon as the first third is ready", nothingCommits],
  ["a validator that was rolled back signs twice", "rollback", "returns: backup: written back in place, after a vote that few have seen", (r) => r.call((e) => e.call === "GetStatus" && e.reply, (e) => (e.reply.equivocations = [{ validator: "validator3", kind: "prevote", height: "5" }])), check],
  ["a node beside a liar answers from long ago", "liar_beside", "returns: cut off, beside a validator that says that nothing commits",
    (r) => { const x = r.event((x) => x.besideALiar), e = r.calls.findLast((e) => e.node === x.besideALiar && e.t0 > x.from + NOTICE && e.t1 < x.t && e.born); r.calls.push({ ...e, call: "GetRoots", request: {}, stream: undefined, error: undefined, http: undefined, reply: { height: 1 } }); }, standing],
  ["a damaged file ends in a panic", "damage", "returns: damaged files", (r) => r.events.push({ ...r.event((x) => x.damaged), end: "exit", exit: 2, words: "panic: index out of range" })],
  ["a damaged file ends in a hang", "damage", "returns: damaged files", (r) => r.events.push({ ...r.event((x) => x.damaged), end: "PHASE_STARTING", exit: undefined })],
  ["an outage costs a fresh receipt", "outage", "short: an application is down everywhere for longer than the retention", (r) => { const fresh = (e) => receiptAt(e, (h) => r.chain.decided.get(h) > e.t1 - 7000); r.call((e) => e.outage && fresh(e) >= 0, (e) => prune(e, fresh(e))); }],
  ["a height commits over the dissent of half", "disputed", QUARANTINE, dissent(["validator0", "validator1"], 0)],
  ["a disputed height commits, and only one says so", "disputed", QUARANTINE, dissent(["validator0"], 10)],
  ["a sound validator dissents in a quarantine", "disputed", QUARANTINE, dissent(["validator3"], 0)],
  ["an archive loses what it had", "archive", "short: an archive is away for longer than the retention, and off the lists", (r) => { const x = r.event((x) => x.archive), old = (e) => receiptAt(e, (h) => h <= x.had); r.call((e) => e.node === x.archive && e.t0 > x.t && old(e) >= 0, (e) => prune(e, old(e))); }],
  ["an application never comes back", "recovery", "short: one application loses its data on every validator, and only the archives have it", (r) => r.events.push({ ...r.event((x) => x.restores), back: false })],
  ["an archive starts to prune", "irreplaceable", "short: an archive is started as a node that prunes", (r) => r.events.push({ ...r.event((x) => x.demoted), exit: undefined })],
  ["a validator prunes what a listed archive lacks", "claim", "short: a listed archive is away for longer than the retention, while a validator restarts", (r) => { const x = r.event((x) => x.claimant); r.call((e) => e.node === "validator0" && e.reply?.phase && e.t1 < x.t, (e) => (e.reply.oldestHeight = x.lacks + 1)); }],
  ["a node says BACKLOG of what it has admitted", "backlog", "returns: backlog: one payer's bundles wait for a paused application",
    (r) => r.call((e) => e.once && e.reply && !e.node.startsWith("follower"), (e) => r.calls.push({ ...e, t0: e.t1 + 1, t1: e.t1 + 2, reply: undefined, error: { code: "ERROR_CODE_BACKLOG", backlog: true } }))],
  ["a restart stops the chain", "restart", "far: restart a validator while another is down", nothingCommits],
  ["a reboot comes without a warning", "reboot", "far: reboot a validator while another is down", (r) => r.events.push({ ...r.event((x) => x.rebooted), warning: "" })],
  ["a status would void a receipt", "void", "unequal: all lose their records, and are recovered", (r) => { const x = r.event((x) => x.voids); r.events.push({ ...x, voids: x.voids.map((h) => h - 1) }); }],
  ["a witness keeps a conflict to itself", "conflict", TWICE, (r) => r.call((e) => e.conflict && !e.conflict.forged, (e) => delete e.reply.equivocations)],
  ["a witness believes a forgery", "conflict", TWICE, (r) => r.call((e) => e.conflict?.forged, (e) => (e.reply.equivocations = [e.conflict]))],
  ["a stranger draws on a till", "founding", "crowd: found a network", (r) => r.events.push({ ...r.event((x) => x.founded), tips: ["applied"] })],
  ["a new home prunes", "founding", "crowd: found a network", (r) => r.events.push({ ...r.event((x) => x.founded), oldest: 2 })],
  ["a node on a thin link never gains", "thin_link", "far: thin link: three times the chain's rate", neverGains],
  ["a node with a late peer never gains", "late_peers", "far: ever later: one peer of three", neverGains],
  ["a halt over delays of 1.4 s", "slow_links", "far: delays of 1.4 s", nothingCommits],
  ["a halt over round trips of 3.2 s", "far_links", "far: round trips of 3.2 s", nothingCommits],
  ["a payment costs more than was said", "price", PRICES, (r) => r.call((e) => e.quote, (e) => e.quote.charge--), ordering],
  ["a receipt shows another charge", "price", PRICES, (r) => r.call((e) => e.quote, print((out) => out.charge++)), ordering],
  ["a charge is taken twice", "charge", REFERENCES, credit(-240), ordering],
  ["an empty disk forgets a charge", "charge", "market: charges: rows come back to an empty disk", credit(240), ordering],
  ["another than the sender has paid", "charge", SPONSORS, (r) => (r.chain.cuts = new Map([...r.chain.cuts].map(([h, cut]) => [h, cut.map((tx) => (r.genesis.founders.includes(tx.actors?.[0]) ? { ...tx, sender: tx.actors[0] } : tx))]))), ordering],
  ["an empty public quota pays", "charge", QUOTA, verdict("unfunded", undefined), ordering],
  ["credit that is not there is given away", "charge", QUOTA, verdict("no_credit", undefined), ordering],
  ["the door calls a founder unfunded", "charge", QUOTA, (r) => r.call((e) => e.id && e.reply && r.genesis.founders.includes(W.readTransaction(W.b64(e.request.transaction)).sender), refuse("UNFUNDED")), ordering],
  ["a stranger's seal acts for an account", "signers", SPONSORS, verdict("unauthorized", undefined, (tx) => !!tx.parties), ordering],
  ["a replaced key still pays", "signers", SPONSORS, verdict("unauthorized", undefined, (tx) => !tx.parties && !!tx.legs[0][0]), ordering],
  ["a crash frees a reference", "reference", REFERENCES, verdict("duplicate", undefined), ordering],
  ["a stranger's vote counts", "council", COUNCIL, verdict("unauthorized", undefined, (tx) => tx.legs.length > 1), ordering],
  ["an amendment holds at once", "council", COUNCIL, (r) => (r.chain.charters = r.chain.charters.map((c) => ({ ...c, start: c.announced + 2 }))), ordering],
  ["a charter keeps a replaced key", "charter", "amended: amendments: every key, the powers and a price", (r) => (r.chain.charters = r.chain.charters.map((c) => ({ ...c, validators: r.genesis.validators }))), ordering],
  ["a flood has another application refused", "share", FLOOD, (r) => r.call((e) => e.bystander && e.reply, refuse("OVERLOADED")), service],
  ["a flood starves another application", "share", FLOOD, (r) => r.call((e) => e.bystander && e.reply, (e) => resettle(r, e.id, { text: "STATUS_EXPIRED" })), service],
  ["the door takes all of a flood", "share", FLOOD, (r) => (r.calls = r.calls.filter((e) => !e.reply?.refusals)), service],
  ["a stall is taken for a flood", "share", "equal: kill half", (r) => r.call((e) => e.id && e.error, (e) => (e.error.message = "more is being sent to ledger than its share of the network can carry")), service],
  ["one host's flood has another's read refused", "budget", READS, (r) => r.call((e) => e.bystander && e.call === "Query" && e.reply, refuse("OVERLOADED")), service],
  ["one host takes every core", "budget", READS, retold("readFlood", { chargedMs: 240000 }), service],
  ["a host is not told when to come back", "budget", READS, retold("readFlood", { unadvised: 1 }), service],
  ["PRUNED names a height that is pruned", "pruned", "unequal: pause a third", (r) => r.call((e) => e.call === "Query" && e.reply && e.request.height, (e) => { refuse("PRUNED")(e); e.namedBefore = e.error.oldestHeight; }), service],
  ["an archive answers by later rules", "earlier_rules", "market: an archive gets a release with new rules", (r) => r.call((e) => e.earlierRules && e.error, answer), service],
  ["tx succeeds with a rejection", "exit_status", STATUSES, (r) => r.call((e) => e.memo && e.exit === 1, (e) => (e.exit = 0)), service],
  ["tx says never of what has applied", "exit_status", PRICES, (r) => r.call(shipped(true), (e) => (e.exit = 1)), service],
  ["tx does not name its transaction", "exit_status", PRICES, (r) => r.call(shipped(true), (e) => (e.named = [])), service],
  ["the client gives up on a network that is back", "client_returns", REFERENCES, (r) => r.call((e) => e.outlasts, (e) => (e.exit = 3)), service],
  ["a split's work commits", "split", SPLIT, (r) => resettle(r, r.event((x) => x.split).split, { height: 5, text: "STATUS_APPLIED" }), service],
  ["a dissent leaves no evidence", "split", SPLIT, retold("alarm", { saved: 0 }), service],
  ["a new release ends a dissent", "dissent_stands", SPLIT, (r) => r.call((e) => e.reply?.phase === "PHASE_DISSENTING" && e.t1 < r.event((x) => x.upgradedDissenter).t, (e) => (e.reply.voting = true)), service],
  ["a dissenter never reaches its new rules", "dissent_stands", "market: a dissent that meets a new release, whose rules begin above it", retold("upgradedDissenter", { rules: 1e6 }), service],
  ["an equivocation's proof is forged", "conflict_proof", TWICE, (r) => r.call((e) => e.proof, (e) => (e.proof[1].signature = flip(e.proof[1].signature, 3))), service],
  ["the first height waits for good", "first_height", LAUNCH, retold("launched", { waited: 40000 }), service],
  ["another chain's data passes for current", "first_height", LAUNCH, retold("launched", { states: ["STATE_CURRENT"] }), service],
  ["a history leaves payments out", "account_history", REFERENCES, (r) => r.call((e) => e.reply?.entries, (e) => e.reply.entries.splice(1, e.reply.entries.length - 2)), service],
  ["a history moves a payment", "account_history", REFERENCES, (r) => r.call((e) => e.reply?.entries, (e) => e.reply.entries[0].receipt.height--), service],
  ["a key pays twice", "key", HANG, (r) => resettle(r, lastKeyed(r, (x) => x.ordering === "duplicate").id, { ordering: undefined, text: "STATUS_APPLIED" }), accounts],
  ["a payment takes effect after its deadline", "key", HANG, (r) => resettle(r, lastKeyed(r, (x) => x.ordering === "untimely").id, { ordering: undefined, text: "STATUS_APPLIED" }), accounts],
  ["ordering forgets a key", "key", WAY_BACK, verdict("duplicate", undefined, (tx) => !!tx.once), ordering],
  ["an empty disk forgets a key", "key_fate", WAY_BACK, (r) => r.call((e) => e.reply?.keyUsed && r.calls.some((c) => c.call === "GetHistory" && c.request.idempotencyKey === e.request.idempotencyKey && c.reply?.entries?.[0].receipt.height <= Number(e.reply.height)), (e) => delete e.reply.keyUsed), accounts],
  ["a key's history hides its payment", "key_fate", WAY_BACK, (r) => r.call((e) => e.request.idempotencyKey && e.reply?.entries && e.reply.done, (e) => delete e.reply.entries), accounts],
  ["the command calls a key unpaid that has paid", "key_fate", WAY_BACK, (r) => r.call((e) => e.paysWithKey && e.exit === 0, (e) => (e.exit = 1)), accounts],
  ["a watch leaves an entry out", "watch", WAY_BACK, alter(withEntries, (e) => e.responses.find((x) => x.entries).entries.pop()), accounts],
  ["a watch passes over a height", "watch", WAY_BACK, alter((e) => withEntries(e) && e.responses.length > 1 && e.responses[0].entries, (e) => e.responses.shift()), accounts],
  ["a row's proof is forged", "row", WAY_BACK, (r) => r.call((e) => e.request.prove && e.reply?.row, (e) => (e.reply.proof = flip(e.reply.proof, -1))), accounts],
  ["a row is denied", "row", WAY_BACK, (r) => r.call((e) => e.request.prove && e.reply?.row, (e) => delete e.reply.row), accounts],
  ["another manifest passes for a height", "heights", WAY_BACK, (r) => r.call((e) => e.call === "GetHeightProof" && e.reply, (e) => (e.reply.proof = flip(e.reply.proof, 20))), accounts],
  ["a member reads a rival's record", "scope", WAY_BACK, alter((e) => e.method === "Query" && e.request.key && e.refusal?.code === "ERROR_CODE_OUT_OF_SCOPE", (e) => (e.shown = { height: 9 })), accounts],
  ["a member gets a proof", "scope", WAY_BACK, alter(ownRead, (e) => (e.shown.reads[0].proof = "AA==")), accounts],
  ["one validator attests a read", "attestation", WAY_BACK, alter(ownRead, (e) => (e.shown.attestation.signatures = e.shown.attestation.signatures.slice(0, 128))), accounts],
  ["a member reads a false value", "attestation", WAY_BACK, alter(ownRead, (e) => (e.shown.reads[0].value = plusOne(e.shown.reads[0].value, 0))), accounts],
  ["frozen money moves", "freeze", "bank: a provider is frozen, while a third is wiped", (r) => { const { frozen, heights: [from, to] } = r.event((x) => x.frozen);
    r.call((e) => e.request.application === "exchange" && e.request.key === W.call(["account", frozen]).toString("base64") && e.reply?.height >= from && e.reply.height <= to, (e) => (e.reply.value = plusOne(e.reply.value, 2))); }, accounts],
];

export function doctorReturns(network, record, chain, ran, log) {
  const faults = record.events.filter((x) => x.fault), lies = RETURNS_LIES.filter(([, , fault]) => ran.some((f) => `${network}: ${f}` === fault)), missed = [], found = returns(record, chain);
  for (const [what, rule, fault, change, judge] of lies) {
    const i = faults.findIndex((x) => `${network}: ${x.fault}` === fault), inside = (t) => t > faults[i].t && t < (faults[i + 1]?.t ?? Infinity);
    const part = judge && judge !== ordering ? { ...record, cut: true, calls: record.calls.filter((e) => inside(e.t1) && (judge !== check || e.call === "GetStatus")) } : record;
    const r = { ...part, calls: [...part.calls], events: [...part.events], chain: { ...chain }, event: (where) => ({ ...part.events.findLast((x) => inside(x.t) && where(x)) }),
      call(where, change) { const k = r.calls.findLastIndex((e) => e.call && inside(e.t1) && where(e)); change((r.calls[k] = structuredClone(r.calls[k]))); } };
    let caught = false;
    try { change(r); caught = (judge ?? returns)(r, r.chain).violations[rule]?.length > ((judge ? judge(part, chain) : found).violations[rule]?.length ?? 0); } catch (error) { log(`lie: ${what}: cannot be planted: ${error.message}`); }
    log(`lie: ${what}: ${caught ? `caught as "${rule}"` : "MISSED"}`);
    if (!caught) missed.push(what);
  }
  return { planted: lies.length, missed };
}
