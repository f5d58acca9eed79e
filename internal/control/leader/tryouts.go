package leader

import (
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// dueAtDeadline returns the first of some commands that ends a rollout which is out of time, or nil.
func (s *service) dueAtDeadline(svc *state.Service, commands []*api.Command) *api.Command {
	for _, cmd := range commands {
		if failure := cmd.GetFail(); failure != nil && s.Now() >= track.GiveUpAt(svc.Rollout(failure.Rollout)) {
			return cmd
		}
	}
	return nil
}

// mostUrgentFirst orders the commands of a service's tracks, of which its own is the first. No track's next step goes before another's rollback.
func mostUrgentFirst(commands []*api.Command) []*api.Command {
	commands = slices.DeleteFunc(commands, func(cmd *api.Command) bool { return cmd == nil })
	rank := func(cmd *api.Command) int {
		if track.RollsBack(cmd) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(commands, func(a, b *api.Command) int { return rank(a) - rank(b) })
	return commands
}

func (d *durability) hasUndurableEnding(t *api.TryoutRecord) bool {
	return t.Track.GetEndedIndex() > d.durableIndex
}

// WhereTried returns the answer about the newest tryout of a commit, or nil if none of the services has one.
func (s statusReader) WhereTried(services []*state.Service, prefix string) *api.GetCommitResponse {
	const shortestPrefix = 7
	for _, svc := range services {
		for _, record := range slices.Backward(svc.Tryouts) {
			t := fleet.ShallowCopy(record.Tryout)
			if len(prefix) < shortestPrefix || !strings.HasPrefix(t.Commit, prefix) {
				continue
			}
			where := &api.GetCommitResponse{
				Service: svc.Name(), Commit: &api.Commit{Id: t.Commit, Subject: t.Ref}, Stage: fleet.CommitTried, Tryout: t,
				Explanation: "It is not on the branch. Tryout " + t.Id + " of " + fleet.DescribeTryout(t), HostCount: uint32(fleet.Count(svc.Members())),
			}
			if r := svc.Rollout(t.Id); r != nil {
				where.Rollout = r.Id
				where.LiveHosts = uint32(svc.Members().AndCardinality(s.Reports.Hosts(svc.Name(), api.Fact_KIND_SERVES, r.Release.Id)))
			}
			return where
		}
	}
	return nil
}
