package proxy

import (
	"errors"
	"io"
	"net/http"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A client that sends "Expect: 100-continue" holds its body back until it is asked for it. The front's server asks at the first read
// of the body, so that read must wait until the program has asked.

// maxContinueWait is for programs that ignore the header. It is as long as curl would wait for them.
const maxContinueWait = time.Second

var errBodyRefused = errors.New("the program has answered without the request's body")

// A heldBody is the body of such a request. Request.Write flushes the head before it reads a body of an unknown type.
type heldBody struct {
	io.ReadCloser
	wanted  chan bool // takes the program's first word on the body
	decided bool
	refused bool
}

// holdBody returns the request to send in place of r, and a function that takes each status that the program answers, or zero if it does not.
func holdBody(r *http.Request) (_ *http.Request, answered func(status int)) {
	if r.Body == nil || !r.ProtoAtLeast(1, 1) || !httpguts.HeaderValuesContainsToken(r.Header["Expect"], "100-continue") {
		return r, func(int) {}
	}
	body := &heldBody{ReadCloser: r.Body, wanted: make(chan bool, 1)}
	r = r.WithContext(r.Context())
	r.Body = body
	return r, func(status int) {
		if informational := status > http.StatusContinue && status < http.StatusOK; !informational && len(body.wanted) == 0 {
			wait.SendLatest(body.wanted, status != 0 && status < http.StatusMultipleChoices)
		}
	}
}

func (b *heldBody) Read(p []byte) (int, error) {
	if !b.decided {
		b.decided = true
		select {
		case wanted := <-b.wanted:
			b.refused = !wanted
		case <-time.After(maxContinueWait):
		}
	}
	if b.refused {
		return 0, errBodyRefused
	}
	return b.ReadCloser.Read(p)
}
