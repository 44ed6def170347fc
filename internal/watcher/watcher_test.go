package watcher_test

import (
	"context"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/racedetector"
	"github.com/wuyan-lending/bcr/internal/watcher"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	statusOpen  = bcrv1.ClaimStatus_CLAIM_STATUS_OPEN
	statusFinal = bcrv1.ClaimStatus_CLAIM_STATUS_FINAL
	headHeight  = 4
)

var (
	registryID = common.Hash{0xbc}
	wallet     = common.Address{0xaa}
)

// fixture has a chain on which wallet has a liquidation at height 2 and repayments at heights 3 and 4.
type fixture struct {
	*testing.T
	chain    *ledgertest.Chain
	registry *fakeRegistry
	source   *fakeSource
	index    *fakeIndex
	config   watcher.Config
	// started is the latest watcher.
	started *watcher.Watcher
}

// runWithFixture runs test on a simulated clock.
func runWithFixture(t *testing.T, test func(*fixture)) {
	defer racedetector.LimitProcessors()()
	synctest.Test(t, func(t *testing.T) { test(newFixture(t)) })
}

func newFixture(t *testing.T) *fixture {
	liquidation := claim.Term{Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: claim.Topic3}
	repayment := claim.Term{Contract: common.Address{1}, Topic0: common.Hash{2}, Slot: claim.Topic2}
	filter, err := claim.NewFilter([]claim.Term{liquidation, repayment})
	require.NoError(t, err)
	chain := ledgertest.NewChain(1)
	chain.AddBlock()
	for _, term := range []claim.Term{liquidation, repayment, repayment} {
		chain.AddBlock(ledgertest.NewEvent(term, wallet))
	}
	key, err := crypto.ToECDSA(common.Hash{1}.Bytes())
	require.NoError(t, err)
	payee := crypto.PubkeyToAddress(key.PublicKey)
	f := &fixture{T: t, chain: chain, source: &fakeSource{chain: chain}}
	f.registry = &fakeRegistry{checkpoint: chain.SignCheckpoint(headHeight).Checkpoint, filter: filter, designated: []string{payee.Hex()}, epoch: 1}
	f.config = watcher.Config{
		Genesis:  &genesis.Genesis{RegistryID: registryID, Source: chain.Source},
		Registry: f.registry,
		Indexes:  &watcher.IndexSet{},
		Payee:    payee,
		Key:      key,
		Metrics:  watcher.NewMetrics(prometheus.NewRegistry()),
		Logger:   slog.New(slog.DiscardHandler),
	}
	f.config.Sources = append(f.config.Sources, f.source)
	f.index = f.addIndex()
	return f
}

func (f *fixture) addIndex() *fakeIndex {
	added := &fakeIndex{chain: f.chain}
	added.headHeight.Store(headHeight)
	added.checkpoint.Store(new(f.registry.checkpoint))
	f.config.Indexes.Add("fake", added)
	return added
}

func (f *fixture) sealClaim(status bcrv1.ClaimStatus, throughHeight uint64, memberHeights ...uint64) {
	f.sealRecord(status, true, throughHeight, memberHeights)
}

func (f *fixture) sealSeriesClaim(status bcrv1.ClaimStatus, throughHeight uint64, memberHeights ...uint64) {
	f.sealRecord(status, false, throughHeight, memberHeights)
}

func (f *fixture) sealRecord(status bcrv1.ClaimStatus, hasSubject bool, throughHeight uint64, memberHeights []uint64) {
	var members []ledger.Position
	for _, height := range memberHeights {
		members = append(members, ledger.Position{Height: height})
	}
	f.registry.mutex.Lock()
	defer f.registry.mutex.Unlock()
	sequence := uint64(len(f.registry.claims)) + 1
	record := claim.SweepRecord{
		Sequence: sequence, CommitIndex: sequence, FilterID: 1, FromHeight: 1, ThroughHeight: throughHeight,
		MemberCount: uint32(len(members)), HasSubject: hasSubject, Subject: wallet,
	}
	f.registry.claims = append(f.registry.claims, fakeClaim{record, claim.EncodePositions(members), status})
}

func (f *fixture) startWatcher() (stop func()) {
	ctx, cancel := context.WithCancel(f.Context())
	result := make(chan error)
	f.started = watcher.New(f.config)
	go func(started *watcher.Watcher) { result <- started.Run(ctx) }(f.started)
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(f, <-result)
	})
	f.Cleanup(stop)
	return stop
}

// requireOutcome gives the watcher ten seconds, and checks its watermark and refutations.
func (f *fixture) requireOutcome(watermark uint64, refuted ...uint64) {
	f.Helper()
	time.Sleep(10 * time.Second)
	require.Equal(f, watermark, readLocked(f.registry, &f.registry.watermark))
	require.ElementsMatch(f, refuted, readLocked(f.registry, &f.registry.refuted))
}

func TestOnlyFalseClaimsAreRefuted(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.sealClaim(statusOpen, 1)
		f.sealClaim(statusOpen, 2)
		f.sealClaim(statusOpen, 4, 3, 4)
		f.sealClaim(statusOpen, 4, 2, 4)
		f.sealClaim(statusOpen, 4, 2, 3)
		f.sealClaim(statusOpen, 4, 2, 3, 4)
		f.startWatcher()
		f.requireOutcome(6, 2, 3, 4, 5)
	})
}

func TestWatermarkWaitsForAWithheldProof(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.sealClaim(statusOpen, 1)
		f.sealClaim(statusOpen, 2)
		f.sealClaim(statusOpen, 1)
		f.source.isWithholding.Store(true)
		f.startWatcher()
		f.requireOutcome(1)
		f.source.isWithholding.Store(false)
		f.requireOutcome(3, 2)
	})
}

func TestWatermarkWaitsForARangePastTheIndexHead(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.sealClaim(statusOpen, 3, 2, 3)
		f.sealClaim(statusOpen, 2)
		f.index.headHeight.Store(2)
		f.startWatcher()
		f.requireOutcome(0, 2)
		f.index.headHeight.Store(3)
		f.requireOutcome(2, 2)
	})
}

func TestVoidClaimPastTheIndexHeadDoesNotHoldTheWatermark(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.sealClaim(bcrv1.ClaimStatus_CLAIM_STATUS_VOID, 99)
		f.sealClaim(statusOpen, 1)
		f.startWatcher()
		f.requireOutcome(2)
	})
}

func TestIndexThatLacksAMemberPassesNoFurtherClaim(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.index.missingHeight = 2
		f.sealClaim(statusOpen, 2, 2)
		f.sealClaim(statusOpen, 2)
		f.startWatcher()
		f.requireOutcome(0)
		require.Error(f, f.config.Indexes.CheckTrusted(f.Context()))
	})
}

func TestSecondIndexFindsWhatTheFirstLacks(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.index.missingHeight = 2
		f.addIndex()
		f.sealClaim(statusOpen, 2)
		f.startWatcher()
		f.requireOutcome(1, 1)
	})
}

func TestWatermarkDoesNotRestOnTheSecondIndex(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.index.headHeight.Store(1)
		f.addIndex().missingHeight = 2
		f.sealClaim(statusOpen, 2)
		f.startWatcher()
		f.requireOutcome(0)
		f.index.headHeight.Store(2)
		f.requireOutcome(1, 1)
	})
}

func TestWithdrawnSurplusDoesNotHoldTheWatermark(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		second := f.addIndex()
		second.inventedHeight.Store(1)
		f.source.isWithholding.Store(true)
		f.sealClaim(statusOpen, 1)
		f.startWatcher()
		f.requireOutcome(0)
		second.inventedHeight.Store(0)
		f.requireOutcome(1)
	})
}

func TestDisputeOutlastsAnOutageOfTheIndexThatRaisedIt(t *testing.T) {
	for _, status := range []bcrv1.ClaimStatus{statusOpen, statusFinal} {
		runWithFixture(t, func(f *fixture) {
			f.config.Key, f.index.missingHeight = nil, 2
			honest := f.addIndex()
			f.source.isWithholding.Store(true)
			f.sealClaim(status, 2)
			f.startWatcher()
			f.requireOutcome(0)
			honest.headHeight.Store(0)
			f.requireOutcome(0)
			honest.headHeight.Store(headHeight)
			f.source.isWithholding.Store(false)
			time.Sleep(time.Minute)
			require.Len(f, slices.Concat(readLocked(f.registry, &f.registry.refuted), readLocked(f.registry, &f.registry.evidenceHeights)), 1)
		})
	}
}

func TestSecondIndexThatNamesNoBlockHoldsTheWatermarkOnlyBriefly(t *testing.T) {
	for _, stopsCounting := range []bool{false, true} {
		runWithFixture(t, func(f *fixture) {
			f.index.missingHeight = 2
			second := f.addIndex()
			second.failsToList.Store(true)
			f.sealClaim(statusOpen, 2)
			f.startWatcher()
			time.Sleep(2 * time.Second)
			require.Zero(f, readLocked(f.registry, &f.registry.watermark))
			if stopsCounting {
				second.headHeight.Store(0)
			}
			f.requireOutcome(1)
			second.headHeight.Store(headHeight)
			second.failsToList.Store(false)
			f.requireOutcome(1, 1)
		})
	}
}

func TestReleasedDisputesDoNotDelayTheReleaseOfLaterOnes(t *testing.T) {
	const claimCount = 40
	runWithFixture(t, func(f *fixture) {
		second := f.addIndex()
		second.requestLatency = time.Second
		second.inventedHeight.Store(1)
		second.failsToList.Store(true)
		f.startWatcher()
		for range claimCount {
			f.sealClaim(statusOpen, 1)
			time.Sleep(time.Second)
		}
		f.requireOutcome(claimCount)
	})
}

func TestSurplusHoldsTheWatermarkIfAnyIndexNamesItsBlock(t *testing.T) {
	for _, failingPosition := range []int{1, 2} {
		runWithFixture(t, func(f *fixture) {
			f.index.missingHeight = 2
			indexes := []*fakeIndex{f.index, f.addIndex(), f.addIndex()}
			indexes[failingPosition].failsToList.Store(true)
			f.source.isWithholding.Store(true)
			f.sealClaim(statusOpen, 2)
			f.startWatcher()
			f.requireOutcome(0)
		})
	}
}

func TestSurplusOfTheFirstIndexHoldsTheWatermarkWithoutABlock(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.index.failsToList.Store(true)
		f.addIndex().failsToList.Store(true)
		f.sealClaim(statusOpen, 2)
		f.startWatcher()
		f.requireOutcome(0)
	})
}

func TestSurplusThatTheBlockDisprovesHoldsTheWatermarkOnlyInTheFirstIndex(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.addIndex().inventedHeight.Store(1)
		f.sealClaim(statusOpen, 1)
		f.sealClaim(statusOpen, 2)
		f.startWatcher()
		f.requireOutcome(2, 2)
		f.index.inventedHeight.Store(1)
		f.sealClaim(statusOpen, 1)
		f.requireOutcome(2, 2)
	})
}

func TestWatermarkResumesAsSoonAsTheFirstIndexAnswersAgain(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.addIndex()
		f.index.isSilent.Store(true)
		f.sealClaim(statusOpen, 1)
		f.startWatcher()
		time.Sleep(time.Second)
		f.index.isSilent.Store(false)
		f.requireOutcome(1)
	})
}

func TestWatcherStaysWithTheSourceThatProves(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.source.isWithholding.Store(true)
		f.config.Sources = append(f.config.Sources, &fakeSource{chain: f.chain})
		f.sealClaim(statusOpen, 2)
		f.startWatcher()
		f.requireOutcome(1, 1)
		f.sealClaim(statusOpen, 2)
		f.requireOutcome(2, 1, 2)
		require.EqualValues(f, 1, f.source.requestCount.Load())
	})
}

func TestLiquidationBehindASettlementBecomesEvidence(t *testing.T) {
	for _, status := range []bcrv1.ClaimStatus{bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED, bcrv1.ClaimStatus_CLAIM_STATUS_FINAL} {
		runWithFixture(t, func(f *fixture) {
			f.sealClaim(status, 4)
			f.startWatcher()
			f.requireOutcome(1)
			require.ElementsMatch(f, []uint64{2, 4}, readLocked(f.registry, &f.registry.evidenceHeights))
		})
	}
}

func TestRefutationRequestsOneProofAndEvidenceRequestsOneForEachTerm(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.sealClaim(statusOpen, 4)
		f.startWatcher()
		f.requireOutcome(1, 1)
		require.EqualValues(f, 1, f.source.latestOnlyCount.Load())
		require.EqualValues(f, 3, f.source.requestCount.Load())
	})
}

func TestRestartResumesAtTheOldestUnresolvedClaim(t *testing.T) {
	for name, test := range map[string]struct {
		change           func(*fixture)
		expectedSequence uint64
	}{
		"intact cursor":  {func(*fixture) {}, 2},
		"corrupt cursor": {func(f *fixture) { require.NoError(f, os.Truncate(f.config.CursorPath, 9)) }, 1},
		"cursor of v0.2.0": {func(f *fixture) {
			content := fmt.Sprintf(`{"format_version":1,"registry_id":%q,"registry_epoch":1,"sequence":1,"checksum":%d}`,
				registryID.Hex(), crc32.ChecksumIEEE([]byte("1 1")))
			require.NoError(f, os.WriteFile(f.config.CursorPath, []byte(content), 0o600))
		}, 1},
		"new epoch": {func(f *fixture) { f.registry.epoch++ }, 1},
	} {
		runWithFixture(t, func(f *fixture) {
			f.config.CursorPath = filepath.Join(f.TempDir(), "cursor")
			f.sealClaim(statusOpen, 1)
			f.sealClaim(statusOpen, 2)
			f.sealClaim(statusOpen, 1)
			f.source.isWithholding.Store(true)
			stop := f.startWatcher()
			f.requireOutcome(1)
			stop()

			test.change(f)
			f.source.isWithholding.Store(false)
			f.startWatcher()
			f.requireOutcome(3, 2)
			require.Equal(f, test.expectedSequence, readLocked(f.registry, &f.registry.startSequence), name)
		})
	}
}

func TestAnotherRegistryIsAnError(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.config.Genesis.RegistryID = common.Hash{1}
		require.Equal(f, apierror.WrongRegistry, apierror.ReasonOf(watcher.New(f.config).Run(f.Context())))
	})
}
