package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// recordedThreshold is the attestor threshold of the recorded history, whose heights are below futureHeight.
const recordedThreshold, futureHeight = 3, 1000

// buildProbes returns the answers of attestorCount attestors from start to end, without valid signatures.
func buildProbes(start, end time.Duration, attestorCount int, height uint64) (probes []*operation) {
	response := &bcrv1.ConfirmHeadResponse{}
	for i := range attestorCount {
		response.Confirmations = append(response.Confirmations,
			&bcrv1.HeadConfirmation{Height: height, Attestation: &bcrv1.Attestation{PublicKey: fmt.Sprint(i)}})
	}
	for ; start < end; start += confirmationProbeInterval {
		probes = append(probes, &operation{
			Replica: sourceIndex, Start: start, End: start + time.Millisecond,
			Request: message{&bcrv1.ConfirmHeadRequest{}}, Response: message{response},
		})
	}
	return probes
}

func TestConfirmationRules(t *testing.T) {
	const second = time.Second
	keepHistory := func(*operation) {}
	withdrawClean := editCleanVerdicts(func(verdict *bcrv1.Verdict) { verdict.Kind, verdict.Reason = kindUnknown, reasonSourceUnconfirmed })
	restartReplicas := func(op *operation) {
		if withdrawClean(op); isProbe(op) && op.End/second%4 == 3 {
			op.Response.Message, op.Error = nil, "connection refused"
		}
	}
	for _, test := range []struct {
		name       string
		checked    rule
		isViolated bool
		tamper     tampering
		probes     []*operation
	}{
		{"invalid signature", ruleConfirmationSigned, true, keepHistory, buildProbes(0, second, 1, 0)},
		{"CLEAN with recent confirmations", ruleCleanConfirmed, false, keepHistory, buildProbes(-40*second, -5*second, recordedThreshold, 0)},
		{"CLEAN after they expired", ruleCleanConfirmed, true, keepHistory, buildProbes(-40*second, -28*second, recordedThreshold, 0)},
		{"CLEAN with too few attestors", ruleCleanConfirmed, true, keepHistory, buildProbes(-40*second, 20*second, recordedThreshold-1, 0)},
		{"CLEAN below the confirmed head", ruleCleanConfirmed, true, keepHistory, buildProbes(-40*second, 20*second, recordedThreshold, futureHeight)},
		{"unconfirmed despite confirmations", ruleUnconfirmed, true, withdrawClean, buildProbes(0, 20*second, recordedThreshold, 0)},
		{"unconfirmed with too few attestors", ruleUnconfirmed, false, withdrawClean, buildProbes(0, 20*second, recordedThreshold-1, 0)},
		{"unconfirmed before the checkpoint", ruleUnconfirmed, false, withdrawClean, buildProbes(0, 20*second, recordedThreshold, futureHeight)},
		{"unconfirmed after a restart", ruleUnconfirmed, false, restartReplicas, buildProbes(0, 20*second, recordedThreshold, 0)},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			result := checkTamperedHistory(t, test.tamper, test.probes...)
			require.Positive(t, result.checkCounts[test.checked])
			require.Equal(t, test.isViolated, len(result.violations[test.checked]) > 0)
		})
	}
}
