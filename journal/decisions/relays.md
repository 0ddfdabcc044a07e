# Followers that feed each other

**The problem.** Every follower was fed by validators, and listed in their configuration. One costs 6 MB/s at 30,000 transactions a second, so 16 filled a validator's rate, and each member bank wants its own.

## The design

- A **pass** is a validator's signature over a follower's key, its address and its member. It travels in the follower's TLS certificate, so a stranger still fails the handshake. A referral is a pass, so a follower dials only addresses that a validator has signed.
- A source **stands in a validator's slot** of the follower's mesh. The engine, catch-up and the lanes then ask it with no change, since they check every answer against a certificate. Three things gave a slot its validator's weight, and are redirected: blame, the digests of ABCI chunks, and standing.
- Standing comes from **stamps**. Each node hashes together the nonces that have reached it, at most once in 300 ms, and a validator has the others sign that hash with their newest heights. The follower's lease takes each signature as an answer to its own question, so its rule is the same as a validator's.
- Each offer lists the followers above its node, which keeps out cycles with no notion of depth.
- A source that only lags is left once a better one is found. Leaving it at once would dissolve the whole tree whenever all followers are short of CPU together.

## Options

| Option | Why it lost |
|---|---|
| Followers show their member's token to their source | The source is another member's, and could use it. |
| A second kind of peer in the engine and catch-up | Every choice of a peer would have needed a second case. |
| A certificate's time and the follower's clock | A slow clock lets a source pass an old state off as the newest. |
| Validators sign the time, unasked | That needs the follower's clock too. |
| Each nonce goes up alone | A validator's signatures would grow with the followers. |

## Measurements

`go test ./e2e/followers -run MoveOn -v -followers 60`: four validators with eight seats, on a busy machine, at some tens of transactions a second, in blocks of 200 ms.
Followers were no height behind at the median, and one at the 99th percentile. The fifth that fed the most was killed, and one more was paused. The rest were within five heights after 7.3 s, while a dead follower's seat was kept for 4 s. Once a seat ended with its link, that took 1.2 s. Each is one run.

`trial run workloads/followers.json --shorten 10`, once, on 32 cores that other work overloaded: 60 followers at 500 transactions a second served 25,000 verified keys a second, all equal to the model's.
The generator was late in three phases, so the run does not count. With a fifth killed, none of the rest was out of a second of the tip for over 0.5 s, and among nine liars none was at all. The killed were back in 6 s.
A follower with twelve applications took 0.2 cores, and its 13 processes 990 MiB, which counts shared pages in each.

## What a follower costs

At 500 transactions a second, `perf` put half of a follower's CPU in the kernel. Its threads woke 4,600 times a second, and Go's monitor thread alone took 17%, in sleeps of 20 µs.
Four followers of one run, on a busy machine, differed only in this:

| | Cores | Wake-ups a second |
|---|---|---|
| Four threads (32 were no worse) | 0.162 | 4,100 |
| One thread, which is its share of the machine in `trial` | 0.137 | 3,000 |
| Four threads, and 2 ms of slack in the kernel's timers, which takes a build without cgo | 0.141 | 2,600 |
| Both | 0.121 | 1,900 |

What stays is some 30 calls to applications and eight syncs at each height. The 990 MiB were wrong: they counted the program's 64 MB thirteen times. It takes 280 to 510.

`trial run workloads/followers.json` then **passed** whole, in one run on a quiet machine of 32 cores (yardstick 82). A follower took 0.18 cores there. With a fifth killed, none of the rest was behind for over 0.8 s,
and the killed were back in 6 s. The validators' p99 was 468 to 955 ms. Before these changes, on a busy machine, the return of the killed had twice stalled the validators for 4 to 8 s.

The form for many machines ran on one busy machine, with 12 followers at 10,000 transactions a second in blocks of 200 ms, each serving the 580 keys a second that it would among 900.
A follower took 0.34 to 0.45 cores and 1.1 GiB, and up to 0.85 and 1.7 while it caught up. That run **failed**: one sample in 81 was late after the kill.
The killed were also slow to return. We guessed that a leap from only two sources loses to [a replay](relays-replay.patch), and took that back after the last two runs:

| After 15 s away, one run each | Threads | Yardstick | Behind for, s | Verdict |
|---|---|---|---|---|
| A leap, as shipped | 1 | busy | 11.5 | failed |
| `--no-snapshots` | 1 | 78 | 8.5 | passed, without liars |
| The node replays, and its applications leap | 1 | 77 | 14.5 | not run |
| All replay | 2 | 37 | 2 | passed |
| A leap, as shipped | 2 | 35 | 1.5 | passed, without liars; 0.19 cores a follower |

Among 100 validators, each would have made 330 calls a second for stamps, and answered as many. So its stamps are now up to 750 ms apart. That gain is computed. Twelve followers stayed current at that pace.

## What is left

- None of this was measured at 30,000 transactions a second, nor with 1,000 nodes.
- A pass cannot be revoked, and a follower does not renew it by itself.
- Followers of chosen applications only are not built. They could run those, and fetch the others' results as a node does for an application that is down.
