package server

import (
	"github.com/wuyan-lending/bcr/internal/encoding/memberproof"
	"github.com/wuyan-lending/bcr/internal/encoding/protosize"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// recyclingCodec recycles the proofs of a response once it has encoded them. So each response must have proofs of its own, and
// its handler must keep no reference to them.
type recyclingCodec struct{ protosize.Codec }

// MarshalAppend is what Connect calls, once for each response.
func (c recyclingCodec) MarshalAppend(dst []byte, message any) ([]byte, error) {
	defer recycleProofs(message)
	return c.Codec.MarshalAppend(dst, message)
}

func recycleProofs(message any) {
	switch response := message.(type) {
	case *bcrv1.PrepareClaimResponse:
		memberproof.Recycle(response.GetProvenMembers())
	case *bcrv1.ProveMembersResponse:
		memberproof.Recycle(response.GetProvenMembers())
	case *bcrv1.BatchPrepareClaimsResponse:
		for _, element := range response.GetResponses() {
			recycleProofs(element)
		}
	case *bcrv1.BatchProveMembersResponse:
		for _, element := range response.GetResponses() {
			recycleProofs(element)
		}
	}
}
