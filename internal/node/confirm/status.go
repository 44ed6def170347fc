package confirm

import (
	"crypto/ed25519"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/wuyan-lending/bcr/ledger"
)

// Status is a snapshot of a replica's confirmations.
type Status struct {
	// ConfirmedHeight is the lowest height through which a tail is confirmed, or nil if none is.
	ConfirmedHeight *uint64
	// Attestors is in the order of the registry's attestor set, and Sources in that of Config.Sources.
	Attestors []AttestorStatus
	Sources   []SourceStatus
}

// AttestorStatus is an attestor's latest confirmation, whose head the registry may not have yet.
type AttestorStatus struct {
	PublicKey ed25519.PublicKey
	Height    uint64
	// ConfirmedAt is when the nonce was issued. It is zero if the attestor has not answered since the replica started.
	ConfirmedAt time.Time
}

// SourceStatus is the outcome of the challenges through one source.
type SourceStatus struct {
	Name string
	// AnsweredAt is the end of the last successful challenge, or zero. Err is the error of the last challenge.
	AnsweredAt time.Time
	Err        error
}

// answerLog holds the latest answers for Status. No verdict depends on it.
type answerLog struct {
	mutex     sync.Mutex
	attestors map[string]AttestorStatus
	sources   []SourceStatus
}

func (l *answerLog) recordAttestor(confirmation ledger.HeadConfirmation, issuedAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if key := string(confirmation.PublicKey); issuedAt.After(l.attestors[key].ConfirmedAt) {
		l.attestors[key] = AttestorStatus{Height: confirmation.Height, ConfirmedAt: issuedAt}
	}
}

func (l *answerLog) recordSource(sourceIndex int, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sources[sourceIndex].Err = err; err == nil {
		l.sources[sourceIndex].AnsweredAt = time.Now()
	}
}

// GetStatus returns the current Status. It has only Sources while the replica's state is being rebuilt.
func (c *Confirmer) GetStatus() Status {
	view, err := c.getSettings()
	c.answers.mutex.Lock()
	defer c.answers.mutex.Unlock()
	status := Status{Sources: slices.Clone(c.answers.sources)}
	if err != nil {
		return status
	}
	if height, isConfirmed := c.FindConfirmedHeight(view, time.Now()); isConfirmed {
		status.ConfirmedHeight = &height
	}
	for _, key := range view.Attestors().PublicKeys {
		attestor := c.answers.attestors[string(key)]
		attestor.PublicKey = key
		status.Attestors = append(status.Attestors, attestor)
	}
	return status
}

var (
	confirmedDescription = prometheus.NewDesc("bcr_head_confirmed",
		"1 if the threshold of attestors confirmed a head on the registry's chain within the last 30 s.", nil, nil)
	ageDescription = prometheus.NewDesc("bcr_head_confirmation_age_seconds",
		"The age of the latest nonce that the attestor answered, or +Inf.", []string{"attestor"}, nil)
)

// collector exports Status as metrics.
type collector struct{ confirmer *Confirmer }

func (collector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- confirmedDescription
	descriptions <- ageDescription
}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	status, confirmedValue := c.confirmer.GetStatus(), 0.0
	if status.ConfirmedHeight != nil {
		confirmedValue = 1
	}
	metrics <- prometheus.MustNewConstMetric(confirmedDescription, prometheus.GaugeValue, confirmedValue)
	for _, attestor := range status.Attestors {
		ageSeconds := math.Inf(1)
		if !attestor.ConfirmedAt.IsZero() {
			ageSeconds = time.Since(attestor.ConfirmedAt).Seconds()
		}
		metrics <- prometheus.MustNewConstMetric(ageDescription, prometheus.GaugeValue, ageSeconds, hexutil.Encode(attestor.PublicKey))
	}
}
