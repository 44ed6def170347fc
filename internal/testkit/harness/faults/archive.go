package faults

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
)

// The faults of the archive.
const (
	// ArchiveDown closes the connection of each request.
	ArchiveDown Kind = "archive_down"
	// ArchiveSilent never answers a request that arrives during it.
	ArchiveSilent Kind = "archive_silent"
	// ArchiveSlow delays each request by a random time up to Step.RoundTripMs, by default 3 s.
	ArchiveSlow Kind = "archive_slow"
	// ArchiveFull refuses each write.
	ArchiveFull Kind = "archive_full"
	// ArchiveLostResponses performs each write, but for one in ten closes the connection or never answers.
	ArchiveLostResponses Kind = "archive_lost_responses"
	// ArchiveDamagedObjects makes half of all objects missing or damaged, until they are written again or the fault ends.
	ArchiveDamagedObjects Kind = "archive_damaged_objects"
	// ArchiveDamagedWrites makes half of the new packs missing or damaged until they are written again, also after the fault. It
	// needs a load so light that the replicas have a copy of each.
	ArchiveDamagedWrites Kind = "archive_damaged_writes"
	// ArchiveRestore restores the archive with --keep-archive, and runs that successor beside the cluster.
	ArchiveRestore Kind = "archive_restore"
)

const defaultArchiveDelayMs = 3000

func listArchiveKinds() []Kind {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(definitions)), func(kind Kind) bool { return !definitions[kind].targetsArchive })
}

// ArchivedRange is a range of the first epoch's commit indexes, and the time at which the archive stored an object with it.
type ArchivedRange struct {
	AfterIndex, LastIndex uint64
	Time                  time.Time
}

// objectDamage is what reads of one object return. The zero value is an intact object.
type objectDamage struct {
	// cause is the fault that has damaged it.
	cause     Kind
	isMissing bool
}

// archiveProxy passes the requests of all processes to an S3 server. It keeps their Host header, which their signature covers.
type archiveProxy struct {
	// binary is the bcr that restores from url.
	url, binary string
	server      *httptest.Server
	forward     *httputil.ReverseProxy

	mutex  sync.Mutex
	active map[Kind]Step
	// objects has an entry for each path that a fault has damaged or spared.
	objects map[string]objectDamage
	ranges  []ArchivedRange
}

// ProxyArchive returns the URL at which the faults affect the archive at archiveURL. That is archiveURL unless it names an endpoint.
func (i *Injector) ProxyArchive(archiveURL, binary string) string {
	location, err := url.Parse(archiveURL)
	if err != nil {
		return archiveURL // The registry refuses it.
	}
	options := location.Query()
	endpoint, err := url.Parse(options.Get("endpoint"))
	if err != nil || endpoint.Host == "" {
		return archiveURL
	}
	i.archive = &archiveProxy{binary: binary, active: map[Kind]Step{}, objects: map[string]objectDamage{}, forward: httputil.NewSingleHostReverseProxy(endpoint)}
	i.archive.forward.Transport, i.archive.forward.ErrorLog = &http.Transport{MaxIdleConnsPerHost: 256}, log.New(io.Discard, "", 0)
	i.archive.server = httptest.NewServer(i.archive)
	options.Set("endpoint", i.archive.server.URL)
	location.RawQuery = options.Encode()
	i.archive.url = location.String()
	return i.archive.url
}

func (p *archiveProxy) close() {
	p.server.CloseClientConnections()
	p.server.Close()
}

// ListArchivedRanges returns nothing unless the archive has a proxy.
func (i *Injector) ListArchivedRanges() []ArchivedRange {
	if i.archive == nil {
		return nil
	}
	i.archive.mutex.Lock()
	defer i.archive.mutex.Unlock()
	return slices.Clone(i.archive.ranges)
}

func (f *fault) holdOnArchive(ctx context.Context) error {
	proxy := f.injector.archive
	proxy.mutex.Lock()
	proxy.active[f.step.Kind] = f.step
	proxy.mutex.Unlock()
	f.holdFault(ctx)
	proxy.mutex.Lock()
	defer proxy.mutex.Unlock()
	delete(proxy.active, f.step.Kind)
	if f.step.Kind == ArchiveDamagedObjects {
		maps.DeleteFunc(proxy.objects, func(_ string, damage objectDamage) bool { return damage.cause == ArchiveDamagedObjects })
	}
	return nil
}

func (p *archiveProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	content, err := io.ReadAll(request.Body) // The server notices a closed connection only after the body.
	if err != nil {
		return
	}
	request.Body = io.NopCloser(bytes.NewReader(content))
	p.mutex.Lock()
	active := maps.Clone(p.active)
	p.mutex.Unlock()
	isActive := func(kind Kind) bool { return active[kind].Kind == kind }
	isWrite, response := request.Method == http.MethodPut, httptest.NewRecorder()
	switch {
	case isActive(ArchiveDown):
		panic(http.ErrAbortHandler)
	case isActive(ArchiveSilent):
		<-request.Context().Done()
		return
	case isActive(ArchiveFull) && isWrite:
		http.Error(writer, "<Error><Code>QuotaExceeded</Code></Error>", http.StatusInsufficientStorage)
		return
	case isActive(ArchiveSlow): // A write that its sender has given up still arrives, after later ones.
		_ = wait.Sleep(context.WithoutCancel(request.Context()), rand.N(convertMilliseconds(cmp.Or(active[ArchiveSlow].RoundTripMs, defaultArchiveDelayMs))))
	}
	forwardCtx, cancel := context.WithTimeout(context.WithoutCancel(request.Context()), recoveryTimeout)
	defer cancel()
	p.forward.ServeHTTP(response, request.WithContext(forwardCtx))
	var damage objectDamage
	if response.Code < http.StatusMultipleChoices && !request.URL.Query().Has("list-type") {
		damage = p.recordAccess(request.URL.Path, isWrite)
	}
	switch {
	case isWrite && isActive(ArchiveLostResponses) && rand.N(10) == 0:
		if rand.N(2) == 0 {
			<-request.Context().Done()
		}
		panic(http.ErrAbortHandler)
	case damage.isMissing:
		http.Error(writer, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		return
	case damage.cause != "" && response.Body.Len() > 0:
		response.Body.Bytes()[response.Body.Len()/2] ^= 1
	}
	maps.Copy(writer.Header(), response.Header())
	writer.WriteHeader(response.Code)
	_, _ = response.Body.WriteTo(writer) // The client may have gone.
}

// recordAccess takes a successful request, and returns the damage of its response. A fault that has ended since the
// request's arrival damages nothing, because nothing would undo that.
func (p *archiveProxy) recordAccess(objectPath string, isWrite bool) objectDamage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	cause := ArchiveDamagedObjects
	if isWrite {
		cause = ArchiveDamagedWrites
		p.recordRange(objectPath)
	}
	switch _, isKnown := p.objects[objectPath]; {
	case isKnown && isWrite:
		p.objects[objectPath] = objectDamage{}
	case !isKnown && p.active[cause].Kind == cause && (!isWrite || strings.Contains(objectPath, "/packs/")):
		p.objects[objectPath] = []objectDamage{{}, {}, {cause, false}, {cause, true}}[rand.N(4)]
	}
	if isWrite {
		return objectDamage{}
	}
	return p.objects[objectPath]
}

func (p *archiveProxy) recordRange(objectPath string) {
	var term uint64
	stored := ArchivedRange{Time: time.Now()}
	if strings.Contains(objectPath, "/epochs/1/log/") {
		_, _ = fmt.Sscanf(path.Base(objectPath), "%d.%d_%d.%d_", &term, &stored.AfterIndex, &term, &stored.LastIndex)
	} else if strings.Contains(objectPath, "/epochs/1/checkpoints/") {
		_, _ = fmt.Sscanf(path.Base(objectPath), "%d.%d_", &term, &stored.LastIndex)
	}
	if stored.LastIndex != 0 {
		p.ranges = append(p.ranges, stored)
	}
}
