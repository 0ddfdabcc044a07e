// The schedule of the network whose genesis is out of date: its council changes keys and powers, also amid faults. faults.mjs runs it.
import { setTimeout as sleep } from "node:timers/promises";
import { FAULTS, FIRST, down, each, oneWay, start, until } from "./faults.mjs";
import { send } from "./market.mjs";

const AMENDMENT_DELAY = 64;

// Has `megablock amend keys` make a validator's next keys, and returns the leg that names them.
async function rotation(n) {
  const { output } = await n.command(["amend", "keys", n.name, "--json"], 20000), words = output.match(/rotate \S+ @\w+ @\w+ 0x\w+/);
  if (!words) throw new Error(`amend keys prints no call: ${output}`);
  n.rightKeys = n.nextKeys;
  return ["", ...words[0].toLowerCase().split(" ")];
}
// Every operator votes. Returns a height that is at most a few above the first of the new charter.
async function pass(x, legs) {
  const motion = [["", "vote", (x.motions = (x.motions ?? 0) + 1)], ...legs];
  await each(x.validators, (n) => send(x, n.account("operator"), motion));
  return x.load.height + AMENDMENT_DELAY;
}
async function reach(x, height) {
  if (!(await until(60000, () => x.load.height >= height))) x.note({ unhealed: [`the chain stands at ${x.load.height}, below ${height}`] });
}
const rotate = async (x, nodes) => pass(x, await each(nodes, rotation));
const again = (...names) => Object.fromEntries(names.map((name) => [name, FAULTS[name]]));

export const AMENDED = {
  ...FIRST,
  "amendments: every key, the powers and a price": async (x) => {
    const powers = x.validators.map((n) => ["", "validator", n.name, "power", n.power]);
    await reach(x, 2 + (await pass(x, [...(await each(x.validators, rotation)), ...powers, ["", "set", "byte_price", 2]])));
  },
  ...again("kill a third", "kill half", "reboot all", "cut off a third", "old disk on a third, cut off at first", "old data on over a third, who hear only each other at first", "kill all, and wipe a third"),
  "amendments: keys change while their validator is down, and it loses its disk": async (x) => {
    const from = await rotate(x, x.third);
    await down(x.third); await reach(x, from + 2);
    await each(x.third, (n) => n.restore()); start(x.third);
  },
  "amendments: keys change while their validator hears nothing": async (x) => {
    const from = await rotate(x, x.third);
    await x.links(oneWay(x.but(x.third), x.third, { hold: true }), () => reach(x, from + 2));
  },
  "amendments: all reboot as half change their keys": async (x) => {
    const from = await rotate(x, x.half);
    await reach(x, from - 1 - Math.floor(Math.random() * 5));
    await down(x.all); x.all.forEach((n) => n.forget()); await sleep(200); start(x.all);
    await reach(x, from + 2);
  },
  ...again("replace every disk in turn", "over a third lose their disks, and are recovered"),
};
