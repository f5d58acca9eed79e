package discovery

import (
	"context"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Services and labels may have dots, so a name can be read in several ways. Some resolvers also mix the case of their queries.

// A reading takes the end of a name for a service, and the rest for VALUE.KEY pairs.
type reading struct{ service, terms string }

// readings puts those first whose service has a list, since they need no leader.
func (l *lists) readings(parts []string) []reading {
	var known, others []reading
	for i := range slices.Backward(parts) {
		service, terms := strings.Join(parts[i:], "."), strings.Join(parts[:i], ".")
		if spelt := l.knownSpelling(service); spelt != "" {
			known = append(known, reading{spelt, terms})
			continue
		}
		others = append(others, reading{service, terms}, reading{strings.ToLower(service), terms})
	}
	return append(known, slices.Compact(others)...)
}

// knownSpelling returns the name of a service that has a list, as it is given or else in lower case, or "".
func (l *lists) knownSpelling(service string) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, spelt := range []string{service, strings.ToLower(service)} {
		if l.byService[spelt].ListEndpointsResponse != nil {
			return spelt
		}
	}
	return ""
}

// named returns the endpoints that a name stands for, given its parts before the zone.
func (l *lists) named(ctx context.Context, parts []string) (endpoints []*api.Endpoint, err error) {
	hasService := false
	for _, r := range l.readings(parts) {
		all, failure := l.get(ctx, r.service)
		if failure != nil {
			if err == nil || connect.CodeOf(err) == connect.CodeNotFound {
				err = failure
			}
			continue
		}
		if r.terms == "" || slices.ContainsFunc(all, func(e *api.Endpoint) bool { return endsWithAKey(r.terms, e) }) {
			return slices.DeleteFunc(slices.Clone(all), func(e *api.Endpoint) bool { return !matches(r.terms, e) }), nil
		}
		if !hasService { // The answer is most likely empty, and must not wait long for a leader.
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, fleet.ListingStaleAfter)
			defer cancel()
		}
		hasService = true
	}
	if hasService {
		l.log.Warn("no listed host has the label in a name", "name", strings.Join(parts, "."))
		return nil, nil
	}
	return nil, err
}

func endsWithAKey(terms string, e *api.Endpoint) bool {
	return anyLabel(e, func(key, _ string) bool { value, found := cutLast(terms, key); return found && value != "" })
}

func matches(terms string, e *api.Endpoint) bool {
	return terms == "" || anyLabel(e, func(key, value string) bool {
		rest, hasKey := cutLast(terms, key)
		rest, hasValue := cutLast(rest, value)
		return hasKey && hasValue && matches(rest, e)
	})
}

func anyLabel(e *api.Endpoint, holds func(key, value string) bool) bool {
	for key, value := range e.Labels {
		if holds(key, value) {
			return true
		}
	}
	return holds("name", e.Host)
}

// cutLast takes whole parts off the end of a name, whatever their case.
func cutLast(name, parts string) (rest string, found bool) {
	i := len(name) - len(parts)
	if parts == "" || i < 0 || !strings.EqualFold(name[i:], parts) || i > 0 && name[i-1] != '.' {
		return name, false
	}
	return name[:max(i-1, 0)], true
}
