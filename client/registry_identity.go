package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/internal/base/registryid"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/urllist"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// recheckInterval separates the checks of a list while none of its replicas has stated its epoch.
const recheckInterval = time.Second

// binding is the registry that a client's requests name.
type binding struct {
	// registryID and epoch are header values, and empty if they are unknown.
	registryID, epoch string
	// recheckTime, unless zero, is when a request starts another check in the background.
	recheckTime time.Time
}

func (b *binding) setHeaders(header http.Header) {
	if b.registryID != "" {
		header.Set(registryid.Header, b.registryID)
	}
	if b.epoch != "" {
		header.Set(registryid.EpochHeader, b.epoch)
	}
}

// registryBinder keeps the requests of a client with several URLs within one registry and epoch.
//
// No request is sent before the URLs have passed urllist.List.Check. Each request then names the registry and epoch that the
// check found, so a replica that starts later or is replaced refuses it instead of answering. Such a refusal repeats the check,
// which follows a restore if all URLs that answer agree. The registry id never changes, and the epoch never decreases.
type registryBinder struct {
	replicas *replicaSet
	// current is nil until a check passes, and after one fails.
	current atomic.Pointer[binding]
	checks  singleflight.Group
	// lastFailure points to the error of the latest check, and is nil before the first has ended.
	lastFailure atomic.Pointer[error]

	mutex sync.Mutex
	// registryID is Config.RegistryID, or else the result of the first check that found one.
	registryID string
	// highestEpochs has the highest epoch that any URL has reported, by registry id.
	highestEpochs map[string]uint64
	cancelCheck   context.CancelFunc
}

func newRegistryBinder(replicas *replicaSet, registryID string, needsCheck bool) *registryBinder {
	binder := &registryBinder{replicas: replicas, registryID: registryID, highestEpochs: map[string]uint64{}, cancelCheck: func() {}}
	if !needsCheck {
		binder.current.Store(&binding{registryID: registryID})
	}
	return binder
}

// CheckReplicaURLs fails if config is invalid, or if two of config.ReplicaURLs serve different registries or epochs. It ignores the
// URLs that do not answer before ctx ends. A Client makes a stricter check itself; this one lets a daemon refuse to start.
func CheckReplicaURLs(ctx context.Context, config Config) error {
	if len(config.ReplicaURLs) < 2 {
		return nil
	}
	registry, err := New(config)
	if err != nil {
		return err
	}
	defer registry.Close()
	if _, err := registry.replicas.binder.getBinding(ctx); apierror.ReasonOf(err) == apierror.WrongRegistry {
		return err
	}
	return nil
}

func (b *registryBinder) getBinding(ctx context.Context) (*binding, error) {
	current := b.current.Load()
	if current == nil {
		return b.waitForCheck(ctx)
	}
	if !current.recheckTime.IsZero() && time.Now().After(current.recheckTime) {
		b.startCheck()
	}
	return current, nil
}

func (b *registryBinder) startCheck() <-chan singleflight.Result {
	return b.checks.DoChan("", func() (any, error) {
		checked, err := b.checkURLs()
		b.current.Store(checked)
		b.lastFailure.Store(&err)
		return checked, err
	})
}

func (b *registryBinder) waitForCheck(ctx context.Context) (*binding, error) {
	select {
	case result := <-b.startCheck():
		return result.Val.(*binding), result.Err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (b *registryBinder) stopCheck() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.cancelCheck()
}

func (b *registryBinder) checkURLs() (*binding, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	b.mutex.Lock()
	list := urllist.List{Kind: urllist.Registry, IsAnchored: b.registryID != ""}
	b.cancelCheck = cancel
	b.mutex.Unlock()
	for _, replicaURL := range b.replicas.urls {
		list.Servers = append(list.Servers, urllist.Server{Name: urllist.GetServerName(replicaURL.String()), FetchIdentity: func(ctx context.Context) (urllist.Identity, error) {
			return b.fetchIdentity(ctx, replicaURL, !list.IsAnchored)
		}})
	}
	found, err := list.Check(ctx)
	if err != nil {
		return nil, err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.registryID = cmp.Or(b.registryID, found.ID)
	switch highestEpoch := b.highestEpochs[found.ID]; {
	case found.ID == "" || found.ID != b.registryID: // The replicas of another registry refuse the calls themselves.
		return &binding{registryID: b.registryID, recheckTime: time.Now().Add(recheckInterval)}, nil
	case found.Epoch < highestEpoch:
		return nil, apierror.New(apierror.WrongRegistry, "the URLs that answer serve registry %v, but it has been restored into epoch %d", found, highestEpoch)
	default:
		return &binding{registryID: found.ID, epoch: strconv.FormatUint(found.Epoch, 10)}, nil
	}
}

// unboundClient sends requests that name no registry.
type unboundClient struct{ replicas *replicaSet }

func (c unboundClient) Do(request *http.Request) (*http.Response, error) {
	return c.replicas.sendRequest(request, &binding{})
}

func (b *registryBinder) fetchIdentity(ctx context.Context, replicaURL *url.URL, needsMembers bool) (urllist.Identity, error) {
	ctx = context.WithValue(ctx, attemptURLKey{}, replicaURL)
	service := bcrv1connect.NewRegistryServiceClient(unboundClient{b.replicas}, placeholderURL, withoutCompression())
	state, err := service.GetRegistry(ctx, &bcrv1.GetRegistryRequest{Consistency: &bcrv1.Consistency{Level: &bcrv1.Consistency_Stale{Stale: true}}})
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return urllist.Identity{}, nil // The server belongs to no registry.
	} else if err != nil {
		return urllist.Identity{}, err
	}
	registryID, err := hexfield.ParseHash("registry_id", state.GetRegistryId())
	if err != nil || state.GetRegistryEpoch() == 0 {
		return urllist.Identity{}, newMissingFieldError("registry_id or registry_epoch")
	}
	identity := urllist.Identity{ID: registryID.Hex(), Epoch: state.GetRegistryEpoch()}
	b.mutex.Lock()
	b.highestEpochs[identity.ID] = max(b.highestEpochs[identity.ID], identity.Epoch)
	b.mutex.Unlock()
	if needsMembers {
		status, _ := service.GetReplicaStatus(ctx, &bcrv1.GetReplicaStatusRequest{}) // Without it, the other URLs must answer.
		for _, member := range slices.Concat(status.GetVoters(), status.GetLearners()) {
			identity.MemberURLs = append(identity.MemberURLs, urllist.GetServerName(member.GetClientUrl()))
		}
	}
	return identity, nil
}

// isPartlyAnswered reports whether a check has failed on a missing answer, although not every URL has failed.
func isPartlyAnswered(err error) bool {
	unanswered, ok := errors.AsType[*urllist.UnansweredError](err)
	return ok && slices.Contains(unanswered.Failures, nil)
}

// convertCheckError returns the error of an attempt at the URL with the given index, which was not sent because a check failed.
func convertCheckError(ctx context.Context, err error, index int) error {
	if ctx.Err() != nil {
		return err
	}
	if unanswered, ok := errors.AsType[*urllist.UnansweredError](err); ok && !isPartlyAnswered(err) {
		return unanswered.Failures[index] // It shows whether the URL is misconfigured.
	}
	return connecterror.Encode(apierror.From(err))
}

// reviewFailure returns the failure to act on after an attempt that began under the binding sent. WrongRegistry repeats the
// check, and becomes retryable if the client has followed a restore.
func (b *registryBinder) reviewFailure(ctx context.Context, sent *binding, failure *apierror.Error) *apierror.Error {
	if last := b.lastFailure.Load(); failure.Reason == apierror.Unavailable && b.current.Load() == nil && last != nil && isPartlyAnswered(*last) {
		return apierror.From(*last) // The attempt may have timed out during the next check.
	}
	if failure.Reason != apierror.WrongRegistry || sent == nil || sent.epoch == "" {
		return failure
	}
	checked, err := b.waitForCheck(ctx)
	if apierror.ReasonOf(err) == apierror.WrongRegistry {
		return apierror.From(err)
	}
	if err == nil && checked.epoch != sent.epoch {
		return apierror.New(apierror.Unavailable, "%v", failure)
	}
	return failure
}
