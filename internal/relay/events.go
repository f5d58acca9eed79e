package relay

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/relay/eventlog"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	// eventsFile is in the relay's identity folder, which is the only one that it has.
	eventsFile      = "host-events"
	saveEventsEvery = time.Second
	// A host's events beyond this rate are dropped, so that it cannot soon push the others' out.
	hostEventsPerSecond = 2
	hostEventBurst      = 8 * fleet.MaxEventsInMessage
	// maxEventsRequestBytes has room for any set of hosts, and the names of all services.
	maxEventsRequestBytes = 4 << 20
)

func (r *relay) openEvents() {
	if r.id.Dir() == "" {
		r.events = &eventlog.Log{}
		return
	}
	var err error
	if r.events, err = eventlog.Open(filepath.Join(r.id.Dir(), eventsFile)); err != nil {
		r.log.Warn("some of the hosts' earlier events are lost", "reason", err)
	}
}

// keepSavingEvents is not waited for when the relay stops, since the disk may hang.
func (r *relay) keepSavingEvents(ctx context.Context, saved chan<- struct{}) {
	defer close(saved)
	failures := rate.Sometimes{Interval: time.Hour}
	for going := true; going; {
		going = wait.Sleep(ctx, saveEventsEvery)
		if err := r.events.Save(clock.Wall()); err != nil {
			failures.Do(func() { r.log.Warn("the hosts' events will not outlast this relay", "reason", err) })
		}
	}
}

// saveEvents saves the events until ctx ends, and then gives the last ones a moment.
func (r *relay) saveEvents(ctx context.Context) {
	saved := make(chan struct{})
	go r.keepSavingEvents(ctx, saved)
	<-ctx.Done()
	wait.SleepUnless(context.WithoutCancel(ctx), saveEventsEvery, saved)
}

// takeEvents follows each message of a host's.
func (h *hostConn) takeEvents(events []*api.HostEvent) {
	if len(events) == 0 {
		return
	}
	if h.eventPace == nil {
		h.eventPace = rate.NewLimiter(hostEventsPerSecond, hostEventBurst)
	}
	if h.eventPace.AllowN(time.Now(), len(events)) {
		h.relay.events.Add(clock.Wall(), h.conn.Peer().Number, events)
	}
}

// eventsAPI implements the RelayEvents service.
type eventsAPI struct{ log *eventlog.Log }

func (r *relay) eventsHandler() (string, http.Handler) {
	return apiconnect.NewRelayEventsHandler(eventsAPI{r.events}, connect.WithReadMaxBytes(maxEventsRequestBytes), wire.StrictJSON)
}

func (e eventsAPI) ListHostEvents(ctx context.Context, req *api.ListHostEventsRequest) (*api.ListHostEventsResponse, error) {
	if wire.Caller(ctx).GetRole() != api.Role_ROLE_CONTROLLER {
		return nil, wire.Refusal(connect.CodePermissionDenied, errors.New("only controllers may ask a relay for events: call ListEvents on one"))
	}
	answer, err := e.log.List(clock.Wall(), req)
	if err != nil {
		return nil, wire.Refusal(connect.CodeInvalidArgument, err)
	}
	return answer, nil
}
