package simulated

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	// maxBlockExtraEvents keeps the largest generated block below ledger.MaxBlockEvents.
	maxBlockExtraEvents = 250_000
	// maxExtraEvents bounds the memory of a chain to about 500 MB.
	maxExtraEvents    = 2_000_000
	maxExtraLineBytes = 16 << 20
)

// ExtraEvent is a chosen event. It is appended to its block in a transaction of its own.
type ExtraEvent struct {
	Height   uint64         `json:"height"`
	Contract common.Address `json:"contract"`
	Topics   []common.Hash  `json:"topics"`
	Data     hexutil.Bytes  `json:"data"`
	// Count, unless it is 0, makes this that many events. Each has the topics of the previous one, with 1 added to the
	// last 8 bytes of the last topic.
	Count uint32 `json:"count,omitempty"`
}

// appendCopies appends the events that e stands for.
func (e ExtraEvent) appendCopies(dst []ExtraEvent) []ExtraEvent {
	for dst = append(dst, e); e.Count > 1; e.Count-- {
		e.Topics = slices.Clone(e.Topics)
		suffix := e.Topics[len(e.Topics)-1][common.HashLength-8:]
		binary.BigEndian.PutUint64(suffix, binary.BigEndian.Uint64(suffix)+1)
		dst = append(dst, e)
	}
	return dst
}

func (e ExtraEvent) validateFields() error {
	if e.Count > 1 && len(e.Topics) == 0 {
		return fmt.Errorf("count is %d, but there is no topic to increment", e.Count)
	}
	return cmp.Or(checkRange("height", e.Height, 0, ledger.MaxHeight), checkRange("topic count", len(e.Topics), 0, ledger.MaxTopics))
}

// formatKey returns a string that is equal for equal events.
func (e ExtraEvent) formatKey() string {
	return fmt.Sprintf("%d %x %x %s %d", e.Height, e.Contract, e.Topics, e.Data, max(1, e.Count))
}

// ParseExtraEvents reads one ExtraEvent from each line of JSON that is not blank.
func ParseExtraEvents(reader io.Reader) ([]ExtraEvent, error) {
	var events []ExtraEvent
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(nil, maxExtraLineBytes)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		line := bytes.TrimSpace(scanner.Bytes())
		if len(line) == 0 {
			continue
		}
		event, err := parseExtraEvent(line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		events = append(events, event)
	}
	return events, scanner.Err()
}

func parseExtraEvent(line []byte) (ExtraEvent, error) {
	// The outer fields hide those of ExtraEvent, whose types accept a missing value or a bad checksum.
	var fields struct {
		ExtraEvent
		Height   *uint64 `json:"height"`
		Contract string  `json:"contract"`
	}
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&fields); err != nil {
		return ExtraEvent{}, err
	}
	if decoder.InputOffset() < int64(len(line)) {
		return ExtraEvent{}, errors.New("unexpected text after the JSON object")
	}
	if fields.Height == nil {
		return ExtraEvent{}, errors.New("height is missing")
	}
	contract, err := hexfield.ParseAddress("contract", fields.Contract)
	event := ExtraEvent{Height: *fields.Height, Contract: contract, Topics: fields.Topics, Data: fields.Data, Count: fields.Count}
	return event, cmp.Or(err, event.validateFields())
}

// subtractEvents returns the multiset difference of events and stored, in the order of events.
func subtractEvents(events, stored []ExtraEvent) []ExtraEvent {
	storedCounts := make(map[string]int)
	for _, event := range stored {
		storedCounts[event.formatKey()]++
	}
	var difference []ExtraEvent
	for _, event := range events {
		key := event.formatKey()
		if storedCounts[key]--; storedCounts[key] < 0 {
			difference = append(difference, event)
		}
	}
	return difference
}
