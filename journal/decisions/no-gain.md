# Prototypes for speed that gained nothing

At `be37683` the rate and the p99 under faults both missed their goals. These ideas were tried against that commit, and dropped. Each patch applies to it alone.

## For the rate

Measured alternately on 12 cores of a crowded virtual machine, where differences under 15% are noise. Times are µs a transaction.

| Idea | Result |
|---|---|
| Profile-guided optimization | The node took 39.7 and 37.4, against 38.5. A build took 3.66, against 3.67. |
| `GOGC=600` everywhere | Applications took 12.8 and 13.6, against 15.1. The node gained nothing, and memory rose by 1.4 GiB. |
| A parallel codec ([patch](no-gain-execution.patch)) | Segments took 1.82, against 1.83. |
| Fewer lookups in a draft (the same patch) | Segments took 1.61, against 1.83. |
| Eight sealing workers on 8 cores (the same patch) | A build took 2.81, against 2.93. |
| Executing batches as they arrive | Not built. In a simulation of 100 lanes, 65 to 76% of transfers read what an earlier lane wrote. |

## For a bad day

Measured with 100 whole nodes in fake time. Times are p99s in ms. [The patch](no-gain-consensus.patch) has the rig and the prototypes that did gain, on which these stand.

| Idea | Its switch in the patch | Result |
|---|---|---|
| Taking results on the word of half the power | `X_FOLLOW` | 1,690, against 1,500. It would also let fewer validators compute a root. |
| Holding batches back for the next vote's packet | `X_RIDE` | It saved 0.2 to 0.5 cores, but `withhold` had 2,990, against 2,040. |
| Bounding every cut, and tightening the waits | `X_STEADY`, in part | Honest rounds were lost on starved machines. |
| Judging a proposer by the age of batches at the decision | Not kept | It deposed honest proposers one after another. |
