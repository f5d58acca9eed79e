package supervisor

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/host/volume"
)

func TestAProgramWithAFormerHomeIsWaitedForOnlyIfThatHasFiles(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only a root agent gives out homes")
	}
	r := newRig(t, api.Run_FRONT_NONE)
	r.usersDir = t.TempDir()
	if err := os.Chmod(filepath.Dir(r.usersDir), 0o755); err != nil {
		t.Fatal(err)
	}
	stubborn := func(name, first string) uint64 {
		p := r.serve([]string{"sh", "-c", "trap '' TERM; " + first + " && echo " + name + "; exec sleep 600"})
		r.awaitLog(name)
		r.setDrain(p.Id, &api.Drain{Ms: 100})
		r.stop(p.Id)
		return p.Id
	}
	r.await(stubborn("stateless", "touch ~/.lock"), forgotten)
	store := stubborn("store", "echo 17 >~/orders")
	supervisortest.Eventually(r, "its drain is over", func() bool { return r.program(store) == nil || r.program(store).GetOverdue() })
	if r.program(store) == nil {
		t.Error("the store was killed")
	}
}

// newHomeRig gives programs a kind of home, and under root a user of their own.
func newHomeRig(t *testing.T, home api.Run_Home) *rig {
	r := newRig(t, api.Run_FRONT_NONE)
	if r.home = home; os.Geteuid() == 0 {
		r.usersDir = t.TempDir()
	}
	return r
}

// says runs a line for the shell as a program, and waits until that has written a text.
func (r *rig) says(line, text string) *api.Program {
	p := r.serve([]string{"sh", "-c", line + "; exec sleep 600"})
	r.awaitLog(text)
	return p
}

func TestOnlyTheCacheOfAReadOnlyHomeCanBeWrittenTo(t *testing.T) {
	users := []string{""}
	if os.Geteuid() == 0 {
		users = append(users, "root", "nobody")
	}
	for _, user := range users {
		t.Run(user, func(t *testing.T) {
			r := newHomeRig(t, api.Run_HOME_READ_ONLY)
			r.run.User = user
			r.says(`f=$(mktemp -p ~) && rm $f; echo "home $?"; f=$(mktemp -p ~/.cache) && rm $f; echo "cache $?"`, "cache 0")
			r.awaitLog("home 1")
		})
	}
}

func TestAUsersHomeThatIsTheProgramsDataIsNotMadeReadOnly(t *testing.T) {
	me, err := user.Current()
	if err != nil {
		t.Fatal(err)
	}
	home := volume.AccountHome(me.Username).Path
	for data, protected := range map[string]bool{home: false, filepath.Dir(home) + "/elsewhere": home != "", "": home != ""} {
		var s spec
		order := &api.StartProgram{Home: api.Run_HOME_SCRATCH, DataDir: data, Release: &api.Release{Run: &api.Run{User: me.Username}}}
		if s.protectAccountHome(order, map[string]string{}); (len(s.ReadOnly) > 0) != protected {
			t.Errorf("with the data %q, these are read-only: %v", data, s.ReadOnly)
		}
	}
}

func TestAScratchHomeIsNewAtEachStartAndGoesWithItsProgram(t *testing.T) {
	r := newHomeRig(t, api.Run_HOME_SCRATCH)
	r.run.Health.Command = []string{"sh", "-c", "test -d ~/made"}
	first := r.says(`mkdir -m 500 ~/made && echo first made it`, "first made it")
	r.says(`mkdir ~/made && echo second made it`, "second made it")
	r.await(first.Id, forgotten)
	made := func() []string {
		inOwn, _ := filepath.Glob(r.dir + "/scratch/*/made")
		inUsers, _ := filepath.Glob(r.usersDir + "/*.scratch/*/made")
		return append(inOwn, inUsers...)
	}
	supervisortest.Eventually(r, "only the second's home is left", func() bool { return len(made()) == 1 })
}

func TestAServicesProgramsAndTheirChecksShareATemporaryFolderThatTheHostDoesNotSee(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only a root agent gives programs a view of their own")
	}
	r := newHomeRig(t, api.Run_HOME_READ_ONLY)
	file := "/tmp/lock-" + rand.Text()
	r.run.Health.Command = []string{"test", "-e", file}
	r.says("touch "+file+" && echo made", "made")
	if r.says("test -e "+file+" && echo found", "found"); isFile(file) {
		t.Errorf("the host has %s", file)
	}
}

func TestAProgramGetsItsHomeThoughTheDiskTakesNoWrite(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.home = api.Run_HOME_SCRATCH
	if err := errors.Join(os.MkdirAll(r.dir, 0o700), os.WriteFile(r.dir+"/scratch", nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	r.says(`echo 17 >~/orders && echo it wrote`, "it wrote")
}

func TestOnlyWhatItsOrderStatesKeepsAProgramFromBeingKilled(t *testing.T) {
	for home, waitedFor := range map[api.Run_Home]bool{api.Run_HOME_SCRATCH: false, api.Run_HOME_DATA: true} {
		t.Run(home.String(), func(t *testing.T) {
			r := newHomeRig(t, home)
			line := "trap '' TERM; echo 17 >~/dump && echo stubborn"
			if waitedFor {
				line, r.homeDir = "trap '' TERM; echo stubborn", t.TempDir()
			}
			p := r.says(line, "stubborn")
			r.setDrain(p.Id, &api.Drain{Ms: 100})
			r.stop(p.Id)
			supervisortest.Eventually(r, "its drain is over", func() bool { return r.program(p.Id) == nil || r.program(p.Id).GetOverdue() })
			if (r.program(p.Id) != nil) != waitedFor {
				t.Errorf("that it is waited for is not %v", waitedFor)
			}
		})
	}
}

func TestAHomeThatIsDataIsHandedToEachUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only a root agent changes users")
	}
	r := newHomeRig(t, api.Run_HOME_DATA)
	r.homeDir, r.homeUserFile = t.TempDir(), t.TempDir()+"/user"
	for i, user := range []string{"", "nobody", "root", ""} {
		r.run.User = user
		p := r.says(`umask 077; echo x >>~/.ledger; echo "it has $(wc -l <~/.ledger)"`, fmt.Sprint("it has ", i+1))
		r.stop(p.Id)
		r.await(p.Id, forgotten)
	}
}

func TestAProgramThatFailsAsItStopsIsReported(t *testing.T) {
	for atStop, failed := range map[string]bool{"exit 0": false, "exit 143": false, "trap - TERM; kill $$": false, "echo 17 >~/orders || exit 1; exit 0": true} {
		t.Run("", func(t *testing.T) {
			r := newHomeRig(t, api.Run_HOME_READ_ONLY)
			p := r.says("trap '"+atStop+"' TERM; echo waiting; while :; do sleep 0.05; done", "waiting")
			r.stop(p.Id)
			if r.await(p.Id, forgotten); r.state.Load().HasFailedToStop != failed {
				t.Errorf("after %q, that it is reported is not %v", atStop, failed)
			}
		})
	}
}

func TestTheListOfUsersHasTheHomeThatAFileStates(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only a root agent changes users")
	}
	r := newHomeRig(t, api.Run_HOME_SCRATCH)
	r.run.User, r.run.Home = "nobody", api.Run_HOME_SCRATCH
	r.says(`touch "$(getent passwd $(id -u) | cut -d: -f6)/orders"; ls ~/orders; echo "found $?"`, "found 0")
}

func TestTheFoldersOfAServiceThatHasLeftAreRemoved(t *testing.T) {
	r := newHomeRig(t, api.Run_HOME_READ_ONLY)
	first := r.says(`touch ~/.cache/left && echo first`, "first")
	r.stop(first.Id)
	r.await(first.Id, forgotten)
	RemoveDisposables(r.dir, r.usersDir, "app")
	r.says(`test -e ~/.cache/left; echo "second $?"`, "second 1")
}
