# `keys join` took an account of several keys for a key

Found by a model-run test of what users type, at 5083a1bd (outside-1).

An escrow was joined from a key and a bank's address, which stood for two keys. Nobody could seal for that member, so what the escrow got was lost.

Both kinds of address are 32 bytes and were written alike, and the guard knew only the policies of its own home.

`keys` now writes the address of several keys as `mbp1…`, and `keys join` refuses that, and hexadecimal from outside the home. `NewPolicy` refuses what is no point of the curve's prime order, which catches fifteen in sixteen of such addresses however they are written.
A policy from an earlier release still loads, but nothing is paid to it by a home that sees that it cannot sign. Programs of earlier releases do not read `mbp1…`.

One in sixteen still passes if it is copied as `mb1…`, from a receipt or an earlier release. Only a signature by each member would close that, and would end the documented way of joining offline keys by their addresses. That was not built.

Tests: `TestAnAccountOfSeveralKeysJoinsNoOther`, `TestNothingIsPaidToAPolicyThatCannotSign` and `TestEveryKeyIsAKeyAndFewHashesAre`.
