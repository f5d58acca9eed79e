package breakin

import (
	"fmt"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

// Each name has a quota, and one token enrols any number of names.
func TestAStolenTokenForViewersCannotFillTheLeadersMemory(t *testing.T) {
	f := newTarget(t)
	token, leader, before := f.token(view, ""), f.leader(), f.residentBytes()
	for i := range 10 {
		id := must(client.Enrol(t.Context(), "", token, &api.Node{Name: fmt.Sprint("viewer", i)}))(t)
		for range 8 {
			f.stallCalls(leader, id.Certificate(), apiconnect.MembershipEnrolProcedure, membersPadding)
		}
	}
	f.wantLittleGrowthSince(before)
}
