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
- **A node that is fetching old heights cannot say that a reference is unused,** and said so, while it refused a used one as another's. Before it refuses, it now asks itself the same of a reference that nobody has used, and gives that error if there is one.

## Proofs that confirm a guess

**The problem.** A leaf is `H(0 H(key) H(value))`, and a proof holds the hashes beside its path. A member can grind absent keys until one lies beside a rival's record, and then test guesses at that record offline. It also sees in which heights the record changes.
The proof of a row has the hashes of up to seven other rows.

**What failed.** We first replaced the two neighbours in a proof of absence by their hashes. That hides them from a reader, and not from a guesser.

| Option | Why not |
|---|---|
| A salt from a secret of the network | Every node that replays needs it, and no member may, so it can be neither in the genesis nor in the charter. It changes every root. |
| A salt in each record, chained from the IDs of the transactions that wrote it | It needs no secret. But it adds 8 to 16 bytes to each record and work to each write, and covers only applications on the kit, and only new networks. A member still sees whether a rival's key exists, and when its record changes. |
| The client asks a third of the power, as for a named query | It takes 34 calls from the client among 100 validators, and a credential at each. A customer of a bank's follower, and the web page, would be left with one node's word. |
| A zero-knowledge proof of the path | Some 50 runs of SHA-256 in a circuit, for each read. |
| **The member's node shows the proof to a third of the power, and passes on their signatures** | Chosen. The member gets no hash but the root. It covers rows, applications in any language and old networks, changes no root, and costs a write nothing. |

None of the others was built, so their costs are estimates.

A validator signs "under this root, this key has this value" once it has checked the proof. That needs neither the state nor the height, so it answers at once even while it catches up, and for heights that only an archive keeps.
The proofs that it is sent are the blinded ones, which are small whatever the records' sizes. It must insist on 32 bytes for each hash. Otherwise the same leaf can be cut into a key of 31 bytes and a value of 33, which sorts below the true key and proves it absent.

The node asks those who last answered soonest, and as much power again whenever they are late. In fake time, with 100 validators in four regions 80 ms apart, a read takes one round trip and 33 calls once the node knows its peers, even with 33 of them silent or lying. The first reads take at most five.
A follower reaches few nodes, so it has a validator gather for it. Peers together may take a sixteenth of a validator's cores, in fair shares.

**What it costs.** The node keys of a third can forge such a read, where a proof takes a quorum's consensus keys. They could already forge a lapse. The root itself still confirms a guess at an application's whole state.
