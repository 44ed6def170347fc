package claim

import (
	"fmt"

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
