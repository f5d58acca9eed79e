package volume

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAHomeOutlivesACrashAtEachStepOfItsMoveToAnotherDisk(t *testing.T) {
	for _, last := range []string{"copied", "set aside", "named"} {
		t.Run(last, func(t *testing.T) {
			k := newKeeper(t)
			mountDisks(t, k.DataDir)
			id, err := ClaimIDs(UsersDir(k.DataDir), "db")
			do(t, err)
			writeOrders(t, HomeIn(UsersDir(k.DataDir), id))
			_, err = k.Find("db", &api.Run{}, api.Run_HOME_DATA, false)
			do(t, err)
			if !crashesAfter(last, func() { openHome(t, k) }) {
				t.Fatal("the home was not moved")
			}
			if home := openHome(t, k); home != k.usualHome(id) || !isFile(home+"/orders") {
				t.Errorf("the program gets %s", home)
			}
			if isDir(HomeIn(UsersDir(k.DataDir), id) + formerSuffix) {
				t.Error("the original is left")
			}
		})
	}
}

func TestAHomeOnTheDataFoldersOwnDiskAwaitsARestartUntilItHasMoved(t *testing.T) {
	k := newKeeper(t)
	mountDisks(t, k.DataDir)
	id, err := ClaimIDs(UsersDir(k.DataDir), "db")
	do(t, err)
	writeOrders(t, HomeIn(UsersDir(k.DataDir), id))
	if !k.KeepsHome("db", nil) || !k.HomeAwaitsRestart("db") {
		t.Fatal("it does not")
	}
	openHome(t, k)
	if empty(t, UsersDir(k.DataDir)); !k.KeepsHome("db", nil) || k.HomeAwaitsRestart("db") || !isFile(openHome(t, k)+"/orders") {
		t.Error("it has not moved")
	}
}

func crashesAfter(last string, work func()) (crashed bool) {
	afterMoveStep = func(step string) {
		if crashed = step == last; crashed {
			panic(step)
		}
	}
	defer func() {
		afterMoveStep = func(string) {}
		_ = recover()
	}()
	work()
	return crashed
}
