package transfer

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestACanaryWithAnotherBaseGivesWholeChunksOnlyIfNobodyElseDelivers(t *testing.T) {
	t.Parallel()
	fetchFromQuietCanary(t, canaryQuietFor, api.Stage_PRIORITY_UNSPECIFIED)
}

func TestACanaryNeverWithholdsARollbacksBuild(t *testing.T) {
	t.Parallel()
	fetchFromQuietCanary(t, -time.Hour, api.Stage_PRIORITY_ROLLBACK)
}

// fetchFromQuietCanary has a canary withhold a build. It then makes the watch older by so much, and has the host want the build with this priority.
func fetchFromQuietCanary(t *testing.T, ageBy time.Duration, priority api.Stage_Priority) {
	f := newFleet(t)
	store, hosts := f.addStore("east"), f.addHosts("east", "r0", 3)
	canary, host, newcomer := hosts[0], hosts[1], hosts[2]
	older, stable, next := f.newBuild(1<<10), f.newBuild(1<<10), f.newBuild(1<<18)
	f.arrange(hosts...)
	store.putAll(next)
	canary.putAll(older)
	host.putAll(stable)
	canary.Want(service, []*api.Stage{{Build: next.stage.Build, Base: older.stage.Build, ForGroup: true, SizeBytes: canaryQuietFromBytes}})
	withCanary := func(look func() bool) bool {
		canary.mu.Lock()
		defer canary.mu.Unlock()
		return look()
	}
	eventually(t, "the canary's build", func() bool { return withCanary(func() bool { return canary.builds[next.stage.Build].whole }) })
	store.stop()

	want(next, newcomer) // It has no base, and so loses nothing.
	f.await(next, newcomer)
	newcomer.stop()

	host.Want(service, []*api.Stage{{Build: next.stage.Build, Base: stable.stage.Build}})
	eventually(t, "the canary to withhold the build", func() bool {
		if host.held(next) > 0 {
			t.Fatal("the host has been given whole chunks at once")
		}
		return withCanary(func() (withholds bool) {
			if c := canary.contacts[host.node.Name]; c != nil && c.link != nil {
				for slot, held := range c.link.withheld {
					c.link.withheld[slot], withholds = withheldWatch{held.Message, held.since - ageBy}, true
				}
			}
			return withholds
		})
	})
	host.Want(service, []*api.Stage{{Build: next.stage.Build, Base: stable.stage.Build, Priority: priority}})
	f.await(next, host)
}
