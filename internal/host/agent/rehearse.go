package agent

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/launcher"
	"github.com/fleetwave/fleetwave/internal/host/supervisor"
	"github.com/fleetwave/fleetwave/internal/host/volume"
)

// Supervisors are replaced only after an upgrade has ended, so no bake shows whether a new agent can run programs.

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

// originOf is what an agent's supervisors are known by. Those of the installed agent have no name.
func originOf(a launcher.Agent) string {
	if a.SHA256 == "" {
		return ""
	}
	r := programOf(a).Release
	return fmt.Sprintf("%s %s %d", a.SHA256, r.Build, r.Sequence)
}

// replaceWithdrawnSupervisors has supervisors of this binary take over from those that a withdrawn agent started, soon, or
// at once if anything goes wrong under them. It keeps watch until the next goal.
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
