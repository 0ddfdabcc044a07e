# A node restarted an application from another release

**How it showed.** After the program file had been replaced, as a package manager does, a killed ledger came back as the other release. A package that was installed before the halt could so change results.

**Found by.** A model-run test of the documented procedures at 5083a1bd, as a lead.

**Cause.** The node started whatever was at its own path.

**Fix.** A command that names the node's own program, as that of a built-in application or the ABCI adapter does, runs `/proc/self/exe` once the file differs. That takes Linux, and does not reach into a wrapper script. Any other program is still taken from the disk, since that is how one is mended.

**Tests.** `TestAChildIsOfItsParentsReleaseThoughTheProgramWasReplaced`.
