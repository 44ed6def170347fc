package api

import (
	"bytes"
	"context"
	"io"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// Register adds both services to mux. The listener must be open, because the replica counts as accepting
// refutations from now on.
func (s *Server) Register(mux *http.ServeMux) {
	options := connect.WithHandlerOptions(
		httpserver.WithDefaults(maxClaimRequestBytes),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(s.metrics.observeUnary), connect.UnaryInterceptorFunc(s.scheduleCodec)),
		// Admission charges the bytes on the wire, so a request must not expand after it.
		connect.WithCompression("gzip", nil, nil),
	)
	_, registryHandler := bcrv1connect.NewRegistryServiceHandler(s, options)
	s.registerService(mux, bcrv1.File_bcr_v1_registry_proto.Services().Get(0), registryHandler, false)
	_, adminHandler := bcrv1connect.NewAdminServiceHandler(s, options)
	s.registerService(mux, bcrv1.File_bcr_v1_admin_proto.Services().Get(0), adminHandler, true)
	s.config.Classes.isServing.Store(true)
}

func (s *Server) registerService(mux *http.ServeMux, service protoreflect.ServiceDescriptor, next http.Handler, needsToken bool) {
	for i := range service.Methods().Len() {
		procedure := "/" + string(service.FullName()) + "/" + string(service.Methods().Get(i).Name())
		target := &route{procedure: procedure, class: s.config.Classes.getClass(procedure), needsToken: needsToken, next: next}
		mux.HandleFunc(procedure, func(writer http.ResponseWriter, request *http.Request) {
			if refusal := s.serveRoute(target, writer, request); refusal != nil {
				s.metrics.countRequest(procedure, refusal)
				httpserver.WriteRefusal(writer, request, refusal)
			}
		})
	}
}

// route is one procedure and its Connect handler.
type route struct {
	procedure  string
	class      *class
	needsToken bool
	next       http.Handler
}

// serveRoute admits the request and serves it, or returns an error without having written anything.
func (s *Server) serveRoute(target *route, writer http.ResponseWriter, request *http.Request) error {
	s.handlers.RLock()
	defer s.handlers.RUnlock()
	if s.isDraining() {
		return errDraining
	}
	if target.needsToken {
		if err := s.checkOperatorToken(request.Header); err != nil {
			return err
		}
	}
	exchange, err := s.admitRequest(target.class, writer, request)
	if err != nil {
		return err
	}
	defer exchange.Close()

	ctx, body := exchange.NewContext(request.Context(), target.class.workers), exchange.Body
	if target.procedure == bcrv1connect.RegistryServiceSubmitClaimProcedure {
		if ctx, body, err = detachProvenMembers(ctx, request.Header.Get("Content-Type"), body); err != nil {
			return err
		}
	}
	if request.Method == http.MethodGet {
		writer.Header().Set("Cache-Control", "no-store") // A cached read would not be linearizable.
	}
	if len(body) > maxUnscheduledDecodeBytes {
		exchange.AcquireWorker(s.config.Classes.bulkReads.workers)
	}
	admitted := request.WithContext(ctx)
	admitted.Body = io.NopCloser(bytes.NewReader(body))
	target.next.ServeHTTP(exchange, admitted)
	return nil
}

func (s *Server) admitRequest(target *class, writer http.ResponseWriter, request *http.Request) (*admission.Exchange, error) {
	if target != s.config.Classes.claims {
		return target.gate.Admit(writer, request)
	}
	// An upload, its queue, the worker queue or a state read on a slow disk could delay the refusal by seconds.
	if refusal := s.config.Replica.GetStatus().Refusal; refusal != nil {
		return nil, refusal
	}
	if request.Header.Get("Expect") != "" {
		ctx, stop := s.config.Replica.CancelOnRefusal(request.Context())
		defer stop()
		ctx, cancel := context.WithCancelCause(ctx)
		go func() {
			select {
			case <-s.draining:
			case <-ctx.Done():
			}
			cancel(errDraining)
		}()
		request = request.WithContext(ctx)
	}
	return target.gate.Admit(writer, request)
}

// scheduleCodec keeps the decoding of large requests and the encoding of large responses on the bulk workers.
// Connect calls a unary interceptor after it has decoded the request, and before it encodes the response.
func (s *Server) scheduleCodec(next connect.UnaryFunc) connect.UnaryFunc {
	bulkReads := s.config.Classes.bulkReads
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		exchange := admission.GetExchange(ctx)
		exchange.ReleaseWorker()
		response, err := next(ctx, request)
		if err == nil && s.config.Classes.getClass(request.Spec().Procedure) == bulkReads {
			if err := exchange.WaitToRespond(ctx, proto.Size(response.Any().(proto.Message))); err != nil {
				return nil, err
			}
			exchange.AcquireWorker(bulkReads.workers)
		}
		return response, err
	}
}
