# Relaying the sweep feed

## Problem

A sweep record has about 30 bytes, 20 of which are the wallet and cannot be compressed. On separate machines, each of eight machines of 37.5 watchers received 20 MB/s at 13,400 claims a second,
which is 40 bytes for a claim and watcher with all framing. The feed was then about 156 of the 263 MB/s that the five replicas sent.

At 50,000 claims a second, 300 watchers need 450 to 600 MB/s. That is 90 to 120 MB/s from each replica, the leader included, of a link of 335, and 150 from each while one is down.
With a relay, a replica sends 1.5 to 2 MB/s to each gateway and designated watcher.

## Options

| Question | Chosen | Rejected, and why. None of these was built. |
|---|---|---|
| Where | Gateways, which an operator can add, and whose outgoing links are the less used direction | Watchers relaying to each other: a watcher that withholds a claim would win its bond. |
| Backlog | A new subscriber gets a subscription of its own, forwarded unchanged, until it reaches the shared batches | A ring of recent batches, which a restarted gateway lacks, so that it would need the forwarding too |
| Assignment | The relay is one subscriber, and passes what it is assigned to its first subscriber | Each gateway assigning every claim: ten gateways would cause ten attempts. |
| Without subscribers | No subscription | A permanent one, which would swallow assignments |
| Series feed | From the replicas, since it is nearly idle | |

Assignment needed one change. A feed counted as busy from 32 subscribers, and otherwise assigned every claim. Behind relays a replica has one or two, so each designated watcher would have
refuted every false claim. A feed is now busy from 300 seals a second.

## Results

CPU seconds for 16,000 empty claims in 8 s, with 3 replicas, 2 gateways and 150 watchers on five busy cores, alternating:

| | Replicas | Gateways | Watchers | Slowest refutation, ms |
|---|---|---|---|---|
| From the replicas | 13.3, 13.4, 13.2 | 5.2, 5.4, 5.1 | 5.5, 5.3, 6.1 | 89, 119, 124 |
| Relayed | 9.4, 12.3, 13.3 | 5.9, 7.0, 7.3 | 6.1, 6.2, 6.1 | 132, 138, 48 |

On loopback the relay only moves some CPU time, and the noise is as large as that. Its gain is the bytes above, so it is the watcher's choice, with `--gateway`.

## Watchers that fall behind

A watcher without a key deferred the claims beyond 16 MiB of backlog, and later read them from the feed again, one stream for each page. It weighed each at 512 bytes, although a waiting message stays packed,
so the limit was 0.65 s of a load of 50,000 a second. A packed claim now weighs 128 bytes, which makes it 2.6 s. I did not measure that change by itself.

That was not enough. In a later run at 30,000 claims a second, two of ten machines fell 21 and 51 s behind. The second used 670 CPU seconds against a neighbor's 199, for only 15 to 30% more counts.
By the code, a deferred claim was counted with a checksum of every page that it reads, which a current one of a backup is not, and which costs about three times as much. I infer that this kept those watchers behind; the only profile precedes the lag.
Both now trust a checksum for a minute. That is not measured at scale. The further counts remain: deferred claims are one range, which includes the counted ones between them.

A starved process reopened the feed every second without end. The timeout of a first response now grows by the duration of the previous wait, so a process that needs 5 s opens it in six attempts.
That delays no failover, because the client's probes detect a silent replica independently.

## A watcher's CPU time

The target of 120 µs a claim for 300 watchers is still missed, and I did not change the count. On separate machines they took 1,170 µs. In a profile of that run's first 18 s, the count was 69%:
pages' first checksums 9%, the scan for the filter of owners 10%, and the rest lookups and ranks that wait for memory. The feed was 6%, TLS handshakes 4% and the coordinator 2%.
So no change outside the index can gain more than a third. [watcher-cost.md](watcher-cost.md) says what the index would need.
