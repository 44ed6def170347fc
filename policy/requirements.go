package policy

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"go.yaml.in/yaml/v3"

	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
)

// chainSpecificKeys have no meaning on another chain, so a file with chains has them only in a chain's entry.
var chainSpecificKeys = []string{"chain_id", "clauses", "first_height"}

// Requirements is a built-in policy or a policy file, before its names are resolved for a chain. The file is read once.
type Requirements struct {
	// PinnedChains are the entries of the file's key chains, in order. A verdict under the file needs a part from each.
	PinnedChains []PinnedChain
	// Override, unless nil, changes each result of Resolve.
	Override func(*Policy)

	nameOrPath string
	// root is nil for a built-in policy.
	root      *yaml.Node
	lacksFile bool
}

// PinnedChain is a chain that a policy file requires.
type PinnedChain struct {
	Name       string
	RegistryID common.Hash
	// keys is the chain's entry without registry_id.
	keys *yaml.Node
}

// LoadRequirements accepts the NAME or NAME@DATE of a built-in policy of any chain, or else the path of a policy file.
func LoadRequirements(nameOrPath string) (*Requirements, error) {
	required := &Requirements{nameOrPath: nameOrPath}
	for _, listing := range listChains() {
		if _, err := listing.chain.GetBuiltin(nameOrPath); err == nil {
			return required, nil
		}
	}
	content, err := readFile(nameOrPath)
	if required.lacksFile = errors.Is(err, fs.ErrNotExist); required.lacksFile {
		return required, nil // Resolve lists the built-in policies of its chain.
	}
	if err != nil {
		return nil, err
	}
	if required.root, err = parseDocument(content); err == nil {
		err = required.parseChains()
	}
	if err != nil {
		return nil, fmt.Errorf("policy %s: %w", nameOrPath, err)
	}
	return required, nil
}

// parseChains moves the key chains from r.root to r.PinnedChains.
func (r *Requirements) parseChains() error {
	chains := removeKey(r.root, "chains")
	if chains == nil {
		return nil
	}
	if chains.Kind != yaml.MappingNode || len(chains.Content) == 0 {
		return fmt.Errorf("line %d: chains: expected a mapping from each chain's name to its registry_id and its own keys", chains.Line)
	}
	if repeated := removeKey(r.root, "chains"); repeated != nil {
		return fmt.Errorf(`line %d: key "chains" is repeated`, repeated.Line)
	}
	for _, key := range chainSpecificKeys {
		if value := removeKey(r.root, key); value != nil {
			return fmt.Errorf("line %d: in a file with chains, %s belongs in a chain's entry", value.Line, key)
		}
	}
	for pair := range slices.Chunk(chains.Content, 2) {
		pinned := PinnedChain{Name: pair[0].Value, keys: pair[1]}
		registryID := removeKey(pinned.keys, "registry_id")
		if registryID == nil {
			return fmt.Errorf("line %d: chain %.40q has no registry_id", pair[0].Line, pinned.Name)
		}
		var err error
		if pinned.RegistryID, err = hexfield.ParseHash("registry_id", registryID.Value); err != nil {
			return fmt.Errorf("line %d: %w", registryID.Line, err)
		}
		if slices.ContainsFunc(r.PinnedChains, func(earlier PinnedChain) bool {
			return earlier.Name == pinned.Name || earlier.RegistryID == pinned.RegistryID
		}) {
			return fmt.Errorf("line %d: chain %.40q repeats the name or the registry_id of another", pair[0].Line, pinned.Name)
		}
		r.PinnedChains = append(r.PinnedChains, pinned)
	}
	return nil
}

// removeKey removes the first pair with key from mapping, and returns its value or nil.
func removeKey(mapping *yaml.Node, key string) *yaml.Node {
	for index := 0; mapping.Kind == yaml.MappingNode && index < len(mapping.Content); index += 2 {
		if value := mapping.Content[index+1]; mapping.Content[index].Value == key {
			mapping.Content = slices.Delete(mapping.Content, index, index+2)
			return value
		}
	}
	return nil
}

// Resolve returns the policy for the registry with registryID, whose catalog is given. It refuses a policy of another chain, and
// a registry that is not among any PinnedChains.
func (r *Requirements) Resolve(registryID common.Hash, catalog Catalog) (resolved Policy, err error) {
	if r.root == nil {
		if resolved, err = catalog.GetBuiltin(r.nameOrPath); err != nil && r.lacksFile {
			err = fmt.Errorf("%w, and no file has that path", err)
		}
	} else if resolved, err = r.resolveFile(registryID, catalog); err != nil {
		err = fmt.Errorf("policy %s: %w", r.nameOrPath, err)
	}
	if err != nil {
		return Policy{}, err
	}
	if r.Override != nil {
		r.Override(&resolved)
	}
	return resolved, CheckChain(uint64(catalog.Chain), resolved.ChainID, resolved.Filter)
}

func (r *Requirements) resolveFile(registryID common.Hash, catalog Catalog) (Policy, error) {
	mappings := []*yaml.Node{r.root}
	if len(r.PinnedChains) > 0 {
		index := slices.IndexFunc(r.PinnedChains, func(pinned PinnedChain) bool { return pinned.RegistryID == registryID })
		if index < 0 {
			return Policy{}, fmt.Errorf("none of its chains has the registry_id %s", registryID)
		}
		mappings = append(mappings, r.PinnedChains[index].keys)
	}
	resolved, err := catalog.decodePolicy(mappings...)
	return resolved.withDefaultName(r.nameOrPath), err
}

// LoadForRegistry is LoadForSource for the registry with registryID, in hex. Of a file with several chains it returns that registry's
// entry, so use it for claims and series, and never for a lender's verdict.
func (c Catalog) LoadForRegistry(nameOrPath, registryID string) (Policy, error) {
	required, err := LoadRequirements(nameOrPath)
	if err != nil {
		return Policy{}, err
	}
	return required.Resolve(common.HexToHash(registryID), c)
}

// IsBuiltin reports whether r is a built-in policy, and returns its NAME or NAME@DATE.
func (r *Requirements) IsBuiltin() (reference string, isBuiltin bool) {
	return r.nameOrPath, r.root == nil
}

// ErrPinsChains is the error of Load and Parse for a file with the key chains, so that no program gives one chain's verdict as that
// of several. Use LoadRequirements.
var ErrPinsChains = errors.New("the file has the key chains, but this use takes the policy of one chain")
