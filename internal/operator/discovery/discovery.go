// Package discovery tells load balancers which hosts of a service to use, by DNS.
//
// Programs go on serving without agents, relays or controllers. So no trouble of Fleetwave's own may empty a balancer: the last list
// stands while there is no better one, and doubtful hosts stay in it if they are most. See journal/balancers.md.
package discovery

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const callTimeout = 10 * time.Second

// Usable returns the healthy endpoints, or all if over half are doubtful. Those that are left could not take the load alone, and the
// likelier cause is that reports are not getting through.
func Usable(endpoints []*api.Endpoint) []*api.Endpoint {
	healthy := slices.DeleteFunc(slices.Clone(endpoints), (*api.Endpoint).GetDoubtful)
	if 2*len(healthy) < len(endpoints) {
		return endpoints
	}
	return healthy
}

// A Source is the call ListEndpoints.
type Source func(context.Context, *api.ListEndpointsRequest) (*api.ListEndpointsResponse, error)

// lists keeps the newest list of each service that has been asked for.
type lists struct {
	source Source
	log    *slog.Logger
	calls  singleflight.Group

	mu        sync.Mutex
	byService map[string]list
}

type list struct {
	*api.ListEndpointsResponse
	askedAt time.Time
	stale   bool
}

func (l *lists) known(service string) list {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.byService[service]
}

func (l *lists) get(ctx context.Context, service string) ([]*api.Endpoint, error) {
	var impatient <-chan time.Time
	if known := l.known(service); time.Since(known.askedAt) < fleet.ListingFreshFor {
		return known.Endpoints, nil
	} else if known.ListEndpointsResponse != nil {
		impatient = time.After(fleet.ListingStaleAfter)
	}
	select {
	case result := <-l.calls.DoChan(service, func() (any, error) { return nil, l.refresh(ctx, service) }):
		if result.Err != nil {
			return nil, result.Err
		}
	case <-impatient:
	}
	return l.known(service).GetEndpoints(), nil
}

// refresh returns an error only if it leaves the service without a list.
func (l *lists) refresh(ctx context.Context, service string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	known := l.known(service)
	answer, err := l.source(ctx, &api.ListEndpointsRequest{Service: service, KnownVersion: known.GetVersion()})

	l.mu.Lock()
	defer l.mu.Unlock()
	switch isFirst := known.ListEndpointsResponse == nil; {
	case err != nil && (isFirst || connect.CodeOf(err) == connect.CodeNotFound):
		delete(l.byService, service)
		return err
	case err != nil && !known.stale:
		l.log.Warn("answering with the last list of hosts", "service", service, "err", err)
	case err != nil:
	case isFirst || (!answer.LeaderIsNew && answer.Version != known.Version):
		known.ListEndpointsResponse = answer
	}
	l.byService[service] = list{known.ListEndpointsResponse, time.Now(), err != nil}
	return nil
}
