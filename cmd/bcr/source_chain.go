package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/wuyan-lending/bcr/internal/base/secret"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/evm"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	simulatedPollInterval = 20 * time.Millisecond
	endpointPollInterval  = time.Second
	imitatedChainFlag     = "imitated-chain-id"
)

// endpointFlags give the URL of a JSON-RPC endpoint. It often holds an API key, and other users can read a command line.
type endpointFlags struct{ url, path string }

func (f *endpointFlags) bindFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.url, "rpc-url", "", "EVM chain: `URL` of the JSON-RPC endpoint to follow (BCR_RPC_URL)")
	command.Flags().StringVar(&f.path, "rpc-url-file", "", "EVM chain: `file` with that URL, which keeps an API key off the command line")
	command.MarkFlagsMutuallyExclusive("rpc-url", "rpc-url-file")
}

// loadURL returns "" if no endpoint is named.
func (f *endpointFlags) loadURL() (string, error) {
	if f.path == "" {
		return cmp.Or(f.url, os.Getenv("BCR_RPC_URL")), nil
	}
	content, err := secret.ReadFile(f.path)
	if err != nil {
		return "", fmt.Errorf("--rpc-url-file: %w", err)
	}
	url := strings.TrimSpace(string(content))
	if url == "" {
		return "", fmt.Errorf("--rpc-url-file: %s is empty", f.path)
	}
	return url, nil
}

func bindChainID(command *cobra.Command, chainID *uint64) {
	command.Flags().Uint64Var(chainID, "chain-id", 0, "EVM chain: its EIP-155 `id` (default: what the endpoint or the blocks show)")
}

// chainFlags choose the chain behind a source: an EVM chain, or by default a simulated one.
type chainFlags struct {
	flags       *pflag.FlagSet
	endpoint    endpointFlags
	chainID     uint64
	firstHeight uint64
	shard       index.Shard

	// simulatedFlags is the subset of flags that applies only to a simulated chain.
	simulatedFlags  *pflag.FlagSet
	preset          string
	blockInterval   time.Duration
	extraEventsPath string
}

func (f *chainFlags) bindFlags(command *cobra.Command) {
	defaults, _ := simulated.GetPreset(simulated.DefaultPreset)
	f.simulatedFlags = newShapeFlags(&defaults)
	f.simulatedFlags.StringVar(&f.preset, "preset", simulated.DefaultPreset, "simulated chain: `name` of its size, small, medium or full")
	f.simulatedFlags.DurationVar(&f.blockInterval, "block-interval", time.Duration(defaults.BlockIntervalMs)*time.Millisecond, "simulated chain: time between blocks")
	f.simulatedFlags.StringVar(&f.extraEventsPath, "extra-events", "", "simulated chain: JSON Lines `file` of events to add")

	bindShardFlag(command, &f.shard)
	f.flags = command.Flags()
	f.flags.AddFlagSet(f.simulatedFlags)
	f.endpoint.bindFlags(command)
	bindChainID(command, &f.chainID)
	f.flags.Uint64Var(&f.firstHeight, "first-height", 0, "EVM chain: the lowest `height` of the source")
}

// newShapeFlags returns flags that set the fields of config.
func newShapeFlags(config *simulated.Config) *pflag.FlagSet {
	flags := pflag.NewFlagSet("shape", pflag.ContinueOnError)
	flags.Uint64Var(&config.Seed, "seed", config.Seed, "simulated chain: seed of its blocks")
	flags.Uint64Var(&config.ChainID, imitatedChainFlag, config.ChainID, "simulated chain: `id` of the chain that it imitates (default: Ethereum mainnet)")
	flags.Uint64Var(&config.BlockCount, "blocks", config.BlockCount, "simulated chain: `number` of initial blocks, in place of the preset's")
	flags.Float64Var(&config.EventsPerBlock, "events-per-block", config.EventsPerBlock, "simulated chain: mean `number` of events in a block")
	flags.IntVar(&config.WalletCount, "wallets", config.WalletCount, "simulated chain: `number` of wallets")
	flags.Float64Var(&config.WalletSkew, "wallet-skew", config.WalletSkew, "simulated chain: Zipf `exponent` of the wallets' activity")
	flags.IntVar(&config.ContractCount, "contracts", config.ContractCount, "simulated chain: `number` of contracts")
	flags.Float64Var(&config.LiquidatedWalletShare, "liquidated-share", config.LiquidatedWalletShare, "simulated chain: `fraction` of the wallets that can be liquidated")
	return flags
}

// openSource opens the data directory of config with the chosen chain, and creates the source if need be.
func (f *chainFlags) openSource(ctx context.Context, config source.Config) (*source.Source, error) {
	rpcURL, err := f.endpoint.loadURL()
	isEVM := rpcURL != "" || evm.HasChain(config.DataDirectory)
	if name := f.findSimulatedFlag(); isEVM && name != "" {
		err = fmt.Errorf("--%s applies only to a simulated chain", name)
	}
	if err != nil {
		return nil, err
	}
	if !isEVM && f.chainID != 0 {
		return nil, errors.New("--chain-id needs --rpc-url: a simulated chain has the id of Ethereum mainnet, or of --imitated-chain-id")
	}
	if err := source.EnsureInitialized(config.DataDirectory, source.InitOptions{FirstHeight: f.firstHeight, ChainID: f.chainID}); err != nil {
		return nil, err
	}
	config.Shard = f.shard
	config.OpenChain = func(identity ledger.Source, nextHeight uint64) (source.Chain, error) {
		switch {
		case f.flags.Changed("first-height") && f.firstHeight != identity.FirstHeight:
			return nil, fmt.Errorf("--first-height is %d, but the source starts at height %d", f.firstHeight, identity.FirstHeight)
		case isEVM:
			return openEVMChain(ctx, config.DataDirectory, identity, rpcURL)
		case identity.FirstHeight != 0:
			return nil, fmt.Errorf("a source that starts at height %d needs --rpc-url or bcr source import", identity.FirstHeight)
		case identity.ChainID != 0:
			if err := checkImitatedChain(config.DataDirectory, identity.ChainID); err != nil {
				return nil, err
			}
		}
		return f.openSimulatedChain(config, nextHeight)
	}
	return source.Open(ctx, config)
}

func hasSimulatedChain(dataDirectory string) bool {
	_, err := simulated.Load(dataDirectory)
	return !errors.Is(err, fs.ErrNotExist)
}

// checkImitatedChain returns an error unless dataDirectory has a simulated chain with the id chainID.
func checkImitatedChain(dataDirectory string, chainID uint64) error {
	chain, err := simulated.Load(dataDirectory)
	if errors.Is(err, fs.ErrNotExist) || err == nil && chain.GetImitatedChainID() != chainID {
		return fmt.Errorf("a source of chain %d needs --rpc-url or bcr source import", chainID)
	}
	return err
}

func openEVMChain(ctx context.Context, dataDirectory string, identity ledger.Source, rpcURL string) (_ source.Chain, err error) {
	if hasSimulatedChain(dataDirectory) {
		return nil, fmt.Errorf("%s holds a simulated chain", dataDirectory)
	}
	var endpoint *evm.Endpoint
	if rpcURL != "" {
		if endpoint, err = evm.NewEndpoint(rpcURL, identity.ChainID, slog.Default()); err != nil {
			return nil, err
		}
	}
	return evm.OpenChain(ctx, dataDirectory, identity.FirstHeight, endpoint)
}

func (f *chainFlags) openSimulatedChain(opened source.Config, attestedCount uint64) (source.Chain, error) {
	config, extraEvents, err := f.resolveDefinition(opened.DataDirectory)
	if err != nil {
		return nil, err
	}
	blockCount, eventCount := config.EstimateSize()
	if err := source.CheckFreeDisk(blockCount, eventCount, opened); err != nil {
		return nil, err
	}
	return simulated.Open(opened.DataDirectory, config, extraEvents, attestedCount)
}

// resolveDefinition returns the valid arguments of simulated.Open.
func (f *chainFlags) resolveDefinition(dataDirectory string) (simulated.Config, []simulated.ExtraEvent, error) {
	config, configErr := f.resolveConfig(dataDirectory)
	extraEvents, extraErr := readExtraEvents(f.extraEventsPath)
	return config, extraEvents, cmp.Or(configErr, extraErr, config.Validate())
}

// initializeSource is source.Init. If a flag of a simulated chain is set, it also fixes that chain, so that copies of the
// directory have the same blocks.
func (f *chainFlags) initializeSource(dataDirectory string, options source.InitOptions) (source.Descriptor, error) {
	if f.findSimulatedFlag() == "" {
		return source.Init(dataDirectory, options)
	}
	if options.FirstHeight != 0 || options.ChainID != 0 {
		return source.Descriptor{}, errors.New("--first-height and --chain-id do not apply to a simulated chain")
	}
	config, extraEvents, err := f.resolveDefinition(dataDirectory)
	if err != nil {
		return source.Descriptor{}, err
	}
	descriptor, err := source.Init(dataDirectory, options)
	if err == nil {
		_, err = simulated.Open(dataDirectory, config, extraEvents, 0)
	}
	return descriptor, err
}

// findSimulatedFlag returns the name of a flag of a simulated chain that is set, or "".
func (f *chainFlags) findSimulatedFlag() (name string) {
	f.simulatedFlags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			name = flag.Name
		}
	})
	return name
}

// resolveConfig applies the flags that are set to the stored configuration, or to the preset if there is none.
func (f *chainFlags) resolveConfig(dataDirectory string) (simulated.Config, error) {
	preset, err := simulated.GetPreset(f.preset)
	config := preset
	if stored, err := simulated.Load(dataDirectory); err == nil {
		config = stored.Config()
	}
	if f.flags.Changed("preset") {
		config.BlockCount = preset.BlockCount
	}
	if f.flags.Changed("block-interval") {
		config.BlockIntervalMs = uint64(f.blockInterval.Milliseconds())
	}
	newShapeFlags(&config).VisitAll(func(field *pflag.Flag) {
		if flag := f.flags.Lookup(field.Name); flag.Changed {
			err = cmp.Or(err, field.Value.Set(flag.Value.String()))
		}
	})
	return config, err
}

func readExtraEvents(path string) ([]simulated.ExtraEvent, error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	events, err := simulated.ParseExtraEvents(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return events, nil
}

func getPollInterval(chain source.Chain) time.Duration {
	if _, isSimulated := chain.(*simulated.Chain); isSimulated {
		return simulatedPollInterval
	}
	return endpointPollInterval
}
