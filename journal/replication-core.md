# The replication core and the challenge clock

## Problem

Heartbeats and refusals must not wait for a disk, a leader change must not leave clients at a long timeout, and the
simulation must run the production code. The options below were compared on paper unless they have numbers.

## Decisions

**Asynchronous storage writes, and the whole retained log in memory.** With the synchronous `Ready`/`Advance` cycle, one
stalled fsync stops heartbeats. With a log read from disk, `raft.Storage` would block the core. The cost is up to
128 MiB of heap, and a snapshot for a replica that falls further behind.

**Own election timers.** Raft draws its timeout from `crypto/rand`, between one and two election timeouts. The design
suggested `cryptotest.SetGlobalRandom`, but that is process-wide, so seeds could not run in parallel. The core instead
never ticks a follower: it calls `ForgetLeader` at the timeout and campaigns 10 to 60 ms later. It does the same as soon
as the leader's connection closes.

| Leader failure | Median write gap, simulated, 11 runs | Five processes, 5 runs, load average about 100 on 32 cores |
|---|---|---|
| Killed | 35 ms | 54, 56, 79, 91, 123 ms |
| Silent | 425 ms | 449, 458, 459, 468, 522 ms |
| Silent, sites 80 ms apart | 854 ms | not measured here |

**Forwards are bound to a term.** The design was to deduplicate at apply and report an unknown outcome on each leader
change. Binding a forward to a term gives a proof of loss (an entry of a later term was applied first), so the replica
retries by itself and the client sees only a delay.

**One timeout for every failure.** Ticks arrive ten times a second, so the first rule, "nothing applied for 850 ms", covered a lost
quorum, a minority leader and stalled disks alike. That was incomplete: a directed test showed that a follower that
receives but cannot send keeps applying ticks, and its reads waited 5 s. Followers now also need to know that the
leader hears them, and the rule is "nothing committed for 750 ms": see [flow-control.md](flow-control.md).

**The tick is the health probe.**

| Option | Objection |
|---|---|
| Credit from one tick to the last confirmed moment | Loses a round trip in each tick: 80% of the time at 80 ms |
| Treat a report as a lease, and credit up to now | Credits up to one lease without a quorum |
| Separate health messages | They can succeed while fsync or apply is stuck |
| Report on applying a tick; credit one or two ticks later (chosen) | Credit from before a seal would count toward its window |

The last objection is why a tick carries a start delay. With that set to 0, 298 of 300 seeds violate the clock invariant.
A first version also credited the interval in which an outage ended; writing the meter's tests exposed it.
A replica applies before its own fsync, so its report proves the fsync of a majority, which is all that a refutation needs.

## Assumptions checked against the source of raft v3.7.0

| Behavior | Consequence |
|---|---|
| `stepCandidate` counts any pre-vote grant that passes the term check | The core drops grants for another term |
| With asynchronous writes, `MsgVote` leaves before the new term is durable | The core holds it, or a disk at term 0 would not prove an unused replica |
| `handleHeartbeat` panics on a commit index beyond the log | The core returns to recovery instead; only a wrong vouch gets there |
| `reset` keeps `pendingReadIndexMessages` | The core asks for a read index only after a commit in its own term |
| A configuration change while another is pending becomes an empty entry | The leader queues it; a stale one is appended as a normal entry, to answer its origin |
| A configuration takes effect when applied, not when appended | Recovery also covers the previous voters |
| Proposals are dropped during a transfer, which can last a whole election timeout | They stay queued, and only a responsive, nearly current voter is chosen |
| Every heartbeat response can trigger an empty append | Repeats are limited to one in 10 ms |
| Nothing slows appends when `Apply` falls behind | A follower drops appends beyond 96 MiB of committed, unapplied log |
| With asynchronous writes, only locally durable entries are offered for apply | The core applies from its own log, and steps the `MsgStorageApplyResp` itself |
| `NewRawNode` panics if `Applied` exceeds the stored commit index | The log is aligned with the state first |

## A wrong guess

The scenario "leader with a stalled disk" was expected to show no write gap, since followers commit without the leader's
disk. It showed 333 ms. The leader appended only `UnappliedBytes` ahead of its own apply, and the simulation had shrunk
that to 4 KiB. Enlarging the limit in the scenario was the wrong fix; [flow-control.md](flow-control.md) has the right one.

## Forwards, reads and ticks as built

A forward names a term, and the leader appends it in that term or never. When a replica applies an entry of a later
term without having seen its proposal, the proposal is certainly lost, and the replica forwards it again. A client
therefore sees a leader change as a delay, and a command takes effect at most once.

A replica with 16 or more readers a round, or with 10 ms between rounds, saves a round trip. It asks the leader for its
commit index and, at the same time, one voter more than a majority for their terms. A majority must have no higher term than
the leader. Without those answers in 5 ms, it asks as above. No lease or wall clock is involved.

Credit trails real time, so each tick also carries a start delay: the time not yet credited, plus 400 ms. The windows
that the tick starts begin that much later. A claim thus becomes final about 0.7 s after its nominal window, never
before.

Ticks serve as heartbeats. A follower that has acknowledged nothing for 133 ms also gets one every 50 ms.
