package script

import "testing"

func TestBugTR152ASearchThatFindsNothingFailsTheBuild(t *testing.T) {
	if got := run(t, `stale() { return 1; }; v=$(stale) && [ -n "$v" ] && exit 1 || true; echo end`, Build); got != "end" {
		t.Errorf("it gave %q", got)
	}
}

func TestBugTR152ARetryLoopNeverComesToItsFallback(t *testing.T) {
	if got := run(t, "for i in 1 2; do false && break || sleep 0; done\n[ -e /nowhere ] || echo fallback", Build); got != "fallback" {
		t.Errorf("it gave %q", got)
	}
}
