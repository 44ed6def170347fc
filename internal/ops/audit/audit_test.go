package audit_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
	"github.com/wuyan-lending/bcr/internal/ops/audit"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/internal/testkit/singleseal"
	"github.com/wuyan-lending/bcr/ledger"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// The indexes of the decisions that startMock commits.
const (
	firstSealIndex    = 1
	refutationIndex   = 3
	finalizationIndex = 4
	transferIndex     = 5
)

// mockCluster serves one state as two replicas. tamper can change each response.
type mockCluster struct {
	bcrv1connect.UnimplementedRegistryServiceHandler
	bcrv1connect.UnimplementedAdminServiceHandler
	view *registry.View
	// pinIndex precedes the last decisions, as if they were committed during the audit.
	pinIndex  uint64
	replicaID uint64
	url       string
	tamper    func(response proto.Message) error
}

func applyTamper[Response proto.Message](cluster *mockCluster, response Response, err error) (Response, error) {
	if err != nil {
		return response, err
	}
	response = proto.CloneOf(response)
	return response, connecterror.Encode(cluster.tamper(response))
}

func (m *mockCluster) GetRegistry(context.Context, *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error) {
	return m.view.GetRegistry(), nil
}

func (m *mockCluster) GetReplicaStatus(context.Context, *bcrv1.GetReplicaStatusRequest) (*bcrv1.GetReplicaStatusResponse, error) {
	return applyTamper(m, &bcrv1.GetReplicaStatusResponse{ReplicaId: m.replicaID, Ready: true, Voters: []*bcrv1.Replica{{Id: 1, ClientUrl: m.url}, {Id: 2, ClientUrl: m.url + "/second"}}}, nil)
}

func (m *mockCluster) PinState(context.Context, *bcrv1.PinStateRequest) (*bcrv1.PinStateResponse, error) {
	return &bcrv1.PinStateResponse{CommitIndex: m.pinIndex}, nil
}

func (m *mockCluster) GetStateHash(ctx context.Context, _ *bcrv1.GetStateHashRequest) (*bcrv1.GetStateHashResponse, error) {
	hash, err := m.view.HashState(ctx)
	return applyTamper(m, &bcrv1.GetStateHashResponse{StateHash: hash.Hex()}, err)
}

func (m *mockCluster) GetSupply(context.Context, *bcrv1.GetSupplyRequest) (*bcrv1.GetSupplyResponse, error) {
	return applyTamper(m, m.view.GetSupply(), nil)
}

func (m *mockCluster) ListSeries(context.Context, *bcrv1.ListSeriesRequest) (*bcrv1.ListSeriesResponse, error) {
	response, err := m.view.ListSeries()
	return applyTamper(m, response, err)
}

func (m *mockCluster) GetBalance(_ context.Context, request *bcrv1.GetBalanceRequest) (*bcrv1.GetBalanceResponse, error) {
	response, err := m.view.GetBalance(common.HexToAddress(request.GetAccount()))
	return applyTamper(m, response, err)
}

func (m *mockCluster) GetClaim(_ context.Context, request *bcrv1.GetClaimRequest) (*bcrv1.GetClaimResponse, error) {
	sequence, _ := m.view.FindClaim(common.HexToHash(request.GetClaimId()))
	var positions claim.Positions
	if request.GetIncludePositions() {
		stored, _ := m.view.FindPositions(sequence)
		positions = stored.Decompress()
	}
	sealed, err := m.view.GetClaim(sequence)
	return applyTamper(m, &bcrv1.GetClaimResponse{Claim: sealed, Positions: positions}, err)
}

func (m *mockCluster) GetBody(ctx context.Context, request *bcrv1.GetBodyRequest) (*bcrv1.GetBodyResponse, error) {
	sequence, _ := m.view.FindClaim(common.HexToHash(request.GetClaimId()))
	body, _ := m.view.GetBody(sequence)
	members, err := registrytest.LoadMembers(ctx, body)
	return applyTamper(m, &bcrv1.GetBodyResponse{Body: bodycodec.CompressMembers(members)}, err)
}

func (m *mockCluster) StreamDecisions(_ context.Context, request *bcrv1.StreamDecisionsRequest, stream *connect.ServerStream[bcrv1.StreamDecisionsResponse]) error {
	page, _, err := m.view.ReadDecisions(request.GetFrom(), registry.CommitIndex(request.GetThroughCommitIndex()))
	if request.GetFrom().GetCommitIndex() == 0 {
		page, err = applyTamper(m, page, err)
	}
	if err != nil {
		return err
	}
	return stream.Send(page)
}

func startMock(t *testing.T, tamper func(proto.Message) error) audit.Config {
	key, err := crypto.GenerateKey()
	require.NoError(t, err)
	account := crypto.PubkeyToAddress(key.PublicKey)
	state := registrytest.New(t, func(config *registry.Config) {
		config.Genesis.Balances = map[common.Address]uint64{account: registrytest.InitialBalance}
	})
	transferFunds := func() uint64 {
		transfer := &claim.Transfer{Authorization: state.NewAuthorization(), Recipient: registrytest.Watcher, Amount: 5}
		transfer.Account = account
		signature, err := transfer.Sign(key)
		require.NoError(t, err)
		return uint64(state.MustApply(registry.EncodeTransfer(transfer, signature)).CommitIndex)
	}
	sealClaim := func(statement *claim.Claim, omitted ...ledger.Position) *registry.Seal {
		statement.Account = account
		seal := state.BuildSeal(statement, omitted...)
		seal.Signature, err = statement.Sign(key)
		require.NoError(t, err)
		state.MustApply(state.EncodeSeals(seal))
		return seal
	}
	state.RulesVersion = singleseal.RulesVersion // The first claim has no stored signature.
	state.AddBlocks(3, ledgertest.NewEvent(registrytest.Liquidation, registrytest.Borrower))
	unrefuted := sealClaim(state.NewClaim(0, 2), ledger.Position{})
	state.RulesVersion = statemachine.RulesVersion
	state.Refute(sealClaim(state.NewClaim(0, 2), ledger.Position{}), ledger.Position{})
	state.AdvanceClock(registrytest.WindowMs)
	cluster := &mockCluster{pinIndex: transferFunds(), tamper: tamper}
	state.SubmitEvidence(unrefuted, ledger.Position{})
	transferFunds()
	state.AddBlocks(1)
	state.AddSeries(3)
	sealClaim(state.NewSeriesClaim(3, 3))
	state.AddSeries(0)
	cluster.view = state.View()

	mux := http.NewServeMux()
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	cluster.url = "http://" + server.Listener.Addr().String()
	for i, prefix := range []string{"", "/second"} {
		replica, services := *cluster, http.NewServeMux()
		replica.replicaID = uint64(i + 1)
		services.Handle(bcrv1connect.NewRegistryServiceHandler(&replica))
		services.Handle(bcrv1connect.NewAdminServiceHandler(&replica))
		mux.Handle(prefix+"/", http.StripPrefix(prefix, services))
	}
	server.Start()
	t.Cleanup(server.Close)
	return audit.Config{Client: client.Config{ReplicaURLs: []string{server.URL}}, OperatorToken: "token"}
}

func auditMock(t *testing.T, tamper func(proto.Message) error) *cliv1.AuditReport {
	report, err := audit.Run(t.Context(), startMock(t, tamper))
	require.NoError(t, err)
	return report
}

// editResponse returns a tamper function that applies edit to the responses of one type.
func editResponse[Response proto.Message](edit func(Response)) func(proto.Message) error {
	return func(message proto.Message) error {
		if response, ok := message.(Response); ok {
			edit(response)
		}
		return nil
	}
}

func editDecision(index int, edit func(*bcrv1.Decision)) func(proto.Message) error {
	return editResponse(func(page *bcrv1.StreamDecisionsResponse) { edit(page.GetDecisions()[index]) })
}

func TestCorrectRegistryPasses(t *testing.T) {
	report := auditMock(t, func(proto.Message) error { return nil })
	require.Empty(t, report.GetViolations())
	require.EqualValues(t, 9, report.GetDecisionCount())
	require.EqualValues(t, 2, report.GetBodyCount())
	require.EqualValues(t, 1, report.GetUnsignedCount())
	require.Equal(t, registrytest.InitialBalance, report.GetTotalSupply())
	require.Len(t, report.GetStateHashes(), 2)
}

func TestProgressReachesTheClaimCount(t *testing.T) {
	config := startMock(t, func(proto.Message) error { return nil })
	lastReports := map[string][2]uint64{}
	config.ReportProgress = func(phase string, done, total uint64) { lastReports[phase] = [2]uint64{done, total} }
	_, err := audit.Run(t.Context(), config)
	require.NoError(t, err)
	require.Equal(t, [2]uint64{3, 3}, lastReports["claims"])
}

func TestOutageIsAnErrorAndNotAViolation(t *testing.T) {
	config := startMock(t, func(message proto.Message) error {
		if _, ok := message.(*bcrv1.GetClaimResponse); ok {
			return apierror.New(apierror.Unavailable, "the replica is shutting down")
		}
		return nil
	})
	config.Client.RetryTimeout = time.Millisecond
	_, err := audit.Run(t.Context(), config)
	require.ErrorContains(t, err, "read claim")
}

func TestOutageThatBeginsAtABodyIsNotAViolation(t *testing.T) {
	var isDown atomic.Bool
	config := startMock(t, func(message proto.Message) error {
		if _, ok := message.(*bcrv1.GetBodyResponse); ok {
			time.Sleep(100 * time.Millisecond) // The other reads finish first.
			isDown.Store(true)
		}
		switch message.(type) {
		case *bcrv1.GetBodyResponse, *bcrv1.GetClaimResponse:
			if isDown.Load() {
				return apierror.New(apierror.Unavailable, "the replica is shutting down")
			}
		}
		return nil
	})
	config.Client.RetryTimeout = time.Millisecond
	_, err := audit.Run(t.Context(), config)
	require.ErrorContains(t, err, "read claim")
}

func TestOutageThatEndsAfterABodyIsNotAViolation(t *testing.T) {
	var hasFailed atomic.Bool
	config := startMock(t, func(message proto.Message) error {
		if _, ok := message.(*bcrv1.GetBodyResponse); ok && !hasFailed.Swap(true) {
			return apierror.New(apierror.Unavailable, "the replica is shutting down")
		}
		return nil
	})
	config.Client.RetryTimeout = time.Nanosecond
	report, err := audit.Run(t.Context(), config)
	require.NoError(t, err)
	require.Empty(t, report.GetViolations())
}

func TestLostBodyWithEvictedPositionsIsAViolation(t *testing.T) {
	config := startMock(t, func(message proto.Message) error {
		stored, _ := message.(*bcrv1.GetClaimResponse)
		if _, isBody := message.(*bcrv1.GetBodyResponse); isBody || len(stored.GetPositions()) > 0 {
			return apierror.New(apierror.Unavailable, "the archive has no such object")
		}
		return nil
	})
	config.Client.RetryTimeout = time.Nanosecond
	report, err := audit.Run(t.Context(), config)
	require.NoError(t, err)
	require.Len(t, report.GetViolations(), 3, "two seals and the refutation of one of them")
	for _, violation := range report.GetViolations() {
		require.Contains(t, violation, "is unreadable")
	}
}

func TestAnotherRegistryIsAnError(t *testing.T) {
	config := startMock(t, func(proto.Message) error { return nil })
	config.Client.RegistryID = common.MaxHash
	_, err := audit.Run(t.Context(), config)
	require.ErrorContains(t, err, "but the genesis file names")
}

func TestEachDefectIsReported(t *testing.T) {
	var statusCount atomic.Uint64
	var once sync.Once
	for expected, tamper := range map[string]func(proto.Message) error{
		"but the feed gives": editResponse(func(r *bcrv1.GetBalanceResponse) { r.Available++ }),
		"supply is":          editResponse(func(r *bcrv1.GetSupplyResponse) { r.Burned-- }),
		"covers height 0":    editResponse(func(r *bcrv1.ListSeriesResponse) { r.Series[0].Gaps = nil }),
		"covers height 3":    editResponse(func(r *bcrv1.ListSeriesResponse) { r.Series[0].FinalHeight = r.Series[0].TipHeight }),
		"its members_root": editResponse(func(r *bcrv1.GetBodyResponse) {
			members, _ := packcodec.DecompressBody(r.GetBody())
			members, _ = new(ledger.Event).Decode(members)
			r.Body = bodycodec.CompressMembers(members)
		}),
		"is unreadable":             editResponse(func(r *bcrv1.GetBodyResponse) { r.Body = r.Body[:len(r.Body)-1] }),
		"positions of claim":        editResponse(func(r *bcrv1.GetClaimResponse) { r.Positions = nil }),
		"have different states":     editResponse(func(r *bcrv1.GetStateHashResponse) { once.Do(func() { r.StateHash = "0x01" }) }),
		"different memberships":     editResponse(func(r *bcrv1.GetReplicaStatusResponse) { r.Voters[1].Id += statusCount.Add(1) }),
		"answers at its client URL": editResponse(func(r *bcrv1.GetReplicaStatusResponse) { r.ReplicaId = 1 }),
		"it is not open": editResponse(func(r *bcrv1.StreamDecisionsResponse) {
			r.Decisions[finalizationIndex].Kind = r.Decisions[refutationIndex].Kind
		}),
		"sealed twice": editResponse(func(r *bcrv1.StreamDecisionsResponse) {
			r.Decisions[firstSealIndex+1].Kind = r.Decisions[firstSealIndex].Kind
		}),
		"differs from the statement": editDecision(firstSealIndex, func(d *bcrv1.Decision) { d.GetSeal().Claim.Scope.FromHeight++ }),
		"must return":                editDecision(refutationIndex, func(d *bcrv1.Decision) { d.GetSettlement().PaidAmount++ }),
		"refutation of claim":        editDecision(refutationIndex, func(d *bcrv1.Decision) { d.GetSettlement().Omission.Header.Timestamp++ }),
		"before its window ends":     editDecision(finalizationIndex, func(d *bcrv1.Decision) { d.ClockMs-- }),
		"does not follow":            editDecision(finalizationIndex, func(d *bcrv1.Decision) { d.Cursor.Ordinal++ }),
		"it takes":                   editDecision(transferIndex, func(d *bcrv1.Decision) { d.GetTransfer().Amount = registrytest.InitialBalance }),
		"commit index 3: decision 0 lacks its account's signature": editResponse(func(r *bcrv1.StreamDecisionsResponse) {
			r.Decisions[firstSealIndex+1].GetSeal().Signature = r.Decisions[transferIndex].GetTransfer().GetSignature()
		}),
		"lacks its account's signature":   editDecision(transferIndex, func(d *bcrv1.Decision) { d.GetTransfer().Signature = "" }),
		"the signed transfer has another": editDecision(transferIndex, func(d *bcrv1.Decision) { d.GetTransfer().Recipient = d.GetTransfer().GetSender() }),
		"is applied twice": editResponse(func(r *bcrv1.StreamDecisionsResponse) {
			r.Decisions[finalizationIndex].Kind = r.Decisions[transferIndex].Kind
		}),
		"gave no state hash": func(message proto.Message) error {
			if _, ok := message.(*bcrv1.GetStateHashResponse); ok {
				return apierror.New(apierror.FailedPrecondition, "no state is pinned")
			}
			return nil
		},
	} {
		t.Run(expected, func(t *testing.T) {
			require.Contains(t, strings.Join(auditMock(t, tamper).GetViolations(), "\n"), expected)
		})
	}
}

func TestSlowStepOfTheSearchForABodyIsNotAViolation(t *testing.T) {
	var slowBody atomic.Pointer[bcrv1.GetBodyResponse]
	config := startMock(t, func(message proto.Message) error {
		if body, ok := message.(*bcrv1.GetBodyResponse); ok {
			if slowBody.CompareAndSwap(nil, body); proto.Equal(slowBody.Load(), body) {
				time.Sleep(3200 * time.Millisecond) // The client's default attempt timeout is 3 s.
			}
		}
		return nil
	})
	config.Client.RetryTimeout = time.Nanosecond
	report, err := audit.Run(t.Context(), config)
	require.NoError(t, err)
	require.Empty(t, report.GetViolations())
}

func TestBodyThatNoReplicaAnswersForIsAnErrorAndNotAViolation(t *testing.T) {
	var isDown atomic.Bool
	config := startMock(t, func(message proto.Message) error {
		_, isBody := message.(*bcrv1.GetBodyResponse)
		if _, isStatus := message.(*bcrv1.GetReplicaStatusResponse); isBody || isStatus && isDown.Load() {
			isDown.Store(true)
			return apierror.New(apierror.Unavailable, "the replica is shutting down")
		}
		return nil
	})
	config.Client.RetryTimeout = time.Nanosecond
	_, err := audit.Run(t.Context(), config)
	require.ErrorContains(t, err, "no replica answered in time")
}

func TestIncompleteSearchForABodyIsNotAViolation(t *testing.T) {
	var requestCount atomic.Int64
	config := startMock(t, func(message proto.Message) error {
		if _, ok := message.(*bcrv1.GetBodyResponse); !ok {
			return nil
		}
		switch count := requestCount.Add(1); {
		case count == 1:
			return apierror.New(apierror.Unavailable, "the replica is shutting down")
		case count <= 20:
			return apierror.New(apierror.Unavailable, "%v", packstore.ErrIndexing)
		}
		return nil
	})
	config.Client.RetryTimeout = time.Nanosecond
	report, err := audit.Run(t.Context(), config)
	require.NoError(t, err)
	require.Empty(t, report.GetViolations())
}
