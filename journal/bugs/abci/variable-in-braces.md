# `${ABCI_DATA}` in a command became a directory of that name

**Found by** a model-run test of outside programs at 5083a1bd (outside-15).

**How it showed.** The application kept its state in `${ABCI_DATA}` in the home, outside `data/`, and the node called itself ready. A backup of `data/` lacked that state, and a wipe left it.

**Cause.** The adapter replaced two exact strings, and the node did the same for its own variables in a loop of its own. Both also replaced the start of a longer name, such as `$ABCI_DATA_DIR`.

**Fix.** `Process.Define` serves both. It replaces whole names as `$NAME`, `${NAME}` and Kubernetes' `$(NAME)`. It refuses a single word in which a path begins with another variable in capitals, or holds a misspelling of one of ours.
A home that already has a directory of the literal name is refused, with the step to take. To move it unasked is unsafe, since two applications may share it.

**What was rejected.** `os.Expand` cannot give an unknown name back as it was spelled, and eats `$0` and `$$`, so it would break `sh -c` scripts. To refuse every unknown name would break those too. So a word with a space counts as a script, and keeps its other variables.

The first fix refused any word that began with a dollar sign and a letter. A model-run test of it (gate-5) showed that a password's hash then stopped the node.

**Tests.** `TestAVariableIsReplacedInEverySpelling`, `TestAVariableThatNothingReplacesIsRefused`, `TestAStateUnderAVariablesNameIsNotLeftBehind`.
