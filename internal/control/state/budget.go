package state

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// The limits of retention.go count records, and those can be large. So the history of all services together also has a budget in
// bytes, which keeps the state well below the most that can be restored, or sent to a controller.
const (
	// measureEvery is how many of a service's commands pass between two measurements of its history.
	measureEvery = 32
	// Whatever the budget, a service keeps this many rollouts, bars with their details, and shipped commits.
	minKeptRollouts, minKeptBars, minKeptShippedCommits = 50, 50, 2 * shippedInLine
)

// historyBudget is a variable for the sake of tests.
var historyBudget uint64 = 256 << 20

// keepHistoryInBudget follows each command for a service. While the history is over its budget, the service that has the most
// forgets the oldest quarter of it.
func (s *State) keepHistoryInBudget(changed *Service) {
	if changed.CommandsSinceMeasured++; changed.CommandsSinceMeasured < measureEvery {
		return
	}
	changed.measureHistory()
	var total uint64
	services := s.Services()
	for _, svc := range services {
		total += svc.HistoryBytes
	}
	for total > historyBudget && len(services) > 0 {
		largest := slices.MaxFunc(services, func(a, b *Service) int { return cmp.Compare(a.HistoryBytes, b.HistoryBytes) })
		before := largest.HistoryBytes
		if !largest.forgetOldestQuarter() {
			services = slices.DeleteFunc(services, func(svc *Service) bool { return svc == largest })
			continue
		}
		largest.measureHistory()
		total += largest.HistoryBytes - before
		s.refresh(largest)
	}
}

func (svc *Service) shippedCommits() []*api.Commit {
	return svc.Commits[:len(svc.Commits)-len(svc.Queue())]
}

func (svc *Service) measureHistory() {
	history := &api.ServiceRecord{Rollouts: svc.Rollouts, Commits: svc.shippedCommits(), Bars: svc.Bars}
	svc.HistoryBytes, svc.CommandsSinceMeasured = uint64(proto.Size(history)), 0
}

// forgetOldestQuarter returns false if the service has nothing left that it may forget.
func (svc *Service) forgetOldestQuarter() bool {
	records := func() int { return len(svc.Rollouts) + len(svc.Commits) + len(svc.Bars) }
	before := records()
	svc.forgetOldRollouts(max(len(svc.Rollouts)*3/4, minKeptRollouts))
	svc.condenseOldBars(max(len(svc.Bars)*3/4, minKeptBars))
	svc.forgetOldCommits(max(len(svc.shippedCommits())*3/4, minKeptShippedCommits))
	return records() < before
}
