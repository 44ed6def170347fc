# Single linearizable verdicts

## Problem

512 closed-loop readers got 86,600 verdicts a second over 2M wallets. The target is twice etcd's 111,200 gets. That rate sets two
budgets: 90 µs of replica CPU and 54 µs of client CPU for each request, and, by Little's law, a mean latency of 2.3 ms. I first
saw only the CPU budget. Latency turned out to be the tighter one.

"Quiet" below is a 32-core virtual machine that ran nothing else, and "busy" a like one at a load average of 50 to 100. Unless
noted, a run is `workloads/verdicts.json` cut to 60,000 or 120,000 wallets.

## Roofline

A request needs a read and a write on a socket and the wakeup of its peer: 22 to 29 µs with the leanest server below. One Pebble
seek among 2M wallets takes 16 to 40 µs, from a warm to a cold block cache. So 20 cores could serve about 290,000 to 520,000
a second, without any barrier.

The first profile of a replica (busy): evaluation 29%, system calls 18%, `net/http` about 15%, consensus and peer connections 9%,
Connect and its interceptors about 10%, admission 3%. Protobuf was about 3%, so I did not try generated codecs. Requests were
small, because they name a built-in policy. But half of the responses were `UNKNOWN` and repeated that policy's 3 kB of terms,
whose decoding took 10% of the client. `omit_full_gap_terms` removes them.

## Transports

A stand-alone server on 4 cores that only waits for a barrier every millisecond, with 102 callers. CPU time for each call, quiet,
three runs:

| Server | Client | Server, µs | Client, µs |
|---|---|---|---|
| Connect, HTTP/1.1 | Connect on `http.Transport` | 60 to 65 | 68 to 76 |
| Connect, HTTP/2 | Connect | 124 to 162 | 110 to 132 |
| Connect, HTTP/2 | grpc-go | 100 to 120 | 39 to 45 |
| grpc-go | grpc-go | 27 to 32 | 25 to 34 |
| Connect, HTTP/1.1 | fasthttp | 40 to 50 | 29 to 34 |
| `net/http` alone | fasthttp | 38 to 42 | 27 to 32 |
| fasthttp | fasthttp | 22 to 29 | 25 to 32 |

Multiplexed gRPC saves system calls and spends as much on streams, so it is no cheaper than lean HTTP/1.1. Neither grpc-go's server
nor fasthttp runs an `http.Handler` at that speed, so each would need its own admission and a way to share the port. I kept the
Connect protocol and `net/http`'s parser, and removed the work around them for this one procedure. gRPC and JSON calls are served
as before.

## Changes

Thousands of verdicts a second, quiet, alternating. The last three rows switch one change off in code that has all of them, on one running
cluster.

| Change | Without | With |
|---|---|---|
| `omit_full_gap_terms` and the client in `internal/unary`, measured only together | 87 (an earlier run, 2M wallets) | 83, 105, 99 |
| Serve a connection without `http.Server` while it carries only `GetVerdict`, and reuse a view's iterators | 83, 105, 99 | 119, 121, 119 |
| Confirm reads by a term poll | 151, 143, 141 | 183, 176, 176 |
| Evaluate before the barrier | 154, 147, 164 | 183, 176, 176 |
| Skip Connect's handler for a plain binary request | 156, 146, 157 | 183, 176, 176 |

Iterator reuse alone saves about 4 µs of an evaluation over 2M wallets: 36 to 40 µs against 40 to 44 with a cold cache (busy, side
by side).

**The barrier.** At 120,000 a second the followers used only 2.3 of their 4 cores. A read crossed the network four times, each time
behind a burst of runnable requests, because Go polls the network only when its run queues are empty. Two alternating rounds, busy:

| Barrier | Thousands a second |
|---|---|
| ReadIndex through the leader, at most every millisecond | 50, 57 |
| Without that interval | 54, 60 |
| Also overlapping rounds after 0.3 ms | 64, 62 |
| One round trip, asking all voters for their terms | 58, 61 |
| One round trip, asking a bare majority | 85, 82 |
| The same with overlapping rounds | 64, 69 |
| None, which the checker reported as a violation of P5 | 132, 148 |

A leader lease would remove the barrier, but a clock would then decide an answer. Polls cost messages that replicas cannot share, so
a replica polls at most once for every 16 readers; limits from none to 32 gave 162 to 183 thousand, without a trend. ReadIndex remains
for light load, and for a replica that reaches only the leader.

With the other changes in place, some of those results reversed. Mean and range of six runs of 1 s, quiet. A repeat of the first row
at the end of each run gave 177 to 206, so these differences are close to the noise.

| Variant | Thousands a second |
|---|---|
| A bare majority | 173 (166 to 186) |
| Send the next poll before waking the readers (chosen, and in the next five rows) | 184 (169 to 202) |
| Ask one spare voter (chosen) | 202 (195 to 211) |
| A second poll in flight after 0.4 ms; not kept, since it needs more state | 194 (179 to 206) |
| The same after 0.2 ms | 192 (184 to 204) |
| Three read workers instead of four | 187 (176 to 204) |
| Six Go processors on four cores | 182 (162 to 198) |
| A bare majority with 1,024 readers | 178 (163 to 189) |

Evaluating first is wasted when an entry commits meanwhile, so it happens only after 10 ms without one.

Planted bugs: a poll that ignores the voters' terms fails `TestPollDoesNotConfirmADeposedLeader`, and keeping an early evaluation
whatever its index fails `TestVerdictOfAResumedReplicaReflectsWhatItMissed`.

The simulation passes 1,000 seeds in which every read is polled. `workloads/faults.json` with 60 verdict reads a claim had no violation
in seeds 41 and 42: 18 faults, 33 term changes and 360,000 verdicts.

## Result

`workloads/verdicts.json` gave 155,900 verdicts a second over 2M wallets, and all of them by batch in 5.2 s, in one quiet run before the
two changes chosen in the last table. That is 1.4 times etcd, and misses the target. At 176,000 a second on fewer wallets, a request
costs 78 µs on the replicas and 41 µs on the client, both within budget, but the replicas are only 68% busy. A replica's profile (busy)
is then system calls 26%, evaluation 24%, peer connections and consensus 15% with their system calls, Go's scheduler 7% and parsing 6%.

I did not build a stream of verdict requests, or a client that merges concurrent calls. Either would avoid most system calls, but
neither is one wallet in each unary request, and `BatchGetVerdicts` already serves a lender who can batch.

## JSON responses

Milliseconds for one response, one run, busy:

| Response | Binary: encode, decode | JSON: encode, decode | JSON encode into a sized buffer (chosen) |
|---|---|---|---|
| 10,000 members | 23, 29 | 153, 116 | 92 |
| 1,000 claims | 10, 25 | 70, 127 | 48 |
| 10,000 verdicts | 9, 24 | 179, 102 | 136 |

The gap to gRPC is `protojson`, about half of it in the caller's decoder, which the server cannot change. Growing the output buffer
took a quarter to two fifths of the encoder, and is gone. I found no faster drop-in library that I could use: `protojsonx` was not
available from the module proxy, and `protobuf-go-lite` replaces the protobuf runtime that Connect needs. An encoder of our own is
not worth its code for a path that no target depends on.
