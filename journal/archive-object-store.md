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
