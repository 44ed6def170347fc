package checker

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
)

// P6: with default settings, CLEAN means that the wallet has no matching event from the policy's first height through
// the head that the registry had attested 10 s before the read, and through a block that a threshold of attestors
// confirmed as their finalized head at most 30 s before it. These checks use the chain and real time, and no claim.

// checkCleanVerdicts requires each CLEAN with a tail to be true through the head that its lag allows, and through
// every height that it reports as swept.
func (a *Analysis) checkCleanVerdicts(result *Result) {
	for read := range a.Verdicts {
		if read.MaxLag == 0 || read.Kind != clean {
			continue
		}
		cleanEnd := max(read.SweptEnd, read.FinalEnd)
		if attestedHeight, isKnown := a.FindAttestedHeight(read.Start - read.MaxLag); isKnown {
			result.CheckCondition(read.RequiredEnd > attestedHeight && read.SweptEnd >= read.RequiredEnd,
				"the verdict %+v is CLEAN without swept coverage of height %d, which was attested %v earlier", read, attestedHeight, read.MaxLag)
			cleanEnd = max(cleanEnd, attestedHeight+1)
		}
		if height, isLiquidated := a.FirstLiquidationHeights[read.Policy.Subject]; isLiquidated {
			result.CheckCondition(height >= cleanEnd, "the verdict %+v is CLEAN, but the wallet was liquidated at height %d", read, height)
		}
	}
}

// promisedConfirmationAge is stated here, so that a change of the product's constant fails the check.
const promisedConfirmationAge = 30 * time.Second

// checkConfirmedHeads requires each CLEAN with a tail to be swept through the block that was the chain's finalized head
// 30 s before the read. Any threshold includes an attestor with a working endpoint, which confirms no lower head after that time.
func (a *Analysis) checkConfirmedHeads(result *Result) {
	if a.Setup.GenesisTimeMs == 0 {
		return
	}
	for read := range a.Verdicts {
		if read.MaxLag > 0 && read.Kind == clean {
			elapsedMs := a.Setup.StartTime.Add(read.Start-promisedConfirmationAge).UnixMilli() - int64(a.Setup.GenesisTimeMs)
			finalizedHeight := uint64(max(elapsedMs, 0)) / a.Setup.BlockIntervalMs
			result.CheckCondition(read.SweptEnd > finalizedHeight,
				"the verdict %+v is CLEAN without swept coverage of height %d, which was final %v earlier", read, finalizedHeight, promisedConfirmationAge)
		}
	}
}

// checkVerdictChanges requires a run with a book to show a default CLEAN that later turns to EVENTS_FOUND.
func (a *Analysis) checkVerdictChanges(result *Result) {
	if !a.Setup.HasBook {
		return
	}
	cleanTimes := map[common.Address]time.Duration{}
	for read := range a.Verdicts {
		if earlier, isKnown := cleanTimes[read.Policy.Subject]; read.MaxLag == history.PromisedMaxLag && read.Kind == clean && (!isKnown || read.End < earlier) {
			cleanTimes[read.Policy.Subject] = read.End
		}
	}
	hasChange := false
	for read := range a.Verdicts {
		cleanTime, wasClean := cleanTimes[read.Policy.Subject]
		hasChange = hasChange || (wasClean && read.MaxLag > 0 && read.Kind == eventsFound && read.Start >= cleanTime)
	}
	result.CheckCondition(len(cleanTimes) > 0, "no default verdict is CLEAN")
	result.CheckCondition(hasChange, "no default verdict changed from CLEAN to EVENTS_FOUND")
}
