package main

import (
	"cmp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// recordedHistoryPath is a run without faults. To record it again:
//
//	bcr dev --gateways 1 --watchers 0 --sweep-threshold 0 --source-arg=--{blocks=20,events-per-block=30,wallets=40,liquidated-share=0.5,block-interval=200ms}
//	go run . -duration 7s -rate 9 -blocks 10 -wallets 60 -seed 2 && gunzip < history.jsonl.gz | gzip -9 > testdata/history.jsonl.gz
const recordedHistoryPath = "testdata/history.jsonl.gz"

// tampering is applied to each operation of the recorded history.
type tampering func(*operation)

var readRecordedHistory = sync.OnceValues(func() ([]*operation, error) { return readHistory(recordedHistoryPath) })

// checkTamperedHistory replaces the recorded requests for head confirmations with probes, if there are any.
func checkTamperedHistory(t *testing.T, tamper tampering, probes ...*operation) *report {
	t.Helper()
	recorded, err := readRecordedHistory()
	require.NoError(t, err)
	operations := probes
	for _, original := range recorded {
		if _, ok := original.Request.Message.(*bcrv1.ConfirmHeadRequest); ok && len(probes) > 0 {
			continue
		}
		op := new(*original)
		op.Request.Message, op.Response.Message = proto.Clone(op.Request.Message), proto.Clone(op.Response.Message)
		tamper(op)
		operations = append(operations, op)
	}
	slices.SortStableFunc(operations, func(left, right *operation) int { return int(left.End - right.End) })
	result, err := checkHistory(operations)
	require.NoError(t, err)
	return result
}

func editResponses[Response proto.Message](edit func(Response)) tampering {
	return func(op *operation) {
		if response, ok := op.Response.Message.(Response); ok {
			edit(response)
		}
	}
}

func editRequests[Request proto.Message](edit func(Request)) tampering {
	return func(op *operation) {
		if request, ok := op.Request.Message.(Request); ok {
			edit(request)
		}
	}
}

func acceptForgeries[Request proto.Message](op *operation) {
	if _, ok := op.Request.Message.(Request); ok && op.Forgery != "" {
		op.Error = ""
	}
}

func flipLastBit(data []byte) {
	if len(data) > 0 {
		data[len(data)-1] ^= 1
	}
}

func editDecisions[Kind any](edit func(Kind)) tampering {
	return editResponses(func(response *bcrv1.StreamDecisionsResponse) {
		for _, decision := range response.GetDecisions() {
			if kind, ok := decision.GetKind().(Kind); ok {
				edit(kind)
			}
		}
	})
}

func dropDecisions[Kind any]() tampering {
	return editResponses(func(response *bcrv1.StreamDecisionsResponse) {
		response.Decisions = slices.DeleteFunc(response.GetDecisions(), func(decision *bcrv1.Decision) bool {
			_, ok := decision.GetKind().(Kind)
			return ok
		})
	})
}

func refuseResponses[Response proto.Message](reason bcrv1.Reason, isRetryable bool) tampering {
	return func(op *operation) {
		if _, ok := op.Response.Message.(Response); ok {
			op.Response.Message = &bcrv1.ErrorDetail{Reason: reason, Retryable: isRetryable, CommitIndex: op.getCommitIndex()}
			op.Error, op.IsServerError = "refused", true
		}
	}
}

func editCoverage(edit func(*bcrv1.Coverage)) tampering {
	return editResponses(func(response *bcrv1.GetVerdictResponse) {
		if coverage := response.GetVerdict().GetCoverage(); coverage != nil {
			edit(coverage)
		}
	})
}

func editGaps(edit func(*bcrv1.Gap)) tampering {
	return editResponses(func(response *bcrv1.GetVerdictResponse) {
		for _, gap := range response.GetVerdict().GetGaps() {
			edit(gap)
		}
	})
}

func editVerdicts(edit func(*bcrv1.Verdict)) tampering {
	return func(op *operation) {
		if batch, ok := op.Response.Message.(interface{ GetVerdicts() []*bcrv1.Verdict }); ok {
			for _, verdict := range batch.GetVerdicts() {
				edit(verdict)
			}
		}
	}
}

func editCleanVerdicts(edit func(*bcrv1.Verdict)) tampering {
	return editVerdicts(func(verdict *bcrv1.Verdict) {
		if verdict.GetKind() == kindClean && verdict.RequiredHeight != nil {
			edit(verdict)
		}
	})
}

// concealEvents gives each liquidated wallet the latest CLEAN verdict on another one.
func concealEvents() tampering {
	clean := &bcrv1.Verdict{}
	return editVerdicts(func(verdict *bcrv1.Verdict) {
		if verdict.GetKind() == kindClean && verdict.GetSweptHeight() > clean.GetSweptHeight() {
			clean = verdict
		} else if wallet := verdict.GetWallet(); verdict.GetKind() == kindEventsFound {
			proto.Reset(verdict)
			proto.Merge(verdict, clean)
			verdict.Wallet = wallet
		}
	})
}

func editCertificates(edit func(*bcrv1.Certificate)) tampering {
	return editResponses(func(response *bcrv1.CertifyVerdictResponse) { edit(response.Certificate) })
}

func editSeries(edit func(*bcrv1.Series)) tampering {
	return editResponses(func(response *bcrv1.ListSeriesResponse) { edit(response.Series[0]) })
}

// dropResumedChanges drops the first message's changes from each stream that resumes from cursors.
func dropResumedChanges(op *operation) {
	if request, _ := op.Request.Message.(*bcrv1.StreamVerdictsRequest); slices.Max(append(request.GetCursors(), 0)) != 0 {
		op.Response.Message.(*bcrv1.StreamVerdictsResponse).Changes = nil
	}
}

// insertOutage loses every response from 2 s to 5 s, while the recorded challenge clock keeps running.
func insertOutage(op *operation) {
	if 2*time.Second < op.End && op.End < 5*time.Second {
		op.Response.Message, op.Error, op.IsServerError = nil, "connection reset", false
	}
}

func TestRecordedHistoryHasNoViolation(t *testing.T) {
	require.Empty(t, checkTamperedHistory(t, func(*operation) {}).violations)
}

func TestEachRuleDetectsTampering(t *testing.T) {
	tamperings := map[rule]tampering{
		ruleSealDurable:    dropDecisions[*bcrv1.Decision_Seal](),
		ruleClaimUnchanged: editResponses(func(response *bcrv1.GetClaimResponse) { response.Claim.Claim.Bond++ }),
		ruleMembersRead:    editResponses(func(response *bcrv1.ListMembersResponse) { slices.Reverse(response.Members) }),
		ruleBodyRead:       editResponses(func(response *bcrv1.GetBodyResponse) { response.Body = nil }),
		rulePositionsRead:  editResponses(func(response *bcrv1.GetClaimResponse) { slices.Reverse(response.Positions) }),
		ruleAbsenceProof:   editResponses(func(response *bcrv1.GetAbsenceProofResponse) { response.Proof.Successor = nil }),
		ruleReadEverywhere: func(op *operation) {
			if op.Replica == 3 {
				refuseResponses[*bcrv1.ListMembersResponse](bcrv1.Reason_REASON_UNAVAILABLE, true)(op)
			}
		},

		ruleRefutationWins: editResponses(func(response *bcrv1.RefuteResponse) { response.Settlement.Payee = "0x01" }),
		ruleRefutationLost: refuseResponses[*bcrv1.RefuteResponse](bcrv1.Reason_REASON_CLAIM_SETTLED, false),
		ruleClockWindow:    editDecisions(func(kind *bcrv1.Decision_Seal) { kind.Seal.Claim.WindowMs += 2000 }),
		ruleRealWindow:     insertOutage,
		ruleClockRate:      insertOutage,
		ruleFalseNotFinal:  editResponses(func(response *bcrv1.GetRegistryResponse) { response.SweepThreshold = 2 }),
		ruleWatermarkPassed: editResponses(func(response *bcrv1.GetRegistryResponse) {
			response.SweepThreshold = 2
			response.DesignatedWatchers = []*bcrv1.WatcherProgress{{CommitIndex: response.CommitIndex}, {CommitIndex: 1}}
		}),

		ruleAppliedOnce:  editDecisions(func(kind *bcrv1.Decision_Transfer) { kind.Transfer.TransferId = "0x01" }),
		ruleBondSplit:    editDecisions(func(kind *bcrv1.Decision_Settlement) { kind.Settlement.PaidAmount *= 2 }),
		ruleBondSettles:  dropDecisions[*bcrv1.Decision_Settlement](),
		ruleNoOverdraft:  editDecisions(func(kind *bcrv1.Decision_GenesisBalance) { kind.GenesisBalance.Amount = 1000 }),
		ruleFundsRefusal: refuseResponses[*bcrv1.SubmitClaimResponse](bcrv1.Reason_REASON_INSUFFICIENT_FUNDS, false),
		ruleBalanceRead:  editResponses(func(response *bcrv1.GetBalanceResponse) { response.Escrowed = 0 }),
		ruleSupplyRead:   editResponses(func(response *bcrv1.GetSupplyResponse) { response.Total++ }),

		ruleForgeryRefused: acceptForgeries[*bcrv1.SubmitClaimRequest],
		ruleCheckpointAttested: editResponses(func(response *bcrv1.GetCheckpointResponse) {
			attestations := response.Checkpoint.Attestations
			response.Checkpoint.Attestations = slices.Repeat(attestations[:1], len(attestations))
		}),
		ruleMembersReal: func(op *operation) {
			if request, ok := op.Request.Message.(*bcrv1.SubmitClaimRequest); ok && len(request.ProvenMembers) > 0 {
				request.ProvenMembers[4+eventHeaderSize]++
			}
		},
		ruleOmissionReal: editDecisions(func(kind *bcrv1.Decision_Evidence) { kind.Evidence.Event.DataLength++ }),

		ruleFeedsAgree: func(op *operation) {
			if op.Replica == 3 {
				dropDecisions[*bcrv1.Decision_Evidence]()(op)
			}
		},
		ruleFeedComplete:  editResponses(func(response *bcrv1.StreamDecisionsResponse) { response.CommitIndex-- }),
		ruleSweepRecords:  editResponses(func(response *bcrv1.StreamSweepResponse) { response.Records = nil }),
		ruleSweepCurrent:  editResponses(func(response *bcrv1.StreamSweepResponse) { response.CommitIndex++ }),
		ruleSweepStart:    editResponses(func(response *bcrv1.StreamSweepResponse) { response.NextSequence++ }),
		ruleSweepRefuted:  editResponses(func(response *bcrv1.StreamSweepResponse) { response.RefutedSequences = []uint64{1} }),
		ruleSweepComplete: refuseResponses[*bcrv1.StreamSweepResponse](bcrv1.Reason_REASON_UNAVAILABLE, true),
		ruleStatusRead:    editResponses(func(response *bcrv1.GetClaimResponse) { response.Claim.Status = statusFinal }),
		ruleCountsRead:    editResponses(func(response *bcrv1.GetRegistryResponse) { response.OpenClaimCount = 0 }),
		ruleListRead:      editResponses(func(response *bcrv1.ListClaimsResponse) { response.Claims = nil }),
		ruleVerdictRead: editResponses(func(response *bcrv1.GetVerdictResponse) {
			response.Verdict.Kind = bcrv1.VerdictKind_VERDICT_KIND_CLEAN
		}),
		ruleVerdictCoverage: editCoverage(func(coverage *bcrv1.Coverage) { coverage.ClaimIds = coverage.ClaimIds[min(1, len(coverage.ClaimIds)):] }),
		ruleVerdictGaps:     editGaps(func(gap *bcrv1.Gap) { gap.Ranges[0].ThroughHeight++ }),
		ruleBatchOrder:      editResponses(func(response *bcrv1.BatchGetVerdictsResponse) { slices.Reverse(response.Verdicts) }),
		ruleGapsRead:        editResponses(func(response *bcrv1.GetGapsResponse) { response.Ranges = nil }),
		ruleReadCurrent:     editResponses(func(response *bcrv1.GetRegistryResponse) { response.CommitIndex-- }),
		ruleEvidenceStored:  dropDecisions[*bcrv1.Decision_Evidence](),
		ruleTransferStored:  dropDecisions[*bcrv1.Decision_Transfer](),
		ruleRefusalHolds:    refuseResponses[*bcrv1.SubmitTransferResponse](bcrv1.Reason_REASON_NO_QUORUM, true),
		ruleValidAccepted:   refuseResponses[*bcrv1.RefuteResponse](bcrv1.Reason_REASON_INVALID_PROOF, false),
		ruleErrorDetail:     refuseResponses[*bcrv1.GetSupplyResponse](bcrv1.Reason_REASON_INTERNAL, false),
		ruleTransportError: func(op *operation) {
			if protocolNames[op.Protocol] == "gRPC" {
				op.Response.Message, op.Error, op.IsServerError = nil, "protocol error: no Grpc-Status trailer", false
			}
		},
		ruleAlwaysAnswered: func(op *operation) {
			if _, ok := op.Request.Message.(*bcrv1.SubmitTransferRequest); ok {
				op.Response.Message, op.Error, op.End = nil, "timeout", op.Start+requestTimeout
			}
		},
		ruleHistoryRead: editResponses(func(response *bcrv1.GetHistoryResponse) { response.Events, response.EventCount = nil, 0 }),

		ruleCleanIsTrue:    concealEvents(),
		ruleRequiredHeight: editCleanVerdicts(func(verdict *bcrv1.Verdict) { *verdict.RequiredHeight -= 2 }),
		ruleVerdictHeights: editCleanVerdicts(func(verdict *bcrv1.Verdict) { *verdict.SweptHeight++ }),
		ruleHeadAge:        editRequests(func(request *bcrv1.BatchGetVerdictsRequest) { request.Policy.NowTimestamp = 1 << 40 }),
		ruleSeriesSeal:     editDecisions(func(kind *bcrv1.Decision_Seal) { kind.Seal.Claim.Scope.FromHeight-- }),
		ruleSeriesRead:     editSeries(func(series *bcrv1.Series) { series.SweptHeight = series.TipHeight }),
		ruleKeeperHonest:   editDecisions(func(kind *bcrv1.Decision_Seal) { kind.Seal.Claim.MemberCount = 0 }),
		ruleCleanAgain:     editResponses(func(response *bcrv1.GetVerdictResponse) { response.Verdict.Kind = kindPending }),

		ruleCertificateSigned:    editCertificates(func(certificate *bcrv1.Certificate) { certificate.Signatures = certificate.Signatures[:2] }),
		ruleSignerSuccession:     editResponses(func(genesis *bcrv1.SignerSet) { genesis.Signers = genesis.Signers[1:] }),
		ruleCertificateStatement: editRequests(func(request *bcrv1.CertifyVerdictRequest) { request.Policy.MinBond++ }),
		ruleCertificateTrue:      concealEvents(),

		ruleStreamMissesNone: dropResumedChanges,
		ruleStreamChange:     editResponses(func(response *bcrv1.StreamVerdictsResponse) { response.Changes = slices.Repeat(response.Changes, 2) }),
		ruleStreamVerdict: editResponses(func(response *bcrv1.StreamVerdictsResponse) {
			for _, change := range response.Changes {
				change.Reason = cmp.Or(change.Reason, reasonHistoryUnclaimed)
			}
		}),
		ruleStreamCurrent:  editResponses(func(response *bcrv1.StreamVerdictsResponse) { response.CommitIndex -= 3 }),
		ruleStreamComplete: editResponses(func(response *bcrv1.StreamVerdictsResponse) { response.PendingCount++ }),
	}
	for violated, tamper := range tamperings {
		t.Run(string(violated), func(t *testing.T) {
			t.Parallel()
			require.NotEmpty(t, checkTamperedHistory(t, tamper).violations[violated])
		})
	}
}

func TestCompoundRulesDetectEachDefect(t *testing.T) {
	for _, test := range []struct {
		name     string
		violated rule
		tamper   tampering
	}{
		{"extra hash in a path", ruleAbsenceProof, editResponses(func(response *bcrv1.GetAbsenceProofResponse) {
			if successor := response.GetProof().GetSuccessor(); successor != nil {
				successor.Path = append(successor.Path, response.GetMembersRoot())
			}
		})},
		{
			"absent position called a member", ruleAbsenceProof,
			refuseResponses[*bcrv1.GetAbsenceProofResponse](bcrv1.Reason_REASON_EVENT_IS_MEMBER, false),
		},
		{"settlement without a status", ruleBondSplit, editDecisions(func(kind *bcrv1.Decision_Settlement) {
			if kind.Settlement.GetStatus() == statusFinal {
				kind.Settlement.Status = bcrv1.ClaimStatus_CLAIM_STATUS_UNSPECIFIED
			}
		})},
		{"altered body", ruleBodyRead, editResponses(func(response *bcrv1.GetBodyResponse) { flipLastBit(response.Body) })},
		{"body never served", ruleReadEverywhere, refuseResponses[*bcrv1.GetBodyResponse](bcrv1.Reason_REASON_UNAVAILABLE, true)},
		{"claim of another sequence", ruleClaimUnchanged, editRequests(func(request *bcrv1.GetClaimRequest) { request.Sequence *= 2 })},
		{"listed claim of another account", ruleListRead, editRequests(func(request *bcrv1.ListClaimsRequest) { request.Account = "0x01" })},
		{"listed claim in another status", ruleListRead, editRequests(func(request *bcrv1.ListClaimsRequest) { request.Status = statusOpen })},
		{"signature of another attestor", ruleCheckpointAttested, editResponses(func(response *bcrv1.GetCheckpointResponse) {
			for _, attestation := range response.Checkpoint.Attestations {
				attestation.Signature = response.Checkpoint.Attestations[0].Signature
			}
		})},
		{"forged transfer accepted", ruleForgeryRefused, acceptForgeries[*bcrv1.SubmitTransferRequest]},
		{"forged checkpoint accepted", ruleForgeryRefused, acceptForgeries[*bcrv1.SubmitCheckpointRequest]},
		{"undefined filter id", ruleSweepRecords, editResponses(func(response *bcrv1.StreamSweepResponse) {
			response.Filters = nil
		})},
		{"altered sweep record", ruleSweepRecords, editResponses(func(response *bcrv1.StreamSweepResponse) { flipLastBit(response.Records) })},
		{"wrong verdict in a batch", ruleVerdictRead, editResponses(func(response *bcrv1.BatchGetVerdictsResponse) {
			response.Verdicts[1].Kind = kindClean
		})},
		{"overstated burn", ruleVerdictCoverage, editCoverage(func(coverage *bcrv1.Coverage) { coverage.BurnIfRefuted++ })},
		{"overstated range", ruleVerdictCoverage, editCoverage(func(coverage *bcrv1.Coverage) { coverage.FromHeight-- })},
		{"later timestamp", ruleVerdictCoverage, editCoverage(func(coverage *bcrv1.Coverage) { coverage.ThroughTimestamp++ })},
		{"gap without terms", ruleVerdictGaps, editGaps(func(gap *bcrv1.Gap) { gap.Terms = nil })},
		{"truncated gaps that lack a height", ruleVerdictGaps, editVerdicts(func(verdict *bcrv1.Verdict) {
			for _, gap := range verdict.GetGaps() {
				verdict.GapsTruncated = true
				gap.Ranges[0].FromHeight++
			}
		})},
		{"gaps truncated without need", ruleVerdictGaps, editVerdicts(func(verdict *bcrv1.Verdict) {
			if len(verdict.GetGaps()) > 0 {
				var lastHeight uint64
				for _, gap := range verdict.GetGaps() {
					lastHeight = max(lastHeight, gap.GetRanges()[len(gap.GetRanges())-1].GetThroughHeight())
				}
				verdict.Gaps, verdict.GapsTruncated = []*bcrv1.Gap{{Ranges: []*bcrv1.HeightRange{{ThroughHeight: lastHeight}}}}, true
			}
		})},
		{"sealed claim refused", ruleValidAccepted, refuseResponses[*bcrv1.SubmitClaimResponse](bcrv1.Reason_REASON_INSUFFICIENT_FUNDS, false)},
		{"seal after a conclusive refusal", ruleRefusalHolds, func(op *operation) {
			if op.Replica == 3 && op.isSuccess() && getWriteKey(op) != "" {
				op.Response.Message, op.Error = &bcrv1.ErrorDetail{Reason: bcrv1.Reason_REASON_OUTCOME_UNKNOWN, Conclusive: true}, "refused"
			}
		}},
		{"unnamed series", ruleVerdictCoverage, editCoverage(func(coverage *bcrv1.Coverage) { coverage.SeriesIds = nil })},
		{"overstated final height", ruleVerdictHeights, editCleanVerdicts(func(verdict *bcrv1.Verdict) { *verdict.FinalHeight++ })},
		{"CLEAN without its tail", ruleVerdictRead, editCleanVerdicts(func(verdict *bcrv1.Verdict) { *verdict.RequiredHeight = *verdict.SweptHeight + 1 })},
		{"series claim with another bond", ruleSeriesSeal, editSeries(func(series *bcrv1.Series) { series.Definition.Bond++ })},
		{"overstated tip", ruleSeriesRead, editSeries(func(series *bcrv1.Series) { *series.TipHeight++ })},
		{"repeated signer", ruleCertificateSigned, editCertificates(func(certificate *bcrv1.Certificate) {
			certificate.Signatures[1] = certificate.Signatures[0]
		})},
		{"altered statement", ruleCertificateSigned, editCertificates(func(certificate *bcrv1.Certificate) { certificate.Verdict.SweptTimestamp++ })},
		{"date long before the read", ruleCertificateStatement, editResponses(func(response *bcrv1.CertifyVerdictResponse) {
			if signed := response.Certificate.Verdict; signed.Kind != kindClean {
				signed.SweptTimestamp = 1
				signed.FinalHeight = selectCertifiedFields(response.Verdict, 1).FinalHeight
			}
		})},
		{"unsigned succession", ruleSignerSuccession, editCertificates(func(certificate *bcrv1.Certificate) {
			certificate.SignerSet.Sequence++
			certificate.Successions = []*bcrv1.Succession{{NextSet: certificate.SignerSet, Signatures: certificate.Signatures}}
		})},
		{"root of other verdicts", ruleCertificateStatement, editResponses(func(response *bcrv1.CertifyBookResponse) { response.Verdicts[0].Kind++ })},
		{"forged book merged", ruleForgeryRefused, acceptForgeries[*bcrv1.MergeBooksRequest]},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			require.NotEmpty(t, checkTamperedHistory(t, test.tamper).violations[test.violated])
		})
	}
}

func FuzzDecodeFilter(f *testing.F) {
	f.Add(encodeFilter(buildFilter([]term{{slot: 1}, {slot: firstDataSlot}})))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		terms := decodeFilter(encoded)
		require.Subset(t, decodeFilter(encodeFilter(buildFilter(terms))), terms)
	})
}

func FuzzDecodeSweepRecords(f *testing.F) {
	const minRecordSize = 7
	f.Add([]byte{2, 2, 2, 1, 0, 2, 2})
	f.Fuzz(func(t *testing.T, packed []byte) {
		if records, isValid := decodeSweepRecords(packed, sweepRecord{}); isValid {
			require.LessOrEqual(t, len(records)*minRecordSize, len(packed))
		}
	})
}

func FuzzDecodeBody(f *testing.F) {
	f.Add([]byte{bodyEncoding, 2 * eventHeaderSize, 1, 0, 0, 0, 1, 0, 0, previousEventTag})
	f.Fuzz(func(t *testing.T, body []byte) {
		if packed, isValid := decodeBody(body); isValid {
			require.Equal(t, len(body) > 0, len(packed) >= eventHeaderSize)
		}
	})
}

func TestEncodeBodyReproducesStoredBodies(t *testing.T) {
	recorded, err := readRecordedHistory()
	require.NoError(t, err)
	var bodyCount int
	for _, op := range recorded {
		if response, _ := op.Response.Message.(*bcrv1.GetBodyResponse); len(response.GetBody()) > 0 {
			packed, _ := decodeBody(response.GetBody())
			require.Equal(t, response.GetBody(), encodeBody(decodeMembers(packed, maxMemberCount)))
			bodyCount++
		}
	}
	require.Positive(t, bodyCount)
}

func FuzzAddBlock(f *testing.F) {
	f.Add(make([]byte, blockHeaderSize+eventHeaderSize))
	f.Fuzz(func(t *testing.T, packed []byte) {
		decoded := newChain()
		if decoded.addBlock(packed) != nil {
			return
		}
		repacked := slices.Clone(packed[:blockHeaderSize])
		for _, item := range decoded.events {
			repacked = append(repacked, item.packed...)
		}
		require.Equal(t, packed, repacked)
	})
}
