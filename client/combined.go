package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// defaultPartTimeout allows for an election, and is below the default max_lag, so that a silent chain causes no second read of the others.
const defaultPartTimeout = 5 * time.Second

// Combined gives a lender one verdict for several chains. It is safe for concurrent use.
//
// Its chains are fixed when it is created, and every verdict has a part for each. A chain that is silent, refuses the request
// or answers for another registry, chain or wallet gets an UNKNOWN part with the reason CHAIN_UNAVAILABLE. A call fails only if its
// arguments are invalid, its context ends, or every chain refuses it.
type Combined struct {
	readers []*chainReader
	// partTimeout bounds one chain's read of one wallet.
	partTimeout time.Duration
}

// chainReader is one required chain.
type chainReader struct {
	name       string
	registryID common.Hash
	// registryIDText is shared by all parts of the chain.
	registryIDText string
	// connection is nil for a registry that the deployment lacks.
	connection *chainConnection
	// Either fixedPolicy or required is set. resolved caches required under the registry's policy date.
	fixedPolicy *bcrv1.Policy
	// bindTime is when the clock of fixedPolicy was current.
	bindTime time.Time
	required *policy.Requirements
	resolved atomic.Pointer[policy.Policy]
}

// SelectRequiredChains returns the chains that required pins, in its order, or all of chains if it pins none. It fails if a
// pinned chain is missing or has another registry, or if required is not valid for one of the results.
func SelectRequiredChains(chains []genesis.Chain, required *policy.Requirements) (selected []genesis.Chain, _ error) {
	for _, pinned := range required.PinnedChains {
		index := slices.IndexFunc(chains, func(chain genesis.Chain) bool { return chain.Name == pinned.Name })
		if index < 0 {
			return nil, fmt.Errorf("the policy requires the chain %.40q, but only these are given: %s", pinned.Name, genesis.JoinChainNames(chains))
		}
		if registryID := chains[index].Genesis.RegistryID; registryID != pinned.RegistryID {
			return nil, fmt.Errorf("the policy pins the registry %s for the chain %s, but its genesis names %s", pinned.RegistryID, pinned.Name, registryID)
		}
		selected = append(selected, chains[index])
	}
	if selected == nil {
		selected = chains
	}
	if err := genesis.ValidateChains(selected); err != nil {
		return nil, err
	}
	for _, chain := range selected {
		resolved, err := required.Resolve(chain.Genesis.RegistryID, policy.Catalog{Chain: policy.Chain(chain.Genesis.Source.ChainID)})
		if err == nil && resolved.FirstHeight != 0 && len(selected) > 1 && len(required.PinnedChains) == 0 {
			err = errors.New("a first height is about one chain: set first_height in that chain's entry of the policy file's key chains")
		}
		if err == nil {
			err = policy.CheckWindow(resolved.ToProtoAtTime(time.Now()))
		}
		if err != nil {
			return nil, fmt.Errorf("chain %s: %w", chain.Name, err)
		}
	}
	return selected, nil
}

// NewCombined returns a client of the result of SelectRequiredChains. Each chain sets the URLs, CACertificate and RegistryID of
// config. Its RetryTimeout is the time after which a chain counts as silent: by default 5 s for one wallet, and 15 s for several.
//
// As with Client.LoadPolicy, a bare policy name keeps the version that each registry had when it first answered.
func NewCombined(chains []genesis.Chain, required *policy.Requirements, config Config) (*Combined, error) {
	selected, err := SelectRequiredChains(chains, required)
	if err != nil {
		return nil, err
	}
	deployment, err := NewDeployment(selected, config)
	if err != nil {
		return nil, err
	}
	combined := &Combined{partTimeout: deployment.partTimeout}
	for _, connection := range deployment.connections {
		registryID := connection.Genesis.RegistryID
		combined.readers = append(combined.readers, &chainReader{
			name: connection.Name, registryID: registryID, registryIDText: registryID.Hex(), connection: connection, required: required,
		})
	}
	return combined, nil
}

// ListChains returns the required chains, in the order of a verdict's parts. It omits any that a Deployment lacks.
func (c *Combined) ListChains() (chains []genesis.Chain) {
	for _, reader := range c.readers {
		if reader.connection != nil {
			chains = append(chains, reader.connection.Chain)
		}
	}
	return chains
}

// GetClient returns the client of the named chain, or nil.
func (c *Combined) GetClient(chainName string) *Client {
	for _, reader := range c.readers {
		if reader.name == chainName && reader.connection != nil {
			return reader.connection.client
		}
	}
	return nil
}

// Close releases the connections of a result of NewCombined.
func (c *Combined) Close() {
	for _, reader := range c.readers {
		if reader.required != nil {
			reader.connection.close()
		}
	}
}

// Deployment is the connections to several chains, for a server whose callers each have their own requirements.
type Deployment struct {
	connections []*chainConnection
	partTimeout time.Duration
}

// NewDeployment uses config as NewCombined does.
func NewDeployment(chains []genesis.Chain, config Config) (*Deployment, error) {
	deployment := &Deployment{partTimeout: cmp.Or(config.RetryTimeout, defaultPartTimeout)}
	for _, chain := range chains {
		connection, err := newChainConnection(chain, config)
		if err != nil {
			deployment.Close()
			return nil, fmt.Errorf("chain %s: %w", chain.Name, err)
		}
		deployment.connections = append(deployment.connections, connection)
	}
	return deployment, nil
}

// Close releases the connections. Calls in progress may continue.
func (d *Deployment) Close() {
	for _, connection := range d.connections {
		connection.close()
	}
}

// BindRequirements returns a Combined that shares the connections of d. It does not verify certificates. A requirement whose
// name and registry are not those of one chain of d is always CHAIN_UNAVAILABLE.
func (d *Deployment) BindRequirements(requirements []*bcrv1.ChainRequirement) (*Combined, error) {
	if len(requirements) == 0 || len(requirements) > genesis.MaxChainCount {
		return nil, apierror.New(apierror.InvalidArgument, "there are %d requirements; expected 1 to %d", len(requirements), genesis.MaxChainCount)
	}
	combined := &Combined{partTimeout: d.partTimeout}
	for i, requirement := range requirements {
		reader := &chainReader{name: requirement.GetChain(), fixedPolicy: requirement.GetPolicy(), bindTime: time.Now()}
		var err error
		reader.registryID, err = hexfield.ParseHash("registry_id", requirement.GetRegistryId())
		if err = cmp.Or(genesis.CheckChainName(reader.name), err); err == nil && reader.fixedPolicy == nil {
			err = errors.New("policy is not set")
		}
		if slices.ContainsFunc(combined.readers, func(earlier *chainReader) bool {
			return earlier.name == reader.name || earlier.registryID == reader.registryID
		}) {
			err = cmp.Or(err, errors.New("its chain or registry_id is repeated"))
		}
		if err != nil {
			return nil, apierror.New(apierror.InvalidArgument, "requirements[%d]: %v", i, err)
		}
		for _, connection := range d.connections {
			if connection.Name == reader.name && connection.Genesis.RegistryID == reader.registryID {
				reader.connection = connection
			}
		}
		reader.registryIDText, combined.readers = reader.registryID.Hex(), append(combined.readers, reader)
	}
	return combined, nil
}

// getPolicy returns the chain's policy with the current time. Its first success makes one call of the registry.
func (r *chainReader) getPolicy(ctx context.Context) (*bcrv1.Policy, error) {
	if r.connection == nil {
		return nil, apierror.New(apierror.WrongRegistry, "the deployment has no chain %s with the registry %s", r.name, r.registryID)
	}
	if r.required == nil {
		return r.fixedPolicy, nil
	}
	if r.resolved.Load() == nil {
		state, err := r.connection.client.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
		if err != nil {
			return nil, err
		}
		if !strings.EqualFold(state.GetRegistryId(), r.registryIDText) {
			return nil, apierror.New(apierror.WrongRegistry, "its URLs serve the registry %.66q, expected %s", state.GetRegistryId(), r.registryID)
		}
		resolved, err := r.required.Resolve(r.registryID, policy.Catalog{Chain: policy.Chain(r.getChainID()), Date: state.GetPolicyDate()})
		if err != nil {
			return nil, err
		}
		r.resolved.CompareAndSwap(nil, &resolved) // The batches of a certified book need one version.
	}
	return r.resolved.Load().ToProtoAtTime(time.Now()), nil
}

// getChainID returns 0 for a registry that the deployment lacks.
func (r *chainReader) getChainID() uint64 {
	if r.connection == nil {
		return 0
	}
	return r.connection.Genesis.Source.ChainID
}
