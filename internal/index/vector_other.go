//go:build !amd64 || purego

package index

var hasVectors = false

const noVectors = "index: the vector functions need AVX-512"

func prefetchFilterVector(*byte, uint64, []uint64) { panic(noVectors) }
func probeFilterVector(*candidateBatch, *segment, *recordLookup, *queryPlan, int, int) {
	panic(noVectors)
}
func findGroupsVector(*candidateBatch, *segment)                   { panic(noVectors) }
func matchPostingsVector(*byte, *postingGroup, *keyRange) uint32   { panic(noVectors) }
func scanTagsVector(*byte, uint64, uint64, uint64, *tagSet) uint64 { panic(noVectors) }
func computeRanksVector(*rankBatch, *segment)                      { panic(noVectors) }
