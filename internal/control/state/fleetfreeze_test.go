package state_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func fleetFreeze(by string, lasts time.Duration) *api.Command {
	return &api.Command{By: by, Kind: &api.Command_FreezeFleet{FreezeFleet: &api.FreezeFleetRequest{Reason: "a sale", ForMs: lasts.Milliseconds()}}}
}

func fleetThaw(l *Log, all bool) *api.Command {
	order := &api.ThawFleetRequest{All: all}
	for _, freeze := range l.FleetFreezes() {
		order.Freezes = append(order.Freezes, freeze.Id)
	}
	return &api.Command{By: "ann", Kind: &api.Command_ThawFleet{ThawFleet: order}}
}

func wantFrozenFor(l *Log, words string) {
	l.T.Helper()
	if got := l.Svc().FrozenBecause; !strings.Contains(got, words) || words == "" && got != "" {
		l.T.Fatalf("it is frozen because %q, and not %q", got, words)
	}
}

func TestAFreezeOfTheFleetAndOneOfAServiceOutlastEachOther(t *testing.T) {
	l := withLiveCommit(t)
	l.Merge("next")
	l.Built("next")
	l.Must(fleetFreeze("ann", 0))
	rejected(l, &api.Command{Kind: &api.Command_Depart{Depart: &api.Pick{Seq: 2}}}, "frozen")
	rejected(l, thawOf(false), "thaw --fleet")

	l.Must(freezeOf("it is broken"))
	l.Must(thawOf(false))
	wantFrozenFor(l, fleet.FrozenWithFleet)

	l.Must(freezeOf("it is broken"))
	l.Must(fleetThaw(l, false))
	wantFrozenFor(l, "it is broken")
	l.Must(thawOf(false))
	shipByTrain(l, "next")
	rejected(l, fleetThaw(l, false), "not frozen")
}

func TestANewServiceIsFrozenWithTheFleet(t *testing.T) {
	l := New(t, 1, nil)
	l.Must(fleetFreeze("ann", 0))
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Name, l.OtherService = "young", "young"
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	wantFrozenFor(l, fleet.FrozenWithFleet)
	l.Must(fleetThaw(l, false))
	wantFrozenFor(l, "")
}

func TestTheFleetStaysFrozenUntilItsLastFreezeEnds(t *testing.T) {
	l := withLiveCommit(t)
	l.Must(fleetFreeze("ann", 2*time.Hour))
	late := fleetThaw(l, false)
	l.Must(fleetFreeze("bob", time.Hour))
	rejected(l, fleetThaw(l, false), "--all")
	rejected(l, fleetFreeze("bob", -time.Hour), "within a year")
	for _, frozenBecause := range []string{fleet.FrozenWithFleet, ""} {
		if l.Time += 59 * time.Minute; l.EndOfFleetFreezes(l.Stamp()) != nil {
			t.Fatal("a freeze ends early")
		}
		l.Time += time.Minute
		l.Must(l.EndOfFleetFreezes(l.Stamp()))
		wantFrozenFor(l, frozenBecause)
	}
	l.Must(fleetFreeze("ann", 0))
	rejected(l, late, "names none")
}

func TestTheEndOfAFreezeOfTheFleetTakesNoFixAway(t *testing.T) {
	for want, meanwhile := range map[string]func(*Log){
		"shipped by hand": func(l *Log) {
			id := l.Must(shipDespite(&api.StartRolloutRequest{Build: l.Publish("fix")})).Rollout
			l.Must(open(id, 0))
			l.Must(succeed(id, 3))
		},
		"rolled back": func(l *Log) { l.Must(rollback()) },
	} {
		l := withLiveCommit(t)
		l.Merge("next")
		l.Built("next")
		shipByTrain(l, "next")
		l.Must(fleetFreeze("ann", 0))
		meanwhile(l)
		l.Must(fleetThaw(l, false))
		wantFrozenFor(l, want)
	}
}

func TestAFreezeOfTheFleetOutlastsARestore(t *testing.T) {
	l := withLiveCommit(t)
	keptAndThawed(l, restoredAfter(l, func() { l.Must(fleetFreeze("ann", 0)) }))
	wantFrozenFor(l, "it was frozen when")

	l = withLiveCommit(t)
	l.Must(fleetFreeze("ann", 0))
	keptAndThawed(l, restoredAfter(l, func() {}))
	wantFrozenFor(l, "it was frozen when")

	l = withLiveCommit(t)
	l.Merge("bad")
	l.Built("bad")
	shipByTrain(l, "bad")
	l.Must(fleetFreeze("ann", 0))
	keptAndThawed(l, restoredAfter(l, func() { l.Must(rollback()) }))
	l.Must(fleetThaw(l, false))
	wantFrozenFor(l, "rolled back before the restore")
}

// Each of 5,000 services has shipped 100 commits.
func BenchmarkFreezingTheFleet(b *testing.B) {
	l := New(b, 3, nil)
	for i := range 100 {
		id := fmt.Sprint("c", i)
		l.Merge(id)
		l.Built(id)
		shipByTrain(l, id)
	}
	encoded, _ := l.Snapshot()
	data, _ := state.Parse(encoded)
	for i := range 5000 {
		record := proto.CloneOf(data.Services[0])
		record.Spec.Name = fmt.Sprintf("service-%04d", i)
		data.Services = append(data.Services, record)
	}
	s := state.Load(data)
	s.Derive()
	for b.Loop() {
		s.Data().FleetFreezes = nil
		cmd := fleetFreeze("ann", 0)
		if cmd.At = l.Stamp(); s.Apply(s.Index()+1, cmd).Err != nil {
			b.Fatal("it was refused")
		}
	}
}
