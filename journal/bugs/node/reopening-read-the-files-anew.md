# A correction of a config ended nodes, or kept them away

**Found by** a model-run test of format 3 at 720fe602 (spanner-1, spanner-2, spanner-2b, spanner-3 and spanner-6).

**How it showed.** The council's correction of a config has every node reopen at one height.

| Find | What happened | Cause | Fix |
|---|---|---|---|
| spanner-1 | A node that ran on with a slip in `config.toml` exited, and two of four halted the chain. A `data` that was meant for the next restart took effect. | A reopening read the home anew. | Any reopening keeps the settings in force: those of the start, what a reload has applied, the sections of added applications, the certificate, and the pass. A member that a cut file has revoked stays so. |
| spanner-2 | The chain stood for 10 s if the old program hung. | The node waited out its grace before it opened the mesh. | That program has never run anything, so it is killed. |
| spanner-2b | It stood for 12 s beside a paused validator. | A section for a coming application had the node ask every peer for links first. | A node that reopens has been following the chain, and does not ask. |
| spanner-3 | A backup from before the correction never started, and a good copy in a new `data/` was moved aside without a word. | The mark of the config lay beside the directory. | It lies within. A running node puts it back within a second if the directory is emptied, and a move is logged. |
| spanner-6 | The chain halted for good if a third used CometBFT's `priv_val_server`. | The reopening closed that signer's connection, and it does not dial again. | The port and its connections outlive any reopening that keeps the node's keys. |

**A bug in the fix,** found by a model-run test at 71e0e4cf (plumb-3). An added application without a section was kept as an empty one, which no configuration may have. So after a reopening every reload failed, and a revoked token was still served. Only a section that exists is now kept: `TestANodeStillReloadsAfterACorrection`.

**`amend` failed although its correction had passed,** if its one look for a reason, 2 s after its start, met the reopening. The script of plumb-3 showed that by chance. It now waits for the nodes after such a motion: `TestAmendOutlastsTheReopeningThatItsCorrectionCauses`. Any other command that looks just then still gives up, as at any restart.

**Cost.** A corrected application finds the file `megablock.config` in its directory.

**Tests.** `TestACorrectionKeepsTheSettingsThatTheNodeRunsWith`, `TestACorrectionKillsAProgramThatHangs`, `TestTheMarkOfACorrectionGoesWithTheApplicationsDirectory`, `TestACorrectionKeepsARemoteSignersConnection`, `TestAReopeningNodeAsksNoPeerForLinks`.
