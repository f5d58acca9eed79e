package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

const (
	probeTimeout = 5 * time.Second
	// maxSkew is the clock difference at which doctor warns. A wrong clock confuses people and shortens the life of
	// tokens, although no rollout decision depends on it.
	maxSkew      = time.Minute
	minFreeBytes = 1e9
	// maxProblemsShown bounds the unhealthy hosts that doctor names, and the gaps in containment that it takes from one host.
	maxProblemsShown = 5
	// maxHostsAsked bounds the hosts that doctor connects to.
	maxHostsAsked = 100
)

// A finding is one line of doctor's report. Its level is one of the constants below.
type finding struct {
	Level   string `json:"level"`
	Subject string `json:"subject"`
	Text    string `json:"text"`
}

const (
	fine    = "ok"
	note    = "note"    // a guarantee is weaker than it could be, but rollouts work
	warning = "warning" // rollouts may stop later
	problem = "PROBLEM" // rollouts cannot succeed now
)

// A checkup is one run of doctor. Each of its methods checks one part of the fleet, and adds findings.
type checkup struct {
	*app
	Findings []finding `json:"findings"`
}

func (c *checkup) find(level, subject, format string, args ...any) {
	c.Findings = append(c.Findings, finding{level, subject, fmt.Sprintf(format, args...)})
}

func (a *app) doctorCommand() *cobra.Command {
	var dataDir, hostName string
	cmd := command("doctor", "Check this machine and the fleet for common problems",
		func(ctx context.Context, _ []string) error {
			if err := a.connect(); err != nil {
				return err
			}
			c := &checkup{app: a}
			c.credentials()
			if dataDir != "" {
				c.disk(dataDir)
			}
			if leader := c.controllers(ctx); leader != nil {
				c.servers(ctx, leader)
				status, _ := c.client.GetStatus(ctx, &api.StatusRequest{})
				c.services(status.GetServices())
				c.containment(ctx, hostName)
				c.hosts(ctx, leader, status.GetServices())
			}

			t := newTable()
			for _, f := range c.Findings {
				t.add(f.Level, f.Subject, f.Text)
			}
			if err := a.showf(c, "%s", t); err != nil ||
				!slices.ContainsFunc(c.Findings, func(f finding) bool { return f.Level == problem }) {
				return err
			}
			return &exitError{code: ExitFailed}
		})
	cmd.Flags().StringVar(&dataDir, "data", "", "also check a node's data `folder` on this machine")
	cmd.Flags().StringVar(&hostName, "host", "", "check the containment of programs on this `host` only (default: the first "+
		strconv.Itoa(maxHostsAsked)+" hosts)")
	return cmd
}

func (c *checkup) credentials() {
	me := c.id.Node()
	if err := c.id.StillGood(c.id.Certificate().Leaf); err != nil {
		c.find(problem, "certificate", "%v", err)
	} else {
		c.find(fine, "certificate", "%s, with the role %s, until %s",
			me.Name, fleet.RoleName(me.Role), c.id.Expires().Format(time.DateOnly))
	}
	key := filepath.Join(c.id.Dir(), identity.KeyFile)
	if info, err := os.Stat(key); err == nil && info.Mode().Perm()&0o077 != 0 {
		c.find(warning, "key", "other users may be able to read it: run `chmod 600 %s`", key)
	}
}

func (c *checkup) disk(dir string) {
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		c.find(problem, "disk", "%s: %v", dir, err)
		return
	}
	switch free := int64(stat.Bavail) * int64(stat.Bsize); {
	case unix.Access(dir, unix.W_OK) != nil:
		c.find(problem, "disk", "this user cannot write to %s", dir)
	case stat.Flags&unix.ST_NOEXEC != 0:
		c.find(warning, "disk", "%s is mounted noexec, so an agent cannot run programs from it", dir)
	case free < minFreeBytes:
		c.find(warning, "disk", "only %s is free under %s, and a host keeps four builds of each service", size(free), dir)
	default:
		c.find(fine, "disk", "%s is free under %s", size(free), dir)
	}
}

// probeAll calls probe for all the nodes at once, so that dead ones cost a single timeout. The results are in the
// order of the nodes.
func probeAll[T any](
	ctx context.Context, timeout time.Duration, nodes []*api.Node, probe func(context.Context, *api.Node) (T, error),
) ([]T, []error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answers, errs := make([]T, len(nodes)), make([]error, len(nodes))
	var probes sync.WaitGroup
	for i, n := range nodes {
		probes.Go(func() { answers[i], errs[i] = probe(ctx, n) })
	}
	probes.Wait()
	return answers, errs
}

// controllers checks each controller and the majority. It returns the leader's answer, or nil if there is no leader.
func (c *checkup) controllers(ctx context.Context) (leader *api.DescribeResponse) {
	nodes := c.id.Servers(api.Role_ROLE_CONTROLLER)
	asked := clock.Wall()
	answers, errs := probeAll(ctx, probeTimeout, nodes, c.describeController)

	voting := 0
	for i, n := range nodes {
		switch d := answers[i]; {
		case connect.CodeOf(errs[i]) == connect.CodeUnauthenticated, connect.CodeOf(errs[i]) == connect.CodePermissionDenied:
			c.find(problem, n.Name, "it rejects these credentials: %s", client.Message(errs[i]))
			return nil
		case errs[i] != nil:
			c.find(warning, n.Name, "%s: check that it runs, and that its port is open", client.Message(errs[i]))
			continue
		case d.WaitingBecause != "":
			c.find(warning, n.Name, "it does not vote yet: %s", d.WaitingBecause)
		case !slices.Contains(d.Voters, n.Name):
			c.find(warning, n.Name, "it has no vote: give it one with `fleetwave controllers promote %s`", n.Name)
		case d.IsLeader:
			c.find(fine, n.Name, "leads, in term %d", d.Term)
			if d.UnsecuredBecause != "" {
				c.find(problem, n.Name, "%s", d.UnsecuredBecause)
			}
			voting++
			if d.Term > leader.GetTerm() {
				leader = d
			}
		default:
			c.find(fine, n.Name, "votes")
			voting++
		}
		if skew := time.UnixMilli(answers[i].WallUnixMs).Sub(asked).Abs(); skew > maxSkew {
			c.find(warning, n.Name, "its clock and this machine's differ by %s: run NTP on both", duration(skew))
		}
	}
	voters := cmp.Or(len(leader.GetVoters()), len(nodes))
	switch majority := voters/2 + 1; {
	case leader == nil && voting < majority:
		c.find(problem, "majority", "%d of %d controllers vote, and a majority is %d. Hosts keep running, but nothing can "+
			"change. Start the others or, if they are gone for good, see `fleetwave restore --help`", voting, voters, majority)
	case leader == nil:
		c.find(problem, "majority", "no controller leads: if that lasts, check that they can reach each other")
	case voting <= majority:
		c.find(warning, "majority", "the loss of one more controller would stop all rollouts")
	}
	return leader
}

func (c *checkup) servers(ctx context.Context, leader *api.DescribeResponse) {
	nodes := slices.DeleteFunc(slices.Clone(leader.Servers),
		func(n *api.Node) bool { return n.Role == api.Role_ROLE_CONTROLLER })
	_, errs := probeAll(ctx, probeTimeout, nodes, func(ctx context.Context, n *api.Node) (any, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", n.Address)
		if err != nil {
			return nil, err
		}
		return nil, conn.Close()
	})
	regions := map[api.Role]map[string]bool{api.Role_ROLE_RELAY: {}, api.Role_ROLE_STORE: {}}
	for i, n := range nodes {
		if !slices.Contains(leader.Linked, n.Name) {
			c.find(warning, n.Name, "it is not connected to the leader: start it, or run `fleetwave hosts retire %s`", n.Name)
			continue
		}
		if working := regions[n.Role]; working != nil {
			working[n.Region] = true
		}
		if errs[i] != nil {
			c.find(warning, n.Name, "it is running, but cannot be reached from here (%v): check its --advertise, its --listen and the firewall", errs[i])
		}
	}
	if working := slices.Sorted(maps.Keys(regions[api.Role_ROLE_STORE])); len(working) < 2 {
		c.find(problem, "stores", "working in %s, but a build needs two: start `fleetwave store` in another region",
			count(len(working), "region"))
	} else {
		c.find(fine, "stores", "working in %v", working)
	}
	if working := slices.Sorted(maps.Keys(regions[api.Role_ROLE_RELAY])); len(working) == 0 {
		c.find(problem, "relays", "none is working, so no host can receive its goal: start `fleetwave relay` in each region")
	} else {
		c.find(fine, "relays", "working in %v", working)
	}
}

func (c *checkup) services(services []*api.ServiceStatus) {
	for _, s := range services {
		if s.SourceTrouble != "" {
			c.find(warning, s.Service, "%s", s.SourceTrouble)
		}
		if s.LacksHosts != "" {
			c.find(problem, s.Service, "%s: mend them, or see `fleetwave hosts exclude`", s.LacksHosts)
		}
		if s.Incident != nil {
			c.find(problem, s.Service, "there is an incident: %s", s.Incident.Reason)
		}
	}
}

// containment reports hosts that cannot give programs a cgroup or a read-only build. It asks the named host or,
// without a name, the first maxHostsAsked.
func (c *checkup) containment(ctx context.Context, name string) {
	var nodes []*api.Node
	if name != "" {
		host, err := c.findHost(ctx, name)
		if err != nil {
			c.find(warning, "containment", "%s", client.Message(err))
			return
		}
		nodes = append(nodes, host.Node)
	} else {
		list, _ := c.client.ListHosts(ctx, &api.ListHostsRequest{Limit: maxHostsAsked})
		for _, host := range list.GetHosts() {
			if host.Present {
				nodes = append(nodes, host.Node)
			}
		}
	}

	answers, errs := c.askContainment(ctx, nodes)
	lacking := map[string][]string{} // from each gap to the hosts that reported it
	for i, n := range nodes {
		lacks := answers[i].GetLacks()
		if errs[i] != nil {
			lacks = []string{"the agent cannot be reached from here, so its containment is unknown"}
		}
		for _, lack := range lacks[:min(len(lacks), maxProblemsShown)] {
			lack = hostsSentence(lack)
			lacking[lack] = append(lacking[lack], n.Name)
		}
	}
	for _, lack := range slices.Sorted(maps.Keys(lacking)) {
		names := lacking[lack]
		c.find(note, "containment", "on %d of %s asked, such as %s, %s", len(names), count(len(nodes), "host"), names[0], lack)
	}
	if len(lacking) == 0 && len(nodes) > 0 {
		c.find(fine, "containment", "programs get cgroups and read-only builds on the %s asked", count(len(nodes), "host"))
	}
}

func (c *checkup) hosts(ctx context.Context, leader *api.DescribeResponse, services []*api.ServiceStatus) {
	// Silent hosts block no rollout if they are excluded, or belong to no service.
	harmless := len(services) > 0 && !slices.ContainsFunc(services, func(s *api.ServiceStatus) bool { return s.LacksHosts != "" })
	switch silent := int(leader.HostCount) - int(leader.PresentHostCount); {
	case leader.HostCount == 0:
		c.find(warning, "hosts", "no host has enrolled: run `fleetwave agent` on each machine")
	case silent > fleet.MayBeMissing(int(leader.HostCount)) && !harmless:
		c.find(problem, "hosts", "%d of %d are silent, which is too many for a rollout to succeed: start them, "+
			"or see `fleetwave hosts exclude`",
			silent, leader.HostCount)
	default:
		c.find(fine, "hosts", "%d of %d are present", leader.PresentHostCount, leader.HostCount)
	}

	// A host's own errors, such as a full disk or a port in use, appear here.
	troubled, _ := c.client.ListHosts(ctx, &api.ListHostsRequest{OnlyTroubled: true, Limit: maxProblemsShown})
	for _, h := range troubled.GetHosts() {
		if !h.Present {
			c.find(warning, h.Node.Name, "%s; check that its agent runs, at %s", hostState(h), h.Node.Address)
		}
		for _, s := range h.Services {
			if h.Present && s.Trouble != "" {
				c.find(warning, h.Node.Name, "%s: %s", s.Service, s.Trouble)
			}
		}
	}
	if troubled.GetTotal() > maxProblemsShown {
		c.find(warning, "hosts", "`fleetwave hosts --troubled` lists all %d that are not healthy on their goal",
			troubled.Total)
	}
}
