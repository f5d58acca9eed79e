// Package check checks a history against Fleetwave's promises, P1 to P11 of docs/GUARANTEES.md. It was written from the
// promises and the public API, and shares no code with the product's decisions.
//
// A client never sees the instant at which something happened, only two times between which it did. A rule therefore reports
// a violation only if no choice of those instants would keep the promise. A promise about speed is enforced only over
// periods in which no fault could excuse a delay. So a violation proves a bug, but a clean history does not prove that there
// is none.
package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/result"
)

// shownPerRule limits the violations that one rule reports, so that a bug that affects every host does not hide others.
const shownPerRule = 5

var rules = []func(*record){
	(*record).endingsNeverChange,               // P1
	(*record).endingsComeInTime,                // P1
	(*record).canaryRunsEndOnce,                // P1
	(*record).onlyGoalsAreActivated,            // P4, P5
	(*record).hostsAreBorrowedOnlyForIncidents, // P4
	(*record).stagesKeepTheirOrder,             // P4
	(*record).withdrawalsReachEveryStage,       // P5
	(*record).hostsDoNotFlip,                   // P4
	(*record).rollbacksAreFast,                 // P5
	(*record).rejectedBuildsStayBarred,         // P5
	(*record).crashingBuildsGetAVerdict,        // P5
	(*record).failedCanaryRunsAreFinal,         // P5, P10
	(*record).canaryBakesAreServed,             // P6
	(*record).canariesAreNamedAndTrimNoBake,    // P6
	(*record).successesAreExact,                // P6
	(*record).frozenHostsAreNotHealthy,         // P6
	(*record).hostsReachTheGoal,                // P6
	(*record).readyMeansTwoRegions,             // P7
	(*record).onlyOrdersAreCarriedOut,          // P8
	(*record).onlyOrderedSettingsRollOut,       // P8
	(*record).noMajorityNoChange,               // P8
	(*record).hostsRecover,                     // P8
	(*record).powerCutsLoseNoGoodBuild,         // P8
	(*record).commitsArrive,                    // P9
	(*record).badBuildsStopAtTheCanaries,       // P9
	(*record).everyCulpritIsFound,              // P9
	(*record).revertsAreExact,                  // P9
	(*record).releasesLackOnlyWhatTheyMay,      // P9
	(*record).onlyShippedCommitsAreLive,        // P9
	(*record).shippedTreesCanBeFetched,         // P9
	(*record).rolloutsKeepTheirDistance,        // P9
	(*record).onlyBadCommitsAreNamed,           // P10
	(*record).confirmedFactsStay,               // P10
	(*record).writesAreLinearizable,            // P10
	(*record).onlyBadBuildsAreBarred,           // P10
	(*record).onlyBadBuildsAreBlamed,           // P10
}

// lastingRules apply to the whole history. The other rules are about decisions that a restore undoes, so they apply to each
// era between restores.
var lastingRules = []func(*record){
	(*record).bytesAreRight,              // P2
	(*record).buildsCannotBeWritten,      // P2
	(*record).requestsNeverFail,          // P3
	(*record).stopFirstRunsAlone,         // P3
	(*record).stoppedProgramsEnd,         // P5
	(*record).epochsNeverGoBack,          // P10
	(*record).nodesDoNotStopByThemselves, // P10
	(*record).thievesAreShutOut,          // P11
}

// rulesWithoutCalls apply to a history without API calls, such as the simulator's, which has only what programs logged, what
// probes saw, and which commits were named and reverted.
var rulesWithoutCalls = []func(*record){(*record).bytesAreRight, (*record).requestsNeverFail,
	(*record).nodesDoNotStopByThemselves, (*record).onlyBadCommitsAreNamed, (*record).revertsAreExact}

// Judge checks a history, as history.Read returns it, and adds the violations, notes and counts to a result.
func Judge(events []history.Event, into *result.Result) {
	r := newRecord(events)
	r.result = into
	if len(r.calls) == 0 {
		r.note("the history has no calls of the API, so only P2, P3 and the blame on commits were checked in it")
		r.apply(rulesWithoutCalls)
	} else {
		for _, era := range r.eras(events) {
			era.result, era.excuses = into, r.excuses
			era.apply(rules)
		}
		r.apply(lastingRules)
	}
	for _, f := range r.faults {
		if f.Note != "" {
			r.note(f.Note)
		}
	}
	into.Checked = &result.Checked{
		Rollouts: len(r.rollouts), Calls: len(r.calls), Readings: len(r.readings),
		Commits: len(r.merges), Maintenance: map[string]int{}, Excuses: map[string]int{},
	}
	for e := range r.excuses {
		into.Checked.Excuses[e.name]++
	}
	for _, f := range r.faults {
		into.Checked.Faults += count(f.ID != ofTask)
	}
	for _, c := range r.tasks {
		into.Checked.Maintenance[c.What]++
	}
	for _, h := range r.instances {
		into.Checked.Starts += len(h.processes)
	}
}

func (r *record) apply(rules []func(*record)) {
	for _, rule := range rules {
		r.counts = map[string]int{}
		rule(r)
		for _, promise := range sortedKeys(r.counts) {
			if more := r.counts[promise] - shownPerRule; more > 0 {
				r.result.Violations = append(r.result.Violations, fmt.Sprintf("%s: and %d more like that", promise, more))
			}
		}
	}
}

// violation reports that a promise was broken. It prints each moment as seconds since the history began.
func (r *record) violation(promise, format string, args ...any) {
	if r.counts[promise]++; r.counts[promise] > shownPerRule {
		return
	}
	for i, arg := range args {
		if t, ok := arg.(moment); ok && t == never {
			args[i] = "never"
		} else if ok {
			args[i] = fmt.Sprintf("%.3f s", time.Duration(t-r.began).Seconds())
		}
	}
	r.result.Violations = append(r.result.Violations, promise+": "+fmt.Sprintf(format, args...))
}

func (r *record) note(text string) {
	if !slices.Contains(r.result.Notes, text) {
		r.result.Notes = append(r.result.Notes, text)
	}
}

func short(hash string) string { return hash[:min(len(hash), 12)] }
