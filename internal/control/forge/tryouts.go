package forge

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file gives a commit that is tried the status of its newest tryout. That has a name of its own, so it never stands for "live". The
// record has only a few tryouts, so the log keeps no checksums for them, and a new leader sends each status again.

// lookAtTryouts derives what the tried commits should show.
func (r *Reporter) lookAtTryouts(svc *api.ServiceRecord) {
	known := r.tried
	r.tried = map[string]*commit{}
	for _, record := range svc.Tryouts {
		t := record.Tryout
		if t.Commit == "" {
			continue
		}
		c := known[t.Commit]
		if c == nil {
			c = &commit{id: t.Commit}
		}
		if known == nil { // An earlier leader's call may still be on its way.
			c.doubtUntil = time.Now().Add(lateCall)
		}
		c.want = statusOfTryout(svc.Spec.Name, t, r.Source.Forge.Dashboard)
		c.wanted, r.tried[t.Commit] = c.want.checksum(), c
	}
}

// statusOfTryout never uses the outcome. That quotes what programs and builds have printed, which is not for everybody who can read the repository.
func statusOfTryout(service string, t *api.Tryout, dashboard string) status {
	s, hosts := status{name: statusName(service) + "/try", ref: t.Ref}, fmt.Sprintf("%d hosts", len(t.Hosts))
	if len(t.Hosts) == 1 {
		hosts = "1 host"
	}
	if dashboard != "" {
		s.link = strings.TrimRight(dashboard, "/") + "/?" + url.Values{"service": {service}}.Encode()
	}
	switch more := ": see `fleetwave where " + fleet.Short(t.Commit) + "`"; {
	case t.State == api.Tryout_STATE_BUILDING:
		s.state, s.description = queued, "Building"
	case t.State == api.Tryout_STATE_WAITING:
		s.state, s.description = running, "Built, and waiting for hosts"
	case t.State == api.Tryout_STATE_RUNNING:
		s.state, s.description = running, "Running on "+hosts
	case t.State == api.Tryout_STATE_PASSED:
		s.state, s.description = succeeded, fmt.Sprintf("Passed, after %v", fleet.Millis(t.DurationMs)) // Some of its hosts may have left the count.
	case t.State == api.Tryout_STATE_FAILED && t.Build == "":
		s.state, s.description = failed, "It did not build"+more
	case t.State == api.Tryout_STATE_FAILED:
		s.state, s.description = failed, "Failed on "+hosts+more
	default:
		s.state, s.description = cancelled, "Stopped without a result"+more
	}
	return s
}

// tryoutsAreSettled reports whether every tried commit shows for good how its tryout has ended.
func (r *Reporter) tryoutsAreSettled() bool {
	for _, c := range r.tried {
		if !c.settled() {
			return false
		}
	}
	return true
}

func (r *Reporter) tryoutTasks() (tasks []task) {
	for _, id := range slices.Sorted(maps.Keys(r.tried)) {
		if c := r.tried[id]; c.behind() || c.want.state.final() && !c.settled() && !time.Now().Before(c.doubtUntil) {
			tasks = append(tasks, task{c.priority(), c.sentAt, &c.retry, func(ctx context.Context) error { return r.sendStatus(ctx, c) }})
		}
	}
	return tasks
}
