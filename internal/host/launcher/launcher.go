// Package launcher is the way back from a bad upgrade of the agent. It is the part of the installed binary that runs a rolled-out
// agent as its child, and starts the one before if that exits, stops making progress or gets no permit. It is not upgraded by a
// rollout, so it decides as little as it can: it writes nothing, and asks the fleet only one question, before it starts an agent without a permit.
//
// While the installed agent is the one to run there is no launcher. That agent becomes one by executing itself again.
package launcher

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Time is counted in ticks and not read from a clock, so that a freeze of the whole host counts as one tick.
	tick = time.Second
	// An agent's control loop turns every few seconds. It may need longer to open its cache, before the first turn.
	silentTicks, startTicks = 15, 300
	// abortTicks is how long an agent that is given up has to write the stacks of its goroutines.
	abortTicks = 2
	// A confirmed agent that has run for steadyTicks is started again after a failure. Any other gives way to the one before it.
	steadyTicks = 60

	selfPath = "/proc/self/exe"
	// launchEnv carries a Launch to a child, which writes its messages to pipeFD. handoverEnv carries a Handover through exec.
	launchEnv, handoverEnv = "FLEETWAVE_LAUNCH", "FLEETWAVE_HANDOVER"
	pipeFD                 = 3
)

// Config is what a launcher needs.
type Config struct {
	Folder Folder
	// Version is that of this binary.
	Version string
	// Env is added to the environment of each agent.
	Env []string
	// Progress returns the function that feeds the watchdog of whatever started this process. Its first call says that an agent is ready.
	Progress func() func()
	// Withdrawn, if set, returns the SHA-256 of each of these agents that the fleet has withdrawn. It may block for some seconds.
	Withdrawn func([]Agent) []string
	Log       *slog.Logger
}

// Enter is the first thing that `fleetwave agent` does. If this process is to be the agent, it returns a Client at once. Otherwise it
// runs other agents until it is told to stop, and returns none.
func Enter(ctx context.Context, c Config) (*Client, error) {
	client := &Client{Launch: Launch{Installed: c.Version}}
	if takeEnv(launchEnv, &client.Launch) {
		syscall.CloseOnExec(pipeFD)
		client.pipe = os.NewFile(pipeFD, "launcher")
		return client, nil
	}
	l := &launcher{Config: c}
	var first Handover
	if l.ready = takeEnv(handoverEnv, &first); !l.ready {
		l.avoidWithdrawn()
		if first.To = l.fallback(); first.To.SHA256 == "" {
			client.Agent = first.To
			return client, nil
		}
	}
	return nil, l.run(ctx, first)
}

func takeEnv(name string, into any) bool {
	defer os.Unsetenv(name)
	return json.Unmarshal([]byte(os.Getenv(name)), into) == nil
}

func envOf(name string, value any) string {
	data, _ := json.Marshal(value) // These types have nothing that cannot be encoded.
	return name + "=" + string(data)
}

type launcher struct {
	Config
	signals  chan os.Signal
	progress func()
	// ready says that an agent has made progress in this process. From then on the launcher feeds the watchdog at every tick, since it
	// watches the agent itself, and gives a new one longer to start than that would.
	ready bool
	// failures are those since an agent last ran well, and avoid has the binaries that failed soon after their start.
	failures []Failure
	avoid    []string
}

// fallback returns the first confirmed agent that has not just failed, or else the installed one.
func (l *launcher) fallback() Agent {
	for _, a := range l.Folder.Read().Confirmed {
		a = a.Given(l.Version)
		if a.SHA256 == "" || !slices.Contains(l.avoid, a.SHA256) {
			return a
		}
	}
	return Agent{Version: l.Version}
}

// avoidWithdrawn asks the fleet, since the record is only as new as the last goal that an agent here has heard.
func (l *launcher) avoidWithdrawn() {
	if l.Withdrawn != nil && l.fallback().SHA256 != "" {
		l.avoid = append(l.avoid, l.Withdrawn(l.Folder.Read().Confirmed)...)
	}
}

func (l *launcher) run(ctx context.Context, next Handover) error {
	runtime.GOMAXPROCS(1)
	runtime.LockOSThread() // A child is killed when the thread that started it ends.
	l.signals, l.progress = make(chan os.Signal, 1), l.Progress()
	signal.Notify(l.signals, syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGABRT)
	for ctx.Err() == nil {
		c := &child{Handover: next}
		if err := l.start(c); err != nil {
			c.failure = Failure{Why: "was not started: " + err.Error(), NotStarted: true}
		} else {
			l.Log.Info("started an agent", "version", next.To.Version, "on_trial", next.ProveWithin != 0)
			l.watch(c)
		}
		switch {
		case c.stopping:
			return nil
		case c.next != nil:
			next, l.failures, l.avoid = *c.next, nil, nil
			continue
		case next.To.SHA256 == "" && next.ProveWithin == 0 && (next.PermitEnds == 0 || !c.failure.NotStarted):
			// There is nothing to go back to. Whatever started this process decides whether to start it again.
			return fmt.Errorf("the installed agent %s", c.failure.Why)
		}

		l.Log.Warn("the agent "+c.failure.Why, "version", next.To.Version)
		c.failure.Agent = next.To
		if c.ticks >= steadyTicks {
			l.failures, l.avoid = nil, nil
		} else if !c.failure.NotStarted || next.PermitEnds == 0 {
			l.avoid = append(l.avoid, next.To.SHA256)
		}
		if l.ready {
			l.progress()
		}
		l.avoidWithdrawn()
		next, l.failures = Handover{To: l.fallback()}, append(l.failures, c.failure)
	}
	return nil
}

// A child is one run of an agent.
type child struct {
	Handover
	pid      int
	messages chan message

	ticks    int  // how long it has run
	stopping bool // it has been passed a signal that ends the launcher too
	// Once it has ended, it has either asked for the next agent or failed.
	next    *Handover
	failure Failure
}

// start runs an agent, if its bytes are sound and its permit has not ended.
func (l *launcher) start(c *child) error {
	path := selfPath
	if sum := c.To.SHA256; sum != "" {
		if err := l.Folder.check(sum); err != nil {
			return err
		}
		path = l.Folder.binary(sum)
	}
	in, out, err := os.Pipe()
	if err != nil {
		return err
	}
	defer out.Close()
	env := slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "NOTIFY_SOCKET=") })
	launch := Launch{Agent: c.To, OnTrial: c.ProveWithin != 0, Installed: l.Version, Failures: l.failures, PassesStuck: true}
	attr := &syscall.ProcAttr{
		Env: slices.Concat(env, l.Env, []string{envOf(launchEnv, launch)}), Files: []uintptr{0, 1, 2, pipeFD: out.Fd()},
		Sys: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
	}

	if c.PermitEnds == 0 {
		c.pid, err = syscall.ForkExec(path, os.Args, attr)
	} else {
		c.pid, err = startWithinPermit(start{Path: path, PermitEnds: c.PermitEnds}, *attr)
	}
	if err != nil {
		c.end()
		in.Close()
		return err
	}
	c.messages = make(chan message)
	go func() {
		defer close(c.messages)
		defer in.Close()
		for decoder := json.NewDecoder(in); ; {
			var m message
			if decoder.Decode(&m) != nil {
				return
			}
			c.messages <- m
		}
	}()
	return nil
}

// watch returns when the agent has ended, and ends it if it does not make progress or prove itself in time.
func (l *launcher) watch(c *child) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	silentAt, unprovedAt, abortedAt := startTicks, int(c.ProveWithin/tick), 0
	abort := func(f Failure) {
		if c.isPaused() {
			f.Why, f.Paused = f.Why+", since a signal had paused it", true
		}
		c.failure, abortedAt = f, c.ticks
		_ = syscall.Kill(c.pid, syscall.SIGABRT)
	}
	for {
		select {
		case m, open := <-c.messages:
			if !open {
				status := c.end()
				c.failure.Why = cmp.Or(c.failure.Why, status)
				return
			}
			l.ready = true
			l.progress()
			silentAt, c.next = c.ticks+silentTicks, cmp.Or(c.next, m.Handover)
			if m.Proved {
				unprovedAt = 0
			}
		case s := <-l.signals:
			c.stopping = true
			_ = syscall.Kill(c.pid, s.(syscall.Signal))
		case <-ticker.C:
			reapSupervisors(c.pid)
			if l.ready {
				l.progress()
			}
			switch c.ticks++; {
			case abortedAt != 0 && c.ticks >= abortedAt+abortTicks:
				_ = syscall.Kill(c.pid, syscall.SIGKILL)
			case abortedAt != 0:
			case c.ticks == silentAt:
				abort(Failure{Why: "stopped making progress"})
			case c.ticks == unprovedAt:
				abort(Failure{Why: fmt.Sprintf("did not reach a relay and get a permit within %v", c.ProveWithin), Unproved: true})
			}
		}
	}
}

func (c *child) isPaused() bool {
	var stop unix.Siginfo
	return unix.Waitid(unix.P_PID, c.pid, &stop, unix.WSTOPPED|unix.WNOHANG|unix.WNOWAIT, nil) == nil && stop.Signo != 0
}

// end kills the agent, unless it has exited, and says how it ended.
func (c *child) end() string {
	if c.pid == 0 {
		return ""
	}
	_ = syscall.Kill(c.pid, syscall.SIGKILL)
	if c.next != nil && c.next.Stuck {
		return "" // It is collected with the supervisors, once the disk is back.
	}
	var status syscall.WaitStatus
	for _, err := syscall.Wait4(c.pid, &status, 0, nil); err == syscall.EINTR; {
		_, err = syscall.Wait4(c.pid, &status, 0, nil)
	}
	if status.Signaled() {
		return endedBySignal + status.Signal().String()
	}
	return fmt.Sprintf("exited with status %d", status.ExitStatus())
}

// reapSupervisors collects the children that this process started while it was an agent, once they have exited.
func reapSupervisors(agent int) {
	children, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/children", os.Getpid()))
	for child := range strings.FieldsSeq(string(children)) {
		if pid, err := strconv.Atoi(child); err == nil && pid != agent {
			_, _ = syscall.Wait4(pid, nil, syscall.WNOHANG, nil)
		}
	}
}
