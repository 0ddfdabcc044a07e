# Under quarantine, a bundle's dispute outlived a suspension and a second upgrade

**How it showed.** Rules 2 diverged on two of four validators, first in a bundle. The council suspended the application, which ended that bundle, and resumed it under the sound rules 3.
Its next bundle had no receipt after four minutes.

**Found by.** The first test of an upgrade that diverges.

**Cause.** Legs are never run on the same input twice, so nothing replaces their reports. Only a restart of a copy withdrew them, and here every program had rules 3 already.

**Fix.** When the rules of a disputed application change, a validator withdraws its reports, and in the same message repeats those of work that still waits. Without a dispute nothing changes.

**Not chosen.** To end the dispute with its bundle. The same rules would then fail a round for each further bundle, and the alarm would end with nothing mended.

**Left.** A single keeps the rules under which it was ordered, so its dispute ends only with a mended program. Without `quarantine`, an upgrade that diverges stops every height, like any dispute.

**Tests.** `TestASuspensionAndASecondUpgradeMendOneThatDivergesInABundle`, `TestAnUpgradeThatDivergesInASingleWaitsForAMendedProgram`.
