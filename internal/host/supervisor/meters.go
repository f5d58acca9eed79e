package supervisor

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/fleet/traffic"
	"github.com/fleetwave/fleetwave/internal/host/proxy"
)

const (
	// maxMeters is enough for a canary to keep a good release's past through a series of candidates.
	maxMeters = 16
	// A release's recent requests are those of the last one or two periods. A period lasts until it has both of these.
	periodRequests = 2000
	periodTime     = 2 * time.Minute
)

// meters count the requests of the releases that were started last, with the newest at the end. A restart keeps its
// release's meter.
type meters struct {
	releases []*releaseMeter
	usual    proxy.UsualRequests
}

type releaseMeter struct {
	*proxy.Meter
	release, rollout, contents string

	// The meter's readings when the previous period and this one began, and the time of the latter.
	previous, current *api.RequestCounts
	periodBegan       time.Duration
}

// of returns the meter for a release that is about to start, or nil if its front sees no requests.
func (all *meters) of(release *api.Release) *proxy.Meter {
	if release.GetRun().GetFront() != api.Run_FRONT_HTTP {
		return nil
	}
	m := &releaseMeter{
		Meter: proxy.NewMeter(&all.usual), release: release.Id, rollout: release.Rollout, contents: fleet.ReleaseID(release.Build, release.Run),
	}
	if i := slices.IndexFunc(all.releases, func(o *releaseMeter) bool { return o.release == m.release && o.rollout == m.rollout }); i >= 0 {
		m = all.releases[i]
		all.releases = slices.Delete(all.releases, i, i+1)
	} else if len(all.releases) == maxMeters {
		all.releases = slices.Delete(all.releases, 0, 1)
	}
	all.releases = append(all.releases, m)
	return m.Meter
}

func (all *meters) read(now time.Duration) (readings []*api.ReleaseTraffic) {
	for _, m := range all.releases {
		total := m.Read()
		if traffic.Requests(total)-traffic.Requests(m.current) >= periodRequests && now >= m.periodBegan+periodTime {
			m.previous, m.current, m.periodBegan = m.current, total, now
		}
		readings = append(readings, &api.ReleaseTraffic{
			Release: m.release, Rollout: m.rollout, Contents: m.contents, Total: total, Recent: traffic.Since(m.previous, total),
		})
	}
	return readings
}
