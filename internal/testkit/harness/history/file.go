package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
)

// formatVersion is the record of a history file's first line.
const formatVersion = 2

// A history file is JSON Lines. It starts with its version and ends with the setup, so truncation is detected.
const (
	versionType = "version"
	setupType   = "setup"
)

type line[Record any] struct {
	Type   string `json:"type"`
	Record Record `json:"record"`
}

// section converts one list of a History to and from lines.
type section struct {
	lineType string
	encode   func(*json.Encoder) error
	decode   func(json.RawMessage) error
}

func newSection[Record any](lineType string, records *[]Record) section {
	return section{
		lineType: lineType,
		encode: func(encoder *json.Encoder) error {
			for _, record := range *records {
				if err := encoder.Encode(line[Record]{lineType, record}); err != nil {
					return err
				}
			}
			return nil
		},
		decode: func(encoded json.RawMessage) error {
			var record Record
			err := json.Unmarshal(encoded, &record)
			*records = append(*records, record)
			return err
		},
	}
}

func (h *History) listSections() []section {
	return []section{
		newSection("failure", &h.Failures),
		newSection("quorum_outage", &h.QuorumOutages),
		newSection("sweep_outage", &h.SweepOutages),
		newSection("clock_skew", &h.ClockSkews),
		newSection("claim", &h.Claims),
		newSection("transfer", &h.Transfers),
		newSection("seal_write", &h.SealWrites),
		newSection("transfer_write", &h.TransferWrites),
		newSection("refutation_write", &h.RefutationWrites),
		newSection("invalid_refutation_write", &h.InvalidRefutationWrites),
		newSection("claim_read", &h.ClaimReads),
		newSection("member_read", &h.MemberReads),
		newSection("balance_read", &h.BalanceReads),
		newSection("supply_read", &h.SupplyReads),
		newSection("clock_read", &h.ClockReads),
		newSection("verdict_read", &h.VerdictReads),
		newSection("book_read", &h.BookReads),
		newSection("probe_read", &h.ProbeReads),
		newSection("lender", &h.Lenders),
		newSection("checkpoint", &h.Checkpoints),
		newSection("liquidation", &h.Liquidations),
		newSection("decision", &h.Decisions),
	}
}

// Save writes the history to path.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("write history: %w", err)
	}
	writer := bufio.NewWriter(file)
	if err := errors.Join(h.encodeRecords(json.NewEncoder(writer)), writer.Flush(), file.Close()); err != nil {
		return fmt.Errorf("write history %s: %w", path, err)
	}
	return nil
}

func (h *History) encodeRecords(encoder *json.Encoder) error {
	if err := encoder.Encode(line[int]{versionType, formatVersion}); err != nil {
		return err
	}
	for _, section := range h.listSections() {
		if err := section.encode(encoder); err != nil {
			return err
		}
	}
	return encoder.Encode(line[Setup]{setupType, h.Setup})
}

// Load reads a file that Save wrote.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read history: %w", err)
	}
	defer file.Close()
	history, err := decodeRecords(json.NewDecoder(file))
	if err != nil {
		return nil, fmt.Errorf("history %s: %w", path, err)
	}
	return history, nil
}

func decodeRecords(decoder *json.Decoder) (*History, error) {
	var first line[int]
	if err := decoder.Decode(&first); err != nil || first != (line[int]{versionType, formatVersion}) {
		return nil, fmt.Errorf("line 1 does not declare format version %d", formatVersion)
	}
	history := new(History)
	decoders := map[string]func(json.RawMessage) error{
		setupType: func(encoded json.RawMessage) error { return json.Unmarshal(encoded, &history.Setup) },
	}
	for _, section := range history.listSections() {
		decoders[section.lineType] = section.decode
	}
	for lineNumber := 2; ; lineNumber++ {
		var next line[json.RawMessage]
		if err := decoder.Decode(&next); err != nil {
			return nil, fmt.Errorf("line %d is missing or malformed: %w", lineNumber, err)
		}
		decodeRecord, isKnown := decoders[next.Type]
		if !isKnown {
			return nil, fmt.Errorf("line %d has the unknown type %q", lineNumber, next.Type)
		}
		if err := decodeRecord(next.Record); err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		if next.Type == setupType && !decoder.More() {
			return history, history.validateIndexes()
		}
	}
}

// validateIndexes checks that each record refers to a planned claim or transfer.
func (h *History) validateIndexes() error {
	getTarget := func(write Write) int { return write.Target }
	return errors.Join(
		checkIndexes(h.SealWrites, getTarget, len(h.Claims)),
		checkIndexes(h.TransferWrites, getTarget, len(h.Transfers)),
		checkIndexes(h.RefutationWrites, getTarget, len(h.Claims)),
		checkIndexes(h.InvalidRefutationWrites, getTarget, len(h.Claims)),
		checkIndexes(h.ClaimReads, func(read ClaimRead) int { return read.ClaimIndex }, len(h.Claims)),
		checkIndexes(h.MemberReads, func(read MemberRead) int { return read.ClaimIndex }, len(h.Claims)),
	)
}

func checkIndexes[Record any](records []Record, getIndex func(Record) int, count int) error {
	for _, record := range records {
		if index := getIndex(record); index < 0 || index >= count {
			return fmt.Errorf("record %+v refers to index %d of %d planned requests", record, index, count)
		}
	}
	return nil
}
