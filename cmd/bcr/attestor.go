package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/attestor"
	"github.com/wuyan-lending/bcr/internal/source/evm"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/urllist"
	"github.com/wuyan-lending/bcr/ledger"
)

func init() { registerCommand(newAttestorCommand) }

// attestorFlags are the flags of bcr attestor.
type attestorFlags struct {
	dataDirectory, descriptorPath, keyPath string
	endpoint                               endpointFlags
	listener                               httpserver.Config
}

func newAttestorCommand() *cobra.Command {
	var flags attestorFlags
	command := &cobra.Command{
		Use:   "attestor",
		Short: "Run one attestor of a source, or manage attestor keys",
		Args:  cobra.NoArgs,
		RunE:  flags.runAttestor,
	}
	command.Flags().StringVar(&flags.dataDirectory, "data-dir", "", "the attestor's data `directory`")
	command.Flags().StringVar(&flags.descriptorPath, "descriptor", "", "the source's "+source.DescriptorFile+" `file`")
	command.Flags().StringVar(&flags.keyPath, "key", "", "the attestor's key `file`")
	flags.endpoint.bindFlags(command)
	requireFlags(command, "data-dir", "descriptor", "key")
	cliflag.BindListener(command.Flags(), &flags.listener, "127.0.0.1:7390")
	command.AddCommand(newAttestorKeyCommand(), newProposeRotationCommand(), newSignRotationCommand(), newSubmitRotationCommand())
	return command
}

func (f *attestorFlags) runAttestor(command *cobra.Command, _ []string) error {
	descriptor, descriptorErr := source.LoadDescriptor(f.descriptorPath)
	keys, keyErr := attestor.LoadKeys(f.keyPath)
	extendLog, pollInterval, chainErr := f.selectChain(descriptor.Source)
	listener, listenErr := httpserver.Listen(f.listener)
	if err := cmp.Or(chainErr, descriptorErr, keyErr, listenErr); err != nil {
		return err
	}
	opened, err := source.OpenAttestor(f.dataDirectory, descriptor.Source, keys, slog.Default())
	if err != nil {
		return err
	}
	defer opened.Close()

	metrics := httpserver.NewMetrics()
	opened.RegisterMetrics(metrics)
	mux := httpserver.NewMux(metrics, opened.CheckReady)
	urllist.RegisterID(mux, descriptor.Source.ID)
	mux.Handle(attestor.NewHandler(opened.Signer()))
	slog.Info("attesting", "source_id", descriptor.Source.ID, "address", listener.Addr())
	group, ctx := errgroup.WithContext(command.Context())
	group.Go(func() error { opened.Run(ctx, extendLog, pollInterval); return nil })
	group.Go(func() error { return httpserver.Serve(ctx, listener, mux) })
	return group.Wait()
}

// selectChain returns the attestor's endpoint or, without one, the simulated chain in the directory of the descriptor.
func (f *attestorFlags) selectChain(identity ledger.Source) (_ source.ExtendFunc, pollInterval time.Duration, _ error) {
	rpcURL, err := f.endpoint.loadURL()
	if err != nil {
		return nil, 0, err
	}
	if rpcURL != "" {
		endpoint, err := evm.NewEndpoint(rpcURL, identity.ChainID, slog.Default())
		return endpoint.ExtendLog, endpointPollInterval, err
	}
	chain, err := simulated.Load(filepath.Dir(f.descriptorPath))
	if errors.Is(err, fs.ErrNotExist) {
		err = errors.New("set --rpc-url, --rpc-url-file or BCR_RPC_URL to the attestor's own JSON-RPC endpoint")
	}
	return source.FollowChain(chain), simulatedPollInterval, err
}

func newAttestorKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "new-key FILE",
		Short: "Create an attestor key and print its public key",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			publicKey, err := attestor.CreateKey(arguments[0])
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), hexutil.Encode(publicKey))
			}
			return err
		},
	}
}
