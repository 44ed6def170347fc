package main

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// monitor is what a subscriber of StreamVerdicts knows, across all its streams.
type monitor struct {
	request *bcrv1.StreamVerdictsRequest
	wallets map[string]*monitoredWallet
	// index is the commit index of the last message, and currentIndex that of the last one without pending wallets.
	index, currentIndex uint64
}

type monitoredWallet struct {
	address    string
	lastChange *bcrv1.VerdictChange
	matches    []*event
	// proofIndexes has the commit index at which each of matches was first proven.
	proofIndexes []uint64
}

// findLatestProven returns nil if no match is proven at index.
func (w *monitoredWallet) findLatestProven(index uint64) *event {
	for i, proofIndex := range slices.Backward(w.proofIndexes) {
		if proofIndex <= index {
			return w.matches[i]
		}
	}
	return nil
}

func (c *checker) newMonitor(request *bcrv1.StreamVerdictsRequest) *monitor {
	m := &monitor{request: request, wallets: map[string]*monitoredWallet{}}
	for _, address := range request.GetWallets() {
		wallet := &monitoredWallet{address: address}
		wallet.matches = c.chain.selectMatches(address, c.chain.builtinTerms, heightRange{request.GetPolicy().GetFirstHeight(), maxHeight})
		for i := range wallet.matches {
			wallet.proofIndexes = append(wallet.proofIndexes, uint64(sort.Search(int(c.knownIndex.getLast())+1, func(index int) bool {
				return c.isAnyProvenAt(address, c.chain.builtinTerms, wallet.matches[i:i+1], uint64(index))
			})))
		}
		m.wallets[address] = wallet
	}
	return m
}

func (c *checker) checkMonitors() {
	monitors := map[uint64]*monitor{}
	var lastSealIndex uint64
	for _, op := range c.operations {
		switch response := op.Response.Message.(type) {
		case *bcrv1.SubmitClaimResponse:
			lastSealIndex = max(lastSealIndex, response.GetCommitIndex())
		case *bcrv1.StreamVerdictsResponse:
			if request := op.Request.Message.(*bcrv1.StreamVerdictsRequest); monitors[op.StreamID] == nil && len(request.GetWallets()) > 0 {
				monitors[op.StreamID] = c.newMonitor(request)
			}
			if m := monitors[op.StreamID]; m != nil {
				c.checkMonitorMessage(op, m, response)
			}
		}
	}
	var completeCount int
	for _, m := range monitors {
		if m.currentIndex >= lastSealIndex {
			completeCount++
		}
	}
	c.expect(ruleStreamComplete, nil, completeCount == monitorCount,
		"%d of %d subscribers are current at commit index %d", completeCount, monitorCount, lastSealIndex)
}

func (c *checker) checkMonitorMessage(op *operation, m *monitor, response *bcrv1.StreamVerdictsResponse) {
	// The read of a later message began after the commit index of the previous one was committed.
	start, minIndex := c.readingStarts.getAt(m.index-1), m.index
	if len(op.Request.Message.(*bcrv1.StreamVerdictsRequest).GetWallets()) > 0 {
		start, minIndex = op.Start, c.knownIndex.getAt(op.Start)
		c.coverage["verdict streams"]++
	}
	m.index = response.GetCommitIndex()
	c.expect(ruleStreamCurrent, op, m.index >= minIndex, "expected at least commit index %d", minIndex)
	// Replaying the coverage is slow, so only one wallet of each change and one other have their reason checked.
	var sampled []*monitoredWallet
	for _, change := range response.GetChanges() {
		for i, address := range change.GetWallets() {
			if wallet := m.wallets[address]; c.checkChange(op, wallet, change) && i == op.line%len(change.GetWallets()) {
				sampled = append(sampled, wallet)
			}
		}
	}
	if response.GetPendingCount() == 0 {
		m.currentIndex = m.index
		sampled = append(sampled, m.wallets[m.request.GetWallets()[op.line%len(m.wallets)]])
		c.checkMonitoredBook(op, m, start, sampled)
	}
}

// checkChange applies change to wallet, which is nil if it was not requested.
func (c *checker) checkChange(op *operation, wallet *monitoredWallet, change *bcrv1.VerdictChange) bool {
	if !c.expect(ruleStreamChange, op, wallet != nil, "a wallet of %v was not requested", change) {
		return false
	}
	previous := wallet.lastChange
	wallet.lastChange = change
	if previous != nil {
		c.coverage[fmt.Sprint("streamed change to ", change.GetReason())]++
	}
	isNew := previous == nil || previous.GetReason() != change.GetReason() || !proto.Equal(previous.GetEvent(), change.GetEvent())
	return c.expect(ruleStreamChange, op,
		isNew && change.GetKind() == kindsByReason[change.GetReason()] &&
			(change.GetKind() == kindEventsFound) == c.isProvenMatch(wallet.address, wallet.matches, change, op.getCommitIndex()),
		"%s changes from %v to %v with event %v", wallet.address, previous.GetReason(), change.GetReason(), change.GetEvent())
}

// checkMonitoredBook checks the subscriber's verdicts after a message that declares all of them current.
func (c *checker) checkMonitoredBook(op *operation, m *monitor, start time.Duration, sampled []*monitoredWallet) {
	required := c.boundRequiredEnd(m.request.GetPolicy(), start, m.index)
	var missed, falselyClean []string
	var cleanAddress string
	for address, wallet := range m.wallets {
		latest, reported := wallet.findLatestProven(m.index), wallet.lastChange.GetEvent()
		if wallet.lastChange == nil || latest != nil && (reported == nil || latest.comparePosition(reported.GetPosition()) != 0) {
			missed = append(missed, address)
		}
		if wallet.lastChange.GetKind() == kindClean {
			cleanAddress = max(cleanAddress, address)
			if c.hasEventBelow(wallet.matches, required.lower) {
				falselyClean = append(falselyClean, address)
			}
		}
	}
	if cleanAddress != "" {
		e := c.evaluatePolicy(cleanAddress, m.request.GetPolicy(), m.index)
		c.checkCleanIsConfirmed(op, start, e.boundSweptEnd().upper)
	}
	c.expect(ruleStreamMissesNone, op, len(missed) == 0, "%d wallets lack their latest event: %.200s", len(missed), fmt.Sprint(missed))
	c.expect(ruleCleanIsTrue, op, len(falselyClean) == 0, "%.200s have a matching event below height %d", fmt.Sprint(falselyClean), required.lower)
	for _, wallet := range sampled {
		if reason := wallet.lastChange.GetReason(); reason != reasonEventProven {
			e := c.evaluatePolicy(wallet.address, m.request.GetPolicy(), m.index)
			if reason == reasonSourceUnconfirmed {
				c.checkUnconfirmed(op, start, e, required)
			}
			c.expect(ruleStreamVerdict, op,
				e.allowsReason(reason, required, e.boundSweptEnd()) || reason == reasonSourceUnconfirmed ||
					reason == reasonHeadUnconfirmed && op.End-start >= defaultMaxLag,
				"%s has %v, with required end %v and swept end %v", wallet.address, reason, required, e.boundSweptEnd())
		}
	}
}
