// Stands between a node and one application (docs/reference/application-protocol.md). While the home has a file "lie",
// it gives every Execute a wrong time, so that an honest validator computes a wrong result. With a file "rules" it is a new release:
// Info gives that height as `rules_from`, and every Execute below it goes wrong in the same way.
import { existsSync, readFileSync, rmSync } from "node:fs";
import { connect, createServer } from "node:http2";
import { connect as dial } from "node:net";
import { cat, proto, uint } from "./wire.mjs";

const path = process.env.MEGABLOCK_LISTEN.slice("unix:".length), parent = Number(process.argv[2]), ignore = () => {};
setInterval(() => process.ppid !== parent && process.exit(), 20); // ends with the application
const rules = existsSync("rules") ? BigInt(readFileSync("rules", "utf8")) : 0n;
const withField = (message, n, value) => { const b = cat(message, n * 8, uint(value)); b.writeUInt32BE(b.length - 5, 1); return b; };
rmSync(path, { force: true });
createServer().on("session", (session) => {
  const app = connect("http://app", { createConnection: () => dial(`${path}.real`) }).on("error", ignore).on("close", () => session.destroy());
  session.on("error", ignore).on("close", () => app.destroy()).on("stream", (down, headers) => {
    const chunks = [];
    down.on("error", ignore).on("data", (c) => chunks.push(c)).on("end", () => {
      let body = cat(...chunks), trailers;
      if (headers[":path"].endsWith("/Execute") && (existsSync("lie") || (rules && proto(body.subarray(5))[3]?.[0] < rules))) body = withField(body, 4, 1000);
      const pass = (up) => (rules && headers[":path"].endsWith("/Info") ? up.toArray().then((all) => down.end(all.length ? withField(cat(...all), 11, rules) : undefined)).catch(ignore) : up.pipe(down));
      if (app.destroyed || app.closed) return session.destroy();
      const up = app.request(headers).on("error", () => down.destroy()).on("trailers", (t) => (trailers = t));
      up.on("response", (h) => down.destroyed || (h["grpc-status"] ? down.respond(h, { endStream: true }) : (down.respond(h, { waitForTrailers: true }), pass(up))));
      down.on("wantTrailers", () => down.sendTrailers(trailers ?? {})).on("close", () => up.close(8));
      up.end(body);
    });
  });
}).listen(path);
