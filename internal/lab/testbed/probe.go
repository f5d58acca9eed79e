package testbed

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// probePeriod leaves room for late timers within ten requests a second.
	probePeriod = 90 * time.Millisecond
	// probeTimeout is long, so that a slow answer on an overloaded computer is not counted as a failed request.
	probeTimeout = 10 * time.Second
	// checkTimeout is for reading a whole payload.
	checkTimeout   = 10 * time.Minute
	processLogPoll = 100 * time.Millisecond
)

// ProbeRequests counts the probes sent so far. A host's probes count from its first answer.
func (b *Bed) ProbeRequests() int64 { return b.probeRequests.Load() }

func (b *Bed) startProbes(host *Node) {
	for _, s := range b.services {
		if s.Includes(host.Node) && !b.driving() {
			b.workers.Go(func() { s.probe(b.life, host, &b.probeRequests) })
		}
	}
}

// probe sends requests to the service on one host until the context ends. Each request opens a new connection, so that it
// fails if the port is closed even briefly.
func (s *Service) probe(ctx context.Context, host *Node, requests *atomic.Int64) {
	period := max(probePeriod, s.bed.Scenario.Fleet.ProbeEvery.Duration())
	// Start at a random moment, so that the hosts' probes are not synchronised.
	wait.Sleep(ctx, rand.N(period))
	var last *history.Probe
	if s.bed.sharing() && s.bed.Multihost.Resumed {
		// The host answered before the machine stopped, so failures count from the start.
		last = new(history.Probe)
	}
	for ticks := time.Tick(period); ; {
		p := s.ask(ctx, host, "/")
		if ctx.Err() != nil {
			return
		}
		if last != nil || p.Program != "" {
			requests.Add(1)
			if last != nil {
				p.PreviousSent = last.Sent
			}
			if last == nil || p.Error != "" || last.Error != "" || p.PID != last.PID || p.Program != last.Program {
				s.bed.Recorder.Record(history.Event{Probe: p})
				s.mu.Lock()
				s.probes[host.Name] = p
				s.mu.Unlock()
			}
			last = p
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

var readers = sync.Pool{New: func() any { return bufio.NewReader(nil) }}

// ask makes one request, from the host to its own loopback.
func (s *Service) ask(ctx context.Context, host *Node, path string) *history.Probe {
	p := &history.Probe{Sent: clock.Boot(), Host: host.Name, Service: s.Name}
	timeout := probeTimeout
	if path == program.CheckPath {
		timeout = checkTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, err := host.Dial(ctx, netip.AddrPortFrom(host.Loopback, s.port))
	if err != nil {
		p.Error = err.Error()
		return p
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.SetDeadline(time.Now()) })()

	r := readers.Get().(*bufio.Reader)
	defer readers.Put(r)
	r.Reset(conn)
	var response *http.Response
	if _, err = io.WriteString(conn, "GET "+path+" HTTP/1.1\r\nHost: lab\r\nConnection: close\r\n\r\n"); err == nil {
		response, err = http.ReadResponse(r, nil)
	}
	if err == nil {
		p.Program, p.Build = response.Header.Get(program.ProgramHeader), response.Header.Get(program.BuildHeader)
		p.PID, _ = strconv.Atoi(response.Header.Get(program.PIDHeader))
		_, err = io.Copy(io.Discard, response.Body)
	}
	if err != nil {
		p.Error = err.Error()
	} else if response.StatusCode != http.StatusOK {
		p.Error = response.Status
	}
	return p
}

// Serving lists the hosts whose latest probe was answered by one of these builds.
func (s *Service) Serving(builds ...string) (hosts []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for host, p := range s.probes {
		if p.Build != "" && slices.Contains(builds, p.Build) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func (b *Bed) processLog() string { return b.Scratch("processes.jsonl") }

// procLink is a symlink to /proc, by which the lab's /proc is mounted in containers beside their own.
func (b *Bed) procLink() string { return b.Scratch("proc") }

// followProcessLog copies the events that programs log into the history, and tracks their processes.
func (b *Bed) followProcessLog() error {
	file, err := os.Create(b.processLog())
	if err == nil {
		_ = os.Symlink("/proc", b.procLink())
		err = file.Chmod(0o666) // Programs in containers run as other users.
	}
	if err != nil {
		return err
	}
	b.workers.Go(func() {
		defer file.Close()
		var unread bytes.Buffer
		processTracker := &processTracker{followed: map[[2]string][]followed{}}
		for more := true; more; {
			more = wait.Sleep(b.life, processLogPoll)
			unread.ReadFrom(file)
			for line := range bytes.Lines(unread.Next(bytes.LastIndexByte(unread.Bytes(), '\n') + 1)) {
				var e history.Event
				if err := json.Unmarshal(line, &e); err != nil {
					b.Log.Error("a program's log is damaged", "line", string(line))
					continue
				}
				b.Recorder.Record(e)
				if e.Process == nil {
					continue
				}
				processTracker.observe(e.Process)
				if s := b.Service(e.Process.Service); s != nil {
					s.observeProcess(e.Process, e.At)
				}
			}
			processTracker.poll(b.Recorder.Record)
		}
	})
	return nil
}

func (s *Service) observeProcess(p *history.Process, at time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch p.What {
	case history.Terminated:
		s.signalled[p.Host] = at
	case history.Ready:
		s.ranAs[p.Build] = p.Program
	}
}
