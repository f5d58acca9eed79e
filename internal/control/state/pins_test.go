package state_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func hostsCalled(names ...string) *api.Selector {
	return &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: names}}}
}

func pinOrder(names ...string) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Pin{Pin: &api.PinRequest{Hosts: hostsCalled(names...), Reason: "to profile it"}}}
}

func unpinOrder(by string, request *api.UnpinRequest) *api.Command {
	return &api.Command{By: by, Kind: &api.Command_Unpin{Unpin: request}}
}

// tendPins does what the leader would.
func tendPins(l *Log) {
	if l.Svc().NeedsRegrouping() {
		l.Must(&api.Command{Kind: &api.Command_RegroupStages{RegroupStages: &api.Done{}}})
	}
}

func assignedTo(l *Log, host string) *api.Release {
	return fleet.Assign(l.Svc().Goal, l.Node(host)).Release
}

func wantBuildOn(l *Log, host, build string) {
	l.T.Helper()
	if got := assignedTo(l, host); got.GetBuild() != BuildID(build) {
		l.T.Fatalf("%s is assigned %v, and not %s", host, got, build)
	}
}

func TestAPinnedHostKeepsItsReleaseAndItsBuildAndIsNamed(t *testing.T) {
	l := New(t, 4, nil)
	shipped(l, "v1")
	l.Must(pinOrder("h4"))
	for i := range 30 {
		shipped(l, fmt.Sprint("later-", i))
		wantBuildOn(l, "h4", "v1")
	}
	if e := l.Svc().Latest().Ending; !slices.Equal(e.Excluded, []string{"h4"}) || e.AllCount != 4 || e.HealthyCount != 3 {
		t.Errorf("the ending is %v", e)
	}
	fetched := slices.ContainsFunc(fleet.Assign(l.Svc().Goal, l.Node("h4")).Stage, func(s *api.Stage) bool { return s.Build == BuildID("v1") })
	if !fetched || l.Svc().Build(BuildID("v1")) == nil {
		t.Error("a host that lost the pinned build could not fetch it")
	}
	l.Must(unpinOrder("ann", &api.UnpinRequest{}))
	wantBuildOn(l, "h4", "later-29")
}

func TestPinsTakeHoldAndLetGoBetweenRollouts(t *testing.T) {
	l := New(t, 4, nil)
	shipped(l, "v1")
	id := opened(l, "v2")
	l.Must(pinOrder("h4"))
	wantBuildOn(l, "h4", "v2") // It may be running that already.
	l.Must(succeed(id, 4))
	id = opened(l, "v3") // The order comes before the leader has seen to the pin.
	wantBuildOn(l, "h4", "v2")

	l.Must(unpinOrder("ann", &api.UnpinRequest{}))
	tendPins(l)
	wantBuildOn(l, "h4", "v2")
	l.Must(succeed(id, 3))
	tendPins(l)
	wantBuildOn(l, "h4", "v3")
}

func TestOnlyARollbackOfItsOwnReleaseOverridesAPin(t *testing.T) {
	for name, story := range map[string]struct {
		undo func(l *Log, rollouts []string)
		want string
	}{
		"a later one":          {func(l *Log, _ []string) { undoStable(l) }, "v2"},
		"its own, after that":  {func(l *Log, _ []string) { undoStable(l); undoStable(l) }, "v1"},
		"to an earlier one":    {func(l *Log, ids []string) { l.Must(rollbackBy(&api.RollbackRequest{To: ids[0]})) }, "v1"},
		"a verdict on a rerun": {func(l *Log, _ []string) { l.Must(fail(opened(l, "v2"), api.Cause_CAUSE_VERDICT)) }, "v3"},
	} {
		t.Run(name, func(t *testing.T) {
			l := New(t, 4, nil)
			ids := []string{shipped(l, "v1"), shipped(l, "v2")}
			l.Must(pinOrder("h4"))
			pinned := assignedTo(l, "h4")
			story.undo(l, append(ids, shipped(l, "v3")))
			wantBuildOn(l, "h4", story.want)
			recalled := slices.ContainsFunc(l.Svc().Recalls, func(r *api.Recall) bool {
				return r.Rollout == pinned.Rollout && fleet.Hosts(r.Hosts).Contains(4)
			})
			if recalled != (story.want != "v2") {
				t.Errorf("the recalls are %v", l.Svc().Recalls)
			}
			shipped(l, "v4")
			wantBuildOn(l, "h4", story.want)
		})
	}
}

func TestAPinnedHostGetsASecretOnceThatHasSucceededAndLosesItWithTheOthers(t *testing.T) {
	l := withPasswords(t)
	l.Must(pinOrder("h3"))
	shipped(l, "v2")
	want := func(id string) {
		t.Helper()
		if wantBuildOn(l, "h3", "v1"); assignedTo(l, "h3").Run.Secrets["PASSWORD"].Id != id {
			t.Fatalf("it has %v, and not %s", assignedTo(l, "h3").Run.Secrets, id)
		}
	}
	l.Must(setSecret("main", "main-2"))
	rotation := settingsOpened(l)
	tendPins(l)
	want("main-1")
	l.Must(succeed(rotation, 2))
	tendPins(l)
	want("main-2")
	l.Must(rollbackBy(&api.RollbackRequest{Secret: "main"}))
	want("main-1")
}

func TestARestoreMovesNoPinnedHostAndPinsNoneAgain(t *testing.T) {
	for _, request := range []*api.KeepRequest{{Thaw: true}, {Recorded: true}} {
		l := New(t, 6, nil)
		shipped(l, "v1")
		l.Must(pinOrder("h5"))
		last := restoredAfter(l, func() {
			l.Must(succeed(opened(l, "v2"), 6))
			l.Must(pinOrder("h6"))
			l.Must(unpinOrder("ann", &api.UnpinRequest{Hosts: hostsCalled("h5")}))
		})
		rejected(l, pinOrder("h4"), "fleetwave keep")
		l.Must(keepOf(last, request))
		l.Must(succeed(opened(l, "v3"), 6))
		wantBuildOn(l, "h5", "v3")
		wantBuildOn(l, "h6", "v2")
	}
}

func TestOrdersAboutPinsAreRefusedWithAReason(t *testing.T) {
	l := New(t, 40, nil)
	rejected(l, pinOrder("h1"), "none to keep hosts on")
	shipped(l, "v1")
	rejected(l, pinOrder("h99"), "no node is called h99")
	rejected(l, &api.Command{Kind: &api.Command_Pin{Pin: &api.PinRequest{}}}, "at least one label")
	rejected(l, unpinOrder("ann", &api.UnpinRequest{}), "no such pin")
	most := pinOrder()
	most.GetPin().Hosts.Labels = map[string]*api.Values{"region": {AnyOf: []string{"a", "b"}}}
	rejected(l, most, "at most half")
	for i := range 12 {
		l.Must(pinOrder(fmt.Sprint("h", i+1)))
	}
	l.Must(pinOrder("h1"))
	rejected(l, pinOrder("h13"), "may have 12 pins")
	large := proto.CloneOf(l.Svc().Spec)
	large.Run.Env = map[string]string{}
	for i := range 20 {
		large.Run.Env[fmt.Sprint("V", i)] = strings.Repeat("x", 10_000)
	}
	rejected(l, &api.Command{Kind: &api.Command_ApplyService{ApplyService: large}}, "with 12 pins")
	rejected(l, unpinOrder("bob", &api.UnpinRequest{}), "ann has pinned h1")
	l.Must(unpinOrder("bob", &api.UnpinRequest{All: true}))

	inStages(l, 2)
	rejected(l, pinOrder("h1"), "no host to count in stage s0")
	l.Data().Version = 3
	rejected(l, pinOrder("h5"), "every controller has been upgraded")
}

func TestWebhooksTellOfPins(t *testing.T) {
	l := New(t, 4, nil)
	shipped(l, "v1")
	shipped(l, "v2")
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Notify = []string{"http://127.0.0.1/hook"}
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	l.Must(pinOrder("h4"))
	undoStable(l)
	l.Must(unpinOrder("ann", &api.UnpinRequest{}))
	var told []string
	for _, notice := range l.Svc().Outbox {
		if n := l.Svc().Notification(notice); n.Pin != nil {
			told = append(told, fmt.Sprint(n.Type, n.Pin.Names, n.Pin.Build == BuildID("v1")))
		}
	}
	if got := fmt.Sprint(told); got != "[hosts.pinned[h4] false pin.overridden[h4] true hosts.unpinned[h4] true]" {
		t.Error(got)
	}
}

func TestAPinWaitsForThePermitsOfItsHostsFormerGroup(t *testing.T) {
	l := New(t, 4, nil)
	shipped(l, "v1")
	order := pinOrder("h4")
	order.At, order.Service = l.Stamp(), ServiceName
	if revoked := l.Revokes(order); !slices.Contains(revoked, fleet.Scope{Release: l.Svc().Stable().Id}) {
		t.Errorf("it revokes only %v", revoked)
	}
}
