package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// These are the defaults of an upgrade.
var upgradeWaves, upgradeBake = []float64{1, 10, 100}, time.Minute

func (a *app) upgradeCommand() *cobra.Command {
	var (
		request = api.StartRolloutRequest{Service: fleet.AgentService, IfIdle: true}
		waves   []float64
		bake    time.Duration
		detach  bool
		finish  bool
	)
	c := a.order("upgrade [BINARY]...", "Roll out a new agent to every host, with one binary for each kind of processor",
		func(ctx context.Context, key string, paths []string) error {
			if finish {
				return a.finishUpgrade(ctx, key)
			}
			spec := fleet.AgentSpec(waves, bake)
			fleet.FillDefaults(spec)
			if err := fleet.CheckService(spec); err != nil {
				return usageError("%s", strings.ReplaceAll(err.Error(), "rollout.", "--"))
			}
			scratch, err := os.MkdirTemp("", "fleetwave-upgrade")
			if err != nil {
				return err
			}
			defer os.RemoveAll(scratch)
			build := filepath.Join(scratch, "agent")
			binaries, err := gather(paths, build)
			var repeated bool
			if err == nil {
				repeated, err = a.keyIsUsed(ctx, key, "")
			}
			if err == nil && !repeated {
				if err = a.checkUpgrade(ctx, binaries); err == nil {
					err = a.recordInstalledAgents(ctx, key, filepath.Join(scratch, fleet.AgentInstalledFile))
				}
			}
			if err == nil {
				_, err = a.client.ApplyService(ctx, &api.ApplyServiceRequest{Key: partKey(key, "-waves"), Service: spec})
			}
			if _, chosen := errors.AsType[*exitError](err); chosen {
				return err
			} else if err != nil {
				return refusedError(err)
			}
			a.preparations = a.client.CarriedOut()
			request.Key, request.Policy = key, spec.Policy
			return a.ship(ctx, &request, []string{build}, &programFlags{}, detach)
		})
	c.Flags().Float64SliceVar(&waves, "waves", upgradeWaves, "the `percentages` of hosts that each wave reaches, ending in 100")
	c.Flags().Lookup("waves").DefValue = "1,10,100"
	c.Flags().DurationVar(&bake, "bake", upgradeBake, "how long the new agents of each wave must stay healthy")
	c.Flags().BoolVar(&request.DespiteFreeze, "despite-freeze", false, "go ahead although upgrades are frozen, as they are after a rollback")
	c.Flags().BoolVarP(&detach, "detach", "d", false, "return once the stores have the binaries, without waiting for the rollout to end")
	c.Flags().BoolVar(&finish, "finish", false, "end the upgrade, once every machine has the new package: earlier nodes and commands are then refused for good")
	for _, flag := range []string{"waves", "bake", "despite-freeze", "detach"} {
		c.MarkFlagsMutuallyExclusive("finish", flag)
	}
	c.Args = func(c *cobra.Command, paths []string) error {
		if finish {
			return argumentsOf("upgrade")(c, paths)
		}
		return argumentsOf("upgrade BINARY...")(c, paths)
	}
	return c
}

func (a *app) finishUpgrade(ctx context.Context, key string) error {
	done, err := a.client.FinishUpgrade(ctx, &api.FinishUpgradeRequest{Key: key})
	if err != nil {
		return orderError(err, key)
	}
	return a.showf(done, "The upgrade is finished. Nodes and commands of earlier releases are now refused.")
}

// gather checks that the files are one version of Fleetwave for different processors, and makes a build of them in a new folder.
func gather(paths []string, dir string) (binaries []binary, err error) {
	if err := os.Mkdir(dir, 0o755); err != nil {
		return nil, err
	}
	for _, path := range paths {
		b, err := inspect(path)
		if err != nil {
			return nil, err
		}
		for _, other := range binaries {
			if other.processor == b.processor {
				return nil, fmt.Errorf("%s and %s are both for %s: give one binary for each kind of processor", other.path, path, b.processor)
			} else if other.version != b.version {
				return nil, fmt.Errorf("%s is version %s, but %s is %s", other.path, other.version, path, b.version)
			}
		}
		if err := copyBinary(path, filepath.Join(dir, fleet.AgentBinary(b.processor))); err != nil {
			return nil, err
		}
		binaries = append(binaries, b)
	}
	return binaries, os.WriteFile(filepath.Join(dir, fleet.AgentVersionFile), []byte(binaries[0].version+"\n"), 0o644)
}

func copyBinary(fromPath, toPath string) error {
	from, err := os.Open(fromPath)
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := os.OpenFile(toPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o755)
	if err != nil {
		return err
	}
	_, err = io.Copy(to, from)
	return errors.Join(err, to.Close())
}

// checkUpgrade compares the binaries with the controllers' versions and the hosts' processors.
func (a *app) checkUpgrade(ctx context.Context, binaries []binary) error {
	hosts, err := a.allHosts(ctx, &api.ListHostsRequest{}, 0)
	if err != nil {
		return err
	}
	version, controllers := binaries[0].version, a.id.Servers(api.Role_ROLE_CONTROLLER)
	answers, errs := probeAll(ctx, probeTimeout, controllers, a.describeController)
	if !slices.Contains(errs, nil) {
		return fmt.Errorf("no controller says which version it has: %w", errs[0])
	}
	for i, n := range controllers {
		if errs[i] != nil {
			a.notef("Warning: %s does not answer. Make sure that it has version %s before it returns.", n.Name, version)
		} else if fleet.IsNewer(version, answers[i].Version) {
			return fmt.Errorf("version %s is newer than the controller %s, which has %s: upgrade the controllers first, by their package",
				version, n.Name, describeVersion(answers[i].Version))
		}
	}
	warnings, err := checkProcessors(binaries, hosts.Hosts)
	for _, warning := range warnings {
		a.notef("Warning: %s.", warning)
	}
	return err
}

// checkProcessors names the hosts that none of the binaries is for. They stay as they are, and count as missing from the rollout.
func checkProcessors(binaries []binary, hosts []*api.HostStatus) (warnings []string, err error) {
	byProcessor, counted, newer := map[string][]*api.Node{}, 0, []*api.Node(nil)
	for _, h := range hosts {
		if h.Node.ExcludedBecause == "" {
			counted++
		}
		if h.Present {
			byProcessor[h.Processor] = append(byProcessor[h.Processor], h.Node)
		}
		if fleet.IsNewer(h.AgentVersion, binaries[0].version) {
			newer = append(newer, h.Node)
		}
	}
	for _, b := range binaries {
		if byProcessor[b.processor] == nil {
			err = fmt.Errorf("no host that is present can run %s, which is for %s", b.path, b.processor)
		}
		delete(byProcessor, b.processor)
	}
	missing := 0
	for _, processor := range slices.Sorted(maps.Keys(byProcessor)) {
		nodes, what := byProcessor[processor], "none of the binaries is for "+processor+", the processor of "
		if processor == "" {
			what = "only a newer package can upgrade the agent of "
		}
		warnings = append(warnings, what+nameSome(nodes))
		missing += len(slices.DeleteFunc(nodes, func(n *api.Node) bool { return n.ExcludedBecause != "" }))
	}
	if err == nil && missing > fleet.MayBeMissing(counted) {
		err = fmt.Errorf("%d of %s cannot be upgraded, which is too many for a success: give a binary for each kind of processor, "+
			"or see `fleetwave hosts exclude`", missing, count(counted, "host"))
	}
	if newer != nil {
		warnings = append(warnings, "a newer agent runs on "+nameSome(newer)+". Where it came from the package, it stays")
	}
	return warnings, err
}

func nameSome(nodes []*api.Node) string {
	var names []string
	for _, n := range nodes[:min(len(nodes), maxMissingShown)] {
		names = append(names, n.Name)
	}
	if len(nodes) > len(names) {
		names = append(names, "and more")
	}
	return count(len(nodes), "host") + ": " + strings.Join(names, ", ")
}

func describeVersion(version string) string {
	if version == "" {
		return "an unknown version"
	}
	return version
}

// recordInstalledAgents comes before a fleet's first upgrade. It rolls out a build that stands for each host's installed agent, and
// that changes nothing. The upgrade then has a good release to fall back on and to be rolled back to, like any other rollout.
//
// Another run may have got further since the service was read. So the orders take their keys from the upgrade's, and overtake nothing.
func (a *app) recordInstalledAgents(ctx context.Context, key, path string) error {
	request := &api.StartRolloutRequest{Key: partKey(key, "-first"), Service: fleet.AgentService, IfIdle: true, DespiteFreeze: true}
	if err := a.noteBeginning(ctx, request, nil); err != nil {
		return err
	}
	service, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: fleet.AgentService})
	if connect.CodeOf(err) != connect.CodeNotFound && err != nil || service.GetGoal().GetStable() != nil {
		return err
	}
	hosts, err := a.allHosts(ctx, &api.ListHostsRequest{}, 0)
	if err != nil {
		return err
	}
	if err := checkPresence(hosts.Hosts); err != nil {
		return err
	}
	if _, err := a.client.ApplyService(ctx, &api.ApplyServiceRequest{Key: partKey(key, "-setup"), Service: fleet.AgentSpec(nil, 0)}); err != nil {
		return err
	}
	a.notef("This is the first upgrade, so the installed agents are first recorded as the release to go back to.")
	if err := os.WriteFile(path, []byte("This build stands for the agent that is installed on each host.\n"), 0o644); err != nil {
		return err
	}
	aside := *a // Standard output is for the upgrade itself.
	aside.stdout = a.stderr
	err = aside.ship(ctx, request, []string{path}, &programFlags{}, false)
	if exit, ok := errors.AsType[*exitError](err); ok && exit.code == ExitUnknown {
		return &exitError{ExitUnknown, fmt.Errorf("the installed agents may still be being recorded, and the upgrade itself has not begun: "+
			"to go on, repeat it with --key %s", key)}
	} else if err != nil {
		return fmt.Errorf("the installed agents could not be recorded: see `fleetwave history %s`", fleet.AgentService)
	}
	return nil
}

// checkPresence refuses a first upgrade that would only wait for silent hosts.
func checkPresence(hosts []*api.HostStatus) error {
	var silent []*api.Node
	counted := 0
	for _, h := range hosts {
		if h.Node.ExcludedBecause != "" {
			continue
		}
		if counted++; !h.Present {
			silent = append(silent, h.Node)
		}
	}
	if len(silent) <= fleet.MayBeMissing(counted) {
		return nil
	}
	return fmt.Errorf("a first upgrade must record the installed agents, but nothing is heard from %s. Bring them back, or see `fleetwave hosts exclude`",
		nameSome(silent))
}

// describeVersions says which agent a host runs, and which supervisors if any of them differs.
func describeVersions(h *api.HostStatus) string {
	others := slices.DeleteFunc(slices.Clone(h.SupervisorVersions), func(v string) bool { return v == h.AgentVersion })
	if len(others) == 0 {
		return h.AgentVersion
	}
	return h.AgentVersion + " (supervisor " + strings.Join(others, ", ") + ")"
}

// versions reports which versions the hosts run.
func (c *checkup) versions(leader *api.DescribeResponse) {
	list := func(hosts map[string]uint32) string {
		var parts []string
		for _, version := range slices.Sorted(maps.Keys(hosts)) {
			parts = append(parts, hostsSentence(version)+" on "+count(hosts[version], "host"))
		}
		return strings.Join(parts[:min(len(parts), maxProblemsShown)], ", ")
	}
	agents := slices.Collect(maps.Keys(leader.AgentVersions))
	switch text := "the leader has " + describeVersion(leader.Version) + ", and agents have " + list(leader.AgentVersions); {
	case len(agents) == 0:
	case slices.ContainsFunc(agents, func(v string) bool { return fleet.IsNewer(v, leader.Version) }):
		c.find(warning, "versions", "%s: upgrade the controllers, which must not be older than any agent", text)
	case len(agents) > 1 || agents[0] != leader.Version:
		c.find(note, "versions", "%s: see `fleetwave upgrade`", text)
	default:
		c.find(fine, "versions", "%s", text)
	}
	old := maps.Clone(leader.SupervisorVersions)
	maps.DeleteFunc(old, func(version string, _ uint32) bool {
		return slices.Contains(agents, version) && !slices.ContainsFunc(agents, func(v string) bool { return fleet.IsNewer(v, version) })
	})
	if len(old) > 0 {
		c.find(note, "versions", "supervisors have %s. Each follows its agent once its program is healthy, and its clients have had one drain. If one does not, drain its host", list(old))
	}
}
