package shard

import (
	"context"
	"net/http"

	"connectrpc.com/connect"

	"github.com/wuyan-lending/bcr/internal/base/credential"
)

type tokenKey struct{}

// ForwardCredential is a middleware. The calls to other shards under a request's context then carry its credential, so that a
// designated account has its reserved capacity on all of them.
func ForwardCredential(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if token := request.Header.Get(credential.Header); token != "" {
			request = request.WithContext(context.WithValue(request.Context(), tokenKey{}, token))
		}
		next.ServeHTTP(writer, request)
	})
}

type credentialClient struct{ next connect.HTTPClient }

func (c credentialClient) Do(request *http.Request) (*http.Response, error) {
	if token, isSet := request.Context().Value(tokenKey{}).(string); isSet {
		request.Header.Set(credential.Header, token)
	}
	return c.next.Do(request)
}
