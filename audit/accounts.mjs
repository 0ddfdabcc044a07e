// The sixth judge: idempotency keys, watches, proofs of rows and heights, scopes and freezes. It follows docs/reference/signers.md and charter.md, and docs/run/members.md.
import { verdicts } from "./check.mjs";
import * as W from "./wire.mjs";

const num = (x) => Number(x ?? 0), record = (b) => W.readValues(new W.Reader(W.b64(b)));
const TEN_MINUTES = 600000, GBP = 2, GBP_SHARES = [6, 7]; // places in an account's record

export function accounts({ genesis, events, calls }, { settled, cuts, manifests, charters, model, top }) {
  const { result, expect, count } = verdicts(events), genesisHash = W.genesisHash(genesis), apps = genesis.applications.map((a) => a.name);
  const validatorsAt = (height) => (charters.findLast((c) => c.start <= height) ?? genesis).validators, timeOf = (height) => manifests.get(height).time;
  const holds = (rule, e, f) => { try { f(); return true; } catch (error) { expect(false, rule, error.message, e); } };
  const answered = (call, where) => calls.filter((e) => e.call === call && e.reply && num(e.reply.height) <= top && where(e));
  const certified = (encoding) => { const m = W.readCertificate(encoding, validatorsAt, genesisHash); W.need(m.block === manifests.get(m.height).block, "a certificate is not the chain's"); return m; };
  const all = new Map([...cuts.values()].flat().filter((tx) => settled.has(tx.id)).map((tx) => [tx.id, { ...tx, ...settled.get(tx.id) }]));
  const applied = (tx) => tx.text.startsWith("STATUS_APPLIED"), inAHistory = (tx) => /^STATUS_(APPLIED|REJECTED)/.test(tx.text), ran = (tx) => inAHistory(tx) && !tx.ordering;
  const group = (list, by) => list.reduce((map, x) => (map.get(by(x))?.push(x) ? map : map.set(by(x), [x])), new Map());

  // Of the attempts with one key, at most one runs, and by its deadline. No node or command says otherwise of it.
  const keyed = [...all.values()].filter((tx) => tx.once), attempts = group(keyed, (tx) => `${tx.sender} ${tx.once.key}`), byKey = group(keyed, (tx) => tx.once.key);
  const asked = ({ request }) => attempts.get(`${request.account} ${W.b64(request.idempotencyKey)}`) ?? [];
  for (const [key, some] of attempts) {
    expect(some.filter(ran).length < 2, "key", `${some.filter(ran).length} attempts with the key ${key} have run`);
    for (const tx of some.filter(ran)) expect(timeOf(tx.part === apps.length ? tx.height : tx.ordered) <= tx.times[1], "key", `${tx.id} took effect after its deadline`);
    if (some.length > 1 && some.some(ran)) count("keys_retried");
  }
  for (const e of answered("GetAccount", (e) => e.request.idempotencyKey)) {
    const h = num(e.reply.height), holder = asked(e).find((tx) => !tx.ordering && tx.ordered <= h && (ran(tx) || tx.height > h)), unsure = asked(e).some((tx) => !inAHistory(tx) || timeOf(h) > tx.times[1] + TEN_MINUTES);
    expect(num(e.reply.timeUnixMs) === timeOf(h), "key_fate", `height ${h} is given another time than its own`, e);
    expect(!!e.reply.keyUsed === !!holder || (unsure && !(holder && ran(holder) && timeOf(h) <= holder.times[1] + TEN_MINUTES)), "key_fate", `a key is called ${e.reply.keyUsed ? "used" : "unused"} at ${h}`, e);
    expect(!(e.reply.settled && holder?.height > h), "key_fate", `a key is called settled at ${h}, and ${holder?.id} still waits`, e);
    count("keys_looked_up");
  }
  for (const e of answered("GetHistory", (e) => e.request.idempotencyKey)) {
    const shown = (e.reply.entries ?? []).map((x) => x.id), owed = asked(e).filter((tx) => ran(tx) && tx.height >= num(e.reply.oldestHeight) && tx.height <= num(e.reply.height));
    expect(shown.every((id) => asked(e).some((tx) => tx.id === id && ran(tx))) && (!e.reply.done || owed.every((tx) => shown.includes(tx.id))), "key_fate", `a key's history has [${shown}], and [${owed.map((tx) => tx.id)}] has used it`, e);
  }
  for (const e of calls.filter((e) => e.paysWithKey && e.exit !== "SIGKILL")) {
    const paid = !!byKey.get(e.paysWithKey)?.some(applied);
    expect(e.exit === 3 || e.exit === (paid ? 0 : 1), "key_fate", `${e.request.args[0]} exits with ${e.exit} for a key that has ${paid ? "" : "not "}paid: ${e.output.trim().slice(-300)}`, e);
    count(`keys_with_status_${e.exit}`);
  }

  // A watch has, for each height that it gives or passes over, just what the accounts' histories have, in their order.
  const names = (tx, account) => tx.legs.some(([, call]) => W.hex(call).includes(`03${account}`)) || tx.outputs.includes(`03${account}`);
  const touches = (tx, account) => inAHistory(tx) && (tx.sender === account || tx.actors?.includes(account) || (applied(tx) && names(tx, account)));
  const byHeight = group([...all.values()].sort((a, b) => a.place - b.place), (tx) => tx.height);
  for (const e of calls.filter((e) => e.watched)) holds("watch", e, () => {
    let next = e.request.fromHeight, shown = [];
    for (const { height, entries = [], more, digest } of e.responses.filter((r) => num(r.height) <= top)) {
      const h = num(height), owedAt = (h) => (byHeight.get(h) ?? []).filter((tx) => e.watched.some((account) => touches(tx, account))).map((tx) => tx.id);
      for (const { id, receipt, transaction } of entries) {
        const x = W.readReceipt(W.b64(receipt.proof));
        W.need(x.id === id && W.readTransaction(W.b64(transaction)).id === id && x.height === h && x.root === manifests.get(h).parts[Math.min(x.part, apps.length)].results, `a watch's entry at ${h} is not proven`);
        shown.push(id);
      }
      if (more) continue;
      W.need(h >= next || (h === next - 1 && !shown.length && !digest), `a watch gives height ${h} after ${next - 1}`);
      for (; next <= h; next++) {
        const owed = owedAt(next), got = next < h ? "" : e.request.digests ? W.hex(W.b64(digest)) : shown.join("");
        W.need(got === (e.request.digests && owed.length ? W.hex(W.H(W.unhex(owed.join("")))) : owed.join("")), `a watch does not have the ${owed.length} entries of height ${next}`);
        count("entries_watched", owed.length);
      }
      shown = [];
    }
  });

  // A proven row is the one that the reply shows, which ordering.mjs compares with its model.
  const sameRow = (row, reply) => W.need(!!row === !!reply.row && (!row || (row.credit === num(reply.credit) && row.rate === num(reply.rate)
    && Math.min(row.quota + row.rate * (num(reply.height) - row.asOf), row.rate * genesis.window) === num(reply.quota))), "the proof is of another row than the reply shows");
  for (const e of answered("GetAccount", (e) => e.request.prove && e.reply.height >= charters[0].start)) holds("row", e, () => {
    const m = certified(W.b64(e.reply.certificate));
    W.need(m.height === num(e.reply.height), "a row has the certificate of another height");
    sameRow(W.checkRow(W.b64(e.reply.proof), e.request.account, m.parts.at(-1).root), e.reply);
    count(e.reply.row ? "rows_proven" : "rows_proven_absent");
  });

  // The tree of heights is the one over the chain's own manifests, and a proof leads to it, or to its root at a charter.
  const leaves = Array.from({ length: top }, (_, i) => W.heightLeaf(manifests.get(i + 1))), roots = new Map();
  const rootBelow = (height) => roots.get(height) ?? roots.set(height, W.hex(W.fold(leaves.slice(0, height - 1)))).get(height);
  for (const e of answered("GetHeightProof", () => true)) holds("heights", e, () => {
    const proof = W.readHeightProof(W.b64(e.reply.proof)), anchor = certified(proof.anchor), tree = W.readHeights(W.checkPart(proof.part, "heights", anchor.parts.at(-1).root));
    W.need(tree.first === 1 && tree.count === anchor.height - 1 && tree.root === rootBelow(anchor.height), `the tree of heights at ${anchor.height} is not that of the chain`);
    W.need(proof.leaf.equals(leaves[e.request.height - 1]), `the proof of height ${e.request.height} is of another manifest`);
    W.need([anchor.height, ...charters.map((c) => c.announced)].map(rootBelow).includes(proof.root), `the proof of height ${e.request.height} leads to no root of the chain`);
    count("heights_proven");
  });

  // A member is shown nothing that is only a rival's, and no proof of state. What it is shown is true, and attested by over a third.
  const attested = ({ signatures, height }, ofRow, root, facts) => {
    const message = W.attestation(genesisHash, ofRow, root, facts), r = new W.Reader(W.b64(signatures)), signers = new Set(), power = (some) => some.reduce((sum, v) => sum + v.power, 0);
    while (r.more) { const key = r.hash(); if (W.signedBy(key, message, r.take(64))) signers.add(key); }
    W.need(3 * power(validatorsAt(num(height)).filter((v) => signers.has(v.node_key))) > power(validatorsAt(num(height))), "an attestation has good signatures of no more than a third");
    count("attestations");
  };
  const member = calls.find((e) => e.member)?.member;
  for (const e of calls.filter((e) => e.watched && e.scoped)) expect(!e.responses.length || `${e.watched}` === member, "scope", "a member watches a rival", e);
  for (const e of calls.filter((e) => e.member)) {
    const { method, request, shown } = e, h = num(shown?.height), rivals = e.about && e.about !== member;
    if (e.refusal?.code === "ERROR_CODE_OUT_OF_SCOPE" && expect(rivals, "scope", `a member is refused its own ${method}`, e)) count("rivals_refused");
    if (!shown || h > top) continue;
    const reads = (shown.reads ?? []).map((r) => [W.b64(r.key), W.b64(r.value)]), keys = [...reads.map(([key]) => key), ...(shown.legs ?? []).flatMap((leg) => leg.writes ?? []).map((w) => W.b64(w.key))];
    expect((!rivals || request.keys) && keys.every((key) => W.readCall(key)[0] !== "account" || W.readCall(key)[1] === `@${member}`), "scope", `${method} shows a member what is a rival's`, e);
    expect(!shown.proof && !shown.reads?.some((r) => r.proof), "scope", `${method} gives a member a proof, with hashes of others' records`, e);
    for (const { id } of [...(shown.fates ?? []).filter((f) => f.receipt || f.transaction), ...(shown.entries ?? [])])
      expect(!all.has(id) || !inAHistory(all.get(id)) || touches(all.get(id), member), "scope", `${method} shows a member ${id}, which is only another's`, e);
    if (request.call) expect(`${record(shown.value)}` === `${model.query(h, timeOf(h), request.application, W.readCall(W.b64(request.call)))}`, "attestation", `a member's named query at ${h} is not the model's`, e);
    else if (method === "Query") holds("attestation", e, () => {
      W.need(reads.length, "a member's read has no facts");
      for (const [key, value] of reads) W.need(`${record(value)}` === `${model.read(h, request.application, W.readCall(key)) ?? []}`, `a member reads another value at ${h} than the model's`);
      attested(shown.attestation ?? {}, 0, manifests.get(h).parts[apps.indexOf(request.application)].root, reads);
    });
    if (method === "GetAccount" && h >= charters[0].start) holds("attestation", e, () => {
      const row = W.b64(shown.attestation?.row);
      sameRow(row.length ? W.readRow(row) : undefined, shown);
      attested(shown.attestation ?? {}, 1, manifests.get(h).parts.at(-1).root, [[W.unhex(member), row]]);
    });
  }

  // While an account's pounds are frozen, every read shows the same pounds, and no share of a pool that has any.
  for (const { frozen, heights: [from, to] } of events.filter((x) => x.frozen)) for (const app of ["ledger", "exchange"]) {
    const key = W.call(["account", frozen]).toString("base64"), reads = answered("Query", (e) => e.request.application === app && e.request.key === key && e.reply.height >= from && e.reply.height <= to);
    for (const e of reads) {
      const held = record(e.reply.value);
      expect(held[GBP] === record(reads[0].reply.value)[GBP] && (app === "ledger" || GBP_SHARES.every((i) => !held[i])), "freeze", `a frozen account's pounds in ${app} have moved, or lie in a pool, at ${e.reply.height}`, e);
      count("frozen_reads");
    }
  }
  for (const x of events.filter((x) => x.cameBack)) count("ways_back", +calls.some((e) => e.node === x.cameBack && e.t0 > x.t && e.reply?.keyUsed));
  return result;
}
