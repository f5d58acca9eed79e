package forge

import (
	"cmp"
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
	// ref is the branch, tag or other ref that the commit is on. It is empty for the service's own branch.
	ref string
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

// reasonInWords has what a status may say of a commit that is held, has failed, has been dropped or cannot be traced.
var reasonInWords = map[api.CommitState_Reason]string{
	api.CommitState_REASON_DROPPED:                   "it is no longer on the branch",
	api.CommitState_REASON_DROPPED_AFTER_SHIPPING:    "it has shipped, and is no longer on the branch",
	api.CommitState_REASON_RELEASE_COMMIT_LOST:       "a restore has lost which commit hosts run",
	api.CommitState_REASON_RELEASE_MADE_BY_HAND:      "hosts run a build that was shipped by hand",
	api.CommitState_REASON_HELD:                      "later commits ship without it, if they can",
	api.CommitState_REASON_AWAITS_REVERT:             "it waits for the revert of another commit",
	api.CommitState_REASON_AWAITS_FIRST_ROUND:        "it waits for the trial of an earlier commit",
	api.CommitState_REASON_MAY_HAVE_CAUSED_FAILURE:   "a failure may be its own",
	api.CommitState_REASON_BELOW_FLOOR:               "it ships with a later commit",
	api.CommitState_REASON_ON_REVERTED_COMMIT:        "it is on top of a commit that has been reverted",
	api.CommitState_REASON_BRANCH_REWRITTEN:          "the branch has been rewritten",
	api.CommitState_REASON_FAILED_IN_INCIDENT:        "so has what passed before, and it is tried again after the incident",
	api.CommitState_REASON_ON_TRIAL:                  "the branch without it did not, and it is on trial",
	api.CommitState_REASON_FAILED_ON_TOP_OF_FAULT:    "an earlier commit has failed too",
	api.CommitState_REASON_FAILED_BEHIND_SUSPECT:     "an earlier commit has failed too",
	api.CommitState_REASON_FAILED_BUT_MAY_BE_SOUND:   "an earlier commit may be at fault",
	api.CommitState_REASON_FAILED_TO_BUILD_ONCE:      "it did not build, and will be tried again",
	api.CommitState_REASON_FAILED_UNDER_NEW_SETTINGS: "new settings may be at fault",
	api.CommitState_REASON_BUILD_REJECTED:            "its build was rejected",
}

// inOwnWords never uses the answer's explanation. That quotes what programs and builds have printed, which may contain a secret and is
// not for everybody who can read the repository.
func inOwnWords(where *api.GetCommitResponse) string {
	switch c := where.Commit; {
	case c.CulpritBecause != "" || where.Reason == api.CommitState_REASON_LOST_ROUND:
		return fleet.Accusation(c)
	case c.RevertedWith != "" && c.RevertedWith != c.Id:
		return "it conflicts with reverting the culprit " + fleet.Short(c.RevertedWith) + ", so land it again"
	case c.RevertedBy != "":
		return "commit " + fleet.Short(c.RevertedBy) + " reverts it"
	}
	return cmp.Or(reasonInWords[where.Reason], "see `fleetwave where "+fleet.Short(where.Commit.Id)+"`")
}

func describe(where *api.GetCommitResponse) (state, string) {
	c, explanation := where.Commit, inOwnWords(where)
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
		if c.CulpritBecause != "" {
			return failed, fmt.Sprintf("Reverted by %s: %s", fleet.Short(c.RevertedBy), explanation)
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
