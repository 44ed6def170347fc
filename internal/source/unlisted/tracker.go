// Package unlisted finds the contracts that emit an event of a policy but are not in it: new markets, forks and imitations.
package unlisted

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
)

// MaxEmitters bounds a Tracker, since anyone can deploy a contract. Past it, the emitter that has been silent longest is dropped.
const MaxEmitters = 1024

// Key is a contract with the topic 0 of an event.
type Key struct {
	Contract common.Address
	Topic0   common.Hash
}

// Emitter is the observed events of one unlisted contract and signature.
type Emitter struct {
	Key
	EventCount, LastHeight, LastTimestamp uint64
}

// Tracker records the unlisted emitters in the blocks that it observes. The zero value records none. Its methods are
// safe for concurrent use, except SetPolicy with ObserveBlock.
type Tracker struct {
	chain     policy.Chain
	contracts map[common.Hash][]common.Address
	// hasFirstByte rejects most events by one byte of topic 0, without a map lookup.
	hasFirstByte [256]bool

	mutex    sync.Mutex
	emitters map[Key]Emitter
}

// SetPolicy selects the events of filter. A contract that chain lists under any protocol is not reported.
func (t *Tracker) SetPolicy(chain policy.Chain, filter *claim.Filter) {
	t.chain, t.contracts = chain, make(map[common.Hash][]common.Address)
	for _, group := range filter.Groups() {
		t.contracts[group.Topic0] = append(t.contracts[group.Topic0], group.Contract)
		t.hasFirstByte[group.Topic0[0]] = true
	}
}

// ObserveBlock records the unlisted emitters of block. Blocks may come in any order.
func (t *Tracker) ObserveBlock(block *ledger.Block) {
	for i := range block.Events {
		event := &block.Events[i]
		if len(event.Topics) == 0 || !t.hasFirstByte[event.Topics[0][0]] {
			continue
		}
		if listed, isCovered := t.contracts[event.Topics[0]]; isCovered && !slices.Contains(listed, event.Contract) && t.chain.FindProtocol(event.Contract) == nil {
			t.recordEvent(Key{event.Contract, event.Topics[0]}, block)
		}
	}
}

func (t *Tracker) recordEvent(key Key, block *ledger.Block) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.emitters == nil {
		t.emitters = make(map[Key]Emitter)
	}
	previous := t.emitters[key]
	t.emitters[key] = Emitter{key, previous.EventCount + 1, max(previous.LastHeight, block.Height), max(previous.LastTimestamp, block.Timestamp)}
	if len(t.emitters) > MaxEmitters {
		delete(t.emitters, slices.MaxFunc(slices.Collect(maps.Values(t.emitters)), compareLatestFirst).Key)
	}
}

func compareLatestFirst(left, right Emitter) int {
	return cmp.Or(cmp.Compare(right.LastHeight, left.LastHeight), left.Contract.Cmp(right.Contract), left.Topic0.Cmp(right.Topic0))
}

// ListEmitters returns the emitters, beginning with the one of the latest event.
func (t *Tracker) ListEmitters() []Emitter {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.SortedFunc(maps.Values(t.emitters), compareLatestFirst)
}

var timestampMetric = prometheus.NewDesc("bcr_source_unlisted_event_timestamp_seconds",
	"The timestamp of the last block in which a contract outside never-liquidated emitted one of its events.", []string{"contract", "topic0"}, nil)

// Describe implements prometheus.Collector.
func (t *Tracker) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- timestampMetric }

// Collect implements prometheus.Collector.
func (t *Tracker) Collect(metrics chan<- prometheus.Metric) {
	for _, emitter := range t.ListEmitters() {
		metrics <- prometheus.MustNewConstMetric(timestampMetric, prometheus.GaugeValue, float64(emitter.LastTimestamp),
			hexfield.FormatAddress(emitter.Contract), emitter.Topic0.Hex())
	}
}
