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

// Tuning is what was found to matter for libtorrent. No tracker knows about racks, so the lab plays a perfect one: each
// host calls all its rack mates, and a few others.
type Tuning struct {
	PieceKiB int
	// Doors is how many hosts of a rack have peers outside it. Each fetches without regard to the others, so fewer doors
	// mean fewer copies. Zero means all.
	Doors int
	// OtherRacks and OtherRegions are how many calls a door makes there, on average. It takes as many.
	OtherRacks, OtherRegions float64
	// PerOrigin is how many peers each store has, spread over the regions.
	PerOrigin int
	// Settings override those in torrent.py.
	Settings map[string]int
}

// DefaultTuning is the best that was found on nine-regions: see journal/rivals.md.
var DefaultTuning = Tuning{PieceKiB: 128, OtherRacks: 0.5, OtherRegions: 0.5, PerOrigin: 9}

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
	racks := map[string][]*worker{}
	var doors []*worker
	for _, h := range hosts {
		mates := racks[h.RackName()]
		for _, mate := range mates {
			h.Peers = append(h.Peers, mate.Listen)
		}
		if racks[h.RackName()] = append(mates, h); c.Torrent.Doors == 0 || len(mates) < c.Torrent.Doors {
			doors = append(doors, h)
		}
	}

	rng := c.Scenario.Rand("peers")
	// call picks, among those that fit, one of the least called.
	called := map[*worker]int{}
	call := func(from *worker, fits func(*worker) bool) {
		var best *worker
		for _, i := range rng.Perm(len(doors)) {
			to := doors[i]
			known := slices.Contains(from.Peers, to.Listen) || slices.Contains(to.Peers, from.Listen)
			if fits(to) && !known && (best == nil || called[to] < called[best]) {
				best = to
			}
		}
		if best != nil {
			from.Peers = append(from.Peers, best.Listen)
			called[from]++
			called[best]++
		}
	}
	share := func(i int, mean float64) int { return int(float64(i+1)*mean) - int(float64(i)*mean) }
	for i, h := range doors {
		for range share(i, c.Torrent.OtherRegions) {
			call(h, func(to *worker) bool { return to.Region != h.Region })
		}
	}
	clear(called)
	for i, h := range doors {
		for range share(i+1, c.Torrent.OtherRacks) {
			call(h, func(to *worker) bool { return to.Region == h.Region && to.Rack != h.Rack })
		}
	}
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
