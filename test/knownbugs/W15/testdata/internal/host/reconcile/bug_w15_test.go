package reconcile

import "testing"

// Leaders that fail one after another keep the withdrawal of the host's only good build pending.
func TestAHostServesAgainWhileAWithdrawalStaysPending(t *testing.T) {
	w := newWorld(t)
	if w.play("holds B; goal 1 stable=B; wait 10m; controllers revoking; crash B; wait 1m"); !w.m.served() {
		t.Errorf("nothing serves a minute after the crash: %s", describe(w.m.Report()))
	}
}
