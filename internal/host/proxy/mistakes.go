package proxy

import (
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

// The meter's counts can have a build rolled back, and any stranger can send requests. So an exchange that went wrong is counted
// only if the client cannot have been the cause.

const (
	// A client that keeps a program waiting this long for a request's body may run into the program's own timeout.
	slowClient = 500 * time.Millisecond
	// Common servers refuse a request whose line and headers are longer than this.
	usualHeadBytes = 8 << 10
)

// isMalformed reports whether a request that got no answer could not have been passed to any program.
func (e *exchange) isMalformed(r *http.Request) bool {
	head := &http.Request{Method: r.Method, URL: r.URL, Host: r.Host}
	return e.body.broken.Load() || e.rejected || r.Host != "" && head.Write(io.Discard) != nil
}

// mayBeClientsFault reports whether the client may be why an exchange failed.
func (e *exchange) mayBeClientsFault(r *http.Request) bool {
	if e.malformed || e.waitedForClient >= slowClient || e.backend.Meter.isUnusual(r) {
		return true
	}
	if e.answer != nil {
		return e.answer.StatusCode == http.StatusNotImplemented && r.Method != http.MethodGet
	}
	// There was no answer. Even a sound program may hang up on an unusual request, so that counts as the client's doing.
	stoppedReading := e.body.touched.Load() && !e.body.ended.Load()
	return stoppedReading || headBytes(r) > usualHeadBytes || r.Method == http.MethodConnect || r.Header["Upgrade"] != nil ||
		e.versions.isForeign(r, e.backend)
}

func headBytes(r *http.Request) int {
	n := len(r.Method) + len(r.RequestURI) + len(r.Host)
	for name, values := range r.Header {
		for _, value := range values {
			n += len(name) + len(value) + len(": \r\n")
		}
	}
	return n
}

// versions records in which versions of HTTP the programs behind a front have ever answered.
type versions struct{ http1, http2 atomic.Bool }

func (v *versions) note(r *http.Request) {
	spoken := &v.http1
	if r.ProtoMajor == 2 {
		spoken = &v.http2
	}
	if !spoken.Load() { // A store for every request would make the cores contend.
		spoken.Store(true)
	}
}

// isForeign reports whether the service is known to speak only the version that the request is not in.
func (v *versions) isForeign(r *http.Request, b *Backend) bool {
	http1, http2 := v.http1.Load() || b.run.GetHealth().GetHttpPath() != "", v.http2.Load()
	return http1 != http2 && http2 != (r.ProtoMajor == 2)
}
