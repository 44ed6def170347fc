package client_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func startFixedBodyServer(t *testing.T, body []byte) string {
	return startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/proto")
		_, _ = writer.Write(body)
	}))
}

func TestTruncatedResponseFailsOver(t *testing.T) {
	wallets := []string{"0x00000000000000000000000000000000000000AA", "0x00000000000000000000000000000000000000bb"}
	verdicts := []*bcrv1.Verdict{{Wallet: "0x00000000000000000000000000000000000000aa"}, {Wallet: wallets[1]}}
	for name, test := range map[string]struct {
		expected proto.Message
		// minFieldCount is the number of fields in the shortest body that is detectably truncated.
		minFieldCount int
		sendRequest   func(context.Context, *client.Client) (proto.Message, error)
	}{
		"BatchGetVerdicts": {&bcrv1.BatchGetVerdictsResponse{CommitIndex: 9, Verdicts: verdicts}, 0, func(ctx context.Context, c *client.Client) (proto.Message, error) {
			return c.BatchGetVerdicts(ctx, &bcrv1.BatchGetVerdictsRequest{Wallets: wallets})
		}},
		"CertifyBook": {&bcrv1.CertifyBookResponse{Verdicts: verdicts, Certificate: &bcrv1.Certificate{}}, 0, func(ctx context.Context, c *client.Client) (proto.Message, error) {
			return c.NewCertificateService().CertifyBook(ctx, &bcrv1.CertifyBookRequest{Wallets: wallets})
		}},
		"GetBlockTimes": {&bcrv1.GetBlockTimesResponse{Timestamps: []uint64{5}}, 0, func(ctx context.Context, c *client.Client) (proto.Message, error) {
			return c.GetBlockTimes(ctx, &bcrv1.GetBlockTimesRequest{Heights: []uint64{1}})
		}},
		"GetVerdict": {&bcrv1.GetVerdictResponse{CommitIndex: 9, Verdict: verdicts[0]}, 0, func(ctx context.Context, c *client.Client) (proto.Message, error) {
			return c.GetVerdict(ctx, &bcrv1.GetVerdictRequest{})
		}},
		"GetClaim": {&bcrv1.GetClaimResponse{CommitIndex: 9, Claim: &bcrv1.SealedClaim{}}, 0, func(ctx context.Context, c *client.Client) (proto.Message, error) {
			return c.GetClaim(ctx, &bcrv1.GetClaimRequest{})
		}},
		"GetHistory": {&bcrv1.GetHistoryResponse{Events: []*bcrv1.HistoryEvent{{}, {}}, EventCount: 1, UncountedEventCount: 1}, 1, func(ctx context.Context, c *client.Client) (proto.Message, error) {
			return c.GetHistory(ctx, &bcrv1.GetHistoryRequest{})
		}},
		"ListRequiredMembers": {newRequiredMembers(1, 2), 0, func(ctx context.Context, c *client.Client) (proto.Message, error) {
			return c.ListRequiredMembers(ctx, &bcrv1.ListRequiredMembersRequest{})
		}},
		"PlanClaims": {&bcrv1.PlanClaimsResponse{Ranges: []*bcrv1.PlannedRange{{}, {}}, Context: &bcrv1.SigningContext{}}, 0, func(ctx context.Context, c *client.Client) (proto.Message, error) {
			return c.PlanClaims(ctx, &bcrv1.PlanClaimsRequest{})
		}},
		"ListMembers": {&bcrv1.ListMembersResponse{Members: []*bcrv1.Event{{}, {}}, MemberCount: 2}, 1, func(ctx context.Context, c *client.Client) (proto.Message, error) {
			return c.ListMembers(ctx, &bcrv1.ListMembersRequest{})
		}},
		"ListVerdictClaims": {&bcrv1.ListVerdictClaimsResponse{ClaimIds: []string{"0x01", "0x02"}, ClaimCount: 2}, 1, func(ctx context.Context, c *client.Client) (proto.Message, error) {
			return c.ListVerdictClaims(ctx, &bcrv1.ListVerdictClaimsRequest{})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			body, err := proto.Marshal(test.expected)
			require.NoError(t, err)
			completeURL := startFixedBodyServer(t, body)
			for fieldCount, length := 0, 0; length < len(body); fieldCount++ {
				if fieldCount >= test.minFieldCount {
					urls := []string{startFixedBodyServer(t, body[:length]), completeURL}
					response, err := test.sendRequest(t.Context(), newClient(t, client.Config{ReplicaURLs: urls}))
					require.NoError(t, err)
					require.True(t, proto.Equal(test.expected, response), "accepted the first %d fields", fieldCount)
				}
				_, _, fieldLength := protowire.ConsumeField(body[length:])
				length += fieldLength
			}
		})
	}
}

func TestVerdictOfAnotherWalletIsRejected(t *testing.T) {
	body, err := proto.Marshal(&bcrv1.BatchGetVerdictsResponse{Verdicts: []*bcrv1.Verdict{{Wallet: "0x02"}, {Wallet: "0x01"}}})
	require.NoError(t, err)
	registry := newClient(t, client.Config{ReplicaURLs: []string{startFixedBodyServer(t, body)}, AttemptTimeout: time.Minute, RetryTimeout: time.Nanosecond})
	_, err = registry.BatchGetVerdicts(t.Context(), &bcrv1.BatchGetVerdictsRequest{Wallets: []string{"0x01", "0x02"}})
	require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err))
	require.ErrorContains(t, err, `verdicts[0] of the response has the wallet "0x02", expected 0x01`)
}
