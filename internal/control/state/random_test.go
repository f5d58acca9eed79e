package state_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/control/statelog"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

var histories = flag.Int("histories", 20, "how many histories of random orders to play")

// A randomOperator gives orders through a leader's writer, and reads what a follower has made of the batches.
type randomOperator struct {
	*testing.T
	*rand.Rand
	replica *statelog.Replica
	writer  *statelog.Writer
	now     time.Duration
	told    []string

	backup []byte
	// lastGoal is the newest that hosts have been given.
	lastGoal *api.Goal
	restored bool
}

func TestRandomOrdersAllReachTheLogAndLeaveARunnableGoal(t *testing.T) {
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := withPasswords(t)
			if seed%2 == 1 {
				inStages(l, 2)
			}
			o := &randomOperator{T: t, Rand: rand.New(rand.NewPCG(uint64(seed), 0))}
			o.backup, _ = l.Snapshot()
			o.startFrom(o.backup)
			for range 60 {
				o.now += time.Duration(o.IntN(4)) * time.Minute
				o.act()
			}
		})
	}
}

func (o *randomOperator) require(ok bool, format string, args ...any) {
	o.Helper()
	if !ok {
		o.Fatalf("%s\nafter:\n%s", fmt.Sprintf(format, args...), strings.Join(o.told, "\n"))
	}
}

func (o *randomOperator) startFrom(backup []byte) {
	snapshot, err := statelog.FromBackup(backup)
	if err == nil {
		o.replica, err = statelog.Restore(snapshot)
	}
	o.require(err == nil, "restoring: %v", err)
	o.replica.State().Derive()
	o.writer = statelog.NewWriter(o.replica)
}

func (o *randomOperator) svc() *state.Service { return o.replica.State().Services()[0] }

// order is for a command about the service, and orderFleet for one that names none.
func (o *randomOperator) order(cmd *api.Command) bool {
	cmd.Service = ServiceName
	return o.orderFleet(cmd)
}

func (o *randomOperator) orderFleet(cmd *api.Command) (accepted bool) {
	s := o.replica.State()
	o.told = append(o.told, fmt.Sprintf("%.200v", &api.Command{Kind: cmd.Kind}))
	cmd.At = &api.Stamp{FleetMs: o.now.Milliseconds(), WallUnixMs: (1000*time.Hour + o.now).Milliseconds()}
	state.MarkDrained(cmd, s.Revokes(cmd))
	decision, fault := o.writer.Decide(cmd)
	if fault != nil {
		o.require(false, "%v\n%s", fault, fault.Stack)
	}
	for _, err := range []error{o.replica.Apply(decision.Batch), o.writer.Audit()} {
		o.require(err == nil, "%v", err)
	}
	if s.Derive(); decision.Result.Err != nil {
		o.told = o.told[:len(o.told)-1]
		return false
	}
	if o.svc().Loss == nil {
		o.checkPassword(cmd)
		o.lastGoal = o.svc().Goal
		o.checkGoal()
	}
	return true
}

// checkPassword fails if the last stage has gone back to an older password, without an order that says so.
func (o *randomOperator) checkPassword(cmd *api.Command) {
	password := func(goal *api.Goal) string { return goal.GetStable().GetRun().GetSecrets()["PASSWORD"].GetId() }
	ordered := cmd.GetRollback().GetSecret() != "" || cmd.GetKeep().GetRecorded() || cmd.GetKeep().GetBuild() != ""
	o.require(ordered || password(o.svc().Goal) >= password(o.lastGoal), "the password has gone from %s to %s", password(o.lastGoal), password(o.svc().Goal))
}

func (o *randomOperator) checkGoal() {
	goal := o.svc().Goal
	if r := o.svc().Running(); r != nil {
		o.require(fleet.IsRotation(r) || fleet.NewVersions(r) == nil, "a rollout changes code and secrets: %v", r)
	}
	o.require(!fleet.HasOlderSecret(goal.Fallback.GetRun(), goal.Stable.GetRun()), "hosts fall back from %v to %v", goal.Stable, goal.Fallback)
	for i := range o.svc().Stages {
		r := o.svc().StableIn(i)
		o.require(r != nil && o.svc().Build(r.Build) != nil, "stage %d has %v, whose build is not kept", i, r)
		for _, ref := range fleet.SecretRefs(r.Run) {
			kept := slices.ContainsFunc(o.replica.State().Secrets(), func(s *api.Secret) bool { return s.Id == ref.Id })
			o.require(kept || o.restored, "stage %d needs %v, which is not kept", i, ref)
		}
	}
}

func (o *randomOperator) act() {
	svc, build := o.svc(), fmt.Sprint("v", len(o.told))
	if o.IntN(8) == 0 {
		build = fmt.Sprint("v", o.IntN(len(o.told)+1))
	}
	if svc.Loss != nil && o.IntN(2) == 0 {
		o.keep()
		return
	}
	switch o.IntN(20) {
	case 0, 1, 2, 3:
		o.order(&api.Command{Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{Build: BuildID(build)}}})
		o.order(&api.Command{Kind: &api.Command_BuildStored{BuildStored: &api.BuildStored{Build: BuildID(build), Stores: []string{"store-a", "store-b"}}}})
		o.order(Start(build))
		o.advance()
	case 4, 5:
		o.advance()
	case 6, 7:
		if waiting := svc.Stages[len(svc.Stages)-1].Waiting; len(waiting) > 0 {
			o.order(thawOf(true))
			o.order(enter(1, waiting[o.IntN(len(waiting))].Release.Sequence))
			o.advance()
		}
	case 8, 9:
		set := setSecret(oneOf(o.Rand, "main", "main", "extra"), fmt.Sprintf("secret-%04d", len(o.told)))
		set.RollOut = len(o.told)%4 != 0
		o.orderFleet(set)
		o.rollOutSettings()
	case 10:
		spec := proto.CloneOf(svc.Spec)
		if spec.Run.Env = map[string]string{"MODE": build}; o.IntN(2) == 0 {
			delete(spec.Run.Secrets, "EXTRA")
		} else {
			spec.Run.Secrets["EXTRA"] = &api.SecretRef{Name: "extra"}
		}
		o.order(&api.Command{RollOut: true, Kind: &api.Command_ApplyService{ApplyService: spec}})
		o.rollOutSettings()
	case 11:
		o.orderFleet(&api.Command{Kind: &api.Command_DeleteSecret{DeleteSecret: &api.DeleteSecretRequest{Service: ServiceName, Name: "extra"}}})
	case 12:
		o.rollBackCode(&api.RollbackRequest{})
	case 13:
		if earlier := svc.EarlierReleases(); len(earlier) > 0 {
			target := oneOf(o.Rand, earlier...)
			went := o.rollBackCode(&api.RollbackRequest{To: target.Rollout})
			o.require(!went || svc.Stable().Build == target.Build, "the stable release is %v, and not %v", svc.Stable(), target)
		}
	case 14:
		o.order(rollbackBy(&api.RollbackRequest{Secret: "main"}))
	case 15:
		o.order(liftBar(build))
		o.orderFleet(change("h3", oneOf(o.Rand, api.ChangeNodeRequest_ACTION_EXCLUDE, api.ChangeNodeRequest_ACTION_INCLUDE)))
	case 16:
		o.writer = statelog.NewWriter(o.replica)
		o.orderFleet(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{}}})
	case 17, 18:
		o.backup, _ = o.replica.State().Snapshot()
	case 19:
		mark, _ := proto.Marshal(&api.Snapshot{FromBackup: true})
		o.startFrom(slices.Concat(o.backup, mark))
		o.restored = true
		begin := &api.BeginTerm{LostEntries: true, MinSerial: o.lastGoal.GetEpoch() + 1, BehindMs: new(int64)}
		o.orderFleet(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: begin}})
	}
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func (o *randomOperator) rollOutSettings() {
	for stage := range o.svc().Stages {
		if o.order(&api.Command{Kind: &api.Command_Rotate{Rotate: &api.Rotate{Stage: uint32(stage), Revision: o.svc().SettingsRevision}}}) {
			o.advance()
		}
	}
	o.order(thawOf(true))
	o.order(&api.Command{Kind: &api.Command_RollOutSettings{RollOutSettings: o.svc().SettingsRevision}})
	o.advance()
}

// advance opens the running rollout, and usually ends it.
func (o *randomOperator) advance() {
	r := o.svc().Running()
	if r == nil || o.svc().Loss != nil {
		return
	}
	o.order(open(r.Id, 0))
	switch o.IntN(6) {
	case 0:
		o.order(fail(r.Id, api.Cause_CAUSE_VERDICT))
	case 1, 2, 3:
		o.order(succeed(r.Id, 3))
	}
}

func (o *randomOperator) rollBackCode(request *api.RollbackRequest) (accepted bool) {
	password := func() string { return o.svc().Stable().Run.Secrets["PASSWORD"].Id }
	before := password()
	if r := o.svc().Running(); r != nil && r.StageIndex == 0 && len(r.Waves) > 0 {
		o.order(reach(r.Id, 0))
		before = r.Release.Run.Secrets["PASSWORD"].Id // The one wave has every host.
	}
	accepted = o.order(rollbackBy(request))
	o.require(!accepted || password() == before, "the password has gone from %s to %s", before, password())
	return accepted
}

func (o *randomOperator) keep() {
	last := o.lastGoal
	switch o.IntN(3) {
	case 0:
		o.order(keepOf(last, &api.KeepRequest{Recorded: true}))
	case 1:
		o.order(keepOf(last, &api.KeepRequest{Build: oneOf(o.Rand, o.svc().Builds...).Id}))
	case 2:
		kept := o.order(keepOf(last, &api.KeepRequest{Thaw: true}))
		o.require(kept || last == nil, "hosts cannot keep what they run")
		o.require(last == nil || o.svc().Goal.Stable.Id == last.Stable.Id, "hosts had %v, and get %v", last.GetStable(), o.svc().Goal.Stable)
		for _, name := range []string{"h1", "h2", "h3"} {
			if host := o.replica.State().Node(name); last != nil {
				was, is := stableOf(last, host), fleet.Assign(o.svc().Goal, host).GetRelease()
				if o.svc().Running() != nil { // Nothing was lost.
					was = fleet.Assign(last, host).GetRelease()
				}
				o.require(was.GetId() == is.GetId(), "%s had %v, and gets %v", name, was, is)
			}
		}
	}
}
