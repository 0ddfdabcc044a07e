# Lists, scans, due work and later assets

A bond registry could hold no boolean or list, scan no table, pay 1,301 holders only by hand, and not put a new bond into the purse.

**No new kind of value.** A boolean is text, a negative number is text, and a list is a count and then its elements. Three new kinds would have been tidier, but every released client and every
decoder in another language would then fail on the first such record. The price is that a record cannot be split without its schema.

**Scans are a B+ tree in ordinary keys.** The trie is ordered by hashes. A second, ordered store would need its own versions, undo, snapshots and proofs, and this has all four already.
Pages are never merged. A new key costs about 8,000 on the meter, so a leg adds about 100.

**Due work is a transaction.**

| Option | |
|---|---|
| The kit runs it at the start of a call | Results would depend on how a height is split into calls, which differs between a proposer and a verifier. |
| Ordering adds an item to each height | It changes consensus, keeps every application busy for ever, and has no receipt. |
| Anyone may call `due` | Sound, but nothing runs until somebody does. |
| **The same, and validators take turns to call it** | No rule of consensus changes. It begins up to a turn late. |

An event for each holder does not fit an output, so the example credits holders in its own books, and they collect. A task that always fails blocks those behind it, and costs one rejected leg a turn.
With prices the node keys need quota or credit.

**Later assets are counted one by one.** One count for each issuer and holder would have needed no bound, but a faulty holder could then pay out one bond for another.
The counts are in every height's head, so each issuer has 1,024. The issuer is what precedes the last hyphen, since names of applications may have hyphens.

**Records are converted when they are read.** Rewriting a table at an upgrade needs a scan that plain tables lack, and would stop the application for as long as it takes. A tag in each record would have changed all stored bytes.
`Formerly` therefore refuses two types that one record could fit.
