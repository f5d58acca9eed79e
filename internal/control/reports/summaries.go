package reports

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file takes in what one relay says, within limits on what that may cost.

const (
	// maxAggregateEntries is the most facts, the most flows and the most host errors that one aggregate may have.
	maxAggregateEntries = 1024

	// maxCachedBytes limits the memory that one relay's facts may take once they are cut down to its present hosts. A range of
	// hosts has a tiny encoding, and what is left of it may not.
	maxCachedBytes = 48 << 20
	// factBytes is what a fact counts as, besides its subject and its hosts.
	factBytes = 16
)

var errTooManyEntries = errors.New("it has too many entries")

// A relayReport is the latest that one relay has said.
type relayReport struct {
	name string
	// claimed is the hosts that the relay says are present. Those whose numbers are up to numberLimit can exist, and are in present.
	claimed, present *roaring.Bitmap
	numberLimit      uint32

	// aggregates leaves out the services of which no host here says anything, which in a large fleet are most.
	aggregates map[string]*aggregate
	goalEpochs map[string]uint64            // by service
	traffic    map[string][]*api.TrafficSum // by rollout or canary run
	// unrecorded is by service.
	unrecorded map[string]unrecordedGoal
	// bytes and entries add up those of the aggregates. An honest relay's fit in one message, because its first summary
	// carries them all.
	bytes, entries int

	// unread has, by service, the aggregates that have been postponed. fault says why one of those was refused.
	unread      map[string]unreadAggregates
	unreadBytes int
	fault       error
}

type aggregate struct {
	facts      map[fact]*factHosts
	hostErrors map[uint32]string
	flows      []*api.Flow
	// bytes is its encoded size and what decoding adds, and entries the hosts of all its sets.
	bytes, entries int
}

// Summary takes what has changed at a relay since its last summary. After an error, call RelayLost.
func (r *Relays) Summary(relay string, s *api.Summary) error {
	i, known := r.position(relay)
	if !known {
		r.relays = slices.Insert(r.relays, i, &relayReport{
			name: relay, claimed: roaring.New(), present: roaring.New(), aggregates: map[string]*aggregate{}, goalEpochs: map[string]uint64{},
			unread: map[string]unreadAggregates{},
		})
		r.presenceVersion++
	}
	report := r.relays[i]
	if err := r.takePresence(report, s.PresentHosts); err != nil {
		return err
	}
	if s.Traffic != nil {
		if err := r.takeTraffic(report, s.Traffic); err != nil {
			return err
		}
	}
	// A small aggregate can cause much work. So a service may have one that is whole, and then one that is partial.
	lastWasPartial, limit := map[string]bool{}, r.work+summaryBudget
	for _, t := range s.Aggregates {
		// Those of a deleted service are kept. It may be created again, and partial ones then rest on them. So are those of a service
		// that a restore has lost, since a relay does not send them again when the service is back on record.
		if _, err := r.known.Service(t.Service); err != nil && t.Service != aboutHosts {
			report.noteUnrecorded(t)
			if mayBeLost := !r.known.HasEveryDurableEntry() && report.unrecorded[t.Service].epoch > 0; r.known.AbsentSince(t.Service) == 0 && !mayBeLost {
				continue
			}
		}
		if wasPartial, repeated := lastWasPartial[t.Service]; repeated && (wasPartial || t.OnlyHosts == nil) {
			return fmt.Errorf("it has too many aggregates of %s", t.Service)
		}
		lastWasPartial[t.Service] = t.OnlyHosts != nil
		if report.goalEpochs[t.Service] != t.GoalEpoch { // The checks after a restore read this, so it is never postponed.
			report.goalEpochs[t.Service] = t.GoalEpoch
			r.noteChange(t.Service)
		}
		take := r.takeAggregate
		if _, waits := report.unread[t.Service]; waits || r.work >= limit {
			take = r.postponeAggregate
		}
		if err := take(report, t); err != nil {
			return fmt.Errorf("the aggregate of %s: %w", t.Service, err)
		}
	}
	return nil
}

func (r *Relays) takePresence(report *relayReport, encoded []byte) error {
	limit := r.known.MemberList().GetHostNumberLimit()
	if encoded != nil {
		claimed, err := fleet.DecodeHosts(encoded)
		if err != nil {
			return err
		}
		report.claimed = claimed
	} else if limit == report.numberLimit {
		return nil
	}
	present := report.claimed.Clone()
	present.RemoveRange(uint64(limit)+1, fleet.MaxHostNumber+1)
	if err := report.checkSize(present); err != nil {
		return err
	}
	report.numberLimit = limit
	r.setPresent(report, present)
	return nil
}

func (r *Relays) takeAggregate(report *relayReport, t *api.Aggregate) error {
	old := cmp.Or(report.aggregates[t.Service], &aggregate{})
	r.work += serviceWork + parseWork*(entriesIn(t)+len(old.facts))
	next, only, err := parseAggregate(t, old)
	if err != nil {
		return err
	}
	report.replace(t.Service, old, next)
	if err := report.checkSize(report.present); err != nil {
		report.replace(t.Service, next, old)
		return err
	}

	sameFlows := slices.EqualFunc(old.flows, next.flows, func(a, b *api.Flow) bool { return proto.Equal(a, b) })
	if !sameFlows || !maps.Equal(old.hostErrors, next.hostErrors) {
		r.noteChange(t.Service)
	}
	among := report.present
	if only != nil {
		among = roaring.And(only, among)
	}
	relays := r.relaysOf(report, among)
	for f := range old.facts {
		if next.facts[f] == nil {
			r.mergeAgain(t.Service, f, among, relays)
		}
	}
	for f, set := range next.facts {
		if old.facts[f] != set {
			r.mergeAgain(t.Service, f, among, relays)
		}
	}
	return nil
}

func (r *relayReport) replace(service string, old, next *aggregate) {
	r.bytes += next.bytes - old.bytes
	r.entries += next.entries - old.entries
	if r.aggregates[service] = next; next.bytes == 0 {
		delete(r.aggregates, service)
	}
}

// checkSize returns an error if the aggregates are too large, or would be once they are cut down to these present hosts.
func (r *relayReport) checkSize(present *roaring.Bitmap) error {
	if r.bytes > fleet.MaxToLeaderBytes {
		return fmt.Errorf("its aggregates add up to more than %d bytes", fleet.MaxToLeaderBytes)
	}
	if 2*r.entries <= maxCachedBytes {
		return nil
	}
	total, presentBytes := 0, int(present.GetSizeInBytes())
	for _, t := range r.aggregates {
		for _, set := range t.facts {
			total += min(2*set.count, presentBytes)
		}
	}
	if total > maxCachedBytes {
		return fmt.Errorf("its sets of hosts would take more than %d bytes", maxCachedBytes)
	}
	return nil
}

// parseAggregate returns what an aggregate makes of the old one and, if it is partial, the hosts that it is about. It keeps the
// sets that have not changed.
func parseAggregate(t *api.Aggregate, old *aggregate) (next *aggregate, only *roaring.Bitmap, err error) {
	if max(len(t.Facts), len(t.Flows), len(t.Troubles)) > maxAggregateEntries {
		return nil, nil, errTooManyEntries
	}
	next = &aggregate{facts: map[fact]*factHosts{}, hostErrors: map[uint32]string{}, flows: t.Flows}
	for host, message := range t.Troubles {
		next.hostErrors[host] = strings.Clone(fleet.Line(message, fleet.MaxTroubleBytes))
	}
	for _, set := range t.Facts {
		f := fact{set.Fact.GetKind(), set.Fact.GetSubject(), set.Fact.GetCount()}
		if hosts, err := decodeFactHosts(set.Hosts, old.facts[f]); err != nil {
			return nil, nil, err
		} else if hosts.count > 0 {
			next.facts[f] = hosts
		}
	}
	if t.OnlyHosts != nil {
		if only, err = fleet.DecodeHosts(t.OnlyHosts); err == nil {
			err = next.keepOthers(old, only)
		}
	}
	next.bytes = proto.Size(&api.Aggregate{Flows: t.Flows, Troubles: t.Troubles})
	for f, set := range next.facts {
		next.bytes += factBytes + len(f.subject) + set.bytes
		next.entries += set.count
	}
	return next, only, err
}

// keepOthers completes an aggregate that is only about some hosts, with what the old one says about the others.
func (a *aggregate) keepOthers(old *aggregate, only *roaring.Bitmap) error {
	if only.GetCardinality() > fleet.MaxHostsInPartialAggregate {
		return errors.New("it is about too many hosts to be partial")
	}
	said, empty := a.facts, &factHosts{}
	a.facts = make(map[fact]*factHosts, len(said))
	update := func(f fact) {
		after, now := cmp.Or(old.facts[f], empty), cmp.Or(said[f], empty).among(only)
		if !now.IsEmpty() || after.intersects(only) {
			if set := (sharedSet{hosts: after.all(), lent: true}); set.replace(only, now) {
				after = newFactHosts(set.hosts, nil)
			}
		}
		if after.count > 0 {
			a.facts[f] = after
		}
	}
	for f := range old.facts {
		update(f)
	}
	for f := range said {
		if old.facts[f] == nil {
			update(f)
		}
	}
	if len(a.facts) > maxAggregateEntries {
		return errTooManyEntries
	}
	return nil
}

// set returns the hosts, present or not, of which the relay says that a fact is true. It is nil if there are none.
func (r *relayReport) set(service string, f fact) *factHosts {
	if t := r.aggregates[service]; t != nil {
		return t.facts[f]
	}
	return nil
}

// RelayLost forgets all that a relay has said.
func (r *Relays) RelayLost(relay string) {
	i, known := r.position(relay)
	if !known {
		return
	}
	r.setPresent(r.relays[i], roaring.New())
	for service := range r.relays[i].aggregates {
		r.noteChange(service)
	}
	r.relays = slices.Delete(r.relays, i, i+1)
	r.presenceVersion++
}
