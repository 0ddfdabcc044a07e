# A thief of a node key could name the validator's operator

**Found by** a reading of the documents at 5083a1bd (part of K72).

**How it showed.** Until a charter had a validator's operator, any `adopt` by its node key named one. That could be long for a validator that started late.

**Fix.** Under [format 3](../../decisions/format-3.md), `init` writes the operator into `validator.json`, the genesis hash covers it, and the first charter has it.
The handbook used to have `keys/operator.address` replaced after `init`. A validator whose file differs from the genesis therefore does not vote for the first height, and `init --operator` takes the address.

**Cost.** Earlier releases cannot read such a genesis. An entry without an operator, and a chain that was founded earlier, still go by the node key.

**Tests.** `TestAThiefOfTheNodeKeyCannotNameTheOperator`, `TestAValidatorFoundsNoChainThatGivesItAnotherOperator`.
