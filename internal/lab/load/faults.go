package load

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

// This file has the phases that cause a fault in the middle of a rollout.

// killLeader kills the leader just before the last wave is due, so that no bake hides any of the failover.
func (t *loadTest) killLeader(ctx context.Context, p *Phase) error {
	leader, _, err := t.leader(ctx)
	if err != nil {
		return err
	}
	if err := t.disturb(ctx, p, 5, 2, t.Bake-100*time.Millisecond, func(*api.Rollout) error { kill(leader); return nil }); err != nil {
		return err
	}
	return start(leader)
}

func (t *loadTest) killRelay(ctx context.Context, p *Phase) error {
	if err := t.disturb(ctx, p, 0, 3, t.Bake-100*time.Millisecond, func(*api.Rollout) error { kill(t.relays[0]); return nil }); err != nil {
		return err
	}
	return start(t.relays[0])
}

// killAllRelays restarts every relay just after all hosts have switched, so that all reconnect at once to relays with no
// state.
func (t *loadTest) killAllRelays(ctx context.Context, p *Phase) error {
	return t.disturb(ctx, p, 0, 3, t.Bake/2, func(*api.Rollout) error { kill(t.relays...); return start(t.relays...) })
}

// freezeRelay stops a relay without closing its connections, just before the last wave is due. Its hosts must leave it by
// themselves, and what it remembers of them must do no harm when it wakes.
func (t *loadTest) freezeRelay(ctx context.Context, p *Phase) error {
	frozen := t.relays[0].cmd.Process
	freeze := func(*api.Rollout) error { return frozen.Signal(syscall.SIGSTOP) }
	if err := t.disturb(ctx, p, 0, 2, t.Bake-100*time.Millisecond, freeze); err != nil {
		return err
	}
	if err := frozen.Signal(syscall.SIGCONT); err != nil {
		return err
	}
	return t.awaitRecovery(ctx, p)
}

// partitionLeader cuts the servers of the leader's region off from all other servers, just before the last wave is due. The
// region's hosts can still reach every relay, and must find out that their own no longer lead anywhere.
func (t *loadTest) partitionLeader(ctx context.Context, p *Phase) error {
	leader, _, err := t.leader(ctx)
	if err != nil {
		return err
	}
	elsewhere := func(server *process) bool { return server.region != leader.region }
	cut := newPartition(slices.DeleteFunc(slices.Concat(t.controllers, t.stores, t.relays), elsewhere))
	defer cut.heal()
	split := func(*api.Rollout) error { t.wan.partition.Store(cut); return nil }
	if err := t.disturb(ctx, p, 0, 2, t.Bake-100*time.Millisecond, split); err != nil {
		return err
	}
	if next, _, err := t.leader(ctx); err != nil || next == leader {
		return cmp.Or(err, fmt.Errorf("%s still leads, so the partition has not cut it off", leader.name))
	}
	cut.heal()
	return t.awaitRecovery(ctx, p)
}

// killMajority kills the leader, and enough followers that no other can be elected, as soon as the last wave's goal reaches
// a host. That leaves most of the fleet asking for permits throughout the outage, and no host may switch without one.
func (t *loadTest) killMajority(ctx context.Context, p *Phase) error {
	leader, _, err := t.leader(ctx)
	if err != nil {
		return err
	}
	followers := slices.DeleteFunc(slices.Clone(t.controllers), func(c *process) bool { return c == leader })
	majority := append(followers[:controllers/2], leader)
	return t.disturb(ctx, p, 0, 2, 0, func(r *api.Rollout) error {
		if err := t.awaitLastWave(ctx, r); err != nil {
			return err
		}
		kill(majority...)
		permitsEnd := clock.Wall().Add(fleet.PermitDrain)
		wait.Sleep(ctx, t.Outage)
		switches, err := timesOf(ctx, t.workers, step{r.Release.Build, switched})
		if err != nil {
			return err
		}
		if inTime, _ := slices.BinarySearch(switches, permitsEnd.UnixMilli()); inTime < len(switches) {
			return fmt.Errorf("%d hosts switched after the dead leader's last permit had expired", len(switches)-inTime)
		}
		p.note("hosts that had yet to switch throughout the outage", float64(t.Hosts-len(switches)), 0)
		p.note("seconds of outage, which the next figure includes", t.Outage.Seconds(), 0)
		return start(majority...)
	})
}

// awaitLastWave returns as soon as the first host that the last wave adds has its goal. The earlier waves must be full.
func (t *loadTest) awaitLastWave(ctx context.Context, r *api.Rollout) error {
	of := step{r.Release.Build, assigned}
	earlier, err := timesOf(ctx, t.workers, of)
	if err != nil || len(earlier) == t.Hosts {
		return err
	}
	return until(ctx, "the last wave's goal to reach a host", func() bool {
		_, ok := tookBy(ctx, t.workers, of, len(earlier)+1)
		return ok
	})
}

// awaitRecovery follows the end of a fault. Every relay must hear the leader again, and every host must still be healthy.
func (t *loadTest) awaitRecovery(ctx context.Context, p *Phase) error {
	healed := clock.Wall().UnixMilli()
	for _, relay := range t.admin.Servers(api.Role_ROLE_RELAY) {
		c := client.Pinned(t.admin, relay)
		err := until(ctx, relay.Name+" to hear the leader again", func() bool {
			status, err := c.GetStatus(ctx, &api.StatusRequest{Service: mainService})
			return err == nil && fleet.Millis(status.AgeMs) <= fleet.LinkTimeout
		})
		c.Close()
		if err != nil {
			return err
		}
	}
	err := t.awaitHealth(ctx)
	p.note("seconds from the fault's end until every relay hears the leader", seconds(healed, clock.Wall().UnixMilli()), 0)
	return err
}

// disturb causes a fault when the given wave has baked for the time into. The rollout must still succeed, every host
// must end healthy on it, and none may stop serving.
func (t *loadTest) disturb(ctx context.Context, p *Phase, target float64, wave int, into time.Duration, fault func(*api.Rollout) error) error {
	r, err := t.succeed(ctx, mainService, func(r *api.Rollout) error {
		var reached *api.Stamp
		err := t.awaitStatus(ctx, "the bake to begin", func(s *api.ServiceStatus) bool {
			if s.Rollout.GetId() == r.Id && len(s.Rollout.Waves) >= wave {
				reached = s.Rollout.Waves[wave-1].Reached
			}
			return reached != nil
		})
		if err != nil {
			return err
		}
		wait.Sleep(ctx, time.UnixMilli(reached.WallUnixMs).Add(into).Sub(clock.Wall()))
		return fault(r)
	})
	if err != nil {
		return err
	}
	p.note("seconds longer than an undisturbed rollout, and a success", (duration(r) - t.undisturbed).Seconds(), target)
	if wave < len(r.Waves) {
		p.note("seconds by which the next wave was late",
			seconds(r.Waves[wave-1].Reached.WallUnixMs+t.Bake.Milliseconds(), r.Waves[wave].Opened.WallUnixMs), target)
	}
	p.note("hosts that it lists as missing", float64(len(r.Ending.Missing)), 0)
	if err := t.awaitHealth(ctx); err != nil {
		return err
	}
	stops, err := timesOf(ctx, t.workers, step{Stage: stopped})
	if len(stops) > 0 {
		return fmt.Errorf("%d programs were stopped while they served", len(stops))
	}
	return err
}
