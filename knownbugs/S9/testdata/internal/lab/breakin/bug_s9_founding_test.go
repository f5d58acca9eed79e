package breakin

import (
	"testing"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Hosts that are made up count towards a success, and each 200 let it do without a real one.
func TestATokenStolenBeforeTheFirstSuccessCannotOutvoteARealHost(t *testing.T) {
	f := newTarget(t)
	if made := len(f.makeUp(f.token(host, ""), "ghost", 210)); fleet.MayBeMissing(made+1) > 0 {
		t.Errorf("one token has made up %d hosts", made)
	}
}
