package volume

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestAnOlderHiddenStoreMustFollowAProgramThatIsNotStopFirst(t *testing.T) {
	needRoot(t)
	home := Home{path: t.TempDir(), note: t.TempDir() + "/user.set-up", owner: 5001}
	mark, later := strings.TrimSuffix(home.note, ".set-up")+".first.set-up", time.Now().Add(time.Hour)
	do(t, os.Chown(home.path, 5001, -1), os.WriteFile(home.path+"/.ledger", []byte("17"), 0o600), os.WriteFile(mark, nil, 0o600), os.Chtimes(mark, later, later))
	if !home.mustFollow(&api.Run{}) {
		t.Error("the store would start without its ledger")
	}
}
