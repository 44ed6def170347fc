# Fewer packets

## Problem

On the cluster, the tunnel took a quarter to a third of the busy time of sources, gateways and generators: about 1,000 µs a claim at the sources. Its cost follows packets more than bytes, and a packet there holds 60,000 bytes.
Three things kept ours small:

- net/http sends a request's headers in a packet of their own unless it knows that the body is in memory, and it does not know Connect's reader. So every request took two packets, and woke its server twice.
- crypto/tls writes each record of 16 KiB by itself, and records of about 1 kB at the start of a connection.
- The buffers of net/http hold 4 KiB, so a longer message began with a packet of that size.

## Options

| Option | Decision |
|---|---|
| **`TCP_CORK` around a large write** | Chosen. It costs two system calls, and the server still sees its client's progress every 16 KiB. It does nothing outside Linux. |
| A buffer below TLS | Not built. It would also save the system calls, but needs a lock, and hides that progress. |
| **Copying a body of up to 32 KiB into a reader that net/http knows** | Chosen, with a write buffer of that size and full TLS records from the start. |

## Result

TCP segments for a claim of the standard mix, acknowledgments included, between a client and 8 shards. They ran in a network namespace of their own with an MTU of 60,000, by the [same command](claim-parts.md#results), in three alternating rounds.

| | Packets |
|---|---|
| b6730c29 | 12.9; 10.7; 9.7 |
| Parts from the shards | 5.4; 5.0; 5.1 |
| Also these changes | 1.9; 1.7; 1.8 |

On loopback that saved 3 to 5% of the sources' CPU time, and none of the client's. The changes were not timed separately. On the cluster, these and the parts together took the tunnel from 960 to 280 µs a claim at the sources, and from 520 to 310 at the generators (one run each). They apply to the listener of every daemon, and to every Go client.
