package certify

import (
	"context"
	"crypto/ecdsa"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/certificate"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/certify/certifypb"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/internal/testkit/transporttest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// cutOff is the kind of a signer that never answers.
const cutOff = bcrv1.VerdictKind_VERDICT_KIND_UNSPECIFIED

// fixedReplica reads one kind of verdict for every wallet.
type fixedReplica struct {
	Replica
	view *registry.View
	kind bcrv1.VerdictKind
	// losesQuorum makes it refuse requests after its read.
	losesQuorum bool
	// headTimestamp, unless 0, makes the verdict unknown under a policy that requires a later one.
	headTimestamp uint64
	// readCount may be nil.
	readCount *atomic.Int32
}

func (r fixedReplica) CancelOnRefusal(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if r.losesQuorum {
		cancel()
	}
	return ctx, cancel
}

func (r fixedReplica) ReadVerdicts(ctx context.Context, required *verdict.Policy, wallets []common.Address, read func(*registry.View) error) ([]*bcrv1.Verdict, error) {
	if r.readCount != nil {
		r.readCount.Add(1)
	}
	if r.kind == cutOff {
		<-ctx.Done()
		return nil, context.DeadlineExceeded
	}
	if r.headTimestamp != 0 && r.headTimestamp < required.MinHeadTimestamp {
		r.kind = bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN
	}
	return []*bcrv1.Verdict{{Wallet: wallets[0].Hex(), Kind: r.kind}}, read(r.view)
}

// certifyWithReads has the first of len(kinds) signers propose its verdict.
func certifyWithReads(t *testing.T, kinds ...bcrv1.VerdictKind) error {
	return startSigners(t, fixedReplica{losesQuorum: slices.Contains(kinds, cutOff)}, kinds...)(SingleVerdict)
}

// startSigners starts a copy of replica for each of kinds. It returns a function with which the first proposes its verdict.
func startSigners(t *testing.T, replica fixedReplica, kinds ...bcrv1.VerdictKind) func(Form) error {
	state := registrytest.New(t)
	view, initial := state.View(), *state.Config.Genesis
	initial.Signers = genesis.Signers{}
	var keys []*ecdsa.PrivateKey
	for i := range kinds {
		keys = append(keys, crypto.ToECDSAUnsafe(crypto.Keccak256([]byte{byte(i)})))
		initial.Signers[uint64(i+1)] = crypto.PubkeyToAddress(keys[i].PublicKey)
	}
	gate := admission.NewGate(admission.Config{})
	gate.WrapProcedure(verdictMethod, false, nil)
	gate.WrapProcedure(bookMethod, false, nil)
	var certifiers []*Certifier
	for i, endpoint := range transporttest.NewCluster(t, len(kinds)) {
		replica.view, replica.kind = view, kinds[i]
		certifiers = append(certifiers, New(Config{&initial, keys[i], replica, endpoint, gate, newPolicyParser(view)}))
	}
	return func(form Form) error {
		_, err := gate.AdmitPeerCall(t.Context(), verdictMethod, 0, 0, func(ctx context.Context) ([]byte, error) {
			_, err := certifiers[0].CertifyWallets(ctx, &bcrv1.Policy{Filter: state.NewFilter(registrytest.Liquidation).ToProto()}, []common.Address{{1}}, form)
			return nil, err
		})
		return err
	}
}

func TestBookIsCheckedByFurtherSignersOnlyIfAMajorityDoesNotSign(t *testing.T) {
	const clean, eventsFound, bookCount = bcrv1.VerdictKind_VERDICT_KIND_CLEAN, bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND, 40
	for _, other := range []bcrv1.VerdictKind{clean, eventsFound, cutOff} {
		var readCount atomic.Int32
		certify := startSigners(t, fixedReplica{readCount: &readCount}, clean, other, other, clean, clean)
		for range bookCount {
			require.NoError(t, certify(DatedBook))
		}
		require.Less(t, int(readCount.Load()), 4*bookCount, other)
	}
	err := startSigners(t, fixedReplica{}, clean, eventsFound, eventsFound, clean, eventsFound)(DatedBook)
	require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err))
}

func TestCertificateNeedsTheOwnReadsOfAMajority(t *testing.T) {
	const clean, eventsFound = bcrv1.VerdictKind_VERDICT_KIND_CLEAN, bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND
	require.NoError(t, certifyWithReads(t, clean, eventsFound, eventsFound, clean, clean))
	err := certifyWithReads(t, clean, eventsFound, eventsFound, clean, eventsFound)
	require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err))
	require.ErrorContains(t, err, "is VERDICT_KIND_EVENTS_FOUND")
}

func TestProposerWithoutAQuorumDoesNotWaitForTheTimeout(t *testing.T) {
	err := certifyWithReads(t, bcrv1.VerdictKind_VERDICT_KIND_CLEAN, cutOff, cutOff)
	require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err))
	require.ErrorContains(t, err, context.Canceled.Error())
}

func TestSignerRefusesTheFalseUnknownOfAProposerWithAWrongClock(t *testing.T) {
	const clean, unknown = bcrv1.VerdictKind_VERDICT_KIND_CLEAN, bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN
	state, gate := registrytest.New(t), admission.NewGate(admission.Config{})
	gate.WrapProcedure(verdictMethod, false, nil)
	key, initial := crypto.ToECDSAUnsafe(crypto.Keccak256()), *state.Config.Genesis
	initial.Signers = genesis.Signers{1: crypto.PubkeyToAddress(key.PublicKey)}
	replica := fixedReplica{view: state.View(), kind: clean, headTimestamp: uint64(time.Now().Add(45*time.Second - time.Hour).Unix())}
	signer := New(Config{&initial, key, replica, transporttest.NewCluster(t, 1)[0], gate, newPolicyParser(state.View())})
	checkProposal := func(kind bcrv1.VerdictKind, clockOffset time.Duration) error {
		_, err := gate.AdmitPeerCall(t.Context(), verdictMethod, 0, 0, func(ctx context.Context) ([]byte, error) {
			_, err := signer.checkVerdicts(ctx, &certifypb.Proposal{
				Policy:         &bcrv1.Policy{Filter: state.NewFilter(registrytest.Liquidation).ToProto()},
				PackedVerdicts: packVerdicts([]certificate.Verdict{{Wallet: common.Address{1}, Kind: kind}}),
				NowTimestamp:   uint64(time.Now().Add(clockOffset).Unix()),
			})
			return nil, err
		})
		return err
	}
	require.NoError(t, checkProposal(unknown, 0))
	for _, clockOffset := range []time.Duration{-2 * time.Hour, 2 * time.Hour, 50 * time.Second} {
		require.Equal(t, apierror.Unavailable, apierror.ReasonOf(checkProposal(unknown, clockOffset)))
		require.NoError(t, checkProposal(clean, clockOffset))
	}
}

func TestOnlyOneSuccessorOfASignerSetCommits(t *testing.T) {
	state := registrytest.New(t)
	encodeChange := func(genesisSet byte, sequence uint64) []byte {
		return registry.EncodeSignerChange(&registrypb.SignerChange{GenesisSet: []byte{genesisSet}, Sequence: sequence})
	}
	state.MustApply(encodeChange(1, 1))
	require.NotNil(t, state.Apply(encodeChange(1, 1)).Err)
	require.NotNil(t, state.Apply(encodeChange(1, 3)).Err)
	state.MustApply(encodeChange(1, 2))
	state.MustApply(encodeChange(2, 1))
}

func newPolicyParser(view *registry.View) func(context.Context, *bcrv1.Policy) (*verdict.Policy, error) {
	return func(_ context.Context, message *bcrv1.Policy) (*verdict.Policy, error) {
		return verdict.ResolvePolicy(view, message, time.Now())
	}
}
