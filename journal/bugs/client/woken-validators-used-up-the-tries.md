# Validators that had just woken used up a payment's tries

**Found by** [`national.json` on a starved machine](../../runs/national-on-one-machine.md), where three payments in five runs were given up.

**Cause.** A node's status can say that it admits while its door still waits for the executor, and then refuses as `catching_up`. Its next probe ended the client's avoidance.
A node that answers probes also comes before any that is late with them, as healthy ones are on a starved machine. So a payment went back and forth between two woken nodes, with no pause.
In the client's model, with a fixed timetable and healthy nodes whose probes time out, 96 of 2,000 payments were answered. With hedges all were, since a hedge reaches a healthy node. The real run was not repeated.

**The cure.** For 3 s after such a refusal a node counts as silent, whatever its probes say, so it is still a last resort. From the eighth try on, such a refusal is also followed by a pause that doubles. The default 20 tries then last at least 18 s.

The TypeScript client has no probes and no count of tries. It avoids such a node for 10 s, and pauses once it has tried every node.

Tests: `TestValidatorsThatHaveJustWokenDoNotUseUpTheTries`, `TestTheTriesOutlastATimeInWhichAllAreCatchingUp`.
