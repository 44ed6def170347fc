package admission

import (
	"cmp"
	"context"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/internal/base/credential"
)

// shedDuration is how long a refusal within a guaranteed share counts for IsShedding. It exceeds a refuter's backoff.
const shedDuration = 500 * time.Millisecond

// Config configures a Gate. Every field is optional.
type Config struct {
	// UploadMemoryBytes replaces the capacity of the class of claims, and scales its slots.
	UploadMemoryBytes int
	// IsDesignated reports whether an account with a credential for Audience has reserved capacity.
	IsDesignated func(common.Address) bool
	Audience     common.Hash
	// SeparatesHosts gives a designated account a share on each host, for an Audience that includes untrusted servers,
	// which can replay its token.
	SeparatesHosts bool
	// IsBusy reports that claims need the processors, so that bulk reads get fewer. It must not block.
	IsBusy func() bool
	// ServesGateways enables AdmitGatewayCall.
	ServesGateways bool
	// CheckRequest can refuse a request before its body is read, and while it is queued. It must not block.
	CheckRequest func(*http.Request) error
	// SplitBody divides a body into the message that the handler decodes, and a payload for GetPayload.
	SplitBody func(request *http.Request, body []byte) (message, payload []byte, err error)
	// Middleware surrounds both the admission and the handler of each procedure.
	Middleware func(http.Handler) http.Handler
	// CountRefusal is called for each request that does not reach its handler.
	CountRefusal func(className, procedure string, refusal error)
	Metrics      prometheus.Registerer
}

// Gate admits the requests of a daemon. Wrap every handler before any is served.
type Gate struct {
	config  Config
	classes map[*limits]*class
	// Only designated accounts take reservedWorkers, and they take no others.
	workers, reservedWorkers [workerGroupCount]*scheduler
	feedBytes                pacer
	credentials              *lru.TwoQueueCache[string, credential.Credential]
}

// class is the state of one row of the table.
type class struct {
	*limits
	memory resource
	// slots is nil unless the class has a maxConcurrency.
	slots *scheduler
}

// NewGate returns a Gate without handlers.
func NewGate(config Config) *Gate {
	credentials, _ := lru.New2Q[string, credential.Credential](maxCacheEntries) // Only a size below 1 fails.
	gate := &Gate{
		config: config, classes: map[*limits]*class{}, workers: newWorkers(), reservedWorkers: newWorkers(), credentials: credentials,
		feedBytes: newPacer(feedBytesPerProcessor*runtime.GOMAXPROCS(0), maxTransitBytes),
	}
	if config.ServesGateways {
		gate.openClass(gatewayBatches)
	}
	return gate
}

// WrapService takes the results of a generated NewServiceHandler, and returns the arguments of http.ServeMux.Handle.
func (g *Gate) WrapService(path string, next http.Handler) (string, http.Handler) {
	service, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.Trim(path, "/")))
	mux, methods := http.NewServeMux(), service.(protoreflect.ServiceDescriptor).Methods()
	for i := range methods.Len() {
		procedure := path + string(methods.Get(i).Name())
		mux.Handle(procedure, g.WrapProcedure(procedure, methods.Get(i).IsStreamingServer(), next))
	}
	return path, mux
}

var errorWriter = connect.NewErrorWriter()

// WrapProcedure passes the admitted requests of one procedure to next, and refuses the others in their protocol.
func (g *Gate) WrapProcedure(procedure string, isStream bool, next http.Handler) http.Handler {
	target := g.openClass(findLimits(procedure, isStream))
	var handler http.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		refusal := (&exchange{ResponseWriter: writer, gate: g, class: target}).serveRequest(request, isStream, next)
		if refusal == nil {
			return
		}
		if g.config.CountRefusal != nil {
			g.config.CountRefusal(target.name, procedure, refusal)
		}
		// On HTTP/1.1, net/http reads a small unread body before it responds, without a timeout.
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(stallTimeout))
		_ = errorWriter.Write(writer, request, connecterror.Encode(refusal)) // It fails if the client has gone.
	})
	if g.config.Middleware != nil {
		handler = g.config.Middleware(handler)
	}
	return gatedHandler{handler}
}

func findLimits(procedure string, isStream bool) *limits {
	for _, row := range table {
		if slices.Contains(row.procedures, procedure) {
			return row
		}
	}
	if isStream {
		return defaultStream
	}
	return defaultUnary
}

func (g *Gate) openClass(row *limits) *class {
	if g.classes[row] != nil {
		return g.classes[row]
	}
	opened := &class{limits: row, memory: newResource(row.capacityBytes)}
	if row.maxConcurrency > 0 {
		opened.slots = newScheduler(row.maxConcurrency)
	}
	if row == claims {
		// The slots and one host's queue fill before the memory does, which would refuse a claim whatever its age.
		capacityBytes := cmp.Or(g.config.UploadMemoryBytes, row.capacityBytes)
		slotCount := capacityBytes / (row.capacityBytes / row.maxConcurrency)
		opened.memory, opened.slots = newResource(capacityBytes), newScheduler(slotCount)
		opened.slots.maxQueueLength = max(1, slotCount/4)
	}
	promauto.With(g.config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bcr_admitted_bytes", Help: "Memory charged to the requests in progress.", ConstLabels: prometheus.Labels{"class": row.name},
	}, func() float64 {
		publicBytes, _ := opened.memory.public.getUsage()
		reservedBytes, _ := opened.memory.reserved.getUsage()
		return float64(publicBytes + reservedBytes)
	})
	g.classes[row] = opened
	return opened
}

func (g *Gate) checkRequest(request *http.Request) error {
	if g.config.CheckRequest == nil {
		return nil
	}
	return g.config.CheckRequest(request)
}

// IsShedding reports whether a unary procedure recently refused a principal within its guaranteed share. A principal that floods
// the daemon is outside its share.
func (g *Gate) IsShedding(procedure string) bool {
	return g.classes[findLimits(procedure, false)].memory.isShedding()
}

// ProbeWorkers waits for a worker of a unary procedure as a new host would, and fails if ctx ends first.
func (g *Gate) ProbeWorkers(ctx context.Context, procedure string) error {
	_, err := runTask(ctx, g.workers[findLimits(procedure, false).workers], principal{}, "", func() (any, error) { return nil, nil })
	return err
}
