package certify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/eip712"
	"github.com/wuyan-lending/bcr/internal/base/endpoint"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

// demotionPeriod is the time for which a signer that refused or was late is asked last.
const demotionPeriod = 10 * time.Second

// signerRanking orders the signers for a proposal that only a majority needs to check. It is safe for concurrent use.
type signerRanking struct {
	// demotions maps the id of each replica that has ever failed to an *endpoint.Demotion.
	demotions sync.Map
}

func (r *signerRanking) recordFailure(replicaID uint64) {
	demotion, _ := r.demotions.LoadOrStore(replicaID, new(endpoint.Demotion))
	demotion.(*endpoint.Demotion).Start(time.Now(), demotionPeriod)
}

// rankSigners returns ownID first, and the signers that have recently failed last. The order is otherwise random, to spread the work.
func (r *signerRanking) rankSigners(signers genesis.Signers, ownID uint64) []uint64 {
	ids, now := slices.Collect(maps.Keys(signers)), time.Now()
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	endpoint.Sort(ids, func(id uint64) (rank endpoint.Rank) {
		if id == ownID {
			return rank
		}
		if demotion, hasFailed := r.demotions.Load(id); hasFailed {
			rank.FailureCost = min(int64(demotion.(*endpoint.Demotion).GetRemaining(now)), 1)
		}
		rank.Penalty = 1
		return rank
	})
	return ids
}

type reply struct {
	replicaID uint64
	payload   []byte
	err       error
}

// signerCalls sends one request to signers. One goroutine owns it. The calls end with the context of callSigners.
type signerCalls struct {
	// replies gets one reply from each signer that was called.
	replies chan reply
	// uncalledIDs is in the order of the next calls.
	uncalledIDs []uint64
	call        func(replicaID uint64) ([]byte, error)
}

// callSigners sends request to the first count of signers. getOwnReply answers for this replica.
func (c *Certifier) callSigners(ctx context.Context, signers genesis.Signers, count int, method string, request []byte, getOwnReply func() ([]byte, error)) *signerCalls {
	lane := lanes.Forward
	if len(request) > maxForwardBytes {
		lane = lanes.Body
	}
	calls := &signerCalls{replies: make(chan reply, len(signers)), uncalledIDs: c.ranking.rankSigners(signers, c.config.Transport.ID())}
	calls.call = func(replicaID uint64) ([]byte, error) {
		if replicaID == c.config.Transport.ID() {
			return getOwnReply()
		}
		return c.config.Transport.Call(ctx, replicaID, lane, method, request)
	}
	calls.callNext(count)
	return calls
}

// callNext calls up to count further signers.
func (s *signerCalls) callNext(count int) {
	count = min(count, len(s.uncalledIDs))
	for _, id := range s.uncalledIDs[:count] {
		go func() {
			payload, err := s.call(id)
			s.replies <- reply{id, payload, err}
		}()
	}
	s.uncalledIDs = s.uncalledIDs[count:]
}

// collectSignatures returns the signatures of a majority of current's signers over digest, which this replica has checked.
// Unless hedgeDelay is 0, it asks only a majority, then one more for each refusal, and all others after hedgeDelay.
func (c *Certifier) collectSignatures(
	ctx context.Context, current *statement, method string, proposal proto.Message, digest common.Hash, hedgeDelay time.Duration,
) ([]claim.Signature, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	request, err := admission.RunOnWorker(ctx, func() ([]byte, error) { return proto.Marshal(proposal) })
	if err != nil {
		return nil, err
	}
	callCtx, cancelCalls := c.config.Replica.CancelOnRefusal(ctx)
	defer cancelCalls()
	collected, threshold := map[common.Address]claim.Signature{}, current.SignerSet.Threshold()
	firstCount, hedge := len(current.signers), (<-chan time.Time)(nil)
	if hedgeDelay > 0 {
		firstCount, hedge = threshold, time.After(hedgeDelay)
	}
	calls := c.callSigners(callCtx, current.signers, firstCount, method, request, func() ([]byte, error) { return c.signDigest(ctx, digest) })
	for refusals := []error(nil); len(collected) < threshold; {
		if len(current.signers)-len(refusals) < threshold {
			return nil, apierror.New(apierror.Unavailable, "fewer than %d of %d signers signed: %v", threshold, len(current.signers), errors.Join(refusals...))
		}
		select {
		case <-hedge:
			for id, signer := range current.signers {
				if _, hasSigned := collected[signer]; !hasSigned && !slices.Contains(calls.uncalledIDs, id) {
					c.ranking.recordFailure(id)
				}
			}
			calls.callNext(len(current.signers))
		case next := <-calls.replies:
			signer := current.signers[next.replicaID]
			if next.err == nil {
				next.err = admission.RunTask(ctx, func() error { return checkSignature(next.payload, digest, signer) })
			}
			if next.err == nil {
				collected[signer] = claim.Signature(next.payload)
				continue
			}
			refusals = append(refusals, fmt.Errorf("replica %d: %w", next.replicaID, next.err))
			c.ranking.recordFailure(next.replicaID)
			calls.callNext(1)
		}
	}
	var signatures []claim.Signature
	for _, signer := range slices.SortedFunc(maps.Keys(collected), common.Address.Cmp) {
		signatures = append(signatures, collected[signer])
	}
	return signatures, nil
}

func checkSignature(payload []byte, digest common.Hash, signer common.Address) error {
	if len(payload) != crypto.SignatureLength {
		return fmt.Errorf("the signature has %d bytes", len(payload))
	}
	if recovered, err := eip712.RecoverSigner(digest, claim.Signature(payload)); recovered != signer {
		return cmp.Or(err, fmt.Errorf("it has another epoch or signer set, or its signer.key is not that of %s", signer))
	}
	return nil
}
