package load

import (
	"bytes"
	"context"
	"io"
	"net/http"

	"google.golang.org/protobuf/encoding/protowire"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// maxCopiedProofSize is the largest proven_members field that is marshaled with the rest of its request.
const maxCopiedProofSize = 32 << 10

var provenMembersNumber = new(bcrv1.SubmitClaimRequest).ProtoReflect().Descriptor().Fields().ByName("proven_members").Number()

type provenMembersKey struct{}

// uploadClaim is SubmitClaim without a copy of a large proven_members field. During an outage thousands of
// submissions are in flight, and their copies would take gigabytes.
func (r *replica) uploadClaim(ctx context.Context, request *bcrv1.SubmitClaimRequest) (*bcrv1.SubmitClaimResponse, error) {
	if len(request.GetProvenMembers()) > maxCopiedProofSize {
		ctx = context.WithValue(ctx, provenMembersKey{}, request.GetProvenMembers())
		request = &bcrv1.SubmitClaimRequest{Claim: request.GetClaim(), Signature: request.GetSignature()}
	}
	return r.SubmitClaim(ctx, request)
}

// uploader appends the field that uploadClaim left out to the marshaled request. The bytes on the wire are those
// of the whole message.
type uploader struct{ *http.Client }

func (u uploader) Do(request *http.Request) (*http.Response, error) {
	if proven, ok := request.Context().Value(provenMembersKey{}).([]byte); ok {
		prefix := protowire.AppendVarint(protowire.AppendTag(nil, provenMembersNumber, protowire.BytesType), uint64(len(proven)))
		request.Body = io.NopCloser(io.MultiReader(request.Body, bytes.NewReader(prefix), bytes.NewReader(proven)))
		request.ContentLength += int64(len(prefix) + len(proven))
		request.GetBody = nil
	}
	return u.Client.Do(request)
}
