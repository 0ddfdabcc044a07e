# An attack on signers, the charter and the index

The attacker was a model that wrote none of this. It read the rules of ordering, both clients, the command and the index at c404755e, and then used two networks on one machine:
`dev`, and four validators made by `init` and `genesis`. Each mend has a test that was seen to fail without it.

## What broke

| Attack | What it gained | Mend |
|---|---|---|
| The operators pass the motion `lock @key`. | A motion acts for the zero address, which then had keys. Their holder was the arbiter of every escrow without one, and owned all that was paid to that address. The council is meant to move no asset. | `lock` rejects that actor. |
| Retired keys certify a height of their own time, with a receipt for a payment of today. | Both clients believed it, though they knew of the retirement. `applied` ships goods, and `refused` pays twice. | A receipt's height must be within a window of its ID's expiry. |
| A validator replaces its keys in place while one of four is down. | The chain halted, and `amend` had called it safe. The memo named the old key, so the node took its own reopening for a reboot. With one of five down it cost 16 s. | The memo passes to the new key, as the record does. |
| One key of an account's several sends old seals with times, again and again. | Each `duplicate` was paid from the account's credit, if that key was the account's first. | Such a sender pays for its account only if the seals cover the sender. |
| An operator that is being replaced votes during the notice. | The vote stood for the slot for a week, so half of the power passed a grant. | It cannot vote once its replacement has passed. |
| A feed lies inside a text of a prepared call. | `sign` showed the later values by the length of its placeholder, and they would run by the length of what was fed. | `sign` and `send` refuse such a file. |
| `account lock @carol`, after Carol has replaced her keys. | The account went to her old key. | The command refuses. |
| A home holds a policy's key whose own account has new keys. | The command chose it as the sender, and was always `unauthorized`. | It chooses another. |
| A node shows the TypeScript client a `too_large`, `singles_only` or `unknown_application` as a reference's fate. | A rejection tells the payer to take a new number, though a later copy may have applied. | Its list of codes is now the node's. |
| The TypeScript client asks for a fate without a sync. | It weighed lapses by an old roster. | The node first proves its height. |
| An address in a call decodes only once a feed is in. | The TypeScript client took the true page for a forgery, at every node. | It applies feeds. |

## Left open

- Prices bind neither node legs nor what ordering rejects. That is a [known issue](../../docs/known-issues.md#room-runs-out). To charge the sender of an `unauthorized` transaction would let a replaced key spend credit, so the public quota would have to pay.
- Retired keys can forge the receipt of a transaction that expires within a window of their last height.
- The TypeScript client keeps no links between runs.
- `amend` puts no `grant` into words, since that changes no charter. It shows only the call.
- Read, and not tried: two `rotate` legs in one transaction can leave the consensus key as it was and change only the node key. A client then goes on counting that one slot's old key for lapses.

## What held

| Tried | How | Result |
|---|---|---|
| One sealed file from six senders at once; three seals for 2 of 3; one seal twice | Run | One applied and five `duplicate`; the missing seal is named. |
| The references 2^64−1 and 2^64−2; one in a suspended application; one whose second leg is rejected | Run | Once each. Only the suspended one is free again. |
| The ledger issues a bond, or pays out more of one than it holds; a fed value of the wrong type | Run | `denied`, `funds`, `malformed` |
| Seals for another party, network or sender; paths across kinds of message; policies with keys of small order; ranges of references; overflow of prices and quotas | Read | Nothing found |
| Outputs hidden or swapped; links skipped, repeated or reordered; a cursor from the future | Read, with the clients' own tests of forgeries | Nothing found |
| A vote for a past motion; an amendment during a notice; `rotate` by the node key; a second change in a day; a vote by a removed operator; power for a node that is not up; rules that no program has | Run | Each is refused with its reason. |
| The handbook: add a validator, replace stolen keys while the thief's node runs on, rotate in place, install an application, upgrade it with one node left behind, suspend it, remove a validator | Run | Every step works as written. The thief's node is cut off at the change, and serves no newest state. |
| A validator that is away over four charters; one whose `data/` is deleted after seven; a client that has only the genesis and the added validator's address | Run | All reach the tip. |
| A payment with a reference every half second through all that | Run | 435 sent, and 435 in the payee's statement. Two took over 1.5 s: 1.8 s as the stolen keys went, and the 16 s above. |
| 15 memos that are formulas, SQL, escapes or not UTF-8; amounts above 2^63; deposits of part of a purse, and of a bond | Run, on SQLite | Text stays text, and statements reconcile. |
| 22 respellings each of a prepared file and a `.policy`, and 64 of the opening balances | Run | None is misread. Each refusal names the cause. Balances with lone carriage returns, or a title above the header, are refused. |

Amendments have no file but the prepared one. Not tried: PostgreSQL, ABCI applications, remote signers, and any of this under load.
