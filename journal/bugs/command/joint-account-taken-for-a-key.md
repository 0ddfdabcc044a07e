# `keys join` took an account of several keys for a key

Found by a model-run test of what users type, at 5083a1bd (outside-1).

An escrow was joined from a key and a bank's address, which stood for two keys. Nobody could seal for that member, so what the escrow got was lost.

Both kinds of address are 32 bytes and were written alike, and the guard knew only the policies of its own home.

`keys` now writes the address of several keys as `mbp1…`, and `keys join` refuses that, and hexadecimal from outside the home. `NewPolicy` refuses what is no point of the curve's prime order, which catches fifteen in sixteen of such addresses however they are written.
A policy from an earlier release still loads, but nothing is paid to it by a home that sees that it cannot sign. Programs of earlier releases do not read `mbp1…`.

One in sixteen still passed if it was copied as `mb1…`, from a receipt or an earlier release. So a member from outside the home must now be written `mbk1…`, which only `keys member` prints, and only in a home with the private key.
That breaks the earlier guide's way of joining offline keys, with an error that says what to do. To have `keys` print every key so would have kept the guide, but earlier clients could not pay such an address, and a signer could not compare it with a receipt's.
`--force`, `NewPolicy` and TypeScript's `Policy` take their caller's word. No program can do better with 32 bytes that are a valid key.

Tests: `TestAnAccountOfSeveralKeysJoinsNoOther`, `TestAnAccountOfSeveralKeysJoinsNoOtherUnderAKeysPrefix`, `TestNothingIsPaidToAPolicyThatCannotSign` and `TestEveryKeyIsAKeyAndFewHashesAre`.
