package api

import (
	"bytes"
	"context"
	"encoding/binary"
	"mime"
	"net/http"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	// grpcPrefixBytes is the size of the flags byte and the big-endian length before a gRPC message.
	grpcPrefixBytes = 5
	// maxJSONCommas bounds the number of values in a SubmitClaimRequest in JSON.
	maxJSONCommas = 16 * claim.MaxTerms
)

var provenMembersField = (*bcrv1.SubmitClaimRequest)(nil).ProtoReflect().Descriptor().Fields().ByName("proven_members").Number()

var (
	errMalformedUpload = apierror.New(apierror.InvalidArgument, "the request body is not one uncompressed SubmitClaimRequest")
	errClaimTooLarge   = apierror.New(apierror.LimitExceeded,
		"the fields other than proven_members exceed %d bytes or %d values", admission.MaxMessageBytes, maxJSONCommas)
)

func splitBody(request *http.Request, body []byte) (message, provenMembers []byte, err error) {
	if request.URL.Path != bcrv1connect.RegistryServiceSubmitClaimProcedure {
		return body, nil, nil
	}
	return detachProvenMembers(request.Header.Get("Content-Type"), body)
}

// detachProvenMembers removes proven_members from the body of a binary SubmitClaimRequest, and returns them as a slice of
// body. Connect would otherwise copy those megabytes twice. It also bounds the other fields, whose decoded form can be
// fifty times their size.
func detachProvenMembers(contentType string, body []byte) (message, provenMembers []byte, err error) {
	mediaType, _, _ := mime.ParseMediaType(contentType) // Connect refuses an invalid type.
	switch mediaType {
	case "application/proto":
		return splitClaimMessage(nil, body)
	case "application/grpc", "application/grpc+proto", "application/grpc-web", "application/grpc-web+proto":
		return splitClaimEnvelope(body)
	}
	if strings.HasSuffix(mediaType, "json") && bytes.Count(body, []byte(",")) > maxJSONCommas {
		return nil, nil, errClaimTooLarge
	}
	return body, nil, nil
}

func splitClaimEnvelope(envelope []byte) (remainder []byte, proven claim.ProvenMembers, err error) {
	if len(envelope) < grpcPrefixBytes || envelope[0] != 0 ||
		int64(binary.BigEndian.Uint32(envelope[1:])) != int64(len(envelope)-grpcPrefixBytes) {
		return nil, nil, errMalformedUpload
	}
	remainder, proven, err = splitClaimMessage(make([]byte, grpcPrefixBytes), envelope[grpcPrefixBytes:])
	if err != nil {
		return nil, nil, err
	}
	binary.BigEndian.PutUint32(remainder[1:], uint32(len(remainder)-grpcPrefixBytes))
	return remainder, proven, nil
}

// splitClaimMessage appends every field of message except proven_members to remainder.
func splitClaimMessage(remainder, message []byte) (_ []byte, proven claim.ProvenMembers, _ error) {
	for len(message) > 0 {
		number, wireType, fieldLength := protowire.ConsumeField(message)
		switch {
		case fieldLength < 0:
			return nil, nil, errMalformedUpload
		case number == provenMembersField && wireType == protowire.BytesType:
			_, _, tagLength := protowire.ConsumeTag(message)
			proven, _ = protowire.ConsumeBytes(message[tagLength:])
		case len(remainder)+fieldLength > admission.MaxMessageBytes:
			return nil, nil, errClaimTooLarge
		default:
			remainder = append(remainder, message[:fieldLength]...)
		}
		message = message[fieldLength:]
	}
	return remainder, proven, nil
}

// getProvenMembers returns the request's proven_members, which are valid only until the handler returns.
func getProvenMembers(ctx context.Context, request *bcrv1.SubmitClaimRequest) claim.ProvenMembers {
	if proven := admission.GetPayload(ctx); proven != nil {
		return proven
	}
	return request.GetProvenMembers()
}
