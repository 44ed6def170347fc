package verdict

import (
	"math"
	"slices"

	"github.com/wuyan-lending/bcr/internal/registry"
)

// lookbackKey is the part of a cohortKey that a lookback needs. It is zero without one.
type lookbackKey struct {
	start lookbackStart
	// end is the frontier from which start was found.
	end frontier
	// hasClaims reports that a claim on the wallet may cover a block of the lookback.
	hasClaims, hasUnsweptClaims bool
}

// getLookbackKey returns that of the wallet whose spans are loaded.
func (e *evaluation) getLookbackKey() (key lookbackKey, _ error) {
	if e.lookback == nil {
		return key, nil
	}
	sweptSequence, err := e.view.GetMaxSequence(registry.StageSwept)
	key.start, key.end = e.start, e.lookback.end
	for i := range e.walletSpans {
		if next := &e.walletSpans[i]; next.ThroughHeight >= e.lookback.minHeight {
			key.hasClaims, key.hasUnsweptClaims = true, key.hasUnsweptClaims || next.LastSequence > sweptSequence
		}
	}
	return key, err
}

// advanceLookbackKey is advanceKey under a lookback. Frontiers beyond the latest start stay valid while the start moves towards
// them, so a new block makes only the wallets with claims and without such frontiers need a search.
func (e *evaluation) advanceLookbackKey(key *cohortKey, progress *sharedProgress) (isKnown bool, err error) {
	if !key.hasClaims {
		if err = e.selectSeries(key.coversDataSlots, registry.StageOpen); err == nil {
			err = e.selectStart()
		}
		if key.start, key.end = e.start, e.lookback.end; err == nil {
			key.frontiers, err = e.searchLayers()
		}
		return err == nil, err
	}
	e.setStart(key.start)
	if isKnown, err = e.advanceKey(key, progress); !isKnown || err != nil {
		return false, err
	}
	if key.frontiers[finalLayer].nextHeight <= e.lookback.latest.height {
		start, err := e.lookback.findWalletStart(key.end)
		return start == key.start && !progress.mayMoveEnd(key), err
	}
	key.end = key.frontiers[e.policy.getEndLayer()]
	start, err := e.lookback.findWalletStart(key.end)
	isKnown, key.start = start.height >= key.start.height, start
	e.setStart(start)
	return isKnown, err
}

// mayMoveEnd reports whether p may change the end of key, although no entry names its wallets.
func (p *sharedProgress) mayMoveEnd(key *cohortKey) bool {
	hasGain := slices.ContainsFunc(p.gains[:], func(gains []heightRange) bool { return len(gains) > 0 })
	return hasGain || p.hasNewStart || p.lostHeight != math.MaxUint64 || p.hasSweep && key.hasUnsweptClaims
}

// mayCrossStart reports whether the latest event of w may have left its lookback, or returned to it with a loss of coverage.
func (w *monitoredWallet) mayCrossStart(latest lookbackStart) bool {
	if w.eventEndHeight == 0 || w.eventEndHeight > latest.height && w.hasEvent {
		return false
	}
	return w.cohort == nil || w.eventEndHeight > w.cohort.startHeight
}
