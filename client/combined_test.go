package client_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	cleanKind, eventsKind    = bcrv1.VerdictKind_VERDICT_KIND_CLEAN, bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND
	pendingKind, unknownKind = bcrv1.VerdictKind_VERDICT_KIND_PENDING, bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN

	combinedWallet = "0x1111111111111111111111111111111111111111"
)

// chainState is what a fakeChain answers about every wallet.
type chainState struct {
	kind bcrv1.VerdictKind
	// eventCount is the number of the wallet's events, if kind is EVENTS_FOUND.
	eventCount     uint64
	chainID        uint64
	sweptTimestamp uint64
	// latency precedes each verdict, which reflects the state from before it.
	latency  time.Duration
	isSilent bool
	refusal  error
	// outlineCount is the number of outlines. A wallet's is its first byte modulo that, which is also its swept timestamp.
	outlineCount int
}

// fakeChain is the only replica of a chain.
type fakeChain struct {
	bcrv1connect.UnimplementedRegistryServiceHandler
	registryID common.Hash
	mutex      sync.Mutex
	state      chainState
	readCount  uint64
}

func (c *fakeChain) editState(edit func(*chainState)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	edit(&c.state)
}

// waitForState returns once the chain is not silent.
func (c *fakeChain) waitForState(ctx context.Context) (state chainState, _ error) {
	for {
		if c.editState(func(current *chainState) { state = *current }); !state.isSilent {
			return state, nil
		}
		if err := wait.Sleep(ctx, 100*time.Millisecond); err != nil {
			return state, err
		}
	}
}

func (c *fakeChain) GetRegistry(ctx context.Context, _ *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error) {
	_, err := c.waitForState(ctx)
	return &bcrv1.GetRegistryResponse{RegistryId: c.registryID.Hex(), RegistryEpoch: 1}, err
}

func (c *fakeChain) BatchGetVerdicts(ctx context.Context, request *bcrv1.BatchGetVerdictsRequest) (*bcrv1.BatchGetVerdictsResponse, error) {
	state, err := c.waitForState(ctx)
	if state.refusal != nil {
		return nil, connecterror.Encode(state.refusal)
	}
	response := new(bcrv1.BatchGetVerdictsResponse)
	c.editState(func(*chainState) { c.readCount++; response.CommitIndex = c.readCount })
	for _, wallet := range request.GetWallets() {
		response.Verdicts = append(response.Verdicts, &bcrv1.Verdict{Wallet: wallet, Kind: state.kind, ChainId: state.chainID, SweptTimestamp: state.sweptTimestamp})
	}
	for index := range state.outlineCount {
		response.Outlines = append(response.Outlines, &bcrv1.Verdict{Kind: state.kind, ChainId: state.chainID, SweptTimestamp: uint64(index)})
	}
	for wallet := range slices.Chunk(request.GetPackedWallets(), common.AddressLength) {
		response.PackedOutlineIndexes = append(response.PackedOutlineIndexes, byte(int(wallet[0])%state.outlineCount), 0)
	}
	time.Sleep(state.latency)
	return response, err
}

func (c *fakeChain) GetVerdict(ctx context.Context, request *bcrv1.GetVerdictRequest) (*bcrv1.GetVerdictResponse, error) {
	batch, err := c.BatchGetVerdicts(ctx, &bcrv1.BatchGetVerdictsRequest{Wallets: []string{request.GetWallet()}})
	if err != nil {
		return nil, err
	}
	return &bcrv1.GetVerdictResponse{CommitIndex: batch.GetCommitIndex(), Verdict: batch.GetVerdicts()[0]}, nil
}

// StreamVerdicts follows one wallet, and replays its events as a replica does.
func (c *fakeChain) StreamVerdicts(ctx context.Context, request *bcrv1.StreamVerdictsRequest, stream *connect.ServerStream[bcrv1.StreamVerdictsResponse]) error {
	const eventCursor = 1 << 62
	for cursor := request.GetCursors()[0]; ; {
		state, err := c.waitForState(ctx)
		if err != nil {
			return err
		}
		response := new(bcrv1.StreamVerdictsResponse)
		addChange := func(next uint64, reason bcrv1.VerdictReason, event *bcrv1.Event) {
			if next != cursor {
				response.Changes = append(response.Changes, &bcrv1.VerdictChange{Wallets: request.GetWallets(), Cursor: next, Kind: state.kind, Reason: reason, Event: event})
			}
			cursor = next
		}
		switch state.kind {
		case eventsKind:
			height := max(cursor, eventCursor) - eventCursor + 1
			if cursor == 0 {
				height = state.eventCount
			}
			for ; height <= state.eventCount; height++ {
				addChange(eventCursor+height, bcrv1.VerdictReason_VERDICT_REASON_EVENT_PROVEN, &bcrv1.Event{Position: &bcrv1.Position{Height: height}})
			}
		case cleanKind:
			addChange(1, 0, nil)
		default:
			addChange(9, bcrv1.VerdictReason_VERDICT_REASON_HISTORY_OPEN, nil)
		}
		if time.Sleep(state.latency); stream.Send(response) != nil || wait.Sleep(ctx, 250*time.Millisecond) != nil {
			return nil
		}
	}
}

// fakeDeployment has the clean chains ethereum and base.
type fakeDeployment struct {
	network        *simulatedNetwork
	chains         []genesis.Chain
	ethereum, base *fakeChain
}

func runWithChains(t *testing.T, test func(*testing.T, *fakeDeployment)) {
	runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
		d := &fakeDeployment{network: network}
		startChain := func(name string) *fakeChain {
			chainID := genesis.FindChainID(name)
			chain := &fakeChain{registryID: common.Hash{byte(chainID)}, state: chainState{kind: cleanKind, chainID: chainID}}
			mux := http.NewServeMux()
			mux.Handle(bcrv1connect.NewRegistryServiceHandler(chain))
			initial := &genesis.Genesis{RegistryID: chain.registryID, Source: ledger.Source{ID: chain.registryID, ChainID: chainID}}
			d.chains = append(d.chains, genesis.Chain{Name: name, RegistryURLs: []string{network.startServer(t, mux)}, Genesis: initial})
			return chain
		}
		d.ethereum, d.base = startChain("ethereum"), startChain("base")
		test(t, d)
	})
}

func (d *fakeDeployment) newCombined(t *testing.T, maxLag time.Duration) *client.Combined {
	required, err := policy.LoadRequirements(policy.NeverLiquidated)
	require.NoError(t, err)
	required.Override = func(lenderPolicy *policy.Policy) { lenderPolicy.MaxLag = maxLag }
	combined, err := client.NewCombined(d.chains, required, client.Config{DialContext: d.network.DialContext})
	require.NoError(t, err)
	t.Cleanup(combined.Close)
	return combined
}

func TestCombinedVerdictHasAPartForEveryChain(t *testing.T) {
	for name, testCase := range map[string]struct {
		ethereumKind  bcrv1.VerdictKind
		editBase      func(*chainState)
		expectedKind  bcrv1.VerdictKind
		expectedChain string
	}{
		"clean":                   {cleanKind, func(*chainState) {}, cleanKind, ""},
		"pending":                 {cleanKind, func(s *chainState) { s.kind = pendingKind }, pendingKind, "base"},
		"events":                  {unknownKind, func(s *chainState) { s.kind = eventsKind }, eventsKind, "base"},
		"silent":                  {cleanKind, func(s *chainState) { s.isSilent = true }, unknownKind, "base"},
		"silent beside an event":  {eventsKind, func(s *chainState) { s.isSilent = true }, eventsKind, "ethereum"},
		"refusal beside an event": {eventsKind, func(s *chainState) { s.refusal = apierror.New(apierror.InvalidArgument, "refused") }, eventsKind, "ethereum"},
		"answer of another chain": {cleanKind, func(s *chainState) { s.chainID = 1 }, unknownKind, "base"},
		"verdict without a kind":  {cleanKind, func(s *chainState) { s.kind = 0 }, unknownKind, "base"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithChains(t, func(t *testing.T, d *fakeDeployment) {
				d.ethereum.editState(func(s *chainState) { s.kind = testCase.ethereumKind })
				d.base.editState(testCase.editBase)
				verdict, err := d.newCombined(t, 0).GetVerdict(t.Context(), combinedWallet)
				require.NoError(t, err)
				require.Equal(t, testCase.expectedKind, verdict.GetKind())
				require.Equal(t, testCase.expectedChain, verdict.GetChain())
				require.Len(t, verdict.GetParts(), 2)
				require.EqualValues(t, 1, verdict.GetParts()[0].GetCommitIndex())
			})
		})
	}
}

func TestCombinedCallFailsIfEveryChainRefusesIt(t *testing.T) {
	runWithChains(t, func(t *testing.T, d *fakeDeployment) {
		for _, chain := range []*fakeChain{d.ethereum, d.base} {
			chain.editState(func(s *chainState) { s.refusal = apierror.New(apierror.InvalidArgument, "refused") })
		}
		_, err := d.newCombined(t, 0).GetVerdict(t.Context(), combinedWallet)
		require.Equal(t, apierror.InvalidArgument, apierror.ReasonOf(err))
	})
}

func TestCombinedVerdictTakesAsLongAsItsSlowestChain(t *testing.T) {
	runWithChains(t, func(t *testing.T, d *fakeDeployment) {
		d.ethereum.editState(func(s *chainState) { s.latency = time.Second })
		d.base.editState(func(s *chainState) { s.latency = 2 * time.Second })
		startTime := time.Now()
		_, err := d.newCombined(t, 0).GetVerdicts(t.Context(), []string{combinedWallet})
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 2100*time.Millisecond)
	})
}

func TestPartOlderThanMaxLagIsReadAgain(t *testing.T) {
	for name, testCase := range map[string]struct {
		editEthereum func(*chainState)
		expected     bcrv1.VerdictKind
	}{
		"unchanged":            {func(*chainState) {}, cleanKind},
		"liquidated":           {func(s *chainState) { s.kind = eventsKind }, eventsKind},
		"silent":               {func(s *chainState) { s.isSilent = true }, unknownKind},
		"as slow as the other": {func(s *chainState) { s.latency = 2 * time.Second }, unknownKind},
	} {
		t.Run(name, func(t *testing.T) {
			runWithChains(t, func(t *testing.T, d *fakeDeployment) {
				d.base.editState(func(s *chainState) { s.latency = 2 * time.Second })
				time.AfterFunc(time.Second, func() { d.ethereum.editState(testCase.editEthereum) })
				verdict, err := d.newCombined(t, time.Second).GetVerdict(t.Context(), combinedWallet)
				require.NoError(t, err)
				require.Equal(t, testCase.expected, verdict.GetKind())
				require.NotEqualValues(t, 1, verdict.GetParts()[0].GetCommitIndex(), "the first response counts")
			})
		})
	}
}

func TestBookWaitsForASilentChainOnceAndUsesItAgainAfterItsReturn(t *testing.T) {
	runWithChains(t, func(t *testing.T, d *fakeDeployment) {
		combined := d.newCombined(t, 0)
		readKind := func() bcrv1.VerdictKind {
			verdicts, err := combined.GetVerdicts(t.Context(), []string{combinedWallet})
			require.NoError(t, err)
			return verdicts[0].GetKind()
		}
		d.base.editState(func(s *chainState) { s.isSilent = true })
		require.Equal(t, unknownKind, readKind())
		startTime := time.Now()
		for range 100 {
			require.Equal(t, unknownKind, readKind())
			time.Sleep(time.Second)
		}
		require.Less(t, time.Since(startTime), 102*time.Second)
		d.base.editState(func(s *chainState) { s.isSilent = false })
		time.Sleep(time.Second)
		require.Equal(t, cleanKind, readKind())
	})
}

func TestWalletsShareAnOutlineOnlyIfTheyDoOnEveryChain(t *testing.T) {
	runWithChains(t, func(t *testing.T, d *fakeDeployment) {
		d.ethereum.editState(func(s *chainState) { s.kind, s.outlineCount = eventsKind, 4 })
		d.base.editState(func(s *chainState) { s.outlineCount = 6 })
		var wallets []string
		for i := range 200 {
			wallets = append(wallets, common.Address{byte(201 - i/2)}.Hex())
		}
		combined := d.newCombined(t, 0)
		outlines, indexes, err := combined.GetOutlines(t.Context(), wallets)
		require.NoError(t, err)
		require.Len(t, outlines, 12)
		for i, index := range indexes {
			parts, firstByte := outlines[index].GetParts(), uint64(201-i/2)
			require.Equal(t, []uint64{firstByte % 4, firstByte % 6}, []uint64{parts[0].GetVerdict().GetSweptTimestamp(), parts[1].GetVerdict().GetSweptTimestamp()})
		}

		d.base.editState(func(s *chainState) { s.isSilent = true })
		outlines, indexes, err = combined.GetOutlines(t.Context(), wallets)
		require.NoError(t, err)
		require.Len(t, outlines, 4)
		for i, index := range indexes {
			parts := outlines[index].GetParts()
			require.Equal(t, uint64(201-i/2)%4, parts[0].GetVerdict().GetSweptTimestamp())
			require.Equal(t, bcrv1.VerdictReason_VERDICT_REASON_CHAIN_UNAVAILABLE, parts[1].GetVerdict().GetReason())
		}
	})
}

func TestCoveredTimeAppliesToTheOldestChain(t *testing.T) {
	runWithChains(t, func(t *testing.T, d *fakeDeployment) {
		combined, coveredTime := d.newCombined(t, 0), time.Now()
		setCovered := func(s *chainState) { s.sweptTimestamp = uint64(coveredTime.Unix()) + 1 }
		d.ethereum.editState(setCovered)
		time.AfterFunc(time.Minute, func() { d.base.editState(setCovered) })
		_, err := client.WaitUntilAllCovered(t.Context(), coveredTime, func() (*bcrv1.CombinedVerdict, error) { return combined.GetVerdict(t.Context(), combinedWallet) })
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(coveredTime), time.Minute)
	})
}

func TestPinnedChainCannotBeRemovedOrReplaced(t *testing.T) {
	runWithChains(t, func(t *testing.T, d *fakeDeployment) {
		path := filepath.Join(t.TempDir(), "lender.yaml")
		content := fmt.Sprintf("include: never-liquidated\nchains: {ethereum: {registry_id: %q}, base: {registry_id: %q}}", d.ethereum.registryID, d.base.registryID)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		required, err := policy.LoadRequirements(path)
		require.NoError(t, err)
		_, err = client.SelectRequiredChains(d.chains[:1], required)
		require.ErrorContains(t, err, `requires the chain "base"`)

		d.chains[1].RegistryURLs = d.chains[0].RegistryURLs
		verdict, err := d.newCombined(t, 0).GetVerdict(t.Context(), combinedWallet)
		require.NoError(t, err)
		require.Equal(t, bcrv1.VerdictReason_VERDICT_REASON_CHAIN_UNAVAILABLE, verdict.GetReason())

		d.chains[1].Genesis.RegistryID = common.Hash{0xff}
		_, err = client.SelectRequiredChains(d.chains, required)
		require.ErrorContains(t, err, "pins the registry")
	})
}

func TestOfflineRequirementsHaveEachChainsOwnPolicy(t *testing.T) {
	runWithChains(t, func(t *testing.T, d *fakeDeployment) {
		required, err := policy.LoadRequirements(policy.NeverLiquidated)
		require.NoError(t, err)
		requirements, err := client.BuildCertificateRequirements(d.chains, required)
		require.NoError(t, err)
		require.Len(t, requirements, 2)
		require.NotEqual(t, requirements[0].PolicyHash, requirements[1].PolicyHash)
		for i, chain := range []policy.Chain{policy.Mainnet, policy.Base} {
			versions := chain.ListVersions(policy.NeverLiquidated)
			require.Equal(t, d.chains[i].Genesis.BuildRequirements(versions[len(versions)-1].ToCertified()), requirements[i])
		}
	})
}

// combinedSubscriber keeps what a follower's output and cursor file would.
type combinedSubscriber struct {
	cursor     uint64
	isInOutage bool
}

// followDuring returns the reports of a follower that runs for a minute after each of steps.
func (s *combinedSubscriber) followDuring(t *testing.T, d *fakeDeployment, steps ...func()) (reports []string) {
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		for _, step := range slices.Insert(steps, 0, func() {}) {
			step()
			time.Sleep(time.Minute)
		}
	}()
	err := d.newCombined(t, 0).FollowBook(ctx, []string{combinedWallet}, []uint64{s.cursor}, s.isInOutage, func(response *bcrv1.StreamVerdictsResponse) error {
		for _, change := range response.GetChanges() {
			report := strings.TrimSpace(strings.TrimPrefix(change.GetKind().String(), "VERDICT_KIND_") + " " + change.GetChain())
			if change.GetEvent() != nil {
				report += fmt.Sprint(" ", change.GetEvent().GetPosition().GetHeight())
			}
			if len(change.GetWallets()) == 0 {
				report, s.isInOutage = "outage "+report, change.GetKind() != cleanKind
			} else {
				s.cursor = change.GetCursor()
			}
			reports = append(reports, report)
		}
		return nil
	})
	require.ErrorIs(t, err, context.Canceled)
	return reports
}

func (c *fakeChain) addEvent() {
	c.editState(func(s *chainState) { s.kind, s.eventCount = eventsKind, s.eventCount+1 })
}
func (c *fakeChain) pauseReplica()  { c.editState(func(s *chainState) { s.isSilent = true }) }
func (c *fakeChain) resumeReplica() { c.editState(func(s *chainState) { s.isSilent = false }) }

func TestFollowerReportsASilentChainAndAnotherChainsEvents(t *testing.T) {
	runWithChains(t, func(t *testing.T, d *fakeDeployment) {
		var subscriber combinedSubscriber
		require.Equal(t, []string{"CLEAN", "outage UNKNOWN base", "outage CLEAN", "outage UNKNOWN base", "EVENTS_FOUND ethereum 1", "outage CLEAN", "EVENTS_FOUND base 1"},
			subscriber.followDuring(t, d, d.base.pauseReplica, d.base.resumeReplica, d.base.pauseReplica, d.ethereum.addEvent, d.base.resumeReplica, d.base.addEvent))
		require.Empty(t, subscriber.followDuring(t, d), "a resumed follower repeats nothing")

		d.base.addEvent()
		d.base.addEvent()
		require.Subset(t, subscriber.followDuring(t, d), []string{"EVENTS_FOUND base 2", "EVENTS_FOUND base 3"})
	})
}

func TestResumedFollowerKeepsTheEventOfASilentChain(t *testing.T) {
	runWithChains(t, func(t *testing.T, d *fakeDeployment) {
		var subscriber combinedSubscriber
		d.base.addEvent()
		require.Equal(t, []string{"EVENTS_FOUND base 1"}, subscriber.followDuring(t, d))
		d.base.pauseReplica()
		require.Empty(t, subscriber.followDuring(t, d, d.base.resumeReplica))
		revokeEvent := func() { d.base.editState(func(s *chainState) { s.kind = cleanKind }) }
		require.Equal(t, []string{"CLEAN"}, subscriber.followDuring(t, d, revokeEvent))
	})
}

func TestResumedFollowerReportsNoCleanFromBeforeItsRestart(t *testing.T) {
	runWithChains(t, func(t *testing.T, d *fakeDeployment) {
		var subscriber combinedSubscriber
		d.ethereum.editState(func(s *chainState) { s.kind = pendingKind })
		require.Equal(t, []string{"PENDING ethereum"}, subscriber.followDuring(t, d))
		d.ethereum.editState(func(s *chainState) { s.kind = cleanKind })
		d.base.editState(func(s *chainState) { s.latency = 2 * time.Second })
		d.base.addEvent()
		require.Equal(t, []string{"EVENTS_FOUND base 1"}, subscriber.followDuring(t, d))
	})
}

func TestSlowSubscriberCausesNoOutage(t *testing.T) {
	runWithChains(t, func(t *testing.T, d *fakeDeployment) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		changeCount := 0
		err := d.newCombined(t, 0).FollowVerdicts(ctx, []string{combinedWallet}, nil, func(response *bcrv1.StreamVerdictsResponse) error {
			changeCount += len(response.GetChanges())
			time.Sleep(time.Duration(len(response.GetChanges())) * 20 * time.Second)
			return nil
		})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, 1, changeCount)
	})
}

func TestFollowerFailsOnceEveryChainIsSilent(t *testing.T) {
	runWithChains(t, func(t *testing.T, d *fakeDeployment) {
		time.AfterFunc(time.Minute, func() { d.ethereum.pauseReplica(); d.base.pauseReplica() })
		err := d.newCombined(t, 0).FollowVerdicts(t.Context(), []string{combinedWallet}, nil, func(*bcrv1.StreamVerdictsResponse) error { return nil })
		require.ErrorContains(t, err, "chain ethereum")
		require.ErrorContains(t, err, "chain base")
	})
}
