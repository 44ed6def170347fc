package main

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	confirmationLifetime = 30 * time.Second
	// confirmationMargin allows for an attestor that answers a replica between two probes of the checker.
	confirmationMargin = 2 * confirmationProbeInterval
	// confirmationRoundDuration is twice the documented interval between a replica's requests.
	confirmationRoundDuration = 4 * time.Second
)

// confirmations is what the checker's own requests show about the confirmations that replicas could obtain.
type confirmations struct {
	threshold int
	// start is the time of the first confirmation. Before it, the sources may be of a release that has none.
	start time.Duration
	// headEnds has one more than the highest confirmed height by each time, with a step for each answer, by public key.
	headEnds map[string]timeline[time.Duration, uint64]
	// rounds is in ascending order of start.
	rounds []confirmationRound
	// unreadyProbes has the end of each status probe without a ready answer, and failedProbes of those without any, by replica.
	unreadyProbes, failedProbes map[int]timeline[time.Duration, time.Duration]
}

// confirmationRound is a period of at least confirmationRoundDuration in which one source answered every probe with the
// threshold of confirmations, for heights below headEnd. A replica that was ready throughout has obtained them too.
type confirmationRound struct {
	start, end time.Duration
	headEnd    uint64
}

func encodeHeadConfirmation(sourceID string, request *bcrv1.ConfirmHeadRequest, confirmation *bcrv1.HeadConfirmation) []byte {
	return slices.Concat([]byte("bcr head confirmation v1\x00"), parseWord(sourceID),
		binary.BigEndian.AppendUint64(nil, request.GetAttestorEpoch()), parseWord(request.GetNonce()),
		binary.BigEndian.AppendUint64(nil, confirmation.GetHeight()), parseWord(confirmation.GetHeaderHash()))
}

func listConfirmations(probe *operation) []*bcrv1.HeadConfirmation {
	response, _ := probe.Response.Message.(*bcrv1.ConfirmHeadResponse)
	return response.GetConfirmations()
}

// indexConfirmations checks the answers to probes, and sets c.confirmations. It assumes that the attestors do not rotate.
func (c *checker) indexConfirmations(probes []*operation) {
	descriptor := c.readings.getLast().GetSource()
	known := confirmations{
		threshold: int(descriptor.GetAttestors().GetThreshold()), headEnds: map[string]timeline[time.Duration, uint64]{},
		unreadyProbes: map[int]timeline[time.Duration, time.Duration]{}, failedProbes: map[int]timeline[time.Duration, time.Duration]{},
	}
	probesBySource := map[int][]*operation{}
	for _, probe := range probes {
		c.coverage[describeOutcome(probe)]++
		probesBySource[probe.Source] = append(probesBySource[probe.Source], probe)
		for _, confirmation := range listConfirmations(probe) {
			key, height := confirmation.GetAttestation().GetPublicKey(), confirmation.GetHeight()
			signed := encodeHeadConfirmation(descriptor.GetSourceId(), probe.Request.Message.(*bcrv1.ConfirmHeadRequest), confirmation)
			checkpoint, ends := c.checkpoints[height], known.headEnds[key]
			c.expect(ruleConfirmationSigned, probe,
				slices.Contains(descriptor.GetAttestors().GetPublicKeys(), key) && height+1 >= ends.getAt(probe.Start) &&
					(checkpoint == nil || checkpoint.GetHeaderHash() == confirmation.GetHeaderHash()) &&
					ed25519.Verify(parseWord(key), signed, common.FromHex(confirmation.GetAttestation().GetSignature())),
				"got %v after a confirmation of the heights below %d", confirmation, ends.getAt(probe.Start))
			known.start = cmp.Or(known.start, probe.End)
			known.headEnds[key] = ends.appendValue(probe.End, max(ends.getLast(), height+1))
		}
	}
	for _, sourceProbes := range probesBySource {
		known.addRounds(sourceProbes)
	}
	slices.SortFunc(known.rounds, func(left, right confirmationRound) int { return cmp.Compare(left.start, right.start) })
	for _, op := range c.operations {
		if status, _ := op.Response.Message.(*bcrv1.GetReplicaStatusResponse); isProbe(op) && !status.GetReady() {
			known.unreadyProbes[op.Replica] = known.unreadyProbes[op.Replica].appendValue(op.End, op.End)
			if status == nil {
				known.failedProbes[op.Replica] = known.failedProbes[op.Replica].appendValue(op.End, op.End)
			}
		}
	}
	c.confirmations = known
}

// addRounds adds the round that begins with each of the probes of one source, if there is one.
func (k *confirmations) addRounds(probes []*operation) {
	slices.SortFunc(probes, func(left, right *operation) int { return cmp.Compare(left.Start, right.Start) })
	for i, first := range probes {
		round := confirmationRound{start: first.End} // A paused source answers earlier probes once it resumes.
		for _, probe := range probes[i:] {
			if len(listConfirmations(probe)) < k.threshold {
				break
			}
			round.end = max(round.end, probe.End)
			for _, confirmation := range listConfirmations(probe) {
				round.headEnd = max(round.headEnd, confirmation.GetHeight()+1)
			}
			if probe.Start-round.start >= confirmationRoundDuration {
				k.rounds = append(k.rounds, round)
				break
			}
		}
	}
}

// checkCleanIsConfirmed checks a CLEAN for the heights below sweptEnd, whose read began after start. An attestor counts if it
// answered the checker within the lifetime of a confirmation, and had confirmed no higher head before that.
func (c *checker) checkCleanIsConfirmed(op *operation, start time.Duration, sweptEnd uint64) {
	known, earliest := c.confirmations, start-confirmationLifetime
	if known.start == 0 || earliest < known.start {
		return
	}
	var attestorCount int
	for _, ends := range known.headEnds {
		next := sort.Search(len(ends), func(i int) bool { return ends[i].key >= earliest-confirmationMargin })
		if next < len(ends) && ends[next].key <= op.End+confirmationMargin && ends.getAt(earliest) <= sweptEnd {
			attestorCount++
		}
	}
	c.expect(ruleCleanConfirmed, op, attestorCount >= known.threshold,
		"%d attestors could confirm a head below %d since %v, expected %d", attestorCount, sweptEnd, earliest, known.threshold)
}

// checkUnconfirmed checks a SOURCE_UNCONFIRMED whose read began after start. If the replica was ready during a recent round
// and has not restarted since, that reason may replace only a CLEAN that ends below the round's head.
func (c *checker) checkUnconfirmed(op *operation, start time.Duration, e evaluation, required bounds) {
	known := c.confirmations
	earliest := max(op.End-confirmationLifetime, known.failedProbes[op.Replica].getAt(op.End+probeTimeout))
	rounds := known.rounds[sort.Search(len(known.rounds), func(i int) bool { return known.rounds[i].start > earliest }):]
	attestedEnd, swept := c.readings.getAt(op.getCommitIndex()).GetCheckpoint().GetHeight()+1, e.boundSweptEnd()
	index := slices.IndexFunc(rounds, func(round confirmationRound) bool {
		return round.end <= start && round.headEnd <= attestedEnd && known.unreadyProbes[op.Replica].getAt(round.end) < round.start
	})
	if index < 0 {
		c.expect(ruleUnconfirmed, op, true, "")
		return
	}
	c.expect(ruleUnconfirmed, op, e.allowsReason(reasonNone, required, swept) && swept.lower < rounds[index].headEnd,
		"the attestors confirmed %+v, and the claims are swept below %v", rounds[index], swept)
}
