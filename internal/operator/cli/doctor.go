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
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	probeTimeout = 5 * time.Second
	// maxSkew is where a wrong clock starts to confuse people and to shorten tokens. No decision depends on it.
	maxSkew      = time.Minute
	minFreeBytes = 1e9
	// maxTroublesShown bounds the hosts that doctor names.
	maxTroublesShown = 5
	// maxHostsAsked bounds the hosts that doctor connects to.
	maxHostsAsked = 100
)

// A finding is one line of doctor's report. A problem stops rollouts now, and a warning may later. A note stops
// none, but says where a guarantee is weaker than it could be.
type finding struct {
	Level   string `json:"level"`
	Subject string `json:"subject"`
	Text    string `json:"text"`
}

const (
	fine    = "ok"
	note    = "note"
	warning = "warning"
	problem = "PROBLEM"
)

type checkup struct {
	*app
	Findings []finding `json:"findings"`
}

func (c *checkup) find(level, subject, format string, args ...any) {
	c.Findings = append(c.Findings, finding{level, subject, fmt.Sprintf(format, args...)})
}

func (a *app) doctorCommand() *cobra.Command {
	var dataDir, hostName string
	cmd := command("doctor", "Look for the usual faults, here and in the fleet",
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
			if err := a.tell(c, "%s", t); err != nil ||
				!slices.ContainsFunc(c.Findings, func(f finding) bool { return f.Level == problem }) {
				return err
			}
			return &exitError{code: ExitFailed}
		})
	cmd.Flags().StringVar(&dataDir, "data", "", "also check a node's data `folder` on this machine")
	cmd.Flags().StringVar(&hostName, "host", "", "ask this `host` how well it contains programs, in place of the first "+
		strconv.Itoa(maxHostsAsked))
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
		c.find(warning, "disk", "%s is mounted noexec, so an agent could run no program from it", dir)
	case free < minFreeBytes:
		c.find(warning, "disk", "only %s is free under %s, and a host keeps four builds of each service", size(free), dir)
	default:
		c.find(fine, "disk", "%s is free under %s", size(free), dir)
	}
}

// probeAll asks about every node at once, so that dead ones cost one timeout together.
func probeAll(ctx context.Context, nodes []*api.Node, probe func(ctx context.Context, i int) error) []error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	errs := make([]error, len(nodes))
	var probes sync.WaitGroup
	for i := range nodes {
		probes.Go(func() { errs[i] = probe(ctx, i) })
	}
	probes.Wait()
	return errs
}

// controllers returns the leader's account of the fleet, if there is a leader.
func (c *checkup) controllers(ctx context.Context) (leader *api.DescribeResponse) {
	nodes := c.id.Servers(api.Role_ROLE_CONTROLLER)
	answers, skews := make([]*api.DescribeResponse, len(nodes)), make([]time.Duration, len(nodes))
	errs := probeAll(ctx, nodes, func(ctx context.Context, i int) (err error) {
		answers[i], err = client.Pinned(c.id, nodes[i]).Describe(ctx, &api.DescribeRequest{})
		skews[i] = time.UnixMilli(answers[i].GetWallUnixMs()).Sub(clock.Wall())
		return err
	})

	voting := 0
	for i, n := range nodes {
		switch d := answers[i]; {
		case connect.CodeOf(errs[i]) == connect.CodeUnauthenticated, connect.CodeOf(errs[i]) == connect.CodePermissionDenied:
			c.find(problem, n.Name, "it turns these credentials away: %s", client.Message(errs[i]))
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
			if voting++; d.Term > leader.GetTerm() {
				leader = d
			}
		default:
			c.find(fine, n.Name, "votes")
			voting++
		}
		if skew := skews[i].Abs(); skew > maxSkew {
			c.find(warning, n.Name, "its clock and this machine's differ by %s: run NTP on both", span(skew))
		}
	}
	voters := cmp.Or(len(leader.GetVoters()), len(nodes))
	switch majority := voters/2 + 1; {
	case leader == nil && voting < majority:
		c.find(problem, "majority", "%d of %d controllers vote, and %d must: hosts keep running, but nothing can change; "+
			"start the others or, if they are gone for good, see `fleetwave restore --help`", voting, voters, majority)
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
	errs := probeAll(ctx, nodes, func(ctx context.Context, i int) error {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", nodes[i].Address)
		if err == nil {
			conn.Close()
		}
		return err
	})
	regions := map[api.Role]map[string]bool{api.Role_ROLE_RELAY: {}, api.Role_ROLE_STORE: {}}
	for i, n := range nodes {
		if !slices.Contains(leader.Linked, n.Name) {
			c.find(warning, n.Name, "the leader does not hear it: start it, or run `fleetwave hosts retire %s`", n.Name)
			continue
		}
		if working := regions[n.Role]; working != nil {
			working[n.Region] = true
		}
		if errs[i] != nil {
			c.find(warning, n.Name, "it runs, but %v: check its --advertise, its --listen and the firewall", errs[i])
		}
	}
	if working := slices.Sorted(maps.Keys(regions[api.Role_ROLE_STORE])); len(working) < 2 {
		c.find(problem, "stores", "working in %s, and a build is ready only in two: start `fleetwave store` in another",
			count(len(working), "region"))
	} else {
		c.find(fine, "stores", "working in %v", working)
	}
	if working := slices.Sorted(maps.Keys(regions[api.Role_ROLE_RELAY])); len(working) == 0 {
		c.find(problem, "relays", "none is working, so no host can hear its goal: start `fleetwave relay` in each region")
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
			c.find(problem, s.Service, "%s: start them, or see `fleetwave hosts exclude`", s.LacksHosts)
		}
	}
}

// containment asks hosts what they lack for containing programs. It asks the named host, or else the first few.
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

	toHosts := wire.HTTPClient(c.id, api.Role_ROLE_HOST)
	defer toHosts.CloseIdleConnections()
	answers := make([]*api.Containment, len(nodes))
	errs := probeAll(ctx, nodes, func(ctx context.Context, i int) (err error) {
		agent := apiconnect.NewHostClient(toHosts, "https://"+nodes[i].Address, connect.WithReadMaxBytes(fleet.MaxRequestBytes))
		answers[i], err = agent.GetContainment(ctx, &api.ContainmentRequest{})
		return err
	})

	lacking := map[string][]string{} // the hosts of which each sentence is true
	for i, n := range nodes {
		lacks := answers[i].GetLacks()
		if errs[i] != nil {
			lacks = []string{"the agent cannot be reached from here, or is too old to say how it contains programs"}
		}
		for _, lack := range lacks[:min(len(lacks), maxTroublesShown)] {
			lack = strings.Join(strings.Fields(printable(fleet.Clip(lack, fleet.MaxTroubleBytes))), " ")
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
	// Silent hosts stop nothing if they are excluded, or belong to no service.
	harmless := len(services) > 0 && !slices.ContainsFunc(services, func(s *api.ServiceStatus) bool { return s.LacksHosts != "" })
	switch silent := int(leader.HostCount) - int(leader.PresentHostCount); {
	case leader.HostCount == 0:
		c.find(warning, "hosts", "none has enrolled: run `fleetwave agent` on each")
	case silent > fleet.MayBeMissing(int(leader.HostCount)) && !harmless:
		c.find(problem, "hosts", "%d of %d are silent, too many for a rollout to them to succeed: start them, "+
			"or see `fleetwave hosts exclude`",
			silent, leader.HostCount)
	default:
		c.find(fine, "hosts", "%d of %d are present", leader.PresentHostCount, leader.HostCount)
	}

	// This is where a full disk or a port in use on a host shows.
	troubled, _ := c.client.ListHosts(ctx, &api.ListHostsRequest{OnlyTroubled: true, Limit: maxTroublesShown})
	for _, h := range troubled.GetHosts() {
		if !h.Present {
			c.find(warning, h.Node.Name, "%s", hostState(h))
		}
		for _, s := range h.Services {
			if h.Present && s.Trouble != "" {
				c.find(warning, h.Node.Name, "%s: %s", s.Service, s.Trouble)
			}
		}
	}
	if troubled.GetTotal() > maxTroublesShown {
		c.find(warning, "hosts", "`fleetwave hosts --troubled` lists all %d that are not healthy on their goal",
			troubled.Total)
	}
}
