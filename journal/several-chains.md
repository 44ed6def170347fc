# Several chains on one set of hosts

## Problem

Four chains took four runs of `bcr init`. That gave five hosts 120 services and 152 secret files (four times 38), and each run wrote the same paths and ports, so
they needed 20 hosts. Each procedure was repeated four times. With one Prometheus, a healthy chain hid the alerts of the others, because the rules take the best view of all replicas.

One state machine for all chains was ruled out beforehand: it would share one apply thread, one clock and one freeze. So each chain keeps its registry, and the
question was what the chains share. The options below were compared by reasoning, not built. Only the chosen one has measurements.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What describes the chains to a client | `chains.json`, which embeds each genesis. `--genesis` takes either file. | Further fields in `genesis.json`: earlier releases refuse unknown fields. A list of paths: a lender could not archive one file. |
| Where a further chain lives | `chains/NAME/` below the first chain's directories, with public files and endpoints only | A symmetric layout: a running deployment would have to move its data. Links to the keys: a copy of one directory leaves them dangling, or duplicates the secrets. |
| Processes | One for each role and chain, under one `bcr.target`, in a slice for each chain | One process for each role: a crash, a leak or a long collection in one chain would stop all. A supervisor of our own repeats systemd. So four chains still have 120 services, but no procedure names them. |
| The sources' URLs | Each replica reports its own `--source` list in `GetRegistry` | A command in the log: another step for the operator, and a new stored value, for something that no client trusts. Each replica also lists its own host first, which spreads the clients. |
| Resuming | Each command is repeatable, and runs on all chains concurrently | A progress file: it can disagree with the registries. Only a backup needs a marker, because a daily job must not take yesterday's file for today's. |
| `BCR_CHAIN` | Applies only to commands that need exactly one chain | A default for `--chain`: a forgotten variable would drop chains from a verdict or a backup. |

## Shared keys

Four chains have the 38 secret files of one, and one file of endpoints for each further chain and host. `TestNothingThatASharedKeySignsIsValidOnAnotherChain` presents each kind
to the other chain in both directions, unchanged and with the receiver's ids written in, and then shows that the same code succeeds on its own chain.

| Kind | Why it is not valid elsewhere | Changed |
|---|---|---|
| Checkpoint, conflict, rotation, head confirmation | The message has the source id | No |
| Claim, transfer, both watermarks, credential | The message has the registry id | No |
| Certificate, succession | The message has the registry id, and the key is derived for the chain | The derivation |
| Operator token | Each registry has an independent one, on its own line of the file | Yes |
| Peer and gateway certificate | The name has the chain's random scope, and both ends compare it | Yes |

- **Peer connections were the real gap.** Nothing in the handshake named a registry, because each cluster had its own authority. With a shared one, a wrong port would have fed one chain's
  Raft messages to another. The first idea was to name the registry in ALPN and keep one certificate. But then a replica or gateway that was removed before a chain was added
  would hold a valid certificate for it. A certificate for each chain is a public file, so it costs no secret.
- **Tokens derived from one secret** would keep the file to one line. But a deployment that began with one chain sends that secret itself to the first chain, whose replicas could derive the rest.
- **The scope is random, not the registry id,** because a restore keeps the id. A restore used to cut off the old replicas by a new authority, which one chain cannot have. A new scope does the same, and
  gives new signers through the derivation. That is the only reason for deriving them.
- A restore was also recognized by its new authority, so that later unfreezes are not merged back. `chain.json` therefore lists the signers that each restore replaced.
- A key that was replaced on a host is still in the cluster directory, and a new chain would trust it. `bcr init chain` refuses if a running chain no longer designates it.

## Trial

A deployment of a05afb7 on five loopback hosts, run from its units' command lines, took a claim, was restarted on the new binary, and gained Base and OP Mainnet with one command in 3.6 s.
The first chain's processes kept running. For one chain, the new `bcr init` writes the same file names and identical units. With one chain stopped, `backup` and `audit`
finished the other two and failed after 16 s, and the repeated backup saved only the third. All three were restored from one archive. `init chain` was killed once while it staged a chain, and then repeated.

The trial found that `rotate token --chain base` waited for a stopped third chain, and that the exit code of `cluster status` named no chain. Both are fixed.
No systemd ran the units, so the slices' weights are unmeasured. `systemd-analyze verify` objects only to the missing binary.

An idle chain costs a host 0.21 cores and 0.6 GB of anonymous memory, of which 0.39 GB is the source's. That is a simulated chain with a block every second, on a busy machine.

## Capacity

`scripts/measure-chains` runs `workloads/chains.json` on several registries at once: five replicas, a source and three watchers each, with 256 closed-loop borrowers, proofs built
beforehand, claims of at most 100 members, one verdict a claim and no fault. The harness starts each registry as a cluster of its own. That has the processes of a deployment's
chains, which share only files of keys. The cores also run the generators. The rows alternated, three runs of 15 s each, at 739ee834 on a machine whose other cores were busy. No run had a violation.

| Chains | Cores | Settled a second, in all | Replicas' CPU time for a claim, µs | Slowest refutation, s |
|---|---|---|---|---|
| 1 | 1 | 462, 601, 617 | 1,169 to 1,589 | 0.45 |
| 2 | 1 each | 981, 1,018, 930 | 1,442 to 1,614 | 0.68 |
| 3 | 1 each | 1,277, 1,505, 1,560 | 1,471 to 1,603 | 0.62 |
| 1 | 3 | 1,904, 1,888, 2,257 | 936 to 1,090 | 0.22 |
| 2 | 3, shared | 1,880, 1,798, 1,809 | 1,153 to 1,246 | 0.45 |
| 4 | 3, shared | 1,455, 1,314, 1,464 | 1,435 to 1,544 | 1.09 |

With a core for each, three chains settle 2.5 times the median of one. But on cores that one chain already saturates, further chains only divide them: two settle 5% less in all, and four 24% less.
A claim then costs more, probably because each registry's fixed work and batches are spread over fewer claims. Each chain got within 14% of an equal share.
So chains add capacity only together with cores, or once one registry's serial limit is reached, which three cores are far from.

## Sizes

No real chain was within reach, so the guide's table multiplies unit costs by estimated counts.

| Bytes on one host | For a block | For an event | Origin |
|---|---|---|---|
| `blocks/` | 100 | 60 | `bcr source import` of mainnet blocks 14,000,002 to 14,000,009: 190,966 bytes for 3,310 events. Four blocks from 17,062,257 to 22,869,878 gave 47 to 65. The block's part is its offset and first frame. |
| `groups/` | 84 | 12 | Its format |
| Headers of the source, attestor and replica | 81, 81 and 44 | | Their formats |
| The source's index and the index server's | | 5.9 each, and 13 at the peak of a build | The simulated `full` chain. Real events may have more distinct addresses. |
| Sum | 390 | 84 | |

Heights in January 2027 follow from 12 s a block on Ethereum and 2 s on Base and OP Mainnet. Arbitrum's is a little above the highest deployment height in the built-in policies.
The 400 events of an Ethereum block are the mean of the eight blocks above. **The rollups' events a block are guesses,** for which a search found no source, and they decide most of the disk.
Memory is the sum of the limits for a replica (4 GiB), a source and an index server (2 each) and 1 for the other three daemons.
