package cli

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestTheAgentsVersionNeverCrowdsOutWhatAHostRuns(t *testing.T) {
	t.Setenv("COLUMNS", "100")
	list := func(version, trouble string) string {
		return hostsTable([]*api.HostStatus{{
			Node: &api.Node{Name: "ap-south-1", Region: "ap-south", Rack: "rack-1"}, Present: true, AgentVersion: version,
			Services: []*api.HostService{{Service: "hello", Healthy: true, ServingBuild: strings.Repeat("a", 64), Trouble: trouble}},
		}})
	}
	if got := list("2.0.0", ""); !strings.HasSuffix(got, "  2.0.0") {
		t.Errorf("the version fits, and is missing:\n%s", got)
	}
	if got := list("v0.0.0-20270101192216-79ee2e66be9c", ""); strings.Count(got, "\n") != 1 {
		t.Errorf("a build from a checkout has a long version, which folds the row:\n%s", got)
	}
	if got := list("2.0.0", strings.Repeat("it failed ", 10)+"completely"); !strings.Contains(got, "completely") {
		t.Errorf("the host's error is cut:\n%s", got)
	}
}

func TestAScriptGetsEveryHostUnlessItGivesALimit(t *testing.T) {
	for _, c := range []struct {
		json  bool
		flags []string
		limit string
	}{{true, nil, "0"}, {true, []string{"--limit=200"}, "200"}, {false, nil, "200"}} {
		hosts := (&app{json: c.json}).hostsCommand()
		if err := hosts.ParseFlags(c.flags); err != nil {
			t.Fatal(err)
		}
		if hosts.PreRun(hosts, nil); hosts.Flag("limit").Value.String() != c.limit {
			t.Errorf("%+v: the limit is %s", c, hosts.Flag("limit").Value)
		}
	}
}
