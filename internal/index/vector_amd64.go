//go:build !purego

package index

import "golang.org/x/sys/cpu"

// hasVectors reports whether the functions of this file are available. Each is an AVX-512 version of the method that
// calls it. See journal/index-queries.md and journal/index-groups.md for what they gain.
var hasVectors = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512CD && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL &&
	cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VPOPCNTDQ && cpu.X86.HasBMI2

//go:noescape
func prefetchFilterVector(filter *byte, wordCount uint64, hashes []uint64)

//go:noescape
func probeFilterVector(batch *candidateBatch, target *segment, lookup *recordLookup, plan *queryPlan, firstKey, endKey int)

//go:noescape
func findGroupsVector(batch *candidateBatch, target *segment)

//go:noescape
func matchPostingsVector(data *byte, group *postingGroup, keys *keyRange) uint32

//go:noescape
func scanTagsVector(data *byte, position, width, count uint64, tags *tagSet) uint64

// computeRanksVector leaves a rank unresolved if it depends on an unverified page, on a bucket with maxFieldWidth
// values or more, or on low bits wider than half of maxFieldWidth.
//
//go:noescape
func computeRanksVector(batch *rankBatch, target *segment)
