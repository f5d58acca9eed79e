package state_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// fileWith returns the order to apply the service's file with a change.
func fileWith(l *Log, change func(*api.Run)) *api.Command {
	spec := proto.CloneOf(l.Svc().Spec)
	spec.StartFirstStated = true
	change(spec.Run)
	return &api.Command{By: "admin", Kind: &api.Command_ApplyService{ApplyService: spec}}
}

func abandoning(cmd *api.Command) *api.Command {
	cmd.AbandonData = true
	return cmd
}

func dataIn(name string) func(*api.Run) { return func(run *api.Run) { run.Data = name } }

func mounts(list string) func(*api.Run) {
	return func(run *api.Run) { run.Runtime, run.Mounts = api.Run_RUNTIME_CONTAINER, strings.Fields(list) }
}

func homeIs(home api.Run_Home) func(*api.Run) {
	return func(run *api.Run) { run.Home, run.Replace = home, api.Run_REPLACE_START_FIRST }
}

func TestNoFileChangesOrDropsAFolderThatHostsWriteTo(t *testing.T) {
	l := New(t, 3, nil)
	l.Must(fileWith(l, dataIn("mistyped")))
	l.Must(fileWith(l, dataIn("db")))
	l.Must(fileWith(l, mounts("/srv:rw /etc/ssl")))
	shipped(l, "v1")
	for _, name := range []string{"db2", "/srv/db", ""} {
		rejected(l, fileWith(l, dataIn(name)), "run.data")
		rejected(l, abandoning(fileWith(l, dataIn(name))), "run.data")
	}
	for _, list := range []string{"/srv", "/other:rw", ""} {
		rejected(l, fileWith(l, mounts(list)), "run.mounts")
	}
	l.Must(fileWith(l, mounts("/more:rw /srv:rw")))
}

func TestAFolderThatWasRolledBackIsLeftOnlyByOrder(t *testing.T) {
	for _, served := range []bool{false, true} {
		l := New(t, 3, nil)
		shipped(l, "v1")
		l.Must(fileWith(l, dataIn("db")))
		running := opened(l, "v2")
		rejected(l, abandoning(fileWith(l, dataIn("db2"))), "abort that first")
		if served {
			l.Must(reach(running, 0))
		}
		l.Must(fail(running, api.Cause_CAUSE_VERDICT))
		if served {
			rejected(l, fileWith(l, dataIn("db2")), "--abandon-data")
			l.Must(abandoning(fileWith(l, dataIn("db2"))))
		}
		l.Must(fileWith(l, dataIn("db3")))
	}
}

func TestNoHostMovesIntoAStageThatLacksItsFolder(t *testing.T) {
	l := withData(t)
	ring := func(host, ring string) *api.Command {
		order := change(host, api.ChangeNodeRequest_ACTION_LABEL)
		order.GetChangeNode().SetLabels = map[string]string{"ring": ring}
		return order
	}
	firstStage := func(ring string) error {
		return applyChanged(l, func(spec *api.Service) {
			hosts := &api.Selector{Labels: map[string]*api.Values{"ring": {AnyOf: []string{ring}}}}
			spec.Stages = []*api.RolloutStage{{Name: "first", Hosts: hosts}, {Name: "rest", Hosts: &api.Selector{}}}
		})
	}
	l.Must(ring("h1", "early"))
	if err := firstStage("early"); err != nil {
		t.Fatal(err)
	}
	applyRun(l, false, func(run *api.Run) { run.Data = "new" })
	shipped(l, "v2")
	rejected(l, ring("h1", "late"), "lacks its run.data")
	if err := firstStage("late"); err == nil || !strings.Contains(err.Error(), "lacks its run.data") {
		t.Errorf("the file has been answered with %v", err)
	}
	l.Must(ring("h2", "late"))
	l.Must(succeed(entered(l, 1, l.Svc().Stable().Sequence), 3))
	l.Must(ring("h1", "late"))
}

func TestAServiceThatIsMadeAgainMayHaveAnotherFolder(t *testing.T) {
	l := New(t, 3, nil)
	l.Must(fileWith(l, dataIn("db")))
	shipped(l, "v1")
	again := fileWith(l, dataIn("db2"))
	l.Must(&api.Command{Kind: &api.Command_DeleteService{DeleteService: &api.ServiceOrder{}}})
	l.Must(again)
}

func TestOnlyAnOrderTakesAHomeOutOfData(t *testing.T) {
	for name, become := range map[string]func(*Log){
		"stated": func(l *Log) {
			changed(l, func(run *api.Run) { run.Home, run.Replace = api.Run_HOME_DATA, api.Run_REPLACE_STOP_FIRST })
		},
		"implied": func(l *Log) { changed(l, func(run *api.Run) { run.Replace = api.Run_REPLACE_STOP_FIRST }) },
		"found":   func(l *Log) { l.Must(&api.Command{Kind: &api.Command_KeepHome{KeepHome: "h2"}}) },
	} {
		t.Run(name, func(t *testing.T) {
			l := New(t, 3, nil)
			shipped(l, "v1")
			become(l)
			rejected(l, fileWith(l, homeIs(api.Run_HOME_SCRATCH)), "--abandon-data")
			rejected(l, fileWith(l, func(run *api.Run) { run.Home, run.Runtime = 0, api.Run_RUNTIME_CONTAINER }), "--abandon-data")
			rejected(l, abandoning(fileWith(l, homeIs(api.Run_HOME_DATA))), "nothing to abandon")
			rejected(l, abandoning(fileWith(l, homeIs(api.Run_HOME_UNSPECIFIED))), "nothing to abandon")
			l.Must(fileWith(l, homeIs(api.Run_HOME_UNSPECIFIED)))
			if shipped(l, "v2"); l.Svc().Goal.DataHomeThrough != fleet.EveryRelease {
				t.Fatal("a file without the key has taken it out")
			}

			l.Must(abandoning(fileWith(l, homeIs(api.Run_HOME_SCRATCH))))
			former := l.Svc().Stable()
			shipped(l, "v3")
			l.Must(&api.Command{Kind: &api.Command_KeepHome{KeepHome: "h3"}}) // That host was offline.
			l.Must(fileWith(l, mode("later")))
			if through := l.Svc().Goal.DataHomeThrough; through < former.Sequence || through >= l.Svc().Stable().Sequence {
				t.Errorf("it is data through %d, and was abandoned after %d", through, former.Sequence)
			}
			if l.Must(fileWith(l, homeIs(api.Run_HOME_UNSPECIFIED))); !l.Svc().HomeIsData() {
				t.Error("it is not shown that a file without the key gets the home again")
			}
		})
	}
}

func TestARestoreDoesNotTakeAHomeOutOfData(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	last := restoredAfter(l, func() { l.Must(&api.Command{Kind: &api.Command_KeepHome{KeepHome: "h2"}}) })
	if kept(l, last); !l.Svc().HomeIsData() {
		t.Errorf("it is data through %d", l.Svc().DataHomeThrough)
	}
}

func TestARollbackTakesNoHostOffAFolderThatTheRunningRolloutHasAdded(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	applyRun(l, false, func(run *api.Run) { run.Data, run.Replace = "new", api.Run_REPLACE_STOP_FIRST })
	running := opened(l, "v2")
	rejected(l, rollback(), "fleetwave abort "+running)
	l.Must(reach(running, 0))
	rejected(l, rollback(), "run.data")
	rejected(l, rollbackBy(&api.RollbackRequest{To: BuildID("v1")}), "run.data")
	l.Must(abortOrder(running))
}

func TestTheRefusalOfSuchARollbackSaysHowEarlierStagesLeaveTheBuild(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	inStages(l, 2)
	applyRun(l, false, func(run *api.Run) { run.Data, run.Replace = "new", api.Run_REPLACE_STOP_FIRST })
	shipped(l, "v2")
	entered(l, 1, l.Svc().Stable().Sequence)
	rejected(l, rollback(), "`fleetwave ship --build "+fleet.Short(BuildID("v1")))
}
