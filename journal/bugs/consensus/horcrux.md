# Restarting one Horcrux cosigner could stall a validator for good

**How it showed.** A lone validator's key was in Horcrux 3.3.2, two of three. After the second or third restart of a cosigner, one vote was refused for ever with "ephemeral public keys do not match".
On `unix://` Horcrux could not connect at all, and `signer.key` could not pin it.

**Cause.** The node took every signer to behave as CometBFT's does. Horcrux differs:

| Horcrux | Fix |
|---|---|
| A cosigner answers the bytes that it first saw with its first share, whose nonces are gone once that attempt has failed. The node always repeated the same bytes. | After that very refusal, retries go through 32 times, a nanosecond apart. |
| For a proposal that it has signed, it returns the old signature with the new time. | A signature that does not verify is tried against those 32 times. |
| All cosigners dial, and one may answer pings while it is cut off from the others. | All stay connected. The last that signed is asked alone, and all of them after a failure. |
| Its identity is new at each start. | A signature shows who holds the key, and `signer.hosts` pins addresses. `signer.keys` pins several fixed identities. |
| It makes the handshake on a Unix socket too. | A caller that speaks within 250 ms gets a handshake. Other signers wait to be asked. |
| It has its own words for a round that it has used. | They are recognised. That is read from its source, and no recovery was run with it. |

**Why nothing is signed twice.** The node's record fixes the position and the block before the first request, and a retry changes only the time, which no signer or peer counts as equivocation.
A signature leaves only after it is saved, and from then on the saved one is repeated. A recovery's opening is known by its time, so it keeps that, and a spoilt one gives up its round.

At first the time changed after any failure. A signer without a guard then signed one position twice, which `TestARemoteSignerIsNeverAskedTwiceThroughKillsWipesAndRestores` caught. The runs below were made before that correction, which costs Horcrux one more attempt.

**Also mended.** Silent strangers at an open port used to take the signer's place in turn. Now they are asked beside it. A second signer is no longer turned away.

**Measured** by [horcrux.py](horcrux.py), with Horcrux built from its module (with cgo), once each:

| Node | Socket | Restarts |
|---|---|---|
| be37683 | TCP | stalled after 3 |
| Mended | TCP | went on through 30, with 57 failed attempts |
| Mended | Unix | went on through 30, with 60 |

**Tests.** `internal/consensus/engine/privval/horcrux_test.go`, `TestSilentStrangersAtAnOpenPortKeepNoSignerOut`, `TestASignersPins`.
