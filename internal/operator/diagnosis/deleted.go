package diagnosis

import (
	"fmt"

	"github.com/fleetwave/fleetwave/api"
)

// leftOfDeleted names the deleted services whose programs have not exited.
func leftOfDeleted(services []*api.ServiceStatus) (problems []Problem) {
	for _, s := range services {
		if hosts := s.Health.GetOldPrograms().GetAwaited(); s.Deleted && hosts.GetCount() > 0 {
			problems = append(problems, Problem{
				Kind: Stuck, Title: fmt.Sprintf("A program of the deleted service %s has yet to exit on %s", s.Service, list(hosts.Names, hosts.Count)),
				Detail: "It has had its stop signal, and may still be saving. It has data and its file stated no run.drain, so it is not killed.",
				Next:   "wait or, to have it killed, apply the service's file again with run.drain stated, and then delete it once more",
			})
		}
	}
	return problems
}
