# init, genesis and testnet could replace a key or a genesis

**How it showed.** `init --follow` wrote the accounts to whatever path the genesis named, which no hash covers, and so over a treasurer's key. `init` in the directory of a test network replaced its genesis and, through hard links, every validator's `accounts.bin`.
`init --follow` did the same. `genesis --out ""`, as from an unset variable, replaced the genesis in the working directory.

**Found by.** The review of b06c467, with tests of `init`; the record does not say who found the empty `--out`.

**Cause.** `init` looked only for `keys/node.key`. The check for an empty directory took any error for emptiness, and looked at another path than the one that was then written.

**Fix.** The accounts always go to `accounts.bin`. `init` refuses a home that has any file which it would write, except that a follower may be made beside the very genesis that it follows, which is then left alone. The directory's path is cleaned before it is checked.

**Tests.** `TestNoCommandReplacesAFile` learns each file that each command writes, and runs the command again beside that file alone. Also `TestAGenesisCannotMakeInitOverwriteAFile`, `TestInitLeavesAnExistingGenesisAlone` and `TestAClientsHomeCanFollowItsOwnNetworkAndNoOther`.

**Cost.** A home with a `config.toml` that was written beforehand is refused, where it was silently replaced.
