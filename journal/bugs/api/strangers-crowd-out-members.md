# Strangers with many addresses could close a member's connections

**Found by.** The record does not say who first saw it: docs/design/security.md admitted it, and the review of b06c467 listed it.

**Cause.** Connections, the places of requests and the rate of reading were shared by host, and a member counted as one host. Among hundreds of strangers a busy member held the most, and gave way.

**Fix.** From its first call on, a member's connection draws on places and a rate that only members share. In the table of connections, members lose none while they have at most half.

**Tests.** `TestStrangersOfManyAddressesNeitherCloseNorSlowAMembersConnection`, `TestAMembersConnectionOfHTTP1LeavesItsPlacesAmongStrangers` and `TestStrangersOfManyAddressesCannotPushOutAMembersConnections`.

**Cost.** If members and strangers flood at once, requests may take twice the memory and time.

Strangers' reads have [a ceiling](new-addresses-get-past-the-budget.md) of their own.
