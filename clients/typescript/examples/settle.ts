// The program of docs/use/guide-typescript.md. Its argument is the home of a network that `megablock dev` runs.
import { readFileSync } from "node:fs";
import { actingFor, Client, Key, parseGenesis, Policy, Proposal } from "megablock";
import { exchange, ledger } from "./applications.js";

const file = (name: string) => readFileSync(`${process.argv[2]}/${name}`, "utf8");
const [alice, bob, carol] = ["alice", "bob", "carol"].map((name) => new Key(file(`keys/accounts/${name}.key`)));

const client = new Client({ genesis: parseGenesis(file("genesis.json")) });
const bank = new Policy(2, [alice.address, bob.address, carol.address]);
const receipt = await client.submit({
  key: alice,
  reference: 1n,
  memo: "invoice 17",
  legs: [
    ledger.methods.withdraw({ asset: "USD", amount: 5000n }),
    exchange.methods.swap({ pool: 0n, asset: "USD", portion: "all", least: 1n }),
    ledger.methods.deposit({ to: bank.lock, asset: "EUR", portion: "all" }),
  ],
});
console.log(receipt.outcome.status, ledger.events(receipt.outputs[2])[0].fields);

const { value, certificate } = await client.read(ledger.tables.account({ address: bank.lock }));
console.log(`the bank has ${value?.EUR} at height ${certificate.height}`);

const pay = actingFor(bank)(ledger.methods.transfer({ to: bob.address, asset: "EUR", amount: 100n }));
const prepared = JSON.stringify(await Proposal.create(client.genesis, { reference: 1n, legs: [pay] }).sign(bob));
const proposal = await Proposal.parse(prepared).sign(carol); // on another machine
console.log("two of three:", (await client.submit({ key: alice, proposal })).outcome.status);

const { entries } = await client.history({ account: bank.lock });
for (const { transaction, receipt } of entries) console.log("history:", transaction.legs.length, receipt.outcome.status);
client.close();
