package traffic

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

var rollouts = flag.Int("rollouts", 20, "how many rollouts each row of the model has")

// The model is 72 hosts in nine regions, with 4,000 requests a second and waves of 25, 50 and 100%. It is harder than real
// fleets usually are: every host has bad spells of its own, and the whole fleet stalls now and then.
const (
	hostsInModel, regionsInModel = 72, 9
	tick                         = 250 * time.Millisecond
	reportGap                    = 2 * time.Second
	bake, hold, confirm          = 5 * time.Second, 15 * time.Second, 3 * time.Second
)

type fault struct {
	errors, tail bool
	oneRegion    bool
	// incident makes every host fail and slow down through the first two waves, whatever it runs.
	incident bool
}

type modelHost struct {
	region             int
	rate, speed        float64
	spellEnds, reports time.Duration
	switched           bool
	counters           *api.RequestCounts
	score              *Score
	warm               bool
}

type model struct {
	*rand.Rand
	fault
	hosts          []*modelHost
	spread         float64 // of the logarithm of latency
	now, stallEnds time.Duration
	inIncident     bool
	newRequests    int
}

func newCounters() *api.RequestCounts { return &api.RequestCounts{ByLatency: make([]uint64, Buckets)} }

func newModel(seed int, f fault) *model {
	m := &model{Rand: rand.New(rand.NewPCG(uint64(seed), 1)), fault: f}
	m.spread = 0.2 + 0.6*m.Float64()
	total := 0.0
	for i := range hostsInModel {
		h := &modelHost{region: i % regionsInModel, rate: 0.5 + m.Float64(), speed: 1, counters: newCounters()}
		if m.IntN(18) == 0 {
			h.rate *= 10
		}
		if m.IntN(6) == 0 {
			h.speed = 1.5 + 1.5*m.Float64()
		}
		h.reports = time.Duration(m.Int64N(int64(reportGap)))
		total += h.rate
		m.hosts = append(m.hosts, h)
	}
	for _, h := range m.hosts {
		h.rate *= 4000 / total
	}
	return m
}

func (m *model) happens(every time.Duration) bool { return m.Float64() < float64(tick)/float64(every) }

func (m *model) serve(h *modelHost) {
	if m.happens(3 * time.Minute) {
		h.spellEnds = m.now + time.Duration(m.ExpFloat64()*float64(3*time.Second))
	}
	faulty := h.switched && (!m.oneRegion || h.region == 0)
	for range int(h.rate*tick.Seconds() + m.Float64()) {
		z, failing := m.NormFloat64(), 0.001
		latency := 20e6 * h.speed * math.Exp(m.spread*z)
		if faulty && m.tail && z > 1.2816 {
			latency *= 2
		}
		if faulty && m.errors {
			failing = 0.02
		}
		if m.now < h.spellEnds || m.inIncident {
			latency, failing = 2*latency, 0.05
		}
		if m.now < m.stallEnds || h.switched && !h.warm {
			latency *= 4
		}
		h.counters.ByLatency[Bucket(time.Duration(latency))]++
		if m.Float64() < failing {
			h.counters.Failed++
		}
		if h.switched {
			m.newRequests++
		}
	}
}

// step moves the model on by a tick, and returns one relay's sums for each region.
func (m *model) step() (byRelay [][]*api.TrafficSum) {
	m.now += tick
	if m.happens(30 * time.Second) {
		m.stallEnds = m.now + 2*tick
	}
	for region := range regionsInModel {
		byRelay = append(byRelay, []*api.TrafficSum{{Region: fmt.Sprint(region), Candidate: NewArm(), Control: NewArm()}})
	}
	for _, h := range m.hosts {
		m.serve(h)
		if h.score == nil {
			continue
		}
		if m.now >= h.reports {
			h.reports += reportGap
			if h.warm {
				h.score.Add(h.counters)
			}
			h.score.Skip(h.counters)
			h.warm = true
		}
		if sum := byRelay[h.region][0]; h.switched {
			h.score.AddTo(sum.Candidate)
		} else {
			h.score.AddTo(sum.Control)
		}
	}
	return byRelay
}

// rollOut returns the wave in which the build was found bad, or else zero and the last verdict.
func (m *model) rollOut() (wave int, last Verdict) {
	for m.now < 15*time.Second {
		m.step()
	}
	for _, h := range m.hosts {
		h.score, h.warm = NewScore(h.counters, h.counters), true
		h.reports += m.now
	}
	var watch Watch
	for i, size := range []int{18, 36, 72} {
		m.inIncident = m.incident && i < 2
		for _, h := range m.hosts[:size] {
			if !h.switched {
				h.score = NewScore(h.counters, nil)
				h.switched, h.warm, h.counters, h.reports = true, false, newCounters(), m.now+reportGap
			}
		}
		bakeEnds := m.now + bake
		for m.now < bakeEnds || watch.Result != Good && m.now < bakeEnds+hold || watch.Confirming() {
			if watch.Update(m.now, confirm, Judge(m.step())); watch.Result == Bad {
				return i + 1, watch.Verdict
			}
		}
		if m.incident && i == 1 {
			break
		}
	}
	return 0, watch.Verdict
}

func TestTheVerdictsOnAModelOfUnevenTraffic(t *testing.T) {
	for _, row := range []struct {
		name string
		fault
		byWave          int // a rollback counts if it comes in this wave or an earlier one
		atLeast, atMost float64
	}{
		{"sound", fault{}, 3, 0, 0.01},
		{"sound in an incident", fault{incident: true}, 3, 0, 0.01},
		{"errors", fault{errors: true}, 2, 0.95, 1},
		{"slow tail", fault{tail: true}, 2, 0.95, 1},
		{"errors in one region", fault{errors: true, oneRegion: true}, 3, 0.95, 1},
		{"slow tail in one region", fault{tail: true, oneRegion: true}, 3, 0.95, 1},
	} {
		t.Run(row.name, func(t *testing.T) {
			t.Parallel()
			var byWave [4]int
			var caught, undecided, requests int
			var took time.Duration
			for seed := range *rollouts {
				m := newModel(seed, row.fault)
				wave, last := m.rollOut()
				byWave[wave]++
				if row.atLeast == 0 && wave > 0 {
					t.Logf("seed %d, wave %d: %v", seed, wave, last)
				}
				requests, took = requests+m.newRequests, took+m.now-15*time.Second
				if wave > 0 && wave <= row.byWave {
					caught++
				} else if last.Result == Undecided {
					undecided++
				}
			}
			t.Logf(row.name+": rolled back by wave: %v; undecided: %d; on average %d requests and %v",
				byWave[1:], undecided, requests / *rollouts, took/time.Duration(*rollouts))
			if share := float64(caught) / float64(*rollouts); share < row.atLeast || share > row.atMost {
				t.Errorf("%d of %d were rolled back", caught, *rollouts)
			}
		})
	}
}

// armOf returns an arm whose hosts have served millions of requests, of which all or none failed.
func armOf(worse, well int) *api.TrafficArm {
	arm := NewArm()
	for i := range worse + well {
		counters := newCounters()
		counters.ByLatency[20] = 1000
		score := NewScore(proto.CloneOf(counters), counters)
		for range 10 {
			counters.ByLatency[20] += 1e6
			if i < worse {
				counters.Failed += 1e6
			}
			score.Add(counters)
		}
		score.AddTo(arm)
	}
	return arm
}

func relayWith(candidate, control *api.TrafficArm) []*api.TrafficSum {
	return []*api.TrafficSum{{Region: "east", Candidate: candidate, Control: control}}
}

func TestWhatDecidesAVerdict(t *testing.T) {
	honest := relayWith(armOf(4, 0), armOf(0, 20))
	for name, c := range map[string]struct {
		relays [][]*api.TrafficSum
		want   Result
	}{
		"one host alone":          {[][]*api.TrafficSum{relayWith(armOf(1, 0), armOf(0, 1000))}, Bad},
		"one host among several":  {[][]*api.TrafficSum{relayWith(armOf(1, 9), armOf(0, 1000))}, Good},
		"a group of two canaries": {[][]*api.TrafficSum{relayWith(armOf(2, 0), armOf(0, 20))}, Bad},
		"the past alone":          {[][]*api.TrafficSum{relayWith(armOf(8, 0), nil)}, Bad},
		"an incident":             {[][]*api.TrafficSum{relayWith(armOf(8, 0), armOf(8, 0))}, Undecided},
		"a relay that lies":       {[][]*api.TrafficSum{honest, relayWith(armOf(0, 1000), armOf(1000, 0))}, Bad},
		"an invented control":     {[][]*api.TrafficSum{relayWith(armOf(2, 0), armOf(5, 0)), relayWith(nil, armOf(0, 1000))}, Bad},
		"nothing":                 {nil, Undecided},
	} {
		if got := Judge(c.relays); got.Result != c.want {
			t.Errorf("%s: got %v, want %s", name, got, c.want)
		}
	}
}
