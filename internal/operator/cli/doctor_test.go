package cli

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/operator/diagnosis"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

// An electingFleet has one service, which is down. Its controller leads from one time on, and has heard the hosts at another.
type electingFleet struct {
	apiconnect.StatusClient
	leads, hears time.Time
	err          error
}

func (f electingFleet) survey() *diagnosis.Survey {
	answer := &api.DescribeResponse{
		Voters: []string{"c"}, IsLeader: !time.Now().Before(f.leads), Servers: []*api.Node{{Name: "r", Role: api.Role_ROLE_RELAY}}, Linked: []string{"r"},
	}
	s := &diagnosis.Survey{Controllers: []diagnosis.Controller{{Node: &api.Node{Name: "c"}, Answer: answer}}}
	if answer.IsLeader {
		s.Leader = answer
	}
	return s
}

func (f electingFleet) GetStatus(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	if f.err != nil {
		return nil, f.err
	}
	host := &api.SomeHosts{Count: 1, Names: []string{"h1"}}
	web := &api.ServiceStatus{Service: "web", StableBuild: "b", Health: &api.ServiceHealth{Hosts: 1, Down: host}}
	if time.Now().Before(f.hears) {
		web.LeaderIsNew, web.Health = true, &api.ServiceHealth{Hosts: 1, Silent: host}
	}
	return &api.StatusResponse{Services: []*api.ServiceStatus{web}}, nil
}

func TestDoctorNeverTakesAnUnknownStateForASoundOne(t *testing.T) {
	for name, c := range map[string]struct {
		leads, hears time.Duration
		err          error
		want         string
	}{
		"the status cannot be read": {err: errors.New("no majority"), want: "could not be read: no majority"},
		"the leader is new":         {hears: 5 * time.Second, want: "web is down"},
		"an election is under way":  {leads: 3 * time.Second, hears: 8 * time.Second, want: "web is down"},
		"leaders keep changing":     {hears: time.Hour, want: "state is unknown"},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := electingFleet{leads: time.Now().Add(c.leads), hears: time.Now().Add(c.hears), err: c.err}
			doctor := &checkup{app: &app{client: &client.Client{StatusClient: f}}}
			doctor.diagnose(t.Context(), f.survey)
			if !slices.ContainsFunc(doctor.Findings, func(f finding) bool { return f.Level == problem && strings.Contains(f.Text, c.want) }) {
				t.Errorf("%s: no problem says %q in %v", name, c.want, doctor.Findings)
			}
		})
	}
}
