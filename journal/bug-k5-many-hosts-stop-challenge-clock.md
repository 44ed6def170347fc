# Many hosts can stop the challenge clock (fixed for stalled requests and idle connections)

[one-admission-layer.md](one-admission-layer.md) described it. An independent tester, which was a model, showed it on running processes. Reproduction:
`k5-many-hosts-stop-challenge-clock`.

**Symptom.** 280 addresses each kept 7 `Refute` requests without a body open on every replica, and the clock ran at 0%. Nothing became final meanwhile, but no result changed.

**Cause.** A request was charged for the body that it announced, and nothing within the guaranteed 1/256 of its host was ever revoked. So 256 hosts filled the budget
without sending a body, and could fill the listener with idle connections too. The replica then refused refuters, and the clock must not count that time.

**Fix.** A refutation is charged as its body arrives. In a full pool, a host within its share revokes the request, connection or HTTP/2 stream of any host that has waited
longest for its client to send, if that is 1 s or more. If there is none, the refusal still stops the clock. So does a refusal in the middle of a body, which did not count before.
The reproduction now gives 98%.

**Tests.** `TestAnnouncedBodiesOfManyHostsTakeNoRefutationCapacity`, `TestRefuterRevokesStalledRequestsOfHostsWithinTheirShare`,
`TestNewHostRevokesOnlyConnectionsThatWaitForTheirClient`, `TestRefusalOfAnArrivingBodyWithinTheGuaranteedShareIsShed`.

**Cost.** While a pool is full, an honest client that is silent for 1 s can lose its connection or its unfinished request, and must resend. Each request takes the lock of the listener's pool four more times.
Speed: not measured.

## Still open

| Case | Why | Test, expected to fail |
|---|---|---|
| Hosts within their shares fill a pool with complete refutations, or the listener with open streams | A replica cannot tell those from an honest host's. To revoke them while the clock runs would take the guaranteed share from a refuter, and so weaken P2. Smaller shares would only raise the number of hosts. | `TestKnownIssueManyHostsExhaustRefutationCapacity`, for the refutations |
| A flood of handshakes from a designated watcher's address delays its new connections | The credential arrives after the handshake. In the ClientHello it would be a bearer token in plaintext. Go's TLS server reads a session ticket only after the key exchange, which is the cost to limit. Nothing was built. Open connections are not affected, and claims wait for the watchers. | `TestKnownIssueHandshakeFloodDelaysWatcherOnSameHost` |

## A burst of complete refutations

A refutation that waited for a worker could not be revoked, so one host took three quarters of the budget and a few more the rest. A request now displaces the oldest queued one of a host that is over its
guaranteed share, which that host's refusal never counted against the clock. In `TestBurstOfQueuedRefutationsStopsTheClockOnlyFromAHostForEachShare` the clock stops at 253 hosts in place of 59.

The target was ten times the flood, and this is 4.3 times for a burst, and no more than 1.3 for a flood that lasts. I did not measure it on running processes. The rest needs a share of a tenth, which would be four refutations and six
connections for each host, and so weaken P2 for refuters behind one proxy, or else ten times the memory and the connections. I did neither.

## Why the flood was not raised tenfold

On three replicas that shared four cores with the harness, neither existing workload stops the clock: it ran at 98.5% through `hostile-clients.json`, whose million invalid refutations come from one host, and at 100% through
`stalled-refutations.json`. The harness has no workload of many hosts, so that threshold is still the test's: 253 hosts with 64 requests each.

That number is the guarantee itself. Each host is promised 1/256 of the refutations' memory and of the connections, so 256 hosts that use their promise fill both, whatever they send. None of these options was built:

| Option | Why not |
|---|---|
| Ten times the hosts with the same share | 160,000 connections and 2.5 GB of queued requests, on a replica of 4 GiB |
| A tenth of the share | The clock would run while a proxy with seven refuters is refused. That weakens P2. |
| A host that sends an invalid proof loses its share for a minute | It keeps P2, since that host could as well exceed its share. But it would raise only the measured flood: a refutation of a claim that was just settled is what honest watchers send, and fills the same pools, as do open streams. |
| The share also bounds the rate of refutations that lose | Tenfold needs about 8 a second for each host, which an honest watcher exceeds in a market crash. |

What remains is to identify refuters by something scarcer than an address. The designated watchers' reserved capacity does that, so they keep refuting through such a flood. Only finality waits.

## The flood on running processes

`workloads/refutation-flood.json` gives each host its share of 64 connections, and each connection a refutation 500 ms after its last answer. Half of the hosts repeat one that has won, and the others send a wrong proof.
The table has one replica on two cores of a shared machine, without TLS, and the flood on two others. Each figure is one run, and the clock's rate is over 6 s. The flood for a05afb7 came from the present harness.

| Hosts | a05afb7: clock, % | Slowest real refutation, s | Now: clock, % | Slowest real refutation, s |
|---|---|---|---|---|
| 100; 125 | 100; 100, 100 | 0.4; 0.6, 0.7 | 101 | 0.3 |
| 150; 160 | 50, 99 with 160 | 1.1, 0.8 | 98 with 150 | 0.5 |
| 200 | 2 | 1.8 | 94 | 0.6 |
| 225 | | | 91, 98 | 0.9, 0.7 |
| 260 | | | 0, 0 | 0.9, 0.8 |
| 300 | 0 | 9.5 | 0 | 0.9 |

**The flood that stops the clock rose from between 160 and 200 hosts to 256, so the target of tenfold is missed.** Real refutations now stay under 1 s beyond it. The clock stops where the hosts' shares fill the 16,384 connections.

I had expected that cheaper refusals would raise it. Either replica answered 10,000 to 17,000 refutations a second, and `Refute` was 11% of its time; the rest is HTTP, decoding and the error's encoding. Ten times the flood would
be over 200,000 requests a second, which is more than `net/http` answers on 8 cores without any handler of ours, by that profile. These were designed, and not built:

| Option | Why not |
|---|---|
| A host that loses more than a few refutations a second, beyond its wins, loses its share | It breaks P2. An attacker seals false claims, and refutes each just after an honest watcher has read it. That watcher loses its share, a flood then excludes it while the clock runs, and with sweep threshold 0 the next false claim becomes final. |
| Only invalid proofs and claims that settled long ago cost the share | Safe, but the flood would use recent settlements, or `GetRegistry`. It would improve only this workload. |
| A crowded listener closes each connection after its response | The flood must then exceed the replica's rate of answers. But with TLS every request needs a handshake, and from about 480 hosts on 8 cores a new host waits 300 ms for its own, which stops the clock too. |
