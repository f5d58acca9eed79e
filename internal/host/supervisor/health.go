package supervisor

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// A starting program is checked often at first, then less so: the wait never adds more than 2% to its start-up.
	firstPoll    = 4 * time.Millisecond
	pollFraction = 50

	maxCheckBytes = 64 << 10
)

// awaitReady returns nil once the program may have the traffic.
func (k *supervisor) awaitReady(ctx context.Context, p *program) error {
	limit := fleet.Millis(p.order.GetStartTimeoutMs())
	ctx, cancel := patience(ctx, limit)
	defer cancel()
	interval := fleet.Millis(p.run.GetHealth().GetIntervalMs())

	switch {
	case p.inherits():
		if !p.notifier.awaitReady(ctx, p.template) {
			return fmt.Errorf("did not say READY=1 within %v", limit)
		}
	case p.port == nil && len(p.run.GetHealth().GetCommand()) == 0:
		// There is nothing to check but that it lives, and every program does so for a moment.
		wait.Sleep(ctx, min(interval, limit/2))
	}

	why := errors.New("its check did not finish")
	for began := time.Now(); ctx.Err() == nil; wait.Sleep(ctx, min(max(time.Since(began)/pollFraction, firstPoll), interval)) {
		err := k.check(ctx, p)
		if err == nil && p.port != nil && !p.port.heldBy(p.process.container) {
			err = errors.New("its port is not held by its own processes")
			if p.port.heldByOther(p.process.container) {
				return err
			}
		}
		if ctx.Err() != nil {
			break
		}
		if why = err; err == nil {
			k.update(func() {
				if !p.draining() {
					p.passedAt = k.now()
					p.status.Phase, p.status.Healthy, p.status.ReadyNs = api.Program_PHASE_READY, true, int64(p.passedAt)
				}
			})
			return nil
		}
	}
	return fmt.Errorf("was not ready within %v: %w", limit, why)
}

// monitor checks a ready program until the context ends.
func (k *supervisor) monitor(ctx context.Context, p *program) {
	for wait.Sleep(ctx, fleet.Millis(p.run.GetHealth().GetIntervalMs())) {
		err := k.check(ctx, p)
		k.mu.Lock()
		fell := ctx.Err() == nil && k.record(p, err)
		k.mu.Unlock()
		if fell {
			k.note(p, "is unhealthy: %v", err)
		}
	}
}

// record takes in the result of a check, and reports whether it made the program unhealthy.
func (k *supervisor) record(p *program, err error) (fell bool) {
	now := k.now()
	if err == nil {
		if !p.status.Healthy || p.unwatched(now) {
			p.healthySince, p.status.Healthy = now, true
			k.announce()
		}
		p.failures, p.passedAt = 0, now
		return false
	}
	p.failures++
	if !p.status.Healthy || p.failures < p.run.GetHealth().GetFailures() {
		return false
	}
	p.status.Healthy = false
	k.blame(p, api.Program_FAULT_UNHEALTHY, fmt.Sprintf("failed %d checks in a row: %v", p.failures, err))
	k.announce()
	return true
}

// unwatched reports whether the last passed check is so old that the host must have been frozen. That is no fault of
// the program's, but it is not health either.
func (p *program) unwatched(now time.Duration) bool {
	return now-p.passedAt > fleet.Millis(p.run.GetHealth().GetIntervalMs())+fleet.ReportLife
}

// check runs the program's health check once.
func (k *supervisor) check(ctx context.Context, p *program) error {
	health := p.run.GetHealth()
	ctx, cancel := patience(ctx, fleet.Millis(health.GetTimeoutMs()))
	defer cancel()

	var err error
	switch {
	case p.port != nil:
		err = p.checkSocket(ctx, health.GetHttpPath())
	case p.inherits() && health.GetHttpPath() != "" && k.alone(p):
		// While two programs share the socket either may answer, and one's failure must not be laid on the other.
		if err = p.checkSocket(ctx, health.GetHttpPath()); !k.alone(p) {
			err = nil
		}
	}
	if err == nil && len(health.GetCommand()) > 0 {
		err = k.checkCommand(ctx, p.template.command(health.GetCommand()))
	}
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// alone reports whether nothing but the program accepts from its socket.
func (k *supervisor) alone(p *program) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return !slices.ContainsFunc(k.programs, func(q *program) bool {
		return q != p && q.front == p.front && q.status.Phase != api.Program_PHASE_ENDED
	})
}

// checkSocket connects and, if there is a path, asks for it.
func (p *program) checkSocket(ctx context.Context, path string) error {
	conn, err := p.dial(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	if path == "" {
		return nil
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	request, err := http.NewRequest(http.MethodGet, "http://"+p.address+path, nil)
	if err != nil {
		return err
	}
	request.Close = true
	request.Header.Set("User-Agent", "fleetwave-health")
	if err := request.Write(conn); err != nil {
		return fmt.Errorf("GET %s: %w", path, err)
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxCheckBytes)), request)
	if err != nil {
		return fmt.Errorf("GET %s: %w", path, err)
	}
	// Some servers log an error if the client hangs up before the end.
	_, _ = io.Copy(io.Discard, response.Body)
	if response.StatusCode < 200 || response.StatusCode >= 400 {
		return fmt.Errorf("GET %s answered %d", path, response.StatusCode)
	}
	return nil
}

func (k *supervisor) checkCommand(ctx context.Context, s spec) error {
	command, err := startProcess(k.containers, s, nil, io.Discard)
	if err != nil {
		return fmt.Errorf("the health command %w", err)
	}
	defer command.killWithin(ctx)
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-command.exited.Done():
	}
	if command.err != nil {
		return fmt.Errorf("the health command %w", command.obituary())
	}
	return nil
}

// A notifier is the socket of sd_notify(3). It has an abstract name, so that any user can reach it.
type notifier struct {
	name string
	conn *net.UnixConn
}

func newNotifier() (*notifier, error) {
	name := "@fleetwave/notify/" + rand.Text()
	conn, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: name})
	if err != nil {
		return nil, fmt.Errorf("was not started: %w", err)
	}
	nameSenders := func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PASSCRED, 1) }
	if err := withFD(conn, nameSenders); err != nil {
		conn.Close()
		return nil, fmt.Errorf("was not started: %w", err)
	}
	return &notifier{name: name, conn: conn}, nil
}

// awaitReady reports whether the program's user said READY=1 before the context ended. Messages are read until the
// socket is closed, since a program that goes on sending them would block otherwise.
func (n *notifier) awaitReady(ctx context.Context, s spec) bool {
	uid := uint32(os.Geteuid())
	if s.User != nil {
		uid = s.User.Uid
	}
	ready, markReady := context.WithCancel(ctx)
	go func() {
		defer markReady()
		message, control := make([]byte, 4096), make([]byte, unix.CmsgSpace(unix.SizeofUcred))
		for {
			size, controlSize, _, _, err := n.conn.ReadMsgUnix(message, control)
			if err != nil {
				return
			}
			if sentBy(control[:controlSize], uid) && slices.Contains(strings.Split(string(message[:size]), "\n"), "READY=1") {
				markReady()
			}
		}
	}()
	<-ready.Done()
	return ctx.Err() == nil
}

func sentBy(control []byte, uid uint32) bool {
	messages, err := unix.ParseSocketControlMessage(control)
	if err != nil || len(messages) == 0 {
		return false
	}
	sender, err := unix.ParseUnixCredentials(&messages[0])
	// A program started as root may have become another user by now.
	return err == nil && (sender.Uid == uid || uid == 0)
}
