package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/index/remote"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	"github.com/wuyan-lending/bcr/ledger"
)

func init() { registerCommand(newIndexCommand) }

// indexFlags are the flags of the bcr index commands.
type indexFlags struct {
	directory      string
	connection     connectionFlags
	descriptorPath string
	shard          index.Shard
	listener       httpserver.Config
}

func newIndexCommand() *cobra.Command {
	var flags indexFlags
	build := &cobra.Command{
		Use: "build", Short: "Build an index from a source's attested blocks; run it again to resume or extend",
		Args: cobra.NoArgs, RunE: flags.buildIndex,
	}
	serve := &cobra.Command{
		Use: "serve", Short: "Serve an index, and with --source extend it with each attested block",
		Args: cobra.NoArgs, RunE: flags.serveIndex,
	}
	download := &cobra.Command{
		Use: "download URL...", Short: "Copy the index of a source or index server, or of all its shards; run it again to resume or update",
		Args: cobra.MinimumNArgs(1), RunE: flags.downloadIndex,
	}
	verify := &cobra.Command{
		Use: "verify", Short: "Rebuild each segment from a source's attested blocks and compare the bytes",
		Args: cobra.NoArgs, RunE: flags.verifyIndex,
	}
	for _, command := range []*cobra.Command{build, serve, verify} {
		flags.connection.bindSource(command)
		command.Flags().StringVar(&flags.descriptorPath, "descriptor", "", "the source's source.json `file`, in place of --genesis")
	}
	for _, command := range []*cobra.Command{build, serve} {
		bindShardFlag(command, &flags.shard)
	}
	cliflag.BindListener(serve.Flags(), &flags.listener, "127.0.0.1:7450")

	command := &cobra.Command{Use: "index", Short: "Build, serve, copy and verify an event index"}
	command.PersistentFlags().StringVar(&flags.directory, "data-dir", "bcr-index", "the index `directory`")
	flags.connection.bindFlags(command)
	bindJSONFlag(command)
	command.AddCommand(build, serve, download, verify)
	return command
}

// visitParts calls visit for each part of the directory in turn, and prints the results.
func (f *indexFlags) visitParts(command *cobra.Command, visit func(context.Context, *remote.Upstream, index.Part) (index.Coverage, error)) error {
	upstream, err := f.newUpstream(command.Context())
	if err != nil {
		return err
	}
	var coverages []index.Coverage
	for _, part := range index.ListParts(f.directory) {
		coverage, err := visit(command.Context(), upstream, part)
		if err != nil {
			return err
		}
		coverages = append(coverages, coverage)
	}
	return printIndexCoverages(command, coverages)
}

func (f *indexFlags) buildIndex(command *cobra.Command, _ []string) error {
	return f.visitParts(command, f.buildPart)
}

func (f *indexFlags) buildPart(ctx context.Context, upstream *remote.Upstream, part index.Part) (index.Coverage, error) {
	writer, err := f.openWriter(ctx, upstream, part)
	if err != nil {
		return index.Coverage{}, err
	}
	defer writer.Close()
	blocks, err := upstream.FetchCheckpoint(ctx)
	if err == nil {
		err = blocks.BuildIndex(ctx, writer, newProgressLogger())
	}
	if err := cmp.Or(err, upstream.CompareWithRegistry(ctx, writer)); err != nil {
		return index.Coverage{}, err
	}
	if err := writer.CheckNotSuspended(writer.NextHeight() - 1); err != nil {
		if !upstream.HasRegistry {
			err = fmt.Errorf("%w; only the registry can end a suspension: set --genesis (BCR_GENESIS)", err)
		}
		return index.Coverage{}, err
	}
	return writer.GetCoverage(ctx)
}

func (f *indexFlags) serveIndex(command *cobra.Command, _ []string) error {
	var readers []*index.Reader
	// BCR_SOURCE alone does not make the server a writer.
	if !command.Flags().Changed("source") {
		for _, part := range index.ListParts(f.directory) {
			reader, err := index.OpenReader(command.Context(), part.Directory)
			if err != nil {
				return err
			}
			defer reader.Close()
			readers = append(readers, reader)
		}
		return f.serveReaders(command.Context(), readers)
	}
	upstream, err := f.newUpstream(command.Context())
	if err != nil {
		return err
	}
	var followers []*remote.Follower
	var readinessChecks []func() error
	for _, part := range index.ListParts(f.directory) {
		writer, err := f.openWriter(command.Context(), upstream, part)
		if err != nil {
			return err
		}
		defer writer.Close()
		follower := &remote.Follower{Upstream: upstream, Writer: writer, Logger: slog.Default(), OnProgress: newProgressLogger()}
		followers, readers, readinessChecks = append(followers, follower), append(readers, writer.Reader), append(readinessChecks, follower.CheckProgress)
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	group.Go(func() { remote.RunFollowers(ctx, followers) })
	return f.serveReaders(ctx, readers, readinessChecks...)
}

func (f *indexFlags) serveReaders(ctx context.Context, readers []*index.Reader, readinessChecks ...func() error) error {
	listener, err := httpserver.Listen(f.listener)
	if err != nil {
		return err
	}
	slog.Info("serving", "directory", f.directory, "address", listener.Addr())
	return httpserver.Serve(ctx, listener, remote.NewServerHandler(readers, httpserver.NewMetrics(), readinessChecks...))
}

func (f *indexFlags) downloadIndex(command *cobra.Command, arguments []string) error {
	httpClient, err := f.connection.newHTTPClient()
	if err != nil {
		return err
	}
	var peers []index.Peer
	for url := range strings.SplitSeq(strings.Join(arguments, ","), ",") {
		if _, err := genesis.ParseURL(url); err != nil {
			return fmt.Errorf("index %w", err)
		}
		peers = append(peers, remote.NewClient(httpClient, url))
	}
	coverages, err := index.DownloadParts(command.Context(), f.directory, peers, newProgressLogger())
	if err != nil {
		return err
	}
	return printIndexCoverages(command, coverages)
}

func (f *indexFlags) verifyIndex(command *cobra.Command, _ []string) error {
	return f.visitParts(command, verifyPart)
}

func verifyPart(ctx context.Context, upstream *remote.Upstream, part index.Part) (index.Coverage, error) {
	// The segments are mapped before the checkpoint is fetched, so a growing index cannot overtake the checkpoint.
	reader, err := index.OpenReader(ctx, part.Directory)
	if err != nil {
		return index.Coverage{}, err
	}
	defer reader.Close()
	blocks, err := upstream.FetchCheckpoint(ctx)
	if err != nil {
		return index.Coverage{}, err
	}
	return reader.Verify(ctx, upstream.Source, blocks.ScanBlocks, newProgressLogger())
}

func (f *indexFlags) openWriter(ctx context.Context, upstream *remote.Upstream, part index.Part) (*index.Writer, error) {
	if part.Shard.Count != 0 && f.shard.Count != 0 {
		return nil, fmt.Errorf("--shard is set, but %s holds all %d shards", f.directory, part.Shard.Count)
	}
	return index.OpenWriter(ctx, index.WriterConfig{Directory: part.Directory, Source: upstream.Source, Shard: cmp.Or(part.Shard, f.shard)})
}

// newUpstream trusts the registry's current attestors, or those of the descriptor if no registry is named.
func (f *indexFlags) newUpstream(ctx context.Context) (*remote.Upstream, error) {
	if err := f.connection.checkURLLists(ctx, nil, nil); err != nil {
		return nil, err
	}
	sources, err := f.connection.newSource(ctx)
	if err != nil {
		return nil, err
	}
	descriptor, err := f.connection.loadDescriptor("--descriptor", f.descriptorPath)
	if err != nil {
		return nil, err
	}
	upstream := &remote.Upstream{Sources: sources, Source: descriptor.Source}
	if f.connection.genesisPath == "" && len(f.connection.registryURLs) == 0 {
		upstream.GetAttestors = func(_ context.Context, epoch uint64) (ledger.AttestorSet, error) {
			if epoch > descriptor.Attestors.Epoch {
				return ledger.AttestorSet{}, fmt.Errorf("only the registry has the attestors of epoch %d: set --genesis (BCR_GENESIS)", epoch)
			}
			return descriptor.Attestors, nil
		}
		return upstream, nil
	}
	registry, err := f.connection.newClient()
	if err != nil {
		return nil, err
	}
	upstream.HasRegistry, upstream.GetRegistry = true, registry.GetRegistry
	upstream.GetAttestors = (&remote.RegistryAttestors{GetRegistry: registry.GetRegistry}).GetAttestors
	return upstream, nil
}

func printIndexCoverages(command *cobra.Command, coverages []index.Coverage) (err error) {
	for _, coverage := range coverages {
		err = errors.Join(err, printIndexCoverage(command, coverage))
	}
	return err
}

func printIndexCoverage(command *cobra.Command, coverage index.Coverage) error {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Shard %s of the index of source %s:\nFROM\tTHROUGH\tEVENTS\tBYTES", coverage.Shard, coverage.SourceID)
	for _, segment := range coverage.Segments {
		fmt.Fprintf(table, "\n%d\t%d\t%d\t%d", segment.From, segment.Through, segment.EventCount, segment.Size)
	}
	return errors.Join(table.Flush(), printResult(command, remote.CoverageToProto(coverage), text.String()))
}

func bindShardFlag(command *cobra.Command, shard *index.Shard) {
	command.Flags().Func("shard", "keep only the shard `INDEX/COUNT` of the index, such as 0/4", func(text string) (err error) {
		*shard, err = index.ParseShard(text)
		return err
	})
}
