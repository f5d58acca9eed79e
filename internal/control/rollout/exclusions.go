package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file ends the exclusions of hosts that are back, and suggests the orders that would exclude those which are not.

const (
	// A status suggests this many orders at most, each with no more racks or hosts than are easy to paste.
	maxAbsentees, maxValuesSuggested = 10, 50
	// A shorter silence than minAbsence may be that of a host which moves to another relay.
	minAbsence = 5 * time.Second
	// A host is back once it has been in order for minReturn.
	minReturn = time.Second
)

// An exclusionReview follows the hosts whose exclusion ends by itself. One that has reported all along was excluded for some other
// reason than its silence, or ahead of maintenance. So it must first be away.
type exclusionReview struct {
	*Term
	lookAt time.Duration
	// reporting were the hosts that had yet to be away at the last look, and silentBefore the hosts that were silent then.
	reporting, silentBefore *roaring.Bitmap
	// returning are the hosts that have been away, and are in order again.
	returning stopwatch
}

// ReviewExclusions returns the command that notes which excluded hosts are away, and includes those that are back, or nil.
func (t *Term) ReviewExclusions() *api.Command { return t.exclusions.decide() }

func (e *exclusionReview) decide() *api.Command {
	if e.Now() < e.lookAt {
		return nil
	}
	e.lookAt = e.Now() + checkSilenceEvery
	if away, back := e.away(), e.back(); !away.IsEmpty() || !back.IsEmpty() {
		review := &api.ReviewExclusions{Away: fleet.EncodeHosts(away), Back: fleet.EncodeHosts(back)}
		return &api.Command{Kind: &api.Command_ReviewExclusions{ReviewExclusions: review}}
	}
	return nil
}

// away returns the hosts that were silent when they were excluded, or have been so for some time since. A host that has yet to report to a
// new leader may be anywhere.
func (e *exclusionReview) away() *roaring.Bitmap {
	reporting, silent := e.State.ExcludedUntil(api.Node_EXCLUSION_ENDS_AFTER_ABSENCE).Clone(), &e.presence.silent
	away := roaring.New()
	if e.HadTimeForReports() {
		away = silent.joinedBy(reporting, e.Now()-minAbsence)
		if e.silentBefore != nil { // A host may be back before the first look after its order.
			away.Or(roaring.And(roaring.AndNot(reporting, e.reporting), e.silentBefore))
		}
	}
	e.reporting, e.silentBefore = reporting, silent.hosts
	return away
}

// back returns the hosts that have been away, and now run a healthy program and hold the assigned build for each of their services.
// Until then a rollout could only wait for them. Machines that share one identity take turns on its connection, and so seem to go and
// return. Such a host is not back, and nor is one whose key has been revoked.
func (e *exclusionReview) back() *roaring.Bitmap {
	back := roaring.And(e.State.ExcludedUntil(api.Node_EXCLUSION_ENDS_ON_RETURN), e.Reports.Present())
	if !back.IsEmpty() {
		back.AndNot(e.Reports.Cloned())
	}
	for _, svc := range e.State.Services() {
		if back.IsEmpty() {
			break
		}
		members := roaring.And(back, svc.Members())
		if members.IsEmpty() || svc.Deleted {
			continue
		}
		healthy := e.Reports.HostsWithAny(svc.Name(), api.Fact_KIND_HEALTHY)
		for _, share := range fleet.Partition(svc.Goal) {
			if share.Release != nil {
				ready := roaring.Or(e.Reports.Hosts(svc.Name(), api.Fact_KIND_HOLDS, share.Release.Build),
					e.Reports.Hosts(svc.Name(), api.Fact_KIND_HEALTHY, share.Release.Id))
				back.AndNot(roaring.AndNot(share.Followers(members), roaring.And(ready, healthy)))
			}
		}
	}
	e.returning.update(e.Now(), back)
	back = e.returning.joinedBy(back, e.Now()-minReturn)
	for _, host := range back.ToArray() {
		if e.State.Revoked(e.State.Host(host).PublicKey) {
			back.Remove(host)
		}
	}
	return back
}

// Absentees returns the orders that would exclude a service's silent and departed hosts, if a success cannot do without those.
func (t *Term) Absentees(svc *state.Service) (orders []*api.Absentees) {
	counted := roaring.Or(svc.Counted(), fleet.Hosts(svc.Running().GetCountedHosts()))
	absent := roaring.AndNot(counted, roaring.And(t.Reports.Present(), svc.Members()))
	if absent.IsEmpty() {
		return nil
	}
	fewest := fleet.Count(counted)
	for stage := range svc.Stages {
		if hosts := svc.CountedIn(stage); hosts.Intersects(absent) {
			fewest = min(fewest, fleet.Count(hosts))
		}
	}
	if fleet.Count(absent) <= fleet.MayBeMissing(fewest) || !t.HadTimeForReports() {
		return nil
	}
	taken := roaring.New()
	suggest := func(hosts *roaring.Bitmap, labels map[string]*api.Values) {
		if hosts = roaring.And(hosts, absent); !hosts.IsEmpty() && len(orders) < maxAbsentees {
			absent.AndNot(hosts)
			taken.Or(hosts)
			orders = append(orders, &api.Absentees{
				Selector: &api.Selector{Labels: labels}, Count: uint32(fleet.Count(hosts)), AreMost: svc.BreaksFloor(taken),
			})
		}
	}
	racks := map[string][]place{}
	for _, p := range t.presence.darkPlaces() {
		switch {
		case fleet.Count(p.hosts) < 2 || p.hosts.Intersects(t.Reports.Present()) || !p.hosts.Intersects(absent):
		case p.rack == "":
			suggest(p.hosts, map[string]*api.Values{"region": {AnyOf: []string{p.region}}})
		case len(racks[p.region]) < maxValuesSuggested:
			racks[p.region] = append(racks[p.region], p)
		}
	}
	for _, region := range t.State.Regions() {
		hosts, names := roaring.New(), &api.Values{}
		for _, p := range racks[region.Name] {
			hosts.Or(p.hosts)
			names.AnyOf = append(names.AnyOf, p.rack)
		}
		suggest(hosts, map[string]*api.Values{"region": {AnyOf: []string{region.Name}}, "rack": names})
	}
	rest := fleet.FirstHosts(absent, maxValuesSuggested)
	suggest(rest, map[string]*api.Values{"name": {AnyOf: t.State.HostNames(rest)}})
	return orders
}
