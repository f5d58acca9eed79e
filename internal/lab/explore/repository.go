package explore

import (
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// A repository is what the builders see of a run's source. It is a world.Reverter and a world.UntidyRepository.
type repository struct{ *run }

// Branch is what the git server shows.
func (r repository) Branch(service string) []string {
	if r.now() < r.source.lagsUntil {
		return r.Ancestry(service, r.source.lagsAt)
	}
	return r.source.branch
}

func (r repository) Reverts(_, id string) []string { return idsOf(r.source.commits[id].reverts) }

func (r repository) Describe(_ string, seen *api.Commit) {
	c := r.source.commits[seen.Id]
	seen.Subject, seen.Merged, seen.DependsOn, seen.Ignored = c.subject, c.merged, idsOf(c.needs), c.ignored
}

func (r repository) Ancestry(_, id string) (ids []string) {
	for c := r.source.commits[id]; c != nil; c = c.parent {
		ids = append(ids, c.id)
	}
	slices.Reverse(ids)
	return ids
}

// Build sends each command only once, so that a fault can lose it and the leader has to hand the commit out again.
func (r repository) Build(job *world.Job) {
	done, leftOut := &api.FinishCommitRequest{}, r.source.lookUp(job.Without)
	finish := func() {
		r.people.send(job.Finish(done))
		r.note("%s has built %s without %v in %d ms: build %.12s, failure %q, control %q with failure %q",
			job.Builder(), job.Tip, job.Without, done.TookMs, done.Build, done.Failure, job.Control, done.ControlFailure)
		job.End()
	}
	if strings.HasSuffix(job.ID, fleet.ProbeSuffix) {
		r.counts[Probes]++
	}
	c := r.source.commits[job.Tip]
	c.builtWithout = append(c.builtWithout, leftOut)
	b, clean := r.source.buildWithout(c, leftOut)
	if done.Conflicts = !clean; done.Conflicts {
		done.ConflictsWith = idsOf(c.build.conflictsOfLeavingOut(leftOut))
		r.after(1200*ms, finish)
		return
	}
	if len(leftOut) > 0 && !job.Lacks(scenario.OfGit) {
		done.BuiltFrom = "own-" + fleet.Short(b.id)
		b.pushed = true
	}
	if job.Control != "" {
		control, _ := r.source.buildWithout(r.source.commits[job.Control], r.source.lookUp(job.ControlWithout))
		r.checker.noteRound(r.source.commits[job.Commit], pair{b, control})
		r.compile(job, control, func(failure string) {
			if done.ControlFailure = failure; failure == "" && job.PublishControl {
				done.ControlBuild = control.id
				tree := &api.Tree{Commit: job.Control, Without: job.ControlWithout}
				r.people.publish(&api.RegisterBuildRequest{Build: control.id, Commit: job.Commit, Attempt: job.Attempt, Tree: tree})
			}
		})
	}
	r.compile(job, b, func(failure string) {
		if done.Failure = failure; failure == "" {
			done.Build = b.id
			tree := &api.Tree{Commit: job.Tip, Without: job.Without}
			r.people.publish(&api.RegisterBuildRequest{Build: b.id, Commit: job.Commit, Attempt: job.Attempt, Tree: tree})
		}
		r.after(1200*ms, finish)
	})
}

// compile plays one run of the build command.
func (r repository) compile(job *world.Job, b *build, then func(failure string)) {
	compile := &attempt{where: job.Builder(), build: b, began: r.now()}
	b.compiles = append(b.compiles, compile)
	if job.Lacks(scenario.OfBuilds) && !b.failsToCompile() {
		compile.cause = scenario.OfBuilds
	}
	r.after(r.pace.compile, func() {
		if b.failsToCompile() || compile.cause != "" {
			compile.failedAt = r.now()
			then("exit status 1")
		} else {
			then("")
		}
	})
}

// PushRevert may take seconds during a storm, so that builders race with each other and with people. The builder may die as it
// ends.
func (r repository) PushRevert(by *world.Process, _, culprit, tip string, then func()) {
	life := by.Life()
	r.after(r.between(0, pick(r.run, r.pace.push)), func() {
		if tip == r.source.head.id && !by.Lacks(scenario.OfGit) {
			r.addRevert(by, r.source.commits[culprit])
		}
		if by.Life() != life {
			return
		}
		if r.storming && r.chance(0.3) {
			r.note("%s crashes after its push", by.Name)
			by.Kill()
			r.after(r.between(0, 5*time.Second), by.Start)
			return
		}
		by.After(0, then)
	})
}

// addRevert takes out a culprit, and the changes that conflict with it.
func (r repository) addRevert(by *world.Process, culprit *commit) {
	r.checker.checkRevert(by, culprit)
	r.push(by.Name, &commit{reverts: append([]*commit{culprit}, r.source.tree().conflictingWith(culprit)...), byFleetwave: true})
}

// push adds a commit to the branch.
func (w *run) push(by string, c *commit) {
	c.mergedAt = w.now()
	w.source.push(c)
	w.note("%s pushes %s, of build %.12s: defect %v, fixes %v, reverts %v, conflicts with %v",
		by, c.id, c.build.id, c.defect, idsOf(c.fixes), idsOf(c.reverts), idsOf(c.conflicts))
}
