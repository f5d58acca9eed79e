package state

import (
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A source without a build command gets its builds from the team's own CI. They come in any order or never, and Fleetwave
// cannot ask for one. So the nearest earlier commit that has a build serves as a commit's parent, and no commit is
// held or reverted, since that takes new builds.

// lostAfter is how long a published build must have been in no store before other bytes may take its place.
const lostAfter = time.Minute

// BuildsElsewhere reports whether the service follows a branch whose commits somebody else builds.
func (svc *Service) BuildsElsewhere() bool {
	return svc.Spec.Source != nil && svc.Spec.Source.BuildCommand == ""
}

// commitToPublish returns the commit that a CI job means, if it may have this build. An empty build stands for a failure.
func (s *State) commitToPublish(svc *Service, prefix, build string) (*api.Commit, error) {
	if !svc.BuildsElsewhere() {
		return nil, reject(Invalid, "%s takes no builds for commits: that needs a source without a build command. "+
			"To roll a program out now, use `fleetwave ship`", svc.Name())
	}
	c, err := svc.FindCommit(prefix)
	switch {
	case err != nil:
		return nil, err
	case c.Dropped:
		return nil, reject(Conflict, "a force push took commit %s off the branch %s", fleet.Short(c.Id), svc.Spec.Source.Branch)
	case !strings.HasPrefix(c.Id, prefix):
		return nil, reject(Conflict, "commit %s came onto the branch %s inside the merge %s: publish the build of that",
			fleet.Short(prefix), svc.Spec.Source.Branch, fleet.Short(c.Id))
	}
	has := svc.publishedFor(c)
	b := svc.Build(has)
	lost := b != nil && !held(b) && s.now() > fleet.Millis(max(b.Registered.FleetMs, b.Lost.GetFleetMs()))+lostAfter
	if has != "" && has != build && !lost {
		return nil, reject(Conflict, "commit %[1]s already has the build %[2]s, and keeps it. If that build has failed, "+
			"`fleetwave rebuild %[1]s` lets you publish another. If every store has lost it, try again in a minute", fleet.Short(c.Id), fleet.Short(has))
	}
	return c, nil
}

func (svc *Service) publishedFor(c *api.Commit) string {
	return svc.attemptsAt(c, nil, 0).Settled.GetBuild()
}

// unpublishedBefore returns the last commit that counts before an ignored one, if that is waiting for a build.
func (svc *Service) unpublishedBefore(ignored *api.Commit) *api.Commit {
	for _, e := range slices.Backward(svc.line) {
		if e.Seq < ignored.Seq && e.Waits && len(e.Results) == 0 {
			return e.Commit
		} else if e.Seq < ignored.Seq {
			break
		}
	}
	return nil
}

// publishedForDropped returns, by id, what CI has reported of the commits that a force push has dropped. If one comes back, CI will not
// run for it again. A build that is no longer kept is left out, so that the commit is shown as waiting for one.
func (svc *Service) publishedForDropped() map[string][]*api.BuildResult {
	results := map[string][]*api.BuildResult{}
	for _, c := range svc.Commits {
		if !c.Dropped || !svc.BuildsElsewhere() {
			continue
		}
		if build := svc.publishedFor(c); build == "" || svc.Build(build) != nil || svc.Barred(build) != nil {
			results[c.Id] = c.Results
		}
	}
	return results
}

// publish records the result of a CI job. It takes the place of any earlier one, since only a failure or a lost build can be replaced.
func (s *State) publish(svc *Service, by string, req *api.PublishRequest) error {
	c, err := s.commitToPublish(svc, req.Commit, req.Build)
	switch {
	case err != nil:
		return err
	case (req.Build == "") == (req.Failure == ""):
		return reject(Invalid, "give either the build or the failure")
	case req.Build != "" && svc.Build(req.Build) == nil:
		return reject(NotFound, "build %s is not registered", fleet.Short(req.Build))
	case req.Build != "" && req.Build == svc.publishedFor(c):
		return nil
	case req.Build == "" && c.ShippedIn != "" && !c.Ignored:
		s.recordRoutine(by, "published that commit %s of %s does not build, but it has shipped with a later one", fleet.Short(c.Id), svc.Name())
		return nil
	}
	if earlier := svc.unpublishedBefore(c); c.Ignored && earlier != nil { // CI may build only the tip of each push.
		if req.Build == "" {
			return reject(Conflict, "commit %s changes nothing under source.paths, and %s before it has no build yet: "+
				"if the failure is that one's too, publish it with --commit %[2]s", fleet.Short(c.Id), fleet.Short(earlier.Id))
		}
		c.Ignored = false
	}
	c.Results = []*api.BuildResult{{
		Builder: by, Ended: s.data.Now, TookMs: s.data.Now.FleetMs - c.Seen.FleetMs, Build: req.Build, Failure: fleet.Clip(req.Failure, maxFailureBytes),
	}}
	if req.Build == "" {
		s.recordRoutine(by, "published that commit %s of %s does not build", fleet.Short(c.Id), svc.Name())
	} else {
		s.recordRoutine(by, "published build %s for commit %s of %s", fleet.Short(req.Build), fleet.Short(c.Id), svc.Name())
	}
	return nil
}
