//go:build !amd64 || purego

package index

var hasVectors = false

const noVectors = "index: the vector functions need AVX-512"

func computeRanksVector(*rankBatch, *segment) { panic(noVectors) }
