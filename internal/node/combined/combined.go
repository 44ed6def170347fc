// Package combined serves CombinedService and /chains.json. It is an ordinary client of each chain's registry, its own included,
// and touches no state of the replica. It connects only to the URLs in the operator's file, and never to one from a request.
package combined

import (
	"context"
	"net/http"
	"os"
	"sync"

	"connectrpc.com/connect"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	maxBatchWallets, maxStreamWallets = 2000, 10_000
	// bytesPerStreamPart is that of a followed wallet on one chain.
	bytesPerStreamPart = 128
	// bytesPerPart is the memory that is reserved for a typical decoded verdict.
	bytesPerPart = 1 << 10
)

// Service is safe for concurrent use.
type Service struct {
	// chainsPath is empty for a deployment of one chain.
	chainsPath string
	// draining is closed when the replica shuts down.
	draining <-chan struct{}

	mutex sync.Mutex
	// loaded is nil until the first request.
	loaded *chainsFile
}

// chainsFile is one version of the file at chainsPath.
type chainsFile struct {
	info       os.FileInfo
	content    []byte
	chains     []genesis.Chain
	deployment *client.Deployment
	// failure is why content is invalid.
	failure error
}

// New returns the service of the chains.json at chainsPath, which it reads again whenever the file has changed. Its streams end
// once draining is closed.
func New(chainsPath string, draining <-chan struct{}) *Service {
	return &Service{chainsPath: chainsPath, draining: draining}
}

// Register adds the routes to mux.
func (s *Service) Register(mux *http.ServeMux) {
	mux.Handle(admission.NewGate(admission.Config{}).WrapService(bcrv1connect.NewCombinedServiceHandler(s, httpserver.WithDefaults())))
	mux.HandleFunc("GET /chains.json", func(response http.ResponseWriter, _ *http.Request) {
		switch file, err := s.loadFile(); {
		case s.chainsPath == "":
			http.Error(response, err.Error(), http.StatusNotFound)
		case err != nil:
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
		default:
			response.Header().Set("Content-Type", "application/json")
			response.Header().Set("Cache-Control", "no-cache")
			_, _ = response.Write(file.content) // A write fails only if the client is gone.
		}
	})
}

// Close releases the connections to the registries.
func (s *Service) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replaceFile(nil)
	return nil
}

func (s *Service) replaceFile(next *chainsFile) {
	if s.loaded != nil && s.loaded.deployment != nil {
		s.loaded.deployment.Close()
	}
	s.loaded = next
}

func (s *Service) loadFile() (*chainsFile, error) {
	if s.chainsPath == "" {
		return nil, apierror.New(apierror.FailedPrecondition, "this replica serves one chain: it was started without --chains. After bcr init chain, restart it")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	info, err := os.Stat(s.chainsPath)
	if err == nil && (s.loaded == nil || !isSameVersion(s.loaded.info, info)) {
		next := &chainsFile{info: info}
		if next.content, err = os.ReadFile(s.chainsPath); err == nil {
			next.failure = next.connectChains()
			s.replaceFile(next)
		}
	}
	if err == nil {
		err = s.loaded.failure
	}
	if err != nil {
		return nil, apierror.New(apierror.Unavailable, "the file of this replica's --chains is unusable: %v", err)
	}
	return s.loaded, nil
}

func isSameVersion(left, right os.FileInfo) bool {
	return os.SameFile(left, right) && left.ModTime().Equal(right.ModTime()) && left.Size() == right.Size()
}

func (f *chainsFile) connectChains() (err error) {
	if f.chains, err = genesis.ParseChains(f.content); err == nil {
		f.deployment, err = client.NewDeployment(f.chains, client.Config{})
	}
	return err
}

// ListChains returns the chains of the file, or none without one. The caller must not modify them.
func (s *Service) ListChains() ([]genesis.Chain, error) {
	if s.chainsPath == "" {
		return nil, nil
	}
	file, err := s.loadFile()
	if err != nil {
		return nil, err
	}
	return file.chains, nil
}

func (s *Service) bindRequirements(requirements []*bcrv1.ChainRequirement) (*client.Combined, error) {
	file, err := s.loadFile()
	if err != nil {
		return nil, err
	}
	return file.deployment.BindRequirements(requirements)
}

// bookRequest is a request about several wallets.
type bookRequest interface {
	GetWallets() []string
	GetRequirements() []*bcrv1.ChainRequirement
}

// bindBook is bindRequirements, and reserves partBytes for each wallet on each chain.
func (s *Service) bindBook(ctx context.Context, request bookRequest, maxWalletCount, partBytes int) (*client.Combined, error) {
	walletCount := len(request.GetWallets())
	if walletCount > maxWalletCount {
		return nil, apierror.New(apierror.LimitExceeded, "%d wallets exceed the limit of %d a request", walletCount, maxWalletCount)
	}
	chains, err := s.bindRequirements(request.GetRequirements())
	if err != nil {
		return nil, err
	}
	return chains, admission.ReserveMemory(ctx, walletCount*len(request.GetRequirements())*partBytes)
}

// GetCombinedVerdict implements CombinedService.
func (s *Service) GetCombinedVerdict(ctx context.Context, request *bcrv1.GetCombinedVerdictRequest) (*bcrv1.GetCombinedVerdictResponse, error) {
	chains, err := s.bindRequirements(request.GetRequirements())
	if err != nil {
		return nil, err
	}
	if request.GetCertify() {
		return chains.CertifyVerdict(ctx, request.GetWallet())
	}
	verdict, err := chains.GetVerdict(ctx, request.GetWallet())
	return &bcrv1.GetCombinedVerdictResponse{Verdict: verdict}, err
}

// BatchGetCombinedVerdicts implements CombinedService.
func (s *Service) BatchGetCombinedVerdicts(ctx context.Context, request *bcrv1.BatchGetCombinedVerdictsRequest) (*bcrv1.BatchGetCombinedVerdictsResponse, error) {
	chains, err := s.bindBook(ctx, request, maxBatchWallets, bytesPerPart)
	if err != nil {
		return nil, err
	}
	if request.GetOutline() {
		outlines, indexes, err := chains.GetOutlines(ctx, request.GetWallets())
		return &bcrv1.BatchGetCombinedVerdictsResponse{Outlines: outlines, OutlineIndexes: indexes}, err
	}
	verdicts, err := chains.GetVerdicts(ctx, request.GetWallets())
	return &bcrv1.BatchGetCombinedVerdictsResponse{Verdicts: verdicts}, err
}

// GetCombinedSummaries implements CombinedService.
func (s *Service) GetCombinedSummaries(ctx context.Context, request *bcrv1.GetCombinedSummariesRequest) (*bcrv1.GetCombinedSummariesResponse, error) {
	chains, err := s.bindBook(ctx, request, maxBatchWallets, bytesPerPart)
	switch {
	case err != nil:
		return nil, err
	case !request.GetCertify():
		summaries, err := chains.GetSummaries(ctx, request.GetWallets())
		return &bcrv1.GetCombinedSummariesResponse{Summaries: summaries}, err
	case len(request.GetWallets()) != 1:
		return nil, apierror.New(apierror.InvalidArgument, "certify needs exactly one wallet, but there are %d", len(request.GetWallets()))
	}
	summary, signed, err := chains.CertifySummary(ctx, request.GetWallets()[0])
	return &bcrv1.GetCombinedSummariesResponse{Summaries: []*bcrv1.CombinedSummary{summary}, Certificate: signed}, err
}

// StreamCombinedVerdicts implements CombinedService.
func (s *Service) StreamCombinedVerdicts(
	ctx context.Context, request *bcrv1.StreamCombinedVerdictsRequest, output *connect.ServerStream[bcrv1.StreamCombinedVerdictsResponse],
) error {
	chains, err := s.bindBook(ctx, request, maxStreamWallets, bytesPerStreamPart)
	if err != nil {
		return err
	}
	return chains.FollowVerdicts(ctx, request.GetWallets(), request.GetCursors(), func(response *bcrv1.StreamVerdictsResponse) error {
		select {
		case <-s.draining:
			return apierror.New(apierror.Unavailable, "the replica is shutting down")
		default:
		}
		return output.Send(&bcrv1.StreamCombinedVerdictsResponse{
			Changes: response.GetChanges(), PendingCount: response.GetPendingCount(), CleanVerdictsCurrent: response.GetCleanVerdictsCurrent(),
		})
	})
}
