package agent

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/launcher"
	"github.com/fleetwave/fleetwave/internal/host/supervisor"
	"github.com/fleetwave/fleetwave/internal/host/volume"
)

// A new agent's supervisors adopt the programs that are running, so no bake shows whether they can start one. A rehearsal does.

// rehearsal keeps its folder among the binaries, where an agent of any version removes what it does not need.
func (u *upgrader) rehearsal() supervisor.Rehearsal {
	return supervisor.Rehearsal{
		Dir: filepath.Join(string(u.folder), "rehearsal"), Program: u.folder.Binary(u.self.binary.SHA256), UsersDir: volume.UsersDir(u.dataDir),
	}
}

// rehearse returns an error if this agent cannot run a program here, both before and after the agent that it replaces has done so.
func (u *upgrader) rehearse(ctx context.Context) error {
	if u.self.binary.SHA256 == "" {
		return nil // The installed agent is the last resort in any case.
	}
	r := u.rehearsal()
	if r.Run(ctx, r.Program) == nil {
		return nil
	}
	if err := r.Run(ctx, u.fallbackBinary()); err != nil {
		u.log.Warn("cannot tell whether this agent can run programs, since the one before it cannot either", "error", err)
		return nil
	}
	return r.Run(ctx, r.Program)
}

// awaitSupervisors keeps an agent on trial from counting as healthy, and so from beginning its bake, until the services are healthy under
// its own supervisors. It reports whether it is still waiting, and returns an error if the agent has failed its trial.
func (u *upgrader) awaitSupervisors() (awaits bool, err error) {
	if !u.launcher.OnTrial || u.self.Phase != api.Program_PHASE_SERVING || u.followed {
		return false, nil
	}
	u.markRehearsed()
	services, fault := u.followers.Awaited()
	if fault != nil && !slices.ContainsFunc(u.record.Confirmed, u.self.is) {
		return false, fault
	}
	if u.followed = len(services) == 0 || fault != nil; u.followed {
		u.self.Unchecked, u.self.WhyUnchecked = false, ""
		u.self.serve()
		return false, nil
	}
	u.self.Unchecked, u.self.HealthySinceNs = true, 0
	u.self.WhyUnchecked = "these have yet to be healthy under its supervisors: " + strings.Join(services, ", ")
	return true, nil
}

// originOf is what an agent's supervisors are known by. Those of the installed agent have no name.
func originOf(a launcher.Agent) string {
	if a.SHA256 == "" {
		return ""
	}
	r := programOf(a).Release
	return fmt.Sprintf("%s %s %d", a.SHA256, r.Build, r.Sequence)
}

// replaceWithdrawnSupervisors has supervisors of this binary take over at once from those that a withdrawn agent started,
// if anything goes wrong under them before they have handed over. It keeps watch until the next goal.
func (u *upgrader) replaceWithdrawnSupervisors(ctx context.Context) {
	if u.stopReplacing != nil {
		u.stopReplacing()
	}
	if u.goal.GetStable() == nil || u.goal.Deleted || isWithdrawn(u.self.Release, u.goal) {
		return
	}
	goal, self := u.goal, u.self.binary.SHA256
	ctx, u.stopReplacing = context.WithCancel(ctx)
	var once sync.Once
	go supervisor.ReplaceByOrigin(ctx, filepath.Join(u.dataDir, servicesDir), func(origin string) bool {
		var sum string
		r := new(api.Release)
		_, err := fmt.Sscan(origin, &sum, &r.Build, &r.Sequence)
		withdrawn := err == nil && sum != self && isWithdrawn(r, goal)
		if withdrawn {
			once.Do(func() {
				u.log.Info("a supervisor that a withdrawn agent started will be replaced")
			})
		}
		return withdrawn
	})
}
