package multihost

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/check"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/network"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// measure adds to the driver's result what only the shares saw.
func (m *merger) measure(events []history.Event) {
	r, record := m.result, result.NewRecord(events)
	began := map[int]time.Duration{} // by step
	phases := map[history.Phase]time.Duration{}
	for _, e := range events {
		if phases[e.Phase] = e.At; e.Step != nil && !e.Step.Ended {
			began[e.Step.Number] = e.At
		}
	}
	for i, step := range r.Steps {
		from, next := began[i+1], cmp.Or(began[i+2], result.Forever)
		if step.Transfer != nil {
			m.measureTransfer(step, from, next)
		}
		if step.Commits != nil {
			record.MeasureHosts(step.Commits, step.Service, from, from+scenario.Seconds(*step.Seconds).Duration())
		}
		if step.Ending != nil {
			for j := range step.Undone {
				step.Undone[j].Shift(headroom)
			}
			if most := record.Measure(step.Ending); step.Commits != nil {
				step.MostExposed = most
			}
		}
	}
	var busy []float64
	var uncertainty time.Duration
	for _, sessions := range m.sessions {
		for _, l := range sessions {
			r.ProbeRequests += l.last().ProbeRequests
			r.AgentPeakRSSMB = max(r.AgentPeakRSSMB, *result.Of(float64(l.last().Usage.PeakRSSBytes) / 1e6))
			uncertainty = max(uncertainty, l.uncertainty())
		}
		busy = append(busy, meanBusy(sessions, phases[history.ClockStarted], phases[history.Healed]))
	}
	slices.Sort(busy)
	r.CPUBusyPercent = result.Of(busy[len(busy)-1])
	r.Notes = append(r.Notes,
		fmt.Sprintf("%d separate machines, whose clocks are placed to within %v. The links between regions were "+
			"the operator's. cpu_busy_percent is the busiest machine's, and the median is %.0f",
			len(busy), uncertainty.Round(time.Millisecond), busy[len(busy)/2]))
	check.Judge(events, r)
}

func meanBusy(sessions []*session, from, until time.Duration) float64 {
	var sum, count float64
	for _, l := range sessions {
		for _, s := range l.samples {
			if from < s.At && s.At <= until {
				sum, count = sum+s.BusyPercent, count+1
			}
		}
	}
	return sum / max(count, 1)
}

// measureTransfer counts bytes until the last host held the build, and CPU time until the later of that and the ending.
// Neither goes beyond the start of the next step unless it has a time of its own. Both are accurate to one sample at each
// end.
func (m *merger) measureTransfer(step *result.Step, from, next time.Duration) {
	after := func(seconds result.Number) time.Duration {
		if seconds == nil {
			return next
		}
		return from + scenario.Seconds(*seconds).Duration()
	}
	s, staged := m.begin.Begin.Scenario, after(step.AllStaged)
	if step.Kind == "rollback" {
		staged = after(step.Seconds)
	}
	moved, cpu := network.Traffic{}.Since(network.Traffic{}), time.Duration(0)
	for _, l := range slices.Concat(m.sessions...) {
		first, last := l.around(from, staged)
		add(moved, last.Traffic.Since(first.Traffic))
		first, last = l.around(from, max(staged, after(step.Seconds)))
		cpu += last.Usage.CPU - first.Usage.CPU
	}
	step.SetTraffic(moved, &s.Fleet, s.HostsOf(step.Service))
	step.SetCPU(cpu, len(step.Finished))
}

// around returns the samples on either side of a range. Before the first, every counter was zero.
func (l *session) around(from, until time.Duration) (first, last sample) {
	for _, last = range l.samples {
		if last.At <= from {
			first = last
		} else if last.At >= until {
			break
		}
	}
	if until < l.began() {
		return sample{}, sample{}
	}
	return first, last
}

func add(sum, more network.Traffic) {
	for _, pair := range [][2]map[string]int64{
		{sum.Into, more.Into}, {sum.IntoRack, more.IntoRack}, {sum.IntoRegion, more.IntoRegion},
		{sum.OutOfStore, more.OutOfStore},
	} {
		for key, bytes := range pair[1] {
			pair[0][key] += bytes
		}
	}
}
