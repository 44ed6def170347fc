# Large claims starved behind small ones

## Problem

On a saturated gateway, claims of 140 kB and more waited for 3 s. The client then took the gateway for failed, and sent most members to the replicas.

A claim whose proofs and members exceed 256 KiB is a *large task*. Half of the processors run those, each to its end, and each also takes a bulk worker for one slice of 2 ms at a time.
Large claims are 3% of the claims, and 62% of the verification in a gateway's profile on separate machines.

## Options

One gateway on one core, five replicas and the generator on five others, 1,024 closed-loop borrowers, 12 s of the standard mix with prebuilt proofs. The machine was busy, so the rates (2,100 to 4,100 a second) say little.
The *gateway's share* is the bytes that it read, over the 34 kB that a claim uploads. Each value is one run.

| Design | `GOMAXPROCS` | Seal p99, s | Slowest seal, s | Gateway's share, % |
|---|---|---|---|---|
| Before | 3 | 0.52, 0.52, 0.66 | 3.5, 3.3, 3.8 | 31, 31, 32 |
| | 8 | 2.07, 0.52 | 3.5, 3.4 | 37, 32 |
| A large task's slices precede its own host's small tasks | 3 | 2.27, 1.95, 1.91 | 3.2, 3.3, 3.4 | 47, 43, 41 |
| | 8 | 2.51 | 3.4 | 97 |
| Also all but one of the bulk workers, and `OVERLOADED` after 1.5 s in the queue | 3 | 5.35, 5.85 | 6.5, 7.0 | 263, 278 |
| | 8 | 0.64, 0.94 | 0.9, 1.4 | 102, 100 |
| **Also every bulk worker** | 3 | 0.95, 0.76 | 1.2, 1.1 | 99, 100 |
| | 8 | 0.83 | 1.3 | 100 |

The first rows have a lower p99 and a higher rate because five more cores verified the claims that bypassed the gateway.

Small claims still get a worker: a large task releases its own before it queues again, so a waiting small one takes it. Hosts take turns as before, so large claims displace no other host.

## Wrong guesses

- I first blamed only the round robin, in which the running large task stood for its whole queue but had one connection's turn. A unit test confirmed that, and real processes still waited 3 s.
  A closed loop moves its whole backlog into any queue whose share of the workers is below its share of the work.
- A timeout by itself makes that worse. Each refusal wastes an upload of up to 2 MB, which is the 270% above.
