package explore

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// A repository is what the builders see of a run's source. It is a world.Reverter and a world.UntidyRepository.
type repository struct{ *run }

func (r repository) Branch(string) []string        { return r.source.branch }
func (r repository) Reverts(_, id string) []string { return idsOf(r.source.commits[id].reverts) }
func (r repository) Merged(_, id string) []string  { return r.source.commits[id].merged }

func (r repository) Ancestry(_, id string) (ids []string) {
	for c := r.source.commits[id]; c != nil; c = c.parent {
		ids = append(ids, c.id)
	}
	slices.Reverse(ids)
	return ids
}

// Build sends each command only once, so that a fault can lose it and the leader has to hand the commit out again.
func (r repository) Build(job *world.Job) {
	b := r.source.commits[job.Commit].build
	if len(job.Without) > 0 {
		b = r.source.buildWith(undo(b.changes, r.source.lookUp(job.Without)))
	}
	compile := &attempt{where: job.Builder(), build: b, began: r.now()}
	b.compiles = append(b.compiles, compile)
	if job.Fails() && !b.failsToCompile() {
		compile.cause = scenario.OfBuilds
	}
	r.after(r.pace.compile, func() {
		done := &api.FinishCommitRequest{Commit: job.Commit, Attempt: job.Attempt}
		if b.failsToCompile() || compile.cause != "" {
			done.Failure, compile.failedAt = "exit status 1", r.now()
		} else {
			done.Build = b.id
			r.people.publish(b.id, job.Commit)
		}
		r.after(1200*ms, func() {
			r.people.send(&api.Command{By: job.Builder(), Kind: &api.Command_FinishCommit{FinishCommit: done}})
			job.End()
		})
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

// addRevert takes out a culprit, and some of the harmless changes after it, as if they conflicted.
func (r repository) addRevert(by *world.Process, culprit *commit) {
	r.checker.checkRevert(by, culprit)
	revert, changes := &commit{reverts: []*commit{culprit}, byFleetwave: true}, r.source.tree().changes
	if i := slices.Index(changes, culprit); i >= 0 {
		for _, later := range changes[i+1:] {
			if later.defect == nil && later.fixes == nil && r.chance(r.pace.conflicts) {
				revert.reverts = append(revert.reverts, later)
			}
		}
	}
	r.push(by.Name, revert)
}

// push adds a commit to the branch.
func (w *run) push(by string, c *commit) {
	c.mergedAt = w.now()
	w.source.push(c)
	w.note("%s pushes %s, of build %.12s: defect %v, fixes %v, reverts %v", by, c.id, c.build.id, c.defect, idsOf(c.fixes), idsOf(c.reverts))
}
