package state

// stopFirstThrough returns the sequence of the newest release that hosts stop before they go back from it, or zero. An order says so
// for what has been rolled back by then, and the service's file for every rollback.
func (svc *Service) stopFirstThrough() uint64 {
	through := svc.StopFirstThrough
	if svc.Spec.Policy.GetStopFirstOnRollback() {
		for _, r := range svc.Rollouts {
			if isUndone(r) {
				through = max(through, r.Release.Sequence)
			}
		}
	}
	return through
}
