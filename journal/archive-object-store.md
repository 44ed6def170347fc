# The archive's object store

## Problem

With every pack on every replica, a replica writes about 6 kB for a claim, so disks of 213 to 311 MB/s allow 35,000 to 50,000 claims a second and nothing else. Packs that go straight to an object store
avoid that, but cost its latency, a request each, and trust.

## The library

| Library | S3 and a directory behind one interface | Why or why not |
|---|---|---|
| **gocloud.dev/blob** | Yes | The AWS SDK below it finds credentials in the usual sources. |
| minio-go | S3 only | The directory would be our own second implementation. Not built. |
| The AWS SDK alone | S3 only | The same |

It added 15 MB to the 67 MB of `bcr`, together with the packs' own code. Three of its defaults were wrong for us:

- Its directory driver renames a file without syncing it or its directory. `Bucket.Put` syncs both.
- It ignores the path of an `s3://` URL, so a prefix would have been dropped silently.
- The SDK logs a line for each ranged read, because it cannot verify a range. We verify each body against its members root, and turn that off.

One write at a time on a busy 32-core machine, with SeaweedFS 4.18 on the loopback interface; one run of 200 each (`scripts/with-s3 go test ./internal/node/archive -run '^$' -bench Put`):

| Store | 128 KiB | 1 MiB | Allocated for 1 MiB |
|---|---|---|---|
| Directory | 3.6 ms | 4.6 ms | 8 kB |
| SeaweedFS | 11.8 ms | 26.0 ms | 2.3 MB |

SeaweedFS did not sync those writes, and no real bucket was measured.

## Which packs go there

| Option | A lone claim | Objects in seven years at one claim in two seconds | |
|---|---|---|---|
| Every pack | 12 ms more, by the table above | Up to 110M | Not built |
| Packs over a size | A lone large claim waits | Depends on the mix | Not built |
| **While a writer has over 4 MiB a second** | Unchanged | None | Chosen |

On that route a batch lasts 32 ms instead of 4, so a writer makes at most 31 requests a second, or one for each MiB. It stays on the route until its rate falls to a quarter, because a few large claims carry most bytes.
Neither threshold was tuned. [packs.md](packs.md) compares the routes.

A series never goes there. A write that fails or takes 1 s goes to the replicas, and three in a row pause the archive for 5 s.

## The same name is not the same store

`file:///mnt/bcr` can be a different directory on each host, and an unmounted file system leaves an empty one. A gateway would then "archive" the only copy where nobody can read it.
So `set-archive` writes a random object that every voter must read, and only then a marker. No host writes a pack without having read the marker, which for a directory it does before each pack.
A seal names the commit index at which the URL was set, so a change of the URL between the write and the seal makes it stale.

Reading the marker only before a write lost data, which an independent tester, a model, found at its first attempt. It moved the directory away under load, and a write that had passed the check
created the directories again and succeeded there. A write to a directory now ends by checking that the marker and the object both exist, and an absent object counts as absent only beside the marker.

## A store on several machines

On [separate machines](whole-book-with-packs.md), one SeaweedFS machine was saturated, and a second went unused. Its source and a trace explain three things that I had not understood:

| Observation | Cause | Change |
|---|---|---|
| The second volume server stayed empty. | `weed server` sends every gRPC call for a port that it serves to its own socket, whatever the host. The master logged "Created Volume 5" on the second machine, the first machine created it, and the next heartbeat deleted it. | Master, filer, volume server and S3 endpoint are separate processes. |
| The store was "configured to sync". | The S3 endpoint of 4.18 ignores `fs.configure -fsync`: `strace` counted no sync in 20 writes. **Runs 7 and 10 therefore measured a store that did not sync.** | Its directories have `chattr +S`. |
| `set-archive` failed for two minutes against a new server. | The master refuses writes for 15 s after its election, but only once it has a volume. So the first write took 0.2 s and the second 19 s, and `set-archive` took 14 and 15 s in two runs. **I did not reproduce two minutes.** | The start waits for a write, after which `set-archive` took 0.15 s. |

Each endpoint writes to the volumes of its own machine, so a pack crosses the network once. One machine has only the metadata, whose filer took up to 10 ms of CPU time for a write.
The URL names no endpoint, and each process gets its own from the SDK's `AWS_ENDPOINT_URL_S3`. One name with several addresses was not built: Go's dialer takes the first address of a hosts file.
The archive's writer has an endpoint to itself. By the log's 0.9 kB a claim, at 50,000 claims a second it sends 45 MB/s of log before compression, and up to 32 MiB/s each of checkpoint and reads.

On loopback addresses, a book of 50,000 claims sent 95% of its pack bytes straight to two endpoints, without a failed write.

## Our own cost for a pack

| Candidate | Measured | Decision |
|---|---|---|
| Requests | One for each pack, and one to read it back | |
| The SDK's copy, checksum and payload signature | 5.8 ms of CPU time for 1 MiB in all, or 23 µs of a gateway's 469 for a claim. SHA-256 is 13% of that, and only `http` endpoints have it. | Left alone. Bypassing the library would save a gateway at most 3%, and gateways were 59% idle. |
| Compressing the log | 33.2 MB became 22.8. The log's upload was 5% of the writer's profile. | Kept |
| Connections | Not measured. The SDK keeps 10 idle ones, and a gateway has about 3 writes in flight. | Left alone |
| **Packs that go to the replicas first** | The writer uploads each, and every gateway could make 250 a second. | Batches last 32 ms whenever the registry has an archive. |
| **The pause of 5 s after three failures** | With 31 writes a second, any stall of a second is three failures in a row. The writer then uploaded 5 s of packs again, and while the archive was down, each pause ended with a second in which every claim waited. | One pack in 250 ms also goes to the archive, without waiting for it. The first success ends the bypass. |

Three alternating runs of each, on four cores of a busy machine:

| | Before | After |
|---|---|---|
| 6,000 small claims in 10 s through one gateway: objects | 1,952, 1,772, 1,923 | 314 each time |
| Their seals: p50; p99, ms | 15, 18, 13; 82, 102, 130 | 29, 30, 30; 55, 59, 56 |
| `archive-lost-responses`: pack bytes that went straight to the archive | 62.8, 64.0, 62.8% | 86.6, 86.0, 86.3% |

So a registry with an archive pays about 15 ms for a claim under moderate load. A claim that follows 32 ms of silence does not wait.
Hedging a slow write with one to the replicas, or bypassing by the age of the oldest write, was not built: every pack must still reach the archive, so neither relieves a store that is saturated.
