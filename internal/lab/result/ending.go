package result

import (
	"slices"
	"time"
)

// An Undoing describes a build that was rolled back. Its times are on the history's clock.
type Undoing struct {
	Service string `json:"service"`
	Build   string `json:"build"`
	// Starts of the build count from Since until Until, when another rollout took the build up again. The rollback is timed
	// from Verdict.
	Since   time.Duration `json:"since"`
	Verdict time.Duration `json:"verdict"`
	Until   time.Duration `json:"until"`
}

// Shift moves it to another clock.
func (u *Undoing) Shift(by time.Duration) {
	u.Since, u.Verdict, u.Until = u.Since+by, u.Verdict+by, min(u.Until, Forever-by)+by
}

// Measure fills in an ending's exposed hosts and rollback time from e.Undone. It returns the most hosts that any one of
// those builds started on.
func (r *Record) Measure(e *Ending) (mostExposed int) {
	var exposed []string
	for i, u := range e.Undone {
		hosts := r.Exposed(u.Service, u.Build, u.Since, u.Until)
		exposed, mostExposed = append(exposed, hosts...), max(mostExposed, len(hosts))
		took := r.RollbackTime(u.Service, u.Build, u.Verdict, u.Until)
		if i == 0 || e.Rollback != nil && (took == nil || *took > *e.Rollback) {
			e.Rollback = took
		}
	}
	slices.Sort(exposed)
	e.HostsExposed = len(slices.Compact(exposed))
	return mostExposed
}
