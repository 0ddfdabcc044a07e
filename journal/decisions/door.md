# The door: one pace for each lane, and turns in front of it

**This design is not in the product.** It did not pass `rush.json`, and on one core it settled less under overload than no door does. [door.patch](door.patch) has it, against c404755e.

## The problem

A lane is first in, first out, and its credit was two seconds of a configured `capacity`. A flood on the exchange filled it, and everyone waited 3.8 to 5.5 s. On machines slower than the configuration the queue was longer still.
[Rations](rations.md) passed `rush.json` by guessing shares from all lanes' past traffic, and fell to one faulty validator.

## The design

The patch's change to `docs/design/scheduling.md` has the rules. Each validator paces its own lane, by what cuts take of it and by how long its batches wait. What exceeds the pace waits in front of the lane, by application and by payer.
Other lanes can only start a limit. They have no say in who is refused, and cannot bring the rate below what this lane usually carries, unless waits of 2 s go on.

| Option | Why it lost |
|---|---|
| A window of what is in flight, as in TCP | On paper. A stall fills it, so every failed round would refuse honest traffic. |
| Refusing on delay alone, with nothing held back | On paper. The signal is half a second old, by when 50,000 of a flood are in the lanes. |
| A limit that is always on | On paper. When a region fails, the other validators' clients double while waits are long. That looks like a flood at each door, though not in all lanes together. |
| One target for all surges | A busy day would be held to the delay that bystanders of a flood are promised. |

## What failed in the model

`door_test.go` has four doors in front of a chain whose heights take the time of their cuts.

- **One gain of 0.7 swung for ever,** between waits of 0.45 and 1.4 s. It is now used only until the first long wait.
- **The wait of ordered batches comes too late.** Also dividing what is unordered by the rate took the p99 of a threefold overload from 3.0 s to 2.1. A smaller first burst and a shorter line brought it under 2.
- **Self-clocked fair queueing among payers** let ever new keys pass a busy payer without end. A turn is now a time, and no more than 350 ms away.
- **Refusing everyone at twice a line's length** refused light payers whenever the rate dipped.

- **A fault during a limit was taken for overload.** In `TestBadDay` the start of the load began a limit, the usual rate was still zero, and `paused` had a p99 of 8.8 s. So a node first learns what is usual, and takes no rate for the cause of a wait that its cores should carry.
  The model's cores now follow its capacity. Machines under half as quick as their cores suggest are slowed only once waits of 2 s go on.

## Real runs

Four validators, the shipped client, 200,000 accounts, and phases of 9 to 16 s on a quiet machine of 32 cores. Each is one run.

| `rush.json` on 4 cores: p99 in ms | Limit | First version | Second |
|---|---|---|---|
| `few`: bystanders; the exchange's users | 800; 1,000 | 775; 795 | 2,230; 1,185 |
| `crowd`: bystanders | 800 | **1,560** | **3,440** |
| `fat`: bystanders; the exchange's users | 800; 1,000 | 695; 860 | 790; 1,080 |
| Settled a second in `few` and `crowd`, of which 22,500 are the bystanders' | | 58,500, 61,900 | 45,100, 57,100 |

| Overload | No door | First version | Second |
|---|---|---|---|
| Two cores, one try, a twentieth forged: offered and settled a second, and the worst entry's p99 of what was admitted | | 126,000, 35,800, 6.5 s | 108,000, 37,800, 3.4 s |
| One core, 60,000 a second with retries: settled a second, a height, and attempts a request | 25,100, 800 ms, 3.0 | **15,900**, 400 ms, 5.9 | |

The second version refused before a transaction was watched or looked up, and counted the wait in front of the door. It also ran on a machine that had just started, with clients that left `busy` validators.
Which of those hurt `rush.json` is not known. Since then `busy` is off during a surge, the wait in front of the door counts only when all applications surge, bundles make no flood, and low rates are never limited. **That version was not run on a quiet machine.**

With the second version the first phases of `peak.json` passed at 100,000 a second on 6 cores, with a p99 of 520 ms. `pool.json` had 1.1% refused, and `surge.json`'s payments 805 ms in `frenzy`. Neither was run without the door.

So **`rush.json` does not pass, and neither does overload.** In `crowd` tens of thousands of submissions had no reply in time. They wait in their stream's inbox, which is first in, first out, behind the checks of a flood of which a tenth is forged.
With retries each refusal comes back every 3 s, and a door that keeps heights short settles less than a full queue did. The next steps are to answer a stream's applications apart, and to have the client back off.

## What is not built

Ordering does not hold a lane to the shares. A faulty validator can still flood through its own lane, which costs the others its signatures and makes cuts larger. A payer is a sender's key, so more keys do buy more turns within one application.
