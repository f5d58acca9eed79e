package rollout

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// restAfterTimeout is how long a group counts as dead after one of its runs has run out of time. Its hosts report but
	// cannot try builds, and if that is so of every group the train must not wait for them.
	restAfterTimeout = 10 * time.Minute
	// flakyForRuns is for how many runs a host is not believed, after a build that passed has failed on it.
	flakyForRuns = 50
)

// canaries keeps one service's groups of canaries busy. canaryqueue.go says which builds need them, and canaryrun.go
// judges each run.
type canaries struct {
	*term
	// groups has an entry for each group in the replicated state, as of the service's change at readIndex.
	groups    []*canaryGroup
	readIndex uint64
	// flaky are the hosts on which a build that passed has recently failed.
	flaky *roaring.Bitmap
	// suspects and hidden are what the service's Suspects and HiddenByCulprits returned.
	suspects, hidden []*api.Commit
	// runs has the runs that have not ended, by id.
	runs map[string]*canaryRun
	// restingUntil says, by group number, when a group whose run timed out is tried again.
	restingUntil map[uint32]time.Duration
	// usualDelay is a moving average of the time from a commit's merge to its pass, or zero before the first.
	usualDelay time.Duration
	// queue is what the last call of observe found.
	queue canaryQueue
}

type canaryGroup struct {
	*api.CanaryGroup
	number uint32
	hosts  *roaring.Bitmap
	// live are the hosts that could try a build now: they are reporting, and the stable build does not keep failing on them.
	live *roaring.Bitmap
}

func newCanaries(t *term) *canaries {
	return &canaries{term: t, runs: map[string]*canaryRun{}, restingUntil: map[uint32]time.Duration{}}
}

// observe brings the groups, their runs and the queue up to date with the replicated state and the hosts' reports.
func (k *canaries) observe(svc *state.Service) {
	if k.readIndex != svc.ChangedIndex {
		k.read(svc)
	}
	stableFails := k.reports.hosts(svc.Name(), api.Fact_KIND_KEEPS_FAILING, svc.Stable().GetRollout())
	for _, g := range k.groups {
		g.live = roaring.And(g.hosts, k.reports.Present())
		g.live.AndNot(stableFails)
		if k.now() < k.restingUntil[g.number] {
			g.live.Clear()
		}
		if g.Run != nil {
			k.runs[g.Run.Id].observe(svc, g, roaring.Or(k.flaky, roaring.And(g.hosts, stableFails)))
		}
	}
	k.queue = k.review(svc)
}

func (k *canaries) read(svc *state.Service) {
	k.readIndex, k.groups = svc.ChangedIndex, nil
	runs := map[string]*canaryRun{}
	for i, g := range svc.CanaryGroups {
		k.groups = append(k.groups, &canaryGroup{CanaryGroup: g, number: uint32(i + 1), hosts: state.Hosts(g.Hosts)})
		if g.Run == nil {
			continue
		}
		if runs[g.Run.Id] = k.runs[g.Run.Id]; runs[g.Run.Id] == nil {
			runs[g.Run.Id] = newCanaryRun(k, g)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(k.runs)) {
		if runs[id] == nil {
			k.noteEnded(svc, k.runs[id])
		}
	}
	k.runs, k.suspects, k.hidden = runs, svc.Suspects(), svc.HiddenByCulprits()

	k.flaky = roaring.New()
	for _, run := range svc.CanaryRuns[max(0, len(svc.CanaryRuns)-flakyForRuns):] {
		if run.Result == api.CanaryRun_RESULT_PASSED {
			k.flaky.Or(k.hostsNamed(run.FailedOn))
		}
	}
}

func (k *canaries) noteEnded(svc *state.Service, run *canaryRun) {
	if run.timedOut {
		k.restingUntil[run.group.number] = k.now() + restAfterTimeout
	}
	c := svc.CommitByID(run.release.Commit)
	if c.GetCanary().GetResult() == api.CanaryRun_RESULT_PASSED && c.Rebuilds == 0 {
		// A commit that had to wait for a group is no guide to one that does not, so a longer delay counts for little.
		delay := k.now() - fleet.Millis(c.Seen.FleetMs)
		k.usualDelay = cmp.Or(k.usualDelay, delay)
		k.usualDelay += (min(delay, k.usualDelay*11/10) - k.usualDelay) / 4
	}
}

func (t *term) hostsNamed(names []string) *roaring.Bitmap {
	hosts := roaring.New()
	for _, name := range names {
		hosts.Add(t.state.Node(name).GetNumber())
	}
	return hosts
}

// liveGroups counts the groups that could try a build now.
func (k *canaries) liveGroups() (n int) {
	for _, g := range k.groups {
		if !g.live.IsEmpty() {
			n++
		}
	}
	return n
}

func (k *canaries) freeGroups() (n int) {
	for _, g := range k.groups {
		if g.Run == nil {
			n++
		}
	}
	return n
}

// gateTrain reports whether the train must wait for the canaries. A new leader assumes so until hosts have had time to report.
func (k *canaries) gateTrain(svc *state.Service) bool {
	if svc.Spec.Policy.Canary == nil || k.state.Canaries(svc).IsEmpty() {
		return false
	}
	return k.liveGroups() > 0 || !k.hadTimeForReports() || len(k.groups) == 0 && svc.Running() == nil
}

// decide returns the commands that are due, most urgent first, and the challenges to send. Each command concerns
// different groups, so they may wait for their permits together and be committed in any order.
func (k *canaries) decide(svc *state.Service) (commands []*api.Command, challenges []*api.Challenge) {
	if layout := k.newLayout(svc); layout != nil {
		return []*api.Command{{Kind: &api.Command_GroupCanaries{GroupCanaries: layout}}}, nil
	}
	wanted := slices.Clone(k.queue.wanted)
	var free []*canaryGroup
	for _, g := range k.groups {
		if g.Run == nil {
			free = append(free, g)
		}
	}
	// The group that was freed last holds the nearest delta base. But one that has only just returned to the stable release
	// has permits that must run out first.
	sinceSettled := func(g *canaryGroup) time.Duration {
		since := k.now() - fleet.Millis(g.Freed.GetFleetMs()) - fleet.PermitDrain
		if since < 0 {
			return k.now() - since
		}
		return since
	}
	slices.SortStableFunc(free, func(a, b *canaryGroup) int { return cmp.Compare(sinceSettled(a), sinceSettled(b)) })

	for _, g := range k.groups {
		if g.Run == nil {
			continue
		}
		run := k.runs[g.Run.Id]
		cmd := run.decide(svc)
		if end := cmd.GetEndCanaryRun(); end.GetResult() == api.CanaryRun_RESULT_PASSED {
			end.Next = k.takeWanted(&wanted, g, true)
		}
		if cmd != nil {
			commands = append(commands, cmd)
		}
		for _, proofs := range run.allProofs() {
			challenges = append(challenges, proofs.due(k.now())...)
		}
	}
	for _, g := range free {
		start := k.takeWanted(&wanted, g, true)
		if start == nil {
			start = k.takeWanted(&wanted, g, false) // The group can fetch a build while the stores do.
		}
		if start != nil {
			commands = append(commands, &api.Command{Kind: &api.Command_StartCanaryRun{StartCanaryRun: start}})
		}
	}
	return commands, challenges
}

// takeWanted removes the most urgent run that a group could make from the list, and returns its start, or nil.
func (k *canaries) takeWanted(wanted *[]wantedRun, g *canaryGroup, ready bool) *api.StartCanaryRun {
	i := slices.IndexFunc(*wanted, func(w wantedRun) bool { return w.ready == ready && k.suits(g, w) })
	if i < 0 {
		return nil
	}
	w := (*wanted)[i]
	*wanted = slices.DeleteFunc(*wanted, func(other wantedRun) bool { return other.build == w.build })
	return &api.StartCanaryRun{Group: g.number, Commit: w.commit.Id, Build: w.build}
}

// suits reports whether a group has a live host that could add to what is known about a build.
func (k *canaries) suits(g *canaryGroup, w wantedRun) bool {
	for number := range roaring.Values(g.live) {
		if host := k.state.Host(number); (w.region == "" || host.Region == w.region) && !slices.Contains(w.failedOn, host.Name) {
			return true
		}
	}
	return false
}

// possible reports whether any group, free or not, suits a run.
func (k *canaries) possible(w wantedRun) bool {
	return slices.ContainsFunc(k.groups, func(g *canaryGroup) bool { return k.suits(g, w) })
}

// newLayout returns the groups that the canaries should form, or nil if they do already. The hosts are dealt to the groups
// like cards, region by region and rack by rack, so each group spans as many of both as it can.
func (k *canaries) newLayout(svc *state.Service) *api.GroupCanaries {
	hosts := k.state.Canaries(svc)
	if hosts.IsEmpty() && len(k.groups) == 0 {
		return nil
	}
	grouped := roaring.New()
	for _, g := range k.groups {
		grouped.Or(g.hosts)
	}
	if r := svc.Running(); r != nil && !hosts.Equals(grouped) {
		hosts.AndNot(state.Hosts(r.CountedHosts)) // They become canaries when the rollout ends.
	}
	groups := fleet.CanaryGroups(svc.Spec.Policy.Canary, count(hosts))
	if hosts.Equals(grouped) && groups == len(k.groups) {
		return nil
	}

	var deck []uint32
	for _, region := range k.state.Regions() {
		for _, rack := range region.Racks {
			deck = append(deck, roaring.And(rack.Hosts, hosts).ToArray()...)
		}
	}
	layout := &api.GroupCanaries{}
	for first := range groups {
		group := roaring.New()
		for i := first; i < len(deck); i += groups {
			group.Add(deck[i])
		}
		layout.Groups = append(layout.Groups, fleet.EncodeHosts(group))
	}
	return layout
}

// scopesBeforeSuccess returns the canaries' permits that the running rollout's success will revoke, once that is near. They
// are held back from then on, so that they run out during the last bake and not after it.
func (k *canaries) scopesBeforeSuccess(svc *state.Service) (scopes []fleet.Scope) {
	r := svc.Running()
	if r == nil || r.StageIndex > 0 || !state.InLastWave(r) || svc.Stable() == nil {
		return nil
	}
	if ends, baking := state.BakedAt(r); !baking || k.now() < ends-fleet.PermitDrain || k.now() > ends+fleet.AttestationLife {
		return nil
	}
	for _, g := range k.groups {
		scopes = append(scopes, fleet.Scope{Group: fleet.CanaryPermitGroup(g.number), Release: svc.Stable().Id})
	}
	return scopes
}

func (k *canaries) takeProofs(batch *api.ProofBatch) {
	for _, run := range k.runs {
		for _, proofs := range run.allProofs() {
			proofs.take(k.term, batch)
		}
	}
}

// status describes the canaries, or is nil for a service that has none.
func (k *canaries) status(svc *state.Service) *api.CanaryStatus {
	if svc.Spec.Policy.Canary == nil {
		return nil
	}
	status := &api.CanaryStatus{
		Hosts: uint32(count(k.state.Canaries(svc))), Groups: uint32(len(svc.CanaryGroups)), LiveGroups: uint32(k.liveGroups()),
	}
	for _, g := range svc.CanaryGroups {
		if g.Run != nil {
			status.Running = append(status.Running, g.Run)
		}
	}
	return status
}
