package volume

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

// The home is where 0.3.0 put it, and its program has run ever since.
func TestBugOP76EmptyingTheDataFolderDeletesAHomeThatIsStillInIt(t *testing.T) {
	k := newKeeper(t)
	mountDisks(t, k.DataDir)
	id, err := ClaimIDs(UsersDir(k.DataDir), "db")
	do(t, err)
	writeOrders(t, HomeIn(UsersDir(k.DataDir), id))
	found, err := k.Find("db", &api.Run{}, api.Run_HOME_DATA, false)
	do(t, err)
	if empty(t, UsersDir(k.DataDir)); !isFile(found.Home + "/orders") {
		t.Errorf("the files in %s are gone", found.Home)
	}
}
