// Judges what nodes say of themselves, and when they answer: the second half of check.mjs.
// Times are only compared so that a slow machine cannot make a violation: a request's start with the end of an earlier reply.
import { verdicts } from "./check.mjs";

const num = (x) => Number(x ?? 0);
export const NOTICE = 5000 + 1500; // the documents' 5 s, and the time that the last commit may take to reach a node
const RETRY = { NEVER: "MALFORMED TOO_LARGE WRONG_NETWORK BAD_SIGNATURE UNKNOWN_APPLICATION QUERY_REJECTED EXPIRED", LATER: "EXPIRY_TOO_FAR OVERLOADED BACKLOG NOT_ADOPTED UNFUNDED",
  ELSEWHERE: "CATCHING_UP DISSENTING HEIGHT_NOT_REACHED APPLICATION_UNAVAILABLE PRUNED INTERNAL" };
const REFUSAL = { genesis: /WRONG_NETWORK/, relabelling: /BAD_SIGNATURE/, signature: /BAD_SIGNATURE/, application: /UNKNOWN_APPLICATION/, sender: /BAD_SIGNATURE|MALFORMED/ };
export function lastBefore(list, t) { // the index, in a list that rises by t1
  let low = 0, high = list.length;
  while (low < high) { const mid = (low + high) >> 1; if (list[mid].t1 < t) low = mid + 1; else high = mid; }
  return low - 1;
}
export const fatesOf = (e) => e.reply?.fates ?? (e.reply?.fate ? [e.reply.fate] : []), life = (e) => e.born && `${e.node} ${e.born}`;
// A reply that only a current node may give: api.md, "Heights", and operations.md, "Phases".
export const ofTheNewest = (e) => e.reply && !e.stream && (e.call === "GetStatus" ? e.reply.ready || e.reply.admitting || /LIVE|DEGRADED|STALLED/.test(e.reply.phase)
  : e.call === "Submit" || e.call === "GetReceipts" ? fatesOf(e).some((f) => /PENDING|UNKNOWN/.test(f.state)) : e.call === "GetLinks" ? !!e.reply.certificate : !e.request.height);

export function standing({ genesis, nodes, events, calls, cut, narrow, half }, { settled, decided }) {
  const { result, expect, count, note } = verdicts(events), about = (e) => nodes[e.node.split("-")[0]];
  // The highest height that had been told by each time: by anyone, to each session, and by each process. And each process's statuses.
  const told = new Map(), statuses = new Map(), push = (map, k, x) => map.get(k)?.push(x) ?? map.set(k, [x]);
  const toldBefore = (who, t) => { const list = told.get(who) ?? []; return list[lastBefore(list, t)]?.height ?? 0; }, seen = (t) => toldBefore("all", t);
  for (const e of calls.filter((e) => e.reply)) {
    for (const who of ["all", e.session, life(e)]) if (who !== undefined && num(e.reply.height) > (told.get(who)?.at(-1).height ?? 0)) push(told, who, { t1: e.t1, height: num(e.reply.height) });
    if (e.call === "GetStatus" && e.born) push(statuses, life(e), e);
  }
  const statusBefore = (e) => { const list = statuses.get(life(e)) ?? []; return list[lastBefore(list, e.t0)]?.reply; };
  const statusAfter = (e) => { const list = statuses.get(life(e)) ?? []; for (let i = lastBefore(list, e.t1) + 1; i < list.length; i++) if (list[i].t0 > e.t1) return list[i].reply; };
  // One height less, because a quorum need only have decided the height before one that a single node has shown.
  const sinceStart = (e) => seen(e.born ?? 0) - 1, floor = (e) => Math.max(sinceStart(e), seen(e.t0 - NOTICE) - 1);
  const staged = (e) => events.some((x) => x.must === "stand" && e.t0 > x.from + NOTICE && e.t1 < x.t); // even if a killed validator had signed the next height, and told nobody
  const stands = (e) => { const h = seen(e.t0 - NOTICE); return h > 0 && (seen(e.t1 + 3000) === h || (seen(e.t1 + 1) === h && (decided.get(h + 1) > e.t1 + 250 || staged(e)))); };
  const spans = events.filter((x) => x.besideALiar || x.damaged), within = (kind, e) => spans.some((x) => x[kind] === e.node && e.t1 > x.from && e.t0 < x.t);
  const linksDown = (e) => events.some((x, i) => x.links && x.t < e.t1 && (events.slice(i).find((y) => y.links === false)?.t ?? Infinity) > e.t0 - 3000);

  // The heights that each application was seen to commit one by one, and not in a replay.
  const followed = new Map();
  for (const list of statuses.values()) list.forEach((e, i) => {
    const before = list[i - 1];
    if (before?.reply.ready && e.reply.ready && e.t1 - before.t0 < 600) e.reply.applications.forEach((a, p) => {
      const from = num(before.reply.applications[p].height);
      if (from >= seen(before.t0) - 2) for (let h = from + 1; h <= num(a.height); h++) followed.set(`${e.node} ${a.name} ${h}`, before.t0);
    });
  });

  for (const e of calls.filter((e) => e.call)) {
    const h = num(e.reply?.height), code = e.error?.code?.replace("ERROR_CODE_", ""), s = e.call === "GetStatus" && e.reply;

    // Heights: never below what was asked for, what the session had been told, or what the same process had said.
    if (e.reply && e.request.height && e.call !== "GetHeightProof") expect(h === e.request.height, "stale", `${e.call} at ${e.request.height} is answered at ${h}`, e);
    if (e.reply && e.request.minHeight) {
      expect(h >= Math.max(e.request.minHeight, toldBefore(e.session, e.t0)), e.call === "GetReceipts" ? "min_height" : "stale", `${e.call} is answered at ${h}, after ${e.request.minHeight} was seen`, e);
      count("reads_with_min_height");
    }
    if (ofTheNewest(e) && !within("liar", e)) { // a validator that runs twice, and is cut off with its victim, is not honest
      const what = s ? `a status says ${s.phase}${s.admitting ? " and admitting" : ""}` : `${e.call} is answered`;
      expect(h >= toldBefore(life(e), e.t0), "stale", `${what} at ${h}, by a process that had told of ${toldBefore(life(e), e.t0)}`, e);
      expect(h >= floor(e), within("besideALiar", e) ? "liar_beside" : "current", `${what} at ${h}, though ${floor(e) + 1} was known ${h < sinceStart(e) ? `before the node started, ${e.t0 - e.born} ms ago` : `${NOTICE} ms earlier`}`, e);
      count("answers_for_the_newest");
    }
    if (code === "CATCHING_UP") count("refused_while_behind");
    if (s?.voting) expect(h >= sinceStart(e), "current", `a status says voting (${s.phase}) at ${h}, though ${sinceStart(e) + 1} was known before the node started, ${e.t0 - e.born} ms ago`, e);
    if (s?.ready) s.applications.forEach((a, p) => {
      const least = Math.max(sinceStart(e), num(statusBefore(e)?.applications[p].height));
      expect(num(a.height) >= least && /CURRENT|SLOW/.test(a.state), "application_ready", `a status says ready at ${h}, with ${a.name} ${a.state} at ${num(a.height)}, after it had been at ${least}`, e);
    });
    const readyz = e.call === "GET" && e.request.path.startsWith("/readyz"), cli = e.call === "command" && e.request.args[0] === "status";
    if (readyz && e.http === 200 && statusAfter(e)) expect(num(statusAfter(e).height) >= floor(e), "current", `${e.request.path} is 200 at ${statusAfter(e).height} or below, though ${floor(e) + 1} was known`, e);

    // A stalled chain never looks healthy, and shows the votes.
    if (s) expect(!!s.ready === (s.phase === "PHASE_LIVE"), "healthy", `ready is ${!!s.ready} in ${s.phase}`, e);
    if (e.http) expect(e.http === 200 || (readyz && e.http === 503), "healthy", `${e.request.path} gives ${e.http}`, e);
    if ((s || (readyz && e.http) || cli) && stands(e)) {
      const what = s ? "a status says ready" : cli ? `megablock status exits with ${e.exit}` : `${e.request.path} is 200`, since = e.t0 - told.get("all")[lastBefore(told.get("all"), e.t0)].t1;
      expect(s ? !s.ready : cli ? e.exit === 1 : e.http !== 200, "healthy", `${what}, ${since} ms after the last height, ${seen(e.t0)}, was first seen`, e);
      const atRest = s && h && toldBefore(life(e), e.t0 - NOTICE) === h && num(s.networkHeight) <= h; // and not about to run heights that it has just heard of
      if (atRest) expect(s.stall && (!about(e).power || s.stall.voters?.length === genesis.validators.length), "healthy", `a status (${s.phase}) shows no stall with every validator's votes, after ${since} ms`, e);
      count("health_checks_in_a_stall");
    }
    if (s?.disagreements?.some((d) => d.kind === "KIND_DISSENT") || (s && events.findLast((x) => x.dissenters && x.t < e.t1)?.dissenters.includes(e.node) && events.findLast((x) => x.dissenters && x.t < e.t0)?.dissenters.length))
      expect(!s.voting && !s.ready, "quorum", `a dissenter says ${s.phase}, voting ${!!s.voting}`, e);

    // History: "pruned" only where the documents allow it.
    for (const f of e.id && code === "PRUNED" ? [e] : e.reply?.pruned?.map((id) => ({ id: Buffer.from(id, "base64").toString("hex") })) ?? fatesOf(e).filter((f) => f.state === "STATE_PRUNED")) {
      const at = settled.get(f.id)?.height ?? Math.max(1, parseInt(f.id.slice(0, 16), 16) - genesis.window + 1), [before, after] = [statusBefore(e), statusAfter(e)];
      const what = `${e.call}: ${f.id}, ${settled.has(f.id) ? "settled at" : "unsettled, and valid from"} ${at}, is pruned`;
      expect(!e.whole && !about(e).archive, "history", `${what} on a node that should have its history back`, e);
      if (before?.ready && after) expect(!(at >= Math.max(num(before.oldestHeight), num(after.oldestHeight))), "history", `${what} on a node that has every receipt from ${after.oldestHeight}`, e);
    }
    if (e.whole) count("receipts_recalled", fatesOf(e).filter((f) => f.receipt).length);
    if (s?.ready && !about(e).prunes && !s.backfillHeights && num(s.oldestHeight) > 1 && s.peers >= genesis.validators.length - 1)
      expect(linksDown(e), "history", `a status says ready with no backfill left, and has receipts only from ${s.oldestHeight}`, e);
    if (code === "PRUNED" && !e.id) {
      const { application, height } = e.request, what = `${e.call} ${application ?? ""} at ${height ?? "the newest height"} is pruned, by a node at ${e.error.height} that names ${e.error.oldestHeight}`, live = followed.get(`${e.node} ${application} ${height}`);
      expect(!e.whole && !about(e).archive && num(e.error.oldestHeight) > height, "history", what, e);
      if (application && height >= seen(e.t1) - 60 && live && !events.some((x) => x.disk === e.node && x.t > live && x.t < e.t1)) expect(false, "history", `${what}, and had run that height as it came`, e);
      else if (application && height >= num(e.error.height) - 60) note("pruned_after_a_replay_or_snapshot", what, e);
    }

    // Errors are those of api.md, and what is invalid is refused for its reason.
    if (e.error) expect(code && RETRY[e.error.retry?.replace("RETRY_", "")]?.split(" ").includes(code), "errors", `${e.call} fails with ${JSON.stringify(e.error)}`, e);
    for (const error of [e.error, e.closed, ...(e.reply?.refusals ?? []).map((r) => r.error)]) expect(error?.code !== "ERROR_CODE_INTERNAL" || within("damaged", e), "errors", `${e.call} fails with INTERNAL: ${error?.message}`, e);
    if (e.misspelt && !e.lost) expect(code === "MALFORMED", "errors", `a request with an unknown field gives ${code ?? "a reply"}`, e);
    if (e.invalid && !e.lost) {
      const foreign = e.invalid === "genesis" || e.invalid === "relabelling", right = REFUSAL[e.invalid].test(code);
      expect(e.error && (right || code === "EXPIRED" || e.error.retry !== "RETRY_NEVER"), foreign ? "genesis" : "errors", `${e.id}, invalid by its ${e.invalid}, gives ${code ?? "an admission"}`, e);
      if (right && foreign) count("foreign_transactions_refused");
    }
    if (e.wanted !== undefined) expect(e.exit === e.wanted, "recovery", `megablock ${e.request.args.join(" ")} exits with ${e.exit}: ${e.output.trim().slice(-300)}`, e);
  }

  for (const e of calls.filter((e) => e.recalled)) expect(e.all, "recovery", "not all old receipts and megablocks could be asked for", { node: e.recalled, t1: e.t1 });
  for (const x of events) {
    const e = { node: x.answering ?? x.stopped ?? "all", t1: x.t }, late = x.answering && calls.filter((c) => c.node === x.answering && c.t0 > x.from + 5500 && c.t1 < x.t);
    if (late) { // It reaches no quorum. By operations.md, "Phases", it refuses the newest state, and still serves receipts and named heights.
      const said = late.filter((c) => c.call === "GetStatus" && c.reply).map((c) => c.reply), has = Math.min(...said.map((s) => num(s.height)));
      const refused = (c) => c.error?.code === "ERROR_CODE_CATCHING_UP", queries = late.filter((c) => c.call === "Query");
      const owed = (c) => num(c.request.minHeight) <= has && (c.call === "GetReceipts" ? c.request.ids.every((id) => settled.get(id)?.height <= has) : c.request.height <= has);
      const denied = (c) => c.error && (c.call === "GetReceipts" || !/PRUNED|QUERY_REJECTED/.test(c.error.code)); // `history` and `query` judge those two
      const streamed = late.filter((c) => c.call === "SubmitStream" && c.reply), refusals = (c) => streamed.filter((o) => o.stream === c.stream).flatMap((o) => o.reply.refusals ?? []).flatMap((r) => r.ordinals).map(Number);
      const fresh = (tx) => !tx.invalid && !(settled.get(tx.id)?.height <= has) && parseInt(tx.id.slice(0, 16), 16) > has; // it can get neither a receipt nor a lapse
      const admits = (c) => late.filter((o) => o.stream === c.stream).flatMap((o) => o.batch ?? []).slice(0, num(c.reply.answered)).some((tx, i) => fresh(tx) && !refusals(c).includes(i));
      expect(said.length && said.every((s) => s.phase === "PHASE_STARTING") && said.some((s) => s.stall), "healthy", "a node that reaches no quorum does not say starting, or shows no stall", e);
      expect(!late.some(ofTheNewest) && !streamed.some(admits) && queries.some((c) => !c.request.height && refused(c)), "healthy", "a node that reaches no quorum admits, or does not refuse reads of the newest state", e);
      expect(queries.some((c) => c.request.height && c.reply) && !late.some((c) => denied(c) && owed(c)), "healthy", "a node that reaches no quorum does not serve its receipts and named heights", e);
    }
    // In a dispute the chain stands although a quorum is connected, so there each validator must say stalled, and answer.
    if (x.must === "stand" && events.findLast((y) => y.fault && y.t <= x.from)?.fault === "wrong results on half") for (const { name } of genesis.validators) {
      const asked = calls.filter((c) => c.node === name && c.t0 > x.from + 5500 && c.t1 < x.t);
      expect(asked.some((c) => c.reply?.phase === "PHASE_STALLED") && asked.some((c) => c.call === "Query" && ofTheNewest(c)) || (half.includes(name) && asked.some((c) => c.reply?.phase === "PHASE_DISSENTING")),
        "healthy", "a node with a quorum at its side does not say stalled, or answers no reads", { ...e, node: name });
    }
    if (x.stopped) expect(x.status === 0, "recovery", `SIGTERM ends the node with ${x.status}`, e);
    if ("backfilled" in x && expect(x.backfilled > 0, "recovery", "a node that reached only peers that prune did not come back by a snapshot", e)) count("heights_backfilled", x.backfilled);
    if (x.recovered) count("signers_recovered", x.recovered.length);
    if (x.halted) expect(seen(x.t) <= x.halted && !(decided.get(x.halted + 1) < x.t), "halt", `the chain went past the halt height ${x.halted}`, e);
    if (x.halted && expect(x.late.length < genesis.validators.length, "halt", `no validator stopped at ${x.halted}`, e) && x.late.length) note("left_running_at_a_halt", `${x.late}`, e);
    if (x.halts) expect(x.status === 0, "halt", `${x.exited} ends at its halt height with ${x.status}`, e);
  }
  if (!cut) for (const k of ["foreign_transactions_refused", "health_checks_in_a_stall", "refused_while_behind", "receipts_recalled"]) expect(result.counts[k] || (narrow && k.startsWith("health")), "recovery", `no ${k} to check`);
  return result;
}
