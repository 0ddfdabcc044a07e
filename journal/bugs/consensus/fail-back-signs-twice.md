# A validator that failed back from a spare machine signed twice

**Found by.** It was listed as a limit (K44). A model-run test of the known limits at 5083a1bd showed it on real processes, with nothing restored.

**How it showed.** A validator moved to a spare by the documented backup, which cast a vote that one peer saw. The first machine started again, heard the other peers first, and voted at the same position.

**Cause.** Its disk and its memo were both whole, and neither can know of another machine.

**Fix.** [Stints](../../decisions/stints.md): peers save which run has greeted them, and show a later one to the machine that comes back. They also void the memo of `init` if a backup's keys were unpacked over that home.

**Cost.** A fail-back counts as a reboot. A greeting is 74 bytes longer, and the first of each boot costs the peer a sync.

**Tests.** `TestAKeyDoesNotSignAgainWhatItHasSignedOnASpareMachine`, `TestALiarCannotVoidAMemoWithAStint`.

## A spare that only liars and absent validators had met

Stints left a spare that comes in by a fresh block, and one whose peers then lose `data/`. Under format 3 such a spare now [commits a fence](../../decisions/stints.md#the-fence) first, and peers keep both in `signer/`.
`TestAFailBackIsNoticedAlthoughOnlyALiarHasMetBothMachines` shows the second signature under format 2, and none under format 3. `TestAKeyIsNotHeldBackByItsOwnFence` and `TestALiarCannotVoidAMemoWithAFence` test that it halts nothing.

## A spare whose witness was wiped

Its author saw that the fence left this, and showed it with seven engines in fake time. Answers now [pass on all stints](../../decisions/stints.md#hearsay).
`TestAFailBackIsNoticedAfterItsOnlyWitnessHasBeenWiped` fails without that, and `TestAFailBackIsNoticedAfterAWitnessHasBeenWipedAmidTheGreeting` also if no answer is taken back.

## A witness that came back by a fresh block

Hearsay left that, and fences in the headers end it: [the chain remembers](../../decisions/fences-in-the-chain.md). `TestAFailBackIsNoticedAfterItsWitnessHasComeBackByAFreshBlock` and `TestAFailBackIsNoticedAlthoughNoPeerRemembersTheSpare` pass.
`TestAFailBackIsNoticedByAValidatorThatWasNamedAsGone` is still expected to fail, and is a limit.
