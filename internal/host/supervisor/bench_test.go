package supervisor

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

var fronts = []api.Run_Front{api.Run_FRONT_TCP, api.Run_FRONT_HTTP, api.Run_FRONT_KERNEL, api.Run_FRONT_INHERIT}

// BenchmarkStart is the time from the order to start until the supervisor knows that the program is ready.
func BenchmarkStart(b *testing.B) {
	for _, front := range fronts {
		b.Run(front.String(), func(b *testing.B) {
			r := newRig(b, front)
			r.run.Health.IntervalMs = 500
			var total time.Duration
			for b.Loop() {
				p := r.serve(supervisortest.Command("v"))
				total += time.Duration(p.ReadyNs - p.StartedNs)
			}
			b.ReportMetric(float64(total)/float64(b.N), "ns/op")
		})
	}
}

// BenchmarkRequest is one kept-alive client's round trip. With FRONT_INHERIT the supervisor has no part in it.
func BenchmarkRequest(b *testing.B) {
	for _, front := range fronts {
		b.Run(front.String(), func(b *testing.B) {
			r := newRig(b, front)
			r.serve(supervisortest.Command("v"))
			conn := mustDial(r)
			in := bufio.NewReader(conn)
			for b.Loop() {
				fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: service\r\n\r\n")
				response, err := http.ReadResponse(in, nil)
				if err != nil {
					b.Fatal(err)
				}
				_, _ = io.Copy(io.Discard, response.Body)
			}
		})
	}
}

// BenchmarkQuietSupervisor is the CPU that a supervisor uses with two checks and ten new clients a second. Use -benchtime 10s.
func BenchmarkQuietSupervisor(b *testing.B) {
	r := newRig(b, api.Run_FRONT_HTTP)
	r.run.Health.IntervalMs = 500
	r.serve(supervisortest.Command("v"))
	pid := r.supervisorPID()
	used := func() (total time.Duration) {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
		for _, path := range threads {
			text, _ := os.ReadFile(path)
			total += time.Duration(number(b, strings.Fields(string(text))[0]))
		}
		return total
	}
	before := used()
	for b.Loop() {
		r.expect("/", "v")
		time.Sleep(100 * time.Millisecond)
	}
	b.ReportMetric(100*float64(used()-before)/float64(b.Elapsed()), "%core")
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	b.ReportMetric(float64(len(threads)), "threads")
}

// BenchmarkConnection is a new client with one request, for which the tcp front makes a new connection to the program.
func BenchmarkConnection(b *testing.B) {
	r := newRig(b, api.Run_FRONT_TCP)
	r.run.Health.IntervalMs = 500
	r.serve(supervisortest.Command("v"))
	for b.Loop() {
		r.expect("/", "v")
	}
}
