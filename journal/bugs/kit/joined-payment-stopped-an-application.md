# A joined payment stopped an application that asked for contexts

Found by a model-run test, before any release. The kit took joined legs only without `App.Context`. But the charter remembers what the first release reported. So after an upgrade that set `Context`, anybody's keyed payment of two legs was queued as a single that no validator's program would take, and `joins off` came too late for it.

**Fix.** The kit always takes joined legs, and makes their context from the item. The command does not vote for `joins on` unless a quorum's programs have the ability. A program without the kit can still drop it, of which only the status warns.

Tests: `TestJoinedLegsHaveTheContextOfTheirBundle`, `TestLegsAreJoinedOnlyOnceTheProgramsTakeThem`.
