package hostile

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	// floodConnectionCount is a host's guaranteed share of a replica's connections.
	floodConnectionCount = 64
	// floodInterval is the mean time from a response to the next request of its connection, which thus never counts as stalled.
	floodInterval = 500 * time.Millisecond
	// maxFloodSockets exceeds a replica's connections, and is below the usual limit of file descriptors.
	maxFloodSockets = 19_000
	firstFloodHost  = 256
)

// flood sends refutations that cannot succeed to one replica.
type flood struct {
	address string
	sockets chan struct{}
	// requests has a copy of a refutation that has won, and one with its proof against an open claim.
	requests [2]atomic.Pointer[[]byte]
}

// FloodRefutations has hostCount hosts each use their share of a replica's connections for refutations, until ctx ends. Half of
// them repeat one that has won, and the others send a wrong proof. They start once a claim has been refuted.
func FloodRefutations(ctx context.Context, replicaURL string, hostCount int) {
	running := &flood{address: strings.TrimPrefix(replicaURL, "http://"), sockets: make(chan struct{}, maxFloodSockets)}
	registry := bcrv1connect.NewRegistryServiceClient(http.DefaultClient, replicaURL)
	var senders sync.WaitGroup
	defer senders.Wait()
	for isStarted := false; hostCount > 0 && wait.Sleep(ctx, floodInterval) == nil; {
		if running.updateRequests(ctx, registry) && !isStarted {
			isStarted = true
			for index := range hostCount {
				senders.Go(func() {
					RepeatConcurrently(ctx, floodConnectionCount, floodInterval, func() { running.useConnection(ctx, index) })
				})
			}
		}
	}
}

func (f *flood) updateRequests(ctx context.Context, registry bcrv1connect.RegistryServiceClient) (isUpdated bool) {
	var targets [len(f.requests)]*bcrv1.SealedClaim
	for i, status := range []bcrv1.ClaimStatus{bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED, bcrv1.ClaimStatus_CLAIM_STATUS_OPEN} {
		page, err := registry.ListClaims(ctx, &bcrv1.ListClaimsRequest{Status: status, PageSize: 1, NewestFirst: true})
		if err != nil || len(page.GetClaims()) == 0 {
			return false
		}
		targets[i] = page.GetClaims()[0]
	}
	for i, target := range targets {
		request := &bcrv1.RefuteRequest{ClaimId: target.GetClaimId(), Payee: hexfield.FormatAddress(common.Address{1}), Proof: targets[0].GetSettlement().GetOmission()}
		body, _ := proto.Marshal(request) // It has only fields that were decoded.
		f.requests[i].Store(new(fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: replica\r\nContent-Type: application/proto\r\nContent-Length: %d\r\n\r\n%s",
			bcrv1connect.RegistryServiceRefuteProcedure, len(body), body)))
	}
	return true
}

// useConnection sends requests on a new connection until it fails.
func (f *flood) useConnection(ctx context.Context, hostIndex int) {
	f.sockets <- struct{}{}
	defer func() { <-f.sockets }()
	connection, err := Host(firstFloodHost+hostIndex).dialContext(ctx, "tcp", f.address)
	if err != nil {
		return
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	_ = connection.(*net.TCPConn).SetLinger(0) // Sockets in TIME_WAIT would exhaust the machine's ports.
	for responses := bufio.NewReaderSize(connection, 512); ; {
		if _, err := connection.Write(*f.requests[hostIndex%len(f.requests)].Load()); err != nil {
			return
		}
		response, err := http.ReadResponse(responses, nil)
		if err != nil {
			return
		}
		_, _ = io.Copy(io.Discard, response.Body) // The next request fails too.
		if response.Body.Close(); response.Close || wait.SleepWithJitter(ctx, floodInterval) != nil {
			return
		}
	}
}
