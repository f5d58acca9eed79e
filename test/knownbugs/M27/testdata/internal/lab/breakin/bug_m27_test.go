package breakin

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestBugM27AStolenTokenForManyHostsOutvotesARealOne(t *testing.T) {
	f := newTarget(t)
	token := must(f.admin.CreateToken(t.Context(), &api.CreateTokenRequest{Role: host, AnyHost: true, MaxHosts: 1000}))(t).Token
	if made := len(f.makeUp(token, "ghost", 200)); fleet.MayBeMissing(made+1) > 0 {
		t.Errorf("with %d made-up hosts, a success may lack a real one", made)
	}
}
