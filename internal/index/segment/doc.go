// Package segment defines the layout of an index segment, and reads its fields with verified checksums.
//
// # Files
//
// A file FROM-THROUGH.segment holds an inclusive height range. It appears by an atomic rename, and supersedes the
// files whose ranges it contains. Background merges keep each segment 16 times larger than all later ones together.
// The latest blocks are in FROM-THROUGH.tail, a segment of under 32,768 postings that is replaced for each block
// without fsync. The writer discards a tail that a power loss damaged, and indexes its blocks again.
//
// attestor-epoch.json records the attestor epoch in which the directory's first block was added. The index takes no
// blocks of an earlier epoch. A source's own index moves to each epoch whose attestors sign its head.
//
// # Format 3
//
// A key is a topic 0, a contract and a slot mask. An event has one posting for each distinct subject, under the mask
// of all slots that hold it. For scopes without a subject it has one more, under the mask 1 and one of four addresses
// derived from its topic 0. A posting is only a height. Integers and bit fields are little-endian, except a key's
// mask.
//
// Key ids follow the posting counts of their topic 0 and contract, in descending order. The first 65,536, the frequent
// keys, are then gathered by topic 0 and mask, so the busy contracts of a filter clause have neighboring ids.
//
// The sections of a file are:
//
//   - Up to 4,096 partitions, selected by the high bits of an address's XXH64. Each is a hash table of 24-byte slots
//     (address, record offset + 1) in hash order, and then one [Record] for each address.
//   - The key table: the keys in ascending order, each with its id and posting count in 66 bytes.
//   - The partition table: each partition's offset, home slot count and slot count.
//   - The CRC-32C of each 4 KiB of the sections above.
//   - The footer: source id, shard, heights, event, posting and key counts, section offsets, "bcrindex", the format
//     version, and its own CRC-32C.
//
// A record's Bloom filter has 16 bits for each list. The heights of a [PostingGroup] are Elias-Fano coded, with a rank
// sample every 128 buckets. A sparse group has up to 32 postings. A dense one has frequent keys within 16 to 256 ids,
// and a count row every 256 to 4,096 postings.
//
// The cost of a count thus grows with the number of groups that a scope selects, not with the number of events. A
// process caches up to 32 MiB of resolved filters for each segment. Only a server caches counts.
package segment
