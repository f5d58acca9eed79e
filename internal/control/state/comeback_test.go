package state_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func rollBackLatest(l *Log) {
	l.Must(&api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Rollout: l.Svc().Latest().Id}}})
}

// withLive returns a service whose stable release has a commit with the id and subject "live".
func withLive(t *testing.T) *Log {
	l := reverting(t, 10)
	shipByTrain(l, "sound")
	observe(l, titled("live", "live"))
	l.Built("live")
	shipByTrain(l, "live")
	return l
}

func TestAFreedCommitThatWasRolledBackNeedsAMend(t *testing.T) {
	l := shippedAround(t)
	l.Must(freeOrder("risky"))
	l.Built("other")
	shipByTrain(l, "other")
	if rollBackLatest(l); l.Svc().CheckMended() == nil {
		t.Error("a thaw would send it out again")
	}
	if l.Must(holdOrder("risky")); l.Svc().CheckMended() != nil {
		t.Error("holding it is not enough")
	}
}

func TestRewordingMendsNothing(t *testing.T) {
	for _, repeats := range []bool{true, false} {
		l := withLive(t)
		rollBackLatest(l)
		if forcePush(l, "sound", &api.Commit{Id: "amended", Repeats: repeats}); (l.Svc().CheckMended() != nil) != repeats {
			t.Errorf("if the change is the same (%t), the answer is %v", repeats, l.Svc().CheckMended())
		}
	}
}

func TestHoldingARebasedLiveCommitTakesItOffNoHost(t *testing.T) {
	l := withLive(t)
	forcePush(l, "sound", titled("earlier", "earlier"), titled("rebased", "live"), titled("later", "later"))
	l.Must(holdOrder("rebased"))
	if l.Built("earlier", "later"); mayShip(l, "earlier") || mayShip(l, "later") {
		t.Error("a release may lack it")
	}
}

func TestFreeingARolledBackCommitWaitsForTheBranchToBeRead(t *testing.T) {
	l := withLive(t)
	rollBackLatest(l)
	l.Must(holdOrder("live"))
	l.Must(&api.Command{Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{}}})
	l.Enrol(api.Role_ROLE_BUILDER, &api.Node{Name: "builder"})
	l.Time += time.Second
	if l.Must(freeOrder("live")); l.Svc().UnreadSinceMs == 0 {
		t.Error("it may ship without a fix that has just been pushed")
	}
}

func TestATrainDoesNotDepartWithWhatItHasNotChosen(t *testing.T) {
	for name, meanwhile := range map[string]func(*Log){
		"a freed commit": func(l *Log) { l.Must(freeOrder("risky")); l.BuiltAs("later", "with it") },
		"new settings": func(l *Log) {
			spec := proto.CloneOf(l.Svc().Spec)
			spec.Run.Command = []string{"./other"}
			l.Must(&api.Command{RollOut: true, Kind: &api.Command_ApplyService{ApplyService: spec}})
		},
	} {
		l := reverting(t, 10)
		l.Merge("risky", "later")
		l.Must(holdOrder("risky"))
		l.Built("later")
		departure := l.Svc().Departure(&api.Pick{Seq: l.Entry("later").Seq})
		meanwhile(l)
		t.Log(name)
		rejected(l, departure, "has changed since")
	}
}

func TestAThawThatFollowsARollbackInTheLogIsRefused(t *testing.T) {
	l := withLive(t)
	rollBackLatest(l)
	rejected(l, &api.Command{OnlyIfMended: true, Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{}}}, "--ship-again")
}

func TestRebasingARolledBackCommitAwayMendsIt(t *testing.T) {
	for subject, mended := range map[string]bool{"later": true, "live, in other words": false} {
		l := withLive(t)
		rollBackLatest(l)
		observe(l, titled("later", "later"))
		left := titled("left", subject)
		left.Repeats = true
		if forcePush(l, "sound", left); (l.Svc().CheckMended() == nil) != mended {
			t.Errorf("with only %q left, the answer is %v", subject, l.Svc().CheckMended())
		}
	}
}

func TestNoStageBeginsBeforeAHostHasMovedToItsOwn(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	first := &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{"h1", "late"}}}}
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Stages = []*api.RolloutStage{{Name: "first", Hosts: first}, {Name: "rest"}}
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	shipped(l, "v2")
	l.Enrol(api.Role_ROLE_HOST, &api.Node{Name: "late", Region: "a"})
	enter := &api.EnterStage{Stage: 1, Sequence: l.Svc().Stable().Sequence}
	rejected(l, &api.Command{Kind: &api.Command_EnterStage{EnterStage: enter}}, "yet to move")
	rejected(l, &api.Command{Kind: &api.Command_RollOutSettings{RollOutSettings: l.Svc().SettingsRevision}}, "yet to move")
}

func TestARewordedCommitMendsOnlyIfItWasMergedAfterTheRollback(t *testing.T) {
	for name, c := range map[string]struct {
		before, after []string
		fork          string
		mended        bool
	}{
		"a fix":                          {nil, []string{"fix"}, "live", true},
		"a commit from before":           {[]string{"early"}, nil, "live", false},
		"either that or a fix":           {[]string{"early"}, []string{"fix"}, "live", false},
		"either the bad commit or a fix": {nil, []string{"fix"}, "sound", false},
	} {
		l := withLive(t)
		for _, id := range c.before {
			observe(l, titled(id, id))
		}
		l.Time += time.Second
		rollBackLatest(l)
		l.Time += time.Second
		for _, id := range c.after {
			observe(l, titled(id, id))
		}
		for _, id := range []string{"reworded", "retitled"} {
			reworded := titled(id, id)
			reworded.Repeats = true
			if forcePush(l, c.fork, reworded); (l.Svc().CheckMended() == nil) != c.mended {
				t.Errorf("once %s has been %s, the answer is %v", name, id, l.Svc().CheckMended())
			}
		}
	}
}
