// Package workload defines and loads the workload files of the harness.
package workload

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/faults"
)

// MaxClaimCount bounds rate times duration. A run keeps about 1.5 KB for each claim.
const MaxClaimCount = 20_000_000

// Workload describes a cluster, the load on it and the faults that it suffers. In a file, the key "extends" names
// another file of the same directory, which supplies the missing top-level keys.
type Workload struct {
	Description string `json:"description"`

	// Chain is a preset of the simulated chain.
	Chain        string `json:"chain"`
	ReplicaCount int    `json:"replicas"`
	// CoresPerReplica pins each replica to its own cores and all other processes to the rest; 0 pins nothing.
	CoresPerReplica int `json:"cores_per_replica"`
	// WatcherCount watchers run, of which the first 3 are designated.
	WatcherCount int `json:"watchers"`
	// WatcherProcessCount is the number of processes that host the watchers; 0 means one for each watcher.
	WatcherProcessCount int `json:"watcher_processes"`
	SweepThreshold      int `json:"sweep_threshold"`
	// KeeperCount keepers extend the never-liquidated series. With 0 the registry has no series.
	KeeperCount int `json:"keepers"`
	// GatewayCount gateways take claims. A running cluster has its own.
	GatewayCount int `json:"gateways"`
	// RelaysSweep makes the watchers that are not designated take the sweep feed from those gateways.
	RelaysSweep bool `json:"relay_sweep"`
	// RetainedClaimCount final claims of the workload's mix are in the registry before the run. Their positions and small
	// bodies are random bytes, and large bodies are omitted.
	RetainedClaimCount int `json:"retained_claims"`
	// EvictsRetained leaves out their positions, as an archive with eviction would.
	EvictsRetained bool `json:"evict_retained"`

	// BookClaimCount, unless it is 0, makes this a workload of package fullbook: exactly that many claims, each from its own
	// account. Duration is then the timeout of the load, Rate an upper bound, and BorrowerCount is for each generator. Of the
	// keys that describe requests, only window, mix, false_share and audit_claims apply.
	BookClaimCount int `json:"book_claims"`
	// BookBlockCount, unless it is 0, replaces the block count of Chain in such a workload.
	BookBlockCount int `json:"book_blocks"`

	Duration Duration `json:"duration"`
	// Rate is the number of claims offered each second.
	Rate   float64  `json:"rate"`
	Window Duration `json:"window"`
	Surge  Surge    `json:"surge"`
	// RetryTimeout is the time after its scheduled send time during which a refused request is resent.
	RetryTimeout Duration `json:"retry_timeout"`
	// MaxInFlight, unless it is 0, bounds the concurrent requests of each kind.
	MaxInFlight int `json:"max_in_flight"`
	// ClientRouting lets the public client choose the replica of each claim, transfer and verdict read. Otherwise they take the
	// replicas round-robin, so that a faulty one keeps getting requests.
	ClientRouting bool `json:"client_routing"`
	// BorrowerCount, unless it is 0, makes the claims and their verdict reads closed-loop: each borrower starts a claim
	// when its previous one has an outcome. Rate times Duration is then only the most claims that can be sent.
	BorrowerCount int `json:"borrowers"`
	// ProveAtSource has the running source find and prove each claim in the timed part. No member set repeats.
	ProveAtSource bool `json:"prove_at_source"`
	// PackedUploads sends the planned claims in the packed encoding, which is larger than the client's compressed one.
	PackedUploads bool `json:"packed_uploads"`

	WalletCount int `json:"wallets"`
	// WalletSkew is the Zipf exponent of the subjects of empty claims, below 1; 0 takes the wallets round-robin.
	WalletSkew float64     `json:"wallet_skew"`
	Mix        []SizeClass `json:"mix"`
	// FalseShare of the claims omit one event.
	FalseShare float64 `json:"false_share"`
	// ForgedShare of the non-empty claims hold a member that is not on the chain.
	ForgedShare float64 `json:"forged_share"`
	// DuplicateShare of the claims go to two replicas concurrently.
	DuplicateShare float64 `json:"duplicate_share"`
	// OverdraftShare of the claims are sent in concurrent pairs from an account that can fund only one.
	OverdraftShare float64 `json:"overdraft_share"`
	// MainAccountShare of the other claims are paid by one account.
	MainAccountShare float64 `json:"main_account_share"`
	// OwnFilterShare of the claims each have a filter of their own, with OwnFilterTermCount terms.
	OwnFilterShare     float64 `json:"own_filter_share"`
	OwnFilterTermCount int     `json:"own_filter_terms"`

	// VerdictsPerClaim verdicts are read on the wallets of recent claims.
	VerdictsPerClaim float64 `json:"verdicts_per_claim"`
	// DefaultVerdicts gives those reads the default policy, in place of one that asks about a claim's range.
	DefaultVerdicts bool `json:"default_verdicts"`
	// BookReadRate is the number of default verdict requests each second on a book of covered wallets, some of which
	// are liquidated during the run.
	BookReadRate float64 `json:"book_read_rate"`
	// CertifierCount batches of the wallets' verdicts are being certified at all times.
	CertifierCount int `json:"certifiers"`
	// ReadRate is the number of claim, member, balance and supply reads each second.
	ReadRate              float64 `json:"read_rate"`
	TransferRate          float64 `json:"transfer_rate"`
	InvalidRefutationRate float64 `json:"invalid_refutation_rate"`
	// RefuterCount is the number of payees for which the harness itself refutes each false claim concurrently.
	RefuterCount int `json:"refuters"`
	// RefuteAtDeadline delays those refutations until the window closes, so that some of them lose.
	RefuteAtDeadline bool `json:"refute_at_deadline"`
	// StalledUploadCount connections stop halfway through a request, and StalledSubscriberCount stop reading a feed.
	StalledUploadCount     int `json:"stalled_uploads"`
	StalledSubscriberCount int `json:"stalled_subscribers"`
	// FalseBurstInterval, unless it is 0, delays each false claim until its next multiple.
	FalseBurstInterval Duration       `json:"false_burst_interval"`
	Hostile            HostileClients `json:"hostile"`
	// MemoryLimitBytes, unless it is 0, is a hard limit on the writable memory of each process of the cluster.
	MemoryLimitBytes int `json:"memory_limit_bytes"`
	// DiskLimitBytes, unless it is 0, fails the run if a replica's data exceeds it. It needs an archive, gives the replicas an eighth of
	// it as their pack cache, and makes the claim reads include the positions.
	DiskLimitBytes int `json:"disk_limit_bytes"`
	// VerdictBenchmark is the length of a closed-loop phase of verdict reads after all claims have settled.
	VerdictBenchmark Duration `json:"verdict_benchmark"`
	// AuditClaimCount bounds the claims that are read back from every replica at the end.
	AuditClaimCount int `json:"audit_claims"`

	Faults        *faults.Config `json:"faults"`
	WatcherFaults WatcherFaults  `json:"watcher_faults"`
	// InferOutages counts time in which no replica serves a linearizable read as time without a quorum. It is
	// sound only if the harness can reach every running replica.
	InferOutages bool `json:"infer_outages"`
}

// SizeClass is a share of the claims, with member counts that are log-uniform in an inclusive range.
type SizeClass struct {
	Share      float64 `json:"share"`
	MinMembers int     `json:"min_members"`
	MaxMembers int     `json:"max_members"`
	// MemberSetCount bounds the complete member sets that are proven. Further claims reuse them.
	MemberSetCount int `json:"member_sets"`
}

// ChooseMemberCount returns the size of the member set of c with setIndex. A low-discrepancy sequence keeps the mean
// size of even a few sets near that of the distribution.
func (c SizeClass) ChooseMemberCount(setIndex int) int {
	_, quantile := math.Modf(0.5 + float64(setIndex)*math.Phi)
	return int(float64(c.MinMembers) * math.Pow(float64(c.MaxMembers+1)/float64(c.MinMembers), quantile))
}

// DrawClass returns a class of the mix, with its share as the probability.
func (w *Workload) DrawClass(random *rand.Rand) (class SizeClass) {
	remaining := random.Float64()
	for _, class = range w.Mix {
		if remaining -= class.Share; remaining < 0 {
			break
		}
	}
	return class
}

// HostileClients run during the load, against each replica of a cluster that the harness started.
type HostileClients struct {
	StalledRefutationCount int `json:"stalled_refutations"`
	// SweepStreamCount is divided between two hosts, one of which has the watchers' address.
	SweepStreamCount int `json:"sweep_streams"`
	// FloodingHostCount hosts each send 128 refutations a second that cannot succeed, on 64 connections.
	FloodingHostCount int `json:"flooding_hosts"`
	// These resend the largest claim with new salts, without funds or with a bond of 2.
	UnfundedSenderCount int `json:"unfunded_senders"`
	LowBondSenderCount  int `json:"low_bond_senders"`
	// WideFalseClaimCount claims with 1,024 terms omit all events of the busiest wallet. SelfRefutationRate more false claims
	// follow each second, which their sender refutes. Both are for the whole cluster.
	WideFalseClaimCount int     `json:"wide_false_claims"`
	SelfRefutationRate  float64 `json:"self_refutation_rate"`
	// Nginx adds a client that follows both feeds and sends the largest claim through nginx.
	Nginx bool `json:"nginx"`
}

// WatcherFaults gives the number of watcher processes with each fault, which lasts for the whole run. A restarting
// process is down for under 1 s, and a lossy index lacks one event of every scope.
type WatcherFaults struct {
	Slow       int `json:"slow"`
	Crashing   int `json:"crashing"`
	Restarting int `json:"restarting"`
	Stalled    int `json:"stalled"`
	LossyIndex int `json:"lossy_index"`
}

// CountWatchers returns the number of faulty watcher processes.
func (f WatcherFaults) CountWatchers() int {
	return f.Slow + f.Crashing + f.Restarting + f.Stalled + f.LossyIndex
}

// Duration is a time.Duration that JSON holds as text, such as "1.5s".
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}

// CountRequests returns the number of requests that a run sends at rate requests a second.
func (w *Workload) CountRequests(rate float64) int {
	return int(math.Ceil(rate * w.Duration.Seconds()))
}

// CountClaims returns the number of claims that a run offers.
func (w *Workload) CountClaims() int {
	return int(math.Ceil(w.Rate * w.Surge.ToSteadyTime(w.Duration.Duration).Seconds()))
}

// Validate returns an error that names each field that is out of range.
func (w *Workload) Validate() error {
	const maxRate, maxCount = 1e6, 10_000
	return errors.Join(
		checkRange("replicas", w.ReplicaCount, 1, 15),
		checkRange("cores_per_replica", w.CoresPerReplica, 0, 1024),
		checkRange("watchers", w.WatcherCount, 0, maxCount),
		checkRange("watcher_processes", w.WatcherProcessCount, 0, maxCount),
		checkRange("sweep_threshold", w.SweepThreshold, 0, claim.MaxDesignatedWatchers),
		checkRange("gateways", w.GatewayCount, 0, 16),
		checkRange("keepers", w.KeeperCount, 0, 16),
		checkRange("retained_claims", w.RetainedClaimCount, 0, 1_000_000_000),
		checkRange("duration", w.Duration.Duration, time.Millisecond, 24*time.Hour),
		checkRange("rate", w.Rate, 0.001, maxRate),
		checkRange("book_claims", w.BookClaimCount, 0, MaxClaimCount),
		checkRange("book_blocks", w.BookBlockCount, 0, math.MaxInt32),
		checkRange("window", w.Window.Duration, time.Second, time.Hour),
		checkRange("retry_timeout", w.RetryTimeout.Duration, 0, time.Hour),
		checkRange("max_in_flight", w.MaxInFlight, 0, maxCount),
		checkRange("borrowers", w.BorrowerCount, min(w.BookClaimCount, 1), maxCount),
		checkRange("wallets", w.WalletCount, 100, 100_000_000),
		checkRange("wallet_skew", w.WalletSkew, 0, 0.999),
		checkRange("false_share", w.FalseShare, 0, 1),
		checkRange("forged_share", w.ForgedShare, 0, 1-w.FalseShare),
		checkRange("duplicate_share", w.DuplicateShare, 0, 1),
		checkRange("overdraft_share", w.OverdraftShare, 0, 1),
		checkRange("main_account_share", w.MainAccountShare, 0, 1),
		checkRange("own_filter_share", w.OwnFilterShare, 0, 1),
		checkRange("own_filter_terms", w.OwnFilterTermCount, 3*int(math.Ceil(w.OwnFilterShare)), claim.MaxTerms),
		checkRange("verdicts_per_claim", w.VerdictsPerClaim, 0, 100),
		checkRange("book_read_rate", w.BookReadRate, 0, maxRate),
		checkRange("certifiers", w.CertifierCount, 0, maxCount),
		checkRange("read_rate", w.ReadRate, 0, maxRate),
		checkRange("transfer_rate", w.TransferRate, 0, maxRate),
		checkRange("invalid_refutation_rate", w.InvalidRefutationRate, 0, maxRate),
		checkRange("refuters", w.RefuterCount, 0, maxCount),
		checkRange("stalled_uploads", w.StalledUploadCount, 0, maxCount),
		checkRange("stalled_subscribers", w.StalledSubscriberCount, 0, maxCount),
		checkRange("false_burst_interval", w.FalseBurstInterval.Duration, 0, time.Minute),
		checkRange("hostile.stalled_refutations", w.Hostile.StalledRefutationCount, 0, maxCount),
		checkRange("hostile.sweep_streams", w.Hostile.SweepStreamCount, 0, maxCount),
		checkRange("hostile.flooding_hosts", w.Hostile.FloodingHostCount, 0, maxCount),
		checkRange("hostile.unfunded_senders", w.Hostile.UnfundedSenderCount, 0, maxCount),
		checkRange("hostile.low_bond_senders", w.Hostile.LowBondSenderCount, 0, maxCount),
		checkRange("hostile.wide_false_claims", w.Hostile.WideFalseClaimCount, 0, maxCount),
		checkRange("hostile.self_refutation_rate", w.Hostile.SelfRefutationRate, 0, maxRate),
		checkRange("memory_limit_bytes", w.MemoryLimitBytes, 0, math.MaxInt),
		checkRange("disk_limit_bytes", w.DiskLimitBytes, 0, math.MaxInt),
		checkRange("verdict_benchmark", w.VerdictBenchmark.Duration, 0, 10*time.Minute),
		checkRange("audit_claims", w.AuditClaimCount, 1, MaxClaimCount),
		checkRange("the smallest of watcher_faults",
			min(w.WatcherFaults.Slow, w.WatcherFaults.Crashing, w.WatcherFaults.Restarting, w.WatcherFaults.Stalled, w.WatcherFaults.LossyIndex), 0, maxCount),
		validateMix(w.Mix),
		w.validateProving(),
		w.validateClaimCount(),
		w.validateSurge(),
	)
}

func (w *Workload) validateClaimCount() error {
	if w.BookClaimCount > 0 {
		return nil
	}
	return checkRange("rate times duration", w.CountClaims(), 0, MaxClaimCount)
}

func (w *Workload) validateSurge() error {
	if w.Surge == (Surge{}) {
		return nil
	}
	return errors.Join(
		checkRange("surge.duration", w.Surge.Duration.Duration, time.Millisecond, w.Duration.Duration),
		checkRange("surge.factor", w.Surge.Factor, 1, 1000),
		checkRange("with a surge, borrowers", w.BorrowerCount, 0, 0),
	)
}

// validateProving refuses the requests that need a claim's id before the claim is signed.
func (w *Workload) validateProving() error {
	if w.ProveAtSource && w.ReadRate+w.InvalidRefutationRate+w.DuplicateShare > 0 {
		return errors.New("with prove_at_source, read_rate, invalid_refutation_rate and duplicate_share must be 0")
	}
	return nil
}

func validateMix(mix []SizeClass) error {
	var failures []error
	totalShare := 0.0
	for i, class := range mix {
		prefix := fmt.Sprintf("mix[%d].", i)
		totalShare += class.Share
		minimum := min(max(class.MaxMembers, 0), 1) // Only the class of empty claims has no member set.
		failures = append(failures,
			checkRange(prefix+"share", class.Share, 0, 1),
			checkRange(prefix+"max_members", class.MaxMembers, 0, claim.MaxMembers),
			checkRange(prefix+"min_members", class.MinMembers, minimum, class.MaxMembers),
			checkRange(prefix+"member_sets", class.MemberSetCount, minimum, MaxClaimCount),
		)
	}
	return errors.Join(append(failures, checkRange("the sum of the shares in mix", totalShare, 0.999, 1.001))...)
}

func checkRange[T ~int | ~int64 | ~float64](field string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", field, value, minimum, maximum)
}
