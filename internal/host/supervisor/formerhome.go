package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/volume"
)

// A release that was rolled out before files could state run.home keeps the home that it had: one that lasts, and of which nothing is
// known. Its first file may be the one that it is saving, so that home is looked into before the signal, and again before a kill.

// giveFormerHome leaves a program that runs as one of the machine's users with that user's home.
func (p *program) giveFormerHome(env map[string]string) error {
	s, order := &p.template, p.order
	if !hasOwnUser(order) {
		return nil
	}
	home, id := ownFormerHome(order, s.uid()), int(s.uid())
	// A start writes nothing that is already so, since the disk may have become read-only.
	if info, err := os.Stat(home); err != nil || !info.IsDir() || ownerOf(info) != s.uid() {
		if err := errors.Join(os.MkdirAll(home, 0o700), os.Chown(home, id, id)); err != nil {
			return fmt.Errorf("was not started: it could not be given a home: %w", err)
		}
	}
	p.takeRestored(home, false)
	env["HOME"], s.Shared = home, append(s.Shared, home)
	return nil
}

func ownFormerHome(order *api.StartProgram, id uint32) string {
	return cmp.Or(order.GetHomeDir(), volume.HomeIn(order.GetUsersDir(), id))
}

// formerHomeHasFiles is false for a program with any other home, and if the context ends before the disk has answered.
func (s spec) formerHomeHasFiles(ctx context.Context, order *api.StartProgram) bool {
	run := order.GetRelease().GetRun()
	switch {
	case order.GetHome() != api.Run_HOME_UNSPECIFIED && s.InheritedHome == "" || order.GetUsersDir() == "" || !fleet.HasHome(run) || run.GetUser() == "root":
		return false
	case hasOwnUser(order):
		return holdsInTime(ctx, func() bool { return volume.HasKeptFiles(ownFormerHome(order, s.uid())) })
	}
	return holdsInTime(ctx, func() bool { return volume.AccountHome(run.User).HasFiles() })
}

// hasData reports whether a program may have something to save, after bringing its status up to date with a former home.
func (s *supervisor) hasData(ctx context.Context, p *program) bool {
	s.mu.Lock()
	known := fleet.HasData(p.status)
	s.mu.Unlock()
	if known || !p.template.formerHomeHasFiles(ctx, p.order) {
		return known
	}
	s.update(func() {
		p.status.HomeInUse = true
		s.save()
	})
	return true
}

// seemsToHaveData is hasData for a caller that kills nothing, or nothing that had begun to save.
func (s *supervisor) seemsToHaveData(p *program) bool {
	ctx, cancel := withRunningTimeout(context.Background(), maxDiskWait)
	defer cancel()
	return s.hasData(ctx, p)
}

// hasDataBeforeKill waits for the disk for as long as the answer matters. A slow disk is just what makes a save take long.
func (s *supervisor) hasDataBeforeKill(ctx context.Context, p *program) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		p.process.awaitGone(ctx)
		cancel()
	}()
	return s.hasData(ctx, p)
}

func (r *programRecord) hasData() bool {
	ctx, cancel := withRunningTimeout(context.Background(), maxDiskWait)
	defer cancel()
	order := r.order()
	return fleet.KeepsData(r.run()) || order.Home == api.Run_HOME_DATA || r.Template.formerHomeHasFiles(ctx, order)
}

// keepHomesLinked is for programs whose home was moved out of the agent's data folder while they ran. They reach it by a link in there, and must
// be able to save after that folder has been emptied.
func (s *supervisor) keepHomesLinked() {
	s.mu.Lock()
	programs := slices.DeleteFunc(slices.Clone(s.programs), func(p *program) bool {
		return p.status.ReadyNs == 0 || !hasOwnUser(p.order) || p.order.Home != api.Run_HOME_UNSPECIFIED && p.order.Home != api.Run_HOME_DATA
	})
	s.mu.Unlock()
	for _, p := range programs {
		link := ownFormerHome(p.order, p.template.uid())
		if target, err := os.Readlink(link); err == nil {
			p.movedHome = target
		} else if p.movedHome != "" {
			volume.RestoreHomeLink(link, p.movedHome)
		}
	}
}
