# `deposit` paid to an address whose checksum is wrong

**Found** by a model that tested 4d36357a (leads-4). One mistyped digit lost the money for good.

**Cause.** The command checked only the arguments of a function, and TypeScript checked nothing.

**Fix.** Both check every address of mixed case in a `deposit`, a `call` and an `eth_signed`. Go's `evm.Address` always did.

**Cost.** A piece of calldata of exactly 20 bytes is checked too, if its digits have mixed case.

**Tests.** `TestTheCommandEncodesASolidityFunction`, and a step of `TestEthereumsToolsAndBundlesAcrossInstances`.
