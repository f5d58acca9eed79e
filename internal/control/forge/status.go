package forge

import (
	"fmt"
	"hash/crc32"
	"net/url"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// maxDescriptionBytes keeps within the 140 characters that GitHub accepts.
const maxDescriptionBytes = 140

// A state is the colour of a status.
type state int

const (
	// noStatus is for a commit that is none of the service's business.
	noStatus state = iota
	queued
	running
	succeeded
	failed
	cancelled
)

// final reports whether the commit has got to where it stays, unless somebody does something about it.
func (s state) final() bool { return s >= succeeded }

// A status is what a forge shows for one service on one commit.
type status struct {
	state                   state
	name, description, link string
	// underWay means that the commit goes on even if the service has left its branch.
	underWay bool
}

// checksum is never zero. It leaves out the link, since a new address for the dashboard is not worth a call for every old commit.
func (s status) checksum() uint32 {
	return max(1, crc32.ChecksumIEEE(fmt.Append(nil, s.state, s.description)))
}

// statusOf derives the status that a commit should have. Each change to it costs a call, so it leaves out whatever changes
// often, such as waves and counts of hosts. The link leads to those.
func statusOf(where *api.GetCommitResponse, dashboard string) status {
	s := status{name: statusName(where.Service), link: dashboardLink(dashboard, where.Service, where.Commit.Id)}
	s.underWay = where.Stage == fleet.CommitRollingOut || where.Stage == fleet.CommitAtGate
	if s.state, s.description = describe(where); len(s.description) > maxDescriptionBytes {
		s.description = fleet.Clip(s.description, maxDescriptionBytes-len("...")) + "..."
	}
	return s
}

func statusName(service string) string { return "fleetwave/" + service }

// dashboardLink is empty if the dashboard's address is.
func dashboardLink(dashboard, service, commit string) string {
	if dashboard == "" {
		return ""
	}
	return strings.TrimRight(dashboard, "/") + "/?" + url.Values{"service": {service}, "commit": {commit}}.Encode()
}

func describe(where *api.GetCommitResponse) (state, string) {
	// The later lines are a build's output, which is not for everybody who can read the repository.
	explanation, _, _ := strings.Cut(where.Explanation, "\n")
	c := where.Commit
	switch where.Stage {
	case fleet.CommitIgnored:
		return noStatus, ""
	case fleet.CommitWaiting, fleet.CommitBuilding:
		return queued, "Building"
	case fleet.CommitBuilt, fleet.CommitStaged:
		return running, "Built, and waiting for its turn"
	case fleet.CommitOnCanaries:
		return running, "On canaries"
	case fleet.CommitRollingOut:
		return running, "Rolling out" + firstStageBehind(where, " in stage ")
	case fleet.CommitAtGate:
		return running, "At the gate" + firstStageBehind(where, " of stage ")
	case fleet.CommitHeld:
		if c.Hold.GetReason() == api.Hold_REASON_LOST { // Its author should hear of it now, and not only once it is a culprit.
			return failed, "Held: " + explanation
		}
		return running, "Held: " + explanation
	case fleet.CommitWithdrawn: // An operator's reason is not for everybody either.
		return running, "Withdrawn: it goes out again with the next commit"
	case fleet.CommitUnknown:
		if where.Reason == api.CommitState_REASON_DECISIONS_LOST {
			return noStatus, "" // The forge heard of the decisions that were lost, so it knows better.
		}
		return running, "Unknown: " + explanation
	case fleet.CommitLive:
		return succeeded, "Live"
	case fleet.CommitReverted:
		if because, _, _ := strings.Cut(c.CulpritBecause, "\n"); because != "" {
			return failed, fmt.Sprintf("Reverted by %s: %s", fleet.Short(c.RevertedBy), because)
		}
		return failed, "Reverted: " + explanation
	case fleet.CommitFailed:
		return failed, "Failed: " + explanation
	case fleet.CommitDropped:
		return cancelled, "Dropped: " + explanation
	}
	return running, explanation
}

func firstStageBehind(where *api.GetCommitResponse, prefix string) string {
	for _, stage := range where.Stages {
		if stage.State != fleet.CommitLive {
			return prefix + stage.Name
		}
	}
	return ""
}
