package httpserver

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/wuyan-lending/bcr/internal/rpc/admission"
)

// serviceDirectory answers gRPC health checks and reflection for the services of mux.
type serviceDirectory struct {
	mux        *http.ServeMux
	checkReady func() error
}

func (d serviceDirectory) registerHandlers(gate *admission.Gate) {
	addHandler := func(path string, handler http.Handler) {
		d.mux.Handle(path, gate.WrapProcedure(admission.IntrospectionProcedure, true, handler))
	}
	options := connect.WithHandlerOptions(connect.WithReadMaxBytes(admission.MaxMessageBytes), connect.WithCompression("gzip", nil, nil))
	reflector := grpcreflect.NewReflector(d)
	healthPath, healthHandler := grpchealth.NewHandler(d, WithDefaults())
	d.mux.Handle(healthPath, gate.WrapProcedure(admission.HealthProcedure, false, healthHandler))
	addHandler(grpcreflect.NewHandlerV1(reflector, options))
	addHandler(grpcreflect.NewHandlerV1Alpha(reflector, options))
}

// Names implements grpcreflect.Namer.
func (d serviceDirectory) Names() []string {
	names := []string{grpchealth.HealthV1ServiceName}
	protoregistry.GlobalFiles.RangeFilesByPackage("bcr.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			name := string(file.Services().Get(i).FullName())
			if _, pattern := d.mux.Handler(&http.Request{Method: http.MethodPost, URL: &url.URL{Path: "/" + name + "/"}}); pattern == "/"+name+"/" {
				names = append(names, name)
			}
		}
		return true
	})
	return names
}

// Check implements grpchealth.Checker. Every service, and the empty name, has the status of /readyz.
func (d serviceDirectory) Check(_ context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if request.Service != "" && !slices.Contains(d.Names(), request.Service) {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("service %.80q is not served here", request.Service))
	}
	if d.checkReady() != nil {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}
