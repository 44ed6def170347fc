package genesis

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const formatVersion = 1

// document is the JSON form of a Genesis.
type document struct {
	FormatVersion int `json:"format_version"`
	Genesis
	// Descriptor is a bcrv1.SourceDescriptor, as in the source's source.json.
	Descriptor json.RawMessage `json:"source"`
}

// Load reads and validates the genesis file at path.
func Load(path string) (*Genesis, error) { return loadFile(path, Parse) }

func loadFile[T any](path string, parse func([]byte) (T, error)) (zero T, _ error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return zero, fmt.Errorf("read genesis: %w", err)
	}
	parsed, err := parse(content)
	if err != nil {
		return zero, fmt.Errorf("genesis file %s: %w", path, err)
	}
	return parsed, nil
}

// Parse decodes and validates the content of a genesis file.
func Parse(content []byte) (*Genesis, error) {
	if IsChainsFile(content) {
		return nil, errors.New("expected the genesis.json of one chain, not a chains.json")
	}
	parsed, err := decodeDocument(content)
	if err != nil {
		return nil, err
	}
	if parsed.FormatVersion != formatVersion {
		return nil, fmt.Errorf("format_version is %d, but this release reads %d", parsed.FormatVersion, formatVersion)
	}
	var descriptor bcrv1.SourceDescriptor
	if err = protojson.Unmarshal(parsed.Descriptor, &descriptor); err == nil {
		parsed.Source, parsed.Attestors, err = ledger.SourceFromProto(&descriptor)
	}
	if err != nil {
		return nil, fmt.Errorf("source: %w", err)
	}
	if err := parsed.Validate(); err != nil {
		return nil, err
	}
	return &parsed.Genesis, nil
}

func decodeDocument(content []byte) (*document, error) {
	if balances, remainder := extractBalances(content); balances != nil {
		// A second balances field would show as nil or as an entry.
		if parsed, err := decodeJSON(remainder); err == nil && parsed.Balances != nil && len(parsed.Balances) == 0 {
			parsed.Balances = balances
			return parsed, nil
		}
	}
	return decodeJSON(content)
}

func decodeJSON(content []byte) (*document, error) {
	parsed, decoder := new(document), json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	return parsed, decoder.Decode(parsed)
}

// Encode validates g and returns the content of its file.
func (g *Genesis) Encode() ([]byte, error) {
	if err := g.Validate(); err != nil {
		return nil, err
	}
	descriptor, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(g.Source.ToProto(g.Attestors))
	if err != nil {
		return nil, err
	}
	content, err := json.MarshalIndent(document{formatVersion, *g, descriptor}, "", "  ")
	return append(content, '\n'), err
}

// Save validates g and atomically writes it to path.
func (g *Genesis) Save(path string) error {
	content, err := g.Encode()
	if err != nil {
		return fmt.Errorf("genesis: %w", err)
	}
	return filesystem.ReplaceFile(path, content, 0o644)
}
