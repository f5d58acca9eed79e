package branch

import (
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A source without a build command gets its builds from the team's own CI. They come in any order or never, and Fleetwave
// cannot ask for one. So the nearest earlier commit that has a build serves as a commit's parent, and no commit is
// held or reverted, since that takes new builds.

// lostAfter is how long a published build must have been in no store before other bytes may take its place.
const lostAfter = time.Minute

// BuildsElsewhere reports whether the service follows a branch whose commits somebody else builds.
func (br *Branch) BuildsElsewhere() bool {
	return br.Spec.Source != nil && br.Spec.Source.BuildCommand == ""
}

// commitToPublish returns the commit that a CI job means, if it may have this build. An empty build stands for a failure.
func (br *Branch) commitToPublish(prefix, build string) (*api.Commit, error) {
	if !br.BuildsElsewhere() {
		return nil, rejection.Invalidf("%s takes no builds for commits: that needs a source without a build command. "+
			"To roll a program out now, use `fleetwave ship`", br.Name())
	}
	c, err := br.FindCommit(prefix)
	switch {
	case err != nil:
		return nil, err
	case c.Dropped:
		return nil, rejection.Conflictf("a force push took commit %s off the branch %s", fleet.Short(c.Id), br.Spec.Source.Branch)
	case !strings.HasPrefix(c.Id, prefix):
		return nil, rejection.Conflictf("commit %s came onto the branch %s inside the merge %s: publish the build of that",
			fleet.Short(prefix), br.Spec.Source.Branch, fleet.Short(c.Id))
	}
	has := br.publishedFor(c)
	b := br.Build(has)
	lost := b != nil && !IsStored(b) && br.registry.FleetTime() > fleet.Millis(max(b.Registered.FleetMs, b.Lost.GetFleetMs()))+lostAfter
	if has == "" && build != "" {
		return c, br.checkRoomToPublish(c)
	}
	if has != "" && has != build && !lost {
		return nil, rejection.Conflictf("commit %[1]s already has the build %[2]s, and keeps it. If that build has failed, "+
			"`fleetwave rebuild %[1]s` lets you publish another. If every store has lost it, try again in a minute", fleet.Short(c.Id), fleet.Short(has))
	}
	return c, nil
}

// checkRoomToPublish refuses a build that would have to be kept behind too many others. Those of later commits do not count, so the build
// that must ship next is always taken.
func (br *Branch) checkRoomToPublish(c *api.Commit) error {
	ahead := 0
	for _, e := range br.line {
		if e.Seq < c.Seq && e.Build != "" && br.mayShipByItself(e) {
			ahead++
		}
	}
	if ahead < kept.PublishedBuilds {
		return nil
	}
	return rejection.Conflictf("%d builds of earlier commits of %s are waiting for their turns, and no more can be kept: "+
		"publish this one when some have shipped. `fleetwave status %[2]s` says what they wait for", ahead, br.Name())
}

// reopenForgottenBuilds has a waiting commit wait for CI again if its build is no longer kept. A later build can then carry it, or CI can
// publish another. A build that has failed stays on record as evidence.
func (br Editor) reopenForgottenBuilds() {
	if !br.BuildsElsewhere() {
		return
	}
	isKept := make(map[string]bool, len(br.Builds))
	for _, b := range br.Builds {
		isKept[b.Id] = true
	}
	for _, c := range br.Queue() {
		if c.Build != "" && !isKept[c.Build] && c.Build == br.publishedFor(c) && isOwn(c) && c.Trial.GetHeld() == nil && c.Waiver == nil &&
			br.Barred(c.Build) == nil && !br.heldBack(c.Build) {
			br.startAfresh(c)
		}
	}
}

func (br *Branch) publishedFor(c *api.Commit) string {
	return br.attemptsAt(c, nil, 0).Settled.GetBuild()
}

// unpublishedBefore returns the last commit that counts before an ignored one, if that is waiting for a build.
func (br *Branch) unpublishedBefore(ignored *api.Commit) *api.Commit {
	for _, e := range slices.Backward(br.line) {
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
func (br *Branch) publishedForDropped() map[string][]*api.BuildResult {
	results := map[string][]*api.BuildResult{}
	for _, c := range br.Commits {
		if !c.Dropped || !br.BuildsElsewhere() {
			continue
		}
		if build := br.publishedFor(c); build == "" || br.Build(build) != nil || br.Barred(build) != nil {
			results[c.Id] = c.Results
		}
	}
	return results
}

// publish records the result of a CI job. It takes the place of any earlier one, since only a failure or a lost build can be replaced.
func (br Editor) publish(by string, req *api.PublishRequest) error {
	c, err := br.commitToPublish(req.Commit, req.Build)
	switch {
	case err != nil:
		return err
	case (req.Build == "") == (req.Failure == ""):
		return rejection.Invalidf("give either the build or the failure")
	case req.Build != "" && br.Build(req.Build) == nil:
		return rejection.NotFoundf("build %s is not registered", fleet.Short(req.Build))
	case req.Build != "" && req.Build == br.publishedFor(c):
		return nil
	case req.Build == "" && c.ShippedIn != "" && !c.Ignored:
		br.registry.RecordRoutine(by, "published that commit %s of %s does not build, but it has shipped with a later one", fleet.Short(c.Id), br.Name())
		return nil
	}
	if earlier := br.unpublishedBefore(c); c.Ignored && earlier != nil { // CI may build only the tip of each push.
		if req.Build == "" {
			return rejection.Conflictf("commit %s changes nothing under source.paths, and %s before it has no build yet: "+
				"if the failure is that one's too, publish it with --commit %[2]s", fleet.Short(c.Id), fleet.Short(earlier.Id))
		}
		c.Ignored = false
	}
	c.Results = []*api.BuildResult{{
		Builder: by, Ended: br.registry.Now(), TookMs: br.registry.Now().FleetMs - c.Seen.FleetMs, Build: req.Build, Failure: fleet.Clip(req.Failure, maxFailureBytes),
	}}
	if req.Build == "" {
		br.registry.RecordRoutine(by, "published that commit %s of %s does not build", fleet.Short(c.Id), br.Name())
	} else {
		br.registry.RecordRoutine(by, "published build %s for commit %s of %s", fleet.Short(req.Build), fleet.Short(c.Id), br.Name())
	}
	return nil
}
