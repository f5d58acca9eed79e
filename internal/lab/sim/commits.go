package sim

import (
	"cmp"
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/branch"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/world"
	"github.com/fleetwave/fleetwave/internal/operator/diagnosis"
)

// Only the director changes a branch, or makes a build. A builder asks it to, through inDirector.

// A commit is one on a service's branch, with its build.
type commit struct {
	*branch.Commit
	build *build
	// reverts has the commits that its message says it reverts.
	reverts []string
	// named says that it has been shown as a culprit. It belongs to the leader's clock.
	named bool
}

// startBranch adds the commit of the first build. That is shipped by hand, so Fleetwave never hears of the commit.
func (svc *service) startBranch() {
	root := &branch.Plan{}
	root.Position, root.Start, root.Conduct.Behaviour = 1, new(svc.latest), svc.first.behaviour
	root.Takes, svc.flaked, svc.fates = svc.Build, map[string]bool{}, svc.w.Rand("builds", svc.Name)
	svc.branch.Service, svc.branch.Holds = svc.Name, svc.Holds()
	svc.branch.Merged("root", 0, svc.branch.Compose(root), root)
}

func (st *step) prepareCommits() error {
	svc := st.service
	st.mergeTimes = st.w.MergeTimes(st.number)
	st.plans = branch.Plans(st.w.Scenario, st.number, svc.latest, svc.nextPayload)
	// The size of the network's segments depends on that of the pieces, and must be known before any time passes.
	p, err := svc.payloadOf(svc.latest)
	if err == nil {
		st.w.cut(svc.Name, p.size, isWhole(st.Commits.Content))
	}
	return err
}

// mergeDue merges the commits whose time has come. The director's turns are less than gitTime apart, so no builder could
// have seen them sooner.
func (st *step) mergeDue() {
	for ; st.began > 0 && st.merged < len(st.plans) && st.began+st.mergeTimes[st.merged] <= st.w.Now(); st.merged++ {
		st.service.merge(st.plans[st.merged], st.began+st.mergeTimes[st.merged])
		if leader := st.w.world.Log.Leader(); st.merged == len(st.plans)-1 && leader != nil {
			for _, p := range diagnosis.Shortages(st.service.Name, leader.Status(st.service.Name).Shortage) {
				st.w.note("at the last merge, doctor would say: %s", p.Title)
			}
		}
	}
}

// merge takes its plan as Branch.Compose does.
func (svc *service) merge(plan *branch.Plan, at time.Duration) {
	if tree := svc.branch.Compose(plan); tree != nil {
		svc.addCommit(svc.branch.Merged(svc.nextCommitID(), at, tree, plan))
	}
}

// revert does what a builder does in git: it pushes one commit that reverts a culprit, and the commits that conflict with it.
func (svc *service) revert(culprit string) {
	reverted := svc.branch.ToRevert(culprit)
	tree, clean := svc.branch.Without(svc.branch.Head(), reverted)
	if len(reverted) == 0 || !clean {
		return
	}
	id := svc.nextCommitID()
	svc.addCommit(svc.branch.Pushed(id, svc.w.Now(), tree))
	svc.commits[id].reverts = reverted
	svc.merge(nil, svc.w.Now())
}

// sideOf returns the tree of a commit with some others reverted, and the commit that a builder pushes for that if there are any.
// Both are empty if those conflict with it.
func (svc *service) sideOf(id string, without []string) (s *side, pushed string) {
	c := svc.commits[id]
	if len(without) == 0 {
		return &side{tree: c.Tree, recipe: c.Recipe, step: c.Step, output: c.build}, ""
	}
	tree, clean := svc.branch.Without(c.Commit, without)
	if !clean {
		return nil, ""
	}
	s = &side{tree: tree, recipe: tree.Recipe(), step: c.Step}
	s.output = svc.buildOfTree(s.recipe, c.Step)
	if pushed = s.output.ID[:2*sha1.Size]; svc.branch.Commit(pushed) == nil {
		svc.branch.PushedAside(pushed, tree)
	}
	svc.w.record(history.Event{Aside: &history.Aside{
		Service: svc.Name, Program: s.output.ID, Sound: s.output.behaviour.Sound(), Of: id, Without: without,
	}})
	return s, pushed
}

func (svc *service) nextCommitID() string {
	id := sha1.Sum(fmt.Append(nil, svc.Name, len(svc.branch.Commits)))
	return hex.EncodeToString(id[:])
}

func (svc *service) addCommit(c *branch.Commit) {
	b := svc.buildOfTree(c.Recipe, c.Step)
	svc.commits[c.Commit] = &commit{Commit: c, build: b}
	merge := c.Merge
	merge.Program = b.ID
	svc.w.record(history.Event{At: c.Began, Merge: &merge})
}

func (svc *service) buildOfTree(recipe program.Recipe, step int) *build {
	b, err := svc.buildOf(recipe, svc.w.Steps[step-1].Commits.Content, step)
	if err != nil {
		panic("sim: a file that prepareCommits found has gone: " + err.Error())
	}
	return b
}

// inDirector has the director call do at its next turn, and then calls then on the process's own clock.
func (w *run) inDirector(p *world.Process, do, then func()) {
	site, done := w.siteOf[p.Clock], false
	site.requests = append(site.requests, func() {
		do()
		done = true
	})
	p.While(gitTime, func() bool {
		if done {
			then()
		}
		return !done
	})
}

func (w *run) serveRequests() {
	for _, site := range w.sites {
		for _, do := range site.requests {
			do()
		}
		site.requests = nil
	}
}

func (st *step) successes() (all []branch.Success) {
	for _, r := range st.service.shown {
		if r.outcome() == scenario.Succeeded {
			all = append(all, branch.Success{Commit: cmp.Or(r.Release.BuiltFrom, r.Release.Commit), At: r.endedAt, Rollout: r.Rollout})
		}
	}
	return all
}

// unshipped is Branch.Unshipped. It is asked after every window, so it is worked out only when something has changed.
func (st *step) unshipped() []int {
	successes := st.successes()
	if changes := len(successes) + len(st.service.commits); changes != st.changesSeen {
		st.changesSeen, st.lastUnshipped = changes, st.service.branch.Unshipped(st.number, successes)
	}
	return st.lastUnshipped
}

func (st *step) commitsDone() bool {
	svc, now := st.service, st.w.Now()
	if st.merged < len(st.plans) || len(st.unshipped()) > 0 {
		st.busyAt = now
		return false
	}
	record, _ := st.w.world.Log.Truth.Service(svc.Name)
	last, lastMerge := svc.branch.Head(), st.began+st.mergeTimes[len(st.mergeTimes)-1]
	if st.ended == 0 && svc.Holds() && now < lastMerge+svc.Deadline.Duration() && slices.ContainsFunc(record.Commits, branch.AwaitsVerdict) {
		st.busyAt = now
		return false
	}
	if last.Sound || st.ended > 0 {
		return true
	}
	known := record.CommitByID(last.Commit)
	settled := known.GetShipped() != nil || known.GetCulpritBecause() != "" || known.GetCanary().GetResult() == api.CanaryRun_RESULT_FAILED
	if record.Running() != nil || known.GetBuilt() == nil || known.Build != "" && record.Barred(known.Build) == nil && !settled {
		st.busyAt = now
	}
	return now >= st.busyAt+quiet
}

func (st *step) measureCommits(record *result.Record, out *result.Step) {
	svc := st.service
	known, _ := st.w.world.Log.Truth.Service(svc.Name)
	out.Floor = result.Of(float64(st.w.CommitsFloor(st.Commits)))
	out.Commits = svc.branch.Figures(st.number, st.successes(), known.CommitByID)
	out.SetBuilds(st.buildsBegun, int(st.buildsEnded.Load()))
	out.WithAllCounted = svc.branch.WithAllCounted(st.number, st.successes(), st.w.Scenario.Service(svc.Name), record)
	out.Ending, out.MostExposed = st.endings(record)
	record.MeasureHosts(out.Commits, svc.Name, st.began, st.ended)
	for _, r := range st.rollouts() {
		if out.Rollouts++; r.outcome() == scenario.RolledBack {
			out.RolledBack++
		}
		st.sayTrain(r)
	}
	var seconds, copies []float64
	for _, c := range svc.branch.Commits[1:] {
		if b := svc.commits[c.Commit].build; c.Step == st.number && b.readyAt > b.builtAt && b.builtAt > 0 {
			seconds = append(seconds, (b.readyAt - b.builtAt).Seconds())
			copies = append(copies, float64(b.uploadedBytes.Load())/float64(b.size))
		}
	}
	out.BuiltToReady, out.BuilderCopies = result.Median(seconds), result.Median(copies)
	out.SetCosts(st.costs())
	if lost := st.unshipped(); len(lost) > 0 {
		st.w.violation("P9: step %d: no successful rollout contains the sound commits %v", st.number, lost)
	}
}

func (st *step) costs() result.Costs {
	costs := result.Costs{SizeBytes: st.service.SizeBytes()}
	for _, b := range st.w.builds {
		if b.service == st.service.Name && b.builtAt > st.began && b.readyAt > 0 && b.builtAt < st.ended {
			costs.Builds++
			costs.Sent = append(costs.Sent, float64(b.uploadedBytes.Load())/float64(b.size))
		}
	}
	for _, m := range st.w.swarm.Stores {
		costs.StoreBytes = append(costs.StoreBytes, st.written[m])
	}
	for _, h := range st.service.hosts {
		costs.HostBytes = append(costs.HostBytes, st.written[h.bytes])
	}
	return costs
}
