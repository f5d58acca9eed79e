package swarmsim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

const smallFleet = `
name: small
fleet:
  regions:
    - {name: east, racks: 2, hosts_per_rack: 5}
    - {name: west, racks: 2, hosts_per_rack: 4}
    - {name: south, racks: 2, hosts_per_rack: 6}
  host_mbit: 100
  rack_uplink_mbit: 200
  wan: {mbit: 100, rtt_ms: 80}
  controllers: [east]
  stores: [east, west]
  store_mbit: 200
services: [{name: search, size_mb: 1}]
steps: [{wait: {s: 1}}]
`

// A trial is the small fleet, arranged and connected. Its builds take floor to cross a host's link.
type trial struct {
	*Fleet
	t *testing.T
}

const floor = 8389 * time.Millisecond

func newTrial(t *testing.T) trial { return newTrialOf(t, smallFleet) }

func newTrialOf(t *testing.T, fleet string) trial {
	t.Parallel()
	s, err := scenario.Parse([]byte(fleet))
	if err != nil {
		t.Fatal(err)
	}
	f := trial{New(&Clock{}, &s.Fleet), t}
	f.Arrange("search", f.Hosts)
	f.Run(time.Second)
	return f
}

func newBuild(id string) *Build { return &Build{ID: id, Pieces: 800, ChunkBytes: 128 << 10} }

func (f trial) all() []*Machine { return slices.Concat(f.Hosts, f.Stores) }

func (f trial) in(region string) []*Machine {
	return slices.DeleteFunc(slices.Clone(f.Hosts), func(m *Machine) bool { return m.Node.Region != region })
}

func (f trial) ship(service string, b *Build, to []*Machine) {
	f.Stores[0].Put(b, 0, b.Pieces)
	for _, m := range to {
		m.Want(service, b)
	}
}

// await fails the test unless the machines have the build within so many times the floor.
func (f trial) await(b *Build, floors float64, machines []*Machine) {
	f.t.Helper()
	start, lacking := f.Now(), slices.Clone(machines)
	for f.Now()-start < time.Duration(floors*float64(floor)) && len(lacking) > 0 {
		f.Run(20 * time.Millisecond)
		lacking = slices.DeleteFunc(lacking, func(m *Machine) bool { return m.Lacks(b) == 0 })
	}
	if len(lacking) > 0 {
		f.t.Fatalf("after %.2f floors %d machines lack %s; %s lacks %d pieces",
			floors, len(lacking), b.ID, lacking[0].Node.Name, lacking[0].Lacks(b))
	}
	f.t.Logf("%s took %.2f floors", b.ID, float64(f.Now()-start)/float64(floor))
}

func (f trial) atMost(what string, bytes int64, b *Build, copies float64) {
	f.t.Helper()
	if got := float64(bytes) / float64(b.Bytes()); got > copies {
		f.t.Errorf("%.2f copies %s, and the limit is %.2f", got, what, copies)
	}
}

func (f trial) busiest(region string) *Machine {
	return slices.MaxFunc(f.in(region), func(a, b *Machine) int {
		_, x := a.Traffic()
		_, y := b.Traffic()
		return int(x - y)
	})
}

func without(machines []*Machine, gone ...*Machine) []*Machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m *Machine) bool { return slices.Contains(gone, m) })
}

func TestABuildCrossesEachBorderAboutOnce(t *testing.T) {
	f, b := newTrial(t), newBuild("a")
	f.ship("search", b, f.all())
	f.await(b, 1.35, f.all())
	f.atMost("entered each region", f.WANBytes()/2, b, 1.12)
	for _, bytes := range f.RackBytes() {
		f.atMost("entered a rack", bytes, b, 1.15)
	}
}

func TestTheSameCallsGiveTheSameRun(t *testing.T) {
	var runs [2]int64
	t.Run("twice", func(t *testing.T) {
		for i := range runs {
			t.Run(fmt.Sprint(i), func(t *testing.T) {
				f := newTrial(t)
				f.ship("search", newBuild("a"), f.all())
				f.Run(2 * time.Second)
				runs[i] = f.WANBytes()
			})
		}
	})
	if runs[0] != runs[1] {
		t.Errorf("the runs moved %v bytes", runs)
	}
}

func TestAFailedHostOrStoreCostsTheRestLittle(t *testing.T) {
	faults := map[string]func(*Machine){
		"dead":     (*Machine).Kill,
		"frozen":   func(m *Machine) { m.Freeze(true) },
		"crawling": func(m *Machine) { m.SetRate(1) },
		"lying":    func(m *Machine) { m.Lies = true },
	}
	for name, strike := range faults {
		for _, role := range []string{"hosts", "store"} {
			t.Run(name+" "+role, func(t *testing.T) {
				f, b := newTrial(t), newBuild("a")
				f.ship("search", b, f.all())
				f.Run(floor / 4)
				victims := []*Machine{f.Stores[1]}
				if role == "hosts" {
					victims = []*Machine{f.busiest("east"), f.busiest("south")}
				}
				for _, m := range victims {
					strike(m)
				}
				f.await(b, 1.6-0.25, without(f.all(), victims...))
			})
		}
	}
}

func TestAHostWithoutTheBaseGetsWholeChunksFromItsNeighbours(t *testing.T) {
	f, base := newTrial(t), &Build{ID: "base", Pieces: 1, ChunkBytes: 1}
	b := newBuild("a")
	b.Base, b.DeltaBytes = base.ID, func(string, int) int { return 100 }
	baseless := f.in("south")[:3]
	for _, m := range without(f.all(), baseless...) {
		m.Put(base, 0, 1)
	}
	f.ship("search", b, f.all())
	f.await(b, 0.2, without(f.all(), baseless...))
	f.await(b, 1.5, baseless)
	f.atMost("crossed the WAN", f.WANBytes(), b, 0.03)
}

func TestHostsThatJoinLateTakeNothingFromTheWAN(t *testing.T) {
	f, b := newTrial(t), newBuild("a")
	for _, m := range f.all() {
		m.Put(b, 0, b.Pieces)
	}
	var joiners []*Machine
	for i := range 4 {
		joiners = append(joiners, f.Add(f.spec.Region("south").Host(7, i)))
	}
	f.Arrange("search", f.Hosts)
	f.ship("search", b, joiners)
	f.await(b, 1.3, joiners)
	f.atMost("crossed the WAN", f.WANBytes(), b, 0.02)
}

func TestServicesShareAndUrgencyComesFirst(t *testing.T) {
	f := newTrial(t)
	f.Arrange("ranker", f.Hosts)
	first, second, other := newBuild("first"), newBuild("second"), newBuild("other")
	f.Stores[0].Put(second, 0, second.Pieces)
	f.ship("search", first, nil)
	f.ship("ranker", other, f.all())
	for _, m := range f.all() {
		m.Want("search", first, second)
	}
	f.Run(floor)
	for _, m := range f.Hosts {
		got := func(b *Build) int { return b.Pieces - m.Lacks(b) }
		if search := got(first) + got(second); search < got(other)*2/3 || got(other) < search*2/3 || got(second) > got(first)/3 {
			t.Fatalf("%s has %d pieces of one service's first build, %d of its second, and %d of the other service's",
				m.Node.Name, got(first), got(second), got(other))
		}
	}
}

func TestLimitsHoldAndChangeLive(t *testing.T) {
	f, b := newTrial(t), newBuild("a")
	f.ship("search", b, f.all())
	const window = 3 * time.Second
	// mbit applies the limits, and returns the rates at which the counters then rise.
	mbit := func(limits *api.Limits, counters ...func() int64) (rates []float64) {
		for _, m := range f.all() {
			m.SetLimits(limits)
		}
		f.Run(time.Second)
		for _, count := range counters {
			rates = append(rates, -float64(count()))
		}
		f.Run(window)
		for i, count := range counters {
			rates[i] = (rates[i] + float64(count())) * 8 / 1e6 / window.Seconds()
		}
		return rates
	}

	between := func(from, to string) func() int64 { return func() int64 { return f.BytesBetween(from, to) } }
	limits := &api.Limits{WanMbit: 30, WanOverrides: []*api.WanLimit{{RegionA: "south", RegionB: "east", Mbit: 10}}}
	if got := mbit(limits, between("east", "west"), between("east", "south")); got[0] > 31 || got[0] < 24 ||
		got[1] > 10.5 || got[1] < 8 {
		t.Errorf("links capped at 30 and 10 Mbit/s carried %.1f", got)
	}
	into := func() int64 { in, _ := f.in("south")[0].Traffic(); return in }
	if got := mbit(&api.Limits{HostMbit: 20}, into)[0]; got > 20.5 || got < 16 {
		t.Errorf("a host capped at 20 Mbit/s received %.1f", got)
	}
	mbit(nil)
	f.await(b, 1, f.all())
}

// Faults of every kind strike at random. Once they are undone, everyone must get the build, also with views of the
// fleet that never come to agree.
func TestProgressAfterRandomFaults(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, rng := newTrial(t), rand.New(rand.NewPCG(seed, 0))
			b := &Build{ID: "a", Pieces: 150, ChunkBytes: 64 << 10}
			rejoin := func(m *Machine) {
				if m.uplink != nil {
					view := slices.DeleteFunc(slices.Clone(f.Hosts), func(o *Machine) bool { return o != m && rng.IntN(4) == 0 })
					m.SetNeighbourhood(swarm.NewLayout("search", nodesOf(view), nodesOf(f.Stores)).Neighbourhood(m.Node.Name))
				}
				m.Want("search", b)
			}
			f.ship("search", b, f.all())
			var undos []func()
			for _, i := range rng.Perm(len(f.Hosts) + 1)[:14] {
				f.Run(time.Duration(rng.IntN(150)) * time.Millisecond)
				m := append(slices.Clone(f.Hosts), f.Stores[1])[i]
				switch rng.IntN(7) {
				case 0:
					m.Kill()
					undos = append(undos, func() { m.Wipe(); m.Start(); rejoin(m) })
				case 1:
					m.Freeze(true)
					undos = append(undos, func() { m.Freeze(false) })
				case 2:
					m.SetRate(0.5)
					undos = append(undos, func() { m.SetRate(100) })
				case 3:
					m.Lies = true // for good
				case 4:
					f.Cut("east", m.Node.Region, true)
					undos = append(undos, func() { f.Cut("east", m.Node.Region, false) })
				case 5:
					undos = append(undos, func() { m.Put(b, 0, 1); m.Damage(b, rng.IntN(b.Pieces)) })
				case 6:
					rejoin(m)
				}
			}
			f.Run(time.Duration(rng.IntN(20)) * time.Second)
			for _, undo := range undos {
				undo()
			}
			f.await(b, 4, f.all())
		})
	}
}

func TestFastLinksAreFilledAcrossALongRoundTrip(t *testing.T) {
	f := newTrialOf(t, `
name: fast
fleet:
  regions:
    - {name: east, racks: 1, hosts_per_rack: 1}
    - {name: west, racks: 1, hosts_per_rack: 1}
  host_mbit: 2000
  rack_uplink_mbit: 2000
  wan: {mbit: 10000, rtt_ms: 80}
  controllers: [east]
  stores: [east, west]
  store_mbit: 10000
services: [{name: search, size_mb: 1}]
steps: [{wait: {s: 1}}]
`)
	// This takes the floor at 2 Gbit/s. One connection from each neighbour would carry 0.4 Gbit/s.
	b := &Build{ID: "a", Pieces: 4000, ChunkBytes: 512 << 10}
	f.ship("search", b, f.Hosts)
	f.await(b, 1.3, f.Hosts)
}

func TestABuildCrossesFromStoreToStoreFasterThanOtherLinksMay(t *testing.T) {
	f := newTrialOf(t, strings.NewReplacer("mbit: 100, rtt", "mbit: 10000, rtt", "store_mbit: 200", "store_mbit: 25000").Replace(smallFleet))
	f.SegmentBytes = 1 << 20
	b := &Build{ID: "a", Pieces: 4000, ChunkBytes: 1 << 20}
	f.ship("search", b, f.Stores)
	// At the 2.8 Gbit/s of seven lanes, 4.2 GB would take 12 s.
	f.await(b, 9/floor.Seconds(), f.Stores)
}

// On these links a piece takes a fifth of a second, so the queueing delay that windows aim for has room for only two or three.
func TestNoHostOrRackFallsBehindOnSlowLinks(t *testing.T) {
	for name, racks := range map[string]string{"wide racks": "racks: 1, hosts_per_rack: 16", "lone hosts": "racks: 16, hosts_per_rack: 1"} {
		t.Run(name, func(t *testing.T) {
			f := newTrialOf(t, fmt.Sprintf(`
name: slow
fleet:
  regions: [{name: east, %s}, {name: west, %[1]s}]
  host_mbit: 5
  rack_uplink_mbit: 40
  wan: {mbit: 10, rtt_ms: 80}
  controllers: [east]
  stores: [east, west]
  store_mbit: 25
services: [{name: search, size_mb: 1}]
steps: [{wait: {s: 1}}]
`, racks))
			const slowerBy = 100 / 5
			b := newBuild("a")
			f.ship("search", b, f.all())
			f.await(b, 1.25*slowerBy, f.all())
		})
	}
}
