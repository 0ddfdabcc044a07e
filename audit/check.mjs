// Judges a record. Returns the violations by rule, counts of what was checked, notes on what the documents excuse, and the chain, for standing.mjs.
import { COUNTERS } from "./load.mjs";
import { ASSETS, Model } from "./model.mjs";
import * as W from "./wire.mjs";

const num = (x) => Number(x ?? 0), record = (b) => W.readValues(new W.Reader(W.b64(b)));
const outcomeText = (o) => `${o.status} ${o.leg ?? 0} ${o.code ?? ""} ${o.reason ?? ""}`;
const certificates = new Map(); // verified before, by genesis hash and encoding

export function verdicts(events) {
  const violations = {}, counts = {}, notes = {}, count = (k, n = 1) => (counts[k] = (counts[k] ?? 0) + n);
  const during = (e) => `${e.node}, during "${events.findLast((f) => f.fault && f.t <= e.t1)?.fault ?? "the start"}", ${new Date(e.t1).toISOString().slice(11, 23)}`;
  const expect = (ok, rule, what, e) => ok || void (violations[rule] ??= []).push(what + (e ? ` (${during(e)})` : ""));
  return { result: { violations, counts, notes }, expect, count, note: (k, what, e) => (notes[k] ??= []).push(`${what} (${during(e)})`) };
}

export function check({ genesis, funded, nodes, events, calls, cut }) { // cut: only the start of a run
  const { result, expect, count, note } = verdicts(events);
  const verified = (e, f) => { try { return f(); } catch (x) { expect(false, "proof", `${e.call}: ${x.message}`, e); } };
  const answered = (call) => calls.filter((e) => e.call === call && e.reply), apps = genesis.applications.map((a) => a.name);
  const genesisHash = W.genesisHash(genesis);
  count("requests", calls.length);

  // Every certificate is signed by over two thirds, and all that anyone says of a height is the same.
  const manifests = new Map(), roots = new Map(), decided = new Map(); // decided: when a quorum is known to have precommitted
  const charters = new Map(), charterAt = (height) => [...charters.values()].findLast((c) => c.start <= height), validatorsAt = (height) => (charterAt(height) ?? genesis).validators;
  const sameRoots = (height, text, e) => expect((roots.get(height) ?? (roots.set(height, text), text)) === text, "roots", `two sets of roots for height ${height}`, e);
  function certified(encoding, height, e) {
    const known = certificates.get(genesisHash) ?? certificates.set(genesisHash, new Map()).get(genesisHash);
    const m = known.get(encoding) ?? verified(e, () => W.readCertificate(W.b64(encoding), validatorsAt, genesisHash));
    if (!m) return;
    if (!known.has(encoding)) { known.set(encoding, m); count("certificates"); }
    if (!manifests.has(m.height)) manifests.set(m.height, m);
    decided.set(m.height, Math.min(decided.get(m.height) ?? Infinity, Math.max(...m.signers.values())));
    expect(m.height === num(height), "proof", `a certificate of ${m.height} for height ${height}`, e);
    expect(manifests.get(m.height).block === m.block, "roots", `two certified blocks at height ${m.height}`, e);
    sameRoots(m.height, (m.text ??= `${m.time} ${m.combined} ${m.parts.map((p) => p.root + p.results)}`), e);
    return m;
  }

  // The charters lead from the genesis to the node's root, with none left out, and name the homes' operators. ordering.mjs judges their validators.
  const links = answered("GetLinks");
  for (const e of links) verified(e, () => {
    const { height, certificate, nodeHashes, head } = e.reply, rootOf = (m) => m?.parts.at(-1).root;
    let newest = genesisHash;
    for (const c of (e.reply.links ?? []).map((b) => W.readLink(W.b64(b)))) {
      const m = certified(c.certificate, W.readCertificate(W.b64(c.certificate), validatorsAt, genesisHash).height, e);
      W.need(c.previous === newest && rootOf(m) === W.nodeRoot(c.head, c.hash) && [2, 64].includes(c.start - m.height), "a link does not follow from the charter before");
      expect(c.validators.every(({ name, operator }) => !/[^0]/.test(operator) || operator === nodes[name]?.operator), "charter", "a charter has other operators than the homes", e);
      charters.set((newest = c.hash), { ...c, announced: m.height });
    }
    if (!certificate && e.reply.links && !Number(e.request.minHeight) && !Number(height) && !head && !nodeHashes) return; // A node that is not current gives only links.
    const hashes = W.hex(W.b64(nodeHashes)), root = rootOf(certified(certificate, height, e));
    W.need(newest === genesisHash ? W.b64(head).length > 65 && root === W.hex(W.H(W.b64(head))) : hashes.slice(64) === newest && root === W.nodeRoot(hashes.slice(0, 64), newest), "the node's root is not that of the last link");
    count("node_roots_proven");
  });
  const rulesAt = (height) => charterAt(height)?.rules ?? {};
  // A validator signs lapses with the node key of its newest height, or of the next. A follower's key never changes.
  const lapsesSigned = (e, height, ids, signature) => [height, height + 1].some((h) => {
    const name = e.node.split("-")[0], key = validatorsAt(h).find((v) => v.name === name)?.node_key ?? nodes[name].key;
    return W.signedBy(key, W.lapse(genesisHash, ids), W.b64(signature));
  });
  // The only transaction that nobody submits is a validator's `adopt`, which names the operator of its home.
  const adopts = (tx) => tx.legs.length === 1 && tx.legs[0][0] === "" && tx.genesis === genesisHash && W.signedBy(tx.sender, tx.signed, tx.signature)
    && Object.values(nodes).some((n) => n.power && n.key === tx.sender && `${W.readCall(tx.legs[0][1]).slice(0, 2)}` === `adopt,@${n.operator}`);
  const adopted = new Set();

  // The chain holds only valid transactions that were sent, each once, and the model gives its outcomes and state roots.
  const sent = new Map(calls.flatMap((e) => e.batch ?? (e.call === "Submit" ? { id: e.id, bytes: e.request.transaction, invalid: e.invalid, once: e.once } : [])).map((tx) => [tx.id, tx])), settled = new Map(), model = new Model(genesis, funded);
  const counted = [[], [], [], []]; // heights at which a bundle counted object k up
  const contents = new Map(), cuts = new Map(), methods = new Set();
  const paid = new Map(calls.filter((e) => e.memo).map((e) => [e.memo, []])); // the command line's payments, by their memos
  const keys = new Set(calls.map((e) => e.paysWithKey)); // and by their idempotency keys
  let top = 0;
  for (const e of calls.filter((e) => e.reply?.megablock)) {
    const { certificate, transcript, parts, batches = [] } = e.reply.megablock, h = num(e.reply.height), m = certified(certificate, h, e);
    const content = W.hex(W.H(JSON.stringify([transcript, parts])));
    if (contents.has(h)) expect(contents.get(h) === content, "roots", `two contents for megablock ${h}`, e) && count("megablocks_compared"); else contents.set(h, content);
    if (!m || !e.scribe) continue;
    expect(m.time === (h === 1 ? Date.parse(genesis.time) : manifests.get(top).headerTime), "proof", `the time of ${h} is not that of the header before it`, e);
    expect(h === 1 || m.parent === manifests.get(top).block, "roots", `height ${h} does not follow the one before`, e);
    expect(W.seedsFollow(h === 1 ? W.firstSeeds(genesisHash) : manifests.get(top).seeds, m, genesis), "proof", `the seeds of ${h} do not follow those before`, e);
    top = h;
    verified(e, () => {
      const raw = W.b64(transcript), bundles = W.readTranscript(raw), cut = W.readCut(batches.map(W.b64), m).map(W.readTransaction);
      for (const { id, once, sender, signed, signature } of cut) if (once && keys.has(once.key) && W.signedBy(sender, signed, signature)) sent.set(id, { id, bytes: W.cat(signed, signature).toString("base64"), once: true });
      cuts.set(h, cut);
      expect(m.transcript === W.hex(raw.length ? W.H(raw) : W.ZERO), "proof", `the transcript of ${h} is not the manifest's`, e);
      parts.forEach((part, p) => {
        const segments = W.readResults(W.b64(part.results));
        expect(W.hex(W.fold(segments.map((s) => W.fold(s.results.map((r, i) => W.leaf(s.ordered, i, r)))))) === m.parts[p].results, "proof", `results of ${h} are not the manifest's`, e);
        segments.forEach((s, k) => s.results.forEach(({ id, outcome, outputs = "" }, index) => {
          const bundle = p === apps.length ? bundles[index - s.results.length + bundles.length] : null, ran = /APPLIED|REJECTED/.test(outcome.status);
          const ordered = p < apps.length ? s.ordered : bundle?.ordered, { transactions, timeUnixMs } = part.segments[k];
          const own = p === apps.length && !bundle && !sent.has(id) && cut.find((tx) => tx.id === id && adopts(tx));
          if (own) sent.set(id, { id });
          const signed = ran && !sent.has(id) && W.readTransaction(W.b64(transactions[index])); // the command line signs for itself
          if (signed && paid.has(`${signed.memo}`) && W.signedBy(signed.sender, signed.signed, signed.signature)) { paid.get(`${signed.memo}`).push(id); sent.set(id, { id, bytes: transactions[index] }); }
          expect(!settled.has(id), "once", `${id} is settled at ${settled.get(id)?.height} and at ${h}`);
          expect(sent.has(id) && !sent.get(id).invalid, "once", `${id} is in the chain, and is invalid or was never sent`);
          expect(!ordered || (ordered <= W.expiryOf(id) && W.expiryOf(id) < ordered + genesis.window), "once", `${id} is ordered at ${ordered}, outside its window`);
          settled.set(id, { height: h, part: p, place: settled.size, ordered: ordered ?? h, text: `${outcomeText(outcome)} ${h} ${apps[p] ?? ""} ${s.ordered} ${index}`, outputs, ordering: p === apps.length && !bundle ? outcome.code : undefined });
          if (own && !outcome.code) { expect(!adopted.has(own.sender) || ![...charters.values()].some((c) => c.announced < h && c.validators.some(({ node_key: key, operator }) => key === own.sender && /[^0]/.test(operator))), "charter", `a validator that has its operator adopts again at ${h}`); adopted.add(own.sender); }
          if (own) return count("adoptions");
          if (!ran) return count("never_ran");
          if (p === apps.length && !bundle && cut.some((tx) => tx.id === id && (!tx.legs[0][0] || /^(unauthorized|duplicate)$/.test(outcome.code) || (tx.times && outcome.code === "untimely")))) return count("ended_by_ordering"); // ordering.mjs judges these
          const tx = W.readTransaction(W.b64(transactions[index])), { verdict, purses, outputs: said } = model.run(h, num(timeUnixMs), tx, rulesAt(bundle ? h : ordered), bundle ? h : ordered);
          expect(tx.id === id && transactions[index] === sent.get(id)?.bytes, "once", `${id} ran with other bytes than were sent`);
          expect(tx.genesis === genesisHash, "genesis", `${id} ran, and is signed for another genesis`);
          if (!outcome.code) tx.legs.forEach(([app, c]) => methods.add(`${app} ${W.readCall(c)[0]}`));
          const joined = tx.once && tx.legs.every(([app]) => app === apps[p]);
          expect(tx.legs.length > 1 ? bundle || joined : tx.legs[0][0] === apps[p], "atomic", `${id} is settled in the wrong part`);
          expect(verdict === (outcome.code ? `${outcome.leg} ${outcome.code}` : "applied"), "model", `${id} at ${h}: ${outcomeText(outcome)}, but the model says ${verdict} for ${tx.legs.map(([a, c]) => `${a} ${W.readCall(c).join(" ")}`).join(", ")}`);
          if (bundle) expect(bundle.purses.map((x) => x.coins.join()).join(";") === purses.join(";"), "model", `${id}: the transcript's purses are not the model's`);
          expect(outputs === (outcome.code ? "" : said) && (!bundle || (bundle.outputs ?? "") === said), "outputs", `${id} at ${h} has the outputs ${outputs} ${bundle?.outputs ?? ""}, and the model says ${said}`);
          if (outputs) count("outputs_recomputed");
          const [method, object] = W.readCall(tx.legs[0][1]);
          if (method === "visit" && !outcome.code) counted[object]?.push(h);
          count(!bundle ? "singles" : !outcome.code ? "bundles_applied" : outcome.leg === tx.legs.length - 1 ? "bundles_failed_at_last_leg" : "bundles_failed_earlier");
        }));
      });
    });
    apps.forEach((app, p) => expect(model.root(app) === m.parts[p].root, "model", `the root of ${app} at ${h} is not that of the model's state`));
    count("heights"); count("state_roots_recomputed", apps.length);
  }

  for (const e of answered("GetRoots")) {
    const r = e.reply;
    if (e.request.proof) certified(r.certificate?.encoding, r.height, e);
    sameRoots(num(r.height), `${r.timeUnixMs} ${r.combinedRoot} ${r.parts.map((p) => p.stateRoot + p.resultsRoot)}`, e);
    count("roots_compared");
  }

  // A receipt is proven, is the chain's, never changes, and is never denied.
  const receipts = new Map(), resolved = new Set(settled.keys());
  for (const e of calls.filter((e) => e.call === "Submit" || e.call === "GetReceipts")) {
    const fates = e.reply?.fates ?? (e.reply ? [e.reply.fate] : []), ids = e.request.ids ?? [e.id];
    const proven = new Map((e.reply?.certificates ?? [e.reply?.certificate]).filter(Boolean).map((c) => [num(c.height), certified(c.encoding, c.height, e)]));
    if (e.reply) expect(fates.map((f) => f.id).join() === ids.join(), "receipt", "fates of other IDs than were asked for", e);
    if (e.id && e.reply) expect(!e.invalid, "once", `${e.id} is admitted despite its ${e.invalid}`, e);
    if (e.id && !e.invalid && e.error?.retry === "RETRY_NEVER") {
      expect(e.error.code === "ERROR_CODE_EXPIRED" && num(e.error.height) >= W.expiryOf(e.id), "receipt", `${e.id} is valid, and refused for good with ${e.error.code} at ${e.error.height}`, e);
      expect(!settled.has(e.id), "receipt", `${e.id} is called expired, and is settled at ${settled.get(e.id)?.height}`, e);
      resolved.add(e.id); count("expired_errors");
    }
    for (const { id, state, receipt: r, height } of fates) {
      const truth = settled.get(id), asOf = num(height);
      count("fates");
      if (r) {
        const text = `${outcomeText(r.outcome)} ${r.height} ${r.application ?? ""} ${num(r.ordered)} ${num(r.index)}`;
        expect((receipts.get(id) ?? (receipts.set(id, text), text)) === text, "receipt", `${id} has two receipts: ${receipts.get(id)}; ${text}`, e);
        expect(num(r.height) > top || truth?.text === text, "receipt", `${id} has the receipt ${text}, and the chain says ${truth?.text}`, e);
        expect(!truth || truth.outputs === W.hex(W.b64(r.outputs)), "outputs", `${id} has a receipt with other outputs than the chain`, e);
        if (e.request.proof) verified(e, () => {
          const x = W.readReceipt(W.b64(r.proof));
          W.need(x.outputsHash === W.outputsHash(W.hex(W.b64(r.outputs))), "the outputs are not those that the path covers");
          W.need(x.id === id && `${outcomeText(x.outcome)} ${x.height} ${apps[x.part] ?? ""} ${x.ordered} ${x.index}` === text, "the proof is of another receipt");
          W.need(x.root === proven.get(x.height)?.parts[Math.min(x.part, apps.length)].results, "the receipt leads to no certified root");
          count("receipts_proven");
        });
      } else if (state === "STATE_UNKNOWN") {
        expect(!truth || truth.ordered > asOf, "receipt", `${id} is unknown as of ${asOf}, and was ordered at ${truth?.ordered}`, e);
        if (asOf >= W.expiryOf(id)) resolved.add(id);
      } else if (state === "STATE_PENDING") {
        expect(truth ? truth.height > asOf : cut, "receipt", `${id} is pending as of ${asOf}, and is settled at ${truth?.height}`, e);
        count("pending");
      } else count("pruned");
    }
    const lapsed = e.reply?.fates && e.request.proof ? fates.filter((f) => f.state === "STATE_UNKNOWN" && num(f.height) >= W.expiryOf(f.id)).map((f) => f.id) : [];
    if (lapsed.length) expect(lapsesSigned(e, num(e.reply.height), lapsed, e.reply.lapseSignature) && count("lapses_proven"), "proof", "a bad lapse signature", e);
  }

  // On a stream, each admitted submission ends exactly once, and truly; and megablocks come in order, without gaps.
  const streams = new Map();
  for (const e of calls.filter((e) => e.stream)) {
    const s = streams.get(e.stream) ?? streams.set(e.stream, { txs: [], owed: new Map(), refused: new Set(), held: [], next: e.request.fromHeight, answered: 0 }).get(e.stream);
    const owe = (id, n) => s.owed.set(id, (s.owed.get(id) ?? 0) + n).get(id), ends = (id) => expect(owe(id, -1) >= 0, "stream", `${id} has more receipts, lapses and refusals on a stream than submissions`, e);
    for (const tx of e.batch ?? []) { s.txs.push(tx); owe(tx.id, 1); }
    if (e.reply?.megablock) { expect(num(e.reply.height) === s.next, "stream", `megablock ${e.reply.height} comes in place of ${s.next}`, e); s.next = num(e.reply.height) + 1; count("megablocks_streamed"); }
    const { refusals = [], settlements = [], lapsed = [], pruned = [], lapseSignature, answered = s.answered } = e.reply ?? {}, ids = lapsed.map((id) => W.hex(W.b64(id)));
    for (const { error, ordinals } of refusals) for (const i of ordinals.map(Number)) {
      expect(i >= s.answered && (s.txs[i].invalid || error.retry !== "RETRY_NEVER"), "stream", `${s.txs[i].id} is refused with ${error.code}, and is valid or was admitted`, e);
      s.refused.add(i); ends(s.txs[i].id);
    }
    for (; s.answered < num(answered); s.answered++) { // one that has expired may be called lapsed, or pruned, whatever else is wrong with it
      const { id, invalid } = s.txs[s.answered];
      expect(!invalid || s.refused.has(s.answered) || W.expiryOf(id) <= num(e.reply.height), /genesis|relabelling/.test(invalid) ? "genesis" : "once", `${id} is admitted despite its ${invalid}`, e);
    }
    for (const { height, certificate, receipts, outputs = [] } of settlements) {
      let shown = 0;
      const m = certificate ? (s.held[height % 256] = certified(certificate, height, e)) : s.held[height % 256];
      for (const r of receipts) verified(e, () => {
        const x = W.readReceipt(W.b64(r)), text = `${outcomeText(x.outcome)} ${x.height} ${apps[x.part] ?? ""} ${x.ordered} ${x.index}`;
        W.need(x.height === m?.height && x.root === m.parts[Math.min(x.part, apps.length)].results, "the receipt leads to no certified root");
        expect(x.height > top || settled.get(x.id)?.text === text, "receipt", `${x.id} has the receipt ${text}, and the chain says ${settled.get(x.id)?.text}`, e);
        ends(x.id); count("receipts_streamed");
        W.need(!x.outputsHash || x.outputsHash === W.outputsHash(W.hex(W.b64(outputs[shown++]))), "the outputs are not those that the path covers");
      });
      expect(shown === outputs.length, "outputs", `a stream has ${outputs.length} outputs for ${shown} receipts that have any`, e);
    }
    for (const id of ids) { expect(!settled.has(id), "receipt", `${id} is called lapsed, and is settled at ${settled.get(id)?.height}`, e); ends(id); resolved.add(id); }
    if (ids.length) expect(lapsesSigned(e, num(e.reply.height), ids, lapseSignature) && count("lapses_proven"), "proof", "a bad lapse signature", e);
    pruned.forEach((id) => ends(W.hex(W.b64(id))));
    if (e.closed === "cleanly" && s.txs.length) { const left = [...s.owed].filter(([, n]) => n > 0); expect(!left.length, "stream", `a stream closes cleanly, and owes ${left[0]?.[0]}`, e); count("streams_closed_cleanly"); }
    if (e.closed === "by the client" && s.txs.length) note("stream_open_after_40_s", `it owes ${[...s.owed].filter(([, n]) => n > 0).map(([id]) => `${id} (settled at ${settled.get(id)?.height})`)}`, e);
  }

  // A read is proven and is the model's at its height. Counters show whole bundles, and money adds up, without the model.
  const sweeps = new Map(calls.filter((e) => e.swept).map((e) => [e.swept, []]));
  for (const e of calls.filter((e) => e.call === "Query")) {
    const { application: app, key, call, proof } = e.request, asked = W.readCall(W.b64(key ?? call)), h = num(e.reply?.height ?? e.request.height ?? e.error?.height);
    const want = () => (key ? model.read(h, app, asked) ?? [] : model.query(h, manifests.get(h).time, app, asked));
    if (e.error?.code === "ERROR_CODE_QUERY_REJECTED" && e.request.height && h <= top) expect(!want(), "query", `${app} ${asked} is rejected at ${h}, and the model answers`, e);
    if (!e.reply || h > top) continue;
    const got = record(e.reply.value);
    expect(h > 0 && `${got}` === `${want()}`, "query", `${app} ${asked} at ${h} is ${got}, and the model says ${h && want()}`, e);
    count("reads"); count("reads_at_a_named_height", e.request.height ? 1 : 0);
    const m = proof && certified(e.reply.certificate?.encoding, h, e);
    if (m) verified(e, () => {
      W.need(call || (e.reply.reads[0].key === key && e.reply.reads[0].value === e.reply.value), "the read is not the one asked for");
      for (const r of e.reply.reads ?? []) W.checkRead(W.b64(r.key), W.b64(r.value), W.b64(r.proof), m.parts[apps.indexOf(app)].root);
      count("reads_proven");
    });
    const counter = key && asked[1] < 4 && COUNTERS.find(([a, kind]) => a === app && kind === asked[0]);
    if (counter) {
      const bundles = counted[asked[1]].filter((at) => at <= h).length;
      expect(Number(got[counter[2]]) === bundles, "atomic", `${app} ${asked} at ${h} shows ${got[counter[2]]} bundles, and ${bundles} had applied`, e);
      count("atomicity_reads");
    }
    sweeps.get(e.sweep)?.push([asked[0], got]);
  }
  for (const e of answered("DryRun").filter((e) => num(e.reply.height) <= top)) {
    const h = num(e.reply.height), want = model.dryRun(h, manifests.get(h)?.time ?? 0, W.readTransaction(W.b64(e.request.transaction)), rulesAt(h + 1));
    expect(want === (e.reply.outcome.code ?? "applied"), "query", `a dry run at ${h} gives ${outcomeText(e.reply.outcome)}, and the model says ${want}`, e);
    count("dry_runs");
  }
  for (const [sweep, reads] of sweeps) {
    const left = Object.fromEntries(ASSETS.map((a) => [a, 0n])), four = (f) => ASSETS.forEach((a, i) => (left[a] -= f(i)));
    for (const [kind, v] of reads.filter(([, v]) => v.length)) {
      if (kind === "supply") four((i) => -v[i]);
      else if (kind === "account") four((i) => v[i]);
      else if (kind === "markets") four((i) => v[2 + 5 * i]);
      else if (kind === "pool") { left[v[0]] -= v[3]; left[v[1]] -= v[4]; }
      else left.USD -= kind === "grant" ? v[4] - v[6] : v.at({ deal: 5, lot: 5, invoice: 4 }[kind] ?? -1);
    }
    expect(ASSETS.every((a) => !left[a]), "conservation", `sweep ${sweep}: the supply less all holdings is ${Object.entries(left).join(" ")}`);
    count("conservation_sweeps");
  }

  // Alarms, quorums and recovery.
  const excused = (name, t) => events.some((x) => x.excused === name.split("-")[0] && x.t <= t), twice = new Set();
  for (const e of answered("GetStatus")) {
    expect(e.reply.genesisHash === genesisHash, "genesis", "the genesis hash is not the one that encoding.md gives", e);
    for (const d of e.reply.disagreements ?? []) expect(d.application === "notary" && events.some((x) => x.wrong && x.t <= e.t1), "roots", `a disagreement: ${JSON.stringify(d)}`, e);
    for (const q of e.reply.equivocations ?? []) {
      const what = `${q.validator} signed two ${q.kind}s at ${q.height}`;
      if (!twice.has(what) && twice.add(what) && expect(excused(q.validator, e.t1), events.some((x) => x.rolledBack === q.validator && x.t <= e.t1) ? "rollback" : "equivocation", what, e)) count("equivocations_by_a_twin");
    }
  }
  for (const x of events) {
    const inside = x.must && [...manifests.values()].filter((m) => [...m.signers.values()].every((t) => t > x.from + 100 && t < x.t - 100)).length, e = { node: "all", t1: x.t };
    if (x.must) expect(x.must === "move" ? inside : !inside, x.rule ?? (x.must === "move" ? "recovery" : "quorum"), `${inside} heights committed while the chain had to ${x.must}`, { ...e, t1: x.from });
    if (x.exited && !x.halts && !x.mayExit && expect(excused(x.exited, x.t), "recovery", `${x.exited} ended by itself with ${x.status}: ${x.words?.split("\n").at(-1)}`, e)) note("exit_of_a_twin", `${x.exited} with ${x.status}`, e);
    // Twins need not conflict, since each abstains when it hears of the other. The rule `conflict` is for those that do.
    if (x.twins) expect(x.noticed || answered("GetStatus").some((s) => s.reply.equivocations?.some((q) => q.validator === x.twins)), "equivocation", `nobody reports the twin of ${x.twins}`, e);
    if (x.wrong) expect(answered("GetStatus").some((s) => s.t1 > x.t && s.reply.disagreements?.some((d) => d.kind === x.wrong)), "quorum", `no alarm of ${x.wrong}`, e);
    expect(!x.unhealed, "recovery", `not all validators came back in time: ${x.unhealed}`, e);
  }
  if (!cut) {
    const open = [...sent.values()].filter((e) => !e.invalid && !e.once && !resolved.has(e.id)).length;
    expect(!open, "recovery", `${open} transactions have neither a receipt nor a lapse`);
    expect(top >= calls.reduce((h, e) => Math.max(h, num(e.reply?.height)), 0), "receipt", `no validator gives megablock ${top + 1}`);
    for (const k of ["singles", "bundles_applied", "bundles_failed_at_last_leg", "receipts_proven", "reads_proven", "atomicity_reads", "conservation_sweeps", "outputs_recomputed", "node_roots_proven"]) expect(result.counts[k], "recovery", `no ${k} to check`);
    const power = (some) => some.reduce((sum, v) => sum + v.power, 0), adopters = genesis.validators.filter((v) => adopted.has(v.node_key));
    expect([...charters.values()].at(-1)?.validators.every(({ operator }) => /[^0]/.test(operator)), "charter", "a validator has no operator");
    expect(genesis.format ? 3 * power(adopters) > 2 * power(genesis.validators) : adopters.length === genesis.validators.length, "charter", "too few validators have adopted the charter");
  }
  return { ...result, methods: [...methods], chain: { settled, decided, top, sent, paid, manifests, model, cuts, charters: [...charters.values()] } };
}
