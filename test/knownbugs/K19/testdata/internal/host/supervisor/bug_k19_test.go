package supervisor

import (
	"errors"
	"os"
	"testing"
	"time"
)

func TestAHostThatNeverRanTheBadBuildHasNoOlderFiles(t *testing.T) {
	good, badElsewhere, last, fetched := t.TempDir(), t.TempDir(), t.TempDir()+"/last", time.Now().Add(-time.Hour)
	err := errors.Join(os.WriteFile(good+"/page", nil, 0o644), os.Chtimes(good+"/page", fetched, fetched), os.WriteFile(badElsewhere+"/page", nil, 0o644))
	if err != nil {
		t.Skip(err)
	}
	retime(good, last)
	retime(good, last) // Not even a restart after the rollback helps.
	own, _ := os.Stat(good + "/page")
	if cached, _ := os.Stat(badElsewhere + "/page"); own.ModTime().Before(cached.ModTime()) {
		t.Error("a client that has the bad page is told that it has not been modified")
	}
}
