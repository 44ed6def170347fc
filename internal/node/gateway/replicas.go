package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/endpoint"
	"github.com/wuyan-lending/bcr/internal/base/outlier"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/node/sealing"
	"github.com/wuyan-lending/bcr/internal/node/sealing/sealingpb"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	// statusInterval is how much later than a replica the gateway sees a checkpoint. The ready replicas take turns to answer.
	statusInterval = 50 * time.Millisecond
	// statusTimeout is the silence after which a replica's batches go to another one.
	statusTimeout = time.Second

	discoveryInterval = 500 * time.Millisecond
	discoveryTimeout  = 5 * time.Second
)

// peerTransport is the part of transport.Transport that a gateway uses.
type peerTransport interface {
	SetPeers(addresses map[uint64]string)
	Call(ctx context.Context, to uint64, lane lanes.Lane, method string, request []byte) ([]byte, error)
}

// replicaSet tracks the members of the cluster, and which of them accept batches. It is safe for concurrent use.
//
// Each member has one poller, which adds it to ready after an answer and removes it after a failure. Any replica may lag, so a
// status replaces latest only if it has a higher commit index or another registry epoch, and followStatus accepts it.
type replicaSet struct {
	transport    peerTransport
	followStatus func(previous, next *sealingpb.ReplicaStatus) (isAccepted bool)
	pollers      sync.WaitGroup
	// The pollers wake up together, at multiples of statusInterval after startTime.
	startTime time.Time

	mutex sync.Mutex
	// latest is the status with the highest commit index, or nil.
	latest        *sealingpb.ReplicaStatus
	peerAddresses map[uint64]string
	stopPollers   map[uint64]context.CancelFunc
	ready         map[*upstream]struct{}
	lastReadyTime time.Time
	lastFailure   error
}

// upstream is one period in which a replica is ready.
type upstream struct {
	id uint64
	// reachableCtx ends when the replica fails to answer a poll.
	reachableCtx context.Context
	// candidateCount counts those in flight, answerTime is the end of the last batch, and readDelay is that of the last status.
	// replicaSet.mutex guards them.
	candidateCount int
	answerTime     time.Time
	readDelay      time.Duration
}

func newReplicaSet(transport peerTransport, followStatus func(previous, next *sealingpb.ReplicaStatus) bool, metrics prometheus.Registerer) *replicaSet {
	set := &replicaSet{
		transport: transport, followStatus: followStatus, stopPollers: map[uint64]context.CancelFunc{}, ready: map[*upstream]struct{}{},
		startTime: time.Now(), lastFailure: apierror.New(apierror.Recovering, "the gateway is starting"),
	}
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "bcr_gateway_ready_replicas", Help: "Replicas that accept this gateway's claims."}, func() float64 {
		set.mutex.Lock()
		defer set.mutex.Unlock()
		return float64(len(set.ready))
	})
	return set
}

// pollReplicas starts with peerAddresses and the members that seeds name, and follows the membership until ctx ends.
func (s *replicaSet) pollReplicas(ctx context.Context, peerAddresses map[uint64]string, seeds ...bcrv1connect.RegistryServiceClient) {
	s.mutex.Lock()
	s.setMembers(ctx, peerAddresses)
	s.mutex.Unlock()
	for _, seed := range seeds {
		s.pollers.Go(func() {
			for wait.Sleep(ctx, discoveryInterval) == nil {
				if s.checkReady() != nil {
					s.discoverMembers(ctx, seed)
				}
			}
		})
	}
	s.pollers.Wait()
}

// discoverMembers adds the members that seed names. The peer transport authenticates them, and the next newer status
// replaces the list.
func (s *replicaSet) discoverMembers(ctx context.Context, seed bcrv1connect.RegistryServiceClient) {
	callCtx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	status, err := seed.GetReplicaStatus(callCtx, &bcrv1.GetReplicaStatusRequest{})
	if err != nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	peerAddresses := map[uint64]string{}
	for _, voter := range status.GetVoters() {
		peerAddresses[voter.GetId()] = voter.GetPeerAddress()
	}
	maps.Copy(peerAddresses, s.peerAddresses)
	s.setMembers(ctx, peerAddresses)
}

// setMembers requires s.mutex. ctx is that of pollReplicas.
func (s *replicaSet) setMembers(ctx context.Context, peerAddresses map[uint64]string) {
	if maps.Equal(s.peerAddresses, peerAddresses) {
		return
	}
	s.peerAddresses = peerAddresses
	s.transport.SetPeers(peerAddresses)
	for id, stop := range s.stopPollers {
		if _, isMember := peerAddresses[id]; !isMember {
			stop()
			delete(s.stopPollers, id)
		}
	}
	for id := range peerAddresses {
		if s.stopPollers[id] == nil {
			memberCtx, stop := context.WithCancel(ctx)
			s.stopPollers[id] = stop
			s.pollers.Go(func() {
				for s.pollWhileReachable(ctx, memberCtx, id); wait.Sleep(memberCtx, statusInterval) == nil; {
					s.pollWhileReachable(ctx, memberCtx, id)
				}
			})
		}
	}
}

// pollWhileReachable returns at the first poll without an answer, which ends the batches in flight to the replica. One that
// only refuses still answers those.
func (s *replicaSet) pollWhileReachable(ctx, memberCtx context.Context, id uint64) {
	reachableCtx, cancel := context.WithCancel(memberCtx)
	defer cancel()
	target := &upstream{id: id, reachableCtx: reachableCtx}
	for ; memberCtx.Err() == nil; _ = wait.Sleep(memberCtx, statusInterval-time.Since(s.startTime)%statusInterval) {
		if !s.isPollDue(target) {
			continue
		}
		status, err := s.fetchStatus(memberCtx, id)
		if s.recordStatus(ctx, target, status, err); err != nil && apierror.ReasonOf(err) == 0 {
			return
		}
	}
	s.recordStatus(ctx, target, nil, memberCtx.Err())
}

// isPollDue selects one ready replica in each statusInterval, and also each one that is not ready or may have become silent.
func (s *replicaSet) isPollDue(target *upstream) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isReady := s.ready[target]
	if !isReady || target.candidateCount > 0 && time.Since(target.answerTime) > statusInterval {
		return true
	}
	rank := 0
	for other := range s.ready {
		if other.id < target.id {
			rank++
		}
	}
	return int(time.Since(s.startTime)/statusInterval)%len(s.ready) == rank
}

func (s *replicaSet) fetchStatus(ctx context.Context, id uint64) (*sealingpb.ReplicaStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	response, err := s.transport.Call(ctx, id, lanes.Raft, sealing.MethodGetStatus, nil)
	if err != nil {
		return nil, err
	}
	status := new(sealingpb.ReplicaStatus)
	return status, proto.Unmarshal(response, status)
}

func (s *replicaSet) recordStatus(ctx context.Context, target *upstream, status *sealingpb.ReplicaStatus, failure error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if failure != nil {
		s.lastFailure = failure
		delete(s.ready, target)
		return
	}
	isNewer := s.latest == nil || status.GetCommitIndex() > s.latest.GetCommitIndex() || status.GetRegistryEpoch() != s.latest.GetRegistryEpoch()
	if isNewer {
		if !s.followStatus(s.latest, status) {
			return
		}
		s.latest = status
		s.setMembers(ctx, status.GetPeerAddresses())
	}
	s.ready[target], s.lastReadyTime, target.readDelay = struct{}{}, time.Now(), time.Duration(status.GetReadDelayNs())
}

// checkReady fails once no replica has been ready for retryTimeout. Until then claims wait, as through an election.
func (s *replicaSet) checkReady() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.lastReadyTime) < retryTimeout {
		return nil
	}
	return s.newRefusal()
}

// newRefusal requires s.mutex.
func (s *replicaSet) newRefusal() error {
	return apierror.New(apierror.Unavailable, "no replica accepts claims from this gateway: %v", s.lastFailure)
}

// sendCandidates sends one batch to the ready replica that has failed it least often. Among those it prefers one that is not slow,
// then a follower, and then the fewest candidates in flight. It adds that replica to attemptCounts.
func (s *replicaSet) sendCandidates(lane lanes.Lane, candidates []*sealing.Candidate, attemptCounts map[uint64]int) ([]sealing.Outcome, error) {
	target, registryEpoch, err := s.selectUpstream(len(candidates), attemptCounts)
	if err != nil {
		return nil, err
	}
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		target.candidateCount, target.answerTime = target.candidateCount-len(candidates), time.Now()
	}()
	attemptCounts[target.id]++
	request, err := sealing.EncodeCandidates(registryEpoch, candidates)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(target.reachableCtx, batchTimeout)
	defer cancel()
	response, err := s.transport.Call(ctx, target.id, lane, sealing.MethodCommit, request)
	if err != nil {
		return nil, err
	}
	return sealing.DecodeOutcomes(response, len(candidates))
}

func (s *replicaSet) selectUpstream(candidateCount int, attemptCounts map[uint64]int) (_ *upstream, registryEpoch uint64, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.ready) == 0 {
		return nil, 0, s.newRefusal()
	}
	var readDelays []time.Duration
	for target := range s.ready {
		readDelays = append(readDelays, target.readDelay)
	}
	maxReadDelay := outlier.ComputeLimit(readDelays)
	selected := endpoint.Select(slices.Collect(maps.Keys(s.ready)), func(target *upstream) endpoint.Rank {
		rank := endpoint.Rank{FailureCost: int64(attemptCounts[target.id]), Load: int64(target.candidateCount)}
		if target.readDelay > maxReadDelay {
			rank.Penalty = 2
		} else if target.id == s.latest.GetLeaderId() { // Its processors and its link bound the rate of the log.
			rank.Penalty = 1
		}
		return rank
	})
	selected.candidateCount += candidateCount
	return selected, s.latest.GetRegistryEpoch(), nil
}
