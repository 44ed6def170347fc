# Audit, backup and restore of large registries

## Problem

An audit of 50,000 claims of 10,000 members, on 8-core hosts with links of 300 MB/s, had not finished after 6 minutes and
printed nothing. It read each body with `ListMembers`, whose hex strings take 331 bytes a member. In a profile of the replica,
`Event.ToProto` was 33% and protobuf encoding 20%. A backup sent packed members, 169 bytes each, for the client to compress again.

## Roofline

For those 500M members. These times are computed, not measured.

| Form on the wire | Bytes a member, with 3.2 of positions | Time at 300 MB/s |
|---|---|---|
| Hex | 334 | 557 s |
| Packed | 172 | 287 s |
| The stored body, 14 GB | 31 | 52 s |

Having the replica compute the roots would need no transfer, but the audit would then take its word.

## Options

10,000 claims of 10,000 members (2.4 GiB of bodies, 128 distinct member sets) on three replicas of `bcr dev --preset medium`,
filled by `bcr-harness run --genesis`. Data was in tmpfs, and the commands ran over loopback with `GOMAXPROCS=8`, while other work
kept the load average near 30 on 32 cores. Ranges are over three runs. The versions within a table alternated, except that
one run of a843f2b came before the others.

| Command | Before (a843f2b) | Stored bodies (737d561) | Peak memory after |
|---|---|---|---|
| `bcr audit` | 118 to 143 s | 10.2 to 11.6 s | 106 MiB |
| `bcr backup`, a file of 2.7 GB either way | 77 to 89 s | 10.1 to 11.3 s | 67 MiB |
| `bcr restore`, 3 replicas | 28 to 38 s | 14.5 to 15.0 s | 257 MiB |

Each step of the audit by itself:

| Change | Wall time | Auditor's CPU |
|---|---|---|
| `GetBody`, and 8 concurrent checks in place of 4 | 15.5 to 16.6 s | 94 to 97 s |
| Leaves hashed 16 at a time, and positions allocated once (a771b2a, kept) | 11.0 to 12.8 s | 66 to 69 s |
| The same with `GOGC=400` (not kept) | 7.1 to 7.3 s | 40 to 42 s |

I expected hashing to dominate, but with a small live heap the collector runs every few bodies. A higher `GOGC` would multiply
the memory of the claim ids too, and without it the audit already reads about 260 MB/s, close to the link's rate.

Restore then still verified the file once for each replica. With five replicas, at a load average near 10:

| Restore | Wall time | CPU | Peak memory |
|---|---|---|---|
| Each replica reads the file (737d561) | 22.0 to 23.0 s | 169 to 175 s | 282 MiB |
| One reads it, and the others are copies (42889c2, kept) | 9.1 to 11.1 s | 52 to 60 s | 123 MiB |

## Costs

- The body encoding is now part of the API, and of backup format 2. Fixtures pin both.
- The audit checks the same roots and positions, but no longer passes through the replica's conversion of members to hex.

## An outage was reported as violations

By the old code, a claim that no replica answered for was a violation, after 15 s of retries each. The audit now reads the
claim first, and stops with an error if that read is unavailable. With the cluster stopped in mid-audit, it exited 1 after 15 s.
A review found that an outage which began between that read and `GetBody` still counted, so the audit then reads the claim again.

## At full size

On separate machines, the audit of 500M members took 127 s, of which about 12 s were the state hashes. The roofline was 52 s.

## Replacing lost attestors

A set that had lost its threshold of keys could neither sign a successor nor a conflict, so the registry could never advance again. An
administrative `Freeze` call was the obvious fix. It was rejected: the operator token is in daily use, and with that call it alone could
install attestors and forge a history. `bcr restore --freeze` needs the replicas' disks, and clients must accept a new genesis file. Its
cost is the downtime of a restore.

## An audit that continues

The audit started at genesis each time, with every claim id, transfer id, balance and series claim in maps. Seven years have 128M claims.

| Question | Chosen | Rejected, and why. None of these was built. |
|---|---|---|
| The ids | Pebble, with an indexed batch as the write cache | Forgetting an id after its expiry: that trusts the rule that the audit should check, and late evidence names any claim. |
| Balances | Read in groups of 16,384, each followed by the replay up to its reads | All at once, which needs memory for each account |
| A violation of the feed | Stored, so that every later audit repeats it | Reporting it once: the next audit would say 0. |
| An unreadable body | Its decision is stored, and checked again. | Storing the violation: an outage of the archive would fail every later audit. |
| A changed history | The checkpoint's last decision must still be in the feed. Each epoch starts at genesis. | |
| The default | No checkpoint without `--data-dir` | A cache directory: the same command would silently stop reading old bodies. |

`go test ./internal/ops/audit -run '^$' -bench Replay -benchtime 8000000x` replays claims from 2M accounts without a network. It peaked at 346 MiB for 1M claims and 651 MiB for 8M, at 45 and 71 µs a claim.
The cache and the memory tables have 384 MiB. No larger history was run.

On a book of 30,118 claims and accounts, in one run each on a busy machine:

| | CPU time, s | Wall time, s | Peak memory, MB |
|---|---|---|---|
| With maps | 8.3 | 6.7 | 120 |
| With Pebble, from genesis | 11.3 | 11.1 | 153 |
| Continued | 2.9 | 3.6 | 87 |

A continued audit still reads every balance and scans the series claims, and with the token each replica hashes its whole state.
