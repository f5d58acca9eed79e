package rival

import (
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
)

// python is the interpreter for which Debian builds python3-libtorrent.
const python = "/usr/bin/python3"

//go:embed torrent.py
var torrentScript []byte

// Tuning holds the parameters that matter for libtorrent's speed. Real trackers know nothing of racks, so the lab acts as an
// ideal one: each host connects to all the others in its rack, and to a few elsewhere.
type Tuning struct {
	PieceKiB int
	// OtherRacks and OtherRegions are how many connections each rack opens to other racks of its region and to other
	// regions. Hosts fetch independently, so more connections bring more duplicate copies into a rack.
	OtherRacks, OtherRegions int
	// PerOrigin is how many peers each store has, spread over the regions.
	PerOrigin int
	// Settings override those in torrent.py.
	Settings map[string]int
}

// DefaultTuning is the best that was found on nine-regions: see journal/rivals.md.
var DefaultTuning = Tuning{PieceKiB: 128, OtherRacks: 2, OtherRegions: 4, PerOrigin: 9}

func prepareTorrent(c Config, payload string, origins, others []*worker) ([]string, error) {
	script, torrent := filepath.Join(c.Sandbox.Scratch, "torrent.py"), filepath.Join(c.Sandbox.Scratch, "payload.torrent")
	if err := os.WriteFile(script, torrentScript, 0o644); err != nil {
		return nil, err
	}
	out, err := exec.Command(python, script, payload, torrent, strconv.Itoa(c.Torrent.PieceKiB<<10)).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("making a torrent, which needs python3-libtorrent: %w: %s", err, out)
	}
	all := slices.Concat(origins, others)
	for _, w := range all {
		w.Torrent, w.Settings = torrent, c.Torrent.Settings
	}
	stores := len(c.Scenario.Fleet.Stores)
	introduce(c, all[:stores], all[stores:])
	return []string{python, script}, nil
}

func introduce(c Config, stores, hosts []*worker) {
	var racks [][]*worker
	for i, h := range hosts {
		if i == 0 || h.RackName() != hosts[i-1].RackName() {
			racks = append(racks, nil)
		}
		mates := &racks[len(racks)-1]
		for _, mate := range *mates {
			h.Peers = append(h.Peers, mate.Listen)
		}
		*mates = append(*mates, h)
	}

	// Calls are spread evenly: each goes to one of the hosts that fit and have had the fewest.
	rng, calls := c.Scenario.Rand("peers"), map[*worker]int{}
	call := func(from *worker, fits func(*worker) bool) {
		var best *worker
		for _, i := range rng.Perm(len(hosts)) {
			to := hosts[i]
			known := slices.Contains(from.Peers, to.Listen) || slices.Contains(to.Peers, from.Listen)
			if fits(to) && !known && (best == nil || calls[to] < calls[best]) {
				best = to
			}
		}
		if best != nil {
			from.Peers = append(from.Peers, best.Listen)
			calls[from]++
			calls[best]++
		}
	}
	fromRacks := func(count int, fits func(from, to *worker) bool) {
		for range count {
			for _, rack := range racks {
				from := slices.MinFunc(rack, func(a, b *worker) int { return calls[a] - calls[b] })
				call(from, func(to *worker) bool { return fits(from, to) })
			}
		}
	}
	fromRacks(c.Torrent.OtherRegions, func(from, to *worker) bool { return to.Region != from.Region })
	fromRacks(c.Torrent.OtherRacks, func(from, to *worker) bool { return to.Region == from.Region && to.Rack != from.Rack })
	regions := c.Scenario.Fleet.Regions
	for i, store := range stores {
		for n := range c.Torrent.PerOrigin {
			call(store, func(to *worker) bool { return to.Region == regions[n%len(regions)].Name })
		}
		for _, other := range stores[:i] {
			store.Peers = append(store.Peers, other.Listen)
		}
	}
}
