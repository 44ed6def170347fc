package main

import (
	"crypto/ecdsa"
	"errors"
	"os"

	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// clientFlags are the flags that the borrower's and the lender's commands share.
type clientFlags struct {
	connectionFlags
	keyPath string
}

func bindClientFlags(command *cobra.Command) *clientFlags {
	flags := new(clientFlags)
	flags.bindFlags(command)
	bindJSONFlag(command)
	return flags
}

func (f *clientFlags) bindKey(command *cobra.Command) {
	command.PersistentFlags().StringVar(&f.keyPath, "key", "", "the account's private key `file` (BCR_KEY)")
	f.keyPath = os.Getenv("BCR_KEY") // Not the flag's default, which --help prints.
}

// withClient adapts run, which needs a registry client, to cobra's RunE.
func (f *clientFlags) withClient(run func(*cobra.Command, *client.Client, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, args []string) error {
		registry, err := f.newClient()
		if err != nil {
			return err
		}
		defer registry.Close()
		if err := f.checkRegistryID(command.Context(), registry); err != nil {
			return err
		}
		return run(command, registry, args)
	}
}

func (f *clientFlags) loadKey() (*ecdsa.PrivateKey, error) {
	if f.keyPath == "" {
		return nil, errors.New("set --key or BCR_KEY to the account's key file")
	}
	return client.LoadKey(f.keyPath)
}

func (f *clientFlags) loadAccount(registry *client.Client) (*client.Account, error) {
	key, err := f.loadKey()
	if err != nil {
		return nil, err
	}
	return client.NewAccount(registry, key), nil
}

// resolveAddress parses the named address argument. If it is empty, the result is the address of the key.
func (f *clientFlags) resolveAddress(registry *client.Client, name, text string) (common.Address, error) {
	if text != "" {
		return hexfield.ParseAddress(name, text)
	}
	if f.keyPath == "" {
		return common.Address{}, errors.New("set " + name + ", or --key (BCR_KEY) to use the key's address")
	}
	account, err := f.loadAccount(registry)
	if err != nil {
		return common.Address{}, err
	}
	return account.Address(), nil
}

// policyFlags name a policy and override where its history starts.
type policyFlags struct {
	nameOrPath  string
	firstHeight uint64
	// lookback is nil without --lookback.
	lookback *time.Duration
	// required is set by loadRequirements.
	required *policy.Requirements
}

func (f *policyFlags) bindPolicy(command *cobra.Command) {
	command.Flags().StringVar(&f.nameOrPath, "policy", policy.NeverLiquidated, "a built-in policy's name, or a policy `file`")
	command.Flags().Uint64Var(&f.firstHeight, "first-height", 0, "`height` at which coverage starts (default: the policy's)")
}

func (f *policyFlags) bindLookback(command *cobra.Command) {
	command.Flags().Func("lookback", "count only this `duration` before the last covered block, as in 731d; off counts all (default: the policy's)",
		func(text string) error {
			lookback, err := policy.ParseLookback(text)
			f.lookback = &lookback
			return err
		})
}

func (f *policyFlags) overrideLookback(lenderPolicy *policy.Policy) {
	if f.lookback != nil {
		lenderPolicy.Lookback = *f.lookback
	}
}

// loadRequirements reads --policy once, since the file may be a pipe.
func (f *policyFlags) loadRequirements() (_ *policy.Requirements, err error) {
	if f.required == nil {
		f.required, err = policy.LoadRequirements(f.nameOrPath)
	}
	return f.required, err
}

// loadPolicy returns the policy for the registry's chain and policy date. Of a file with several chains, that is this chain's entry.
func (f *policyFlags) loadPolicy(command *cobra.Command, registry *client.Client) (policy.Policy, error) {
	state, err := registry.GetRegistry(command.Context(), &bcrv1.GetRegistryRequest{})
	if err != nil {
		return policy.Policy{}, err
	}
	return f.resolvePolicy(command, common.HexToHash(state.GetRegistryId()), policy.GetRegistryCatalog(state))
}

func (f *policyFlags) resolvePolicy(command *cobra.Command, registryID common.Hash, catalog policy.Catalog) (policy.Policy, error) {
	required, err := f.loadRequirements()
	if err != nil {
		return policy.Policy{}, err
	}
	resolved, err := required.Resolve(registryID, catalog)
	overrideIfSet(command, "first-height", &resolved.FirstHeight, f.firstHeight)
	f.overrideLookback(&resolved)
	return resolved, err
}

// overrideIfSet stores value in target if the command line has the named flag.
func overrideIfSet[Value any](command *cobra.Command, name string, target *Value, value Value) {
	if command.Flags().Changed(name) {
		*target = value
	}
}
