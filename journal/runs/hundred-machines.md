# The bad day on 100 machines, after terms and holdings

## The question

Do terms, vouching, holdings and the small first cut end the collapse on real machines, and which phase is then the worst?
One machine cannot tell. It carries 13 validators at this rate, and the collapse needs 100 lanes, 99 connections a node, and hosts that steal time.
The rig in fake time has no disks, TCP, bundles or real applications.

The smallest cluster that answers it is 100 validators of four cores and one generator in each of the four regions. The same machines then run be37683's `warmup,paused,withhold`.
