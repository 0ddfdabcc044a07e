# The black-box audit after be37683

Each run was `ACCEPT=P9,P25 audit/run bin/megablock`, on a machine that ran other tests meanwhile, with a load of two to twelve times its cores. The first two and the last did not try P54, since the surge had nothing refused.

| Commit | Last line |
|---|---|
| 01519dd0 | `PASS broken=P9,P25 kept=71/74 accepted=P9,P25 faults=117 skipped=0 unstaged=0 violations=3 lies_caught=97/97 seconds=711` |
| 420e1caf | `FAIL broken=P9,P14,P16,P25,P43,P45,P66 kept=66/74 accepted=P9,P25 faults=117 skipped=0 unstaged=0 violations=5 lies_caught=97/97 seconds=824` |
| c404755e | `FAIL broken=P9,P11,P25,P26,P49,P60 kept=68/74 accepted=P9,P25 incomplete=returns faults=117 skipped=0 unstaged=1 violations=864 lies_caught=97/97 seconds=943` |
| fb414500, with the new rules below | `FAIL broken=P9,P25,P70,P71 kept=70/74 accepted=P9,P25 faults=119 skipped=0 unstaged=0 violations=4 lies_caught=100/100 seconds=1060` |
| abfa9df6 | `FAIL broken=P9,P25,P49 kept=70/74 accepted=P9,P25 faults=119 skipped=0 unstaged=0 violations=3 lies_caught=100/100 seconds=926` |

Two runs between the first two were stopped early: one shared its ports with another audit, which can no longer happen, and one was overtaken by a change of the seeds.

## On 420e1caf

- **P14, P16 and P45, in "unequal: wipe a third".** A wiped validator stayed in `restoring` until it was restarted, and charged all six honest peers with forgery:
  "height 2 did not announce the link's charter". By reading, `catchup/links.go` asks for the book's next link and verifies the reply against the live book, which may have gained that link meanwhile.
  The product was at fault, and e5e55a8e mends it.
- **P43 and P66, in "unequal: one validator twice".** Both copies voted on and off for 25 s and logged that the key runs twice, but no status showed an equivocation.
  **The audit was at fault.** The fault was staged 16 times more, with a program that logged every statement of that key which a node signed or heard. Each copy abstains once it hears of the other,
  so both signed at only 1 to 7 positions of a run, and they mostly differed only if the key drew a term just then. In 15 runs they differed, and at least five of the six others reported it.
  In one they signed the same at all six, and the audit failed just as it had. The first failure's records have no signatures, so that it was such a run is an inference.

  A twin must now be reported, or say itself that its key runs twice. That alone would be laxer, so the new rule `conflict` leaves nothing to chance: each of nine nodes is sent both halves of
  another conflict, on two connections, and must report just that one. One half is forged, and must not be reported.

## On c404755e

All four promises that broke were the audit's fault.

- **P26, P49 and P60: 860 reads of the last 60 heights were pruned on nodes that had "taken no snapshot".** They had leapt or imported, which a node now does when a replay would take over a second, and not twenty.
  The promise excepts what lies below a leap. The rule `reach` now excepts it for each copy that was so far behind, by the audit's own count of heights and bytes. Judged again, no read is left.
  Users do lose something: a validator that was away for about a minute has no proven reads of those heights, where it used to replay them.
  A first rule looked only at the applications' heights. It blamed three reads on a node whose history was old and whose applications were not: those leap with it.
- **"Kills during a replay" could not be staged,** since nothing was replayed. It and its sibling now set `snapshots = false`, and "kills during a leap" is new.
- **P11: 28 transactions had neither a receipt nor a lapse.** None had been admitted or had expired, and none was sent again at the end. After two long stalls about 3,000 were open,
  and at a height and a half a second the audit's 15 s ran out before it came to these. Each now has 15 s from when it is first sent again.

## On fb414500

- **P70 and P71: "no validator stopped" at the halt height.** The machine was starved: two networks at once made under one height a second for minutes, and a clean stop took 6 s.
  The audit gave a start of all nodes, 20 heights and the halt 20 s together, and the first two took 16. When it killed the nodes, two had saved the height and were about to exit. None had run beyond it.
  No document promises a time, so the audit was at fault. The halt now has 15 s from when the height is reached, where an idle machine used to leave it about 16.
  The start and the 20 heights have the 60 s of any recovery, which is more than before.

## On abfa9df6

- **P49: one read was pruned at the very height of a leap.** In "equal: old data on over a third", validator2 jumped to 1021, and its copy of `voting` leapt there. 0.4 s later, at 1023 and ready,
  it called a read of 1021 pruned and named 1022. Six seconds later, during its backfill, it answered a read of 1021 in another application.
  By reading, `Server.query` refuses a named height that history does not hold whole, and after a jump that includes the jump's own height until the backfill brings its results.

  It is a refusal and no wrong answer. But the promise excepts only what lies *below* a leap, and a client that is answered at the newest height may ask for that height again. So **the product misses its promise by one height.**
  The rule is unchanged, and the audit was not run again. Until the product or the promise changes, a run fails whenever a read falls on that height in that moment, as this one alone did in three runs with leaps.

## d4fbce41

P49 is mended. Two whole runs each ended with `FAIL broken=P9,P25,P78 kept=70/74 accepted=P9,P25`, and each time P78 came from how the run was started.

- The first ran beside `.ci/run`, and the two took the same port, 13404. A node could not start 17 times, and an upgrade test of CI failed too. **Do not run the two in one network namespace.**
- In the second, three paused validators got SIGHUP in the second in which the shell that had started the audit ended.

## With charges and shares

Each run was detached with `setsid`, in a network namespace of its own, beside other tests. No rule was changed, and no run was stopped or left out.

| Commit | Last line |
|---|---|
| 26603133 | `PASS broken=P9,P25 kept=72/74 accepted=P9,P25 faults=119 skipped=0 unstaged=0 violations=2 lies_caught=100/100 seconds=899` |
| c2e09d58 | `PASS broken=P9,P25 kept=71/74 accepted=P9,P25 faults=119 skipped=0 unstaged=0 violations=3 lies_caught=100/100 seconds=933` |

The second did not try P54. The networks now have prices, but **no rule checks a charge, a credit or an application's share of the door.** `trial`'s model follows credit.

`ip netns exec` also makes a mount namespace, which keeps other tests' mounts alive. The second run began during `.ci/run`, and [a test of power loss failed so](../bugs/tests/trial-disk-came-back-dead.md).
`nsenter --net` and `unshare --net` make none.

## The mends of be37683's wrong answers, on real processes

These ran on 26603133, under 50 or 200 payments a second, whose receipts agreed with the balances each time.

| Scene | be37683 | Now |
|---|---|---|
| One of four is dead, and another is killed and started | The chain stood for 15 to 19 s | 0.31 to 0.63 s, in 12 tries |
| One of seven is dead, a second restarts and says that it votes, and a third stops | 4 of 5 tries stalled | None of 10 stood for a second |
| A key runs twice for 60 s, in a program that logs each signature | Most conflicts went unreported | Six runs had 5, 9, 11, 10, 0 and 8 conflicts. Each other validator counted exactly those, and its status showed the offence. |

be37683's first group of known issues named 15 tests. On 0fd2a122 ten pass unmarked, three have [successors](changed-tests.md#gone) that pass, and two stand under "Limits".

## Charges, shares and twelve older promises

A model that wrote none of the product listed the promises anew, as P101 to P115, and added the network `market` and two judges. 94 promises now have a verdict, where 74 had.
`ordering.mjs` was written from charter.md and signers.md, and agreed with every row and verdict at its first run. It runs on all seven networks. Each new rule has planted lies, 35 in all.
A folder that lacks a record, or has one that is cut short, used to end in `PARTIAL` and now fails.

- **P88 was broken as worded, and the code is be37683's.** A dissenter whose new program has `rules_from` above the height that it got wrong leapt over that height and voted again. With the bug still in the program, it dissented anew 20 heights later, and gave no wrong answer.
  [That is meant](../decisions/upgrades.md), since such a program cannot run the height, but no document said so. **The promise was narrowed, and the product is unchanged.** The audit stages both cases.
- **P91 failed by the first staging, which was wrong.** It ran `tx` when no node listened. That exits with 1 at once, says so and sends nothing. The command now starts before the last nodes die.
- **A stranger's flood of small transfers had none refused at ordering,** since the door shut first. The first batch now costs more than the whole quota.

The first whole run was on ad19641a, with P88 as it was worded, which also counted against P31: `FAIL broken=P9,P25,P31,P88 kept=89/94 accepted=P9,P25 faults=133 skipped=0 unstaged=0 violations=119 lies_caught=134/134 seconds=925`.
It modelled 146,929 charges and 24,828 further copies in cuts, and compared 10,244 rows.

### What stays unchecked

| Promises | Why |
|---|---|
| P15, P73, P111 | They need many machines or addresses, or a faulty proposer, and their verdicts are times. |
| P28, P47, P69, P82 | They need a file system that drops writes, fails or fills. |
| P67, P83 | They need a shifted clock, and P67 a stalling disk. |
| P39, P59, P65, P72, P84 | They need another program: a thieving or ABCI application, a false node, or a remote signer. |
| P48 | One cannot choose from outside which disks hold a height. |
| P113 | It needs the earlier release beside this one. |
| P110 | The model knows only the trie of a small state. |
| P109, P112, P114, P115 | They could be checked, and are not built. P112 needs the verifier to follow a changing roster. |

In part: P81 compares no tables. P85 counts dry runs at their stated cost, and not CPU. P86 no longer claims the oldest height, as the documents do not. P90 does not start with another chain's data.

## Two whole runs on an overloaded machine

The load was 150 to 660 on 32 cores. During the first the disk was saturated too, so the second kept its files in memory. Neither found a wrong answer or a loss.

| Commit | Last line |
|---|---|
| 98bac95d | `FAIL broken=P9,P16,P25,P43 kept=90/94 accepted=P9,P25 faults=134 skipped=0 unstaged=0 violations=5 lies_caught=132/135 seconds=1398` |
| 670ee4d3 | `FAIL broken=P9,P14,P25,P30,P45,P71,P78,P104 kept=85/94 accepted=P9,P25 incomplete=returns faults=134 skipped=0 unstaged=1 violations=17 lies_caught=132/134 seconds=1313` |

No rule or limit was changed for these:

- **P104: nine submissions to other applications were refused beside a flood,** as `OVERLOADED` for 50 ms. That is the lane's refusal, and not the door's. The lane's credit knows no applications, so **the product misses this promise on a starved machine.**
- **P16 and P43: no height was wholly decided within 6 s beside a twin.** Heights had taken 1.3 s before the fault, and now took up to 11. The fault alone, with its files in memory, passed six times of six.
- **P14, P30, P45 and P71: a backfill of 3,200 heights outlasted the audit's 45 s.** It advanced steadily, and ended.
- **"Cut off, beside a validator that says that nothing commits" was not staged.** The twin reached no quorum within 20 s, and rightly said so.
- **The lie "a recent height cannot be read" was missed once.** Its rule needs two statuses within 0.6 s, which we think were lacking.

The audit was at fault in these, and is mended:

| Failure | Cause | Now |
|---|---|---|
| P45 and P78: a start ended with "another node is using" | It took a killed node for gone once its first thread had ended. The others, we infer, held the locks for over the 5 s that a start waits. | It awaits the last thread. |
| No answer on waking to plant a lie in | The node had rightly refused them all. | It replaces a refusal too, by an answer 2 heights behind, where that was 30. |
| No status of a restarted dissenter | It did not answer within 3.5 s. | After that window, it waits for one. |
| A skipped megablock was missed | It was a stream's last, which leaves no gap. | It removes one that has a successor. |
| No transaction of another genesis to admit | None of that fault's 414 submissions had drawn one. | It marks an admitted one as such. |

### The mends of be37683's wrong answers, again

These ran on 98bac95d, at the same time as the first run. Receipts and balances agreed each time.

| Scene | Result |
|---|---|
| One of four is dead, and another is killed and started | The chain stood for 0.33 to 0.99 s, in 12 tries. |
| One of seven is dead, a second restarts and says that it votes, and a third stops | None of 50 tries had the stall of 15 s. Two had pauses of 1.1 to 1.3 s. |
| A key runs twice for 60 s | Six runs had 0, 0, 0, 0, 4 and 7 conflicts. Each other validator counted exactly those. A status named the second copy in all six. |

Of the first group's 15 tests, ten pass unmarked, three have successors that pass, and two stand under "Limits". The four bugs that an attack on these mends found (3e48f145) have tests that pass unmarked.
Three small mends have no test of their own: a lapse asked for under another spelling of a node's URL, which worked when tried, and the advice of a moved validator and of an archive after an upgrade.

## The final product

These are all the runs, in order, each beside other tests. The two commits have the same product. None tried P54, which both runs above did.

| Commit | Last line |
|---|---|
| cb252faa | `FAIL broken=P9,P25 kept=91/94 accepted=P9,P25 faults=134 skipped=0 unstaged=0 violations=5 lies_caught=131/135 seconds=840` |
| cb252faa | `PASS broken=P9,P25 kept=91/94 accepted=P9,P25 faults=134 skipped=0 unstaged=0 violations=6 lies_caught=135/135 seconds=933` |
| 7121319e | `PASS broken=P9,P25 kept=91/94 accepted=P9,P25 faults=134 skipped=0 unstaged=0 violations=6 lies_caught=135/135 seconds=835` |
| 7121319e | `PASS broken=P9,P25 kept=91/94 accepted=P9,P25 faults=134 skipped=0 unstaged=0 violations=5 lies_caught=135/135 seconds=832` |

**The audit was at fault in the first.** It missed four lies about health, since its rule left the end of two stalls unjudged. In one, a killed validator had signed the next height and told nobody. In the other, the next height came 146 ms after the stall.
7121319e judges a staged stall to its end, which only widens the rule, as another model confirmed. Judged again, the kept record has all four caught, and no new violation.

## After later changes to the product

The product changed again, so b70e1037 was built without cgo and audited twice in a row, detached and in a network namespace of its own. The audit is that of 7121319e. These are all the runs.

| Commit | Last line |
|---|---|
| b70e1037 | `PASS broken=P9,P25 kept=91/94 accepted=P9,P25 faults=134 skipped=0 unstaged=0 violations=6 lies_caught=135/135 seconds=798` |
| b70e1037 | `PASS broken=P9,P25 kept=91/94 accepted=P9,P25 faults=134 skipped=0 unstaged=0 violations=6 lies_caught=135/135 seconds=810` |

- **22 of the 115 promises have no verdict.** 21 [stay unchecked](#what-stays-unchecked). P54 counts only if the surge has something refused as `BACKLOG`, which has not happened in the last six runs.
- **In the first run the audit closed five streams of `far` after 40 s, while they still owed receipts.** That is a note, which breaks no promise, and earlier runs had it too.
- **"Kept" holds only for the faults that are staged.** The [known issues](../../docs/known-issues.md) have exceptions to P32 (a liar's false alarm), P49 (slow commits), P74 (a removed member's follower) and P104 (starved machines), which the audit's list did not mention then.

## 526a1064, which has the product of b70e1037

It was built and audited in the same way, twice in a row. Other tests ran meanwhile, with a load of about 70 on 32 cores. These are all the runs, and neither tried P54.

| Commit | Last line |
|---|---|
| 526a1064 | `FAIL broken=P9,P25 kept=91/94 accepted=P9,P25 faults=134 skipped=0 unstaged=0 violations=5 lies_caught=134/135 seconds=833` |
| 526a1064 | `PASS broken=P9,P25 kept=91/94 accepted=P9,P25 faults=134 skipped=0 unstaged=0 violations=6 lies_caught=135/135 seconds=776` |

**The audit was at fault in the first: what it planted was no lie.** "A recent height is pruned after a crash" took the fault's last read of any named height. That was of height 1, with the chain at about 78, and P49 reaches only 60 back.
Of that fault's 324 such reads, 17 were too old. With all of them turned into `PRUNED`, the rule caught exactly the other 307.
The lie now takes the last read within 60 heights, and no rule has changed. Judged again, the record of `equal` has all its 64 lies caught, and no new violation. That is no second pass in a row.

The first run also had two notes of streams that were open after 40 s.

### The documents

- **Exceptions.** By reading, the known issues contradict more promises than the four above. [The audit's list](../../audit/PROMISES.md#known-to-be-broken) now names 19 beside P9 and P25.
- **Marked tests.** 32 of the 33 open bugs named tests, 42 in all. Each exists, is marked, and showed its bug in one run. The other was `overlap.json`.
- **The README's** `dev` and seven commands did as it says, on a fresh clone.
- **The handbook** was followed with four validators and an archive, as plain processes: founding, a token, a restored backup, a new disk, a lost memo beside an absent validator, half of the records lost, and a halt height. A second network added a validator and replaced keys.
  Two sentences fell short. `status` prints only 12 digits of the genesis hash. And when two of four had started too early and moved `signer/` aside as told, the launch stood until they ran `recover-signer`. A lone validator also needed `--void-above 0`.
  Not tried by hand: systemd, the packages, TLS, remote signers, full disks and `replay`.

## c0da1efb, after the mend of a fork

[That mend](../bugs/consensus/retiring-key-vouches.md) changed the engine, so the audit of b2f07551 ran twice in a row, detached and in a network namespace of its own. The build was a plain `go build`, with cgo left on.
Other tests ran meanwhile: the load on 32 cores was 45 at first, 25 between the runs, and 136 at the end. These are all the runs, and neither tried P54.

| Commit | Last line |
|---|---|
| c0da1efb | `PASS broken=P9,P25 kept=91/94 accepted=P9,P25 faults=134 skipped=0 unstaged=0 violations=6 lies_caught=135/135 seconds=814` |
| c0da1efb | `PASS broken=P9,P25 kept=91/94 accepted=P9,P25 faults=134 skipped=0 unstaged=0 violations=6 lies_caught=135/135 seconds=803` |

- **The runs do not test the mend.** The audit changes no validator's keys (P112), and it passed three times on the product that had the fork.
  c0da1efb also has that bug's mirror, in which a key vouches before it starts, and the audit passed all the same.
- **Ten streams were open after 40 s,** which is a note. The first run's seven were a follower's. They owed only transactions that never settled, and whose expiry the chain had not reached.
  The second's three owed receipts of height 649, under round trips of 3.2 s. A run that passes keeps no record, so we did not check that this height came later.
- **The documents promised more than the new [limit on old keys](../../docs/known-issues.md#limits) allows.** Three promises on recovery, the security assumptions, the council's guide and the checklist for `recover-signer` now name it.
  The audit's list does so for P17 to P19, P46, P62 to P64 and P112.
- **That limit first spoke only of a node that starts.** By reading, a running node's lease also counts by the newest roster that it knows.
  So an old machine and one liar of four can keep a laggard current while it is cut off from the rest. We did not stage that.

## 739e1727 and 62a3eed2, after two more mends

The first mends [the fork's mirror](../bugs/consensus/next-key-vouches.md), and the second [a stale answer](../bugs/consensus/next-key-counts-itself.md).
Each was built without cgo and audited twice in a row, detached and in a network namespace of its own. No rule changed. These are all the runs, and none tried P54.
`.ci/run` ran beside them, and the second and third overlapped for four minutes. At their starts and ends, the load on 32 cores was 32 to 287.

| Commit | Last line |
|---|---|
| 739e1727 | `PASS broken=P9,P25 kept=91/94 accepted=P9,P25 faults=134 skipped=0 unstaged=0 violations=6 lies_caught=135/135 seconds=893` |
| 739e1727 | `PASS broken=P9,P25 kept=91/94 accepted=P9,P25 faults=134 skipped=0 unstaged=0 violations=6 lies_caught=135/135 seconds=859` |
| 62a3eed2 | `PASS broken=P9,P25 kept=91/94 accepted=P9,P25 faults=134 skipped=0 unstaged=0 violations=6 lies_caught=135/135 seconds=903` |
| 62a3eed2 | `PASS broken=P9,P25 kept=91/94 accepted=P9,P25 faults=134 skipped=0 unstaged=0 violations=7 lies_caught=135/135 seconds=818` |

- **The runs test neither mend.** The audit changes no validator's keys (P112), and it passed on the products that had these bugs.
- **In the last run both stagings of P25 stalled,** where one did in the others. The chain also stood after a second wipe when the first third was *ready*, until the audit ran `recover-signer` 30 s later.
  That staging does not wait for the first third to vote, so we infer that it had yet to sit out its two heights. A run that passes keeps no record to check that in. Wiping each third as soon as the last *votes* passed in all four.
- **2, 5, 0 and 2 streams were open after 40 s,** which is a note. Four were a follower's, and listed only transactions that never settled.
  The second run's five owed receipts of height 654, under round trips of 3.2 s. We did not check that this height came later.
