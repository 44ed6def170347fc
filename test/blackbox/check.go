package main

import (
	"cmp"
	"sort"
	"time"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// checker judges one history. The feed defines the state at each commit index; it is itself checked
// against the requests, the acknowledgements and the chain.
type checker struct {
	report
	state
	operations []*operation
	chain      *chain

	replicaCount int
	// requiresSweep means that the sweep threshold was positive in every reading.
	requiresSweep bool
	// attestedHeight is the highest checkpoint height in any reading.
	attestedHeight uint64
	// attestors is the attestor set of the last reading.
	attestors *bcrv1.AttestorSet
	// attempts has the attempts of each write, by getWriteKey.
	attempts map[string][]*operation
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
		report:        report{map[rule]int{}, map[rule][]string{}, map[string]int{}},
		state:         newState(),
		operations:    operations,
		chain:         groundTruth,
		requiresSweep: true,
		attempts:      map[string][]*operation{},
	}
	c.indexOperations()
	for _, decision := range c.mergeFeeds() {
		c.applyDecision(decision)
	}
	c.checkErrors()
	c.checkTransportErrors()
	c.checkWrites()
	c.checkReads()
	c.checkSweeps()
	c.checkClock()
	return &c.report, nil
}

func (c *checker) indexOperations() {
	for i, op := range c.operations {
		op.line = i + 1
		c.coverage[describeOutcome(op)]++
		c.coverage["protocol "+protocolNames[op.Protocol]]++
		c.replicaCount = max(c.replicaCount, op.Replica+1)
		if index := op.getCommitIndex(); index > c.knownIndex.getLast() {
			c.knownIndex = c.knownIndex.appendValue(op.End, index)
		}
		if key := getWriteKey(op); key != "" {
			c.attempts[key] = append(c.attempts[key], op)
		}
		if response, ok := op.Response.Message.(*bcrv1.GetRegistryResponse); ok {
			c.requiresSweep = c.requiresSweep && response.GetSweepThreshold() > 0
			c.attestors = response.GetSource().GetAttestors()
			c.checkpoints[response.GetCheckpoint().GetHeight()] = response.GetCheckpoint()
			c.attestedHeight = max(c.attestedHeight, response.GetCheckpoint().GetHeight())
		}
	}
}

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

func (t timeline[Key, Value]) getLast() (value Value) {
	if len(t) > 0 {
		value = t[len(t)-1].value
	}
	return value
}
