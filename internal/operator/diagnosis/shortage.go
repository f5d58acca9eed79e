package diagnosis

import (
	"fmt"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const shortageCost = "After a bad commit, the others may then take longer than 30 minutes"

// shortages returns a problem for each service that has too few canaries, and one for all those that have too few builders.
func shortages(services []*api.ServiceStatus) (problems []Problem) {
	var busiest *api.ServiceStatus
	var waiting []string
	load := func(s *api.ServiceStatus) int64 { return int64(s.Shortage.CommitsPerHour) * s.Shortage.BuildMs }
	for _, s := range services {
		problems = append(problems, tooFewCanaries(s.Service, s.Shortage)...)
		if s.Shortage.GetBuildersWanted() == 0 {
			continue
		}
		if waiting = append(waiting, s.Service); busiest == nil || load(s) > load(busiest) {
			busiest = s
		}
	}
	for _, p := range tooFewBuilders(busiest.GetService(), busiest.GetShortage()) {
		p.Services = waiting
		problems = append(problems, p)
	}
	return problems
}

// Shortages returns what one service has too few of.
func Shortages(service string, s *api.Shortage) []Problem {
	return append(tooFewBuilders(service, s), tooFewCanaries(service, s)...)
}

func tooFewBuilders(service string, s *api.Shortage) []Problem {
	if s.GetBuildersWanted() == 0 {
		return nil
	}
	return []Problem{{
		Kind: Stuck, Subject: "builders", Services: []string{service},
		Title:  fmt.Sprintf("Builders are too few: the fleet has %d, and %d would do", s.Builders, s.BuildersWanted),
		Detail: sentences(fmt.Sprintf("%s, and a build takes %v", mergeRate(service, s), wholeSeconds(s.BuildMs)), shortageCost),
		Next:   fmt.Sprintf("start %d more with `fleetwave builder`, or give those that have cores to spare more `--jobs`", s.BuildersWanted-s.Builders),
	}}
}

func tooFewCanaries(service string, s *api.Shortage) []Problem {
	if s.GetCanaryGroupsWanted() == 0 {
		return nil
	}
	return []Problem{{
		Kind: Stuck, Subject: service, Services: []string{service},
		Title:  fmt.Sprintf("Canaries are too few: %s has %s, and %d would do", service, count(s.CanaryGroups, "group"), s.CanaryGroupsWanted),
		Detail: sentences(fmt.Sprintf("%s, and a run on canaries takes %v", mergeRate(service, s), wholeSeconds(s.CanaryRunMs)), shortageCost),
		Next:   fmt.Sprintf("give it %d canaries, as with `canary: {share: %[1]d}` under rollout in its service file", s.CanaryHostsWanted),
	}}
}

func mergeRate(service string, s *api.Shortage) string {
	return fmt.Sprintf("Lately %s has had %s an hour", service, count(s.CommitsPerHour, "commit"))
}

func wholeSeconds(ms int64) time.Duration { return fleet.Millis(ms).Round(time.Second) }
