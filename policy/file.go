package policy

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/wuyan-lending/bcr/claim"
)

// MaxFileSize is the size of the largest policy file.
const MaxFileSize = 1 << 20

// Load returns the built-in policy with the given name, or else the policy in the file at that path.
func Load(nameOrPath string) (Policy, error) {
	policy, builtinErr := GetBuiltin(nameOrPath)
	if builtinErr == nil {
		return policy, nil
	}
	file, err := os.Open(nameOrPath)
	if errors.Is(err, fs.ErrNotExist) {
		return Policy{}, fmt.Errorf("%w, and no file has that path", builtinErr)
	}
	if err != nil {
		return Policy{}, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, MaxFileSize+1))
	if err != nil {
		return Policy{}, err
	}
	if policy, err = Parse(content); err != nil {
		return Policy{}, fmt.Errorf("policy %s: %w", nameOrPath, err)
	}
	policy.Name = cmp.Or(policy.Name, strings.TrimSuffix(filepath.Base(nameOrPath), filepath.Ext(nameOrPath)))
	return policy, nil
}

// Parse reads a policy in YAML or JSON. It is strict, because a filter that matches nothing would make every
// wallet CLEAN.
func Parse(content []byte) (Policy, error) {
	root, err := parseDocument(content)
	if err != nil {
		return Policy{}, err
	}
	var (
		policy      = Policy{MaxAge: DefaultMaxAge}
		included    stringList
		clauseNodes []yaml.Node
	)
	err = decodeMapping(root, map[string]any{
		"name":         &policy.Name,
		"description":  &policy.Description,
		"include":      &included,
		"clauses":      &clauseNodes,
		"first_height": (*decimal)(&policy.FirstHeight),
		"min_bond":     (*decimal)(&policy.MinBond),
		"min_window":   (*duration)(&policy.MinWindow),
		"max_age":      (*duration)(&policy.MaxAge),
	})
	if err != nil {
		return Policy{}, err
	}
	policy.Filter, err = buildFilter(included, clauseNodes)
	return policy, err
}

func parseDocument(content []byte) (*yaml.Node, error) {
	if len(content) > MaxFileSize {
		return nil, fmt.Errorf("the file is larger than the limit of %d bytes", MaxFileSize)
	}
	if json.Valid(content) {
		content = jsonStringPattern.ReplaceAllFunc(content, convertJSONString)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	var document yaml.Node
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, err
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return nil, errors.New("the file has content after its first document")
	}
	return document.Content[0], nil
}

var jsonStringPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// convertJSONString requotes a valid JSON string for the YAML parser, which rejects escaped surrogate pairs.
func convertJSONString(quoted []byte) []byte {
	var text string
	_ = json.Unmarshal(quoted, &text)
	return strconv.AppendQuoteToASCII(nil, text)
}

func buildFilter(included []string, clauseNodes []yaml.Node) (*claim.Filter, error) {
	var clauses []claim.Clause
	for _, name := range included {
		builtin, err := GetBuiltin(name)
		if err != nil {
			return nil, fmt.Errorf("include: %w", err)
		}
		clauses = append(clauses, builtin.Filter.Clauses()...)
	}
	for i := range clauseNodes {
		parsed, err := parseClause(&clauseNodes[i])
		if err != nil {
			return nil, err
		}
		clauses = append(clauses, parsed...)
	}
	if len(clauses) == 0 {
		return nil, errors.New("the policy has neither clauses nor include")
	}
	return claim.NewFilterFromClauses(clauses)
}

// decodeMapping decodes each value of a mapping into the target for its key. An unknown key, a repeated key
// and a key without a value are errors.
func decodeMapping(node *yaml.Node, targets map[string]any) error {
	keys := strings.Join(slices.Sorted(maps.Keys(targets)), ", ")
	if node.Kind != yaml.MappingNode {
		return fmt.Errorf("line %d: expected a mapping with keys from %s", node.Line, keys)
	}
	decoded := make(map[string]bool)
	for pair := range slices.Chunk(node.Content, 2) {
		key, value := pair[0], pair[1]
		switch {
		case targets[key.Value] == nil:
			return fmt.Errorf("line %d: unknown key %q; expected one of %s", key.Line, key.Value, keys)
		case decoded[key.Value]:
			return fmt.Errorf("line %d: key %q is repeated", key.Line, key.Value)
		case value.ShortTag() == "!!null":
			return fmt.Errorf("line %d: key %q has no value", key.Line, key.Value)
		}
		if err := value.Decode(targets[key.Value]); err != nil {
			return fmt.Errorf("line %d: %s: %w", value.Line, key.Value, err)
		}
		decoded[key.Value] = true
	}
	return nil
}

// stringList is a list of strings, or one string.
type stringList []string

func (l *stringList) UnmarshalYAML(node *yaml.Node) error {
	items := []*yaml.Node{node}
	if node.Kind == yaml.SequenceNode {
		items = node.Content
	}
	if len(items) > claim.MaxTerms {
		return fmt.Errorf("the list has %d entries; the limit is %d", len(items), claim.MaxTerms)
	}
	*l = make(stringList, len(items))
	for i, item := range items {
		if item.Decode(&(*l)[i]) != nil {
			return errors.New("expected a string or a list of strings")
		}
	}
	return nil
}

// decimal is an integer in base 10. YAML's own rules would read 010 as 8, and truncate 1.5.
type decimal uint64

func (d *decimal) UnmarshalYAML(node *yaml.Node) error {
	value, err := strconv.ParseUint(strings.ReplaceAll(node.Value, "_", ""), 10, 64)
	if err != nil {
		return fmt.Errorf("expected an unsigned 64-bit decimal integer, got %q", node.Value)
	}
	*d = decimal(value)
	return nil
}

type duration time.Duration

func (d *duration) UnmarshalYAML(node *yaml.Node) error {
	value, err := ParseDuration(node.Value)
	*d = duration(value)
	return err
}

// ParseDuration parses a whole number of days such as "7d", or a non-negative time.ParseDuration value.
func ParseDuration(text string) (time.Duration, error) {
	if number, found := strings.CutSuffix(text, "d"); found {
		if dayCount, err := strconv.ParseUint(number, 10, 16); err == nil {
			return time.Duration(dayCount) * 24 * time.Hour, nil
		}
	}
	value, err := time.ParseDuration(text)
	if err != nil || value < 0 {
		return 0, fmt.Errorf("expected a duration such as 90s, 1h30m or 7d, got %q", text)
	}
	return value, nil
}
