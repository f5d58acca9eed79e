package rollout_test

import (
	"testing"
	"time"
)

func TestBugM5CodeShipsBeforeItsHeldMigration(t *testing.T) {
	w := newWorld(t)
	w.merge("migration")
	w.hold("migration")
	w.merge("code")
	if w.runFor(2 * time.Minute); w.live().has("code") && !w.live().has("migration") {
		t.Errorf("%v is live", w.live())
	}
}
