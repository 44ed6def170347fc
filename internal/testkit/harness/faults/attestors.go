package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/attestor"
	"github.com/wuyan-lending/bcr/internal/source/headerlog"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/urllist"
)

const (
	attestorCount, attestorThreshold = 3, 2
	attestorPollInterval             = 50 * time.Millisecond
	// attestorsDirectory, within the source's directory, has the keys and data of the attestors that the harness runs.
	attestorsDirectory = "harness-attestors"
)

// attestorFailure is what is wrong with one attestor or its endpoint.
type attestorFailure string

const (
	deadAttestor   attestorFailure = "close every connection"
	silentAttestor attestorFailure = "answer no request"
	deadEndpoint   attestorFailure = "have a dead endpoint"
	stuckEndpoint  attestorFailure = "have an endpoint whose finalized head does not advance"
)

// faultyAttestor is an attestor of the simulated chain that runs in the harness's process.
type faultyAttestor struct {
	// failure holds an attestorFailure, which is empty outside a fault.
	failure atomic.Value
	url     string
	stop    func()
}

// StartAttestors gives a new source in sourceDirectory separate attestors if a fault needs them, and starts those that
// the directory has. A source that holds its own keys gets no random faults of attestors or endpoints.
func (i *Injector) StartAttestors(sourceDirectory string) error {
	targetsAttestors := func(kind Kind) bool { return kind == AttestorOutage || kind == EndpointOutage }
	_, err := os.Stat(filepath.Join(sourceDirectory, source.DescriptorFile))
	if errors.Is(err, fs.ErrNotExist) && !i.config.NeedsHosts() && slices.ContainsFunc(i.config.listUsedKinds(), targetsAttestors) {
		if err := initializeSource(sourceDirectory); err != nil {
			return err
		}
	}
	keyPaths, err := filepath.Glob(filepath.Join(sourceDirectory, attestorsDirectory, "*.key"))
	if len(keyPaths) == 0 && len(i.config.Kinds) == 0 {
		i.config.Kinds = slices.DeleteFunc(i.config.listRandomKinds(), targetsAttestors)
	}
	for _, keyPath := range keyPaths {
		started, err := startAttestor(sourceDirectory, keyPath)
		if err != nil {
			return err
		}
		i.attestors = append(i.attestors, started)
	}
	return err
}

func initializeSource(sourceDirectory string) error {
	if err := os.MkdirAll(filepath.Join(sourceDirectory, attestorsDirectory), 0o700); err != nil {
		return err
	}
	options := source.InitOptions{Threshold: attestorThreshold}
	for index := range attestorCount {
		publicKey, err := attestor.CreateKey(filepath.Join(sourceDirectory, attestorsDirectory, fmt.Sprint(index, ".key")))
		if err != nil {
			return err
		}
		options.ExternalKeys = append(options.ExternalKeys, publicKey)
	}
	_, err := source.Init(sourceDirectory, options)
	return err
}

func startAttestor(sourceDirectory, keyPath string) (*faultyAttestor, error) {
	descriptor, descriptorErr := source.LoadDescriptor(filepath.Join(sourceDirectory, source.DescriptorFile))
	keys, keyErr := attestor.LoadKeys(keyPath)
	if err := errors.Join(descriptorErr, keyErr); err != nil {
		return nil, err
	}
	opened, err := source.OpenAttestor(strings.TrimSuffix(keyPath, ".key"), descriptor.Source, keys, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	started := new(faultyAttestor)
	ctx, cancel := context.WithCancel(context.Background())
	var follower sync.WaitGroup
	// The source stores the chain's definition, with the run's extra events, before its first RPC.
	startFollowing := sync.OnceValue(func() error {
		chain, err := simulated.Load(sourceDirectory)
		if err == nil {
			follower.Go(func() { opened.Run(ctx, started.wrapEndpoint(source.FollowChain(chain)), attestorPollInterval) })
		}
		return err
	})
	path, handler := attestor.NewHandler(opened.Signer())
	mux := http.NewServeMux()
	urllist.RegisterID(mux, descriptor.Source.ID)
	mux.HandleFunc(path, func(response http.ResponseWriter, request *http.Request) {
		switch err := startFollowing(); {
		case err != nil:
			http.Error(response, err.Error(), http.StatusInternalServerError)
		case started.failure.Load() == deadAttestor:
			panic(http.ErrAbortHandler)
		case started.failure.Load() == silentAttestor:
			_, _ = io.Copy(io.Discard, request.Body) // The server notices a closed connection only after the body.
			<-request.Context().Done()
		default:
			handler.ServeHTTP(response, request)
		}
	})
	server := httptest.NewServer(mux)
	started.url, started.stop = server.URL, func() {
		server.Close()
		cancel()
		follower.Wait()
		opened.Close()
	}
	return started, nil
}

func (a *faultyAttestor) wrapEndpoint(extendLog source.ExtendFunc) source.ExtendFunc {
	return func(ctx context.Context, log *headerlog.Log) (bool, error) {
		switch a.failure.Load() {
		case deadEndpoint:
			return false, errors.New("the endpoint is dead")
		case stuckEndpoint:
			return false, nil
		default:
			return extendLog(ctx, log)
		}
	}
}

func (f *fault) interruptAttestors(ctx context.Context) error {
	return f.holdOnAttestors(ctx, deadAttestor, silentAttestor)
}

func (f *fault) interruptEndpoints(ctx context.Context) error {
	if f.step.Target == Any { // P6 assumes that fewer endpoints than the threshold are stuck.
		return f.holdOnAttestors(ctx, stuckEndpoint)
	}
	return f.holdOnAttestors(ctx, deadEndpoint)
}

// holdOnAttestors gives the step's targets one of failures.
func (f *fault) holdOnAttestors(ctx context.Context, failures ...attestorFailure) error {
	if len(f.injector.attestors) == 0 {
		return errors.New("the harness runs no attestors: it needs a new source directory, and a workload without faults of hosts")
	}
	targetIndexes, failure := f.random.Perm(attestorCount), failures[f.random.IntN(len(failures))]
	if count, isPartial := map[Target]int{Any: 1, Majority: attestorThreshold}[f.step.Target]; isPartial {
		targetIndexes = targetIndexes[:count]
	}
	f.record.ReplicaIDs, f.record.Detail = nil, fmt.Sprintf("%d of %d attestors %s", len(targetIndexes), attestorCount, failure)
	for _, index := range targetIndexes {
		f.injector.attestors[index].failure.Store(failure)
		defer f.injector.attestors[index].failure.CompareAndSwap(failure, attestorFailure(""))
	}
	f.holdFault(ctx)
	return nil
}
