package diagnosis

import "github.com/fleetwave/fleetwave/api"

// orderProblems returns what is wrong with a service's place after others.
func orderProblems(s *api.ServiceStatus) (problems []Problem) {
	if s.Stranded != "" {
		problems = append(problems, Problem{
			Kind: Stuck, Grave: true, Title: s.Service + " could not follow the rollback of a service before it",
			Detail: "Its hosts may need what is gone: " + s.Stranded + ".",
			Next:   "merge a fix or a revert, or ship a build without that commit with `fleetwave ship`",
		})
	}
	return problems
}
