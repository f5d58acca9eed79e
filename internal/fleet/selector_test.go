package fleet

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestSelectorsAsPeopleWriteThem(t *testing.T) {
	host := &api.Node{Name: "web7", Region: "eu", Rack: "r7"}
	for text, want := range map[string]bool{
		"web7": true, "web6 web7": true, "web6": false, "region=us,eu": true, "region=eu rack!=r7": false, "rack!=r1,r2": true,
		"tier!=db": true, "tier=db": false, "rack=r7,r8 rack!=r7": false,
	} {
		s, err := ParseSelector(strings.Fields(text)...)
		again, _ := ParseSelector(strings.Fields(DescribeSelector(s))...)
		if err != nil || Selects(s, host) != want || Selects(again, host) != want {
			t.Errorf("%s is read as %v (%v), and should give %t", text, s, err, want)
		}
	}
	if _, err := ParseSelector("!=r7"); err == nil {
		t.Error("a term without a key is accepted")
	}
}

// An agent of 0.1.1 would take itself to be dropped from the service, and stop its program.
func TestNoGoalOrTokenHasANegation(t *testing.T) {
	not, _ := ParseSelector("rack!=r7")
	service := &api.Service{Name: "web", Hosts: not, Run: &api.Run{Command: []string{"./server"}}}
	FillDefaults(service)
	if err := CheckService(service); err == nil || !strings.Contains(err.Error(), "none_of") {
		t.Errorf("for a service: %v", err)
	}
	if CheckTokenRequest(&api.CreateTokenRequest{Role: api.Role_ROLE_HOST, Labels: not}) == nil {
		t.Error("a token is accepted")
	}
}
