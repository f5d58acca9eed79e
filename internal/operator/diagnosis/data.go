package diagnosis

import (
	"fmt"

	"github.com/fleetwave/fleetwave/api"
)

// dataProblems returns what has put a program's data at risk, and the waits that protect it.
func dataProblems(s *api.ServiceStatus) (problems []Problem) {
	if s.LacksReplace {
		problems = append(problems, Problem{
			Kind: Stuck, Grave: true, Title: "No rollout of " + s.Service + " starts until its file states run.replace", HoldsUp: []string{s.Service},
			Detail: "It has run.data or a :rw mount, so writes could be lost while the old and the new program both run. Its programs keep running.",
			Next:   "write `replace: stop-first` under run or, if two programs can share those files, `replace: start-first`; then `fleetwave apply FILE`",
		})
	}
	old := s.Health.GetOldPrograms()
	if hosts := old.GetAwaited(); hosts.GetCount() > 0 {
		problems = append(problems, Problem{
			Kind: Stuck, Title: fmt.Sprintf("An old program of %s has yet to exit on %s", s.Service, list(hosts.Names, hosts.Count)),
			Detail: "It has had its stop signal, and may still be saving. It has data and its file sets no limit in run.drain, so it is not killed.",
			Next:   "wait or, to have it killed, give run.drain a time in the file, `fleetwave apply` it, and `fleetwave abort " + s.Service + "` if a rollout is waiting",
		})
	}
	if hosts := old.GetKilled(); hosts.GetCount() > 0 && old.KeepData {
		problems = append(problems, Problem{
			Kind: Outage, Title: fmt.Sprintf("A program of %s was killed on %s, and may have lost data", s.Service, list(hosts.Names, hosts.Count)),
			Detail: "It had not exited by the end of its drain. This is shown for a day.",
			Next:   "`fleetwave logs program " + s.Service + " HOST`; raise run.drain, or make it forever to have hosts wait",
		})
	}
	if hosts := old.GetFailedToStop(); hosts.GetCount() > 0 {
		problems = append(problems, Problem{
			Kind: Outage, Title: fmt.Sprintf("A program of %s failed as it stopped on %s, and may have lost work", s.Service, list(hosts.Names, hosts.Count)),
			Detail: "It exited with an error after its stop signal. This is shown for a day.",
			Next:   "`fleetwave logs program " + s.Service + " HOST`; if it could not save, give it run.data or `home: data`",
		})
	}
	return problems
}
