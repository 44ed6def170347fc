// The tests of this package run real clusters, with one process for each replica. Those processes are the test
// binary itself, so that the race detector covers them.
package node_test

import (
	"context"
	"log"
	"os"
	"os/signal"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/pflag"

	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/testkit/archivetest"
)

func TestMain(m *testing.M) {
	archivetest.IsolateCredentials()
	if len(os.Args) < 2 || os.Args[1] != "node" {
		m.Run()
		return
	}
	var config node.Config
	pflag.StringVar(&config.DataDirectory, "data-dir", "", "")
	pflag.StringSliceVar(&config.SourceURLs, "source", nil, "")
	pflag.IntVar(&config.UploadMemoryBytes, "upload-memory-bytes", 0, "")
	pflag.DurationVar(&config.ElectionTimeout, "election-timeout", 0, "")
	usesMemoryDisk := pflag.Bool("memory-disk", false, "")
	pflag.Parse()
	config.FS = newFullDiskFS(config.DataDirectory)
	if *usesMemoryDisk {
		config.FS = vfs.NewMem()
	}
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	if err := node.Run(ctx, config); err != nil {
		log.Fatal(err)
	}
}
