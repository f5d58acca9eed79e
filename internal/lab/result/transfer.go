package result

import (
	"maps"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/network"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// SetFinished records when each host came to hold the build. The times are sorted, and hosts is the size of the service.
func (t *Transfer) SetFinished(finished []time.Duration, hosts int) {
	t.Finished = nil
	for _, d := range finished {
		t.Finished = append(t.Finished, *Seconds(d))
	}
	if quorum := scenario.Quorum(hosts); len(finished) >= quorum {
		t.Staged = Seconds(finished[quorum-1])
	}
}

// SetTraffic works out the copies. Means are over the hosts of the service, and their racks and regions.
func (t *Transfer) SetTraffic(moved network.Traffic, fleet *scenario.Fleet, hosts []scenario.Node) {
	intoHost, intoRack, regions := map[string]int64{}, map[string]int64{}, map[string]bool{}
	for _, h := range hosts {
		intoHost[h.Name], intoRack[h.RackName()], regions[h.Region] = moved.Into[h.Name], moved.IntoRack[h.RackName()], true
	}
	// A store needs its copy whether or not its region runs the service, and the shipper's region has one to begin with.
	for _, region := range fleet.Stores {
		regions[region] = true
	}
	t.WANCopiesPerRegion, t.WANCopiesMax = t.copies(moved.IntoRegion, max(len(regions)-1, 1))
	t.CopiesPerRack, t.CopiesPerRackMax = t.copies(intoRack, len(intoRack))
	t.HostCopies, t.HostCopiesMax = t.copies(intoHost, len(intoHost))
	t.StoreCopies, t.StoreCopiesMax = t.copies(moved.OutOfStore, 1)
}

func (t *Transfer) copies(bytes map[string]int64, among int) (mean, most Number) {
	var sum int64
	for _, b := range bytes {
		sum += b
	}
	size := float64(t.SizeBytes)
	return Of(float64(sum) / size / float64(among)), Of(float64(slices.Max(append(slices.Collect(maps.Values(bytes)), 0))) / size)
}

// SetCPU records the CPU time that was spent on bringing the build to hostsReached hosts.
func (t *Transfer) SetCPU(cpu time.Duration, hostsReached int) {
	t.CPUPerGB = Of(cpu.Seconds() / (float64(t.SizeBytes) / 1e9 * float64(hostsReached)))
}
