# `keys encrypt` left the plain key, and passphrases failed for false causes

leads-9, outside-10 and a part of outside-9, found by model-run tests of 4d36357a.

| What happened | Fix |
|---|---|
| If the key's file was a link, only the link was removed (leads-9). | A symbolic or hard link is refused, with the way out. To delete the target could take a key that another home uses. |
| A crash could leave both files, and a repeat said "encrypted already". | A repeat encrypts the plain file anew, and removes it. |
| Ctrl-C at the prompt cancelled nothing, and a second left the echo off (outside-10). | The prompt fails on a signal, and restores the terminal. |
| A passphrase with combining accents was "wrong" (outside-9). | Opening tries the bytes as typed, and then both normal forms. To normalize when sealing would shut out files that exist, and the last release. |
| A passphrase from a pipe served only the first key (outside-9). | A pipe is read once. |
| A public key in UTF-16, or with a byte order mark, was refused (outside-9). | It is read like every other file of a user's. |

The rest of outside-9 is open: an Ed25519 key in SoftHSM cannot sign a transaction of over 1 KiB.

Tests: `TestEncryptingAKeyLeavesNoPlainFileOfIt`, `TestAnInterruptAtThePromptFailsAndRestoresTheEcho`, `TestAPassphraseOpensItsKeyHoweverItsAccentsAreTyped`, `TestAPassphraseFromAPipeServesEveryKey`.

The script of leads-9 can no longer stage its case, since the command refuses the link, and names its target.
