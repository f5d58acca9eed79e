package train

import (
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"io"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file begins the rounds that the judge wants, and deals their hosts.

// dueRound returns the command that begins a round whose time has come, or nil.
func (k *Canaries) dueRound(svc *state.Service) *api.BeginRound {
	for _, e := range svc.Line() {
		if e.Next == nil || svc.RoundIsHeld(e.Next.Round) {
			continue
		} else if k.Now() < e.Next.Due {
			k.WakeAt(svc.Name(), e.Next.Due)
			continue
		}
		var coin [8]byte
		if _, err := io.ReadFull(k.Entropy, coin[:]); err != nil {
			panic("rollout: no entropy: " + err.Error())
		}
		return &api.BeginRound{Commit: e.Id, Coin: binary.LittleEndian.Uint64(coin[:])}
	}
	return nil
}

// trialOf returns the groups that a round needs, and its start if they are all free. Both sides are in the regions of the failures,
// if those have two canaries. If they have one, a suspect that passes elsewhere then runs there by itself. A canary that is alone takes the
// sides in turn.
func (k *Canaries) trialOf(svc *state.Service, job judge.Job, available []*canaryGroup) (groups []*canaryGroup, start *api.StartCanaryRound) {
	sides := sidesToRun(job.Round)
	notReady := func(side *api.StartCanaryRound_Side) bool { return svc.Build(side.Build).GetReady() == nil }
	// A commit's own rounds run one after another, so that each can be dealt its hosts by what the last has shown.
	isOwn := func(round *api.Round) bool { return round != nil && (!round.InHearing || round.Companion == "") }
	isRunning := func(run *api.CanaryRun) bool {
		return run.Trial == job.Id && (run.Round == job.Round.Number || isOwn(job.Round) && isOwn(svc.OpenRound(run)) || svc.OpenRound(run) == nil)
	}
	if ended := fleet.Millis(job.Trial.LastLost.GetEnded().GetFleetMs()); job.Round.InHearing && isOwn(job.Round) && job.Trial.LastLost.GetInHearing() {
		if due := ended + judge.PauseBetweenRounds(job.Trial, ended); k.Now() < due {
			k.WakeAt(svc.Name(), due)
			return nil, nil
		}
	}
	able := k.stuck.leastAmong(k.trusted()) // The sides start together, so one host that cannot fetch would hold up both.
	eligible := able
	if job.Round.Built == nil || len(sides) == 0 || eligible.IsEmpty() || slices.ContainsFunc(sides, notReady) || slices.ContainsFunc(svc.CurrentCanaryRuns(), isRunning) {
		return nil, nil
	}
	if fleet.Count(eligible) < len(sides) {
		sides = sides[job.Round.Coin%2:][:1]
	}
	near := roaring.And(eligible, k.HostsInRegions(job.Trial.Regions))
	if fleet.Count(near) >= len(sides) {
		eligible = near
	}

	// A group whose run is about to pass is available, though not yet free. Unless the round claims it, it goes straight on to another run.
	offered := func(g *canaryGroup) bool { return slices.Contains(available, g) }
	free := func(g *canaryGroup) bool { return g.free && offered(g) }
	candidates := slices.DeleteFunc(slices.Clone(k.groups), func(g *canaryGroup) bool { return g.Borrowed || !g.hosts.Intersects(eligible) })
	// After one loss the control must run where the suspect has failed, or two sick hosts could have it named.
	retried := roaring.New()
	if job.Trial.LostInARow == 1 && isOwn(job.Round) {
		retried = roaring.And(eligible, k.State.HostsNamed(job.Trial.LastFailedOn))
	}
	slices.SortStableFunc(candidates, func(a, b *canaryGroup) int {
		return cmp.Or(trueFirst(a.hosts.Intersects(retried), b.hosts.Intersects(retried)),
			trueFirst(a.hosts.Intersects(near), b.hosts.Intersects(near)), trueFirst(free(a), free(b)), trueFirst(offered(a), offered(b)),
			longestFreeFirst(a, b))
	})
	hosts := roaring.New()
	for _, g := range candidates {
		if fleet.Count(hosts) < len(sides) {
			groups = append(groups, g)
			hosts.Or(roaring.And(g.hosts, eligible))
		}
	}
	if fleet.Count(hosts) < len(sides) {
		return groups, nil
	}
	shares := deal(hosts, k.State.HostsNamed(job.Trial.LastFailedOn), job.Round.Coin, len(sides))
	for _, other := range svc.Line() {
		if sides[0].Control || !judge.Joined(job.Round, other) {
			continue
		}
		// A pass would free that commit too, so the suspect's side must run where it has failed.
		there := roaring.And(able, k.HostsInRegions(other.Trial.GetRegions()))
		choices := slices.DeleteFunc(slices.Clone(k.groups), func(g *canaryGroup) bool { return g.Borrowed || !g.hosts.Intersects(there) })
		if len(choices) == 0 || shares[len(shares)-1].Intersects(there) {
			continue
		}
		g := slices.MinFunc(choices, func(a, b *canaryGroup) int {
			return cmp.Or(trueFirst(slices.Contains(groups, a), slices.Contains(groups, b)), trueFirst(free(a), free(b)), trueFirst(offered(a), offered(b)))
		})
		if shares = extendTo(roaring.And(g.hosts, there), shares); !slices.Contains(groups, g) {
			groups = append(groups, g)
		}
	}
	if slices.ContainsFunc(groups, func(g *canaryGroup) bool { return !free(g) }) {
		return groups, nil
	}
	sides = sides[:len(shares)]
	for i, share := range shares {
		sides[len(sides)-1-i].Hosts = fleet.EncodeHosts(share)
	}
	if start = (&api.StartCanaryRound{Trial: job.Id, Sides: sides}); job.Round.InHearing {
		start.Round = job.Round.Number
	}
	return groups, start
}

// extendTo gives the suspect's share, which is the last, one of some hosts. If that takes the control's only host, the control is left
// without a share, and runs afterwards.
func extendTo(hosts *roaring.Bitmap, shares []*roaring.Bitmap) []*roaring.Bitmap {
	control, suspect := shares[0], shares[len(shares)-1]
	if spare := roaring.AndNot(hosts, control); !spare.IsEmpty() {
		hosts = spare
	}
	control.Remove(hosts.Minimum())
	suspect.Add(hosts.Minimum())
	return slices.DeleteFunc(shares, (*roaring.Bitmap).IsEmpty)
}

// sidesToRun returns the sides of a round that have no result yet, the suspect's first.
func sidesToRun(round *api.Round) (sides []*api.StartCanaryRound_Side) {
	for _, side := range []*api.Round_Side{round.Suspect, round.Control} {
		if side.Result == api.CanaryRun_RESULT_UNSPECIFIED {
			sides = append(sides, &api.StartCanaryRound_Side{Commit: cmp.Or(side.StandsFor, side.Tree.Commit), Build: side.Build, Control: side == round.Control})
		}
	}
	return sides
}

// deal shares hosts out like cards that a coin has shuffled, the control's share first. Those on which the suspect has just failed lie
// on top, so one sick host fails the control next time, and cannot have a commit lose twice in a row.
func deal(hosts, failedLast *roaring.Bitmap, coin uint64, shares int) (dealt []*roaring.Bitmap) {
	place := func(host uint32) uint64 {
		h := fnv.New64a()
		h.Write(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(nil, host), coin))
		return h.Sum64()
	}
	deck := hosts.ToArray()
	slices.SortFunc(deck, func(a, b uint32) int {
		return cmp.Or(trueFirst(failedLast.Contains(a), failedLast.Contains(b)), cmp.Compare(place(a), place(b)))
	})
	for range shares {
		dealt = append(dealt, roaring.New())
	}
	for i, host := range deck {
		dealt[i%shares].Add(host)
	}
	return dealt
}

// verdictDue returns when the suspects that an entry lacks should have lost their rounds, or false if there is no telling.
func (k *Canaries) verdictDue(svc *state.Service, e *judge.Entry) (at time.Duration, known bool) {
	for _, id := range e.Lacks {
		suspect := svc.Line().Entry(svc.CommitByID(id))
		if suspect.HoldReason() != api.Hold_REASON_SUSPECT {
			continue
		}
		i := slices.IndexFunc(k.rounds, func(round *rollout.Round) bool { return round.Sides[0].Run.Trial == id })
		if open := suspect.Trial.GetOpen(); i < 0 && open != nil && !open.OnHosts && svc.Described().Slow {
			// Its builder tries the suspect's side twice, unless another does. One that is much later than that has some trouble.
			build := svc.UsualBuildTime()
			due := fleet.Millis(open.Began.FleetMs) + build
			if open.Repeat == nil {
				due += build
			}
			if k.Now() > due+build/10 {
				return 0, false
			}
			at = max(at, due, k.Now()+rollout.StepEvery)
			continue
		} else if i < 0 {
			return 0, false
		}
		round := k.rounds[i]
		control := len(round.Sides) - 1
		at = max(at, cmp.Or(round.BakeEnds(control), k.Now()+fleet.Millis(round.Sides[control].BakeMs)), k.Now()+rollout.StepEvery)
	}
	return at, true
}
