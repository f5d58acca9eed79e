package controller

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/timeline"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/transport/rights"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	// relayEventsTimeout is for a relay that is connected to the leader, and yet does not answer.
	relayEventsTimeout = 3 * time.Second
	// A relay may send this much for each event that is asked for, within the bounds that follow.
	relayBytesPerEvent           = 2 << 10
	minRelayBytes, maxRelayBytes = 256 << 10, 4 << 20
	// Once the leader's clock is this far past the last command, no further one will have that one's time.
	lastCommandSettlesMs = 250
)

// An eventsRead is what the replicated state has to say to a call for events.
type eventsRead struct {
	decisions []*api.Event
	more      bool
	throughMs int64
	ask       *api.ListHostEventsRequest // nil if the caller may see no host's events
	linked    []string
}

func (c control) ListEvents(ctx context.Context, req *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	if req.SinceUnixMs < 0 || req.UntilUnixMs < 0 || req.UntilUnixMs != 0 && req.UntilUnixMs <= req.SinceUnixMs {
		return nil, refusal(rejection.Invalidf("the time to list events until must be later than the time to list them since"))
	}
	found, err := read(ctx, func(t *term) (*eventsRead, uint64, error) { return readEvents(ctx, t, req) })
	if err != nil {
		return nil, err
	}
	answer := &api.ListEventsResponse{More: found.more}
	if req.After != nil {
		answer.Cursor = &api.EventCursor{FleetMs: found.throughMs, Relays: map[string]int64{}}
	}
	var cutMs int64 // Before this, some source has left events out.
	if found.more {
		cutMs = found.decisions[0].UnixMs
	}
	var sets []*api.HostEventSet
	for _, from := range c.askRelays(ctx, found, req.After) {
		if from.answer == nil {
			answer.RelaysMissing = append(answer.RelaysMissing, from.relay)
		} else if known := from.answer.KnownSinceUnixMs; known > req.SinceUnixMs {
			answer.HostsKnownSinceUnixMs = max(answer.HostsKnownSinceUnixMs, known)
		}
		if answer.Cursor != nil {
			answer.Cursor.Relays[from.relay] = max(req.After.Relays[from.relay], from.answer.GetHeardThroughMs())
		}
		sets, cutMs = append(sets, from.answer.GetSets()...), max(cutMs, from.answer.GetCutUnixMs())
	}
	lines := slices.DeleteFunc(timeline.Merge(found.decisions, sets), func(l *timeline.Line) bool { return l.LastUnixMs < cutMs })
	answer.More = cutMs != 0 || len(lines) > limit(req.Limit)
	t := termOf(ctx)
	t.locked(func() {
		for _, line := range lines[max(0, len(lines)-limit(req.Limit)):] {
			answer.Events = append(answer.Events, line.Complete(t.state, req.AllNames))
		}
	})
	return answer, nil
}

func readEvents(ctx context.Context, t *term, req *api.ListEventsRequest) (*eventsRead, uint64, error) {
	services := visibleServices(ctx, t)
	if req.Service != "" { // One that has been deleted has a past too.
		if services = slices.DeleteFunc(services, func(svc *state.Service) bool { return svc.Name() != req.Service }); len(services) == 0 {
			return nil, t.state.DecidedIndex(), rejection.NotFoundf("no service is called %.100q: `fleetwave status` lists them", req.Service)
		}
	}
	found := &eventsRead{linked: t.driver.Linked(), throughMs: t.state.Now().GetFleetMs()}
	found.ask = &api.ListHostEventsRequest{
		Service: req.Service, SinceUnixMs: req.SinceUnixMs, UntilUnixMs: req.UntilUnixMs,
		MaxBytes: uint32(min(max(limit(req.Limit)*relayBytesPerEvent, minRelayBytes), maxRelayBytes)),
	}
	seesAll := rights.Require(caller(ctx), api.Role_ROLE_VIEW, "") == nil
	if !seesAll {
		for _, svc := range services {
			found.ask.OnlyServices = append(found.ask.OnlyServices, svc.Name())
		}
	}
	q, err := timeline.NewQuery(t.state, req, services, limit(req.Limit))
	if err != nil {
		return nil, t.state.DecidedIndex(), err
	}
	if q.OnHosts != nil {
		found.ask.Hosts = fleet.EncodeHosts(q.OnHosts)
	}
	if !seesAll && len(found.ask.OnlyServices) == 0 {
		found.ask = nil
	}
	if req.After != nil && t.machine.now().FleetMs < found.throughMs+lastCommandSettlesMs {
		found.throughMs = max(found.throughMs-1, req.After.FleetMs)
	}
	q.WithFleet, q.ThroughMs = seesAll, found.throughMs
	found.decisions, found.more = q.Decisions(t.state)
	return found, max(restsOn(t, q.Services...), t.state.DecidedIndex()), nil
}

// A relayAnswer has no answer if the relay could not be asked.
type relayAnswer struct {
	relay  string
	answer *api.ListHostEventsResponse
}

// askRelays asks all relays at once. It does not wait for those that have no connection to the leader.
func (c control) askRelays(ctx context.Context, found *eventsRead, after *api.EventCursor) []relayAnswer {
	if found.ask == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, relayEventsTimeout)
	defer cancel()
	relays := c.Identity.Servers(api.Role_ROLE_RELAY)
	answers := make([]relayAnswer, len(relays))
	var asking sync.WaitGroup
	for i, relay := range relays {
		if answers[i].relay = relay.Name; !slices.Contains(found.linked, relay.Name) {
			continue
		}
		asking.Go(func() {
			ask := fleet.ShallowCopy(found.ask)
			ask.HeardAfterMs, ask.NowUnixMs = after.GetRelays()[relay.Name], clock.Wall().UnixMilli()
			events := apiconnect.NewRelayEventsClient(wire.AnsweredBy(relay, c.toRelays), "https://"+relay.Address, connect.WithReadMaxBytes(2*maxRelayBytes))
			answers[i].answer, _ = events.ListHostEvents(ctx, ask) // The answer names the relays that are missing.
		})
	}
	asking.Wait()
	return answers
}
