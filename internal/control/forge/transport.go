package forge

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"slices"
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
	maxRedirects    = 3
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
	// movedTo is set for a redirect.
	movedTo *url.URL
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
// every call to the budget, and turns every answer but a success into a *callError. It follows a redirect, as for a repository
// that has been renamed, only within the forge, so that the token goes nowhere else.
type transport struct {
	next  http.RoundTripper
	token string
	// folder is the path under which the forge is served, with a slash at its end.
	folder string
	budget *Budget
	calls  [Results]atomic.Uint64
}

func (t *transport) RoundTrip(request *http.Request) (*http.Response, error) {
	for redirects := 0; ; redirects++ {
		t.budget.spend()
		response, err := t.call(request)
		if next := t.follow(request, err); next != nil && redirects < maxRedirects {
			request = next
			continue
		}
		t.calls[resultOf(err)].Add(1)
		return response, err
	}
}

// follow returns the request to make after a redirect within the forge, and otherwise nil. It keeps the method, whatever the status.
func (t *transport) follow(request *http.Request, err error) *http.Request {
	failure, ok := errors.AsType[*callError](err)
	if !ok || failure.movedTo == nil {
		return nil
	}
	to := failure.movedTo
	if to.Scheme != request.URL.Scheme || to.Host != request.URL.Host || !strings.HasPrefix(path.Clean(to.Path), t.folder) {
		return nil
	}
	next := request.Clone(request.Context())
	next.URL = to
	if request.GetBody != nil {
		next.Body, err = request.GetBody()
		if err != nil {
			return nil
		}
	} else if request.Body != nil && request.Body != http.NoBody {
		return nil
	}
	return next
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
		response.Body, response.Request = io.NopCloser(bytes.NewReader(body)), request
		return response, nil
	}
	failure := &callError{result: Refused, code: code, message: fmt.Sprintf("it answered %d %s", code, http.StatusText(code))}
	if cause := causeIn(body); cause != "" {
		failure.message += ": " + t.quote(cause)
	}
	if location := response.Header.Get("Location"); location != "" && slices.Contains(movedCodes, code) {
		failure.movedTo, _ = request.URL.Parse(location)
		failure.message += ". If the repository has been moved or renamed, correct source.repository and source.forge"
	}
	switch {
	case code >= 500 || code == http.StatusRequestTimeout:
		failure.result = Failed
	case pause > 0 && (code == http.StatusTooManyRequests || code == http.StatusForbidden):
		failure.result = Limited
	}
	return nil, failure
}

// movedCodes leaves out 302 and 303, with which sites send people to their pages for signing in.
var movedCodes = []int{http.StatusMovedPermanently, http.StatusTemporaryRedirect, http.StatusPermanentRedirect}

// causeIn returns what the body of a failure says about it.
func causeIn(body []byte) string {
	// GitLab's message is not always a string, and is sometimes called error. GitHub lists the particulars under errors.
	var answer struct {
		Message, Error json.RawMessage
		Errors         []json.RawMessage
	}
	_ = json.Unmarshal(body, &answer) // A part that cannot be read stays empty.
	var parts []string
	for _, part := range append([]json.RawMessage{answer.Message, answer.Error}, answer.Errors...) {
		var particular struct{ Message json.RawMessage }
		if json.Unmarshal(part, &particular) == nil && particular.Message != nil {
			part = particular.Message
		}
		if len(part) > 0 {
			parts = append(parts, string(part))
		}
	}
	return strings.Join(parts, ": ")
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
