package day

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/told"
)

// The service's program must crash as it starts if one of these two variables begins with BadValue.
const (
	MarkVariable, PasswordVariable = "MARK", "PASSWORD"
	BadValue                       = "bad"
)

// Every file uses the first secret, and some use the second.
const password, token, tokenVariable = "password", "token", "TOKEN"

// A Team is the operators of one service. It turns steps into the requests that the command line would send.
type Team struct {
	service string
	// shared is the file in their repository, whether or not the fleet has taken it. own has the copy that each operator last had.
	shared *api.Service
	own    []*api.Service
	// lastKeys is by operator and kind of request.
	lastKeys map[string]string
	// lastValues has, by name, the value that each secret was last to be given.
	lastValues map[string]string
	// serial makes values and keys unique.
	serial int
}

// A Sight is what an operator can see and name as they give an order. Each list is oldest first.
type Sight struct {
	told.View
	// Commits are those of the branch, and Builds those that have been made of commits or by hand.
	Commits, Builds []string
	// Waiting has the commits that are shown as held, for whatever reason.
	Waiting []string
	// Hosts names those that may be pinned.
	Hosts   []string
	FleetMs int64
}

// NewTeam returns operators who all have a file that is yet to be applied.
func NewTeam(file *api.Service) *Team {
	file = proto.CloneOf(file)
	file.Run.Env = map[string]string{MarkVariable: "first"}
	file.Run.Secrets = map[string]*api.SecretRef{PasswordVariable: {Name: password}}
	return &Team{service: file.Name, shared: file, own: slices.Repeat([]*api.Service{file}, len(Operators)), lastKeys: map[string]string{}, lastValues: map[string]string{}}
}

// Morning has the steps that come before those of any day.
var Morning = []Step{
	{Pause: 10 * time.Second, Act: SetSecret}, {Act: SetSecret, Choice: 2}, {Pause: 3 * time.Second, Act: ApplyAgain},
	{Pause: 3 * time.Second, Act: Merge}, {Act: Rest}, {Act: Approve}, {Act: Rest}, {Act: Backup},
}

// Dusk and Mending put right whatever a day has left. Between them, every held commit is to be freed.
var (
	Dusk    = inTurn(Step{Act: Keep}, Step{Act: ThawAnyway}, Step{Act: Rest}, Step{Act: Freeze})
	Mending = inTurn(Step{Act: SetSecret}, Step{Act: SetSecret, Choice: 2}, Step{Act: ApplyMended}, Step{Act: MergeFix}, Step{Act: Rest}, Step{Act: ThawAnyway})
)

func inTurn(steps ...Step) []Step {
	for i := range steps {
		steps[i].Pause = time.Second
	}
	return steps
}

// Delays says how long after its step an order arrives, and its repeat if it has one. The order is given by its index among Orders.
func (s Step) Delays(order int) []time.Duration {
	const lateBy, repeatedAfter, colleagueAfter = 8 * time.Second, 12 * time.Second, 1500 * time.Millisecond
	switch s.Manner {
	case Late:
		return []time.Duration{lateBy}
	case Twice:
		return []time.Duration{0, repeatedAfter}
	}
	return []time.Duration{time.Duration(order*(1+2*s.Choice)) * colleagueAfter}
}

// Orders returns the order of a step and, if it is given together with a colleague, theirs. It returns none if there is nothing to
// give the order about. For a step that ships a new program, that must be the newest build.
func (t *Team) Orders(step Step, sight Sight) (orders []told.Order) {
	first := t.request(step, sight)
	if first == nil {
		return nil
	}
	requests := []told.Request{first}
	if step.Manner == Together {
		requests = append(requests, clone(first))
	}
	for i, request := range requests {
		by := Operators[(step.Operator+i)%len(Operators)]
		kind := fmt.Sprintf("%s %T", by, request)
		if step.Manner != WithUsedKey || t.lastKeys[kind] == "" {
			t.lastKeys[kind] = t.unique("key")
		}
		m := request.ProtoReflect()
		m.Set(m.Descriptor().Fields().ByName("key"), protoreflect.ValueOfString(t.lastKeys[kind]))
		orders = append(orders, told.Order{By: by, Request: request, LooksUp: fleet.MissingTarget(ToAim(request)) != ""})
	}
	return orders
}

// ToAim returns the message that the command line would give a target, if the request has one.
func ToAim(request told.Request) proto.Message {
	if thaw, ok := request.(told.Thaw); ok {
		return thaw.ServiceOrder
	}
	return request
}

func clone(request told.Request) told.Request {
	switch r := request.(type) {
	case told.Freeze:
		return told.Freeze{ServiceOrder: proto.CloneOf(r.ServiceOrder)}
	case told.Thaw:
		return told.Thaw{ServiceOrder: proto.CloneOf(r.ServiceOrder)}
	case told.Hold:
		return told.Hold{CommitOrder: proto.CloneOf(r.CommitOrder)}
	case told.Accept:
		return told.Accept{CommitOrder: proto.CloneOf(r.CommitOrder)}
	case told.Free:
		return told.Free{CommitOrder: proto.CloneOf(r.CommitOrder)}
	}
	return proto.CloneOf(request)
}

func (t *Team) unique(prefix string) string {
	t.serial++
	return fmt.Sprint(prefix, "-", t.serial)
}

// about returns a request, unless what it is to name does not exist.
func about(name string, request told.Request) told.Request {
	if name == "" {
		return nil
	}
	return request
}

var steering = map[Act]api.SteerRequest_Action{
	Pause: api.SteerRequest_ACTION_PAUSE, Resume: api.SteerRequest_ACTION_RESUME,
	Promote: api.SteerRequest_ACTION_PROMOTE, Abort: api.SteerRequest_ACTION_ABORT,
}

func (t *Team) request(step Step, sight Sight) told.Request {
	const reason = "a reason"
	var (
		service = t.service
		commit  = Choose(sight.Commits, step.Choice)
		build   = Choose(sight.Builds, step.Choice)
		rollout = Choose(sight.Rollouts, step.Choice)
		secret  = Choose([]string{token, password, password}, step.Choice)
		stage   = Choose(sight.Service.GetService().GetStages(), step.Choice).GetName()
		ship    = &api.StartRolloutRequest{Service: service, BegunFleetMs: sight.FleetMs, LeaveHeld: true}
	)
	switch step.Act {
	case Apply, ApplyBad, ApplyHeld, ApplyStale, ApplyAgain, ApplyMove, ApplyToken, ApplyMended:
		return &api.ApplyServiceRequest{Service: t.edit(step), RollOut: step.Act != ApplyHeld, KeepOthersChanges: step.Act != ApplyMended}
	case SetSecret:
		return t.setSecret(secret, t.unique(secret))
	case SetSecretAgain:
		return t.setSecret(secret, cmp.Or(t.lastValues[secret], t.unique(secret)))
	case SetSecretBad:
		return t.setSecret(password, t.unique(BadValue))
	case DeleteSecret:
		return &api.DeleteSecretRequest{Service: service, Name: token}
	case Ship, ShipBad, ShipKilled:
		ship.Build, ship.DespiteFreeze, ship.IfIdle = Choose(sight.Builds, 0), step.Choice == 1, step.Choice == 2
		return ship
	case ShipBuild:
		ship.Build, ship.DespiteFreeze, ship.ReplaceHotfix = build, true, len(sight.Service.GetHotfixes()) > 0
		return about(build, ship)
	case ShipCommit:
		ship.Commit = commit
		return about(commit, ship)
	case Rollback, RollbackStopFirst:
		return &api.RollbackRequest{Service: service, StopFirst: step.Act == RollbackStopFirst}
	case RollbackNamed:
		return about(rollout.GetId(), &api.RollbackRequest{Service: service, Rollout: rollout.GetId()})
	case RollbackTo:
		earlier := slices.Clone(sight.Service.EarlierReleases)
		slices.Reverse(earlier)
		to := Choose(earlier, step.Choice).GetRollout()
		return about(to, &api.RollbackRequest{Service: service, To: to})
	case RollbackStage:
		return about(stage, &api.RollbackRequest{Service: service, Stage: stage})
	case RollbackSecret:
		return &api.RollbackRequest{Service: service, Secret: secret}
	case Approve:
		return about(stage, &api.ApproveRequest{Service: service})
	case ApproveBuild:
		return about(stage, &api.ApproveRequest{Service: service, Build: rollout.GetRelease().GetBuild()})
	case ApproveForLast:
		last := Choose(sight.Service.GetService().GetStages(), 0).GetName()
		return about(last, &api.ApproveRequest{Service: service, Build: rollout.GetRelease().GetBuild(), Stage: last})
	case ApproveRollout:
		return about(stage, &api.ApproveRequest{Service: service, Rollout: rollout.GetId()})
	case Pause, Resume, Promote, Abort:
		return about(sight.Running().GetId(), &api.SteerRequest{Rollout: sight.Running().GetId(), Action: steering[step.Act]})
	case Hold:
		return about(commit, told.Hold{CommitOrder: &api.CommitOrder{Service: service, Commit: commit, Reason: reason}})
	case Free:
		commit = Choose(sight.Waiting, step.Choice)
		return about(commit, told.Free{CommitOrder: &api.CommitOrder{Service: service, Commit: commit}})
	case Accept:
		return about(commit, told.Accept{CommitOrder: &api.CommitOrder{Service: service, Commit: commit}})
	case Rebuild:
		return about(commit, &api.RebuildRequest{Service: service, Commit: commit})
	case Freeze:
		return told.Freeze{ServiceOrder: &api.ServiceOrder{Service: service, Reason: reason}}
	case Thaw, ThawAnyway:
		anyway := step.Act == ThawAnyway
		return told.Thaw{ServiceOrder: &api.ServiceOrder{Service: service, All: anyway, ShipAgain: anyway, ReplaceHotfix: anyway}}
	case Set:
		value := t.unique("value")
		t.shared = proto.CloneOf(t.shared)
		t.shared.Run.Env["FLAG"] = value
		return &api.SetVariablesRequest{Service: service, Set: map[string]string{"FLAG": value}, DespiteFreeze: step.Choice > 0}
	case FreezeFleet:
		return &api.FreezeFleetRequest{Reason: reason, ForMs: int64(step.Choice%2) * time.Minute.Milliseconds()}
	case ThawFleet:
		thaw := &api.ThawFleetRequest{All: true}
		for _, freeze := range sight.FleetFreezes {
			thaw.Freezes = append(thaw.Freezes, freeze.Id)
		}
		return thaw
	case Hotfix:
		return &api.HotfixRequest{Service: service, Ref: t.unique("fix"), ReplaceLive: step.Choice%2 == 1}
	case EndNamedHotfix:
		return &api.HotfixRequest{Service: service, End: true, Ref: Choose(sight.Service.GetHotfixes(), step.Choice).GetRef()}
	case EndHotfix:
		end := &api.HotfixRequest{Service: service, End: true}
		if known := sight.Service.GetHotfixes(); len(known) > 0 && step.Choice == 1 {
			end.Ref = known[len(known)-1].Ref
		}
		return end
	case Try:
		return &api.TryRequest{Service: service, Ref: Choose([]string{"pr-1", "pr-2"}, step.Choice), DurationMs: 20_000}
	case EndTryouts:
		return &api.TryRequest{Service: service, End: true}
	case Restart, CancelRestart:
		return &api.RestartRequest{Service: service, Cancel: step.Act == CancelRestart}
	case RestartOne:
		return &api.RestartRequest{Service: service, Hosts: hostCalled(Choose(sight.Hosts, step.Choice))}
	case Pin:
		host := Choose(sight.Hosts, step.Choice)
		return about(host, &api.PinRequest{Service: service, Hosts: hostCalled(host), Reason: reason})
	case Unpin:
		host := Choose(slices.Sorted(maps.Keys(sight.Pinned)), step.Choice)
		return about(host, &api.UnpinRequest{Service: service, Hosts: hostCalled(host)})
	case Drain:
		host := Choose(sight.Hosts, step.Choice)
		return about(host, &api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_DRAIN, Name: host, Reason: reason})
	case Undrain, UndrainAll:
		host := Choose(sight.Hosts, step.Choice)
		return about(host, &api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_UNDRAIN, Name: host, All: step.Act == UndrainAll})
	case UnpinAll:
		return &api.UnpinRequest{Service: service, All: true}
	case Unbar:
		barred := Choose(sight.Service.Barred, step.Choice).GetBuild()
		return about(barred, &api.LiftBarRequest{Service: service, Build: barred, Reason: reason})
	case Keep:
		return &api.KeepRequest{Service: service, Thaw: true}
	}
	panic(fmt.Sprintf("%q is no order", step.Act))
}

// edit returns the file that a step applies. Nobody changes it afterwards.
func (t *Team) edit(step Step) *api.Service {
	file := proto.CloneOf(t.shared)
	if step.Act == ApplyStale {
		file = proto.CloneOf(t.own[step.Operator])
	}
	switch run := file.Run; step.Act {
	case Apply, ApplyHeld, ApplyStale:
		run.Env[Choose([]string{"SIZE", "LEVEL", MarkVariable}, step.Choice)] = t.unique("value")
	case ApplyBad:
		run.Env[MarkVariable] = t.unique(BadValue)
	case ApplyMended:
		run.Env[MarkVariable] = t.unique("value")
	case ApplyMove:
		if run.Data != "" {
			run.Data = t.unique("data")
			return file // It is to be refused, so nobody keeps it.
		}
		run.User = t.unique("user")
	case ApplyToken:
		if run.Secrets[tokenVariable] != nil {
			delete(run.Secrets, tokenVariable)
		} else {
			run.Secrets[tokenVariable] = &api.SecretRef{Name: token}
		}
	}
	if t.own[step.Operator] = file; step.Act != ApplyStale {
		t.shared = file
	}
	return file
}

func (t *Team) setSecret(name, value string) *api.SetSecretRequest {
	t.lastValues[name] = value
	return &api.SetSecretRequest{Service: t.service, Name: name, Value: []byte(value), RollOut: true}
}
