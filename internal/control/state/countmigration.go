package state

// storeCountFacts takes the orders that version 0.5 has accepted as confirmed, so that the floor stops no rollout that could succeed before.
func storeCountFacts(s *State) {
	for _, svc := range s.Services() {
		svc.editTrack().WaiveFloor(svc.Members())
		svc.editTrack().StoreHostLoss()
	}
}
