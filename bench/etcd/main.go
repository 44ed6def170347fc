// Command etcd measures a 5-node etcd that only stores the harness's submissions: it verifies, sweeps and settles
// nothing. The nodes get the cores, disk, fsync and peer TLS that the registry's replicas get.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/etcdmain"
)

// serverArgument, as the first argument, makes this executable an etcd server.
const serverArgument = "server"

func main() {
	if len(os.Args) > 1 && os.Args[1] == serverArgument {
		etcdmain.Main(os.Args[1:])
		return
	}
	var bench benchmark
	flag.StringVar(&bench.workloadDirectory, "workloads", "../../workloads", "`directory` of peak.json and bulk.json")
	flag.StringVar(&bench.dataDirectory, "dir", "", "existing `directory` for temporary data (default: $TMPDIR)")
	flag.DurationVar(&bench.duration, "duration", 10*time.Second, "duration of each measurement; etcd writes up to 2 GB each second")
	flag.IntVar(&bench.coresPerNode, "cores-per-replica", 4, "cores that each node is pinned to; 0 pins nothing")
	flag.StringVar(&bench.endpoints, "endpoints", "", "client `URLs` of a running cluster, separated by commas; only submissions are then measured")
	flag.IntVar(&bench.writerCount, "writers", 256, "concurrent puts of the standard mix")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := bench.runBenchmark(ctx)
	stop()
	if err == nil {
		encoder := json.NewEncoder(os.Stdout)
		encoder.SetIndent("", "  ")
		err = encoder.Encode(bench.report)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "etcd benchmark:", err)
		os.Exit(1)
	}
}
