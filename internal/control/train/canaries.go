package train

import (
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// restAfterTimeout is the longest that hosts which report, but cannot try builds, are passed over or waited for.
const restAfterTimeout = 10 * time.Minute

// Canaries keeps one service's groups of canaries busy. canaryplan.go chooses their rounds, and canaryrun.go judges each.
type Canaries struct {
	*rollout.Term
	// groups, rounds and doubted are those of the replicated state, as of the service's change at readIndex.
	readIndex uint64
	groups    []*canaryGroup
	rounds    []*rollout.Round
	doubted   *roaring.Bitmap
	stuck     stuckCanaries
	// usualDelay is a moving average of the time from a commit's merge to its pass, or zero before the first.
	usualDelay time.Duration
	// besideCanaries means that there is an incident, and canaries to probe it. borrowedPassedAt is when a borrowed host first passed
	// beside them, or zero.
	besideCanaries   bool
	borrowedPassedAt time.Duration
}

type canaryGroup struct {
	*api.CanaryGroup
	number uint32
	hosts  *roaring.Bitmap
	free   bool
	// live are the hosts that could try a build now, and trusted are those of them that are not doubted.
	live, trusted *roaring.Bitmap
}

// Observe brings the groups and their rounds up to date with the replicated state and the hosts' reports.
func (k *Canaries) Observe(svc *state.Service) {
	if k.readIndex != svc.ChangedIndex {
		k.read(svc)
	}
	for _, round := range k.rounds {
		round.Observe(k.doubted)
	}
	k.observeStuck(svc)
	resting := k.stuck.resting(k.Now())
	isAble := func(g *canaryGroup) bool {
		return !g.Borrowed && roaring.AndNot(g.hosts, roaring.Or(resting, k.doubted)).Intersects(k.Reports.Present())
	}
	if !resting.IsEmpty() && (svc.MayBorrow() || !slices.ContainsFunc(k.groups, isAble)) {
		resting.Clear()
	}
	for _, g := range k.groups {
		g.live = roaring.And(g.hosts, k.Reports.Present())
		g.live.AndNot(resting)
		g.trusted = roaring.AndNot(g.live, k.doubted)
	}
	incident := svc.Incident(api.Incident_KIND_PROGRAMS)
	if k.besideCanaries = incident != nil && k.canariesProbe(svc, incident); !k.besideCanaries {
		k.borrowedPassedAt = 0
	}
}

func (k *Canaries) read(svc *state.Service) {
	k.readIndex, k.groups, k.doubted = svc.ChangedIndex, nil, k.State.HostsNamed(svc.DoubtedHosts)
	for i, g := range svc.CanaryGroups {
		number := uint32(i + 1)
		k.groups = append(k.groups, &canaryGroup{CanaryGroup: g, number: number, hosts: fleet.Hosts(g.Hosts), free: svc.RoundOf(number) == nil})
	}
	ended := k.rounds
	k.rounds = nil
	for _, record := range svc.CanaryRounds {
		i := slices.IndexFunc(ended, func(round *rollout.Round) bool { return round.Sides[0].Run.Id == record.Sides[0].Run.Id })
		if i < 0 {
			ended, i = append(ended, rollout.NewRound(k.Term, svc, record)), len(ended)
		}
		ended[i].CanaryRound = record
		k.rounds = append(k.rounds, ended[i])
		ended = slices.Delete(ended, i, i+1)
	}
	for _, round := range ended {
		k.noteEnded(svc, round)
	}
}

func (k *Canaries) noteEnded(svc *state.Service, round *rollout.Round) {
	k.stuck.noteEnded(round, buildsOfTrain(svc), k.Now())
	c := svc.CommitByID(round.Sides[0].Release.Commit)
	if c.GetCanary().GetResult() == api.CanaryRun_RESULT_PASSED && c.Rebuilds == 0 && c.Canary.Trial == "" {
		// A commit that had to wait for a group is no guide to one that does not, so a longer delay counts for little.
		delay := k.Now() - fleet.Millis(c.Seen.FleetMs)
		k.usualDelay = cmp.Or(k.usualDelay, delay)
		k.usualDelay += (min(delay, k.usualDelay*11/10) - k.usualDelay) / 4
	}
}

// LiveGroups counts the groups that could judge a build now.
func (k *Canaries) LiveGroups() (n int) {
	dead := k.stuck.dead()
	for _, g := range k.groups {
		if g.trusted.GetCardinality() > g.trusted.AndCardinality(dead) && !g.Borrowed {
			n++
		}
	}
	return n
}

// GateTrain reports whether the train must wait for the canaries. A new leader assumes so until hosts have had time to report.
func (k *Canaries) GateTrain(svc *state.Service) bool {
	if svc.Spec.Policy.Canary == nil || svc.Canaries().IsEmpty() {
		return false
	}
	return k.LiveGroups() > 0 || !wavesCanStandIn(svc) || !k.HadTimeForReports() || len(k.groups) == 0 && svc.Running() == nil
}

// wavesCanStandIn reports whether a build that no canary can try may ship all the same, because a few hosts bake it before the rest get it.
func wavesCanStandIn(svc *state.Service) bool {
	return len(svc.Spec.Policy.WavesPercent) > 1 && svc.Spec.Policy.BakeMs > 0
}

// Decide returns the commands that are due, most urgent first, and the work that the rounds need done. Each command concerns
// different groups, so they may wait for their permits together and be committed in any order.
func (k *Canaries) Decide(svc *state.Service) (commands []*api.Command, work rollout.Decision) {
	if svc.Deleted {
		return nil, work
	}
	work.AgainWithin = k.againWithin(svc)
	if layout := k.newLayout(svc); layout != nil {
		return []*api.Command{{Kind: &api.Command_GroupCanaries{GroupCanaries: layout}}}, work
	}
	if begin := k.dueRound(svc); begin != nil {
		commands = append(commands, &api.Command{Kind: &api.Command_BeginRound{BeginRound: begin}})
	}
	// A group whose run is about to pass can take its next at once, and so is as good as free, unless that pass makes a suspect.
	passing := map[*canaryGroup]*api.EndCanaryRound{}
	var available []*canaryGroup
	for _, round := range k.rounds {
		d := round.Decide(svc)
		work.Challenges, work.Analyses = append(work.Challenges, d.Challenges...), append(work.Analyses, d.Analyses...)
		end := d.Command.GetEndCanaryRound()
		if d.Command == nil || k.holdsBack(svc, round, end) {
			continue
		}
		commands = append(commands, d.Command)
		if len(end.GetSides()) != 1 || end.Sides[0].Result != api.CanaryRun_RESULT_PASSED {
			continue
		}
		if e := svc.Line().Entry(svc.CommitByID(round.Sides[0].Run.Commit)); round.Sides[0].Run.Trial == "" && (e == nil || e.Urgency != judge.Blocking) {
			g := k.groups[round.Groups[0]-1]
			passing[g], available = end, append(available, g)
		}
	}
	if r := svc.Running(); fleet.IsRotation(r) && r.StageIndex == 0 { // A run would take the new secret away from a canary, and soon be outdated.
		return commands, work
	}
	for _, p := range k.plan(svc, append(available, k.freeGroups()...)) {
		if end := passing[p.group]; end != nil {
			end.Next = p.start
		} else {
			commands = append(commands, &api.Command{Kind: &api.Command_StartCanaryRound{StartCanaryRound: p.start}})
		}
	}
	return commands, work
}

// againWithin says how soon the canaries must be looked at again. Probes, retries and rounds come after pauses.
func (k *Canaries) againWithin(svc *state.Service) time.Duration {
	mayBeTried := func(e *judge.Entry) bool { return e.Waits || e.OnTrial } // The train may have gone past one that is held.
	probesHosts := len(svc.DoubtedHosts) > 0 || svc.Incident(api.Incident_KIND_PROGRAMS) != nil
	switch {
	case len(k.rounds) > 0:
		return rollout.Urgently
	case probesHosts || slices.ContainsFunc(svc.Line(), mayBeTried):
		return rollout.Leisurely
	}
	return 0
}

// freeGroups returns the free groups, best first.
func (k *Canaries) freeGroups() []*canaryGroup {
	free := slices.DeleteFunc(slices.Clone(k.groups), func(g *canaryGroup) bool { return !g.free })
	slices.SortStableFunc(free, longestFreeFirst)
	return free
}

// longestFreeFirst puts last a group that has only just been freed. Its hosts may still be returning to the stable release, and then
// have permits that must run out.
func longestFreeFirst(a, b *canaryGroup) int {
	return cmp.Compare(a.Freed.GetFleetMs(), b.Freed.GetFleetMs())
}

// newLayout returns the groups that the canaries should form, or nil if they do already. The hosts are dealt to the groups
// like cards, region by region and rack by rack, so each group spans as many of both as it can.
func (k *Canaries) newLayout(svc *state.Service) *api.GroupCanaries {
	borrowed, _ := k.hostToBorrow(svc)
	hosts, layout := svc.Canaries(), &api.GroupCanaries{BorrowedHost: borrowed}
	grouped, groups, borrowed := roaring.New(), 0, uint32(0)
	for _, g := range k.groups {
		if g.Borrowed {
			borrowed = g.hosts.Minimum()
		} else {
			grouped.Or(g.hosts)
			groups++
		}
	}
	if r := svc.Running(); r != nil && !hosts.Equals(grouped) {
		hosts.AndNot(fleet.Hosts(r.CountedHosts)) // They become canaries when the rollout ends.
	}
	wanted := fleet.CanaryGroups(svc.Spec, fleet.Count(hosts), svc.Good()...)
	if hosts.Equals(grouped) && wanted == groups && layout.BorrowedHost == borrowed {
		return nil
	}

	var deck []uint32
	for _, region := range k.State.Regions() {
		for _, rack := range region.Racks {
			deck = append(deck, roaring.And(rack.Hosts, hosts).ToArray()...)
		}
	}
	for first := range wanted {
		group := roaring.New()
		for i := first; i < len(deck); i += wanted {
			group.Add(deck[i])
		}
		layout.Groups = append(layout.Groups, fleet.EncodeHosts(group))
	}
	return layout
}

// hostToBorrow returns the counted host that is to show when an incident is over, if one is needed because no canary can, or they may be broken. It is
// zero, though needed, while the right host is silent.
func (k *Canaries) hostToBorrow(svc *state.Service) (host uint32, needed bool) {
	if !svc.MayBorrow() || svc.Stable() == nil {
		return 0, false
	}
	incident := svc.Incident(api.Incident_KIND_PROGRAMS)
	hosts, silent := k.HostsInRegions(incident.Regions), roaring.New()
	if k.HadTimeForReports() {
		silent = roaring.AndNot(hosts, k.Reports.Present())
		hosts.AndNot(silent)
	}
	if k.besideCanaries && !k.mayBeTheCanaries(svc, incident) {
		return 0, false
	}
	if k.besideCanaries && !k.HostsInRegions(incident.Regions).Intersects(svc.Countable()) {
		hosts = k.Reports.Present().Clone() // Those regions have nothing but canaries.
	}
	hosts.And(svc.Countable())
	// The hosts that failed may be broken themselves, so another is better, unless its healthy program would have to be stopped.
	failed := k.State.HostsNamed(incident.FailedOn)
	best := roaring.AndNot(hosts, failed)
	if svc.Spec.Run.Replace == api.Run_REPLACE_STOP_FIRST {
		probed, until := k.probedSince(svc, incident)
		failed.Or(probed)
		best = roaring.And(hosts, failed)
		failed.And(svc.Countable())
		if failed.Or(svc.Canaries()); best.IsEmpty() && silent.Intersects(failed) && k.Now() < until+restAfterTimeout {
			return 0, true // One that has nothing to lose may soon be back.
		}
	}
	if last := len(k.groups) - 1; last >= 0 && k.groups[last].Borrowed && k.groups[last].hosts.Intersects(hosts) {
		host := k.groups[last].hosts.Minimum()
		if !k.hasHadItsTurn(svc, incident, host) {
			return host, true
		}
		if svc.Spec.Run.Replace != api.Run_REPLACE_STOP_FIRST {
			best = hosts
		}
		all := append(best.ToArray(), host)
		return all[max(0, slices.IndexFunc(all, func(other uint32) bool { return other > host }))], true
	}
	for _, choice := range []*roaring.Bitmap{best, hosts} {
		if choice = k.Tracker(svc.Name()).Dispensable(svc, choice); !choice.IsEmpty() {
			return choice.Minimum(), true
		}
	}
	return 0, false
}

// probedSince returns the hosts of the runs since an incident began, and the fleet time at which the last of those ended.
func (k *Canaries) probedSince(svc *state.Service, incident *api.Incident) (hosts *roaring.Bitmap, until time.Duration) {
	hosts, until = roaring.New(), fleet.Millis(incident.Began.FleetMs)
	for _, run := range slices.Backward(svc.CanaryRuns) {
		if run.Ended.FleetMs < incident.Began.FleetMs {
			break
		}
		hosts.Or(k.State.HostsNamed(run.Hosts))
		until = max(until, fleet.Millis(run.Ended.FleetMs))
	}
	return hosts, until
}

// hasHadItsTurn reports whether a borrowed host has been probing in vain for long. It may be broken itself, or too far away to get
// a permit in time.
func (k *Canaries) hasHadItsTurn(svc *state.Service, incident *api.Incident, host uint32) bool {
	for _, run := range slices.Backward(svc.CanaryRuns) {
		if run.Started.FleetMs >= incident.Began.FleetMs && k.ranOnCanaries(svc, run) {
			continue
		}
		if run.Started.FleetMs < incident.Began.FleetMs || !k.State.HostsNamed(run.Hosts).Contains(host) {
			break
		}
		if k.Now() > fleet.Millis(run.Ended.FleetMs)+restAfterTimeout {
			return true
		}
	}
	return false
}

// heldByIncident makes the train wait while an incident lasts. If no host is left to probe for its end, the train goes on,
// and a rollout serves as the probe.
func (k *Canaries) heldByIncident(svc *state.Service) rollout.Wait {
	incident := svc.Incident(api.Incident_KIND_PROGRAMS)
	if _, borrows := k.hostToBorrow(svc); incident == nil || k.HadTimeForReports() && len(k.groupsIn(svc, incident)) == 0 && !borrows {
		return rollout.Wait{}
	}
	return rollout.Waitf("the end of an incident: %s", fleet.Line(incident.Reason, fleet.MaxTroubleBytes))
}

// onlyLaterStageFails reports whether an incident is being probed in a stage after the first. A commit that cures it can
// get there only through the canaries and the first stage, so those keep taking new commits.
func (k *Canaries) onlyLaterStageFails() bool {
	return len(k.groups) > 0 && k.groups[len(k.groups)-1].Stage > 0 && !k.besideCanaries
}

// ScopesBeforeSuccess returns the canaries' permits that the running rollout's success will revoke, once that is near. They
// are held back from then on, so that they run out during the last bake and not after it.
func (k *Canaries) ScopesBeforeSuccess(svc *state.Service) (scopes []fleet.Scope) {
	r := svc.Running()
	if r == nil || r.StageIndex > 0 || !track.InLastWave(r) || svc.Stable() == nil {
		return nil
	}
	if ends, baking := track.BakedAt(r); !baking || k.Now() < ends-fleet.PermitDrain || k.Now() > ends+fleet.AttestationLife {
		return nil
	}
	for _, g := range k.groups {
		scopes = append(scopes, fleet.Scope{Group: fleet.CanaryPermitGroup(g.number), Release: svc.Stable().Id})
	}
	return scopes
}

// roundOf returns the round whose first run this is, or nil if that has ended.
func (k *Canaries) roundOf(run *api.CanaryRun) *rollout.Round {
	return lists.At(k.rounds, slices.IndexFunc(k.rounds, func(round *rollout.Round) bool { return round.Sides[0].Run.Id == run.GetId() }))
}

// Status describes the canaries, or is nil for a service that has none.
func (k *Canaries) Status(svc *state.Service) *api.CanaryStatus {
	if svc.Spec.Policy.Canary == nil {
		return nil
	}
	status := &api.CanaryStatus{Hosts: uint32(fleet.Count(svc.Canaries())), LiveGroups: uint32(k.LiveGroups())}
	for _, g := range svc.CanaryGroups {
		if !g.Borrowed {
			status.Groups++
		}
	}
	status.Running = svc.CurrentCanaryRuns()
	return status
}
