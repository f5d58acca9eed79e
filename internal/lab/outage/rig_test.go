package outage

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/agent"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

const (
	service  = "web"
	patience = time.Minute
	// promised is how long a host with nothing healthy may take to run something again.
	promised = 30 * time.Second
)

// A rig is a fleet with one service, whose program writes down each of its starts.
type rig struct {
	devtest.Fleet
	t     *testing.T
	admin *client.Client
	notes string
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	r := &rig{Fleet: devtest.Start(t), t: t, notes: t.TempDir()}
	r.admin = client.New(r.identity(identity.FirstAdmin))
	r.admin.Patience = patience
	_, err := r.admin.ApplyService(t.Context(), &api.ApplyServiceRequest{Service: &api.Service{
		Name: service, Run: &api.Run{Command: []string{"./run"}, User: devtest.Me(t)}, Policy: &api.Policy{WavesPercent: []float64{100}},
	}})
	r.check(err)
	return r
}

func (r *rig) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) within(limit time.Duration, what string, done func() bool) {
	r.t.Helper()
	began := time.Now()
	waittest.Poller(20*time.Millisecond, limit)(r.t, what, done)
	r.t.Logf("%s: after %v", what, time.Since(began).Round(100*time.Millisecond))
}

func (r *rig) identity(name string) *identity.Identity {
	id, err := identity.Load(r.IdentityDir(name))
	r.check(err)
	return id
}

// ship rolls out a program that runs until crash is called for its host. It returns once every host has saved the news
// that the rollout succeeded.
func (r *rig) ship(version string) {
	build := r.t.TempDir()
	script := fmt.Sprintf(`#!/bin/sh
cd %s
echo %s >> $FLEETWAVE_HOST.starts
until rm $FLEETWAVE_HOST.crash 2>/dev/null; do sleep 0.1; done
exit 1
`, r.notes, version)
	r.check(os.WriteFile(filepath.Join(build, "run"), []byte(script), 0o755))
	r.Do(r.t, "ship", build, "--service", service)
	status, err := r.admin.GetService(r.t.Context(), &api.GetServiceRequest{Service: service})
	r.check(err)
	goal, err := proto.MarshalOptions{Deterministic: true}.Marshal(status.Goal)
	r.check(err)
	for _, host := range r.Of(api.Role_ROLE_HOST) {
		r.within(patience, host.Name+" knows that "+version+" succeeded", func() bool {
			saved, _ := os.ReadFile(filepath.Join(r.Dir, "data", host.Name, "services", service, "memory.b"))
			return bytes.Contains(saved, goal)
		})
	}
}

func (r *rig) crash(host *api.Node) {
	r.check(os.WriteFile(filepath.Join(r.notes, host.Name+".crash"), nil, 0o644))
}

// starts lists the versions that a host has started, in order.
func (r *rig) starts(host *api.Node) []string {
	text, _ := os.ReadFile(filepath.Join(r.notes, host.Name+".starts"))
	return strings.Fields(string(text))
}

// awaitStarts waits until the host has switched traffic as often as there are versions, and requires that it has started
// just those.
func (r *rig) awaitStarts(host *api.Node, versions ...string) {
	r.t.Helper()
	r.within(promised, fmt.Sprint(host.Name, " has run ", versions), func() bool {
		return len(r.starts(host)) >= len(versions) && strings.Count(r.log(host), "switch to build") >= len(versions)
	})
	if got := r.starts(host); !slices.Equal(got, versions) {
		r.t.Fatalf("%s has started %v, not %v:\n%s", host.Name, got, versions, r.log(host))
	}
}

func (r *rig) log(n *api.Node) string {
	text, _ := os.ReadFile(filepath.Join(r.LogDir(), n.Name+".log"))
	return string(text)
}

// wantPermitsOnly fails the test if the host has ever taken itself to be cut off.
func (r *rig) wantPermitsOnly(host *api.Node) {
	r.t.Helper()
	if log := r.log(host); strings.Contains(log, "last good build") {
		r.t.Errorf("%s did without a permit:\n%s", host.Name, log)
	}
}

// hearsAllHosts waits until the leader has a fresh report from every host, and returns the leader.
func (r *rig) hearsAllHosts() (leader *api.Node) {
	admin := r.identity(identity.FirstAdmin)
	r.within(patience, "the leader hears every host", func() bool {
		return slices.ContainsFunc(r.Of(api.Role_ROLE_CONTROLLER), func(n *api.Node) bool {
			c := client.Pinned(admin, n)
			defer c.Close()
			says, _ := c.Describe(r.t.Context(), &api.DescribeRequest{})
			leader = n
			return says.GetIsLeader() && int(says.PresentHostCount) == len(r.Of(api.Role_ROLE_HOST))
		})
	})
	return leader
}

func (r *rig) powerOff(host *api.Node) {
	r.Halt(host)
	r.check(agent.StopPrograms(filepath.Join(r.Dir, "data", host.Name)))
}

// spareAddress is another port on a node's own loopback address.
func spareAddress(n *api.Node, port int) string {
	ip, _, _ := net.SplitHostPort(n.Address)
	return net.JoinHostPort(ip, fmt.Sprint(port))
}

// startRelay runs a relay beside those of the fleet, until the test ends.
func (r *rig) startRelay(name, region, listen, advertise string) *os.Process {
	token, err := r.admin.CreateToken(r.t.Context(), &api.CreateTokenRequest{Role: api.Role_ROLE_RELAY, Name: name})
	r.check(err)
	cmd := exec.Command(r.Program, "relay", "--identity", r.IdentityDir(name), "--data", filepath.Join(r.Dir, "data", name),
		"--name", name, "--region", region, "--listen", listen, "--advertise", advertise)
	cmd.Env = append(os.Environ(), "FLEETWAVE_TOKEN="+token.Token)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	r.check(cmd.Start())
	r.t.Cleanup(func() {
		cmd.Process.Kill()
		cmd.Wait()
	})
	return cmd.Process
}

// slowDownRelays puts every relay at the far end of a link with this round trip, which loses nothing.
func (r *rig) slowDownRelays(roundTrip time.Duration) {
	for _, relay := range r.Of(api.Role_ROLE_RELAY) {
		r.Halt(relay)
	}
	for _, relay := range r.Of(api.Role_ROLE_RELAY) {
		behind := spareAddress(relay, 7001)
		r.startRelay(relay.Name, relay.Region, behind, relay.Address)
		listener, err := net.Listen("tcp", relay.Address)
		r.check(err)
		r.t.Cleanup(func() { listener.Close() })
		go func() {
			for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
				far, err := net.Dial("tcp", behind)
				if err != nil {
					near.Close()
					continue
				}
				go copyLate(near, far, roundTrip/2)
				go copyLate(far, near, roundTrip/2)
			}
		}()
	}
}

func copyLate(to io.WriteCloser, from io.Reader, delay time.Duration) {
	type parcel struct {
		due  time.Time
		data []byte
	}
	parcels := make(chan parcel, 1000)
	defer close(parcels)
	go func() {
		defer to.Close()
		for p := range parcels {
			time.Sleep(time.Until(p.due))
			to.Write(p.data)
		}
	}()
	for {
		data := make([]byte, 32<<10)
		n, err := from.Read(data)
		if parcels <- (parcel{time.Now().Add(delay), data[:n]}); err != nil {
			return
		}
	}
}
