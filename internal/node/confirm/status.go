package confirm

import (
	"crypto/ed25519"
	"math"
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
	// Attestors is in the order of the registry's attestor set.
	Attestors []AttestorStatus
}

// AttestorStatus is an attestor's latest confirmation, whose head the registry may not have yet.
type AttestorStatus struct {
	PublicKey ed25519.PublicKey
	Height    uint64
	// ConfirmedAt is when the nonce was issued. It is zero if the attestor has not answered since the replica started.
	ConfirmedAt time.Time
}

// answerLog holds the latest answers for Status. No verdict depends on it.
type answerLog struct {
	mutex     sync.Mutex
	attestors map[string]AttestorStatus
}

func (l *answerLog) recordAttestor(confirmation ledger.HeadConfirmation, issuedAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if key := string(confirmation.PublicKey); issuedAt.After(l.attestors[key].ConfirmedAt) {
		l.attestors[key] = AttestorStatus{Height: confirmation.Height, ConfirmedAt: issuedAt}
	}
}

// GetStatus returns the current Status. It is empty while the replica's state is being rebuilt.
func (c *Confirmer) GetStatus() (status Status) {
	view, err := c.getSettings()
	if err != nil {
		return status
	}
	c.answers.mutex.Lock()
	defer c.answers.mutex.Unlock()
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
