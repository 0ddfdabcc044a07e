// Real validators on 127.0.0.1, and the faults done to them. Only processes started here are signalled, by their ids.
import { execFile, spawn } from "node:child_process";
import * as fs from "node:fs";
import * as http from "node:http";
import { connect } from "node:http2";
import { createServer } from "node:net";
import * as tls from "node:tls";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { Worker } from "node:worker_threads";
import { H, account, hex, unhex } from "./wire.mjs";

const exec = promisify(execFile), running = new Set(), agent = new http.Agent({ keepAlive: true, maxSockets: 600 });
const signal = (pid, name) => { try { process.kill(pid, name); } catch { /* it has ended */ } };
const stat = (pid) => { try { return fs.readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1].split(" "); } catch { return ["Z"]; } };
const lives = (pid) => { const fields = stat(pid); return fields[0] !== "Z" || fields[17] > 1; }; // its first thread may end long before the last, which holds its locks
const gone = async (pids) => { for (let i = 0; (pids = pids.filter(lives)).length && i < 1000; i++) await sleep(20); return pids; }; // returns those that stay
const bearer = (token) => (token ? { authorization: `Bearer ${token}` } : {});
const filesIn = (dir) => fs.readdirSync(dir, { withFileTypes: true }).flatMap((f) => (f.isDirectory() ? filesIn(`${dir}/${f.name}`) : `${dir}/${f.name}`));
const edit = (file, f) => fs.writeFileSync(file, f(fs.readFileSync(file, "utf8")));
export const killEverything = () => running.forEach((n) => n.pids().forEach((p) => signal(p, "SIGKILL")));
const memory = fs.mkdtempSync("/dev/shm/megablock-audit-"); // every node has a directory in it, as if it had a machine of its own
process.on("exit", () => { killEverything(); fs.rmSync(memory, { recursive: true, force: true, maxRetries: 10 }); });

export class Node {
  constructor(fields) { Object.assign(this, fields); }
  get env() { const dir = `${memory}/${this.name}`; fs.mkdirSync(dir, { recursive: true, mode: 0o700 }); return { ...process.env, RUNTIME_DIRECTORY: dir, ...(this.cores && { GOMAXPROCS: this.cores }) }; }
  forget() { fs.rmSync(this.env.RUNTIME_DIRECTORY, { recursive: true }); } // what a reboot does to the signer's memo
  start() {
    this.born = Date.now();
    this.logged = fs.existsSync(`${this.home}.log`) ? fs.readFileSync(`${this.home}.log`, "utf8").length : 0;
    const log = fs.openSync(`${this.home}.log`, "a"), child = (this.child = spawn(this.binary, ["start", "--home", this.home], { stdio: ["ignore", log, log], env: this.env }));
    fs.closeSync(log);
    running.add(this);
    child.on("exit", (status, sig) => { if (this.child === child) { this.child = null; running.delete(this); this.onExit(this, status ?? sig); } });
  }
  pids(app) { // of one application, or of the node and all of them
    if (!this.child) return [];
    const read = (f) => { try { return Number(fs.readFileSync(`${this.home}/run/${f}`, "utf8")); } catch { return 0; } };
    const apps = (app ? [app] : this.applications).map((a) => read(`app.${a}.pid`)).filter((p) => Number(stat(p)[1]) === this.child.pid);
    return app ? apps : [this.child.pid, ...apps];
  }
  signal(name, app) { this.pids(app).forEach((p) => signal(p, name)); }
  async kill() { // only the node: its applications must die with it
    const pids = this.pids();
    this.child = null;
    running.delete(this);
    if (pids.length) signal(pids[0], "SIGKILL");
    const orphans = await gone(pids);
    if (orphans.length) { this.onOrphans(this, orphans.length); orphans.forEach((p) => signal(p, "SIGKILL")); }
  }
  async stop() { // as systemctl does. Returns the exit status.
    const { child } = this;
    if (!child) return;
    this.stopping = true;
    const status = await Promise.race([new Promise((done) => child.on("exit", (status, sig) => done(status ?? sig)).kill("SIGTERM")), sleep(20000, "no exit in 20 s")]);
    await this.kill();
    this.stopping = false;
    return status;
  }
  async save(name) { // like a snapshot of the machine
    fs.rmSync(`${this.home}.${name}`, { recursive: true, force: true });
    this.signal("SIGSTOP");
    await sleep(50);
    fs.mkdirSync(`${this.home}.${name}`);
    await exec("cp", ["-a", ...this.disk.map((part) => `${this.home}/${part}`), `${this.home}.${name}`]).finally(() => this.signal("SIGCONT"));
  }
  get disk() { return this.power ? ["data", "signer"] : ["data"]; }
  async restore(name, parts = this.disk, from = this) { // with no name, only removes
    this.onDisk(this, parts);
    for (const part of parts) {
      await exec("rm", ["-rf", `${this.home}/${part}`]);
      if (name) await exec("cp", ["-a", `${from.home}.${name}/${part}`, `${this.home}/${part}`]);
    }
  }
  async overwrite(name) { // as restore, but the signer's files are written in place, as by `cp -a` or a rolled-back disk
    await this.restore(name, ["data"]);
    for (const f of fs.readdirSync(`${this.home}/signer`)) if (!fs.existsSync(`${this.home}.${name}/signer/${f}`)) fs.rmSync(`${this.home}/signer/${f}`);
    await exec("cp", ["-a", `${this.home}.${name}/signer/.`, `${this.home}/signer/`]);
  }
  damage(pattern, how = "changed") { // The largest such file is "removed", or "cut" or "changed" in the middle of what is written. Returns its name.
    const used = (f) => fs.readFileSync(f).findLastIndex((b) => b), [file, end] = filesIn(this.home).filter((f) => pattern.test(f.slice(this.home.length))).map((f) => [f, used(f)]).sort((a, b) => b[1] - a[1])[0];
    const b = fs.readFileSync(file), at = Math.floor(end * (0.25 + Math.random() / 2));
    for (let i = 0; i < 8; i++) b[at + i] ^= 0x55;
    this.onDisk(this);
    if (how === "removed") fs.rmSync(file); else if (how === "cut") fs.truncateSync(file, at); else fs.writeFileSync(file, b, { flag: "r+" });
    return `${file.slice(this.home.length + 1)}, ${how} at ${at} of ${end}`;
  }
  discard() { // all but its logs, once the run is over
    const dir = this.home.slice(0, this.home.lastIndexOf("/"));
    for (const f of fs.readdirSync(dir, { withFileTypes: true })) if (f.isDirectory() && f.name.startsWith(this.name)) fs.rmSync(`${dir}/${f.name}/data`, { recursive: true, force: true });
  }
  get keys() { return hex(H(...filesIn(`${this.home}/keys`).sort().map((f) => fs.readFileSync(f)))); }
  get nextKeys() { return hex(H(...filesIn(`${this.home}/keys`).sort().map((f) => fs.readFileSync([f.replace("/keys/", "/next/keys/"), f].find(fs.existsSync))))); } // once those that wait are in place
  account(key) { return account(unhex(fs.readFileSync(`${this.home}/keys/${key}.key`, "utf8").trim())); }
  get proof() { const file = this.lastWords.match(/ proof=(\S+)/)?.[1]; return file && fs.existsSync(file) ? JSON.parse(fs.readFileSync(file, "utf8")).proof : undefined; } // of the equivocation that it has logged
  get lastWords() { return fs.readFileSync(`${this.home}.log`, "utf8").slice(this.logged).trimEnd(); } // since its last start
  async swapApplication(app, name, from) { // behind the back of a running node
    const pids = this.pids(app);
    this.child?.kill("SIGSTOP");
    pids.forEach((p) => signal(p, "SIGKILL"));
    await gone(pids);
    await this.restore(name, [`data/applications/${app}`], from).finally(() => this.child?.kill("SIGCONT"));
  }
  async twin(port) { // the same keys and a copy of the data, on other ports
    const twin = new Node({ ...this, name: `${this.name}-twin`, home: `${this.home}t`, port: port + 1, child: null });
    await this.save("twin");
    fs.mkdirSync(twin.home);
    await exec("cp", ["-a", ...["keys", "genesis.json", "accounts.bin", "config.toml"].map((f) => `${this.home}/${f}`), twin.home]);
    await twin.restore("twin", this.disk, this);
    edit(`${twin.home}/config.toml`, (s) => s.replace(/127\.0\.0\.1:\d+/g, () => `127.0.0.1:${port++}`));
    return twin;
  }
  way(name) { return JSON.parse(fs.readFileSync(`${this.home}/genesis.json`, "utf8")).validators.find((v) => v.name === name).mesh; }
  direct(name, mesh) { // where it looks for that validator, from its next start. Returns where it looked before.
    const file = `${this.home}/genesis.json`, genesis = JSON.parse(fs.readFileSync(file, "utf8")), v = genesis.validators.find((v) => v.name === name), before = v.mesh;
    v.mesh = mesh;
    fs.writeFileSync(file, JSON.stringify(genesis));
    return before;
  }
  configure(key, value) { edit(`${this.home}/config.toml`, (s) => s.replace(new RegExp(`^${key} = .*`, "m"), `${key} = ${value}`)); }
  interpose(app) { // puts liar.mjs before an application
    fs.writeFileSync(`${this.home}.sh`, `"$1" "$2" $$ & MEGABLOCK_LISTEN=$MEGABLOCK_LISTEN.real exec "$3" app ${app}`);
    const command = ["/bin/sh", `${this.home}.sh`, process.execPath, fileURLToPath(new URL("liar.mjs", import.meta.url)), this.binary];
    fs.appendFileSync(`${this.home}/config.toml`, `\n[applications.${app}]\ncommand = ${JSON.stringify(command)}\n`);
  }
  switchable(app) { // so that `fail` can keep it from starting
    fs.appendFileSync(`${this.home}/config.toml`, `\n[applications.${app}]\ncommand = ${JSON.stringify(["/bin/sh", "-c", `test ! -e fail && exec '${this.binary}' app ${app}`])}\n`);
  }
  fail(on) { if (on) fs.writeFileSync(`${this.home}/fail`, ""); else fs.rmSync(`${this.home}/fail`); }
  serveOnlyMembers(token) {
    this.token = token;
    fs.appendFileSync(`${this.home}/config.toml`, `\n[api.members.auditor]\nauditor = true\ntoken_hashes = ["${hex(H(token))}"]\n`);
  }
  admit(token, account) { // as a member with that account in its scope
    this.memberToken = token;
    fs.appendFileSync(`${this.home}/config.toml`, `\n[api.members.bank]\naccounts = ["${account}"]\ntoken_hashes = ["${hex(H(token))}"]\n`);
  }
  as(token) { return Object.assign(Object.create(this), { token }); }
  upgrade(height) { fs.writeFileSync(`${this.home}/rules`, `${height}`); }
  rulesFrom(height) { edit(`${this.home}/config.toml`, (s) => `rules_from = ${height}\n${s}`); } // the same for the built-in applications
  lie(on) { if (on) fs.writeFileSync(`${this.home}/lie`, ""); else fs.rmSync(`${this.home}/lie`); }
  get(path, ms) {
    return new Promise((done) => http.get({ host: "127.0.0.1", port: this.port, path, agent, signal: AbortSignal.timeout(ms) }, (r) => { r.on("error", () => {}).resume(); done({ http: r.statusCode }); })
      .on("error", (e) => done({ lost: e.code ?? e.name })));
  }
  // A stream in Connect's framing, over HTTP/2. `closed` gives "cleanly", an error's detail, or "lost".
  stream(call, onReply, token = this.token) {
    const session = connect(`http://127.0.0.1:${this.port}`).on("error", () => {});
    const s = session.request({ ":method": "POST", ":path": `/megablock.api.v1.NodeService/${call}`, "content-type": "application/connect+json", ...bearer(token) }).on("error", () => {});
    let rest = Buffer.alloc(0), how = "lost";
    s.on("data", (data) => {
      for (rest = Buffer.concat([rest, data]); rest.length >= 5 && rest.length >= 5 + rest.readUInt32BE(1); rest = rest.subarray(5 + rest.readUInt32BE(1))) {
        const message = JSON.parse(rest.subarray(5, 5 + rest.readUInt32BE(1)));
        if (rest[0] & 2) how = message.error ? message.error.details?.[0]?.debug ?? { bare: message.error } : "cleanly"; else onReply(message);
      }
    });
    const send = (message) => { const b = Buffer.from(`00000${JSON.stringify(message)}`); b[0] = 0; b.writeUInt32BE(b.length - 5, 1); if (s.writable) s.write(b); };
    return { send, end: () => s.end(), abort: () => session.destroy(), closed: new Promise((done) => s.on("end", () => session.destroy()).on("close", () => { session.destroy(); done(how); })) };
  }
  command(args, ms) { // the command line, in this home
    return new Promise((done) => {
      const child = execFile(this.binary, ["--home", this.home, ...args], { timeout: ms, killSignal: "SIGKILL", env: this.env }, (e, out, err) => { running.delete(job); done({ exit: e ? e.code ?? e.signal : 0, output: (out + err).slice(-2000), named: err.match(/(?<="sending":")\w+/g) ?? [] }); });
      const job = { pids: () => [child.pid] };
      running.add(job);
      child.stdin.end();
    });
  }
  raw({ method, path, body, headers }, ms) { // on a connection of its own, and with no token but one in `headers`
    return new Promise((done) => {
      const failed = (e) => done({ lost: e.code ?? e.name });
      http.request({ host: "127.0.0.1", port: this.port, method, path, headers, agent: false, signal: AbortSignal.timeout(ms) }, (r) => {
        let text = "";
        r.setEncoding("utf8").on("data", (s) => (text += s)).on("error", failed).on("end", () => done({ status: r.statusCode, code: text.match(/ERROR_CODE_(\w+)/)?.[1], text: text.slice(0, 200) }));
      }).on("error", failed).end(body);
    });
  }
  knock(junk) { // at the mesh, with TLS and no certificate. Returns the bytes that come through it.
    return new Promise((done) => {
      let bytes = 0;
      const s = tls.connect({ host: "127.0.0.1", port: this.port - 1, rejectUnauthorized: false }, () => s.write(junk));
      s.setTimeout(1500, () => s.destroy()).on("data", (b) => (bytes += b.length)).on("error", () => {}).on("close", () => done({ bytes }));
    });
  }
  post(call, body, ms, localAddress) {
    return new Promise((done) => {
      const failed = (e) => done({ lost: e.code ?? e.name });
      http.request({ host: "127.0.0.1", port: this.port, path: `/megablock.api.v1.NodeService/${call}`, method: "POST", agent, localAddress,
        headers: { "content-type": "application/json", ...bearer(this.token) }, signal: AbortSignal.timeout(ms) }, (r) => {
        let text = "";
        r.setEncoding("utf8").on("data", (s) => (text += s)).on("error", failed).on("end", () => {
          try { const j = JSON.parse(text); done(r.statusCode === 200 ? { reply: j } : { error: j.details?.[0]?.debug ?? { bare: j } }); } catch (e) { failed(e); }
        });
      }).on("error", failed).end(JSON.stringify(body));
    });
  }
}

async function freePorts(n, slot) { // below the ephemeral range, so that nothing takes one while its node is down
  const take = (port) => new Promise((done) => { const s = createServer().on("error", () => done(false)).listen(port, "127.0.0.1", () => done(s.unref())); });
  const free = async (port) => { const s = await take(port); return s && new Promise((done) => s.close(() => done(true))); };
  for (let tries = 0; tries < 50; tries++) {
    const base = 11000 + 100 * (9 * Math.floor(Math.random() * 10) + slot);
    const claim = await take(base + n - 1); // The last port stays taken, so that no other audit chooses these before the nodes have started.
    if (claim && (await Promise.all(Array.from({ length: n - 1 }, (_, i) => free(base + i)))).every(Boolean)) return base;
    if (claim) claim.close();
  }
  throw new Error("no free ports");
}

// Each node's copy of the genesis gives the other validators' `mesh` as relays (relay.mjs), one for each pair.
export async function create({ binary, dir, powers, firstPowers = powers, followers = 0, window, prices, quarantine, slot }, hooks) {
  const base = await freePorts(100, slot), read = (f) => fs.readFileSync(`${dir}/${f}`, "utf8"), client = new Node({ binary, name: "client", home: dir });
  const publicKey = (file) => hex(account(unhex(read(file).trim())).pub);
  await exec(binary, ["testnet", "--out", dir, "--powers", firstPowers.join(), "--followers", followers, "--base-port", base, ...(quarantine ? ["--quarantine"] : [])], { env: client.env });
  const genesis = JSON.parse(read("genesis.json")), applications = genesis.applications.map((a) => a.name), { validators } = genesis;
  genesis.window = window ?? genesis.window;
  Object.assign(genesis.prices, prices);
  const nodes = [...validators, ...Array.from({ length: followers }, (_, i) => ({ name: `follower${i}` }))].map(({ name }, i, _, power = powers[i] ?? 0) =>
    new Node({ binary, applications, ...hooks, name, power, home: `${dir}/${name}`, port: base + 10 * i + 1, key: publicKey(`${name}/keys/node.key`), operator: power && publicKey(`${name}/keys/operator.key`) }));
  const relay = new Worker(new URL("relay.mjs", import.meta.url), { workerData: nodes.flatMap((n) => validators.filter((v) => v.name !== n.name).map((v) => [n.name, v.name, v.mesh])) });
  const heard = () => new Promise((done) => relay.once("message", done)), via = await heard();
  fs.writeFileSync(`${dir}/genesis.json`, JSON.stringify(genesis));
  for (const n of nodes) fs.writeFileSync(`${n.home}/genesis.json`, JSON.stringify({ ...genesis, validators: validators.map((v) => ({ ...v, mesh: via[`${n.name}>${v.name}`] ?? v.mesh })) }));
  const funded = fs.readFileSync(`${dir}/accounts.bin`, "hex").match(/.{64}/g).map((a) => "@" + a);
  const seeds = ["alice", "bob", "carol"].map((n) => read(`keys/accounts/${n}.key`).trim());
  return { genesis, nodes, funded, seeds, sparePort: base + 90, client, setLinks: (links) => (relay.postMessage(links), heard()) /* the bytes carried */ };
}
