# Why `internal/consensus` has not shrunk

**The goal** was fewer lines, outside the tests, than the 11,617 of `ee4f8228`. It had 12,580 with three heights in flight, and has about 12,750. **The goal is missed.**

[Grants](grants.md) deleted the quiet heights and the alarm for two polkas, and added about as much. The paced wait between rounds has gone, since a proposer waits for its slot by itself. No function is unused. These rules looked needless, and are not:

| Rule | Lines, roughly | Why it stays |
|---|---|---|
| Fresh blocks | 140 | A fence with the key's own mark looks like proof that a block is new. But there are only 122 marks, so a liar can show a wiped key an old fence with the same one. Without either, a faulty third that votes and never vouches keeps a wiped validator out for good. |
| Stints | 450 | They guard a recovered key until it has its fence, and are all that guards a key with over two thirds. |
| The 15 s for witnesses, the early greeting and the witnesses' file | 250 | They permit nothing, and no model needs them. But they are what notices a rollback of over half of the power, and the early greeting spares the 15 s if a peer stops during a start. |
| The step before a height's first round | 25 | It keeps a validator that has just started from passing its turn. |
| The check of a header's time | 15 | Format 2 needs it. |

All of them together would not reach the goal. It would take a recovery with one mechanism in place of memos, stints, fences and witnesses, and we found none that keeps their promises.
