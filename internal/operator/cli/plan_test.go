package cli

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestAPlanNamesTheSectionThatChanges(t *testing.T) {
	now := &api.Service{Name: "web"}
	fleet.FillDefaults(now)
	for section, change := range map[string]func(*api.Service){
		"source":  func(s *api.Service) { s.Source = &api.Source{} },
		"run":     func(s *api.Service) { s.Run.User = "web" },
		"hosts":   func(s *api.Service) { s.Hosts.Labels = map[string]*api.Values{"rack": {}} },
		"rollout": func(s *api.Service) { s.Policy.BakeMs++ },
		"notify":  func(s *api.Service) { s.Notify = []string{"https://example.com"} },
	} {
		next := proto.CloneOf(now)
		change(next)
		p := makePlan(next, &api.GetServiceResponse{Service: now}, nil, nil)
		if !slices.Equal(p.Changes, []string{section}) {
			t.Errorf("a change to %s is planned as changes to %q", section, p.Changes)
		}
	}
}

func TestAPlanOfDataStopsNoProgramFirst(t *testing.T) {
	data := &api.Service{Name: "flags", Run: &api.Run{Readers: []string{"web"}}}
	fleet.FillDefaults(data)
	var said strings.Builder
	p := makePlan(data, nil, nil, nil)
	if (&app{stdout: &said}).printPlan(p); p.StopFirst || strings.Contains(said.String(), "-first") || !strings.Contains(said.String(), "Data for") {
		t.Errorf("the plan is:\n%s", &said)
	}
}

func TestAPlanForNoHostsReachesNone(t *testing.T) {
	service := &api.Service{Name: "web", Policy: &api.Policy{WavesPercent: []float64{10, 100}}}
	fleet.FillDefaults(service)
	if p := makePlan(service, nil, nil, nil); !slices.Equal(p.Waves, []int{0, 0}) {
		t.Errorf("the waves reach %v hosts", p.Waves)
	}
}
