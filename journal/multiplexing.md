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
