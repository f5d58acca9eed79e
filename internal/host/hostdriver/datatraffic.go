package hostdriver

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/fleet/traffic"
)

// A data service's requests are those of its readers. While a program has several suspects, its requests are held back for a moment. If they
// have gone well, they count for all. Otherwise they are a failure like any other, and count only for the suspect that can explain them.

const (
	// Requests are held back until there are this many, or for this long.
	enoughRequests, longestHold = 200, 5 * time.Second
	maxDataMeters               = 4
)

// requests is what has become of the requests of one reader's serving release.
type requests struct {
	rollout string
	// counted is what its meter last read. withheld is the part that the reader's own machine is not told of.
	counted, withheld *api.RequestCounts
	held              *api.RequestCounts
	heldSince         time.Duration
	unchangedSince    time.Duration
}

// shareRequests gives a reader's new requests to the services that they count for. It returns the state as the reader's machine is to see it.
func (a *Agent) shareRequests(reader *service, state *api.SupervisorState) *api.SupervisorState {
	p := serving(state)
	i := slices.IndexFunc(state.Traffic, func(t *api.ReleaseTraffic) bool {
		return t.Release == p.GetRelease().GetId() && t.Rollout == p.GetRelease().GetRollout()
	})
	if i < 0 || len(p.GetData()) == 0 {
		return state
	}
	r, meter := &reader.blame.requests, state.Traffic[i]
	if r.rollout != meter.Rollout || !traffic.Follows(r.counted, meter.Total) {
		isAdopted := r.rollout == "" && reader.isFromEarlierAgent
		if *r = (requests{rollout: meter.Rollout}); isAdopted {
			r.counted = meter.Total
		}
	}
	fresh := traffic.Since(r.counted, meter.Total)
	r.counted = meter.Total
	a.assignRequests(reader, p, fresh)
	if traffic.Requests(r.withheld) == 0 {
		return state
	}
	state = proto.CloneOf(state)
	state.Traffic[i].Total = traffic.Since(r.withheld, meter.Total)
	return state
}

func (a *Agent) assignRequests(reader *service, p *api.Program, fresh *api.RequestCounts) {
	r, now := &reader.blame.requests, a.Env.Now()
	suspects, isStale := a.suspectsIn(reader, p)
	for _, v := range p.Data {
		if offer := a.offerTo(reader.name, v.Service); offer.IsIn(p, v) && !offer.Data.OnTrial(v.Release) && !isStale {
			a.service(v.Service).data.count(offer.Version.Release, fresh)
		}
	}
	isJudged := slices.ContainsFunc(suspects, func(s suspect) bool { return s.service.machine.JudgesTraffic() })
	if q := reader.blame.inquiry; isJudged && a.isAloneIn(reader, p) {
		q.seen = sum(q.seen, fresh)
	}
	if len(suspects) > 0 && suspects[0].service == reader {
		r.withheld = sum(r.withheld, fresh)
	}
	// Some of the first requests after a change were served before it.
	isMixed := r.hasChanged(p)
	switch {
	case isStale || isMixed && traffic.Worse(nil, fresh, nil):
		fresh, r.held = nil, nil
	case len(suspects) < 2 || !isJudged:
		r.held = nil
	default:
		if r.held == nil {
			r.heldSince = now
		}
		fresh, r.held = nil, sum(r.held, fresh)
		if traffic.Worse(pastOf(suspects), r.held, r.held) {
			culprit, found := a.narrowDown(reader, suspects, 0, now)
			if suspects = nil; found && !a.sparesBesideCandidate(reader, p, culprit, now) {
				suspects = []suspect{culprit}
			}
		} else if traffic.Requests(r.held) < enoughRequests && now < r.heldSince+longestHold {
			return
		}
		fresh, r.held = r.held, nil
	}
	for _, s := range suspects {
		if s.service != reader {
			s.service.data.count(s.release, fresh)
		} else if traffic.Follows(fresh, r.withheld) && fresh != nil {
			r.withheld = traffic.Since(fresh, r.withheld)
		}
	}
}

// hasChanged reports whether the serving program, or its data, is another than when this was last asked.
func (r *requests) hasChanged(p *api.Program) (changed bool) {
	since := unchangedSince(p)
	changed, r.unchangedSince = r.unchangedSince != 0 && since != r.unchangedSince, since
	return changed
}

// count adds requests to those of a release.
func (d *dataHolder) count(r *api.Release, fresh *api.RequestCounts) {
	m := &api.ReleaseTraffic{Release: r.Id, Rollout: r.Rollout, Contents: fleet.ReleaseID(r.Build, r.Run)}
	if i := slices.IndexFunc(d.meters, func(o *api.ReleaseTraffic) bool { return o.Release == r.Id && o.Rollout == r.Rollout }); i >= 0 {
		m = d.meters[i]
		d.meters = slices.Delete(d.meters, i, i+1)
	}
	m.Total = sum(m.Total, fresh)
	m.Recent = m.Total
	d.meters = append(d.meters[max(0, len(d.meters)+1-maxDataMeters):], m)
}

// pastOf returns the requests of the last good data that one of the suspects has replaced, or nil.
func pastOf(suspects []suspect) *api.RequestCounts {
	for _, s := range suspects {
		if s.service.data == nil {
			continue
		}
		for _, m := range slices.Backward(s.service.data.meters) {
			if s.service.machine.IsGoodRelease(m.Release) && traffic.Requests(m.Total) >= traffic.MinPast {
				return m.Total
			}
		}
	}
	return nil
}

func sum(a, b *api.RequestCounts) *api.RequestCounts {
	total := &api.RequestCounts{Failed: a.GetFailed() + b.GetFailed(), ByLatency: make([]uint64, max(len(a.GetByLatency()), len(b.GetByLatency())))}
	copy(total.ByLatency, a.GetByLatency())
	for i, count := range b.GetByLatency() {
		total.ByLatency[i] += count
	}
	return total
}
