package verdict_test

import (
	"testing"
	"time"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	sourceUnconfirmed = bcrv1.VerdictReason_VERDICT_REASON_SOURCE_UNCONFIRMED
	headInFuture      = bcrv1.VerdictReason_VERDICT_REASON_HEAD_IN_FUTURE
	streamBehind      = bcrv1.VerdictReason_VERDICT_REASON_STREAM_BEHIND
)

// fixedConfirmation implements verdict.Confirmations.
type fixedConfirmation struct {
	height    uint64
	expiresAt time.Time
}

func (c *fixedConfirmation) FindConfirmedHeight(_ *registry.View, now time.Time) (uint64, bool) {
	return c.height, now.Before(c.expiresAt)
}

// stepWallClock returns now as time.Now would after a step of the wall clock. No exported function separates the two readings.
func stepWallClock(t *testing.T, now time.Time, step time.Duration) time.Time {
	const nanosecondBitCount = 30
	stepped := now
	*(*int64)(unsafe.Pointer(&stepped)) += int64(step/time.Second) << nanosecondBitCount
	require.Equal(t, []time.Duration{0, step}, []time.Duration{stepped.Sub(now), stepped.Round(0).Sub(now.Round(0))})
	return stepped
}

// newLender follows the borrower with the default policy, on a clock that reads nowTimestamp at now.
func newLender(t *testing.T, state *registrytest.Registry, nowTimestamp uint64, now time.Time) *subscriber {
	message := &bcrv1.Policy{Filter: state.NewFilter(registrytest.Liquidation).ToProto(), AllowNonstandard: true, NowTimestamp: nowTimestamp}
	required, err := verdict.PolicyFromProto(message, state.Chain.Source, now)
	require.NoError(t, err)
	return newSubscriber(t, *required, []common.Address{registrytest.Borrower})
}

func (s *subscriber) requireReason(t *testing.T, state *registrytest.Registry, now time.Time, expected bcrv1.VerdictReason) {
	t.Helper()
	s.policy.AdvanceClock(now)
	require.Equal(t, expected.String(), s.checkAllVerdicts(t, state.View(), now)[0].GetReason().String())
}

func TestStreamAgesItsHeadOnTheMonotonicClock(t *testing.T) {
	for _, step := range []time.Duration{0, -2 * time.Hour, 2 * time.Hour} {
		state, start := newCleanRegistry(t), time.Now()
		lender := newLender(t, state, state.Chain.Header(9).Timestamp, start)
		lender.requireReason(t, state, start, noReason)
		lender.requireReason(t, state, stepWallClock(t, start.Add(time.Hour), step), noReason)
		lender.requireReason(t, state, stepWallClock(t, start.Add(time.Hour+time.Second), step), headTooOld)
	}
}

func TestStreamIsNotCleanWhileItsHeadIsInTheFuture(t *testing.T) {
	state, start := newCleanRegistry(t), time.Now()
	state.AddSeries(10)
	state.AddBlocks(10)
	nowTimestamp := state.Chain.Header(19).Timestamp - ledger.MaxClockSkewSeconds - 1
	lender := newLender(t, state, nowTimestamp, start)
	lender.requireReason(t, state, start, tailUnclaimed)
	state.Seal(state.NewSeriesClaim(10, 19))
	state.AdvanceClock(registrytest.WindowMs)
	lender.requireReason(t, state, start, headInFuture)
	lender.requireReason(t, state, start.Add(time.Second), noReason)
}

func TestStreamIsNotCleanOnceAClaimOnTheWalletReachesTheFuture(t *testing.T) {
	for _, isSealedBeforeRestart := range []bool{false, true} {
		state, start := newCleanRegistry(t), time.Now()
		lender := newLender(t, state, state.Chain.Header(9).Timestamp-ledger.MaxClockSkewSeconds, start)
		lender.requireReason(t, state, start, noReason)
		state.AddBlocks(1)
		state.Seal(state.NewClaim(10, 10))
		if isSealedBeforeRestart {
			state.Restart(func() {})
		}
		lender.requireReason(t, state, start, noReason)
		state.AdvanceClock(registrytest.WindowMs)
		lender.requireReason(t, state, start, headInFuture)
		require.False(t, lender.latest[hexfield.FormatAddress(registrytest.Borrower)].GetNeedsWalletClaim())
	}
}

func TestStreamFollowsTheConfirmationOfItsHead(t *testing.T) {
	state, start := newCleanRegistry(t), time.Now()
	lender := newLender(t, state, state.Chain.Header(9).Timestamp, start)
	confirmation := &fixedConfirmation{height: 9, expiresAt: start.Add(ledger.MaxConfirmationAge)}
	lender.evaluator.RequireConfirmations(confirmation)
	lender.requireReason(t, state, start, noReason)
	now := confirmation.expiresAt
	lender.requireReason(t, state, now, sourceUnconfirmed)
	confirmation.height, confirmation.expiresAt = 10, now.Add(time.Hour)
	lender.requireReason(t, state, now, sourceUnconfirmed)
	state.AddBlocks(1)
	state.Seal(state.NewClaim(10, 10))
	state.AdvanceClock(registrytest.WindowMs)
	lender.requireReason(t, state, now, noReason)
}

func TestStreamIsNotCleanOnceAFutureClaimFromBeforeARestartIsFinal(t *testing.T) {
	state, start := newCleanRegistry(t), time.Now()
	lender := newLender(t, state, state.Chain.Header(9).Timestamp-ledger.MaxClockSkewSeconds, start)
	lender.evaluator.RecordHead(state.View(), start)
	state.AddBlocks(1)
	state.Seal(state.NewClaim(10, 10))
	state.Seal(state.NewClaim(0, 0))
	state.Restart(func() {})
	lender.requireReason(t, state, start, noReason)
	state.AdvanceClock(registrytest.WindowMs)
	lender.requireReason(t, state, start, headInFuture)
}

func TestStreamKeepsAFixedTargetAsItsClockAdvances(t *testing.T) {
	state, start := newCleanRegistry(t), time.Now()
	message := &bcrv1.Policy{
		Filter: state.NewFilter(registrytest.Liquidation).ToProto(), AllowNonstandard: true, MaxLagOff: true,
		NowTimestamp: state.Chain.Header(9).Timestamp, Target: &bcrv1.Policy_ThroughTimestamp{ThroughTimestamp: state.Chain.Header(9).Timestamp},
	}
	required, err := verdict.PolicyFromProto(message, state.Chain.Source, start)
	require.NoError(t, err)
	newSubscriber(t, *required, []common.Address{registrytest.Borrower}).requireReason(t, state, start.Add(time.Hour), noReason)
}
