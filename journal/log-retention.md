# How much log to retain

The retained log is in the heap, and 96 to 128 MiB of it last about 10 s at 10,000 claims a second. A replica that was down for
longer copied a snapshot from a saturated peer. That grows with the state, which is 5 GB at 20M claims.

| Option | Result |
|---|---|
| A larger constant | Not built. Ticks alone fill any limit within days, and an idle replica must stay under 512 MiB. |
| Retain up to 1 GiB whenever a follower lags | Written and dropped before it ran. Under frequent short faults nothing would be compacted, and `faults-snapshots` would no longer reach a snapshot. |
| The leader names the index at which a follower fell behind, and every voter retains from there for 30 s (chosen, 3f2d193) | No cost without a fault. |

`capacity.json --rate 11000`, one run each, on a busy machine that was saturated in both:

| | From the restart until it serves | Of that, copying a snapshot | Largest heap of a replica | Sealed a second |
|---|---|---|---|---|
| Before | 28 s | 14 to 19 s | 1,328 MiB | 9,884 |
| After | 13 s | none | 1,031 MiB | 9,668 |

So the cluster regains its fault tolerance in half the time. We had guessed that this would also raise the capacity, and these
runs do not show that: the four remaining replicas saturate during the outage itself. Their cores were 84 to 89% busy then, and
the profile is as flat as without a fault. Over half of the 13 s is the copy of missing bodies.

A review found that retention halved the simulation's snapshots, from 445 to 221 in 300 seeds, so each seed now also runs
without it. It also found that no workload made a replica with an intact disk copy a snapshot. `lagging-replica.json` does.

## A snapshot that outlasts the log

At 6M claims, 4,000 claims a second and 100 Mbit/s, a replica copied one snapshot after another. Reading the code gave four causes:
retention was capped at 1 GiB; it ended 10 s after the copy, before that log could be fetched; a fetch of 8 MiB had 2 s, which
needs 34 Mbit/s; and body copies, on one connection to each peer, could take most of the link from the log.

| Option | Result |
|---|---|
| Keep the retention until the replica has caught up | Not built. It moves the limit, and every voter holds 1 GiB of heap. |
| Serve old entries from the source's segment files | Not built. One slow replica would fill the disks of the healthy ones. |
| A second stream for the log | Not built. TCP would give it half the link, whatever the writes need. |
| One stream on which entries have priority, spooled by the receiver (chosen) | One copy, against 107 in 30 s without convergence (`TestSnapshotThatOutlastsRetainedLogConverges`) |

With priority, the source's log is compacted past the stream only if the link cannot carry the writes, so the diagnosis is exact.
Fetches now start at 1 MiB and follow the link, and bulk body copies wait while the leader's appends end below its commit index.

On separate machines of 8 cores, with 5.6M claims (2.2 GiB), 100 Mbit/s and 4,000 claims a second, one run: one copy, and the replica
served after 429 s. The spool reached about 750 MiB and took a minute to apply. The process peaked at 1.2 GiB resident.

## A snapshot that does not fit

The old state stays until the new one is complete, so a disk over half full of state failed with `ENOSPC` at the end of every copy.
Deleting the old state first would recover, but it turns a lagging replica into an empty disk, of which recovery tolerates only a
minority. We chose to decline the source's offer and name the space. The spool's size is unknown in advance, so a copy that comes
within 64 MiB of a full disk stops, and later ones require half as much again.
