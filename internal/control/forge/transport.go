package forge

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

const (
	callTimeout     = 20 * time.Second
	maxAnswerBytes  = 4 << 20
	maxMessageBytes = 200
	// limitedPause is the wait after an answer that limits the rate and does not say for how long. GitHub asks for a minute.
	limitedPause = time.Minute
	maxPause     = time.Hour
)

// A Result is how a call ended.
type Result int

// The results.
const (
	OK Result = iota
	// Refused means that the forge understood the call, and did not carry it out.
	Refused
	// Limited means that it asked for fewer calls.
	Limited
	// Failed means that it did not answer, or had an error of its own. The call may yet take effect.
	Failed
	Results
)

func (r Result) String() string { return [...]string{"ok", "refused", "limited", "failed"}[r] }

// A callError is a call that has not succeeded. Its message never has the token.
type callError struct {
	result  Result
	code    int // the HTTP status, or zero
	message string
}

func (e *callError) Error() string { return e.message }

// answered reports whether an error is an answer with the given HTTP status.
func answered(err error, code int) bool {
	e, ok := errors.AsType[*callError](err)
	return ok && e.code == code
}

// resultOf takes an error from a client library itself for a refusal.
func resultOf(err error) Result {
	if e, ok := errors.AsType[*callError](err); ok {
		return e.result
	} else if err != nil {
		return Refused
	}
	return OK
}

// A transport lies under each forge's own client, and does what is the same for all of them. It alone has the token. It charges
// every call to the budget, and turns every answer but a success into a *callError. That includes a redirect, so the token never
// follows one.
type transport struct {
	next   http.RoundTripper
	token  string
	budget *Budget
	calls  [Results]atomic.Uint64
}

func (t *transport) RoundTrip(request *http.Request) (*http.Response, error) {
	t.budget.spend()
	response, err := t.call(request)
	t.calls[resultOf(err)].Add(1)
	return response, err
}

func (t *transport) call(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithTimeout(request.Context(), callTimeout)
	defer cancel()
	request = request.Clone(ctx)
	request.Header.Set("Authorization", "Bearer "+t.token)
	response, err := t.next.RoundTrip(request)
	var body []byte
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	}
	if err != nil {
		return nil, &callError{result: Failed, message: "it does not answer: " + t.quote(err.Error())}
	}

	code, pause := response.StatusCode, pauseAskedFor(response, body)
	t.budget.pause(pause)
	if code/100 == 2 {
		response.Body = io.NopCloser(bytes.NewReader(body))
		return response, nil
	}
	failure := &callError{result: Refused, code: code, message: fmt.Sprintf("it answered %d %s", code, http.StatusText(code))}
	var answer struct{ Message json.RawMessage } // GitLab's is not always a string.
	if json.Unmarshal(body, &answer) == nil && answer.Message != nil {
		failure.message += ": " + t.quote(string(answer.Message))
	}
	switch {
	case code >= 500 || code == http.StatusRequestTimeout:
		failure.result = Failed
	case pause > 0 && (code == http.StatusTooManyRequests || code == http.StatusForbidden):
		failure.result = Limited
	}
	return nil, failure
}

// quote makes what a server has said fit for any viewer to read.
func (t *transport) quote(text string) string {
	return fleet.Line(strings.ReplaceAll(text, t.token, "***"), maxMessageBytes)
}

// pauseAskedFor returns how long an answer says that no more calls should be made. Even a success may use up the last call.
func pauseAskedFor(response *http.Response, body []byte) time.Duration {
	header := response.Header
	now, err := http.ParseTime(header.Get("Date")) // The forge's clock may differ from this one.
	if err != nil {
		now = clock.Wall()
	}
	bounded := func(pause time.Duration) time.Duration { return min(max(pause, time.Second), maxPause) }
	if seconds, err := strconv.ParseInt(header.Get("Retry-After"), 10, 32); err == nil {
		return bounded(time.Duration(seconds) * time.Second)
	} else if at, err := http.ParseTime(header.Get("Retry-After")); err == nil {
		return bounded(at.Sub(now))
	}
	for _, prefix := range []string{"X-RateLimit-", "RateLimit-"} { // GitHub's, and GitLab's
		if reset, err := strconv.ParseInt(header.Get(prefix+"Reset"), 10, 64); err == nil && header.Get(prefix+"Remaining") == "0" {
			return bounded(time.Unix(reset, 0).Sub(now))
		}
	}
	if code := response.StatusCode; code == http.StatusTooManyRequests || code == http.StatusForbidden && bytes.Contains(body, []byte("rate limit")) {
		return limitedPause
	}
	return 0
}
