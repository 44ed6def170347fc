package genesis

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
)

// MaxChainCount is the most chains of one deployment.
const MaxChainCount = 16

// Chain is one of the registries of a deployment. Within a deployment, no two have the same name, chain id, registry id or source id.
type Chain struct {
	Name string
	// RegistryURLs are the client URLs of the current replicas. If it is empty, those of Genesis apply.
	RegistryURLs []string
	// PortOffset is the difference between a port of this chain and the same port of the first chain, on any host.
	PortOffset int
	Genesis    *Genesis
}

// chainsDocument is the JSON form of a deployment's chains, the file chains.json.
type chainsDocument struct {
	FormatVersion int             `json:"format_version"`
	Chains        []chainDocument `json:"chains"`
}

type chainDocument struct {
	Name         string          `json:"name"`
	RegistryURLs []string        `json:"registry_urls,omitempty"`
	PortOffset   int             `json:"port_offset,omitempty"`
	Genesis      json.RawMessage `json:"genesis"`
}

var (
	chainNamePattern = regexp.MustCompile(`^[a-z][a-z0-9-]{0,31}$`)
	knownChainNames  = map[policy.Chain]string{policy.Mainnet: "ethereum", policy.OPMainnet: "optimism", policy.Base: "base", policy.Arbitrum: "arbitrum"}
)

// GetDefaultChainName returns ethereum, optimism, base, arbitrum or chain-ID.
func GetDefaultChainName(chainID uint64) string {
	return cmp.Or(knownChainNames[policy.Chain(cmp.Or(chainID, ledger.MainnetChainID))], fmt.Sprint("chain-", chainID))
}

// FindChainID returns the id of ethereum, optimism, base or arbitrum, and 0 for any other name.
func FindChainID(name string) uint64 {
	for chain, knownName := range knownChainNames {
		if name == knownName {
			return uint64(chain)
		}
	}
	return 0
}

// CheckChainName accepts a name that is safe in a path, a systemd unit's name and a metric's label.
func CheckChainName(name string) error {
	if !chainNamePattern.MatchString(name) {
		return fmt.Errorf("chain name %.40q must be a lowercase letter followed by at most 31 lowercase letters, digits or hyphens", name)
	}
	return nil
}

// ListClientURLs returns the client URL of each replica.
func (c Chain) ListClientURLs() []string {
	if len(c.RegistryURLs) > 0 {
		return c.RegistryURLs
	}
	return c.Genesis.ListClientURLs()
}

// FindChain returns the chain with that name or decimal chain id.
func FindChain(chains []Chain, nameOrID string) (Chain, error) {
	for _, chain := range chains {
		if nameOrID == chain.Name || nameOrID == strconv.FormatUint(chain.Genesis.Source.ChainID, 10) {
			return chain, nil
		}
	}
	return Chain{}, fmt.Errorf("there is no chain %.40q; expected one of: %s", nameOrID, JoinChainNames(chains))
}

// JoinChainNames returns the names of chains, separated by commas.
func JoinChainNames(chains []Chain) string {
	names := make([]string, len(chains))
	for i, chain := range chains {
		names[i] = chain.Name
	}
	return strings.Join(names, ", ")
}

// LoadChains is ParseChains for the file at path.
func LoadChains(path string) ([]Chain, error) { return loadFile(path, ParseChains) }

// IsChainsFile reports whether content is that of a chains.json, as opposed to a genesis.json.
func IsChainsFile(content []byte) bool {
	var probe struct {
		Chains json.RawMessage `json:"chains"`
	}
	// The search spares a large genesis.json a second pass of the decoder.
	return bytes.Contains(content, []byte(`"chains"`)) && json.Unmarshal(content, &probe) == nil && probe.Chains != nil
}

// ParseChains decodes and validates the content of a chains.json. A genesis.json gives one chain, named by GetDefaultChainName.
func ParseChains(content []byte) (chains []Chain, _ error) {
	if !IsChainsFile(content) {
		only, err := Parse(content)
		if err != nil {
			return nil, err
		}
		return []Chain{{Name: GetDefaultChainName(only.Source.ChainID), Genesis: only}}, nil
	}
	var parsed chainsDocument
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&parsed); err != nil {
		return nil, err
	}
	if parsed.FormatVersion != formatVersion {
		return nil, fmt.Errorf("format_version is %d, but this release reads %d", parsed.FormatVersion, formatVersion)
	}
	for _, entry := range parsed.Chains {
		initial, err := Parse(entry.Genesis)
		if err != nil {
			return nil, fmt.Errorf("genesis of chain %.40q: %w", entry.Name, err)
		}
		chains = append(chains, Chain{Name: entry.Name, RegistryURLs: entry.RegistryURLs, PortOffset: entry.PortOffset, Genesis: initial})
	}
	if err := ValidateChains(chains); err != nil {
		return nil, err
	}
	return chains, nil
}

// EncodeChains validates chains and returns the content of their chains.json.
func EncodeChains(chains []Chain) ([]byte, error) {
	if err := ValidateChains(chains); err != nil {
		return nil, err
	}
	encoded := chainsDocument{FormatVersion: formatVersion}
	for _, chain := range chains {
		initial, err := chain.Genesis.Encode()
		if err != nil {
			return nil, fmt.Errorf("genesis of chain %s: %w", chain.Name, err)
		}
		encoded.Chains = append(encoded.Chains, chainDocument{chain.Name, chain.RegistryURLs, chain.PortOffset, initial})
	}
	content, err := json.MarshalIndent(encoded, "", "  ")
	return append(content, '\n'), err
}

// ValidateChains checks the names and URLs of chains, and the invariant of Chain.
func ValidateChains(chains []Chain) error {
	if len(chains) == 0 || len(chains) > MaxChainCount {
		return fmt.Errorf("there are %d chains; expected 1 to %d", len(chains), MaxChainCount)
	}
	for i, chain := range chains {
		if err := CheckChainName(chain.Name); err != nil {
			return err
		}
		if err := chain.validateFields(); err != nil {
			return fmt.Errorf("chain %s: %w", chain.Name, err)
		}
		for _, earlier := range chains[:i] {
			left, right := earlier.Genesis, chain.Genesis
			if earlier.Name == chain.Name || left.Source.ChainID == right.Source.ChainID || left.RegistryID == right.RegistryID || left.Source.ID == right.Source.ID {
				return fmt.Errorf("chains %s and %s have the same name, chain id, registry id or source id", earlier.Name, chain.Name)
			}
		}
	}
	return nil
}

func (c Chain) validateFields() error {
	if c.Genesis == nil || c.Genesis.Source.ChainID == 0 {
		return errors.New("its genesis must have a source.chain_id")
	}
	for _, url := range c.RegistryURLs {
		if _, err := ParseURL(url); err != nil {
			return fmt.Errorf("registry_urls: %w", err)
		}
	}
	return nil
}
