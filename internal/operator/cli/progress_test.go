package cli

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestPipedProgressPrintsChangesAndNotEveryStatus(t *testing.T) {
	var out strings.Builder
	now := time.Now()
	p := &progress{out: &out, now: func() time.Time { return now }, began: now}
	r := &api.Rollout{Id: "r1", Service: "web", HostCount: 10, Release: &api.Release{Build: "b1", SizeBytes: 100e6},
		Policy: &api.Policy{WavesPercent: []float64{10, 100}}}
	p.begin(r)
	s := &api.ServiceStatus{Rollout: r, Build: "b1", Counts: &api.Counts{Hosts: 10, Present: 10}, Flow: &api.Flow{}}
	after := func(d, age time.Duration, change func()) {
		now = now.Add(d)
		change()
		p.update(&api.StatusResponse{Services: []*api.ServiceStatus{s}, AgeMs: age.Milliseconds()})
	}
	after(0, 0, func() {})
	after(time.Second, 0, func() { s.Flow.DoneBytes = 1000 })
	after(8*time.Second, 0, func() { s.Flow.DoneBytes = 2000 })
	after(time.Second, 0, func() { s.Flow.DoneBytes = 3000 })
	after(8*time.Second, 0, func() { s.Flow.DoneBytes = 200e6 })
	after(2*time.Second, 0, func() { s.Flow.DoneBytes = 600e6 })
	after(time.Second, 0, func() {
		s.Flow.DoneBytes, s.Counts.Holding, r.Waves = 1000e6, 10, []*api.Wave{{Size: 1}}
		s.WaitingFor = "host\x1b[2J"
	})
	after(2*time.Second, 0, func() {})
	after(8*time.Second, 0, func() {})
	after(10*time.Second, 0, func() {})
	after(time.Second, 5*time.Second, func() {})
	after(time.Second, 0, func() { s.Rollout = &api.Rollout{Id: "another"} })

	const want = `Rollout r1 of web: build b1, 100 MB, to 10 hosts.
   0.0s  prefetching: 0/10 hosts have the build, 0 healthy
  10.0s  prefetching: 0/10 hosts have the build, 0 healthy; 1 kB/s
  20.0s  prefetching: 0/10 hosts have the build, 0 healthy; 200 MB/s, about 2s left
  21.0s  wave 1/2: 10/10 hosts have the build, 0 healthy
  31.0s  wave 1/2: 10/10 hosts have the build, 0 healthy; waiting for host?[2J
  42.0s  wave 1/2: 10/10 hosts have the build, 0 healthy; STALE: no update from the leader for 5s
`
	if out.String() != want {
		t.Errorf("got\n%s\nwant\n%s", &out, want)
	}
}

func TestAnUpgradeDoesNotSayHowMuchHostsReceived(t *testing.T) {
	for service, want := range map[string]bool{"web": true, fleet.AgentService: false} {
		p := &progress{status: &api.ServiceStatus{Service: service, Flow: &api.Flow{DoneBytes: 171e6, RackBytes: 84e3}}}
		if got := p.moved(); strings.Contains(got, "hosts received") != want {
			t.Errorf("the rollout of %s ends with %q", service, got)
		}
	}
}

func TestANarrowTerminalLosesNoWordOfTheReason(t *testing.T) {
	const want = "waiting for|wave 1|(44m0s at|most)"
	if got := strings.Join(wrap("waiting for wave 1\n(44m0s at most)", 11), "|"); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestSizesAndBarsStayInBounds(t *testing.T) {
	for got, want := range map[string]string{
		size(0): "0 B", size(999): "999 B", size(999_600): "1 MB", size(10e9): "10 GB",
		describeShare(&api.Flow{DoneBytes: 1e10, WanBytes: 1860}): "Under 0.01% of the build had to move: hosts received 1.86 kB in all.",
		progressBar(0.25, 0.5): "█████▒▒▒▒▒··········", progressBar(7, -1): "████████████████████",
	} {
		if got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

// Progress comes from a relay, which is not trusted. No status may crash `ship`, or send control characters to the terminal.
func FuzzProgress(f *testing.F) {
	mine := &api.Rollout{Id: "r1", Release: &api.Release{Build: "b1", SizeBytes: 1}}
	for _, r := range []*api.Rollout{
		{Id: "r1", Waves: []*api.Wave{{}, {}}, PausedBy: "\x1b[2J"},
		{Id: "r1", Policy: &api.Policy{WavesPercent: []float64{-1, 1e300}}, Waves: []*api.Wave{{}}},
	} {
		status := &api.ServiceStatus{
			Build: "b1", Rollout: r, Flow: &api.Flow{DoneBytes: 1 << 62, WanBytes: -1 << 63},
			Regions: []*api.RegionStatus{{}},
		}
		seed, _ := proto.Marshal(&api.StatusResponse{Services: []*api.ServiceStatus{status, status}, AgeMs: 1 << 62})
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		response, out := new(api.StatusResponse), new(strings.Builder)
		if proto.Unmarshal(data, response) != nil {
			return
		}
		p := &progress{out: out, now: time.Now, rollout: mine}
		if p.update(response); strings.Contains(out.String(), "\x1b") {
			t.Errorf("printed %q", out)
		}
		if p.moved(); p.status != nil {
			p.draw()
		}
	})
}
