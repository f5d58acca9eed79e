// Package branch answers the question: which commits and builds may ship? It keeps a service's commits, builds, bars, canary runs, trials,
// incidents and freeze, and changes no rollout and no release. Its rules see to it that:
//
//   - a canary run ends once, runs only a ready build that is not barred, and passes only after a whole bake;
//   - a train leaves out no commit that is live, and no other unless it is held or needs one that is.
//
// The log keeps results and operators' orders. Package judge derives suspects, culprits, reverts and the order of work from those after
// every command: start at line.go. Commands come in through apply.go.
package branch

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/members"
)

// A Branch answers questions about one service's commits, builds, bars and canary runs. An Editor changes them.
type Branch struct {
	*api.ServiceRecord
	registry *members.Registry
	hosts    Hosts

	// The rest is derived from the record.
	bars   map[string]*api.Bar         // by build
	runsOf map[string][]*api.CanaryRun // those that have ended, by build
	// seqOf has the newest record of each commit, by id. It may still list commits that have been forgotten.
	seqOf map[string]uint64
	// next is the settings that the next build gets, and nextDigest names them.
	next           *api.Run
	nextDigest     string
	described      *judge.Branch
	line           judge.Line
	agenda         []judge.Job
	lateFault      lateFault
	usualBuildTime time.Duration
	// needed has the entries without whose builds the train or the search cannot go on.
	needed    map[*judge.Entry]bool
	reversals []reversal
	// awaited has the commits that an earlier service keeps from the hosts, oldest first. mayAwait adds those that it could.
	awaited, mayAwait []*api.Commit
	// nextToRun is set only with run.once.
	nextToRun *judge.Entry
}

// Hosts is all that a branch asks about what its service's hosts run. Package track has the answers, and says what each method returns.
type Hosts interface {
	Running() *api.Rollout
	Latest() *api.Rollout
	Rollout(id string) *api.Rollout
	Stable() *api.Release
	StableIn(stage int) *api.Release
	Good() []*api.Release
	KeptReleases() []*api.Release
	ReleasesOffTrack() []*api.Release
}

// New returns a branch that has no record until it is told to follow one.
func New(registry *members.Registry, hosts Hosts) *Branch {
	return &Branch{registry: registry, hosts: hosts}
}

// An Editor has the methods that change a Branch. They may be called only while a command is applied, or the log is followed.
type Editor struct{ *Branch }

// NextSettings returns the settings that the next build gets.
func (br *Branch) NextSettings() *api.Run { return br.next }

// NextSettingsDigest is the SettingsDigest of those.
func (br *Branch) NextSettingsDigest() string { return br.nextDigest }

// Name is the service's name.
func (br *Branch) Name() string { return br.Spec.Name }
