package state

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file holds every order to the target that it names. lookup.go finds one for an operator. See journal/orders-name-their-targets.md.

// none is the id of the freeze or the pause of something that has none, so that an order can say that it has seen none.
const none = "none"

// idOf returns a short id for something that is on record without one.
func idOf(parts ...any) string {
	sum := sha256.Sum256(fmt.Appendln(nil, parts...))
	return hex.EncodeToString(sum[:6])
}

// FreezeID names the service's freeze, or is empty. Every further freeze changes it, even one in the same words.
func (svc *Service) FreezeID() string {
	if svc.FrozenBecause == "" {
		return ""
	}
	return idOf(svc.FrozenBecause, svc.FreezeOrderedMs)
}

// PauseID is FreezeID for the pause of the running rollout.
func (svc *Service) PauseID() string {
	if svc.Running().GetPausedBy() == "" {
		return ""
	}
	return idOf(svc.Running().PausedBy, svc.PauseOrderedMs)
}

// BarID is FreezeID for the bar on a build, or else for the failures on canaries that hold it back.
func (svc *Service) BarID(build string) string {
	if bar := svc.Barred(build); bar != nil {
		return idOf(build, bar.Reason, bar.Made.GetFleetMs())
	}
	if failures := svc.standing(build, svc.nextDigest).Failures; len(failures) > 0 {
		return idOf(build, failures[len(failures)-1].Id)
	}
	return ""
}

// TargetedOrder returns a command's request if that is of a kind that has a target, and otherwise nil.
func TargetedOrder(cmd *api.Command) proto.Message {
	switch cmd.Kind.(type) {
	case *api.Command_Rollback, *api.Command_Steer, *api.Command_Approve, *api.Command_Thaw, *api.Command_LiftBar:
		return cmd.ProtoReflect().Mutable(kindOf(cmd)).Message().Interface()
	}
	return nil
}

// CheckNamesTarget refuses an order that lacks its target, unless its key has an answer. It is called before the order reaches the log, so
// that the key stays free for the complete order.
func (s *State) CheckNamesTarget(cmd *api.Command) error {
	field := fleet.MissingTarget(TargetedOrder(cmd))
	if field == "" {
		return nil
	}
	if _, answered := s.Answered(cmd); answered {
		return nil
	}
	return reject(Invalid, "this order must name its target in the field %s, so that a repeat cannot hit another: "+
		"look it up with the call FindTarget, or use a current `fleetwave`, which does that", field)
}

// checkTarget refuses an order whose wave, pause, version, freeze or bar has been replaced since. Each order's own rule checks its rollout.
func (s *State) checkTarget(svc *Service, cmd *api.Command) error {
	named, running := fleet.TargetOf(TargetedOrder(cmd)), svc.Running()
	replaced := func(id, present string) bool { return id != "" && present != "" && !strings.HasPrefix(present, id) }
	steersRunning := running != nil && cmd.GetSteer().GetRollout() == running.Id
	switch {
	case named == nil:
	case steersRunning && named.Wave != 0 && int(named.Wave) != len(running.Waves):
		return reject(Conflict, "this order was given in wave %d, and rollout %s is in wave %d", named.Wave, running.Id, len(running.Waves))
	case steersRunning && (replaced(named.Pause, svc.PauseID()) || differs(cmd.GetSteer().PausedBy, running.PausedBy)):
		return reject(Conflict, "rollout %s has been paused again since, by %s", running.Id, running.PausedBy)
	case replaced(named.Freeze, svc.FreezeID()) || differs(cmd.GetThaw().GetFrozenBecause(), svc.FrozenBecause):
		return reject(Conflict, "%s has been frozen again since: %s", svc.Name(), svc.FrozenBecause)
	case named.Bar != "":
		if build, err := svc.findBarred(cmd.GetLiftBar().Build); err == nil && replaced(named.Bar, svc.BarID(build)) {
			return reject(Conflict, "build %s has been barred again since: %s", fleet.Short(build), svc.whyBarred(build))
		}
	case named.SecretVersion != 0:
		return s.checkSecretVersion(svc, cmd.GetRollback())
	}
	return nil
}

// differs reports whether an order quotes other words than those that stand now.
func differs(quoted, present string) bool { return quoted != "" && present != "" && quoted != present }

func (s *State) checkSecretVersion(svc *Service, req *api.RollbackRequest) error {
	if req.Secret == "" {
		return reject(Invalid, "a version is that of a secret, so name the secret too")
	}
	if bad, _, err := s.versionsToSwap(svc, req.Secret); err == nil && bad.Version != req.SecretVersion {
		return reject(Conflict, "hosts have version %d of secret %s, and not version %d: see `fleetwave secret list %s`",
			bad.Version, req.Secret, req.SecretVersion, svc.Name())
	}
	return nil
}

func (svc *Service) whyBarred(build string) string {
	if bar := svc.Barred(build); bar != nil {
		return bar.Reason
	}
	return "it has failed on the canaries"
}
