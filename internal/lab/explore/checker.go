package explore

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/hostdriver"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

const (
	// freshWithin is how long before the leader's decision a counted host must last have been healthy.
	freshWithin = 3200 * ms
	// unseenDamage is how long a flipped bit can escape the check before a start.
	unseenDamage = 5 * time.Second
	// backWithin is how long a host may go on serving a barred build that its goal no longer assigns to it. The time
	// counts only while no fault is in force.
	backWithin = 20 * time.Second
	// electionCost is the most that each election after the first may add to a rollout.
	electionCost = 5 * time.Second
)

// A checker is the world's Observer, and holds all that it sees against the promises. It works from what hosts really do,
// and not from what they report.
type checker struct {
	commits commitMemory

	w *run

	rollouts  []*watched
	started   map[string]string // rollout, by key
	goals     map[uint64]*api.Goal
	successes []success
	periods   map[*host][]period
	// offGoal is when each host was last seen not to be serving a build that has been taken from it.
	offGoal map[*host]time.Duration
	orders  map[*api.SupervisorOrder]knowledge
	// lastShown identifies the record that Shown last looked at.
	lastShown uint64
	// knownToAll is a build whose withdrawal every host is able to hear of, or else empty.
	knownToAll string
	order      stageOrder

	attempts map[*world.Program]*attempt
	// readyAt has the times at which some program got ready on each host, and cutAt those at which the host lost its power.
	readyAt, cutAt map[string][]time.Duration
	// accused has the bars and the culprits that stood at the last entry of the log.
	accused map[string]bool
	changes map[string]change // by mark
	// newestSecret is the mark of the version that the first stage had, or was getting, at the last entry of the log.
	newestSecret string
	// borrowed has the counted hosts that have stood in for canaries.
	borrowed map[uint32]bool
	// incidents has the kinds of incident that were going on at the last entry of the log.
	incidents map[api.Incident_Kind]bool
	replicas  replicaWatch
	// restarts has the order of each, by its id.
	restarts map[string]*api.RestartRequest
	// lateForRestart has the hosts without which some restart has succeeded.
	lateForRestart []*host
}

// A success is the commit of a rollout's success.
type success struct {
	build   *build
	at      time.Duration
	rollout string
}

// A watched is what the checker knows of one rollout.
type watched struct {
	id         string
	acceptedAt time.Duration
	// elections is how many there had been when it was accepted, and excused how long no majority has existed since.
	elections int
	excused   time.Duration
	waves     int
	// When a leader last proposed that a wave was reached, and that the rollout had succeeded.
	reachedAt, successAt time.Duration
	// seenRunning is set once anybody could have been told that it was accepted, and ending once anybody could have been
	// told how it ended.
	seenRunning bool
	ending      *api.Ending
	// undone is set once it has been shown as rolled back or withdrawn.
	undone bool
	// withdrawnIn is the epoch of the goal that took back its success, or zero.
	withdrawnIn uint64
	// takenBackAt is when its rollback or withdrawal was committed, or zero.
	takenBackAt time.Duration
	isTryout    bool
	restart     *api.RestartRequest
}

// A period is a time in which a host served one release, healthy and without a break. An open one has no end.
type period struct {
	release, restartOf, build string
	from, to                  time.Duration
}

// knowledge is what an agent knew when it gave an order.
type knowledge struct {
	goal   *api.Goal
	cutOff bool
}

func newChecker(w *run) *checker {
	return &checker{
		w: w, replicas: newReplicaWatch(), started: map[string]string{}, goals: map[uint64]*api.Goal{},
		periods: map[*host][]period{}, offGoal: map[*host]time.Duration{}, orders: map[*api.SupervisorOrder]knowledge{},
		attempts: map[*world.Program]*attempt{}, changes: map[string]change{}, borrowed: map[uint32]bool{},
		incidents: map[api.Incident_Kind]bool{}, readyAt: map[string][]time.Duration{}, cutAt: map[string][]time.Duration{},
		restarts: map[string]*api.RestartRequest{},
	}
}

func (c *checker) watching(id string) *watched {
	i := slices.IndexFunc(c.rollouts, func(r *watched) bool { return r.id == id })
	if i < 0 {
		c.rollouts = append(c.rollouts, &watched{id: id, acceptedAt: c.w.now(), elections: c.w.counts[Elections]})
		i = len(c.rollouts) - 1
	}
	return c.rollouts[i]
}

func (c *checker) Elected(t *world.Term, lostEntries int) {
	c.w.counts[Elections]++
	if lostEntries > 0 {
		c.w.counts[LossyElections]++
	}
	c.w.note("%s leads term %d; %d entries are lost", t.Name, t.Number, lostEntries)
}

// Proposed notes when the leader that can commit made a decision.
func (c *checker) Proposed(t *world.Term, cmd *api.Command) {
	if t != c.w.Log.Current {
		return
	}
	if reach := cmd.GetReachWave(); reach != nil {
		c.watching(reach.Rollout).reachedAt = c.w.now()
	}
	if success := cmd.GetSucceed(); success != nil {
		c.watching(success.Rollout).successAt = c.w.now()
		if strike := c.w.onSuccessProposed; strike != nil {
			strike(t)
		}
	}
}

func (c *checker) Committed(cmd *api.Command, result state.Result) {
	if cmd.Service == "" && cmd.GetBeginTerm() == nil || len(c.w.Log.Truth.Services()) == 0 {
		return
	}
	w, svc := c.w, c.w.service()
	w.note("commit %T; epoch %d; rollout %q; error %v", cmd.Kind, svc.Goal.Epoch, result.Rollout, result.Err)
	if result.Err != nil {
		return
	}
	c.noteChange(cmd)
	c.checkHorizon()
	c.checkPins(cmd)
	c.followTurns(cmd)
	if c.checkTryouts(cmd); cmd.Tryout != "" || c.checkRestarts(cmd) {
		return
	}
	c.checkHotfixes(cmd)
	c.checkStandingOrders()
	c.checkSecretRollback(cmd)
	if r := svc.Running(); r != nil && !slices.ContainsFunc(c.rollouts, func(seen *watched) bool { return seen.id == r.Id }) {
		c.watching(r.Id)
		w.note("rollout %s is of build %s from %q, with %v", r.Id, fleet.Short(r.Release.Build), r.Release.Commit, marksOf(r.Release.Run))
		c.checkOnBranch(r)
		c.checkChanges(r)
	}
	if cmd.GetSucceed() != nil {
		c.checkShipped(svc.Latest())
	} else if cmd.GetFail() != nil {
		c.checkUndecided(svc.Latest())
	}
	c.noteWithdrawals()
	c.noteIncidents()
	c.checkAccusations()
	c.checkStages(cmd, result.Rollout)
	switch kind := cmd.Kind.(type) {
	case *api.Command_EndCanaryRound:
		c.checkRoundEnding(kind.EndCanaryRound)
	case *api.Command_GroupCanaries:
		c.noteBorrowing(kind.GroupCanaries.BorrowedHost)
	case *api.Command_LetSwitch:
		w.counts[TurnsGiven]++
	case *api.Command_LiftBar:
		w.counts[BarsLifted]++
	case *api.Command_Depart:
		c.checkPassedCanaries(svc.Running())
	case *api.Command_StartRollout:
		if first := c.started[cmd.Key]; first != result.Rollout &&
			slices.ContainsFunc(svc.Rollouts, func(r *api.Rollout) bool { return r.Id == first }) {
			w.violate("P8", "one order started both rollout %s and rollout %s", first, result.Rollout)
		}
		c.started[cmd.Key] = result.Rollout
	case *api.Command_BuildStored:
		if b := svc.Build(kind.BuildStored.Build); b.GetReady() != nil && len(b.Stores) < 2 {
			w.violate("P7", "build %s is ready, but is only in %v", fleet.Short(b.Id), b.Stores)
		}
	case *api.Command_Succeed:
		c.checkSuccess(svc.Latest())
	case *api.Command_OpenWave:
		r, seen := svc.Running(), c.watching(kind.OpenWave.Rollout)
		if opened := len(r.Waves) > seen.waves; opened && len(r.Waves) > 1 && r.Waves[len(r.Waves)-2].PromotedBy == "" {
			if baked := w.now() - seen.reachedAt; baked < fleet.Millis(c.w.spec.Policy.BakeMs)*98/100 {
				w.violate("P6", "wave %d of rollout %s opened after a bake of %v", len(r.Waves), r.Id, baked)
			}
		}
		seen.waves = len(r.Waves)
	case *api.Command_Rollback:
		_, undone, _ := w.Log.Truth.FindRollout(result.Rollout)
		if undone.GetWithdrawal() != nil && svc.ChangedIndex == w.Log.Truth.Index() {
			w.counts[Withdrawals]++
		}
	}
}

// checkSuccess counts the hosts that really were healthy through the last bake.
func (c *checker) checkSuccess(r *api.Rollout) {
	w, healthy, counted, uncounted := c.w, 0, 0, c.checkUncounted(r)
	c.successes = append(c.successes, success{w.source.buildOf[r.Release.Build], w.now(), r.Id})
	for _, h := range w.hosts {
		if h.stage() != int(r.StageIndex) || slices.Contains(uncounted, h.Name) {
			continue
		}
		if h.isCanary() {
			if !slices.Contains(r.Ending.Canaries, h.Name) {
				w.violate("P6", "rollout %s does not name the canary %s", r.Id, h.Name)
			}
			continue
		}
		counted++
		listed := slices.ContainsFunc(r.Ending.Missing, func(m *api.MissingHost) bool { return m.Name == h.Name })
		switch {
		case c.hasBaked(h, r):
			healthy++
		case !listed:
			w.violate("P6", "rollout %s counted %s, which was not healthy on it through the last bake", r.Id, h.Name)
		}
	}
	if healthy*1000 < counted*995 {
		w.violate("P6", "rollout %s succeeded with %d of %d hosts healthy", r.Id, healthy, counted)
	}
}

// Shown requires that nothing a leader has shown is ever taken back.
func (c *checker) Shown(t *world.Term, svc *state.Service) {
	w := c.w
	mark := t.Number<<32 | svc.ChangedIndex
	if mark == c.lastShown {
		return
	}
	c.lastShown = mark
	for _, seen := range c.rollouts {
		r := svc.Rollout(seen.id)
		if r == nil {
			if forgotten := seen.isTryout && seen.ending != nil; seen.seenRunning && !forgotten && t == w.Log.Current {
				w.violate("P10", "rollout %s was accepted, and is gone", seen.id)
			}
			continue
		}
		switch ending := r.Ending; {
		case ending == nil && seen.ending != nil && t == w.Log.Current:
			w.violate("P1", "rollout %s had ended as %v, and is running again", seen.id, seen.ending.Outcome)
		case ending == nil:
			seen.seenRunning = true
		default:
			c.noteEnding(seen, ending)
			if !seen.undone && !seen.isTryout && !fleet.IsRestart(r) && (ending.Outcome == api.Outcome_OUTCOME_ROLLED_BACK || r.Withdrawal != nil) {
				seen.undone = true
				c.noteUndone(r, svc.Spec.Run)
			}
		}
	}
}

func (c *checker) EndingShown(r *api.Rollout) { c.noteEnding(c.watching(r.Id), r.Ending) }

// noteEnding requires that a rollout's ending never changes once it has been shown.
func (c *checker) noteEnding(seen *watched, ending *api.Ending) {
	w := c.w
	switch {
	case seen.ending == nil:
		seen.ending = proto.CloneOf(ending)
		w.note("rollout %s is shown as %v: %s", seen.id, ending.Outcome, ending.Reason)
		if ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED {
			w.counts[Successes]++
		} else {
			w.counts[Rollbacks]++
		}
	case !proto.Equal(ending, seen.ending):
		w.violate("P1", "the ending of rollout %s changed from %v to %v", seen.id, seen.ending, ending)
	}
}

func (c *checker) GoalPublished(goal *api.Goal) {
	if earlier := c.goals[goal.Epoch]; earlier != nil && !proto.Equal(earlier, goal) {
		c.w.violate("P10", "two different goals have the epoch %d", goal.Epoch)
	}
	c.goals[goal.Epoch] = goal
}

func (c *checker) AgentStarting(h *world.Host) hostdriver.Tracer {
	host := c.w.hostNamed[h.Name]
	host.agent = &agentRecord{host: host, answeredAt: c.w.now()}
	return host.agent
}

// Ordered notes what the agent knew, since a stop and a start without a permit are checked against that.
func (c *checker) Ordered(s *world.Supervisor, order *api.SupervisorOrder) {
	if order.Order != nil {
		h := c.w.hostNamed[s.Host.Name]
		c.orders[order] = knowledge{goal: h.agent.goal, cutOff: !knowsOfHealth(s.Heard, h.serving()) && h.agent.cutOff(c.w.now())}
	}
}

// knowsOfHealth reports whether the serving program is healthy, unless the last that the agent has heard of it is that it had failed.
func knowsOfHealth(heard *api.SupervisorState, serving *api.Program) bool {
	return serving.GetHealthy() && !slices.ContainsFunc(heard.GetPrograms(), func(p *api.Program) bool {
		return p.Id == serving.Id && p.Phase == api.Program_PHASE_SERVING && !p.Healthy
	})
}

func (c *checker) ProgramChanging(e world.ProgramEvent) {
	h, p, known := c.w.hostNamed[e.Host.Name], e.Program.Program, c.orders[e.Order]
	c.w.note("%s: build %s %v %s", h.Name, fleet.Short(p.Release.Build), e.Change, e.Cause)
	c.checkReplica(h, e, known.goal)
	c.noteAttempt(e)
	if e.Fails() {
		h.noteFailure(e)
	}
	switch {
	case e.Change == world.Starts:
		c.checkAlone(e.Supervisor, e.Program)
		c.checkIntact(h, p.Release)
		c.checkStartOfRestart(h, e)
		c.checkActivation(h, p.Release, known.goal, known.cutOff)
	case e.Change == world.Recovers && p.Phase == api.Program_PHASE_SERVING:
		c.nowServing(h, p.Release)
		return
	case e.Change == world.TakesTraffic:
		c.checkActivation(h, p.Release, known.goal, known.cutOff)
		c.nowServing(h, p.Release)
	case e.Change == world.IsStopped && e.Order.MakeWay != nil:
		c.checkMakingWay(h, e.Program, known)
	case e.Change == world.IsStopped:
		c.checkStop(h, p, known.goal)
	}
	if p.Phase == api.Program_PHASE_SERVING { // Whatever happens to a program that is serving ends its healthy period.
		c.nowServing(h, nil)
	}
}

func (c *checker) Rejected(by *world.Process, err error) {
	c.w.violate("bug", "%s rejected a message: %v", by.Name, err)
}

// allowed returns the releases that a goal lets a host activate: its own, and then its fallback.
func allowed(goal *api.Goal, h *host) []*api.Release {
	for _, a := range goal.GetAssignments() {
		if a.AllHosts || fleet.Hosts(a.Hosts).Contains(h.Number) {
			return []*api.Release{a.Release, a.Fallback}
		}
	}
	return []*api.Release{goal.GetStable(), goal.GetFallback()}
}

func (c *checker) assigns(h *host, release *api.Release) bool {
	return slices.ContainsFunc(allowed(c.w.service().Goal, h), func(r *api.Release) bool { return r.GetId() == release.Id || r.GetId() == idOf(release) })
}

// hasOnlyOlder reports whether the goal names the release as an older good one, and the host has nothing healthy and has just lacked
// a build that its goal puts first.
func (c *checker) hasOnlyOlder(h *host, release *api.Release, known *api.Goal) bool {
	lacked := slices.ContainsFunc(allowed(known, h), func(r *api.Release) bool {
		held := h.disk.find(r.GetBuild())
		return r != nil && (held == nil || c.w.now()-held.fetchedAt < fleet.PermitLife)
	})
	return lacked && slices.Contains(fleet.Assign(c.w.service().Goal, h.Node).OlderGood, release.Id) && c.w.service().Barred(release.Build) == nil &&
		!h.serving().GetHealthy()
}

// checkActivation looks at a start or a switch, as it happens.
func (c *checker) checkActivation(h *host, release *api.Release, known *api.Goal, cutOff bool) {
	c.w.counts[Activations]++
	c.checkStageOrder(h, release)
	succeeded := slices.ContainsFunc(c.successes, func(s success) bool { return s.build.id == release.Build })
	switch lastGood := succeeded && !slices.Contains(known.GetWithdrawn(), release.Build); {
	case cutOff && lastGood && release.Build != c.knownToAll:
		c.w.counts[CutOffStarts]++
	case c.assigns(h, release):
	case lastGood && c.hasOnlyOlder(h, release, known):
		c.w.counts[OlderStarts]++
	case c.w.service().Barred(release.Build) != nil:
		c.w.violate("P5", "%s activated build %s after its rollback", h.Name, fleet.Short(release.Build))
	default:
		c.w.violate("P4", "%s activated build %s, which the goal does not assign to it", h.Name, fleet.Short(release.Build))
	}
}

func (c *checker) checkIntact(h *host, release *api.Release) {
	if held := h.disk.find(release.Build); held == nil || held.damagedAt != 0 && c.w.now()-held.damagedAt > unseenDamage {
		c.w.violate("P2", "%s started build %s, which is missing or damaged there", h.Name, fleet.Short(release.Build))
	}
}

func (c *checker) checkStop(h *host, p *api.Program, known *api.Goal) {
	if p.Phase == api.Program_PHASE_SERVING && allowed(known, h)[0] != nil {
		c.w.violate("P3", "%s stopped the program that was serving", h.Name)
	}
}

// nowServing notes that a host has begun to serve a release, or nothing.
func (c *checker) nowServing(h *host, release *api.Release) {
	if periods := c.periods[h]; len(periods) > 0 && periods[len(periods)-1].to == 0 {
		periods[len(periods)-1].to = c.w.now()
	}
	if release != nil {
		c.periods[h] = append(c.periods[h], period{release: release.Id, restartOf: release.RestartOf, build: release.Build, from: c.w.now()})
	}
}

// checkTimeLimits runs once a second.
func (c *checker) checkTimeLimits() {
	w := c.w
	if len(w.Log.Electable()) == 0 {
		for _, seen := range c.rollouts {
			seen.excused += time.Second
		}
	}
	for _, r := range slices.DeleteFunc(w.service().Unsettled(), func(r *api.Rollout) bool { return r.Ending != nil }) {
		seen := c.watching(r.Id)
		limit := fleet.Millis(r.Policy.DeadlineMs) + seen.excused + electionCost*time.Duration(max(0, w.counts[Elections]-seen.elections-1))
		// A rollout whose rollback was shown and then lost has ended for all who asked. Shown checks that it stays so.
		if took := w.now() - seen.acceptedAt; took > limit && seen.ending == nil {
			w.violate("P1", "rollout %s has had no ending for %v", r.Id, took)
		}
	}
	for _, h := range w.hosts {
		p := h.serving()
		if p == nil || c.assigns(h, p.Release) || w.activeFaults > 0 || w.service().Barred(p.Release.Build) == nil {
			c.offGoal[h] = w.now()
		} else if w.now()-max(c.offGoal[h], w.calmSince) > backWithin {
			w.violate("P5", "%s still serves build %s, %v after its rollback", h.Name, fleet.Short(p.Release.Build), backWithin)
		}
	}
}

// unconverged says what has yet to happen before the fleet has converged, or nothing if it has.
func (c *checker) unconverged() string {
	w, svc := c.w, c.w.service()
	if svc.Stable().GetBuild() != w.source.tree().id {
		return fmt.Sprintf("%s has not shipped", w.source.head.id)
	}
	shown := map[string]*api.Commit{}
	for _, known := range c.commits.with(w.shownCommits()) {
		shown[known.Id] = known
	}
	for _, id := range w.source.branch {
		if w.source.isReverted(w.source.commits[id]) {
			if shown[id].GetRevertedBy() == "" {
				return fmt.Sprintf("%s has been reverted, and its author has not been told", id)
			}
		} else if shown[id].GetShipped() == nil {
			return fmt.Sprintf("%s has been lost", id)
		}
	}
	if mark := c.missingChange(); mark != "" {
		return fmt.Sprintf("the settings %s have been lost", mark)
	}
	for _, seen := range c.rollouts {
		if seen.seenRunning && seen.ending == nil {
			return fmt.Sprintf("rollout %s has no ending to show", seen.id)
		}
	}
	if why := c.unconvergedTryout(); why != "" {
		return why
	}
	if svc.Goal.Stable.GetId() != svc.Stable().GetId() {
		return "the last stage has not had the newest release"
	}
	for _, h := range w.hosts {
		if h.wantedPinned {
			if why := c.unconvergedPin(h); why != "" {
				return why
			}
		} else if idOf(h.serving().GetRelease()) != svc.Stable().GetId() {
			return fmt.Sprintf("%s is not on its goal", h.Name)
		}
	}
	return ""
}
