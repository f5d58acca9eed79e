package cli

import (
	"context"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

const hostsPerPage = 5000

func (a *app) hostsCommand() *cobra.Command {
	var (
		request api.ListHostsRequest
		labels  []string
		limit   int
	)
	c := command("hosts [SERVICE] [SELECTOR]...", "List hosts, and change which of them rollouts wait for",
		a.connected(func(ctx context.Context, args []string) (err error) {
			if len(args) > 0 && !strings.Contains(args[0], "=") && request.Service == "" {
				request.Service, args = args[0], args[1:]
			}
			if request.Selector, err = optionalSelector(args, labels); err != nil {
				return err
			}
			list, err := a.allHosts(ctx, &request, limit)
			if connect.CodeOf(err) == connect.CodeNotFound && !a.running.Flags().Changed("service") {
				return usageError("%q is neither a command of `fleetwave hosts` nor a service: see `fleetwave hosts --help`", request.Service)
			} else if err != nil {
				return err
			}
			selected := list
			if list.Total == 0 && request.OnlyTroubled {
				if selected, err = a.client.ListHosts(ctx, &api.ListHostsRequest{Selector: request.Selector, Service: request.Service, Limit: 1}); err != nil {
					return err
				}
			}
			return a.show(list, func() {
				if selected.Total == 0 && request.OnlyTroubled {
					a.printf("No host matches. `fleetwave hosts` lists them all.")
					return
				} else if len(list.Hosts) == 0 && request.OnlyTroubled {
					a.printf("Every host is present, and healthy on its goal.")
					return
				}
				slices.SortFunc(list.Hosts,
					func(a, b *api.HostStatus) int { return strings.Compare(a.Node.Name, b.Node.Name) })
				a.printf("%s", hostsTable(list.Hosts))
				if int(list.Total) > len(list.Hosts) {
					a.notef("These are %d of %d. Narrow them with --label, or give --limit 0 for all.",
						len(list.Hosts), list.Total)
				}
			})
		}))
	a.serviceFlag(c, &request.Service, "only hosts of this `service`")
	c.Flags().StringArrayVarP(&labels, "label", "l",
		nil, "only hosts with `KEY=VALUE[,VALUE]`; name, region and rack count as labels")
	c.Flags().BoolVar(&request.OnlyTroubled, "troubled", false, "only hosts that are silent, or not healthy on their goal")
	c.Flags().IntVarP(&limit, "limit", "n", 200, "how many to list; 0 for all, which is the default with --json")
	c.PreRun = func(c *cobra.Command, _ []string) {
		if a.json && !c.Flags().Changed("limit") { // A script would not notice that the list is cut.
			limit = 0
		}
	}
	c.AddCommand(
		a.showHostCommand(),
		a.labelCommand(),
		a.nodeOrder("allow-leave HOST", api.ChangeNodeRequest_ACTION_ALLOW_LEAVE,
			"Let a host retire itself as it shuts down", "%s may now retire itself, with `fleetwave leave`."),
		a.excludeCommand(),
		a.includeCommand(),
		a.drainHostsCommand(),
		a.undrainCommand(),
		required(a.nodeOrder("retire NAME", api.ChangeNodeRequest_ACTION_RETIRE,
			"Remove a host, server or operator from the fleet, and revoke its key", "Retired %s."), "reason"),
		required(a.nodeOrder("revoke NAME", api.ChangeNodeRequest_ACTION_REVOKE,
			"Revoke a key; rollouts still count the host, which may enrol again",
			"Revoked the key of %s. To bring it back, empty its --identity folder "+
				"and give it a token made with --name %[1]s."), "reason"),
	)
	for _, sub := range c.Commands() {
		sub.ValidArgsFunction = a.completeHosts
	}
	return c
}

// hostsTable shows the agents' versions only if there is room. What a host runs, and why it fails, must never be cut.
func hostsTable(hosts []*api.HostStatus) string {
	t := newTable("HOST", "REGION", "RACK", "STATE", "SERVICES", "AGENT")
	for _, h := range hosts {
		var services []string
		for _, s := range h.Services {
			services = append(services, s.Service+": "+describeHostService(h, s))
		}
		t.add(h.Node.Name, h.Node.Region, h.Node.Rack, hostState(h), strings.Join(services, "; "), describeVersions(h))
	}
	t.dropLastColumnUnlessAllFits()
	return t.String()
}

// allHosts pages through up to limit hosts, or all of them if that is zero.
func (a *app) allHosts(ctx context.Context, request *api.ListHostsRequest, limit int) (*api.ListHostsResponse, error) {
	all := &api.ListHostsResponse{}
	for limit <= 0 || len(all.Hosts) < limit {
		request.Limit = hostsPerPage
		if limit > 0 {
			request.Limit = uint32(min(hostsPerPage, limit-len(all.Hosts)))
		} else if request.OnlyNodes {
			request.Limit = math.MaxInt32 // The leader sends as many as fit.
		}
		page, err := a.client.ListHosts(ctx, request)
		if err != nil {
			return nil, err
		}
		all.Hosts = append(all.Hosts, page.Hosts...)
		all.Total = max(all.Total, page.Total)
		if len(page.Hosts) == 0 || len(all.Hosts) >= int(all.Total) {
			break
		}
		request.AfterNumber = page.Hosts[len(page.Hosts)-1].Node.Number
	}
	return all, nil
}

func (a *app) findHost(ctx context.Context, name string) (*api.HostStatus, error) {
	byName := &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{name}}}}
	list, err := a.client.ListHosts(ctx, &api.ListHostsRequest{Selector: byName, Limit: 1})
	if err != nil {
		return nil, err
	}
	if len(list.Hosts) == 0 {
		return nil, fmt.Errorf("there is no host %s: see `fleetwave hosts`", name)
	}
	return list.Hosts[0], nil
}

func hostState(h *api.HostStatus) string {
	state := "silent"
	if h.Present {
		state = "present"
	}
	if h.Node.Retired {
		state = "has left the fleet"
	}
	if h.Node.ExcludedBecause != "" {
		state += ", excluded: " + h.Node.ExcludedBecause
		if h.Node.ExclusionEnds != api.Node_EXCLUSION_ENDS_UNSPECIFIED {
			state += " (until back)"
		}
	}
	if h.Node.Drain != nil && !h.Node.Retired {
		state += ", " + describeDrain(h)
	}
	return state
}

func describeHostService(h *api.HostStatus, s *api.HostService) string {
	text := "runs nothing"
	if !h.Present {
		text = "has not reported" // A program goes on serving without its agent.
	}
	if s.Healthy && s.ServingBuild != "" {
		text = "healthy on " + short(s.ServingBuild)
	} else if s.ServingBuild != "" {
		text = "runs " + short(s.ServingBuild)
	} else if s.ServesUnrecorded {
		text = "runs a release that is not on record"
	}
	if s.GoalBuild != "" && s.GoalBuild != s.ServingBuild {
		text += ", and should run " + short(s.GoalBuild)
	}
	text += describeTurn(s)
	if s.Failures >= fleet.MaxFailuresReported {
		text += fmt.Sprintf(", after %d failures or more", s.Failures)
	} else if s.Failures > 0 {
		text += ", after " + count(s.Failures, "failure")
	}
	if s.OverdueFrom != "" {
		text += ", and missed the deadline for rolling back " + s.OverdueFrom
	}
	if s.Killed {
		text += ", and in the last day killed a program that had not exited by the end of its drain"
	}
	if s.Trouble != "" {
		text += " (" + s.Trouble + ")"
	}
	return text
}

func (a *app) showHostCommand() *cobra.Command {
	return command("show HOST", "Show one host", a.connected(func(ctx context.Context, args []string) error {
		h, err := a.findHost(ctx, args[0])
		if err != nil {
			return err
		}
		t := newTable()
		t.addf("Host", "%s, number %d, at %s", h.Node.Name, h.Node.Number, h.Node.Address)
		t.add("State", hostState(h))
		if h.AgentVersion != "" {
			t.addf("Agent", "%s, on %s", describeVersions(h), h.Processor)
		}
		t.add("Labels", describeLabels(h.Node))
		for _, s := range h.Services {
			t.add("Service "+s.Service, describeHostService(h, s))
			for _, build := range s.HeldBuilds {
				t.add("", "holds "+short(build))
			}
		}
		return a.showf(h, "%s", t)
	}))
}

func (a *app) nodeOrder(use string, action api.ChangeNodeRequest_Action, short, outcome string) *cobra.Command {
	var reason string
	c := a.order(use, short, func(ctx context.Context, key string, args []string) error {
		node, err := a.client.ChangeNode(ctx,
			&api.ChangeNodeRequest{Key: key, Name: args[0], Action: action, Reason: reason})
		if err != nil {
			return orderError(err, key)
		}
		return a.showf(node, outcome, args[0])
	})
	reasonFlag(c, &reason)
	return c
}

func describeLabels(n *api.Node) string {
	labels := []string{"region=" + n.Region, "rack=" + n.Rack}
	for _, key := range slices.Sorted(maps.Keys(n.Labels)) {
		labels = append(labels, key+"="+n.Labels[key])
	}
	return strings.Join(labels, " ")
}

func (a *app) labelCommand() *cobra.Command {
	request := &api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_LABEL}
	c := a.order("label HOST", "Change a host's labels, and so its services and its secrets",
		func(ctx context.Context, key string, args []string) error {
			if len(request.SetLabels)+len(request.RemoveLabels) == 0 {
				return usageError("give --set KEY=VALUE or --remove KEY")
			} else if strings.Contains(args[0], "=") {
				return usageError("labels are changed on one host at a time: give its name, which `fleetwave hosts %s` lists", args[0])
			}
			request.Key, request.Name = key, args[0]
			node, err := a.client.ChangeNode(ctx, request)
			if err != nil {
				return orderError(err, key)
			}
			return a.showf(node, "The labels of %s are now %s. It renews its certificate by itself, and then follows them.", args[0], describeLabels(node))
		})
	c.Flags().StringToStringVar(&request.SetLabels, "set", nil, "a label to add or change, as `KEY=VALUE`; may be repeated")
	c.Flags().StringSliceVar(&request.RemoveLabels, "remove", nil, "the `KEY` of a label to remove; may be repeated")
	reasonFlag(c, &request.Reason)
	return c
}

// leaveCommand is run on a host, with the host's own credentials.
// askedToLeaveFile is in the identity folder of a host whose call to leave may have been carried out.
const askedToLeaveFile = "asked-to-leave"

func (a *app) leaveCommand() *cobra.Command {
	return command("leave", "Retire this host for good, as its machine shuts down", a.connected(func(ctx context.Context, _ []string) error {
		a.givesOrder = true
		return a.leave(ctx, a.id.Dir(), a.id.Node().Name)
	}))
}

func (a *app) leave(ctx context.Context, identityDir, host string) error {
	// Leaving revokes the key, which closes the connection. So the answer is often the refusal of a repeated call. But an admin may
	// have revoked the key instead, so that means success only if some call with this key may have been carried out.
	asked := filepath.Join(identityDir, askedToLeaveFile)
	_, neverAsked := os.Stat(asked)
	_ = atomicfile.WriteFile(asked, nil, 0o600) // Without it, only a repeat of this command fails.
	done, err := a.client.Leave(ctx, &api.LeaveRequest{})
	mayHaveLeft := neverAsked == nil || !client.Refused(err)
	if !mayHaveLeft {
		_ = os.Remove(asked)
	}
	if connect.CodeOf(err) == connect.CodeUnauthenticated && strings.Contains(err.Error(), identity.ErrRevoked.Error()) {
		if !mayHaveLeft {
			return refusedError(fmt.Errorf("this host's key has been revoked, so it cannot leave by itself: "+
				"it counts until an admin has run `fleetwave hosts retire %s`", host))
		}
		done, err = &api.Done{}, nil
	}
	if client.Refused(err) {
		return refusedError(err)
	} else if err != nil {
		return &exitError{ExitUnknown, fmt.Errorf("it is unknown whether this host has left: %s\nIt is safe to repeat the command", client.Message(err))}
	}
	return a.showf(done, "This host's key is revoked, and it is out of the fleet. `fleetwave drain` stops its programs.")
}
