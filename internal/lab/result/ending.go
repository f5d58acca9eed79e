package result

import (
	"slices"
	"time"
)

// An Undoing is a build that was taken back. Its times are on the history's clock.
type Undoing struct {
	Service string `json:"service"`
	Build   string `json:"build"`
	// Starts of the build count from Since, and the way back from Verdict. After Until it is in another rollout.
	Since   time.Duration `json:"since"`
	Verdict time.Duration `json:"verdict"`
	Until   time.Duration `json:"until"`
}

// Shift moves it to another clock.
func (u *Undoing) Shift(by time.Duration) {
	u.Since, u.Verdict, u.Until = u.Since+by, u.Verdict+by, min(u.Until, Forever-by)+by
}

// Measure works out what an ending's undoings did to the hosts, and says how many the worst of them exposed.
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
