// Package remote connects an index to other hosts: it serves an index, queries and copies a served one, and fetches
// attested blocks to build from.
package remote

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"strings"

	"connectrpc.com/connect"

	"github.com/wuyan-lending/bcr/internal/index"
)

// Open returns the index at location: a directory, a URL, or a comma-separated list of them with shard i at index i.
// A directory of shards stands for the list of its subdirectories.
func Open(ctx context.Context, httpClient connect.HTTPClient, location string) (opened index.Index, closeIndex func() error, err error) {
	var shards []index.Index
	var readers []*index.Reader
	closeIndex = func() (err error) {
		for _, reader := range readers {
			err = errors.Join(err, reader.Close())
		}
		return err
	}
	for shardLocation := range strings.SplitSeq(location, ",") {
		if strings.Contains(shardLocation, "://") {
			shards = append(shards, NewClient(httpClient, shardLocation))
			continue
		}
		for _, part := range index.ListParts(shardLocation) {
			reader, err := openDirectory(ctx, part.Directory)
			if err != nil {
				return nil, nil, errors.Join(err, closeIndex())
			}
			shards, readers = append(shards, reader), append(readers, reader)
		}
	}
	if len(shards) == 1 {
		return shards[0], closeIndex, nil
	}
	return index.NewShardSet(shards), closeIndex, nil
}

// openDirectory accepts a missing directory, because its writer may start later.
func openDirectory(ctx context.Context, directory string) (*index.Reader, error) {
	if _, err := os.Stat(directory); directory != "" && errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the index directory does not exist yet", "directory", directory)
		return index.NewReader(directory), nil
	}
	return index.OpenReader(ctx, directory)
}
