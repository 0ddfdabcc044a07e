# A member reads only its own business

**The problem.** A trial as a new consortium found that any member's token read a rival's balance, and both legs of its trades. It ranked that first among the reasons not to sign.

## Where the check lies

| Option | Why not |
|---|---|
| In each handler | A new method would be open until somebody remembered it. |
| A second, smaller service for members | Every client would need two code paths. |
| **One table of rules, applied by an interceptor and by one handler in front of the paths** | Chosen. A method or path without a rule is refused to a member with a scope, and a test fails. |

Submitting needs no check, since whoever holds a transaction's bytes knows more than its receipt tells. So a stream gains one look at its context for each group of up to 4,096 transactions, and nothing for each transaction.

## Whose a record is

The node cannot know what a key means, but a schema says where the addresses are. A record is a member's if its key or its value names one of its accounts.
Keys without addresses are private unless listed as shared. The opposite default would have shown the queues of escrow and invoices, which hold their creators' addresses, and every slot of an EVM.

We wanted a mark for shared tables in the schema. The charter holds each schema's hash, so that would have needed new rules in all twelve applications, and a vote before a running network could use scopes. The list is in the node's configuration instead, beside the members.

## Leaks that were not in the first list

- **Admission refuses before it checks signatures,** to keep floods cheap. A forgery in a rival's name, with a chosen price, would have found the rival's credit by bisection. For a member with a scope, the signature of a refused transaction is now checked first, unless the sender is its own.
- **A dry run checks no signature,** so it finds a balance by bisection too. Its writes also held the payee's new balance.
- **Refusing a record only if it exists** tells which deals a rival has. Absent keys get the same refusal.
- **A refusal's time can tell what its words do not.** A tester asked for a rival's reference with `wait`, and was refused at once only if that had been used. Such a call no longer waits, and every refusal that depends on a reply comes 25 ms after its request.
- **A receipt that is withheld must not be called unknown,** or a client could take the transaction for lapsed and pay again. It has a state of its own. An error for the whole call would have failed the other IDs of a batch.

## Blinded proofs

An ICS-23 proof of absence shows two neighbours whole. A leaf is `H(0 H(key) H(value))`, so the API replaces each by its hash, and the result is again ICS-23 under a spec without prehashing. No application changes.
The verifier must insist on 32 bytes each. Otherwise the same leaf can be cut into a key of 31 bytes and a value of 33, which sorts below the true key and proves it absent. A test has that forgery.

One leaf would do in a Patricia trie, but the protocol promises only ICS-23, so applications in other languages need not have that shape.

**What remains.** No hash proof over unsalted leaves hides a record from someone who can guess it, and a member can grind absent keys until one lies beside a rival's. Mending that takes a salt in each record, which changes every root,
or taking absence on the word of a third of the power, which gives up the proof.
