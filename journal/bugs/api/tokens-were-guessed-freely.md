# A wrong token cost no more than any other call

**Found by** a reading of the documents at 5083a1bd (part of K72).

**Fix.** It is charged to its host's budget at the door, which allows a hundred a second. Behind a proxy, that budget also pays for members' new connections, so guesses can slow those.

**Test.** `TestGuessesOfATokenAreSlowed`.
