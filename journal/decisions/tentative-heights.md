# The executor works on several undecided heights

**The problem.** On 100 machines, 142 ms of a typical receipt's 330 passed before its build began, because a height could not start until the one below was nearly decided.
Consensus can overlap heights only if the executor builds and verifies on blocks that may yet lose. It could build on one such block, and verify on none.

## The design

Each tentative height carries the list of its ancestors, with their plans. The executor keeps up to eight such heights, and works on those with at most four unapplied ancestors.
That is three in flight, and one or two that are decided and on their way through `apply`.

- **The node's own state** changes only for decided heights. `State.After` lays one height over it without copying the large tables, and now stacks: the IDs, the idempotency keys and the payers' accounts each keep a short list of layers.
  Rows, charges, waiting bundles and the head's parts were immutable values already.
- **An application's copy** already had a tree of versions. A base now names the tasks of all its ancestors, so the copy chains them from whichever height it has reached.
- **A decision** filters the list by one comparison for each height. Nothing is undone. An application forgets the orphans' versions at its next commit.
- **A height opens as soon as the node's own part of its parent checks out,** before any application has confirmed that parent. So the ledger starts on the next height while the exchange finishes this one.
  `Verify` still returns true only once the parent is accepted or decided. A wrong root of an application that is idle above would otherwise show in no later check.
- **A proposal's data is fetched at once,** even before its parent has come. In a prototype, fetching for one height after another had raised the p99 under withholding from under 500 ms to 1,135.

## Options

| Option | Why not |
|---|---|
| One chain, which the engine cuts back when it changes its mind | The engine does not ask again about a block that it has accepted. After X, Y and X again, the chain would stand on Y. A tree needs no word from the engine. |
| Name the parent in a notice | It changes the wire for the rare case of two rivals with one time, in which a wrong guess only wastes work. |
| An application that cannot undo work runs nothing while any ancestor is undecided, as before | With heights always in flight it could confirm nothing by its own copy. But its segments form one sequence, whichever blocks settle them. So it runs each as soon as the height that ordered it is decided, on any base. |
| Start the next build's segments during this one's bundles | A segment's time is that of the header below, and the node's root covers the whole manifest below. Both exist only when this build has ended. |

## What it cost elsewhere

- The book of charters has only what decided heights have announced, and the first charter starts two heights after its announcement. A height waits if an undecided ancestor has announced its charter.
- The lanes promised to keep data for a proposal four heights above the last ordered one. That is now six. They also keep ten transcripts of a proposer, where four would have been pushed out before their heights were applied.
- A proposer's allowance of bytes was reset at each decision. It now keeps what was named for the heights that are still undecided.
- The kit merged the layers of all undecided heights before each draft. We did not foresee that, and found it in a profile: see [the cost of a height](cost-of-a-height.md).
- A validator that has jumped must sync the certificates that it skipped before it accepts a block. The feed did so when it handed over the newest height, which every verification used to wait for.
  One on tentative heights does not, and seed 5412 of the simulation voted with a skipped certificate unsynced. The engine now names the highest that it lacks, and `Verify` waits until history has synced that.

## Tests

`TestRandomForksEndAsASerialRunOfTheDecidedBlocks` grows a random tree with bundles and repeated transactions, and decides a random line of it. Every outcome and root must be that of a serial oracle,
on validators that built the tree, on one that verifies whole lines at once and from the top, and on one that verifies nothing. `TestOrderingSeesThroughEveryUndecidedHeight` does the same for keys, references, charges and rows under format 4.

Nine bugs were planted by hand, one at a time: IDs, payers or keys seen only through the last ancestor, only its tasks run, its batches cut again, orphans kept, no wait for the parent, an undecided segment run, and none run on an undecided base.
The tests caught eight. The last still made progress, by the reports of others, so its test now has a validator that hears none.

The simulation's plant of an early build kept on another megablock escaped 2,000 seeds when it was first aimed at this design. The height that it kept still named the rival as its parent,
so `awaitRound` refused every round on it: the node stalled, and broke no promise. The plant now gives the height the decided block's name too, and leaves it the rival's roots and orderings.
It is hunted among the forgers' seeds, where 20 of 586 caught it by a vote for a wrong root.
