# dev deleted keys that it had not made

**How it showed.** The README has `dev`'s directory exported as the home. A key that `keys new` then made was gone after Ctrl-C.

**Found by.** The review of b06c467, with a test of the commands.

**Cause.** `dev` removed its whole temporary directory.

**Fix.** It notes the keys and geneses that it has written. If there is any other at the end, or one has changed, it keeps the directory and names them. A warning from `keys new` was not chosen, since a script does not read it.

**Tests.** `TestDevDeletesNoKeyThatItDidNotMake` and `TestDevRemovesItsDirectoryOnlyIfItMadeEveryKeyAndGenesis`.

**Cost.** Such a directory stays in the system's temporary place until somebody moves it. A key is known by its ending, `.key`.
