// Compiles Port.sol into the .hex files that the program embeds. Given a directory, it writes those there
// instead, with an artifact for each contract that the tests deploy.
import fs from "node:fs";
import { createRequire } from "node:module";
import path from "node:path";
import solc from "solc";

const require = createRequire(import.meta.url);
const here = import.meta.dirname;
const out = process.argv[2];

const files = [path.join(here, "IPort.sol"), path.join(here, "Port.sol"), ...(out ? [path.join(here, "testdata/Samples.sol")] : [])];
const input = {
  language: "Solidity",
  sources: Object.fromEntries(files.map((file) => [path.basename(file), { content: fs.readFileSync(file, "utf8") }])),
  settings: {
    evmVersion: "cancun",
    optimizer: { enabled: true, runs: 1000 },
    metadata: { appendCBOR: false }, // A comment must not change the code.
    outputSelection: Object.fromEntries(files.map((file) => [path.basename(file), { "*": ["abi", "evm.bytecode.object", "evm.deployedBytecode.object"] }])),
  },
};
const output = JSON.parse(solc.compile(JSON.stringify(input), { import: (name) => ({ contents: fs.readFileSync(require.resolve(name), "utf8") }) }));
const errors = (output.errors ?? []).filter((e) => e.severity === "error");
if (errors.length > 0) throw new Error(errors.map((e) => e.formattedMessage).join("\n"));

for (const name of ["Port", "Asset"]) {
  fs.writeFileSync(path.join(out ?? here, `${name}.hex`), output.contracts["Port.sol"][name].evm.deployedBytecode.object + "\n");
}
if (out) {
  const save = (name, abi, code) => fs.writeFileSync(path.join(out, `${name}.json`), JSON.stringify({ abi, bytecode: `0x${code}` }));
  for (const [name, c] of Object.values(output.contracts).flatMap(Object.entries)) save(name, c.abi, c.evm.bytecode.object);
  for (const file of ["v2-core/build/UniswapV2Factory", "v2-periphery/build/UniswapV2Router02"]) {
    const c = require(`@uniswap/${file}.json`);
    save(path.basename(file), c.abi, c.bytecode);
  }
}
