package proxy

import (
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
)

// This file is a short cut for the commonest exchange: a GET, and an answer of known length. httputil.ReverseProxy copies
// each request and traces it, which costs as much as parsing it. Whatever is not that simple is left to ReverseProxy.

// hopHeaders concern one connection, and must not be passed on as they are. So do Connection and Keep-Alive.
var hopHeaders = []string{"Proxy-Connection", "Proxy-Authenticate", "Proxy-Authorization", "Te", "Trailer", "Upgrade"}

// hasPlainHeader reports whether a header says no more about its connection than whether to keep it open.
func hasPlainHeader(header http.Header) bool {
	namesHeaders := func(value string) bool {
		return !strings.EqualFold(value, "keep-alive") && !strings.EqualFold(value, "close")
	}
	return !slices.ContainsFunc(header["Connection"], namesHeaders) &&
		!slices.ContainsFunc(hopHeaders, func(name string) bool { return header[name] != nil })
}

func dropKeepAlive(header http.Header) {
	delete(header, "Connection")
	delete(header, "Keep-Alive")
}

func isPlainGet(r *http.Request) bool {
	return r.ProtoMajor == 1 && r.Method == http.MethodGet && r.ContentLength == 0 && r.Host != "" && hasPlainHeader(r.Header)
}

// noUserAgent keeps Request.Write from adding Go's own.
var noUserAgent = []string{""}

func (e *exchange) passGet(r *http.Request) error {
	out := *r
	out.Body, out.Close = nil, false
	dropKeepAlive(out.Header)
	if out.Header["User-Agent"] == nil {
		out.Header["User-Agent"] = noUserAgent
	}
	response, err := e.RoundTrip(&out)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.ContentLength < 0 || !hasPlainHeader(response.Header) {
		return e.passThrough(received{response}, r)
	}
	e.answered(response)

	dropKeepAlive(response.Header)
	maps.Copy(e.client.Header(), response.Header)
	e.client.WriteHeader(response.StatusCode)
	buffer := copyBuffers{}.Get()
	defer copyBuffers{}.Put(buffer)
	// The struct hides the client's ReadFrom, which would send the header in a packet of its own.
	if _, err := io.CopyBuffer(struct{ io.Writer }{e.client}, flushingBody{response.Body.(*call)}, buffer); err != nil {
		panic(http.ErrAbortHandler) // The client must not take the response for whole.
	}
	return nil
}

// A flushingBody sends the client what there is of an answer, before it waits for more.
type flushingBody struct{ *call }

func (b flushingBody) Read(p []byte) (int, error) {
	if b.conn.in.Buffered() == 0 && b.source != http.NoBody {
		_ = http.NewResponseController(b.client).Flush()
	}
	return b.call.Read(p)
}

// received is a transport whose response has arrived already.
type received struct{ response *http.Response }

func (t received) RoundTrip(*http.Request) (*http.Response, error) { return t.response, nil }
