package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	chainSyntax     = "NAME[,id=ID][,rpc-urls-file=FILE][,first-height=HEIGHT]"
	keyCheckTimeout = 5 * time.Second
)

// chainDefinition is one chain of a cluster in which every host runs every role.
type chainDefinition struct {
	// name is empty for the only chain of a command without --chain.
	name            string
	id, firstHeight uint64
	// endpointsPath is empty for a simulated chain.
	endpointsPath string
}

// parseChainDefinitions parses texts of the form chainSyntax.
func parseChainDefinitions(texts []string, isSimulated bool) (definitions []chainDefinition, _ error) {
	for _, text := range texts {
		fields := strings.Split(text, ",")
		// The errors quote no value, because a user may give a URL with an API key in place of its file.
		if genesis.CheckChainName(fields[0]) != nil {
			return nil, fmt.Errorf("chain %d must have the form %s, with a NAME of at most 32 lowercase letters, digits and hyphens that starts with a letter",
				len(definitions)+1, chainSyntax)
		}
		definition := chainDefinition{name: fields[0], id: genesis.FindChainID(fields[0])}
		if err := cmp.Or(definition.parseOptions(fields[1:]), definition.checkOptions(isSimulated)); err != nil {
			return nil, fmt.Errorf("chain %s: %w", definition.name, err)
		}
		if slices.ContainsFunc(definitions, func(other chainDefinition) bool { return other.name == definition.name || other.id == definition.id }) {
			return nil, fmt.Errorf("chain %s has the name or id of an earlier one", definition.name)
		}
		definitions = append(definitions, definition)
	}
	return definitions, nil
}

func (d *chainDefinition) parseOptions(options []string) (err error) {
	isSet := map[string]bool{}
	for _, option := range options {
		key, value, _ := strings.Cut(option, "=")
		switch number := map[string]*uint64{"id": &d.id, "first-height": &d.firstHeight}[key]; {
		case isSet[key]:
			return fmt.Errorf("%s is set twice", key)
		case number != nil:
			if *number, err = strconv.ParseUint(value, 10, 64); err != nil {
				return fmt.Errorf("%s must be a decimal number", key)
			}
		case key == "rpc-urls-file" && strings.Contains(value, "://"):
			return errors.New("rpc-urls-file must name a file with one URL for each host, not a URL")
		case key == "rpc-urls-file" && value != "":
			d.endpointsPath = value
		default:
			return errors.New("expected the form " + chainSyntax)
		}
		isSet[key] = true
	}
	return nil
}

func (d *chainDefinition) checkOptions(isSimulated bool) error {
	switch knownID := genesis.FindChainID(d.name); {
	case d.id == 0:
		return errors.New("set id=ID to its EIP-155 id; only ethereum, optimism, base and arbitrum need none")
	case knownID != 0 && d.id != knownID:
		return fmt.Errorf("that name means chain %d, not %d: choose another name", knownID, d.id)
	case isSimulated && (d.endpointsPath != "" || d.firstHeight != 0):
		return errors.New("rpc-urls-file and first-height do not apply to a simulated chain")
	case !isSimulated && d.endpointsPath == "":
		return errors.New("set rpc-urls-file=FILE, or pass --simulated")
	}
	return nil
}

func newInitChainCommand(layout *provision.Layout) *cobra.Command {
	var options initFlags
	var connection connectionFlags
	command := &cobra.Command{
		Use:   "chain " + chainSyntax + "...",
		Short: "Add chains to a cluster in which every host runs every role, and write each host's files",
		Long: "Add chains to a cluster in which every host runs every role, and write each host's files.\n\n" +
			"Each chain gets a registry of its own, on the hosts that have a replica directory and with their keys.\n" +
			"Its limits default to those of the first chain's genesis. If the command is interrupted, repeat it.",
		Example: "  bcr init chain --dir cluster base,rpc-urls-file=base.txt,first-height=2000000 --series-first-height 0",
		Args:    cobra.MinimumNArgs(1),
		PreRunE: requireNamedChain(layout),
		RunE: func(command *cobra.Command, arguments []string) error {
			definitions, err := parseChainDefinitions(arguments, options.chain.isSimulated)
			if err != nil {
				return err
			}
			first, err := genesis.Load(layout.GenesisPath())
			if err != nil {
				return err
			}
			if !layout.HasHosts() {
				return fmt.Errorf("%s has no attestor-N.key: chains can be added only to a cluster in which every host runs every role", *layout)
			}
			if err := connection.importRevocations(command, *layout, false); err != nil {
				return err
			}
			if err := connection.checkHostKeys(command, *layout); err != nil {
				return err
			}
			options.inheritLimits(command, first)
			for _, definition := range definitions {
				if err := options.addChain(command, *layout, definition); err != nil {
					return fmt.Errorf("chain %s: %w", definition.name, err)
				}
			}
			return writeHostFiles(command, *layout)
		},
	}
	connection.bindGenesis(command)
	options.bindRegistryFlags(command)
	options.chain.bindSharedFlags(command)
	return command
}

func (f *initFlags) inheritLimits(command *cobra.Command, first *genesis.Genesis) {
	limits := first.Limits
	overrideIfSet(command, "min-bond", &limits.MinBond, f.config.Limits.MinBond)
	overrideIfSet(command, "min-window", &limits.MinWindowMs, uint64(f.minWindow.Milliseconds()))
	overrideIfSet(command, "max-window", &limits.MaxWindowMs, uint64(f.maxWindow.Milliseconds()))
	f.config.Limits = limits
	f.minWindow, f.maxWindow = time.Duration(limits.MinWindowMs)*time.Millisecond, time.Duration(limits.MaxWindowMs)*time.Millisecond
}

// addChain does nothing if root has the chain already.
func (f *initFlags) addChain(command *cobra.Command, root provision.Layout, definition chainDefinition) error {
	chains, err := root.ListChains()
	if err != nil {
		return err
	}
	for _, chain := range chains {
		document, err := genesis.Load(chain.Layout.GenesisPath())
		switch {
		case err != nil:
			return err
		case chain.Name == definition.name && document.Source.ChainID == definition.id:
			fmt.Fprintf(command.ErrOrStderr(), "%s already has chain %s, which stays as it is.\n", root, chain.Name)
			return nil
		case chain.Name == definition.name || document.Source.ChainID == definition.id:
			return fmt.Errorf("%s already has chain %s with the id %d", root, chain.Name, document.Source.ChainID)
		}
	}
	portOffset := provision.GetNextPortOffset(chains)
	replicas, err := provision.ListShiftedReplicas(root, portOffset)
	if err := cmp.Or(err, provision.CheckPortOffset(root, portOffset)); err != nil {
		return err
	}
	var document *genesis.Genesis
	added, err := provision.AddChain(root, definition.name, portOffset, func(staged provision.Layout) (err error) {
		document, err = f.initializeHostChain(command, staged, definition, replicas)
		return err
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "\nchain:          %s (%d)\n", added.Name, definition.id)
	printCluster(command, added.Layout, document)
	return nil
}

// checkHostKeys returns an error if a running registry of root no longer trusts a host's attestor, watcher or keeper key in root.
// A new chain would start with that key, which may have been replaced because it leaked.
func (f *connectionFlags) checkHostKeys(command *cobra.Command, root provision.Layout) error {
	chains, chainsErr := root.ListChains()
	hosts, hostsErr := provision.LoadHostKeys(root)
	if err := cmp.Or(chainsErr, hostsErr); err != nil {
		return err
	}
	for _, chain := range chains {
		ctx, cancel := context.WithTimeout(command.Context(), keyCheckTimeout)
		state, err := f.selectLayout(chain).fetchRegistry(ctx)
		cancel()
		if err != nil {
			fmt.Fprintf(command.ErrOrStderr(), "Chain %s did not answer. If you have replaced a key on a host, put the new one in %s before you add a chain.\n", chain.Name, root)
			continue
		}
		for _, host := range hosts {
			path, err := findUntrustedKey(state, host, root.GetHostPaths(int(host.Replica.ID)))
			if err != nil {
				return err
			}
			if path != "" {
				return fmt.Errorf("chain %s does not designate the key in %s, which a new chain would trust: designate it, or replace the file with the host's current key", chain.Name, path)
			}
		}
	}
	return nil
}

// findUntrustedKey returns the path of a key of host that state does not name, or "".
func findUntrustedKey(state *bcrv1.GetRegistryResponse, host *provision.InstalledHost, paths provision.HostPaths) (string, error) {
	_, attestors, err := ledger.SourceFromProto(state.GetSource())
	isKeeper := func(address string) bool { return strings.EqualFold(address, host.Keeper.Hex()) }
	isWatcher := func(watcher *bcrv1.WatcherProgress) bool {
		return strings.EqualFold(watcher.GetWatcher(), host.Watcher.Hex())
	}
	switch {
	case !slices.ContainsFunc(attestors.PublicKeys, func(key ed25519.PublicKey) bool { return key.Equal(host.Attestor) }):
		return paths.AttestorKey, err
	case !slices.ContainsFunc(state.GetDesignatedWatchers(), isWatcher):
		return paths.WatcherKey, err
	case !slices.ContainsFunc(state.GetDesignatedAccounts().GetKeepers(), isKeeper):
		return paths.KeeperKey, err
	}
	return "", err
}
