package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// A service remembers thousands of commits, and to encode them all after each command would be most of a leader's work. The commands
// that come with every commit change none that shipped long ago.

// UntouchedBy returns a test for the messages that a command, which has just been applied, cannot have changed in place. It may be nil.
func (s *State) UntouchedBy(cmd *api.Command) func(proto.Message) bool {
	svc := s.services[cmd.Service]
	named, routine := commitOfRoutine(cmd)
	if svc == nil || !routine || len(svc.Forge.GetProposals()) > 0 { // Any new commit may be a proposed revert.
		return nil
	}
	if slices.ContainsFunc(s.LaterThan(svc), func(later *Service) bool { return later.ChangedIndex == s.data.Index }) {
		return nil // The test cannot tell that service's commits from this one's.
	}
	shippedLongAgo := svc.shippedLongAgo()
	return func(m proto.Message) bool {
		c, isCommit := m.(*api.Commit)
		return isCommit && shippedLongAgo(c) && c.Revert == nil && c.Id != named
	}
}

// shippedLongAgo returns the test for the commits that have shipped, and are too old to be in the line.
func (svc *Service) shippedLongAgo() func(*api.Commit) bool {
	first := at(svc.window(), 0).GetSeq()
	return func(c *api.Commit) bool { return c.Seq < first && c.ShippedIn != "" }
}

// commitOfRoutine reports whether a command leaves old commits alone, but for the one that it returns. It is always safe to leave a kind out.
func commitOfRoutine(cmd *api.Command) (named string, routine bool) {
	switch kind := cmd.Kind.(type) {
	case *api.Command_RegisterBuild:
		return kind.RegisterBuild.GetCommit(), true
	case *api.Command_ObserveCommits:
		isAboutOthers := func(c *api.Commit) bool { return len(c.Reverts)+len(c.Merged) > 0 }
		return "", !kind.ObserveCommits.GetRewritten() && !slices.ContainsFunc(kind.ObserveCommits.GetCommits(), isAboutOthers)
	case *api.Command_FinishCommit:
		return kind.FinishCommit.GetCommit(), true
	case *api.Command_BuildStored, *api.Command_BeginRound, *api.Command_StartCanaryRound, *api.Command_OpenCanaryRound, *api.Command_EndCanaryRound,
		*api.Command_PrefetchNext, *api.Command_OpenWave, *api.Command_ReachWave, *api.Command_LetSwitch, *api.Command_Notified, *api.Command_Freeze:
		return "", true
	}
	return "", false
}
