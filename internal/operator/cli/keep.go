package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/goalcall"
)

const (
	// Besides the relays, hostsAskedForGoal hosts are asked, spread over the first hostsListedForGoal.
	hostsAskedForGoal, hostsListedForGoal = 16, 1000
	// If some relay has no goal, all hosts are asked, so many at a time.
	hostsAskedAtOnce = 500

	howToKeep   = "Hosts stay as they are, and every service is frozen. Run `fleetwave keep` to take over what they run now."
	mayNeedKeep = "If it was waiting to vote, hosts now stay as they are, and every service is frozen, until you run `fleetwave keep --thaw`."
)

func (a *app) keepCommand() *cobra.Command {
	var request api.KeepRequest
	c := a.order("keep [SERVICE]", "After a restore or an overrule, have hosts keep their stable release, in one service or in all, and end any interrupted rollout",
		func(ctx context.Context, key string, args []string) error {
			if request.Build != "" && (len(args) == 0 || request.Recorded) {
				return usageError("--build needs a SERVICE, and does not go with --recorded")
			}
			if err := a.client.RefreshMemberList(ctx); err != nil {
				return refusedError(err)
			}
			goals := goalcall.NewClient(a.id)
			defer goals.Close()
			if (len(args) == 0 || args[0] == fleet.AgentService) && !request.Recorded {
				if err := a.recordLostUpgrades(ctx, goals, key); err != nil {
					return refusedError(err)
				}
			}
			services, err := a.awaitingKeep(ctx, args)
			if err != nil {
				return refusedError(err)
			}
			var refusals []error
			for _, service := range services {
				order := proto.CloneOf(&request)
				order.Key, order.Service = partKey(key, "-"+service), service
				if err := a.keep(ctx, goals, order); errors.Is(err, errUnheard) {
					refusals = append(refusals, err)
				} else if client.Refused(err) {
					refusals = append(refusals, errors.New(client.Message(err)))
				} else if err != nil {
					return orderError(err, key)
				}
			}
			if len(refusals) > 0 {
				return &exitError{ExitRefused, errors.Join(refusals...)}
			}
			return nil
		})
	reasonFlag(c, &request.Reason)
	c.Flags().BoolVar(&request.Recorded, "recorded", false, "instead, send hosts back to what the controllers have on record")
	c.Flags().StringVar(&request.Build, "build", "", "instead, send hosts to this `build` without waves, with the newest settings")
	c.Flags().BoolVar(&request.Thaw, "thaw", false, "also thaw the services that show no other reason to be frozen")
	return a.onService(c)
}

// recordLostUpgrades creates the agents' service again if only relays or hosts know it. Unlike any other, it has no file that an operator could apply.
func (a *app) recordLostUpgrades(ctx context.Context, goals *goalcall.Client, key string) error {
	if _, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: fleet.AgentService}); connect.CodeOf(err) != connect.CodeNotFound {
		return err
	}
	nodes, _, err := a.relaysAndSomeHosts(ctx, "")
	if err != nil {
		return err
	}
	signed, goal := goals.Ask(ctx, fleet.AgentService, nodes).Newest, &api.Goal{}
	if signed == nil {
		return nil
	} else if err := a.id.Open(signed, goal); err != nil || goal.Deleted {
		return err
	}
	_, err = a.client.ApplyService(ctx, &api.ApplyServiceRequest{Key: partKey(key, "+agents"), Service: fleet.AgentSpec(upgradeWaves, upgradeBake)})
	a.preparations = a.client.CarriedOut()
	return err
}

// awaitingKeep returns the service that was named, or else all that wait. Data comes last, since its readers must have been kept.
func (a *app) awaitingKeep(ctx context.Context, named []string) (services []string, err error) {
	if len(named) > 0 {
		return named, nil
	}
	list, err := a.client.ListServices(ctx, &api.ListServicesRequest{})
	var data []string
	for _, s := range list.GetServices() {
		if s.AwaitsKeep && fleet.IsDataService(s.Service.Run) {
			data = append(data, s.Service.Name)
		} else if s.AwaitsKeep {
			services = append(services, s.Service.Name)
		}
	}
	services = append(services, data...)
	if err == nil && len(services) == 0 {
		a.notef("No service is waiting for that.")
	}
	return services, err
}

// relaysAndSomeHosts returns the nodes that are asked first for a goal, and whether any host of the service, or of the fleet, is left out.
func (a *app) relaysAndSomeHosts(ctx context.Context, service string) (nodes []*api.Node, more bool, err error) {
	list, err := a.client.ListHosts(ctx, &api.ListHostsRequest{Service: service, Limit: hostsListedForGoal})
	if err != nil {
		return nil, false, err
	}
	nodes, asked := slices.Clone(a.id.Servers(api.Role_ROLE_RELAY)), min(hostsAskedForGoal, len(list.Hosts))
	for i := range asked {
		nodes = append(nodes, list.Hosts[i*len(list.Hosts)/asked].Node)
	}
	return nodes, len(list.Hosts) > asked, nil
}

func (a *app) keep(ctx context.Context, goals *goalcall.Client, order *api.KeepRequest) error {
	nodes, more, err := a.relaysAndSomeHosts(ctx, order.Service)
	if err != nil {
		return err
	}
	said := goals.Ask(ctx, order.Service, nodes)
	if !order.Recorded && order.Build == "" && !everyRelayHasAGoal(nodes, said) && more {
		if nodes, said, err = a.askEveryHost(ctx, order.Service); err != nil {
			return err
		}
	}
	order.LastGoal = said.Newest
	if !order.Recorded && order.Build == "" {
		if unheard := mayHaveNewerGoal(nodes, said); len(unheard) > 0 {
			return fmt.Errorf("%w of %s: %s gave no answer. Start them, exclude a host that is gone with `fleetwave hosts exclude`, "+
				"or choose with --build or --recorded", errUnheard, order.Service, fleet.Line(strings.Join(unheard, ", "), fleet.MaxTroubleBytes))
		}
		if said.Newest == nil { // No host has ever had the service, so a record without a release is right.
			record, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: order.Service})
			if err != nil {
				return err
			}
			order.Recorded = record.Goal.GetStable() == nil
		}
	}
	now, err := a.client.Keep(ctx, order)
	if err != nil {
		return err
	}
	return a.show(now, func() { a.printKept(ctx, order.Service, now) })
}

var errUnheard = errors.New("too few relays and hosts have said what is the last goal")

func isRelay(n *api.Node) bool { return n.Role == api.Role_ROLE_RELAY }

func everyRelayHasAGoal(asked []*api.Node, said goalcall.Answers) bool {
	return slices.ContainsFunc(asked, isRelay) && !slices.ContainsFunc(slices.Concat(said.Silent, said.Empty), isRelay)
}

// askEveryHost asks the relays, and all hosts of a service, for its last goal.
func (a *app) askEveryHost(ctx context.Context, service string) (asked []*api.Node, said goalcall.Answers, err error) {
	list, err := a.allHosts(ctx, &api.ListHostsRequest{Service: service}, 0)
	if err != nil {
		return nil, said, err
	}
	asked = slices.Clone(a.id.Servers(api.Role_ROLE_RELAY))
	for _, host := range list.Hosts {
		asked = append(asked, host.Node)
	}
	for batch := range slices.Chunk(asked, hostsAskedAtOnce) {
		goals := goalcall.NewClient(a.id) // It keeps its connections until it is closed.
		more := goals.Ask(ctx, service, batch)
		goals.Close()
		said.Silent, said.Empty = append(said.Silent, more.Silent...), append(said.Empty, more.Empty...)
		if more.Epoch > said.Epoch {
			said.Newest, said.Epoch = more.Newest, more.Epoch
		}
	}
	return asked, said, nil
}

// mayHaveNewerGoal names the silent nodes that the answers cannot do without. Every goal has passed through a relay, so it is enough
// that each relay still has one. Otherwise only the hosts can tell, and no more may be silent than a success can do without.
func mayHaveNewerGoal(asked []*api.Node, said goalcall.Answers) (names []string) {
	if everyRelayHasAGoal(asked, said) {
		return nil
	}
	hosts := len(slices.DeleteFunc(slices.Clone(asked), isRelay))
	someHostAnswered := hosts > len(slices.DeleteFunc(slices.Clone(said.Silent), isRelay))
	for _, n := range said.Silent {
		if !someHostAnswered || !isRelay(n) && n.ExcludedBecause == "" {
			names = append(names, n.Name)
		}
	}
	if someHostAnswered && len(names) <= fleet.MayBeMissing(hosts) {
		return nil
	}
	return names
}

func (a *app) printKept(ctx context.Context, service string, now *api.GetServiceResponse) {
	if now.Goal.GetDeleted() {
		a.printf("%s had been deleted, and is again.", service)
		return
	}
	a.printf("%s has %s.", service, describeRelease(now.Goal.GetStable()))
	if refs := fleet.SecretRefs(now.Goal.GetStable().GetRun()); len(refs) > 0 {
		known, err := a.client.ListSecrets(ctx, &api.ListSecretsRequest{Service: service})
		for _, ref := range refs {
			if err == nil && !slices.ContainsFunc(known.Secrets, func(s *api.Secret) bool { return s.Id == ref.Id || s.Name == ref.Name && s.Version > ref.Version }) {
				a.printf("  Only its hosts still have secret %s, so no new host can start it: run `fleetwave secret set %s %[1]s`.", ref.Name, service)
			}
		}
	}
	if now.FrozenBecause != "" {
		a.printf("  It is frozen until %s: %s.", fleet.ThawCommand(service, now.FrozenBecause), now.FrozenBecause)
	}
}
