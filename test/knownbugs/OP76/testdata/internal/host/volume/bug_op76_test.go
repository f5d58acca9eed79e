package volume

import (
	"os/exec"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

// The home is where 0.3.0 put it, and is too large to be copied unasked.
func TestBugOP76EmptyingTheDataFolderDeletesAHomeThatIsStillInIt(t *testing.T) {
	k := newKeeper(t)
	mountDisks(t, k.DataDir)
	id, err := ClaimIDs(UsersDir(k.DataDir), "db")
	do(t, err)
	do(t, exec.Command("fallocate", "-l", "257MiB", writeOrders(t, HomeIn(UsersDir(k.DataDir), id))+"/table").Run())
	found, err := k.Find("db", &api.Run{}, api.Run_HOME_DATA, true)
	do(t, err)
	if empty(t, UsersDir(k.DataDir)); !isFile(found.Home + "/orders") {
		t.Errorf("the files in %s are gone", found.Home)
	}
}
