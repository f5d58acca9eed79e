package explore

import (
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// concerns reports whether a commit of a chain changes anything under a service's paths.
func (c *chain) concerns(service string, change *commit) bool {
	return slices.Contains(c.changed[change], service) ||
		slices.ContainsFunc(change.reverts, func(reverted *commit) bool { return c.concerns(service, reverted) })
}

// buildFor returns what one service builds a tree into.
func (c *chain) buildFor(service string, tree *build) *build {
	b, content := &build{}, []byte(service)
	for _, change := range tree.changes {
		if c.concerns(service, change) {
			b.changes, content = append(b.changes, change), append(content, change.id...)
		}
	}
	for _, change := range tree.unfixed {
		if c.changed[change][0] == service {
			b.defects = append(b.defects, change.defect)
		}
	}
	return c.source.keep(b, content)
}

// A chainRepository is what the builders see of a chain's source.
type chainRepository struct {
	repository
	chain *chain
}

func (r chainRepository) Describe(service string, seen *api.Commit) {
	r.repository.Describe(service, seen)
	seen.Ignored = !r.chain.concerns(service, r.source.commits[seen.Id])
}

func (r chainRepository) Build(job *world.Job) {
	done, leftOut := &api.FinishCommitRequest{}, r.source.lookUp(job.Without)
	if strings.HasSuffix(job.ID, fleet.ProbeSuffix) {
		r.counts[Probes]++
	}
	compile := func(tip string, leftOut []*commit) (build, failure string) {
		tree, _ := r.source.buildWithout(r.source.commits[tip], leftOut) // No commits conflict.
		b := r.chain.buildFor(job.Service, tree)
		if b.failsToCompile() {
			return "", "exit status 1"
		}
		register := &api.RegisterBuildRequest{Build: b.id, Commit: job.Commit, Attempt: job.Attempt}
		r.chain.send(job.Service, &api.Command{Kind: &api.Command_RegisterBuild{RegisterBuild: register}})
		if s := pick(r.run, r.stores); s.Running() {
			s.add(b.id)
		}
		return b.id, ""
	}
	if job.Control != "" {
		done.ControlBuild, done.ControlFailure = compile(job.Control, r.source.lookUp(job.ControlWithout))
	}
	if done.Build, done.Failure = compile(job.Tip, leftOut); len(leftOut) > 0 {
		done.BuiltFrom = "own-" + fleet.Short(done.Build)
	}
	r.after(r.pace.compile+r.between(500*ms, 3000*ms), func() {
		r.chain.send(job.Service, job.Finish(done))
		job.End()
	})
}

func (r chainRepository) PushRevert(by *world.Process, _, culprit, tip string, then func()) {
	if tip == r.source.head.id && !by.Lacks(scenario.OfGit) {
		r.push(by.Name, &commit{reverts: []*commit{r.source.commits[culprit]}, byFleetwave: true})
	}
	by.After(300*ms, then)
}
