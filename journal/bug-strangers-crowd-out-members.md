# Strangers with many addresses could close a member's connections

**Cause.** Connections, the places of requests and the rate of reading were shared by host, and a member counted as one host. Among hundreds of strangers a busy member held the most, and gave way.

**Fix.** From its first call on, a member's connection draws on places and a rate that only members share. In the table of connections, members lose none while they have at most half.

**Tests.** `TestStrangersOfManyAddressesNeitherCloseNorSlowAMembersConnection`, `TestAMembersConnectionOfHTTP1LeavesItsPlacesAmongStrangers` and `TestStrangersOfManyAddressesCannotPushOutAMembersConnections`.

**Cost.** If members and strangers flood at once, requests may take twice the memory and time.

**Still open.** On a node that serves anyone, each new address has its first reads before it pays, so thousands get past the budget: `TestCostlyReadsFromEverNewAddressesStayWithinTheBudget` is expected to fail.
A debt for all hosts together would bound that, but one host's first eight costly reads would then stop everybody's. That was not built.
