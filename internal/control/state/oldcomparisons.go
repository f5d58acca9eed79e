package state

// keepMeaningOfLooksBack marks the comparisons to which version 0.4.0 has stored a looks_back. There that only paused rollouts after a bad
// build. The present rules would have every wave wait for it, which its file has never asked for.
func (s *State) keepMeaningOfLooksBack() {
	for _, svc := range s.Services() {
		for _, c := range svc.Spec.GetPolicy().GetComparisons() {
			c.OnlyPauses = c.GetLooksBackMs() > 0
		}
	}
}
