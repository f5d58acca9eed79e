package volume

import (
	"cmp"
	"os"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAFolderOfAnEarlierVersionIsMissedWithoutARecord(t *testing.T) {
	k, run := newKeeper(t), &api.Run{Data: t.TempDir() + "/db"}
	if k.CheckUnrecorded("db", run) == nil {
		t.Error("a missing folder is accepted")
	}
	writeOrders(t, run.Data)
	do(t, k.CheckUnrecorded("db", run))
	do(t, os.RemoveAll(run.Data), os.MkdirAll(k.IdentityDir+"/volumes/db", 0o700))
	do(t, k.CheckUnrecorded("db", run))
}

func TestAHomeOutlivesANewIdentityFolderAndThenAnEmptiedDataFolder(t *testing.T) {
	needRoot(t)
	k := newKeeper(t)
	found, _ := k.Find("db", &api.Run{}, api.Run_HOME_DATA, true)
	writeOrders(t, found.Home)
	k.IdentityDir = t.TempDir()
	_, err := k.Find("db", &api.Run{}, api.Run_HOME_DATA, true)
	do(t, err)
	empty(t, k.DataDir)
	if found, _ = k.Find("db", &api.Run{}, api.Run_HOME_DATA, true); !isFile(found.Home + "/orders") {
		t.Error("the next program has lost it")
	}
}

func TestTheFoldersOfAnEarlierAgentThatRanMeanwhileAreNotPassedOver(t *testing.T) {
	needRoot(t)
	for _, run := range []*api.Run{{}, {Data: "files"}} {
		k := newKeeper(t)
		found, err := k.Find("db", run, api.Run_HOME_DATA, true)
		do(t, err)
		writeOrders(t, cmp.Or(found.Data, found.Home))
		empty(t, k.DataDir)
		second := k.DataDir + "/volumes/db/files"
		if id, _ := ClaimIDs(UsersDir(k.DataDir), "db"); run.Data == "" {
			second = HomeIn(UsersDir(k.DataDir), id)
		}
		writeOrders(t, second)
		if _, err := k.Find("db", run, api.Run_HOME_DATA, true); err == nil {
			t.Errorf("a program may start without the files of %s", second)
		}
		do(t, os.RemoveAll(second))
		_, err = k.Find("db", run, api.Run_HOME_DATA, true)
		do(t, err)
	}
}

func TestTheIdentityFolderMayHaveTheAgentsDataOrItsVolumes(t *testing.T) {
	one, other := t.TempDir(), t.TempDir()
	for _, k := range []*Keeper{{IdentityDir: one, DataDir: one}, {IdentityDir: other, DataDir: t.TempDir(), VolumesDir: other + "/volumes"}} {
		place := cmp.Or(k.VolumesDir, k.DataDir+volumesSuffix) + "/db"
		writeOrders(t, place+"/files")
		setLink(k.DataDir+"/volumes/db", place)
		do(t, k.AdoptAll())
		expectOrders(t, k, "files")
		do(t, os.RemoveAll(place+"/files"))
		expectRefusal(t, k, "db", "files", "is missing")
		if os.Geteuid() == 0 {
			writeOrders(t, openHome(t, k))
			do(t, os.RemoveAll(openHome(t, k)))
			expectHomeMissed(t, k)
		}
	}
}
