package testbed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/machine"
	"github.com/fleetwave/fleetwave/internal/lab/network"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// This file has what maintenance tasks need: running the command line, and adding, removing and reinstalling nodes.

// commandTimeout is longer than any command that does not wait for a rollout should take.
const commandTimeout = time.Minute

// Command runs the binary under test, and returns its stdout and exit code. The output is also appended to
// logs/commands.log.
func (b *Bed) Command(ctx context.Context, args ...string) (stdout string, code int, err error) {
	return b.command(ctx, network.Endpoint{}, args)
}

func (b *Bed) command(ctx context.Context, at network.Endpoint, args []string) (stdout string, code int, err error) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	var out, stderr strings.Builder
	cmd := exec.CommandContext(ctx, b.Fleetwave, args...)
	cmd.Stdout, cmd.Stderr = &out, &stderr
	began := time.Now()
	if err = at.Do(cmd.Start); err == nil {
		err = cmd.Wait()
	}
	if err != nil {
		err = fmt.Errorf("%w: %s", err, strings.TrimSpace(stderr.String()))
	}
	code = cmd.ProcessState.ExitCode()
	log, failed := os.OpenFile(filepath.Join(b.Out, "logs", "commands.log"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if failed == nil {
		fmt.Fprintf(log, "%s $ fleetwave %s\n%.2000s%s--- exit %d after %.3f s\n", began.Format("15:04:05.000"),
			strings.Join(args, " "), &out, &stderr, code, time.Since(began).Seconds())
		failed = log.Close()
	}
	return out.String(), code, errors.Join(err, failed)
}

// LocalClientAs is like LocalClient, with other credentials than the lab's.
func (b *Bed) LocalClientAs(name string, id *identity.Identity, n *Node) *client.Client {
	return recorded(client.Pinned(id, n.localAPI), name, b.Recorder.Record)
}

// AddController creates a controller's node, calls credentials to fill its IdentityDir, and starts it. The node appears in
// Nodes only once it has started.
func (b *Bed) AddController(name, region string, credentials func(*Node) error) (*Node, error) {
	n, err := b.attach(scenario.Node{Name: name, Role: scenario.Controller, Region: region})
	if err != nil {
		return nil, err
	}
	for _, stage := range []func() error{n.setUp, func() error { return credentials(n) }, n.forwardLocalPort, n.boot} {
		if err := stage(); err != nil {
			n.close()
			return nil, err
		}
	}
	b.workers.Go(n.watch)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.nodes = append(b.nodes, n)
	return n, nil
}

// Decommission switches a node off for the rest of the run.
func (n *Node) Decommission() error {
	n.decommissioned.Store(true)
	_, err := n.Kill(machine.Everything, nil, nil)
	return err
}

// Install makes the main process run another binary from its next start. Config.Upgrade must be set.
func (n *Node) Install(binary string) error {
	binary, err := filepath.Abs(binary)
	return errors.Join(err, os.Symlink(binary, n.binary+".new"), os.Rename(n.binary+".new", n.binary))
}

// Restart sends the main process SIGTERM, and returns when it has ended. It is then started again, faults permitting.
func (n *Node) Restart(ctx context.Context, timeout time.Duration) error {
	n.stopping.Store(true)
	defer n.stopping.Store(false)
	var old []int
	n.Locked(func(m *machine.Machine) error {
		if old = m.PIDs(machine.Main); old == nil {
			return nil
		}
		return syscall.Kill(old[0], syscall.SIGTERM)
	})
	return Retry(ctx, timeout, n.Name+" to stop", func() error {
		down := !n.Running()
		return n.Locked(func(m *machine.Machine) error {
			if now := m.PIDs(machine.Main); now != nil && old != nil && now[0] == old[0] || now == nil && !down {
				return errors.New("it has had SIGTERM")
			}
			return nil
		})
	})
}

// EnrolAgain empties the node's identity folder, and enrols the node with a token. Its main process must be down.
func (n *Node) EnrolAgain(ctx context.Context, timeout time.Duration, token string) error {
	if err := machine.RemoveAll(n.IdentityDir); err != nil {
		return err
	}
	args, _ := n.command()
	return Retry(ctx, timeout, n.Name+" to enrol again", func() error {
		_, _, err := n.bed.command(ctx, n.Endpoint, append(args[1:], "--token", token, "--enrol-only"))
		return err
	})
}
