package explore

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// What a run counts.
const (
	Faults            = "faults"
	OutagesBegun      = "outages"
	Elections         = "elections"
	LossyElections    = "elections that lost entries"
	Successes         = "successes"
	Rollbacks         = "rollbacks"
	PartialSuccesses  = "successes with hosts out of the count"
	Withdrawals       = "withdrawals"
	Activations       = "activations"
	OlderStarts       = "activations of an older good build"
	CutOffStarts      = "activations while cut off"
	StopsFirst        = "stops that made way"
	TurnsGiven        = "turns"
	TurnsTakenBack    = "turns taken back"
	Drains            = "turns to drain"
	ReplicasStopped   = "healthy replicas stopped"
	CanaryPasses      = "canary passes"
	CanaryFailures    = "canary failures"
	TrialRounds       = "rounds of trials on hosts"
	HostsBorrowed     = "hosts borrowed in an incident"
	IncidentsDeclared = "incidents declared"
	StageEntries      = "entries to later stages"
	LateVerdicts      = "verdicts in later stages"
	SecretRollbacks   = "rollbacks of a secret"
	SettingsChanges   = "changes of settings or secrets"
	HostsPinned       = "hosts pinned"
	PinsOverridden    = "pinned hosts moved by a rollback"
	HotfixesShipped   = "hotfixes shipped"
	HotfixesReplaced  = "trains that replaced a hotfix"
	TryoutsPassed     = "tryouts that passed"
	TryoutsFailed     = "tryouts that failed"
	RestartsDone      = "restarts that succeeded"
	BarsLifted        = "bars lifted"
	Merges            = "merge commits"
	RevertsByHand     = "reverts by hand"
	ForcePushes       = "force pushes"
	ReplicasBehind    = "git replicas that were behind"
	Culprits          = "culprits named"
	Holds             = "commits held"
	Probes            = "probes built"
	RevertsPushed     = "reverts"
	Restores          = "restores"
	RolloutsBegun     = "rollouts begun"
	OrdersConfirmed   = "orders confirmed"
	OrdersRefused     = "orders refused"
	Rests             = "looks at a fleet at rest"
	RestsMissed       = "waits for a rest that never came"

	// These count the accusations of what is sound, excused or not.
	WrongCulprits       = "wrong culprits"
	WrongReverts        = "wrong reverts"
	WrongHolds          = "wrong holds"
	SoundOvertaken      = "sound commits that missed a train"
	WrongBarsByRollouts = "wrong bars by rollouts"
)

// Counts says how often each of some things happened.
type Counts map[string]int

// Add adds another run's counts.
func (c Counts) Add(more Counts) {
	for what, n := range more {
		c[what] += n
	}
}

// String has one line for each thing.
func (c Counts) String() string {
	var lines strings.Builder
	for _, what := range slices.Sorted(maps.Keys(c)) {
		fmt.Fprintf(&lines, "%9d  %s\n", c[what], what)
	}
	return lines.String()
}
