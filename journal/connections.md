# Client connections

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
