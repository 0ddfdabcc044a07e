# How the kit changes its own results

Two [bugs of the agenda](../bugs/kit/due-work-stops.md) could be mended only by changing what the kit makes of a leg. A program that is merely rebuilt must still replay its history, and agree with copies that were not rebuilt.

| Option | Verdict |
|---|---|
| Go by the charter's format | Rebuilt and old programs would disagree under it, and the charter cannot tell them apart. |
| The kit adds one to `App.Rules` | The author's own next number would then be in force already, and change results without a vote. |
| The kit takes the high digits of the rules | Rules only rise, so `application NAME rules 2` would be rejected ever after. |
| A second number in the charter | Sound, and needs no author. It changes the charter, the protocol and the adoption. Not built. |
| **`App.KitRules`: the author names the first rules that have the kit's later behaviour** | Chosen. It uses the vote, the checks and the statuses that exist. |

A genesis of format 3 needs no such word. Every earlier kit refuses to read it, so no copy there has ever had the first behaviour, and the kit takes 1 whatever the program says.
It must not heed a higher number, which a later release may get for some older network.

For an old network's next rules, the schema's hash in the charter was considered as the sign. It fails: a later release may describe the same rules otherwise, and would then replay them with the first behaviour. The second number is the fix that is left.

On an old network, the weakness is that zero must mean never. The guides and examples set it, and so do the twelve built-in applications, at rules 2.
A new network adopts those. On an old one `status` prints the motion.

The charter has each schema's hash, so a table that comes with new rules is listed by `DeclaredSince`, and the old rules keep their schema.
`TestRules1KeepTheResultsOfVersion2` holds the twelve to the roots, reasons and schemas that were recorded before.
