package unary

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var provenMembersNumber = new(bcrv1.SubmitClaimRequest).ProtoReflect().Descriptor().Fields().ByName("proven_members").Number()

// encodeRequest appends the encoding of request to dst, except for suffix, which follows it. suffix aliases the
// proven_members of a claim: during an outage thousands are in flight, and their copies would take gigabytes.
func encodeRequest(dst []byte, request proto.Message) (_, suffix []byte, err error) {
	submission, _ := request.(*bcrv1.SubmitClaimRequest)
	if suffix = submission.GetProvenMembers(); len(suffix) == 0 {
		dst, err = proto.MarshalOptions{}.MarshalAppend(dst, request)
		return dst, nil, err
	}
	dst, err = proto.MarshalOptions{}.MarshalAppend(dst, &bcrv1.SubmitClaimRequest{Claim: submission.GetClaim(), Signature: submission.GetSignature()})
	return protowire.AppendVarint(protowire.AppendTag(dst, provenMembersNumber, protowire.BytesType), uint64(len(suffix))), suffix, err
}

// decodeResponse decodes body into message, or returns the error that body holds.
func decodeResponse(response *http.Response, body []byte, message proto.Message) error {
	contentType := response.Header.Get("Content-Type")
	if response.StatusCode == http.StatusOK && contentType == "application/proto" {
		return proto.Unmarshal(body, message)
	}
	var fields struct {
		Code    connect.Code
		Message string
		Details []struct{ Type, Value string }
	}
	if json.Unmarshal(body, &fields) != nil || fields.Code == 0 {
		err := fmt.Errorf("unexpected HTTP status %d with content type %q", response.StatusCode, contentType)
		if response.StatusCode == http.StatusNotFound {
			return connect.NewError(connect.CodeUnimplemented, err)
		}
		return err
	}
	failure := connect.NewWireError(fields.Code, errors.New(fields.Message))
	for _, encoded := range fields.Details {
		value, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(encoded.Value, "="))
		if err != nil {
			return fmt.Errorf("decode the error detail %q: %w", encoded.Type, err)
		}
		detail, _ := connect.NewErrorDetail(&anypb.Any{TypeUrl: "type.googleapis.com/" + encoded.Type, Value: value}) // An Any cannot fail.
		failure.AddDetail(detail)
	}
	return failure
}
