package testbed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/network"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// labWrapper is the name of a script on every host's PATH that runs the lab's binary. A service has one spec for all
// machines, so the spec cannot hold a path that differs between them.
const labWrapper = "fleetwave-lab-here"

// Multihost configures a testbed whose fleet runs on separate machines. Such a testbed is either one machine's share, which
// runs nodes and gives no orders, or the driver, which gives the orders and runs no node.
type Multihost struct {
	Plan *network.Plan
	// Credentials is the folder that Prepare made.
	Credentials string
	// Share is nil for the driver.
	Share   *network.Share
	Machine int
	// Resumed is true if the share starts from the data that an earlier start left on its disk.
	Resumed bool
}

func (b *Bed) driving() bool { return b.Multihost != nil && b.Multihost.Share == nil }
func (b *Bed) sharing() bool { return b.Multihost != nil && b.Multihost.Share != nil }

// Prepare makes a fleet's credentials in a new folder. Every node gets its key now, so that one whose machine is
// replaced can enrol again under its name.
func Prepare(f *scenario.Fleet, plan *network.Plan, dir string) error {
	var controllers []*api.Node
	for _, n := range f.Nodes() {
		if n.Role == scenario.Controller {
			controllers = append(controllers, (&Node{Node: n, Address: plan.Address(n.Name)}).API())
		}
	}
	if err := identity.CreateFleet(dir, controllers); err != nil {
		return err
	}
	return Each(f.Nodes()[len(controllers):], func(n scenario.Node) error {
		_, err := identity.KeepKey(filepath.Join(dir, n.Name))
		return err
	})
}

// install copies a node's prepared credentials into its identity folder. It overwrites nothing, because a node renews its
// own credentials as it runs.
func (b *Bed) install(name string) error {
	from, to := filepath.Join(b.Multihost.Credentials, name), b.Scratch("id", name)
	files, err := os.ReadDir(from)
	if err != nil {
		return fmt.Errorf("%w: make the credentials with `fleetwave-lab machines prepare`, from this scenario", err)
	}
	if err := atomicfile.MkdirAll(to, 0o700); err != nil {
		return err
	}
	for _, file := range files {
		if _, err := os.Stat(filepath.Join(to, file.Name())); err == nil {
			continue
		}
		text, err := os.ReadFile(filepath.Join(from, file.Name()))
		if err == nil {
			err = atomicfile.WriteFile(filepath.Join(to, file.Name()), text, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findServers connects the driver to the servers that the shares have started.
func (b *Bed) findServers(ctx context.Context) (err error) {
	if err := b.install(identity.FirstAdmin); err != nil {
		return err
	}
	if b.Admin, err = identity.Load(b.Scratch("id", identity.FirstAdmin)); err != nil {
		return err
	}
	b.API = b.Client("lab")
	for _, spec := range b.Scenario.Fleet.Nodes() {
		n := &Node{Node: spec, Address: b.Multihost.Plan.Address(spec.Name), bed: b}
		b.nodes = append(b.nodes, n)
		if n.Role == scenario.Controller {
			n.localAPI, n.Local = n.API(), b.Pinned("lab", n)
		}
	}
	return b.awaitServers(ctx)
}

// allReport checks that the status shows every host serving a build. The driver cannot probe the programs itself; the shares
// do, and their probes are checked after the histories are merged.
func (s *Service) allReport(ctx context.Context, build string) error {
	answer, err := s.bed.API.GetStatus(ctx, &api.StatusRequest{Service: s.Name})
	for _, status := range answer.GetServices() {
		// Once a service has canaries, its counts leave them out.
		hosts := max(int(status.Counts.GetHosts()), len(s.CountedHosts()))
		if serving := int(status.Counts.GetServing()); status.Build != build || serving < hosts {
			return fmt.Errorf("%d of %d say that they serve %s", serving, hosts, status.Build)
		}
	}
	return err
}

// startShare starts the enrolled nodes at once, and the others in the background as soon as the controllers can issue
// tokens. A machine that lost power can therefore come back while the controllers have no majority.
func (b *Bed) startShare(context.Context) error {
	script := fmt.Sprintf("#!/bin/sh\nexport %s=%s\nexec %s \"$@\"\n", program.EnvLog, quote(b.processLog()), quote(b.lab))
	if err := errors.Join(os.MkdirAll(b.Scratch("bin"), 0o755),
		os.WriteFile(b.Scratch("bin", labWrapper), []byte(script), 0o755)); err != nil {
		return err
	}
	nodes, err := b.add(b.Multihost.Plan.Machines[b.Multihost.Machine].Nodes)
	if err = errors.Join(err, b.install(identity.FirstAdmin),
		Each(nodes, func(n *Node) error { return b.install(n.Name) })); err != nil {
		return err
	}
	for i := range b.Scenario.Services {
		b.services[b.Scenario.Services[i].Name] = newService(b, i)
	}
	for _, host := range b.Nodes(scenario.Host) {
		b.startProbes(host)
	}
	unenrolled := func(n *Node) bool {
		_, err := identity.Load(n.IdentityDir)
		return errors.Is(err, identity.ErrNotEnrolled)
	}
	waiting := slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return !unenrolled(n) })
	if err := Each(slices.DeleteFunc(nodes, unenrolled), (*Node).boot); err != nil {
		return err
	}
	b.workers.Go(func() {
		for _, n := range waiting {
			for b.tokens[n.tokenKey()] == "" {
				if b.tokens[n.tokenKey()] = b.tokenFor(n); !wait.Sleep(b.life, apiPoll) {
					return
				}
			}
			if err := n.boot(); err != nil {
				b.Recorder.Record(history.Event{Exit: &history.Exit{Node: n.Name, Status: err.Error()}})
			}
		}
		b.Log.Info("every node has been started")
	})
	return nil
}

// tokenFor requests an enrolment token from inside the node's network, and returns "" if that fails. Tokens cannot be
// prepared beforehand, because each is an entry in the controllers' log.
func (b *Bed) tokenFor(n *Node) string {
	var token, stderr bytes.Buffer
	role := apiRoles[n.Role]
	args := []string{"token", "create", "--identity", b.Scratch("id", identity.FirstAdmin), "--role", fleet.RoleName(role)}
	if n.Role == scenario.Host {
		args = append(args, "--any-host", "--hosts", fmt.Sprint(hostsPerToken))
	} else if fleet.NeedsOwnToken(role) {
		args = append(args, "--name", n.Name)
	}
	cmd := exec.CommandContext(b.life, b.Fleetwave, args...)
	cmd.Stdout, cmd.Stderr = &token, &stderr
	err := n.Do(cmd.Start)
	if err == nil {
		err = cmd.Wait()
	}
	if err != nil {
		b.Log.Info("no token yet", "error", err, "stderr", strings.TrimSpace(stderr.String()))
		return ""
	}
	return strings.TrimSpace(token.String())
}

// RecordFinalProbes has each program on this machine verify its whole payload, and records the answers.
func (b *Bed) RecordFinalProbes(ctx context.Context) {
	for _, s := range b.services {
		s.recordFinalProbes(ctx)
	}
}
