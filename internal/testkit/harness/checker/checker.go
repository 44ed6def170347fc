// Package checker checks a recorded history against the registry's promises.
//
// The decision feed is the registry's own account of what happened. The checks verify that this account is legal,
// that every response equals the account's state at the response's commit index, and that the commit indexes
// respect real time. Porcupine then checks linearizability once more, without relying on commit indexes.
package checker

import (
	"fmt"
	"sync"
)

// maxExampleCount bounds the violations of one check that are described.
const maxExampleCount = 10

// Result is the outcome of one check.
type Result struct {
	Name string `json:"name"`
	// CheckedCount is the number of conditions that were evaluated. It shows that a pass is not vacuous.
	CheckedCount   int      `json:"checked_count"`
	ViolationCount int      `json:"violation_count"`
	Examples       []string `json:"examples,omitempty"`
}

// CheckCondition counts one condition, and a violation if it is false. Pass records by pointer: args are built for every
// call.
func (r *Result) CheckCondition(condition bool, format string, args ...any) bool {
	r.CheckedCount++
	if condition {
		return true
	}
	if r.ViolationCount++; len(r.Examples) < maxExampleCount {
		r.Examples = append(r.Examples, fmt.Sprintf(format, args...))
	}
	return false
}

// Merge adds the conditions of other.
func (r *Result) Merge(other Result) {
	r.CheckedCount += other.CheckedCount
	r.ViolationCount += other.ViolationCount
	r.Examples = append(r.Examples, other.Examples[:min(len(other.Examples), maxExampleCount-len(r.Examples))]...)
}

// Results holds one Result for each check.
type Results []Result

// CountViolations returns the number of violations in all checks.
func (r Results) CountViolations() (count int) {
	for _, result := range r {
		count += result.ViolationCount
	}
	return count
}

// Check runs every check, concurrently.
func (a *Analysis) Check() Results {
	checks := []struct {
		name      string
		subchecks []func(*Result)
	}{
		{"P1", []func(*Result){a.checkSeals, a.checkClaimContents, a.checkUnplannedSeals}},
		{"P2", []func(*Result){a.checkRefutations, a.checkSettledStatuses, a.checkWindows, a.checkDeadlines, a.checkClock, a.checkUnplannedWindows}},
		{"P3", []func(*Result){a.checkSettlements, a.checkBalances, a.checkUnplannedSettlements}},
		{"P4", []func(*Result){a.checkProofs, a.checkUnplannedProofs}},
		{"P5", []func(*Result){a.checkReadFreshness, a.checkStatuses, a.checkWriteOutcomes, a.checkLinearizability}},
		{"P6", []func(*Result){a.checkCleanVerdicts, a.checkConfirmedHeads, a.checkVerdictChanges}},
		{"sweep", []func(*Result){a.checkSweep, a.checkUnplannedSweep}},
		{"verdicts", []func(*Result){a.checkVerdicts}},
		{"run", []func(*Result){a.checkRun}},
	}
	results := make(Results, len(checks))
	var finished sync.WaitGroup
	for i, check := range checks {
		finished.Go(func() {
			result := Result{Name: check.name}
			for _, runSubcheck := range check.subchecks {
				runSubcheck(&result)
			}
			results[i] = result
		})
	}
	finished.Wait()
	return results
}

// checkRun reports the failures that the run recorded, and a run that tested nothing.
func (a *Analysis) checkRun(result *Result) {
	for _, failure := range a.Failures {
		result.CheckCondition(false, "%s", failure)
	}
	hasSeal := false
	for i := range a.Outcomes {
		hasSeal = hasSeal || a.Outcomes[i].Seal != nil
	}
	result.CheckCondition(hasSeal, "none of the %d planned claims is sealed in the decision feed", len(a.Claims))
}
