// The program of docs/use/guide-solidity.md. It compiles Toll.sol, deploys it through the gateway at a URL, and prints its address.
import fs from "node:fs";
import solc from "solc";
import { createWalletClient, http, publicActions } from "viem";
import { mnemonicToAccount } from "viem/accounts";

const sources = Object.fromEntries(["Toll.sol", "IPort.sol"].map((file) => [file, { content: fs.readFileSync(file, "utf8") }]));
const settings = { outputSelection: { "*": { "*": ["abi", "evm.bytecode.object"] } } };
const { contracts, errors } = JSON.parse(solc.compile(JSON.stringify({ language: "Solidity", sources, settings })));
if (!contracts) throw new Error(errors.map((error) => error.formattedMessage).join("\n"));
const { abi, evm } = contracts["Toll.sol"].Toll;

const account = mnemonicToAccount("test test test test test test test test test test test junk");
const wallet = createWalletClient({ account, transport: http(process.argv[2]), pollingInterval: 250 }).extend(publicActions);
const hash = await wallet.deployContract({ abi, bytecode: `0x${evm.bytecode.object}` });
const { contractAddress } = await wallet.waitForTransactionReceipt({ hash });
console.log(contractAddress);
