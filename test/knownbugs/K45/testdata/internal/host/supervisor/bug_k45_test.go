package supervisor

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSupervisorsAreReplacedWithinAnUpgradesBake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if ReplaceOutdated(t.Context(), t.TempDir()); time.Since(began) >= time.Minute {
			t.Errorf("that began %v after the upgrade had succeeded", time.Since(began))
		}
	})
}
