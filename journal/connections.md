# Client connections

The current design is in [one-admission-layer.md](one-admission-layer.md). This page has the failures that it must still prevent.

Connections and TLS handshakes come before [admission](admission.md), so they need limits of their own.

## One host filled the connection limit

A host that held all 16,000 connections of a majority locked out refuters and stopped the clock.

| Option | Outcome |
|---|---|
| A fixed limit for each host | Not built: it would cap a lone proxy or generator below the total. |
| Connections reserved for the listener's probe | Not built: the clock would run while refuters were locked out. |
| At the limit, take a connection from the host that has the most | Chosen. |

A host never loses its first 64 connections. So either every host can open 64, or the probe is refused too and the clock stops.
That takes 250 hosts.

## A reconnection storm

On separate machines with client TLS, 12,000 claims a second ran steadily until the leader was killed, and then never recovered.
Each of six generators opened 12,000 to 16,000 connections every 5 s, replicas spent up to 38% of their CPU on handshakes, and
further elections followed. Runs on loopback use plaintext clients and had never shown it.

Reading the client showed three amplifiers: a timeout closed every idle connection to that replica, each waiting call dialed for
itself, and a dial that outlasted its call was discarded after the replica had paid for it.

| Change | Reason |
|---|---|
| Only a broken connection purges the idle ones | A timeout means that the replica is slow, not gone. |
| At most 32 dials at once; a waiting call takes the first free connection; a late dial joins the pool | A slow replica receives fewer handshakes, and none is wasted. |
| The timeout restarts once a call has its connection | The longest waiter would otherwise time out at once and close it. |
| 200 handshakes a second for each processor, in turns between hosts, refused after 1 s | Other clients need not be as careful. A queue without that bound would serve only clients that have left. |
| The listener's probe completes a handshake | Otherwise the clock would not see that queue. |

I limited the rate of handshakes and not their concurrency, because a client that stalls halfway would hold a slot. Session
resumption helps little by itself: in a replica's profile the key exchange, which it keeps, was 53% of a handshake, and the
certificate 20%. The changes were not measured one by one.

## After those changes

The next set of machines was slower: one replica used 2.3 cores for the work on which the others used 5.4 to 6.4. There, five
replicas carried 7,200 claims a second through the kill, and saturated at 9,000. At 12,000 a generator opened 700 to 2,000
connections in 5 s in place of 12,000 to 16,000, and the slowest refutation took 0.8 s in place of 1.9 s.

That run also had a longer backoff in the generator (c5858e3), which an independent review called a lighter test. It was
reverted, and the figures in `docs/performance.md` are from after that.

## The clock on a saturated network

Past saturation the clock ran at only 56 to 87% on those machines, against 97% or more on loopback. A build with logging showed
that no replica reported itself unhealthy: ticks took more than their 400 ms. In an execution trace, 200 to 1,300 client
goroutines were runnable, and a peer connection's reader waited a mean 7.6 ms (p99 66 ms) for a processor.

Wrong guess: that this was the cause. Go has no priorities, so I imitated a low one: a new claim takes one of a few slots, yields
once, and is refused if that took over 250 ms. It was not kept.

| Load | Without: sealed a second, clock | With |
|---|---|---|
| Separate machines, 18,000/s with retries; one of six generators | 951, 57%; 1,379, 70% | 903, 44% |
| Loopback on a busy machine, 12,000/s | 9,902, 97%; 11,306, 98% | 10,592, 99%; 10,239, 97% |

Then I measured the network, which I should have done first. A bare TCP connect between two replicas took a median of 11 to 50 ms
in place of 2, up to 105 ms at p90, and 1 s when a packet was lost. The tunnels that join those machines were saturated by refused
uploads, and every Raft message queued behind them. A refutation would have been as slow, so the clock was right to stop. A
replica cannot refuse bytes that are already on its link; peers need a network or a traffic class of their own.
