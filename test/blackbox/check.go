package main

import (
	"cmp"
	"slices"
	"sort"
	"time"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// checker judges one history. The feed defines the state at each commit index; it is itself checked
// against the requests, the acknowledgements and the chain.
type checker struct {
	report
	state
	// operations lacks the requests for head confirmations and prepared claims.
	operations    []*operation
	chain         *chain
	confirmations confirmations

	replicaCount int
	// requiresSweep means that the sweep threshold was positive in every reading.
	requiresSweep bool
	// readings has the responses of GetRegistry by commit index, and readingStarts the times of their requests.
	readings      timeline[uint64, *bcrv1.GetRegistryResponse]
	readingStarts timeline[uint64, time.Duration]
	// knownHeadEnd is one more than the highest checkpoint height that any response had shown at each time.
	knownHeadEnd      timeline[time.Duration, uint64]
	genesisSigners    *bcrv1.SignerSet
	seriesDefinitions map[uint64]*bcrv1.SeriesDefinition
	// seriesSpans caches the coverage of all series by commit index.
	seriesSpans map[uint64][]span
	// windowStarts has the deadline less the window of each listed claim.
	windowStarts map[string]uint64
	// bodies has a response of GetBody for each claim id.
	bodies map[string][]byte
	// attempts has the attempts of each write, by getWriteKey.
	attempts map[string][]*operation
	// upgradeTimes has the time at which each replica first answered as a release after v0.3.0, if it answered as v0.3.0 before.
	upgradeTimes map[int]time.Duration
	// knownIndex is the highest commit index that any response had shown at each time.
	knownIndex timeline[time.Duration, uint64]
}

// checkHistory checks operations, which are in ascending order of End, against every rule.
func checkHistory(operations []*operation) (*report, error) {
	groundTruth, err := decodeChain(operations)
	if err != nil {
		return nil, err
	}
	c := &checker{
		report:            report{map[rule]int{}, map[rule][]string{}, map[string]int{}},
		state:             newState(),
		chain:             groundTruth,
		requiresSweep:     true,
		attempts:          map[string][]*operation{},
		seriesDefinitions: map[uint64]*bcrv1.SeriesDefinition{},
		seriesSpans:       map[uint64][]span{},
		bodies:            map[string][]byte{},
		upgradeTimes:      map[int]time.Duration{},
		windowStarts:      map[string]uint64{},
	}
	var confirmationProbes, preparations []*operation
	for i, op := range operations {
		op.line = i + 1
		switch op.Request.Message.(type) {
		case *bcrv1.ConfirmHeadRequest:
			confirmationProbes = append(confirmationProbes, op)
		case *bcrv1.BatchPrepareClaimsRequest:
			preparations = append(preparations, op)
		default:
			op.index, c.operations = len(c.operations), append(c.operations, op)
		}
	}
	c.indexOperations()
	c.indexConfirmations(confirmationProbes)
	for _, decision := range c.mergeFeeds() {
		c.applyDecision(decision)
	}
	c.checkErrors()
	c.checkTransportErrors()
	c.checkWrites()
	c.checkReads()
	c.checkSweeps()
	c.checkClock()
	c.checkRecovery()
	c.checkCertificates()
	c.checkMonitors()
	c.checkPreparations(preparations)
	return &c.report, nil
}

func (c *checker) indexOperations() {
	var readings []*operation
	runsV030 := map[int]bool{}
	for _, op := range c.operations {
		c.coverage[describeOutcome(op)]++
		c.coverage["protocol "+protocolNames[op.Protocol]]++
		c.replicaCount = max(c.replicaCount, op.Replica+1)
		if index := op.getCommitIndex(); index > c.knownIndex.getLast() {
			c.knownIndex = c.knownIndex.appendValue(op.End, index)
		}
		if key := getWriteKey(op); key != "" {
			c.attempts[key] = append(c.attempts[key], op)
		}
		if tagged, ok := op.Response.Message.(interface{ GetCheckpoint() *bcrv1.Checkpoint }); ok &&
			tagged.GetCheckpoint().GetHeight() >= c.knownHeadEnd.getLast() {
			c.knownHeadEnd = c.knownHeadEnd.appendValue(op.End, tagged.GetCheckpoint().GetHeight()+1)
		}
		switch response := op.Response.Message.(type) {
		case *bcrv1.GetRegistryResponse:
			c.requiresSweep = c.requiresSweep && response.GetSweepThreshold() > 0
			c.checkpoints[response.GetCheckpoint().GetHeight()] = response.GetCheckpoint()
			readings = append(readings, op)
			// Every later release has a policy date. The version string does not suffice: all builds from source can have the same.
			if response.GetPolicyDate() != "" && runsV030[op.Replica] {
				c.upgradeTimes[op.Replica] = op.Start
			}
			runsV030[op.Replica] = response.GetPolicyDate() == ""
		case *bcrv1.ListSeriesResponse:
			for _, series := range response.GetSeries() {
				c.seriesDefinitions[series.GetSeriesId()] = series.GetDefinition()
			}
		case *bcrv1.ListClaimsResponse:
			for _, listed := range response.GetClaims() {
				if deadline := listed.GetDeadlineClockMs(); deadline != 0 {
					c.windowStarts[listed.GetClaimId()] = deadline - listed.GetClaim().GetWindowMs()
				}
			}
		case *bcrv1.GetBodyResponse:
			c.bodies[op.Request.Message.(*bcrv1.GetBodyRequest).GetClaimId()] = response.GetBody()
		case *bcrv1.SignerSet:
			c.genesisSigners = response
		}
	}
	slices.SortStableFunc(readings, func(left, right *operation) int { return cmp.Compare(left.getCommitIndex(), right.getCommitIndex()) })
	for _, op := range readings {
		c.readings = c.readings.appendValue(op.getCommitIndex(), op.Response.Message.(*bcrv1.GetRegistryResponse))
		c.readingStarts = c.readingStarts.appendValue(op.getCommitIndex(), op.Start)
	}
}

// isAnsweredByV030 reports whether op precedes the upgrade of its replica from v0.3.0.
func (c *checker) isAnsweredByV030(op *operation) bool { return op.Start < c.upgradeTimes[op.Replica] }

// getWriteKey identifies the claim, transfer or refutation that op attempts. It is empty for other requests.
func getWriteKey(op *operation) string {
	switch request := op.Request.Message.(type) {
	case *bcrv1.SubmitClaimRequest:
		return computeClaimID(request.GetClaim())
	case *bcrv1.SubmitTransferRequest:
		return computeTransferID(request.GetTransfer())
	case *bcrv1.RefuteRequest:
		return request.GetClaimId() + request.GetPayee()
	default:
		return ""
	}
}

// timeline is a step function, with its steps in ascending order of key.
type timeline[Key cmp.Ordered, Value any] []step[Key, Value]

type step[Key cmp.Ordered, Value any] struct {
	key   Key
	value Value
}

func (t timeline[Key, Value]) appendValue(key Key, value Value) timeline[Key, Value] {
	return append(t, step[Key, Value]{key, value})
}

// getAt returns the value of the last step at or before key, or the zero value.
func (t timeline[Key, Value]) getAt(key Key) Value {
	return t[:sort.Search(len(t), func(i int) bool { return t[i].key > key })].getLast()
}

// getAtOrAfter returns the value of the first step at or after key, or else of the last step.
func (t timeline[Key, Value]) getAtOrAfter(key Key) Value {
	return t[:min(len(t), 1+sort.Search(len(t), func(i int) bool { return t[i].key >= key }))].getLast()
}

func (t timeline[Key, Value]) getLast() (value Value) {
	if len(t) > 0 {
		value = t[len(t)-1].value
	}
	return value
}
