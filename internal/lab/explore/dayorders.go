package explore

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/day"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/told"
)

// This file stands in for the command line and the controller's API, which turn a day's orders into commands.

// order gives the order of a step, in its manner.
func (d *dayRun) order(step day.Step) {
	d.upload(step.Act)
	sight := day.Sight{View: d.view(), Commits: d.source.branch, Waiting: d.heldCommits()}
	if t := d.Log.Leader(); t != nil {
		sight.FleetMs = t.FleetMs()
	}
	for _, h := range d.hosts {
		if !h.isCanary() {
			sight.Hosts = append(sight.Hosts, h.Name)
		}
	}
	for _, b := range d.source.builds {
		if b.byHand || d.stores[0].holds(b.id) {
			sight.Builds = append(sight.Builds, b.id)
		}
	}
	for i, o := range d.team.Orders(step, sight) {
		o.GivenAt = d.model.Now()
		if step.Manner == day.Late && !d.aim(d.command(o)) { // It is the order that is late, and not the lookup.
			continue
		}
		for _, delay := range step.Delays(i) {
			d.busyFor(delay)
			d.after(delay, func() { d.send(o) })
		}
	}
}

func (d *dayRun) heldCommits() (ids []string) {
	for _, svc := range d.Log.Truth.Services() {
		for _, c := range svc.Commits {
			if c.Hold != nil || c.HoldOrder != nil {
				ids = append(ids, c.Id)
			}
		}
	}
	return ids
}

// upload makes the new program that an act ships, if it ships one.
func (d *dayRun) upload(act day.Act) {
	var b *build
	switch act {
	case day.Ship, day.ShipKilled:
		b = d.source.buildByHand(nil)
	case day.ShipBad:
		b = d.source.buildByHand(&defect{kind: scenario.CrashOnStart})
	default:
		return
	}
	d.people.send(&api.Command{Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{Build: b.id}}})
	if d.wait(500 * ms); act != day.ShipKilled {
		d.stores[0].add(b.id)
	}
}

// orderField is the number of a field that no command has. It takes the position of an order in dayRun.given through the log.
const orderField = protowire.MaxValidNumber

func (d *dayRun) send(o told.Order) {
	cmd := d.command(o)
	if !d.aim(cmd) {
		return
	}
	if thaw := cmd.GetThaw(); thaw != nil && !thaw.ShipAgain {
		if _, answered := d.Log.Truth.Answered(cmd); !answered && d.service().CheckMended() != nil {
			return // The controller refuses it before the log does.
		}
	}
	cmd.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, orderField, protowire.VarintType), uint64(len(d.given))))
	d.given = append(d.given, o)
	d.operators[o.By].Order(cmd, func(state.Result) {})
}

// aim looks an order's target up, as the command line does, and reports whether the order can be sent. The request keeps that target.
func (r *run) aim(cmd *api.Command) bool {
	nowMs := r.Log.Truth.Now().GetFleetMs()
	if t := r.Log.Leader(); t != nil {
		nowMs = t.FleetMs()
	}
	return r.Log.Truth.Aim(cmd, fleet.Millis(nowMs)) == nil
}

// orderOf returns the order that a command stands for, if an operator gave it.
func (d *dayRun) orderOf(cmd *api.Command) (told.Order, bool) {
	field := cmd.ProtoReflect().GetUnknown()
	if len(field) == 0 {
		return told.Order{}, false
	}
	position, _ := protowire.ConsumeVarint(field[protowire.SizeTag(orderField):])
	return d.given[position], true
}

func (d *dayRun) command(o told.Order) *api.Command {
	cmd := &api.Command{By: o.By, Key: o.Request.GetKey(), Service: serviceName}
	switch r := o.Request.(type) {
	case *api.ApplyServiceRequest:
		cmd.RollOut, cmd.KeepOthersChanges, cmd.Kind = r.RollOut, r.KeepOthersChanges, &api.Command_ApplyService{ApplyService: r.Service}
		cmd.FileCopy = "own" // Each operator has one copy.
	case *api.SetSecretRequest:
		return d.secretCommand(o.By, r)
	case *api.DeleteSecretRequest:
		cmd.Service, cmd.Kind = "", &api.Command_DeleteSecret{DeleteSecret: r}
	case *api.StartRolloutRequest:
		cmd.Kind = &api.Command_StartRollout{StartRollout: r}
	case *api.RollbackRequest:
		cmd.Kind = &api.Command_Rollback{Rollback: r}
	case *api.ApproveRequest:
		cmd.Kind = &api.Command_Approve{Approve: r}
	case *api.SteerRequest:
		cmd.Kind = &api.Command_Steer{Steer: r}
	case told.Hold:
		cmd.Kind = &api.Command_HoldCommit{HoldCommit: r.CommitOrder}
	case told.Accept:
		cmd.Kind = &api.Command_AcceptTip{AcceptTip: r.CommitOrder}
	case told.Free:
		cmd.Kind = &api.Command_FreeCommit{FreeCommit: r.CommitOrder}
	case *api.RebuildRequest:
		cmd.Kind = &api.Command_Rebuild{Rebuild: r}
	case told.Freeze:
		cmd.Kind = &api.Command_Freeze{Freeze: r.ServiceOrder}
	case told.Thaw:
		cmd.Kind = &api.Command_Thaw{Thaw: r.ServiceOrder}
	case *api.SetVariablesRequest:
		cmd.Kind = &api.Command_SetVariables{SetVariables: r}
	case *api.FreezeFleetRequest:
		cmd.Service, cmd.Kind = "", &api.Command_FreezeFleet{FreezeFleet: r}
	case *api.ThawFleetRequest:
		cmd.Service, cmd.Kind = "", &api.Command_ThawFleet{ThawFleet: r}
	case *api.HotfixRequest:
		cmd.Kind = &api.Command_Hotfix{Hotfix: r}
	case *api.TryRequest:
		cmd.Kind = &api.Command_Try{Try: r}
	case *api.ChangeNodeRequest:
		cmd.Service, cmd.Kind = "", &api.Command_ChangeNode{ChangeNode: r}
	case *api.RestartRequest:
		cmd.Kind = &api.Command_Restart{Restart: r}
	case *api.PinRequest:
		cmd.Kind = &api.Command_Pin{Pin: r}
	case *api.UnpinRequest:
		cmd.Kind = &api.Command_Unpin{Unpin: r}
	case *api.LiftBarRequest:
		cmd.Kind = &api.Command_LiftBar{LiftBar: r}
	case *api.KeepRequest:
		cmd.LastGoal, cmd.Kind = d.lastGoal, &api.Command_Keep{Keep: r}
	default:
		panic(fmt.Sprintf("no command stands for a %T", r))
	}
	return cmd
}

// secretCommand gives the version an id that begins with its value, by which programs behave. As in the controller, a repeat gets the
// same id only while the first order has its receipt.
func (d *dayRun) secretCommand(by string, r *api.SetSecretRequest) *api.Command {
	secret := &api.Secret{Service: r.Service, Name: r.Name}
	cmd := &api.Command{By: by, Key: r.Key, RollOut: r.RollOut, Kind: &api.Command_SetSecret{SetSecret: secret}}
	if newest := fleet.NewestSecret(d.Log.Truth.Secrets(), r.Service, r.Name); strings.HasPrefix(newest.GetId(), string(r.Value)+"/") {
		cmd.SameSecret = newest.Id
	}
	for salt := range d.restores + 1 {
		secret.Id = fmt.Sprintf("%s/%s/%d", r.Value, r.Key, salt)
		if first, answered := d.Log.Truth.Answered(cmd); answered && first.Err == nil {
			break
		}
	}
	return cmd
}
