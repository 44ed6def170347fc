# Rules version 5 and state format 5

[apply-without-disk-reads.md](apply-without-disk-reads.md) has the reasons for the new tables and their speed. This entry is about what the log and the
disk hold, and how earlier data gets there.

## Problem

Packs take bodies out of the log, the audit needs each account's signature, the archive needs a list of packs, and apply needs other tables.
Each of those changes a command or a stored value. The last upgrade took eight steps, and the state machine still had code for three
earlier layouts on its hot path. So all of them share one new version of the rules and one of the format.

## Commands

| Question | Options | Choice |
|---|---|---|
| Claims in an entry | One, as before; all claims of a pack | A batch of up to 1,024, each decided by itself. One claim to an entry would repeat the pack's name, the registry, the source, the filter and the gateway's checkpoint. |
| Layout of a seal | The prototype's fixed 224 bytes; protobuf | Protobuf. The prototype measured little gain from a fixed layout. Each seal is a nested byte string, so apply decodes all into 32 reused messages. |
| The claim id | Recomputed by apply; carried | Carried. Its Keccak hashes would be a large part of apply's 6 µs. |
| A pack in the archive | A flag; the commit index at which the archive's URL was set | The index. With a flag, an operator who changed the URL between the upload and the seal would lose the pack. |
| "Archived and verified" | A record for each pack; the end of a prefix | The end of a prefix. Packs are numbered in seal order, so it is one number in the settings. |
| Kinds of members | In the positions; a file of their own; none | None. The file was built and deleted before anything wrote it. The proven set has the kinds of the claims that it has merged, and merges any other when a query needs them. Claims of earlier rules need that path anyway, and a byte for each member would add a sixth to the log. |

| Bytes | Rules 4 | Rules 5 |
|---|---|---|
| Log: an empty claim through a gateway, alone | 341 | 395 |
| Log: each further one of a batch | 341, and an entry's header | 212, of which 68 are the signature |
| Log: a claim of the standard mix, in batches of 100, with refutations and 4 bytes for each member's position | 1,245, with bodies of up to 128 members | 910 to 930, without any body |
| State: the same claim, after compactions of that moment | 1,020 to 1,230 | 1,020 to 1,250 |

Positions are now two thirds of the log. They stay in it because a refutation must not wait for a pack. In the state, the signature and the wallet
node take what the inline body took.

### Several seals at one commit index

Three places assumed one claim for each entry.

- The decision feed gave every seal the ordinal 0, and bounded its search for a cursor by the number of later entries. It now numbers the seals of an entry,
  and a page that ends inside one reports the previous index as complete.
- Proven events were keyed by commit index. The chunk number in that key now continues across the entry.
- A partial message of the sweep feed reported the commit index of its last record, which a watcher signs as passed. With a split entry, a false claim could have
  become final unswept. The message now stays below the index of the first claim that it leaves out. Watchers need no change.

## Earlier data

Replicas stop at different indexes, upgrade, and then apply the rest of an old log with the new code. Their state hashes must still agree.

| Option | Outcome |
|---|---|
| Keep the old tables for old claims, as formats 2 to 4 did | Not built. Every read would have a third path, and old wallets would keep their seek. |
| Migrate in ticks, as rules 3 did for spans | Not built. It keeps both readers for ever, because a log of that time can be replayed. |
| Convert in place | Not built. It needs less disk, but claims of formats 1 and 2 would stay in Pebble, and backups would need a second converter. |
| Stream the old pairs into a new generation, and derive the rest | Chosen. A directory, a peer's snapshot and a backup share one converter, and the existing marker makes it atomic. |

Everything that format 5 adds is a function of the claims in seal order, their settlements and the matches. Apply under rules 0 to 4 writes exactly that,
so the index of the upgrade leaves no trace. Three things had to give way for it:

- Groups of spans were formed for a sample of the seals, by commit index and clock. Now every sixteenth claim of a wallet forms one.
- The rank of a group with several filters depends on whether a series had one of them at the seal, which an old state does not record. Old claims count as if none had.
  A verdict on a wallet that third parties filled before the upgrade may therefore open more groups. Its answer is the same.
- An old state has only the last conditional seal of each account, filter and subject. Those keys stay, rules 4 still write them, and a check reads them only
  if a claim on the wallet follows the one that the client saw.

The cost is downtime and disk. A state of 6.3M claims and 2.8 GB took 82 s, of which 36 s were CPU time, on a busy disk, and became 3.3 GB. That is
one run. Linking the files of positions and inline bodies instead of copying them was not built.

## Checks

- The state machine of v0.5.0 computed digests of all results and reads for twelve seeded logs of about 2,500 commands, under rules 0 to 4 and across upgrades. The
  new code gives the same digests, and so do batches of one seal under rules 5.
- Four snapshots of v0.5.0 from the middle of those logs are converted, and hash like a replay to that index and to the end.
- The pinned hashes of each rules version could not stay, because they covered the dropped tables. v0.5.0 wrote a snapshot of each pinned state, and the hash
  of its conversion is the new pin. The replay gave all seven without a change.
- The data directory of each release is upgraded with a power loss before every write, and that of v0.5.0 with a full disk at every write.

## Wrong guesses

- I took the format from the directory's name. But the documented recovery renames a quarantined state to the current name, whatever its format. The content decides now.
- A signature made the simulation's transfers 67 bytes longer, and one fault test then failed its own precondition on the size of the log. Its transfers have no
  signature again, and its limits are unchanged.
- The refusal of an unsplit series claim for a large block served only keepers of v0.3.0, and looked like a rule that replays need. Every proposer had made the same
  check first, so no committed entry reaches it, and it is deleted.
