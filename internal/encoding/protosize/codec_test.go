package protosize_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/encoding/protosize"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var address, hash = "0x" + strings.Repeat("a", 40), "0x" + strings.Repeat("a", 64)

func repeatValue[T any](value T, count int) []T { return slices.Repeat([]T{value}, count) }

func decodeMessage(t *testing.T, codec protosize.Codec, message proto.Message) error {
	encoded, err := codec.Marshal(message)
	require.NoError(t, err)
	return codec.Unmarshal(encoded, message.ProtoReflect().New().Interface())
}

func TestDensestValidRequestsAreAccepted(t *testing.T) {
	newScope := func(slots string, clauseCount int) *bcrv1.Scope {
		clause := &bcrv1.Clause{Contracts: []string{address}, Topic0S: []string{hash}, Slots: strings.Fields(slots)}
		return &bcrv1.Scope{Filter: &bcrv1.Filter{Clauses: repeatValue(clause, clauseCount)}}
	}
	book := &bcrv1.Certificate{
		RegistryId: hash, BookRoot: hash, Policy: &bcrv1.CertifiedPolicy{FilterHash: hash}, Signatures: []string{hash + hash},
		SignerSet: &bcrv1.SignerSet{Signers: []string{address}},
	}
	for i, request := range []proto.Message{
		newScope("", 4096), newScope("data0", 4096), newScope("topic1 topic2 topic3 data0 data1 data2 data3 data4 data5 data6 data7", 372),
		&bcrv1.SubmitClaimRequest{Claim: &bcrv1.Claim{Scope: newScope("data0", 4096)}, ProvenMembers: make([]byte, 11<<20)},
		&bcrv1.StreamVerdictsRequest{Wallets: repeatValue(address, 10_000), Cursors: make([]uint64, 10_000)},
		&bcrv1.MultiplexRequest{Requests: make([][]byte, 256)},
		&bcrv1.GetBlockTimesRequest{Heights: make([]uint64, 256)},
		&bcrv1.ProveEventsRequest{ExcludedLogIndexes: make([]uint32, 10_000)},
		&bcrv1.MergeBooksRequest{Books: repeatValue(book, 1000)},
	} {
		require.NoError(t, decodeMessage(t, protosize.Requests, request), i)
		text, err := protojson.Marshal(request)
		require.NoError(t, err)
		require.NoError(t, protosize.Requests.CheckJSON([]byte(strings.ReplaceAll(string(text), " ", ""))), i)
	}
}

func TestDensestValidResponsesAreAccepted(t *testing.T) {
	for i, response := range []proto.Message{
		&bcrv1.ListHeightsResponse{Heights: repeatValue[uint64](1<<14, 1<<20), Counts: repeatValue[uint32](1, 1<<20)},
		&bcrv1.CountEventsResponse{Counts: make([]uint64, 4096), Errors: repeatValue(&bcrv1.CountError{Reason: 1}, 4096)},
		&bcrv1.GetBlocksResponse{Blocks: repeatValue(make([]byte, 16), 1<<17)},
		&bcrv1.GetCoverageResponse{Segments: repeatValue(&bcrv1.IndexSegment{Name: address, Heights: new(bcrv1.HeightRange)}, 8000)},
	} {
		require.NoError(t, decodeMessage(t, protosize.Responses, response), i)
	}
}

func TestListsOfEmptyElementsAreRefused(t *testing.T) {
	const count = 1 << 19
	for i, message := range []proto.Message{
		&bcrv1.Scope{Filter: &bcrv1.Filter{Clauses: make([]*bcrv1.Clause, count)}},
		&bcrv1.Clause{Slots: make([]string, count)},
		&bcrv1.GetBlocksResponse{Blocks: make([][]byte, count)},
		&bcrv1.ListHeightsResponse{Heights: make([]uint64, count)},
	} {
		require.ErrorContains(t, decodeMessage(t, protosize.Requests, message), "too many elements", i)
		require.ErrorContains(t, decodeMessage(t, protosize.Responses, message), "too many elements", i)
	}
}
