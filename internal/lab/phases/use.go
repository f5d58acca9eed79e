package phases

import (
	"fmt"
	"io"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// A total adds up what some nodes did. Every field but the bytes is in seconds, summed over the nodes.
type total struct {
	nodeTime, cpu, awaitedCores, awaitedDisk float64
	bytesReceived, bytesSent                 float64
}

func (t total) share(seconds float64) string { return percent(seconds / t.nodeTime) }

// use adds up a role's counters on the chosen computers, from the start of the step until 90% of the hosts had started its last build.
func (st *step) use(rollouts []*rollout, role scenario.Role, chosen func(*history.Use) bool) (t total) {
	last := rollouts[len(rollouts)-1]
	until, ok := st.reached(inOrder(last.started), 0.9)
	if !ok {
		until = last.succeeded
	}
	previous := map[int]history.Event{} // by computer
	for _, e := range st.events {
		if e.Use == nil || e.At > until || !chosen(e.Use) {
			continue
		}
		before := previous[e.Use.Machine]
		previous[e.Use.Machine] = e
		if before.Use == nil {
			continue
		}
		now, then := e.Use.Roles[role], before.Use.Roles[role]
		if now.CPU < then.CPU { // The computer or a node has been restarted.
			continue
		}
		each := func(d time.Duration) float64 { return float64(now.Nodes) * d.Seconds() }
		t.nodeTime += each(e.At - before.At)
		t.awaitedCores += each((e.Use.AwaitedCores - before.Use.AwaitedCores).Duration())
		t.awaitedDisk += each((e.Use.AwaitedDisk - before.Use.AwaitedDisk).Duration())
		t.cpu += (now.CPU - then.CPU).Seconds()
		t.bytesReceived += float64(now.BytesReceived - then.BytesReceived)
		t.bytesSent += float64(now.BytesSent - then.BytesSent)
	}
	return t
}

func (st *step) writeUse(w io.Writer, rollouts []*rollout) {
	rows := [][]string{{
		"The mean node, until 90% of the hosts had started", "Computing, of one core", "Receiving, Mbit/s", "Sending, Mbit/s",
		"Its computer waited for a core", "For a disk",
	}}
	for _, role := range []scenario.Role{scenario.Host, scenario.Store, scenario.Builder, scenario.Relay, scenario.Controller} {
		if t := st.use(rollouts, role, func(*history.Use) bool { return true }); t.nodeTime > 0 {
			rate := func(bytes float64) string { return fmt.Sprintf("%.2f", bytes*8/1e6/t.nodeTime) }
			name := string(role)
			if role == scenario.Relay {
				name = "relay" // Histories have an older word.
			}
			rows = append(rows, []string{
				name, fmt.Sprintf("%.1f%%", 100*t.cpu/t.nodeTime), rate(t.bytesReceived), rate(t.bytesSent),
				t.share(t.awaitedCores), t.share(t.awaitedDisk),
			})
		}
	}
	if len(rows) == 1 {
		fmt.Fprint(w, "What the nodes were doing was not recorded: run with --sample-use.\n\n")
		return
	}
	writeTable(w, rows)
}
