package node_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/node"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// mutateField clears or changes one field of message, at any depth.
func mutateField(random *rand.Rand, message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	if fields.Len() == 0 {
		return
	}
	field := fields.Get(random.IntN(fields.Len()))
	switch {
	case random.IntN(5) == 0 || field.IsMap():
		message.Clear(field)
	case field.IsList():
		list := message.Mutable(field).List()
		list.Append(mutateValue(random, list.NewElement()))
	case field.Message() != nil:
		mutateField(random, message.Mutable(field).Message())
	default:
		message.Set(field, mutateValue(random, message.Get(field)))
	}
}

func mutateValue(random *rand.Rand, value protoreflect.Value) protoreflect.Value {
	number := []uint64{0, 1, getChain().Head(), math.MaxInt64, math.MaxUint64, random.Uint64() >> random.IntN(64)}[random.IntN(6)]
	mutateBytes := func(content []byte) []byte {
		if index := random.IntN(len(content) + 1); index < len(content) && random.IntN(3) > 0 {
			return slices.Concat(content[:index], []byte{byte(random.IntN(128))}, content[index+1:])
		}
		return content[:random.IntN(len(content)+1)]
	}
	switch current := value.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(!current)
	case uint32:
		return protoreflect.ValueOf(uint32(number))
	case uint64:
		return protoreflect.ValueOf(number)
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(number))
	case string:
		return protoreflect.ValueOf(string(mutateBytes([]byte(current))))
	case []byte:
		return protoreflect.ValueOf(mutateBytes(current))
	case protoreflect.Message:
		mutateField(random, current)
	}
	return value
}

// A panic in a call is reported as INTERNAL, and any other ends the test's process.
func TestNoMultiplexedCallPanics(t *testing.T) {
	const seed, requestCount, callsPerRequest = 1, 60, 16
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		random, wallet := rand.New(rand.NewPCG(seed, 0)), inlineHistory.wallet.Hex()
		submission, _ := cluster.draftClaim(inlineHistory).signRequest()
		policy := &bcrv1.Policy{Filter: testFilter.ToProto(), AllowNonstandard: true}
		for _, valid := range []proto.Message{
			submission, &bcrv1.GetVerdictRequest{Wallet: wallet, Policy: policy}, &bcrv1.GetGapsRequest{Wallet: wallet, Policy: policy}, &bcrv1.GetRegistryRequest{},
			&bcrv1.ListRequiredMembersRequest{Scope: submission.GetClaim().GetScope()}, &bcrv1.PlanClaimsRequest{Wallet: wallet, Account: wallet, Policy: policy},
		} {
			method, successCount := strings.TrimSuffix(string(proto.MessageName(valid).Name()), "Request"), 0
			for range requestCount {
				var calls [][]byte
				for range callsPerRequest {
					calls = append(calls, cluster.encodeMutation(random, valid))
				}
				results, reason := cluster.callMultiplex(method, calls...)
				require.Zero(t, reason)
				for i, result := range results {
					require.NotEqual(t, apierror.Internal, result.GetError().GetDetail().GetReason(), "%s of %x: %v", method, calls[i], result)
					if result.GetError() == nil {
						successCount++
					}
				}
			}
			require.Positive(t, successCount, "no mutation of %s is valid", method)
		}
	})
}

// encodeMutation signs a changed claim again, so that it reaches the later checks.
func (c *memoryCluster) encodeMutation(random *rand.Rand, valid proto.Message) []byte {
	mutated := proto.Clone(valid)
	for range 1 + random.IntN(4) {
		mutateField(random, mutated.ProtoReflect())
	}
	if submission, ok := mutated.(*bcrv1.SubmitClaimRequest); ok {
		if statement, err := claim.FromProto(submission.GetClaim()); err == nil {
			signature, _ := statement.Sign(c.key)
			submission.Signature = signature.Hex()
		}
	}
	encoded, err := proto.Marshal(mutated)
	require.NoError(c.t, err)
	return encoded
}
