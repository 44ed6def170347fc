package node_test

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// newLargestFilter returns a filter of claim.MaxTerms clauses.
func newLargestFilter(variant byte) *claim.Filter {
	terms := make([]claim.Term, claim.MaxTerms)
	for i := range terms {
		terms[i] = claim.Term{Contract: common.Address{1, variant, byte(i >> 8), byte(i)}, Topic0: common.Hash{1, byte(i >> 8), byte(i)}, Slot: claim.Topic1}
	}
	filter, _ := claim.NewFilter(terms)
	return filter
}

// floods prepare the request of each kind that needs the most memory, and return the function that sends it to
// replica 1.
var floods = map[string]func(*testCluster) (clientCount int, send func(context.Context) error){
	"largest claims": func(c *testCluster) (int, func(context.Context) error) {
		draft := c.draftClaim(largestHistory)
		draft.MembersRoot[0] ^= 1 // The last check fails, so the disk does not fill.
		request, _ := draft.signRequest()
		return 200, func(ctx context.Context) error { return getError(c.GetReplica(1).Client.SubmitClaim(ctx, request)) }
	},
	"largest claims in JSON": func(c *testCluster) (int, func(context.Context) error) {
		request := &bcrv1.SubmitClaimRequest{ProvenMembers: make([]byte, claim.MaxProvenMembersSize)}
		replica := newHTTP2Client(c.t, c.GetReplica(1).ClientURL, new(http.Transport), connect.WithProtoJSON())
		return 50, func(ctx context.Context) error { return getError(replica.SubmitClaim(ctx, request)) }
	},
	"empty clauses": func(c *testCluster) (int, func(context.Context) error) {
		request := &bcrv1.GetVerdictRequest{Policy: &bcrv1.Policy{Filter: &bcrv1.Filter{}}}
		request.Policy.Filter.ProtoReflect().SetUnknown(slices.Repeat([]byte("\x0a\x00"), 130_000))
		return 500, func(ctx context.Context) error { return getError(c.GetReplica(1).Client.GetVerdict(ctx, request)) }
	},
	"member lists": func(c *testCluster) (int, func(context.Context) error) {
		request := &bcrv1.ListMembersRequest{ClaimId: c.sealClaim(c.draftClaim(largestHistory)).GetClaimId()}
		return 200, func(ctx context.Context) error { return getError(c.GetReplica(1).Client.ListMembers(ctx, request)) }
	},
	"bodies": func(c *testCluster) (int, func(context.Context) error) {
		request := &bcrv1.GetBodyRequest{ClaimId: c.sealClaim(c.draftClaim(largestHistory)).GetClaimId()}
		return 200, func(ctx context.Context) error { return getError(c.GetReplica(1).Client.GetBody(ctx, request)) }
	},
	"claim lists": func(c *testCluster) (int, func(context.Context) error) {
		c.sealLargestFilters()
		request := &bcrv1.ListClaimsRequest{PageSize: 1000}
		return 200, func(ctx context.Context) error { return getError(c.GetReplica(1).Client.ListClaims(ctx, request)) }
	},
	"certified books": func(c *testCluster) (int, func(context.Context) error) {
		c.sealClaim(c.draftClaim(inlineHistory))
		request := &bcrv1.CertifyBookRequest{Wallets: slices.Repeat([]string{inlineHistory.wallet.Hex()}, 10_000), Policy: pastPolicy}
		service := bcrv1connect.NewCertificateServiceClient(http.DefaultClient, c.GetReplica(1).ClientURL, client.WithDefaults())
		return 200, func(ctx context.Context) error { return getError(service.CertifyBook(ctx, request)) }
	},
	"verdict batches": func(c *testCluster) (int, func(context.Context) error) {
		c.sealClaim(c.draftClaim(inlineHistory))
		request := &bcrv1.BatchGetVerdictsRequest{
			Wallets: slices.Repeat([]string{inlineHistory.wallet.Hex()}, 10_000),
			Policy:  &bcrv1.Policy{Filter: testFilter.ToProto(), Target: &bcrv1.Policy_ThroughHeight{}},
		}
		return 200, func(ctx context.Context) error {
			return getError(c.GetReplica(1).Client.BatchGetVerdicts(ctx, request))
		}
	},
	"unread streams": func(c *testCluster) (int, func(context.Context) error) {
		c.sealLargestFilters()
		return 2000, func(ctx context.Context) error {
			_, err := c.GetReplica(1).Client.StreamDecisions(ctx, &bcrv1.StreamDecisionsRequest{})
			<-ctx.Done()
			return err
		}
	},
}

func getError[T any](_ T, err error) error { return err }

func (c *testCluster) sealLargestFilters() {
	draft := c.draftClaim(emptyHistory)
	for variant := range byte(200) {
		draft.Filter = newLargestFilter(variant)
		c.sealClaim(draft)
	}
}

// BenchmarkMemoryUnderFlood sends one replica far more of one kind of request than it admits, for 5 s an
// iteration, and reports its peak resident memory. The replica's writable memory has a hard limit, past which it
// crashes and the benchmark fails. Run it with -benchtime 1x on Linux.
func BenchmarkMemoryUnderFlood(b *testing.B) {
	const hardLimitBytes = 2 << 30
	b.Setenv("GOMAXPROCS", "4")
	b.Setenv("GOMEMLIMIT", "1GiB")
	for name, prepare := range floods {
		b.Run(name, func(b *testing.B) {
			cluster := startCluster(b)
			output, err := exec.CommandContext(b.Context(), "prlimit",
				fmt.Sprint("--pid=", cluster.GetReplica(1).PID()), fmt.Sprint("--data=", hardLimitBytes)).CombinedOutput()
			require.NoError(b, err, string(output))
			clientCount, send := prepare(cluster)
			var peakBytes float64
			var overloadedCount atomic.Int64
			for b.Loop() {
				refutation := cluster.sealFalseClaim(longWindowMs)
				ctx, cancel := context.WithTimeout(b.Context(), 5*time.Second)
				stop := repeatInBackground(b, clientCount, func(int) {
					if apierror.ReasonOf(send(ctx)) == apierror.Overloaded {
						overloadedCount.Add(1)
					}
					time.Sleep(pollInterval)
				})
				for ; ctx.Err() == nil; time.Sleep(2 * pollInterval) {
					peakBytes = max(peakBytes, cluster.getMetric("process_resident_memory_bytes"))
				}
				cancel()
				stop()
				require.NoError(b, cluster.GetReplica(1).CheckRunning())
				cluster.requireRefuted(refutation)
			}
			b.ReportMetric(peakBytes/(1<<20), "peak-MiB")
			b.ReportMetric(float64(overloadedCount.Load()), "refusals")
		})
	}
}
