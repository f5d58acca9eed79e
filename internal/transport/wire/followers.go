package wire

import (
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// A call that follows a rollout may wait for a long time, so it cannot stand in line with the reads. Its answers are bounded as they are
// sent instead: one that finds too much of the same caller's still unsent is dropped, and the client asks again.
const (
	maxUnreadBytes = 64 << 20
	// Answers below smallAnswerBytes are not counted, since the quota of calls bounds them. Any other counts as minChargeBytes at least,
	// because a controller that passes on the leader's answer writes it in pieces, and holds the rest meanwhile.
	smallAnswerBytes, minChargeBytes = 4 << 10, 256 << 10
	// sendTimeout ends a call whose caller takes nothing more.
	sendTimeout = 30 * time.Second
)

var errUnread = errors.New("the caller has left too many answers unread")

func isFollowing(procedure string) bool {
	return procedure == apiconnect.ControlGetRolloutProcedure || procedure == apiconnect.StatusWatchStatusProcedure
}

// A followersWriter counts what it is sending against a member.
type followersWriter struct {
	http.ResponseWriter
	usage  *usage
	member *api.Node
	share  *share
	// status is held back until the first write, so that it can still become a refusal.
	status         int
	begun, refused bool
	passesOn       bool // see PassStreamOn
}

func (w *followersWriter) WriteHeader(status int) { w.status = status }

// begin sends the status, unless that has been done. It must also be called once the handler has returned.
func (w *followersWriter) begin() {
	if !w.begun && w.status != 0 {
		w.ResponseWriter.WriteHeader(w.status)
	}
	w.begun = true
}

func (w *followersWriter) Write(data []byte) (n int, err error) {
	if !w.send(len(data), func() { n, err = w.ResponseWriter.Write(data) }) {
		return 0, errUnread
	}
	return n, err
}

// Flush leaves the status for the first write, or for the end of the call.
func (w *followersWriter) Flush() {
	if w.begun {
		w.send(0, func() { _ = http.NewResponseController(w.ResponseWriter).Flush() })
	}
}

// send counts so many bytes against the member while write runs. It reports false if the call has been refused instead.
func (w *followersWriter) send(size int, write func()) bool {
	if (size >= smallAnswerBytes || w.passesOn) && !w.refused {
		charge := max(size, minChargeBytes)
		if w.passesOn {
			charge *= 3 // The leader holds the next answer too, before and after it is framed.
		}
		w.usage.change(w.member, func(a *account) { a.unsentBytes, w.refused = a.unsentBytes+charge, a.unsentBytes >= maxUnreadBytes })
		defer w.usage.change(w.member, func(a *account) { a.unsentBytes -= charge })
		if !w.refused {
			defer w.share.hold(charge)()
		}
	}
	if w.refused {
		w.usage.complaints.Do(func() { slog.Warn("a caller leaves its answers unread", "name", w.member.Name) })
		if !w.begun {
			clear(w.Header())
			w.status = http.StatusServiceUnavailable
		}
		w.begin()
		return false
	}
	w.begin()
	controller := http.NewResponseController(w.ResponseWriter)
	_ = controller.SetWriteDeadline(time.Now().Add(sendTimeout))
	write()
	_ = controller.SetWriteDeadline(time.Time{})
	return true
}

// StreamTransport returns a transport for passing on the leader's streams, which takes in only a little more of each than has been
// passed on. See PassStreamOn.
func StreamTransport(id *identity.Identity) http.RoundTripper {
	transport := HTTPClient(id, api.Role_ROLE_CONTROLLER).Transport.(*http.Transport)
	transport.HTTP2.MaxReceiveBufferPerStream = minChargeBytes / 2
	return transport
}

// PassStreamOn says that an answer is a stream from StreamTransport. More of that arrives while even the smallest part waits to be sent,
// so every part counts against the caller.
func PassStreamOn(w http.ResponseWriter) {
	if bounded, ok := w.(*followersWriter); ok {
		bounded.passesOn = true
	}
}
