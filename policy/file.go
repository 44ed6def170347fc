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

// maxFileSize is the size of the largest policy file.
const maxFileSize = 1 << 20

// Load is Chain.Load for a source of any chain, with the built-in policies of Mainnet.
func Load(nameOrPath string) (Policy, error) { return Chain(0).Load(nameOrPath) }

// Parse is Chain.Parse for a source of any chain, with the built-in policies of Mainnet.
func Parse(content []byte) (Policy, error) { return Chain(0).Parse(content) }

// Load is Catalog.Load, with a bare name for the newest version.
func (c Chain) Load(nameOrPath string) (Policy, error) { return Catalog{Chain: c}.Load(nameOrPath) }

// Parse is Catalog.Parse, with a bare name for the newest version.
func (c Chain) Parse(content []byte) (Policy, error) { return Catalog{Chain: c}.Parse(content) }

// Load returns the built-in policy of c with the given NAME or NAME@DATE, or else the policy in the file at that path.
func (c Catalog) Load(nameOrPath string) (Policy, error) {
	policy, builtinErr := c.GetBuiltin(nameOrPath)
	if builtinErr == nil {
		return policy, nil
	}
	content, err := readFile(nameOrPath)
	if errors.Is(err, fs.ErrNotExist) {
		return Policy{}, fmt.Errorf("%w, and no file has that path", builtinErr)
	}
	if err != nil {
		return Policy{}, err
	}
	if policy, err = c.Parse(content); err != nil {
		return Policy{}, fmt.Errorf("policy %s: %w", nameOrPath, err)
	}
	return policy.withDefaultName(nameOrPath), nil
}

func readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxFileSize+1))
}

func (p Policy) withDefaultName(path string) Policy {
	p.Name = cmp.Or(p.Name, strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)))
	return p
}

// LoadForSource is Load for a source or registry of c.Chain, and refuses a policy of another chain.
func (c Catalog) LoadForSource(nameOrPath string) (Policy, error) {
	loaded, err := c.Load(nameOrPath)
	if err != nil {
		return loaded, err
	}
	return loaded, CheckChain(uint64(c.Chain), loaded.ChainID, loaded.Filter)
}

// Parse reads a policy in YAML or JSON. It is strict, because a filter that matches nothing would make every
// wallet CLEAN. A file without chain_id includes the built-in policies of c.
func (c Catalog) Parse(content []byte) (Policy, error) {
	root, err := parseDocument(content)
	if err != nil {
		return Policy{}, err
	}
	if chains := removeKey(root, "chains"); chains != nil {
		return Policy{}, fmt.Errorf("line %d: %w", chains.Line, ErrPinsChains)
	}
	return c.decodePolicy(root)
}

// decodePolicy returns the policy of mappings. A later one adds to include and exclusions, and replaces the other values.
func (c Catalog) decodePolicy(mappings ...*yaml.Node) (Policy, error) {
	var (
		policy      = Policy{MaxAge: DefaultMaxAge}
		included    []string
		clauseNodes []yaml.Node
	)
	for _, mapping := range mappings {
		var names, exclusions stringList
		err := decodeMapping(mapping, map[string]any{
			"name":         &policy.Name,
			"description":  &policy.Description,
			"chain_id":     (*decimal)(&policy.ChainID),
			"date":         (*date)(&policy.Date),
			"exclusions":   &exclusions,
			"include":      &names,
			"clauses":      &clauseNodes,
			"first_height": (*decimal)(&policy.FirstHeight),
			"lookback":     (*lookback)(&policy.Lookback),
			"min_bond":     (*decimal)(&policy.MinBond),
			"min_window":   (*duration)(&policy.MinWindow),
			"max_age":      (*duration)(&policy.MaxAge),
			"max_lag":      (*lag)(&policy.MaxLag),
			"max_head_age": (*positiveDuration)(&policy.MaxHeadAge),
		})
		if err != nil {
			return Policy{}, err
		}
		included, policy.Exclusions = append(included, names...), append(policy.Exclusions, exclusions...)
	}
	if err := policy.buildFilter(c, included, clauseNodes); err != nil {
		return Policy{}, err
	}
	return policy, CheckWindow(policy.ToReport())
}

func parseDocument(content []byte) (*yaml.Node, error) {
	if len(content) > maxFileSize {
		return nil, fmt.Errorf("the file is larger than the limit of %d bytes", maxFileSize)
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

// buildFilter sets p.Filter. p takes the chain and the exclusions of the included policies, and their date if it is earlier.
func (p *Policy) buildFilter(catalog Catalog, included []string, clauseNodes []yaml.Node) (err error) {
	sourceChain := catalog.Chain
	catalog.Chain = cmp.Or(Chain(p.ChainID), sourceChain)
	var clauses []claim.Clause
	for i := range clauseNodes {
		parsed, allowNonstandard, err := parseClause(&clauseNodes[i], catalog.Chain)
		if err != nil {
			return err
		}
		clauses, p.AllowNonstandard = append(clauses, parsed...), p.AllowNonstandard || allowNonstandard
	}
	// An included policy follows the source's chain, but the file's own contracts cannot.
	if ownFilter, err := claim.NewFilterFromClauses(clauses); err == nil && p.ChainID == 0 && (sourceChain != 0 || len(included) > 0) {
		if err := CheckChain(uint64(cmp.Or(sourceChain, Mainnet)), 0, ownFilter); err != nil {
			return fmt.Errorf("a clause has a built-in contract of another chain, and the file has no chain_id: %w", err)
		}
	}
	for _, name := range included {
		builtin, err := catalog.GetBuiltin(name)
		if err != nil {
			return fmt.Errorf("include: %w", err)
		}
		clauses = append(clauses, builtin.Filter.Clauses()...)
		p.ChainID, p.Date = builtin.ChainID, min(cmp.Or(p.Date, builtin.Date), builtin.Date)
		for _, exclusion := range builtin.Exclusions {
			if !slices.Contains(p.Exclusions, exclusion) {
				p.Exclusions = append(p.Exclusions, exclusion)
			}
		}
	}
	if len(clauses) == 0 {
		return errors.New("the policy has neither clauses nor include")
	}
	if p.Filter, err = claim.NewFilterFromClauses(clauses); err != nil {
		return err
	}
	// A declaration can give an unlisted contract's event another layout, which the filter does not show.
	p.AllowNonstandard = p.AllowNonstandard || catalog.Chain.CheckStandard(p.Filter) != nil
	return nil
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

// positiveDuration is the duration of a field in which 0 selects the default.
type positiveDuration time.Duration

func (d *positiveDuration) UnmarshalYAML(node *yaml.Node) error {
	if err := (*duration)(d).UnmarshalYAML(node); err != nil || *d > 0 {
		return err
	}
	return fmt.Errorf("expected a positive duration, got %q", node.Value)
}

// lag is a positive duration or "off", which a YAML 1.1 tool rewrites as false.
type lag time.Duration

func (l *lag) UnmarshalYAML(node *yaml.Node) error {
	if strings.EqualFold(node.Value, "off") || node.Value == "false" {
		*l = lag(MaxLagOff)
		return nil
	}
	if (*positiveDuration)(l).UnmarshalYAML(node) != nil {
		return fmt.Errorf("expected a positive duration such as 10s, or off, got %q", node.Value)
	}
	return nil
}

type lookback time.Duration

func (l *lookback) UnmarshalYAML(node *yaml.Node) error {
	value, err := ParseLookback(node.Value)
	*l = lookback(value)
	return err
}

var minutesPattern = regexp.MustCompile(`^[+\d.]+m$`)

// ParseLookback parses a positive duration as ParseDuration does, or "off" as 0. It refuses minutes alone, because "24m" for
// 24 months would make a liquidated wallet CLEAN.
func ParseLookback(text string) (time.Duration, error) {
	value, err := ParseDuration(text)
	switch {
	case strings.EqualFold(text, "off") || text == "false":
		return 0, nil
	case err != nil || value == 0 || minutesPattern.MatchString(text):
		return 0, fmt.Errorf("expected off, or a positive duration such as 731d (24 months), 12h or 30m0s (30 minutes), got %q", text)
	}
	return value, nil
}

type date string

func (d *date) UnmarshalYAML(node *yaml.Node) error {
	if _, err := time.Parse(time.DateOnly, node.Value); err != nil {
		return fmt.Errorf("expected a date of the form YYYY-MM-DD, got %q", node.Value)
	}
	*d = date(node.Value)
	return nil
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
