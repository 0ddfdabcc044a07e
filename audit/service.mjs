// The fifth judge: shares under floods, and what a node or a command tells its user to rely on.
import { verdicts } from "./check.mjs";
import * as W from "./wire.mjs";

const num = (x) => Number(x ?? 0), is = (code, error) => error?.code === `ERROR_CODE_${code}`;
const overShare = (error) => /than its share of the network/.test(error?.message), errorsOf = (e) => [e.error, ...(e.reply?.refusals ?? []).map((r) => r.error)];
const FIRST_HEIGHT = 20000 + 10000; // the documents' 20 s, and the time that a busy machine may take for a height

export function service({ genesis, events, calls }, { settled, decided, paid, cuts, top }) {
  const { result, expect, count } = verdicts(events), of = (kind) => events.filter((x) => x[kind]), at = (x, node = "all") => ({ node, t1: x.t - 1 });
  const ran = (id) => /^STATUS_(APPLIED|REJECTED)/.test(settled.get(id)?.text), applied = (id) => settled.get(id).text.startsWith("STATUS_APPLIED");

  // Only a flood is refused for its share, with a time to come back and for good. Those beside it are admitted, and run.
  const floods = [...of("flooded"), ...of("surge")], streams = new Map();
  for (const e of calls.filter((e) => errorsOf(e).some(overShare))) expect(floods.some((x) => e.t1 > x.from && e.t0 < x.t), "share", "an application is called over its share, and nobody floods it", e);
  for (const x of of("flooded")) for (const e of calls.filter((e) => e.stream && e.t0 >= x.from && e.t0 < x.t)) {
    const txs = streams.set(e.stream, [...(streams.get(e.stream) ?? []), ...(e.batch ?? [])]).get(e.stream);
    for (const { error, ordinals } of e.reply?.refusals ?? []) for (const { id } of ordinals.map((i) => txs[i]).filter((tx) => tx.once)) {
      expect(!is("OVERLOADED", error) || (error.retryAfterMs && !settled.has(id)), "share", `${id} of a flood is refused with no time to come back, or settles all the same`, e);
      if (overShare(error)) count("refused_over_a_share");
    }
  }
  for (const x of of("flooded")) expect(result.counts.refused_over_a_share, "share", `a flood on ${x.flooded} is never held to its share`, at(x));
  for (const e of calls.filter((e) => e.bystander)) {
    expect(!is("OVERLOADED", e.error) && !is("BACKLOG", e.error) && (!e.id || !e.reply || ran(e.id)), e.bystander, `${e.call} beside a flood ${e.error ? `is refused: ${e.error.message}` : "is admitted, and never runs"}`, e);
    if (e.reply) count(`bystanders_of_${e.bystander}`);
  }
  // One core answers. Twice that allows for what the node had saved, and for what is yet to be paid for.
  for (const x of of("readFlood")) {
    expect(x.refused && !x.unadvised && x.chargedMs <= 2 * (x.t - x.from), "budget", `in ${x.t - x.from} ms a host got ${x.chargedMs} ms of answers and ${x.refused} refusals, ${x.unadvised} of them with no time to come back`, at(x, x.readFlood));
  }

  // If the height that PRUNED has named is pruned too, the node has pruned it since, and so names it no longer.
  for (const e of calls.filter((e) => e.namedBefore)) {
    if (e.request.height !== e.namedBefore) expect(num(e.error?.oldestHeight) !== e.namedBefore, "pruned", `${e.request.application}: PRUNED names ${e.namedBefore} before and after that height is called pruned`, e);
    else if (e.reply) count("named_heights_answered");
  }
  for (const e of calls.filter((e) => e.earlierRules)) {
    expect(e.request.call ? is("PRUNED", e.error) : e.reply, "earlier_rules", `below its rules an archive gives a ${e.request.call ? "named query" : "key's read"} ${e.error?.code ?? e.lost ?? "an answer"}`, e);
    count("reads_below_the_rules");
  }

  // `megablock tx` names what it sends, and its status is true.
  for (const e of calls.filter((e) => e.memo && e.exit !== "SIGKILL")) {
    const ids = paid.get(e.memo);
    expect(e.exit === 3 || e.exit === (ids.some(applied) ? 0 : 1), "exit_status", `tx exits with ${e.exit}, and the chain has [${ids.map((id) => settled.get(id).text)}]`, e);
    expect(ids.every((id) => e.named.includes(id)) && (e.exit !== 3 || e.named.length), "exit_status", "tx has not named what it sent", e);
    if (e.outlasts) expect(e.exit === 0, "client_returns", `tx exits with ${e.exit}, though the network came back in its time: ${e.output.slice(-300)}`, e);
    count(`payments_with_status_${e.exit}`);
  }

  // A split holds its work back. It and a dissent leave a file, and an equivocation one that proves it.
  for (const x of of("split")) expect(!(ran(x.split) && decided.get(settled.get(x.split).height) < x.t), "split", `${x.split} commits during a split`, at(x));
  for (const x of of("alarm")) if (expect(x.raised && x.saved, "split", `${x.alarm} ${x.raised ? "leaves no evidence" : "is not raised"}`, at(x, x.of))) count("evidence_files");
  // A dissent outlives a release that is as wrong as the last. One whose rules begin above it cannot run that height, and takes the certified state too.
  for (const x of of("upgradedDissenter")) {
    const said = calls.filter((e) => e.node === x.upgradedDissenter && e.reply?.phase && e.t0 > x.from && e.t1 < x.t).map((e) => e.reply);
    const isDissent = (height) => height === x.height || (x.rules > x.height && height >= x.rules); // Past the skipped height, it differs anew.
    const stands = !said.some((s) => s.voting || s.ready) && said.at(-1)?.disagreements?.some((d) => d.kind === "KIND_DISSENT" && isDissent(num(d.height)));
    const passed = said.some((s) => s.applications.every((a) => num(a.height) >= x.rules - 1));
    if (x.rules > x.height) expect(passed, "dissent_stands", `a dissenter whose rules begin at ${x.rules} takes no state of that height`, at(x, x.upgradedDissenter));
    if (expect(stands, "dissent_stands", `a new release that is as wrong as the last ends the dissent at ${x.height}`, at(x, x.upgradedDissenter))) count("dissents_that_stood");
  }
  for (const e of calls.filter((e) => e.conflict && !e.conflict.forged)) {
    const { validator, height, round } = e.conflict, key = genesis.validators.find((v) => v.name === validator).consensus_key, halves = e.proof ?? [];
    const sound = ({ message, signature }) => W.b64(message).includes(W.cat(W.fixed(2, height), W.fixed(3, round))) && W.signedBy(key, W.b64(message), W.b64(signature));
    if (expect(halves.length === 2 && halves[0].message !== halves[1].message && halves.every(sound), "conflict_proof", "the file that the log names proves no equivocation", e)) count("equivocations_proven");
  }

  for (const x of of("launched")) {
    expect(x.waited <= FIRST_HEIGHT, "first_height", `an application that never answers holds up the first height for ${x.waited} ms`, at(x));
    expect(x.started && x.grew && x.states.every((state) => !/CURRENT|SLOW/.test(state)), "first_height", `with another chain's data an application is ${x.states}, and the chain ${x.grew ? "grows" : "stands"}`, at(x));
    count("launches");
  }

  // A page of an account's history has the chain's receipts, and between its ends all that the account sent and that ran.
  for (const e of calls.filter((e) => e.call === "GetHistory" && !e.request.idempotencyKey && e.reply?.entries)) {
    const entries = e.reply.entries.filter((x) => num(x.receipt.height) <= top), heights = entries.map((x) => num(x.receipt.height)), shown = new Set(entries.map((x) => x.id));
    const inside = ({ id, sender }) => sender === e.request.account && ran(id) && settled.get(id).height > heights[0] && settled.get(id).height < heights.at(-1);
    expect(shown.size === entries.length && entries.every(({ id, receipt }, i) => ran(id) && settled.get(id).height === heights[i] && settled.get(id).text.startsWith(receipt.outcome.status) && !(heights[i] < heights[i - 1])), "account_history", "a history has an entry that is not the chain's, or is out of order", e);
    expect([...cuts.values()].flat().filter(inside).every((tx) => shown.has(tx.id)), "account_history", "a history lacks what its account sent", e);
    count("history_entries", entries.length);
  }
  return result;
}
