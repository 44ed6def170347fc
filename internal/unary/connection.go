package unary

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/base/upload"
)

// maxIdleBufferBytes bounds each buffer that an idle connection keeps.
const maxIdleBufferBytes = 64 << 10

// connection carries one call at a time, and belongs to that call's goroutine.
type connection struct {
	net.Conn
	client *Client
	reader *bufio.Reader
	// message and output hold the encoded request, without and with its HTTP header.
	message, output []byte
	// body is the body of the last response.
	body           bytes.Buffer
	idleSince      time.Time
	hasSentRequest bool
}

func (c *connection) markIdle() {
	c.idleSince = time.Now()
	if max(cap(c.output), c.body.Cap()) > maxIdleBufferBytes {
		c.message, c.output, c.body = nil, nil, bytes.Buffer{}
	}
}

func (c *connection) restartTimeout(timeout time.Duration) {
	_ = c.SetDeadline(time.Now().Add(timeout)) // It fails only on a closed connection, as the next read or write then does.
}

// exchange sends request and returns the response, whose body is in c.body.
func (c *connection) exchange(ctx context.Context, procedure string, timeout time.Duration, request proto.Message) (_ *http.Response, err error) {
	var suffix []byte
	if c.message, suffix, err = encodeRequest(c.message[:0], request); err != nil {
		return nil, err
	}
	byteCount := len(c.message) + len(suffix)
	c.output = fmt.Appendf(c.output[:0], "POST %s%s HTTP/1.1\r\nHost: %s\r\nContent-Type: application/proto\r\nContent-Length: %d\r\n",
		c.client.pathPrefix, procedure, c.client.host, byteCount)
	if byteCount < upload.LargeBytes {
		c.output = append(c.output, "\r\n"...)
	} else {
		if upload.PrefersHeartbeats(ctx) {
			c.output = append(c.output, "Prefer: "+upload.HeartbeatPreference+"\r\n"...)
		}
		c.output = append(c.output, "Expect: 100-continue\r\n\r\n"...)
		if refusal, err := c.requestAdmission(timeout); refusal != nil || err != nil {
			return refusal, err
		}
		timeout += upload.GetTransferTime(int64(byteCount))
		c.restartTimeout(timeout)
		c.output = c.output[:0]
	}
	c.output = append(c.output, c.message...)
	return c.roundTrip(suffix, false, timeout)
}

// requestAdmission sends the header in c.output, and returns the response unless it is "100 Continue".
func (c *connection) requestAdmission(timeout time.Duration) (*http.Response, error) {
	response, err := c.roundTrip(nil, true, timeout)
	if err != nil || response.StatusCode == http.StatusContinue {
		return nil, err
	}
	response.Close = true // The announced body is never sent.
	return response, nil
}

// roundTrip sends c.output and suffix, and reads the final response or, if expectsContinue, "100 Continue". It skips
// other 1xx responses, or the next call on the connection would read this call's answer. "102 Processing" restarts timeout.
func (c *connection) roundTrip(suffix []byte, expectsContinue bool, timeout time.Duration) (*http.Response, error) {
	c.hasSentRequest = true
	// A server may answer and close before it has read everything, so only the read decides.
	_, _ = (&net.Buffers{c.output, suffix}).WriteTo(c.Conn)
	response, err := http.ReadResponse(c.reader, nil)
	for err == nil && response.StatusCode < http.StatusOK && (!expectsContinue || response.StatusCode != http.StatusContinue) {
		if response.StatusCode == http.StatusProcessing {
			c.restartTimeout(timeout)
		}
		response, err = http.ReadResponse(c.reader, nil)
	}
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	c.body.Reset()
	_, err = c.body.ReadFrom(upload.WatchResponse(response.Body, func() { c.restartTimeout(timeout) }))
	return response, err
}
