// The running network that e2e/doors starts: four validators, of which any two hold over a third and no quorum, and a home with the keys that the tests need.
import type { Interceptor } from "@connectrpc/connect";
import { readFileSync } from "node:fs";
import { after } from "node:test";
import { ledger } from "../examples/applications.js";
import { Address, Client, type Config, Key, parseGenesis } from "../src/index.js";

const file = (name: string) => readFileSync(`${process.env.MEGABLOCK_HOME}/${name}`, "utf8");
export const genesis = parseGenesis(file("genesis.json"));
export const key = (name: string) => new Key(file(`keys/accounts/${name}.key`));
export const alice = key("alice");
export const urls = file("urls").trim().split("\n");
export const patient = { timeoutMs: 120_000 };

const clients: Client[] = [];
after(() => clients.forEach((client) => client.close()));

export function connect(config: Partial<Config> = {}): Client {
  clients.push(new Client({ genesis, ...config }));
  return clients[clients.length - 1];
}

export const newKey = () => new Key(crypto.getRandomValues(new Uint8Array(32)));
export const pay = (to: Address, amount = 1n) => ledger.methods.transfer({ to, asset: "USD", amount });
export const dollars = async (client: Client, address: Address) => (await client.read(ledger.tables.account({ address }), patient)).value?.USD;
export const reach = async (client: Client, height: number) => void (await client.roots({ minHeight: height, ...patient }));

/** Changes the requests or the replies of one method, at the nodes that `at` picks. */
export function tamper<Request, Reply>(method: string, lie: { request?(m: Request): unknown; reply?(m: Reply): unknown; at?(url: string): boolean }): Interceptor {
  return (next) => async (request) => {
    if (request.method.name !== method || lie.at?.(request.url) === false) return next(request);
    if (!request.stream) lie.request?.(request.message as Request);
    const response = await next(request);
    if (!response.stream) return lie.reply?.(response.message as Reply), response;
    return { ...response, message: (async function* () {
      for await (const message of response.message) yield (lie.reply?.(message as Reply), message);
    })() };
  };
}
