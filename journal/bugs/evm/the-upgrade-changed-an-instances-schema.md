# The upgrade changed an instance's schema before the vote

rules-4, found by a model-run test of an upgraded network, before any release. Rules 2 added a table and the decimals of exported tokens, and the program declared them under rules 1 too. So once the last node was upgraded, none served the schema that the charter names. The last release's `order` then failed, and the new one left the instance out.

Both are now declared from rules 2 on.

Test: `TestAnInstanceAndItsGatewayRollFromTheLastRelease`, which now fetches the schema before the vote.
