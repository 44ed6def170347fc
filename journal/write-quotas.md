# Quotas on writes without a bond

Nothing is pruned, and three kinds of write lock no funds: a stored refusal, a transfer and late evidence. The docs said that admission
bounded their growth. That was true and useless, as a measurement showed. 200 clients on one host sent transfers of 1 to five replicas
for 20 s, on a busy 32-core machine, one run each:

| Sender | Stored before | State of a replica | Stored with quotas | State of a replica |
|---|---|---|---|---|
| An account without funds | 159,995 | 8.1 MB | 6,000, of which 5,000 are the burst | 0.8 MB |
| A funded account | 246,930 | 44.6 MB | 60,004, of which 50,000 are the burst | 14.3 MB |

At those sizes, a day of the first flood would have taken 35 GB on every replica, and the second 190 GB. With the quotas that is 0.2 GB, and
8 GB for each host. Transfers also ignored the 256 MiB that a replica reserves for refutations.

| Option | Result |
|---|---|
| Refuse an overdraft without storing it | Rejected. A client with an unknown outcome would have to wait for the expiry, and the released API says that it is stored. |
| Delete a refusal at its expiry | Rejected. The sender chooses the expiry. |
| A fee | Rejected. It changes the balances that P3 promises, and an empty account cannot pay it. |
| One quota for all clients | Kept for refusals. For evidence, one client could have kept the watchers from ending a wrong `CLEAN`. |
| A quota for each account | Rejected. Accounts are free, and evidence has none. |
| A quota for each host | Kept for transfers and evidence. Many hosts multiply it. |

A first burst of 100,000 refused nothing in the 20 s, so it became 10,000. The cost is that one host needs about an hour to fund 2M accounts,
and that a claim now reads its account's balance once before it is verified.

Writing the quota for each host showed that admission took each IPv6 address for a host, although the listener and the docs use the /64.

## What a review found

"Exhausting the shared quota delays only requests that cannot succeed" was false, and one bucket for two kinds of write was a mistake:

| Defect | Measured before the fix | Fix |
|---|---|---|
| The overdraft was predicted from a replica's local state. | With the quota exhausted, a follower refused 452 of 3,072 requests from accounts just funded through another replica. | A predicted refusal is checked again after a read barrier, like every other refusal that lag could explain. |
| An expired transfer got `OVERLOADED`, so its unknown outcome never ended. | 3 of 3 runs | It gets `EXPIRED` without being stored. |
| Transfers and evidence shared a host's bucket. | Evidence was refused during a flood of transfers in 3 of 3 runs. | A bucket for each |

A guess that retries without a quorum drain a host's bucket was wrong: 12,000 of them met no quota.

The quotas do not lighten the fault tests. In one run each with and without them, `faults.json` stored 116 and 108 overdrafts, and
`race-refuters.json` 324 and 326, counted by attempt. Neither got an `OVERLOADED`, nor did 60 s of `test/blackbox` at its default rate.

## Cost to the main job

Three alternating runs of `peak.json --rate 9000 --duration 15s` on an idle machine. bb8ab1a also has the source's memory budgets, which
were not timed separately here. Its virtual CPUs waited longer for the host in each pair, so the higher p99 is not attributed.

| Commit | Sealed a second | Seal p99, ms | Detection p99, ms | CPU of the run, s | Wait for the host, s |
|---|---|---|---|---|---|
| 1a3337a | 8,989, 8,987, 8,977 | 66, 55, 77 | 61, 54, 49 | 508, 511, 517 | 0.5, 1.8, 9.6 |
| bb8ab1a | 8,993, 8,992, 8,971 | 119, 80, 96 | 70, 91, 87 | 517, 513, 525 | 2.5, 7.1, 12.7 |

## Overdrafts write nothing, and the bond follows the size

The quota of stored refusals counted requests, but an overdrawn claim took the whole seal path, so its body reached every
replica. A funded account did the same for a bond of 2.

| Option for an overdraft | Result |
|---|---|
| Commit a refusal without the body | Keeps "always stored", but anyone still grows the state for free, and the quota stays |
| Refuse it before the log, from a linearizable read (chosen) | Nothing is written, and the quota is deleted. After an unknown outcome the refusal is not conclusive, so the client resends until the expiry. |

| Option for the size that a bond pays for | Result |
|---|---|
| Compressed bytes | A client would need the body codec, and the price would change with it |
| Member count | Members differ in size several times over, and filters would be free |
| Packed members and encoded filter, `min_bond` for each 4 KiB (chosen) | No new parameter. 9,999 real events need 824 at the default of 2, so the documented bond of 1,000 suffices. |

The proposer checks this, as it does the proofs, so the state machine is unchanged. A funded account can still pass the checks and fail
at apply, by moving its funds or by an expiry in between. Reserving bonds in flight covers only the first case, so each host has a
byte quota for such claims instead.
