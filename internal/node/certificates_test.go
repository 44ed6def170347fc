package node_test

import (
	"context"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/certificate"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var pastPolicy = policy.Policy{Filter: testFilter}.ToProtoAtHeight(0)

// startCertifyingCluster returns a cluster on which the wallet of emptyHistory is CLEAN under pastPolicy.
func startCertifyingCluster(t testing.TB) *testCluster {
	cluster := startCluster(t)
	draft := cluster.draftClaim(emptyHistory)
	draft.WindowMs = minWindowMs
	cluster.sealClaim(draft)
	cluster.waitUntil(func() bool {
		return cluster.certifyWallet(pastPolicy).Verdict.Kind == bcrv1.VerdictKind_VERDICT_KIND_CLEAN
	})
	return cluster
}

func (c *testCluster) parseCertificate(message *bcrv1.Certificate) *certificate.Certificate {
	parsed, err := certificate.FromProto(message)
	require.NoError(c.t, err)
	return parsed
}

func (c *testCluster) certifyWallet(requested *bcrv1.Policy) *certificate.Certificate {
	response, err := c.client.NewCertificateService().CertifyVerdict(c.t.Context(), &bcrv1.CertifyVerdictRequest{Wallet: emptyHistory.wallet.Hex(), Policy: requested})
	require.NoError(c.t, err)
	return c.parseCertificate(response.GetCertificate())
}

// buildRequirements accepts any age, because the test chain has fixed timestamps.
func (c *testCluster) buildRequirements() certificate.Requirements {
	required := c.Genesis.BuildRequirements(certificate.Policy{FilterHash: testFilter.Hash()})
	required.MaxAge = 100 * 365 * 24 * time.Hour
	return required
}

func (c *testCluster) requireCertified(expectedSequence uint64, expectedSignerCount int) {
	c.t.Helper()
	signed := c.certifyWallet(pastPolicy)
	require.NoError(c.t, signed.Verify(c.buildRequirements(), emptyHistory.wallet))
	require.Equal(c.t, expectedSequence, signed.SignerSet.Sequence)
	require.Len(c.t, signed.SignerSet.Signers, expectedSignerCount)
}

func TestCallerClockCannotWeakenACertificate(t *testing.T) {
	t.Parallel()
	cluster := startCertifyingCluster(t)
	blockTime := time.Unix(int64(cluster.certifyWallet(pastPolicy).Verdict.SweptTimestamp), 0)
	backdated := policy.Policy{Filter: testFilter, MaxAge: time.Minute, MaxLag: policy.MaxLagOff}.ToProtoAtTime(blockTime)
	unsigned, err := cluster.client.GetVerdict(t.Context(), &bcrv1.GetVerdictRequest{Wallet: emptyHistory.wallet.Hex(), Policy: backdated})
	require.NoError(t, err)
	require.Equal(t, bcrv1.VerdictKind_VERDICT_KIND_CLEAN, unsigned.GetVerdict().GetKind())
	require.Equal(t, bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN, cluster.certifyWallet(backdated).Verdict.Kind)

	backdated.MaxAgeMs = 0
	_, err = cluster.client.NewCertificateService().CertifyVerdict(t.Context(), &bcrv1.CertifyVerdictRequest{Wallet: emptyHistory.wallet.Hex(), Policy: backdated})
	requireReason(t, apierror.InvalidArgument, err)
}

func TestCertificatesVerifyFromGenesisAfterMembershipChanges(t *testing.T) {
	t.Parallel()
	cluster := startCertifyingCluster(t)
	cluster.requireCertified(0, 5)
	added, err := cluster.AddReplica()
	require.NoError(t, err)
	for range 2 {
		_, err = cluster.admin.AddReplica(t.Context(), &bcrv1.AddReplicaRequest{Replica: added.ToProto()})
		require.NoError(t, err)
		cluster.requireCertified(1, 6)
	}
	cluster.client = cluster.newClient(client.Config{ReplicaURLs: []string{added.ClientURL}, RetryTimeout: waitTimeout})
	for id := uint64(1); id <= 5; id++ {
		_, err = cluster.admin.RemoveReplica(t.Context(), &bcrv1.RemoveReplicaRequest{ReplicaId: id})
		require.NoError(t, err)
		cluster.RemoveReplica(id)
		cluster.requireCertified(1+id, 6-int(id))
	}
}

func TestRemovalThatLeavesNoRunningMajorityKeepsTheSigners(t *testing.T) {
	t.Parallel()
	cluster := startCertifyingCluster(t)
	cluster.GetReplica(4).Kill()
	cluster.GetReplica(5).Kill()
	cluster.requireCertified(0, 5)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := cluster.admin.RemoveReplica(ctx, &bcrv1.RemoveReplicaRequest{ReplicaId: 1})
	require.Error(t, err)
	cluster.requireCertified(0, 5)
}

func TestBookIsCertifiedAcrossTheLossOfTwoReplicas(t *testing.T) {
	t.Parallel()
	cluster := startCertifyingCluster(t)
	const walletCount = 5000
	certifier, err := cluster.client.NewBookCertifier(walletCount)
	require.NoError(t, err)
	wallets := []string{emptyHistory.wallet.Hex()}
	for i := range int64(walletCount - 1) {
		wallets = append(wallets, hexfield.FormatAddress(common.BigToAddress(big.NewInt(1<<40+i))))
	}
	for index, size := range certifier.ListBatchSizes() {
		_, err := certifier.CertifyBatch(t.Context(), index, &bcrv1.CertifyBookRequest{Wallets: wallets[:size], Policy: pastPolicy})
		require.NoError(t, err)
		if wallets = wallets[size:]; index < 2 {
			cluster.GetReplica(uint64(index + 1)).Kill()
		}
	}
	merged, leaves, err := certifier.MergeBatches(t.Context())
	require.NoError(t, err)
	require.Len(t, leaves, walletCount)
	require.NoError(t, cluster.parseCertificate(merged).VerifyBook(cluster.buildRequirements(), leaves))
	extracted, err := cluster.parseCertificate(merged).ExtractWallet(leaves, emptyHistory.wallet)
	require.NoError(t, err)
	require.NoError(t, extracted.Verify(cluster.buildRequirements(), emptyHistory.wallet))
}

func TestCertificateServiceRefusesInvalidRequests(t *testing.T) {
	t.Parallel()
	service := startCluster(t).client.NewCertificateService()
	for _, request := range []*bcrv1.CertifyBookRequest{{Policy: pastPolicy}, {Wallets: []string{testPayee}}} {
		_, err := service.CertifyBook(t.Context(), request)
		requireReason(t, apierror.InvalidArgument, err)
	}
	certifyBook := func(requested *bcrv1.Policy) *bcrv1.Certificate {
		response, err := service.CertifyBook(t.Context(), &bcrv1.CertifyBookRequest{Wallets: []string{testPayee}, Policy: requested})
		require.NoError(t, err)
		return response.GetCertificate()
	}
	requireMergeRefusal := func(expected apierror.Reason, books ...*bcrv1.Certificate) {
		t.Helper()
		_, err := service.MergeBooks(t.Context(), &bcrv1.MergeBooksRequest{Books: books})
		requireReason(t, expected, err)
	}
	book := certifyBook(pastPolicy)
	forged, ofOtherEpoch := proto.CloneOf(book), proto.CloneOf(book)
	forged.BookRoot, ofOtherEpoch.AttestorEpoch = common.Hash{1}.Hex(), 9
	requireMergeRefusal(apierror.InvalidSignature, book, forged)
	requireMergeRefusal(apierror.FailedPrecondition, book, ofOtherEpoch)
	requireMergeRefusal(apierror.InvalidArgument, book, certifyBook(policy.Policy{Filter: testFilter}.ToProtoAtHeight(1)))
	requireMergeRefusal(apierror.InvalidArgument, book, &bcrv1.Certificate{})
	requireMergeRefusal(apierror.InvalidArgument)
	requireMergeRefusal(apierror.InvalidArgument, slices.Repeat([]*bcrv1.Certificate{book}, certificate.MaxMergedBooks+1)...)
}
