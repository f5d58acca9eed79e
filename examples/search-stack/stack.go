package main

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/dev"
)

//go:embed repository/*.py repository/services.yaml haproxy.cfg *.patch
var files embed.FS

// A stack is a fleet, a repository and a balancer, in a temporary folder. Its first failure ends its context, and its methods then do nothing.
type stack struct {
	ctx  context.Context
	fail context.CancelCauseFunc
	out  io.Writer

	dir   string
	fleet *dev.Fleet
	// net is the first three bytes of the fleet's addresses.
	net        string
	env        []string
	background sync.WaitGroup
}

func newStack(ctx context.Context, fleetwave string, out io.Writer) (*stack, error) {
	me, err := user.Current()
	if err != nil {
		return nil, err
	}
	s := &stack{out: out}
	if s.dir, err = os.MkdirTemp("", "search-stack"); err != nil {
		return nil, err
	}
	if err := s.startFleet(ctx, fleetwave); err != nil {
		return nil, errors.Join(err, os.RemoveAll(s.dir))
	}
	address := s.fleet.Nodes[0].Address
	s.net = address[:strings.LastIndexByte(address, '.')]
	s.env = append(os.Environ(), "PATH="+s.dir+":"+os.Getenv("PATH")+":/usr/sbin", "FLEETWAVE_IDENTITY="+s.fleet.Admin(),
		"NET="+s.net, "GIT_CONFIG_GLOBAL=/dev/null", "GIT_AUTHOR_NAME=Demo", "GIT_COMMITTER_NAME=Demo", "EMAIL=demo@example.com")
	s.ctx, s.fail = context.WithCancelCause(ctx)
	s.fillIn("repository/services.yaml", "${USER}", me.Username, "${WORK}", s.dir, "${NET}", s.net)
	for _, program := range []string{"git", "python3", "haproxy"} {
		if s.command("command -v "+program).Run() != nil {
			s.failf("this example needs %s, which is not installed", program)
		}
	}
	return s, nil
}

// startFleet copies the binary too, because programs that run as other users must be able to reach it.
func (s *stack) startFleet(ctx context.Context, fleetwave string) (err error) {
	program := filepath.Join(s.dir, "fleetwave")
	if output, err := exec.CommandContext(ctx, "install", fleetwave, program).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	if err := errors.Join(os.Chmod(s.dir, 0o755), os.CopyFS(s.dir, files)); err != nil {
		return err
	}
	s.fleet, err = dev.Start(ctx, dev.Config{Dir: filepath.Join(s.dir, "fleet"), Program: program, HostsPerRegion: 3, Log: slog.New(slog.DiscardHandler)})
	return err
}

func (s *stack) fillIn(name string, namesAndValues ...string) {
	text, err := files.ReadFile(name)
	filled := strings.NewReplacer(namesAndValues...).Replace(string(text))
	if err := errors.Join(err, os.WriteFile(filepath.Join(s.dir, name), []byte(filled), 0o644)); err != nil {
		s.fail(err)
	}
}

// close keeps the folder after a failure.
func (s *stack) close() error {
	failed := s.ctx.Err() != nil && !errors.Is(context.Cause(s.ctx), context.Canceled)
	s.fail(nil)
	s.background.Wait()
	err := s.fleet.Stop()
	if failed {
		return errors.Join(err, fmt.Errorf("the logs are kept under %s", s.dir))
	}
	return errors.Join(err, os.RemoveAll(s.dir))
}

func (s *stack) failf(format string, args ...any) { s.fail(fmt.Errorf(format, args...)) }

func (s *stack) sayf(format string, args ...any) {
	if s.ctx.Err() == nil {
		fmt.Fprintf(s.out, format+"\n", args...)
	}
}

func (s *stack) step(title string) { s.sayf("\n=== %s", title) }

func (s *stack) command(line string) *exec.Cmd {
	cmd := exec.CommandContext(s.ctx, "sh", "-c", line)
	cmd.Dir, cmd.Env = filepath.Join(s.dir, "repository"), s.env
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	return cmd
}

// run types a line into a shell in the repository.
func (s *stack) run(line string) {
	s.sayf("\n$ %s", line)
	cmd := s.command(line)
	cmd.Stdout, cmd.Stderr = s.out, s.out
	if err := cmd.Run(); err != nil {
		s.failf("%s: %w", line, err)
	}
}

func (s *stack) await(what string, done func() bool) {
	for began := time.Now(); s.ctx.Err() == nil && !done(); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 3*time.Minute {
			s.failf("gave up waiting for %s", what)
		}
	}
}

func (s *stack) startBalancer() {
	s.sayf("\n$ haproxy -db -f ../haproxy.cfg &")
	s.background.Go(func() {
		err := s.command("exec haproxy -db -f ../haproxy.cfg >../haproxy.log 2>&1").Run()
		s.failf("haproxy has stopped: %v", err)
	})
}

// killLeader leaves the fleet with two controllers for the rest of the story.
func (s *stack) killLeader() {
	s.await("a leader", func() bool {
		for _, controller := range s.fleet.Of(api.Role_ROLE_CONTROLLER) {
			if metrics, _ := s.get(s.fleet.MetricsAddress(controller) + "/metrics"); strings.Contains(metrics, "\nfleetwave_controller_leading 1\n") {
				s.sayf("\n$ kill -KILL %d    # %s", s.fleet.ProcessID(controller.Name), controller.Name)
				return s.fleet.Signal(controller.Name, syscall.SIGKILL) == nil
			}
		}
		return false
	})
}
