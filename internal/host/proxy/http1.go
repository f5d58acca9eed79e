package proxy

import (
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// The front sends HTTP/1 requests by itself, because http.Transport does not act like a direct connection. That stops an upload
// once the answer is complete, loses an answer that comes just before a reset, and cannot pass on a half-close.

// maxResponseHeaderBytes is http.Transport's own limit.
const maxResponseHeaderBytes = 10 << 20

// A call is one HTTP/1 request on one connection to a program. It is also the body of the answer.
type call struct {
	*exchange
	conn         *pooledConn
	stopWatching func() bool // stops passing on the client's half-close, and reports whether there was none

	sent       chan struct{} // closed once the request has been written, or cannot be
	sentWhole  atomic.Bool
	noteStatus func(int) // see holdBody

	response *http.Response
	source   io.Reader // the answer's body
	ended    bool      // it has been read to its end
	closed   bool
}

// RoundTrip returns the program's final answer to an HTTP/1 request. It passes informational ones on to the client.
func (e *exchange) RoundTrip(r *http.Request) (*http.Response, error) {
	for name := range r.Trailer {
		if !httpguts.ValidHeaderFieldName(name) {
			e.rejected = true
			return nil, errors.New("a trailer has an invalid name")
		}
	}
	r.Close = !e.backend.keepsAlive()
	if conn := e.links.idle.take(); conn != nil {
		// The program may close the connection just as the request is sent.
		response, err := e.call(conn, r)
		if err != nil && e.body.broken.Load() {
			// A stranger could otherwise make other clients' requests connect anew, and so make the build seem slow.
			e.links.idle.add(r.Context())
		}
		if err == nil || !isRepeatable(r) || e.hungUp.Err() != nil {
			return response, err
		}
	}
	conn, err := e.links.idle.connect(r.Context())
	if err != nil {
		return nil, err
	}
	return e.call(conn, r)
}

func (e *exchange) call(conn *pooledConn, r *http.Request) (_ *http.Response, err error) {
	c := &call{exchange: e, conn: conn, sent: make(chan struct{})}
	c.stopWatching = context.AfterFunc(e.hungUp, func() {
		<-c.sent
		conn.halfClose()
	})
	r, c.noteStatus = holdBody(r)
	if r.Body == nil {
		c.send(r)
	} else {
		go c.send(r)
	}
	if c.response, err = c.receive(r); err != nil {
		c.noteStatus(0)
		c.Close()
		// How far the body gets decides whether the client may be to blame, and the sender may not have begun on it yet.
		wait.SleepUnless(context.Background(), slowClient, c.sent)
		return nil, err
	}
	c.source, c.response.Body = c.response.Body, c
	return c.response, nil
}

func (c *call) send(r *http.Request) {
	defer close(c.sent)
	err := writeRequest(c.conn.out, r)
	if err == nil {
		batchWrites()
		err = c.conn.out.Flush()
		batchWrites() // By then the answer has often come, which also saves a read that would find nothing.
	}
	c.sentWhole.Store(err == nil)
	switch {
	case c.body.broken.Load() && !c.begun.Load():
		c.conn.Close() // The front answers this itself.
	case err != nil:
		c.conn.halfClose() // The program sees that the request has broken off. If it has stopped reading, its answer may say why.
	}
}

func (c *call) receive(r *http.Request) (*http.Response, error) {
	c.conn.allowance.N = maxResponseHeaderBytes
	for {
		response, err := http.ReadResponse(c.conn.in, r)
		if err != nil {
			return nil, err
		}
		switch c.noteStatus(response.StatusCode); {
		case response.StatusCode >= http.StatusOK:
			c.conn.allowance.N = math.MaxInt64
			c.begun.Store(true)
			return response, nil
		case response.StatusCode < http.StatusContinue || response.StatusCode == http.StatusSwitchingProtocols:
			return nil, errors.New("the program answered " + response.Status)
		case response.StatusCode == http.StatusContinue && r.Body != nil:
			continue // The server says that itself, when the body is first read.
		}
		header := c.client.Header()
		maps.Copy(header, response.Header)
		c.client.WriteHeader(response.StatusCode)
		maps.DeleteFunc(header, func(name string, _ []string) bool { return response.Header[name] != nil })
	}
}

// batchWrites lets the other requests that are ready run first. Under load, their writes then follow each other closely,
// and the receiver is woken once for all of them. Waking another core costs more than parsing a request.
func batchWrites() { runtime.Gosched() }

func (c *call) Read(p []byte) (int, error) {
	n, err := c.source.Read(p)
	c.ended = err == io.EOF
	return n, err
}

// Close returns the connection to the pool, if both the request and the answer have passed whole.
func (c *call) Close() error {
	if c.closed {
		return nil
	}
	c.closed = true
	if c.ended && c.response.StatusCode < http.StatusMultipleChoices {
		c.finishUpload()
	}
	if c.stopWatching() && c.ended && c.sentWhole.Load() && !c.response.Close && c.backend.keepsAlive() && c.conn.in.Buffered() == 0 {
		c.links.idle.put(c.conn)
	} else {
		c.conn.Close()
	}
	return nil
}

// finishUpload waits for the rest of a request that the program has accepted already, for as long as that moves.
func (c *call) finishUpload() {
	if c.sentWhole.Load() {
		return
	}
	if !c.body.ended.Load() {
		_ = http.NewResponseController(c.client).Flush()
	}
	for {
		select {
		case <-c.sent:
			return
		case <-time.After(lingerLimit / 10):
			if c.body.isStalled() {
				return
			}
		}
	}
}
