package track

// stopFirstThrough returns the sequence of the newest release that hosts stop before they go back from it, or zero. An order says so
// for what has been rolled back by then, and the service's file for every rollback.
func (tr *Track) stopFirstThrough() uint64 {
	through := tr.StopFirstThrough
	if tr.Spec.Policy.GetStopFirstOnRollback() {
		for _, r := range tr.Rollouts {
			if isUndone(r) {
				through = max(through, r.Release.Sequence)
			}
		}
		for _, t := range tr.Tryouts { // Hosts leave a tryout's release however it has ended.
			if r := rolloutOf(t); r.GetEnding() != nil {
				through = max(through, r.Release.Sequence)
			}
		}
	}
	return through
}
