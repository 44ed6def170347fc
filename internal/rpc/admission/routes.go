package admission

import "net/http"

// gatedHandler is a result of WrapProcedure.
type gatedHandler struct{ http.Handler }

// WrapRoutes returns a handler that serves no request of routes outside a Gate. A request that routes does not pass to a
// result of WrapProcedure or WrapService is admitted as a page. That includes the redirects and errors of an http.ServeMux.
func WrapRoutes(routes http.Handler) http.Handler {
	pages := NewGate(Config{}).WrapProcedure(pageProcedure, false, routes)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if handler, isGated := findHandler(routes, request).(gatedHandler); isGated {
			handler.ServeHTTP(writer, request)
		} else {
			pages.ServeHTTP(writer, request)
		}
	})
}

func findHandler(routes http.Handler, request *http.Request) http.Handler {
	mux, isMux := routes.(*http.ServeMux)
	if !isMux {
		return routes
	}
	handler, _ := mux.Handler(request)
	return findHandler(handler, request)
}
