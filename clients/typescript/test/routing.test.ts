// Where submissions go while some nodes lose them. The network is a model in fake time, so the figures are exact.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { setImmediate as idle } from "node:timers/promises";
import { parseGenesis } from "../src/index.js";
import type { Node } from "../src/net/node.js";
import { Pace } from "../src/net/pace.js";
import { Router } from "../src/net/router.js";
import { Verifier } from "../src/verify/verifier.js";

const genesis = parseGenesis(readFileSync(new URL("../../../../genesis/testdata/founded.json", import.meta.url), "utf8"));
const [stepMs, intervalMs, farMs] = [5, 125, 80];

interface Scene {
  seconds: number;
  everyMs: number;
  /** Whether a node, of 24 in four regions, loses what it is sent at some time. */
  loses?(node: number, now: number): boolean;
  /** Until when the application settles nothing, from the fifth second on. */
  stallsUntil?: number;
}

/** Returns the waits of what was sent from the fifth second on, the shortest first, and the attempts for each. */
async function play(t: TestContext, { seconds, everyMs, loses, stallsUntil = 0 }: Scene) {
  let [now, draw, attempts] = [0, 1, 0];
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => now);
  t.mock.method(Math, "random", () => (draw = (draw * 48_271) % 0x7fffffff) / 0x7fffffff);
  const router = new Router(new Verifier(genesis), Array.from({ length: 24 }, (_, i) => ({ url: `http://node${i}.invalid`, http1: true })), {});
  const [{ nodes }, pace, waits] = [router, new Pace(), [] as Promise<number>[]];
  nodes.forEach((node, i) => (node.roundTripMs = i % 4 === 0 ? 1 : farMs));
  const submit = async () => {
    const [sent, expected, tried] = [now, pace.expect(["ledger"], 1000), [] as Node[]];
    const attempt = (node: Node) => new Promise<Node>((resolve) => {
      tried.push(node);
      attempts += Number(sent >= 5000);
      const cut = Math.ceil((now + 50) / intervalMs) * intervalMs;
      if (!loses?.(nodes.indexOf(node), now)) setTimeout(() => resolve(node), Math.max(cut + 170, now >= 5000 ? stallsUntil : 0) - now + node.roundTripMs);
    });
    if ((await router.race({ ...expected, attempt, timeoutMs: 60_000 })) === tried[0]) expected.settled();
    return now - sent;
  };
  for (; now < (seconds + 10) * 1000; now += stepMs, t.mock.timers.tick(stepMs), await idle()) {
    if (now % everyMs !== 0 || now >= seconds * 1000) continue;
    const wait = submit();
    if (now >= 5000) waits.push(wait);
  }
  const sorted = (await Promise.all(waits)).sort((a, b) => a - b);
  const figures = { p99: sorted[Math.floor(sorted.length * 0.99)], longest: sorted[sorted.length - 1], attempts: attempts / sorted.length };
  t.diagnostic(JSON.stringify(figures));
  return figures;
}

/** A third of the nodes, near ones too, lose everything in two of each three spells of four seconds. */
const byFits = (node: number, now: number) => node % 3 === 0 && now >= 5000 && Math.floor((now - 5000) / 4000) % 3 !== 2;

test("in calm nothing is sent twice, or far away", async (t) => {
  const { longest, attempts } = await play(t, { seconds: 15, everyMs: 5 });
  assert.deepEqual([longest <= 350, attempts], [true, 1]);
});

test("a third that loses transactions by fits stays out of a busy client's slowest percent", async (t) => {
  assert.ok((await play(t, { seconds: 125, everyMs: 10, loses: byFits })).p99 <= 350);
});

test("a lone transaction that is lost is sent again before a second has passed", async (t) => {
  const { longest } = await play(t, { seconds: 60, everyMs: 500, loses: (node, now) => node === 0 && now >= 10_000 });
  assert.ok(longest > 350 && longest < 900);
});

test("an application that stalls is sent little again", async (t) => {
  assert.ok((await play(t, { seconds: 20, everyMs: 5, stallsUntil: 6000 })).attempts < 1.1);
});

test("a validator that is short of CPU is spared, unless too few are well", async (t) => {
  t.mock.method(performance, "now", () => 0);
  const validators = [0, 1, 2, 3].map((i) => ({ ...genesis.validators[0], name: String(i), api: `http://node${i}.invalid` }));
  for (const [busy, want] of [[1, false], [3, true]] as const) {
    const router = new Router(new Verifier({ ...genesis, validators }), undefined, {});
    router.nodes.forEach((node, i) => Object.assign(node, { roundTripMs: i === 0 ? 1 : farMs, api: { getStatus: async () => ({ busy: i < busy }) } }).probe());
    await idle();
    assert.equal(await router.race({ timeoutMs: Infinity, hedgeMs: Infinity, attempt: async (node) => node === router.nodes[0] }), want);
  }
});
