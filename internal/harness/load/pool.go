package load

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wuyan-lending/bcr/internal/upload"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// maxCopiedProofSize is the largest proven_members field that is marshaled with the rest of its request.
	maxCopiedProofSize = 32 << 10
	maxIdleCount       = 1024
	// maxIdleTime is below the replicas' idle timeout.
	maxIdleTime = 30 * time.Second
)

var provenMembersNumber = new(bcrv1.SubmitClaimRequest).ProtoReflect().Descriptor().Fields().ByName("proven_members").Number()

type provenMembersKey struct{}

// uploadClaim is SubmitClaim without a copy of a large proven_members field, which connectionPool appends on the
// wire. During an outage thousands of submissions are in flight, and their copies would take gigabytes.
func (r *replica) uploadClaim(ctx context.Context, request *bcrv1.SubmitClaimRequest) (*bcrv1.SubmitClaimResponse, error) {
	if len(request.GetProvenMembers()) > maxCopiedProofSize {
		ctx = context.WithValue(ctx, provenMembersKey{}, request.GetProvenMembers())
		request = &bcrv1.SubmitClaimRequest{Claim: request.GetClaim(), Signature: request.GetSignature()}
	}
	return r.SubmitClaim(ctx, request)
}

// connectionPool is an HTTP/1.1 client for the unary calls to one replica. Unlike http.Transport it writes and reads
// on the caller's goroutine, which matters because the load shares its cores with the watchers, and it never
// resends a request by itself. See journal/load-generator.md.
type connectionPool struct {
	// dialer supplies only its dial functions.
	dialer *http.Transport

	mutex sync.Mutex
	idle  []*connection // The most recently used is last.
}

type connection struct {
	net.Conn
	reader    *bufio.Reader
	buffer    bytes.Buffer
	idleSince time.Time
}

// Do implements connect.HTTPClient.
func (p *connectionPool) Do(request *http.Request) (*http.Response, error) {
	defer request.Body.Close()
	acquired, err := p.acquire(request)
	if err != nil {
		return nil, err
	}
	stopWatching := context.AfterFunc(request.Context(), func() { acquired.Close() })
	response, err := acquired.exchange(request)
	if stopWatching() && err == nil && !response.Close {
		p.release(acquired)
		return response, nil
	}
	acquired.Close()
	if err != nil && request.Context().Err() == nil {
		p.closeIdle() // The replica has probably exited, and each idle connection would fail a request.
	}
	return response, err
}

func (p *connectionPool) acquire(request *http.Request) (*connection, error) {
	p.mutex.Lock()
	if last := len(p.idle) - 1; last >= 0 && time.Since(p.idle[last].idleSince) < maxIdleTime {
		defer p.mutex.Unlock()
		reused := p.idle[last]
		p.idle = p.idle[:last]
		return reused, nil
	}
	p.closeIdleLocked()
	p.mutex.Unlock()
	dial := p.dialer.DialContext
	if request.URL.Scheme == "https" {
		dial = p.dialer.DialTLSContext
	}
	dialed, err := dial(request.Context(), "tcp", request.URL.Host)
	if err != nil {
		return nil, err
	}
	return &connection{Conn: dialed, reader: bufio.NewReader(dialed)}, nil
}

func (p *connectionPool) release(released *connection) {
	released.idleSince = time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == maxIdleCount {
		released.Close()
		return
	}
	p.idle = append(p.idle, released)
}

func (p *connectionPool) closeIdle() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closeIdleLocked()
}

func (p *connectionPool) closeIdleLocked() {
	for _, idle := range p.idle {
		idle.Close()
	}
	p.idle = p.idle[:0]
}

// exchange sends request and returns the response with its body in memory.
func (c *connection) exchange(request *http.Request) (*http.Response, error) {
	var fieldPrefix []byte
	proven, isUpload := request.Context().Value(provenMembersKey{}).([]byte)
	if isUpload {
		fieldPrefix = protowire.AppendVarint(protowire.AppendTag(nil, provenMembersNumber, protowire.BytesType), uint64(len(proven)))
	}
	c.buffer.Reset()
	fmt.Fprintf(&c.buffer, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n",
		request.URL.Path, request.URL.Host, int(request.ContentLength)+len(fieldPrefix)+len(proven))
	_ = request.Header.Write(&c.buffer) // A bytes.Buffer does not fail.
	if len(proven) <= upload.LargeBytes {
		c.buffer.WriteString("\r\n")
	} else {
		c.buffer.WriteString("Expect: 100-continue\r\n\r\n")
		if _, err := c.buffer.WriteTo(c.Conn); err != nil {
			return nil, err
		}
		if response, err := c.readResponse(request, isUpload); err != nil || response.StatusCode != http.StatusContinue {
			return response, err
		}
		upload.ExtendTimeout(request.Context(), int64(len(proven)))
	}
	if _, err := c.buffer.ReadFrom(request.Body); err != nil {
		return nil, err
	}
	c.buffer.Write(fieldPrefix)
	if _, err := c.buffer.WriteTo(c.Conn); err != nil {
		return nil, err
	}
	if isUpload {
		// A replica may refuse an upload without reading it. A failed write shows as a failed read.
		go func() { _, _ = c.Write(proven) }()
	}
	return c.readResponse(request, isUpload)
}

func (c *connection) readResponse(request *http.Request, isUpload bool) (*http.Response, error) {
	response, err := http.ReadResponse(c.reader, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	response.Close = response.Close || (isUpload && response.StatusCode != http.StatusOK)
	return response, nil
}
