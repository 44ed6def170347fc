package httpserver

import (
	"log/slog"
	"runtime/debug"

	"github.com/wuyan-lending/bcr/apierror"
)

// RecoverPanic calls handle, which works on one call of a client, and turns a panic into that call's Internal error. net/http
// recovers only on the goroutine of a request, so a panic on any other would end the process.
func RecoverPanic(handle func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			slog.Error("panic in a call", "value", value, "stack", string(debug.Stack()))
			err = apierror.New(apierror.Internal, "the server failed on this call; its log has the cause")
		}
	}()
	return handle()
}
