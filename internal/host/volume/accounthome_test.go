package volume

import (
	"os"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

// rootsDataHome returns the home that a service with `user: root` gets.
func rootsDataHome(k *Keeper, service string) (string, error) {
	found, err := k.Find(service, &api.Run{User: "root"}, api.Run_HOME_DATA, true)
	return found.Home, err
}

func TestAServiceThatAnEarlierAgentMayRunKeepsItsUsersOwnHome(t *testing.T) {
	needRoot(t)
	k, listed := newKeeper(t), AccountHome("root").Path
	used, _ := rootsDataHome(k, "used")
	for _, c := range []struct {
		service        string
		hasHad, getsIt bool
	}{{"used", true, false}, {"first", false, true}, {"second", false, false}, {"shared", true, true}} {
		k.KeepAccountHome(c.service, "root", c.hasHad)
		if home, err := rootsDataHome(k, c.service); err != nil || (home == listed) != c.getsIt || (home == used) != (c.service == "used") {
			t.Errorf("%+v gets %s and %v", c, home, err)
		}
	}
}

func TestNeitherOfTwoHomesWithAUsersFilesIsPassedOver(t *testing.T) {
	needRoot(t)
	k := newKeeper(t)
	own, _ := rootsDataHome(k, "db")
	do(t, os.Chown(writeOrders(t, own), 0, 0), recordFolder(writeOrders(t, t.TempDir()), k.accountHomeFile("db")))
	if home, err := rootsDataHome(k, "db"); err == nil || !strings.Contains(err.Error(), own) {
		t.Errorf("the program gets %s and %v", home, err)
	}
	do(t, os.Rename(own, own+".old"))
	_, err := rootsDataHome(k, "db")
	do(t, err)
}
