package volume

import (
	"os"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestTheHomeOfARunningProgramOutlivesADataFolderOnAnotherDisk(t *testing.T) {
	k := newKeeper(t)
	mountDisks(t, k.DataDir)
	id, err := ClaimIDs(UsersDir(k.DataDir), "db")
	writeOrders(t, HomeIn(UsersDir(k.DataDir), id))
	do(t, err, k.AdoptAll(), os.RemoveAll(UsersDir(k.DataDir)))
	if found, err := k.Find("db", &api.Run{}, api.Run_HOME_DATA, true); err != nil || !isFile(found.Home+"/orders") {
		t.Error("the orders are gone:", err)
	}
}
