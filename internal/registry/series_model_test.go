package registry_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
)

const modelWindowMs = 5000

// modelClaim is a sealed claim of seriesModel.
type modelClaim struct {
	*registry.Seal
	registry.Result
	omitted []ledger.Position
	// elapsedMs is the part of the window that has elapsed.
	elapsedMs          uint64
	isFinal, isRemoved bool
}

// seriesModel predicts a series from the list of all its claims. Each block has one event, of DeriveWallet(height).
type seriesModel struct {
	t      *testing.T
	random *rand.Rand
	// follower applies the log of state in random batches.
	state, follower *registrytest.Registry
	claims          []*modelClaim
	firstHeight     uint64
	// checkpointHeights lists those of the current attestor epoch.
	checkpointHeights []uint64
	quorum            claim.SweepQuorum
	watermarks        map[common.Address]uint64
}

func (m *seriesModel) findClaim(height uint64) *modelClaim {
	for _, sealed := range m.claims {
		if !sealed.isRemoved && sealed.Claim.FromHeight <= height && height <= sealed.Claim.ThroughHeight {
			return sealed
		}
	}
	return nil
}

func (m *seriesModel) hasQuorumPassed(sealed *modelClaim) bool {
	passCount := 0
	for _, watcher := range m.quorum.Watchers {
		if registry.CommitIndex(m.watermarks[watcher]) >= sealed.CommitIndex {
			passCount++
		}
	}
	return passCount >= m.quorum.Threshold
}

func (m *seriesModel) getStage(sealed *modelClaim) registry.Stage {
	switch {
	case sealed.isFinal:
		return registry.StageFinal
	case m.hasQuorumPassed(sealed) && (m.quorum.Threshold > 0 || sealed.elapsedMs >= 3000):
		return registry.StageSwept
	default:
		return registry.StageOpen
	}
}

// listValidRanges returns the from and through heights of every claim that must be accepted.
func (m *seriesModel) listValidRanges() (ranges [][2]uint64) {
	head, from := m.state.Chain.Head(), m.firstHeight
	for height := from; height <= head; height++ {
		if m.findClaim(height) != nil {
			if from < height {
				ranges = append(ranges, [2]uint64{from, height - 1})
			}
			from = height + 1
		}
	}
	for _, height := range m.checkpointHeights {
		if height >= from && 4*(height-from+1) >= head-from+1 {
			ranges = append(ranges, [2]uint64{from, height})
		}
	}
	return ranges
}

func (m *seriesModel) addBlocks() {
	for range 1 + m.random.IntN(3) {
		m.state.Chain.AddBlock(newLiquidations(int(m.state.Chain.Head()+1), 1)...)
	}
	m.state.AddBlocks(0)
	m.checkpointHeights = append(m.checkpointHeights, m.state.Chain.Head())
}

func (m *seriesModel) lowerFirstHeight() {
	m.firstHeight = max(1, m.firstHeight-1)
	definition := m.state.NewSeriesDefinition()
	definition.WindowMs, definition.FirstHeight = modelWindowMs, &m.firstHeight
	m.state.MustApply(registry.EncodeAddSeries(definition))
}

func (m *seriesModel) submitClaim() {
	valid, head := m.listValidRanges(), m.state.Chain.Head()
	heights := [2]uint64{head, head}
	if len(valid) > 0 {
		heights = valid[m.random.IntN(len(valid))]
	}
	if index := m.random.IntN(8); index < len(heights) {
		heights[index] = min(head, heights[index]+m.random.Uint64N(4)-1)
		slices.Sort(heights[:])
	}
	statement, sealed := m.state.NewSeriesClaim(heights[0], heights[1]), new(modelClaim)
	if statement.WindowMs = modelWindowMs; m.random.IntN(3) == 0 {
		sealed.omitted = []ledger.Position{{Height: heights[0]}, {Height: heights[1]}}
	}
	sealed.Seal = m.state.BuildSeal(statement, sealed.omitted...)
	sealed.Result = m.state.Apply(m.state.EncodeSeals(sealed.Seal))
	require.Equal(m.t, slices.Contains(valid, heights), sealed.Err == nil, "heights %v: %v", heights, sealed.Err)
	if sealed.Err == nil {
		m.claims = append(m.claims, sealed)
	}
}

func (m *seriesModel) proveOmission() {
	if len(m.claims) == 0 {
		return
	}
	sealed := m.claims[max(0, len(m.claims)-1-m.random.IntN(8))]
	if sealed.omitted == nil {
		return
	}
	position := sealed.omitted[m.random.IntN(2)]
	if !sealed.isRemoved && m.state.Refute(sealed.Seal, position).Err == nil || m.state.SubmitEvidence(sealed.Seal, position).Err == nil {
		m.requireProvenEvent(position.Height)
	}
	sealed.isRemoved = true
}

func (m *seriesModel) advanceClock() {
	creditMs := m.random.Uint64N(4) * 1000
	m.state.AdvanceClock(creditMs)
	for _, sealed := range m.claims {
		sealed.elapsedMs += creditMs
		sealed.isFinal = sealed.isFinal || !sealed.isRemoved && sealed.elapsedMs >= modelWindowMs && m.hasQuorumPassed(sealed)
	}
}

func (m *seriesModel) reportWatermark() {
	watermark := newWatermark(m.state, m.random.IntN(3))
	watermark.CommitIndex, watermark.SeriesOnly = watermark.CommitIndex-m.random.Uint64N(5), m.random.IntN(3) > 0
	if m.state.Apply(registry.EncodeWatermark(watermark)).Err == nil {
		m.watermarks[watermark.Watcher] = max(m.watermarks[watermark.Watcher], watermark.CommitIndex)
	}
}

func (m *seriesModel) replaceQuorum() {
	watchers := slices.Clone(sweepQuorum.Watchers)
	m.random.Shuffle(len(watchers), func(i, j int) { watchers[i], watchers[j] = watchers[j], watchers[i] })
	delete(m.watermarks, watchers[0])
	m.quorum = claim.SweepQuorum{Watchers: watchers[1:], Threshold: m.random.IntN(3)}
	m.state.MustApply(registry.EncodeSweepQuorum(m.quorum))
}

func (m *seriesModel) unfreezeRegistry() {
	lastGoodHeight := m.state.Chain.Head() - m.random.Uint64N(7)
	m.state.Freeze()
	m.state.Unfreeze(lastGoodHeight)
	for _, sealed := range m.claims {
		sealed.isRemoved = sealed.isRemoved || sealed.Checkpoint.Height > lastGoodHeight
	}
	m.checkpointHeights = nil
	m.addBlocks()
}

func (m *seriesModel) syncFollower() {
	for batch := range slices.Chunk(m.state.Log, 1+m.random.IntN(60)) {
		m.follower.ReplayEntries(batch)
	}
	m.state.Log = nil
	require.Equal(m.t, hashState(m.t, m.state), hashState(m.t, m.follower))
}

func (m *seriesModel) beginEpoch() {
	m.syncFollower()
	for _, state := range []*registrytest.Registry{m.state, m.follower} {
		require.NoError(m.t, state.Store.BeginEpoch(state.View().Epoch()+1, false))
	}
	m.state.Restart(func() {})
	clear(m.watermarks)
	for _, sealed := range m.claims {
		sealed.elapsedMs = 0
	}
}

func (m *seriesModel) requireProvenEvent(height uint64) {
	proven := findProvenEvent(m.t, m.state, registrytest.DeriveWallet(int(height)), registrytest.Liquidation)
	require.NotNil(m.t, proven, "height %d", height)
	require.Equal(m.t, height, proven.Event.Height)
}

func (m *seriesModel) checkCoverage() {
	expectedStages, actualStages := make(map[uint64]registry.Stage), make(map[uint64]registry.Stage)
	var expectedSequences, actualSequences []uint64
	var openCount uint64
	fromSequence := m.random.Uint64N(uint64(len(m.claims) + 2))
	for _, sealed := range slices.DeleteFunc(slices.Clone(m.claims), func(sealed *modelClaim) bool { return sealed.isRemoved }) {
		for height := sealed.Claim.FromHeight; height <= sealed.Claim.ThroughHeight; height++ {
			expectedStages[height] = m.getStage(sealed)
		}
		if sealed.isFinal {
			continue
		}
		if openCount++; sealed.Sequence >= registry.Sequence(fromSequence) && len(expectedSequences) < 3 {
			expectedSequences = append(expectedSequences, uint64(sealed.Sequence))
		}
	}
	coverage := getCoverage(m.t, m.state)
	for _, covered := range coverage.Ranges {
		for height := covered.FromHeight; height <= covered.ThroughHeight; height++ {
			actualStages[height] = covered.Stage
		}
		last := m.findClaim(covered.ThroughHeight)
		require.Equal(m.t, last.ThroughTimestamp, covered.ThroughTimestamp)
		require.Equal(m.t, last.isFinal, m.state.GetClaim(last.ID).GetStatus() == statusFinal)
		if last.omitted == nil {
			m.requireProvenEvent(covered.ThroughHeight)
		}
	}
	require.Equal(m.t, expectedStages, actualStages)
	require.Equal(m.t, openCount*bond, m.state.GetBalance(borrower).GetEscrowed())
	records, err := m.state.View().AppendSeriesSweepRecords(nil, registry.Sequence(fromSequence), 3)
	require.NoError(m.t, err)
	for _, record := range records {
		actualSequences = append(actualSequences, record.Sequence)
	}
	require.Equal(m.t, expectedSequences, actualSequences)
}

func TestSeriesAgreesWithItsModel(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := &seriesModel{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), state: registrytest.New(t), follower: registrytest.New(t),
				firstHeight: 8, watermarks: make(map[common.Address]uint64),
			}
			m.state.AddBlocks(1)
			for range 7 {
				m.addBlocks()
			}
			m.lowerFirstHeight()
			frequent := []func(){m.addBlocks, m.submitClaim, m.submitClaim, m.proveOmission, m.advanceClock, m.reportWatermark}
			operations := append(slices.Repeat(frequent, 8), m.lowerFirstHeight, m.replaceQuorum, m.unfreezeRegistry, m.beginEpoch)
			for range 400 {
				operations[m.random.IntN(len(operations))]()
				m.checkCoverage()
			}
			m.syncFollower()
			requireListsMatchClaims(t, m.state)
		})
	}
}
