# A gateway that was down for a second was beyond the retention

**Found** by a model that tested 4d36357a (evm-13). After a `kill -9`, the gateway of an idle instance went back many minutes, to heights that the nodes had pruned.

**Cause.** Its progress was never synced, and Pebble keeps small writes in the process until they fill 32 KiB.

**Fix and cost.** It syncs its index every two seconds.

**Test.** `TestACrashOfAnIdleGatewayLosesOnlySecondsOfProgress`.
