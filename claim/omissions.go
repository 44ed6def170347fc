package claim

import (
	"fmt"
	"slices"

	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// VerifyOmissions is VerifyOmission for each of the proofs that a source returned.
func (s *Scope) VerifyOmissions(source ledger.Source, checkpoint ledger.Checkpoint, members Positions, proofs []*bcrv1.EventProof) error {
	for _, message := range proofs {
		proof, err := ledger.EventProofFromProto(message)
		if err == nil {
			err = s.VerifyOmission(source, checkpoint, members, &proof)
		}
		if err != nil {
			return fmt.Errorf("the source returned an invalid proof: %w", err)
		}
	}
	return nil
}

// ListLastMatches returns the log index of each term's last match in block, latest first, or with isLatestOnly the first of
// them. It skips the events in excludedLogIndexes, which is in ascending order.
func (s *Scope) ListLastMatches(block *ledger.Block, excludedLogIndexes []uint32, isLatestOnly bool) []uint32 {
	var logIndexes []uint32
	var termIndexes []int
	isTermMatched := make([]bool, len(s.Filter.Terms()))
	for i := len(block.Events) - 1; i >= 0 && (!isLatestOnly || len(logIndexes) == 0); i-- {
		if _, isExcluded := slices.BinarySearch(excludedLogIndexes, uint32(i)); isExcluded || !s.ContainsPosition(block.Height, uint32(i)) {
			continue
		}
		isLastMatch := false
		termIndexes = s.Filter.AppendMatchingTerms(termIndexes[:0], &block.Events[i], s.Subject)
		for _, termIndex := range termIndexes {
			isLastMatch = isLastMatch || !isTermMatched[termIndex]
			isTermMatched[termIndex] = true
		}
		if isLastMatch {
			logIndexes = append(logIndexes, uint32(i))
		}
	}
	return logIndexes
}
