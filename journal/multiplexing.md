# Many calls in one request

## Problem

At 5,000 claims a second of the standard mix, HTTP and Connect took 20% of the replicas' CPU outside the handlers, and most of the
generator's. Nine claims in ten, and every verdict, are small messages. After a stall, each waiting call also opened a connection.

## Options

| Option | Decision |
|---|---|
| `SubmitClaims`, and a batch method for each read | Rejected: every caller would have to form batches, and `BatchGetVerdicts` has one policy for all wallets |
| HTTP/2 | Not built: it saves connections, but each call keeps its headers, frames and pass through Connect |
| One unary request with many calls | Rejected: a slow call times out its neighbors, and their retries share a request again |
| One request with many calls, whose results stream as they end (`Multiplex`) | Chosen |

The replica admits each call in its own class, so no limit changes. The Go client coalesces attempts below `Config.Interceptors`, so
each call keeps its retries and the harness sees every attempt. A call whose timeout ends while its batch is connecting counts as sent,
because the batch may still go out for the others.

A fixed delay would slow a sequential caller. Instead a batch is sent once it holds a third of the calls in progress to that replica,
or after 4 ms. Three concurrent calls thus never wait. Neither constant was tuned.

## Result

`peak.json --rate 5000` on a busy machine, one run each. The second run also had compressed uploads and a cheaper state machine, and was
starved of cores, which makes batches larger. So it overstates the gain.

| | Before | After |
|---|---|---|
| Replica CPU for a claim | 1,831 µs | 1,210 µs |
| Generator CPU for a claim | 392 µs | 275 µs |
| Share of `net/http` outside its handler | 9.7% | 4.0%; 5.2% on separate machines at 15,000/s, with TLS |

## Spreading and resending

A client used one replica, which then verified all of its claims. Past 128 attempts in progress it now uses the others.

With 12,000 claims a second on separate machines, saturation fed itself. A refused large upload closes its connection, so refusals became
TLS handshakes (5% of the CPU). One bug added to it: an upload that was revoked after its last read left its connection with a
canceled context, and 13,900 later calls on one replica failed at once. The fix and the bound on resends were measured together.

| One run each, leader killed | Refusals for a claim | End of the backlog, after the load |
|---|---|---|
| Every refused claim is resent after its backoff | 3.0 | 21 s, with claims left unsealed |
| 256 at a time for each client | 0.24 | 2 s |

## One copy of a filter

The built-in filter has 2.2 kB, which was nine tenths of a plan's request and of an empty claim. So a request of 64 KiB held about 20 plans or 12 claims, although a busy client aims for several times that. The client now cuts the
filter out of each encoded call and sends it once, and the server inserts it again before it decodes. Compressing the request would need a larger limit on what is decoded without a worker. Naming a built-in filter would not help a lender's own.

A book of 40,000 claims with two gateways and 2,048 borrowers, on four cores of a busy machine, in three alternating rounds. Both commits have the [early omission check](claim-cycle.md#rejected-the-omission-check-before-the-proof).

| For a claim | 82cd6bb5 | 612a0f33 | With one copy (cbe371b9) |
|---|---|---|---|
| The generator's writes | 2.82; 2.82; 2.83 | 2.70; 2.72; 2.78 | 2.43; 2.44; 2.62 |
| The replicas' writes, files included | 4.45; 4.25; 4.53 | 3.92; 4.11; 4.52 | 4.04; 3.94; 4.03 |
| kB that the replicas read, likewise | 39.3; 38.4; 40.2 | 34.8; 36.7; 37.8 | 35.6; 34.9; 37.7 |
| kB that the gateways read | 32.6; 32.6; 32.6 | 32.7; 33.0; 33.9 | 31.2; 31.4; 33.7 |
| The replicas' CPU µs | 984; 900; 975 | 647; 829; 1,062 | 942; 828; 925 |

The CPU times show only the machine's noise. On separate machines, where bytes and packets cost more, it is not measured.
