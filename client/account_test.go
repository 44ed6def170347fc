package client_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func TestResendEndsWithAnUnknownOutcomeAfterARestore(t *testing.T) {
	key, err := crypto.GenerateKey()
	require.NoError(t, err)
	replica := &fakeReplica{script: []error{newError(apierror.OutcomeUnknown), newError(apierror.WrongEpoch), nil}}
	registry := newClient(t, client.Config{ReplicaURLs: []string{startReplica(t, replica)}, AttemptTimeout: time.Minute, RetryTimeout: time.Nanosecond})
	_, err = client.NewAccount(registry, key).Transfer(t.Context(), common.Address{1}, 5)
	require.Equal(t, apierror.OutcomeUnknown, apierror.ReasonOf(err))
	require.ErrorContains(t, err, "restored")
}

func TestTransferBehindAProxyWithoutARouteIsResentUntilItsContextEnds(t *testing.T) {
	const cancelingAttempt = 4
	key, err := crypto.GenerateKey()
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, handler := bcrv1connect.NewRegistryServiceHandler(&fakeReplica{})
	var attemptCount atomic.Int32
	url := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/SubmitTransfer") {
			handler.ServeHTTP(writer, request)
			return
		}
		status := http.StatusNotFound
		switch attemptCount.Add(1) {
		case 1:
			status = http.StatusBadGateway
		case cancelingAttempt:
			cancel()
		}
		http.Error(writer, "refused", status)
	}))
	registry := newClient(t, client.Config{ReplicaURLs: []string{url}, AttemptTimeout: time.Minute, RetryTimeout: time.Nanosecond})
	_, err = client.NewAccount(registry, key).Transfer(ctx, common.Address{1}, 5)
	require.Equal(t, apierror.OutcomeUnknown, apierror.ReasonOf(err))
	require.EqualValues(t, cancelingAttempt, attemptCount.Load())
}
