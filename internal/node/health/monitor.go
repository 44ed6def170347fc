// Package health computes the state of every link from the chain to a verdict, for the status command, the explorer, the
// alerts and the daemons' readiness. It only observes: no verdict depends on it. See docs/monitoring.md.
package health

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/consensus/replica"
	"github.com/wuyan-lending/bcr/internal/node/confirm"
	"github.com/wuyan-lending/bcr/internal/node/headers"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	observationInterval = time.Second
	peerTimeout         = time.Second
	maxTextLength       = 300
	// readinessMethod returns a peer's refusal as text, or nothing if it is ready and has disk space.
	readinessMethod = "health.readiness"
)

// Config holds the components of the replica that a Monitor observes. All fields are required.
type Config struct {
	Replica   *replica.Replica
	State     *registry.Store
	Headers   *headers.Store
	Transport *transport.Transport
	Confirmer *confirm.Confirmer
	Sources   []client.Source
	Metrics   prometheus.Registerer
	// CheckDiskSpace returns the refusal for new claims and transfers while the disk is nearly full.
	CheckDiskSpace func() error
	// CheckCertificate fails once the API's certificate has expired.
	CheckCertificate func() error
	// GetArchiveLag returns the age of the last position that a restore can reach.
	GetArchiveLag func() time.Duration
}

// Monitor is safe for concurrent use.
type Monitor struct {
	config Config

	mutex   sync.Mutex
	sources []sourceState
	reports map[reporter]report
	// latest and health are replaced after each observation, and never modified.
	latest assessment
	health *bcrv1.Health
}

// New returns a Monitor. Call Run.
func New(config Config) *Monitor {
	monitor := &Monitor{config: config, reports: map[reporter]report{}}
	for _, source := range config.Sources {
		monitor.sources = append(monitor.sources, sourceState{name: removeCredentials(source.Name)})
	}
	monitor.publishAssessment([]*observation{{time: time.Now()}})
	config.Transport.HandleCall(readinessMethod, func(context.Context, uint64, []byte) ([]byte, error) {
		return []byte(monitor.describeRefusal()), nil
	})
	config.Metrics.MustRegister(collector{monitor})
	return monitor
}

// removeCredentials keeps only the origin of a URL, because the health is public.
func removeCredentials(name string) string {
	if parsed, err := url.Parse(name); err == nil && parsed.Host != "" {
		return parsed.Scheme + "://" + parsed.Host
	}
	return name
}

// sanitizeText makes another process's text one short, printable line.
func sanitizeText(text string) string {
	runes := []rune(strings.Join(strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }), "; "))
	return string(runes[:min(len(runes), maxTextLength)])
}

// GetHealth returns the latest result, which the caller must not modify.
func (m *Monitor) GetHealth() *bcrv1.Health {
	_, health := m.getLatest()
	return health
}

func (m *Monitor) getLatest() (assessment, *bcrv1.Health) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.latest, m.health
}

func (m *Monitor) publishAssessment(history []*observation) {
	latest := newAssessment(history)
	health := latest.describeHealth()
	health.ReplicaId = m.config.Transport.ID()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.latest, m.health = latest, health
}

// RecordReadiness stores the heartbeat of a designated account.
func (m *Monitor) RecordReadiness(account common.Address, request *bcrv1.ReportReadinessRequest) {
	received := report{receivedAt: time.Now(), problem: sanitizeText(request.GetProblem()), indexProblem: sanitizeText(request.GetIndexProblem())}
	sender := reporter{request.GetRole(), account}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if received.hasProblem() {
		received.problemSince = cmp.Or(m.reports[sender].problemSince, received.receivedAt)
	}
	m.reports[sender] = received
}

// DescribeDueWork tells a daemon what it should have finished. account is zero unless it is designated.
func (m *Monitor) DescribeDueWork(role bcrv1.DaemonRole, account common.Address) *bcrv1.ReportReadinessResponse {
	latest, _ := m.getLatest()
	response := &bcrv1.ReportReadinessResponse{CommitIndex: latest.registry.GetCommitIndex()}
	if height, isKnown := latest.getDueHeight(); isKnown {
		response.DueHeight = &height
	}
	if role == bcrv1.DaemonRole_DAEMON_ROLE_KEEPER && latest.registry != nil {
		response.OverdueWork, _ = latest.describeOverdueSeries()
		return response
	}
	for _, watcher := range latest.registry.GetDesignatedWatchers() {
		if common.HexToAddress(watcher.GetWatcher()) == account {
			response.OverdueWork = latest.describeOverdueSweep(watcher)
		}
	}
	return response
}

// Run observes the cluster until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for sourceIndex := range m.config.Sources {
		group.Go(func() { m.pollSource(ctx, sourceIndex) })
	}
	var history []*observation
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; delay = observationInterval {
		for len(history) > 1 && time.Since(history[1].time) > ledger.MaxConfirmationAge {
			history = history[1:]
		}
		history = append(history, m.observeCluster(ctx))
		m.publishAssessment(history)
	}
}

func (m *Monitor) pollSource(ctx context.Context, sourceIndex int) {
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; delay = observationInterval {
		requestedAt := time.Now()
		callCtx, cancel := context.WithTimeout(ctx, overdueAge/2)
		response, err := m.config.Sources[sourceIndex].GetSource(callCtx, &bcrv1.GetSourceRequest{})
		cancel()
		m.mutex.Lock()
		state := &m.sources[sourceIndex]
		if state.hasFailedCall = err != nil; err == nil {
			state.answeredAt, state.stallReason, state.nextHeight = time.Now(), sanitizeText(response.GetStallReason()), 0
			state.requestedAt = requestedAt
		} else {
			state.failedAt = time.Now()
		}
		if checkpoint := response.GetCheckpoint().GetCheckpoint(); checkpoint != nil {
			state.nextHeight = checkpoint.GetHeight() + 1
		}
		m.mutex.Unlock()
	}
}

func (m *Monitor) observeCluster(ctx context.Context) *observation {
	voters := m.callVoters(ctx)
	observed := &observation{time: time.Now(), voters: voters, confirmations: m.config.Confirmer.GetStatus()}
	if !m.config.Replica.GetStatus().Recovered || m.readState(ctx, observed) != nil {
		return &observation{time: observed.time, voters: voters}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	observed.sources, observed.reports = slices.Clone(m.sources), maps.Clone(m.reports)
	return observed
}

func (m *Monitor) describeRefusal() string {
	if refusal := cmp.Or(m.config.Replica.GetStatus().Refusal, m.config.CheckDiskSpace(), m.config.Headers.CheckWritable(), m.config.CheckCertificate()); refusal != nil {
		return refusal.Error()
	}
	return ""
}

// NoAnswer is the problem of a voter that this replica cannot reach.
const NoAnswer = "no answer"

func (m *Monitor) callVoters(ctx context.Context) (voters []*bcrv1.LinkMember) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var group sync.WaitGroup
	defer group.Wait()
	for _, member := range m.config.Replica.GetStatus().Membership.Members {
		if member.Learner {
			continue
		}
		voter := &bcrv1.LinkMember{Name: member.ClientURL}
		if voters = append(voters, voter); member.ID == m.config.Transport.ID() {
			voter.Problem = m.describeRefusal()
			continue
		}
		group.Go(func() {
			refusal, err := m.config.Transport.Call(ctx, member.ID, lanes.Raft, readinessMethod, nil)
			if voter.Problem = sanitizeText(string(refusal)); err != nil {
				voter.Problem = NoAnswer
			}
		})
	}
	return voters
}

func (m *Monitor) readState(ctx context.Context, observed *observation) error {
	view, err := m.config.State.View()
	if err != nil {
		return err
	}
	defer view.Release()
	listed, err := view.ListSeries()
	if err != nil {
		return err
	}
	observed.registry, observed.series, observed.hasCurrentCheckpoint = view.GetRegistry(), listed.GetSeries(), view.HasCurrentCheckpoint()
	if err := observed.readDefaultPolicy(view); err != nil {
		return err
	}
	observed.hasArchive, observed.archiveLag = view.GetArchive().URL != "", m.config.GetArchiveLag()
	observed.headTimestamp = m.readHeadTimestamp(ctx, view)
	if view.OldestOpenSequence() > view.LastSequence() {
		return nil
	}
	oldest, oldestErr := view.GetClaim(view.OldestOpenSequence())
	last, lastErr := view.GetClaim(view.LastSequence())
	observed.oldestOpenIndex, observed.lastSealIndex = oldest.GetSealIndex(), last.GetSealIndex()
	return errors.Join(oldestErr, lastErr)
}

// readHeadTimestamp returns observation.headTimestamp.
func (m *Monitor) readHeadTimestamp(ctx context.Context, view *registry.View) uint64 {
	checkpoint, hasCheckpoint := view.LatestCheckpoint()
	headerCount := m.config.Headers.GetHeaderCount()
	if !hasCheckpoint || headerCount == 0 {
		return 0
	}
	height := min(checkpoint.Height, view.Source().FirstHeight+headerCount-1)
	table, err := m.config.Headers.WaitForHeight(ctx, height)
	if err != nil {
		return 0
	}
	timestamp, _ := table.GetTimestamp(height) // An unreadable header counts as missing.
	return timestamp
}
