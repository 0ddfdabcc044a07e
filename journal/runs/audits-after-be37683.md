# The black-box audit after be37683

Each run was `ACCEPT=P9,P25 audit/run bin/megablock`, on a machine whose load was two to four times its cores. Neither tried P54, since the surge had nothing refused.

| Commit | Last line |
|---|---|
| 01519dd0 | `PASS broken=P9,P25 kept=71/74 accepted=P9,P25 faults=117 skipped=0 unstaged=0 violations=3 lies_caught=97/97 seconds=711` |
| 420e1caf | `FAIL broken=P9,P14,P16,P25,P43,P45,P66 kept=66/74 accepted=P9,P25 faults=117 skipped=0 unstaged=0 violations=5 lies_caught=97/97 seconds=824` |

Two runs between them were stopped early: one shared its ports with another audit, which can no longer happen, and one was overtaken by a change of the seeds.

- **P14, P16 and P45, in "unequal: wipe a third".** A wiped validator stayed in `restoring` until it was restarted, and charged all six honest peers with forgery:
  "height 2 did not announce the link's charter". By reading, `catchup/links.go` asks for the book's next link and verifies the reply against the live book, which may have gained that link meanwhile.
- **P43 and P66, in "unequal: one validator twice".** Both copies voted on and off for 25 s and logged that the key runs twice, but no status showed an equivocation.
  It is not known whether any node received both halves of a conflict. In three runs of four validators with signatures logged, all 17 conflicts were reported by all three others. The rule is unchanged.
