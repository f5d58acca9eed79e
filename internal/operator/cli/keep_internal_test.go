package cli

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/goalcall"
)

func TestKeepDoesNotTakeSilenceForEvidence(t *testing.T) {
	r1, r2 := &api.Node{Name: "r1", Role: api.Role_ROLE_RELAY}, &api.Node{Name: "r2", Role: api.Role_ROLE_RELAY}
	h1, h2 := &api.Node{Name: "h1", Role: api.Role_ROLE_HOST}, &api.Node{Name: "h2", Role: api.Role_ROLE_HOST}
	gone := &api.Node{Name: "gone", Role: api.Role_ROLE_HOST, ExcludedBecause: "burnt"}
	for _, c := range []struct {
		silent, empty []*api.Node
		want          string
	}{
		{silent: []*api.Node{h1, h2}},
		{silent: []*api.Node{r1, r2, gone}},
		{silent: []*api.Node{r1, r2, h2}, want: "h2"},
		{silent: []*api.Node{h2}, empty: []*api.Node{r1}, want: "h2"},
		{silent: []*api.Node{r1, h1, h2, gone}, want: "r1 h1 h2 gone"},
	} {
		got := mayHaveNewerGoal([]*api.Node{r1, r2, h1, h2, gone}, goalcall.Answers{Silent: c.silent, Empty: c.empty})
		if strings.Join(got, " ") != c.want {
			t.Errorf("with %v silent and %v empty, it waits for %v", c.silent, c.empty, got)
		}
	}
}
