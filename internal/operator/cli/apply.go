package cli

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/operator/servicefile"
)

// An application is one service of a file, and what applying it will do.
type application struct {
	service  *api.Service
	changes  []settingChange
	move     hostMove
	key      string
	repeated bool // the key has been used
}

// rank puts data that leaves some hosts last, because its readers must leave them first.
func (next application) rank() int {
	if fleet.IsDataService(next.service.Run) && next.move.Leaving > 0 {
		return 1
	}
	return 0
}

func (a *app) applyCommand() *cobra.Command {
	var retry, hold, endHold, allowStop, takeBack, abandonData bool
	var ifVersion int32
	c := a.order("apply FILE", "Create or change the services in a file", func(ctx context.Context, key string, args []string) error {
		services, err := servicefile.ReadAll(args[0])
		if err != nil {
			return err
		}
		if hold && endHold {
			return usageError("give either --hold or --end-hold")
		}
		if ifVersion >= 0 && len(services) > 1 {
			return usageError("--if-version is about one service, and %s has several", args[0])
		}
		if abandonData && len(services) > 1 {
			return usageError("--abandon-data is about one service, and %s has several", args[0])
		}
		// Each service is an order of its own. So all that can be checked is checked before the first is given.
		digest := groupDigest(services)
		if len(services) > 1 {
			// Version 0.3.0 has left receipts with no digest, and with the name in the first service's key too.
			if used, err := a.keyIsUsed(ctx, partKey(key, "/"+services[0].Name), services[0].Name); err != nil {
				return err
			} else if used {
				digest = nil
			}
		}
		applications := make([]application, len(services))
		for i, service := range services {
			// The first has the command's own key, so that a used key is noticed however many services the file has.
			ownKey := key
			if i > 0 || len(services) > 1 && digest == nil {
				ownKey = partKey(key, "/"+service.Name)
			}
			if used, err := a.keyIsUsed(ctx, ownKey, service.Name); err != nil {
				return err
			} else if used {
				applications[i] = application{service: service, repeated: true}
			} else if applications[i], err = a.prepare(ctx, service, allowStop); err != nil {
				return refusedError(err)
			} else if i > 0 {
				if err := a.pinSecrets(ctx, proto.CloneOf(service)); err != nil {
					return refusedError(err)
				}
			}
			applications[i].key = ownKey
		}
		if len(services) > 1 && !applications[0].repeated {
			if err := a.checkReferences(ctx, services); err != nil {
				return refusedError(err)
			}
		}
		slices.SortStableFunc(applications, func(a, b application) int { return a.rank() - b.rank() })
		for i, next := range applications {
			request := &api.ApplyServiceRequest{
				Key: next.key, Service: next.service, Retry: retry, RollOut: !hold, KeepOthersChanges: !takeBack, GroupDigest: digest,
				AbandonData: abandonData, KeepHold: !endHold, Copy: nameOfCopy(args[0]),
			}
			if ifVersion >= 0 {
				request.IfFileVersion = new(uint32(ifVersion))
			}
			applied, err := a.client.ApplyService(ctx, request)
			if err != nil && len(services) > 1 {
				a.notef("Stopped at %s, after applying %d of the file's %d services.", next.service.Name, i, len(services))
			}
			if err != nil {
				return orderError(err, key)
			}
			if next.repeated {
				a.notef(repeatNote)
			}
			if err := a.show(applied, func() { a.printApplied(ctx, args[0], next, applied, retry) }); err != nil {
				return err
			}
		}
		return nil
	})
	holdFlag(c, &hold)
	c.Flags().BoolVar(&endHold, "end-hold", false, "roll out now the settings in the file that have been held for the next build")
	c.Flags().BoolVar(&takeBack, "take-back", false, "apply a file that undoes a recent change which was not made in this copy of it")
	c.Flags().Int32Var(&ifVersion, "if-version", -1, "apply only if the service is still at the `version` that plan showed")
	c.Flags().BoolVar(&retry, "retry", false, "send the file's settings out again if they were rejected, or else lift the bars of verdicts under other settings")
	c.Flags().BoolVar(&abandonData, "abandon-data", false, "apply a file under which the home is data no longer, or that drops the folder of a release which was rolled back; no file is deleted")
	c.Flags().BoolVar(&allowStop, "allow-stop", false, "apply a hosts section that stops the service on most of its hosts")
	return c
}

// nameOfCopy tells one copy of a file from any other, without giving its path away. It is empty for a pipe, which may be any copy.
func nameOfCopy(path string) string {
	machine, _ := os.Hostname()
	path, err := filepath.Abs(path)
	if info, statErr := os.Stat(path); err != nil || statErr != nil || !info.Mode().IsRegular() || strings.HasPrefix(path, "/dev/std") {
		return ""
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %d %q", machine, os.Getuid(), path))
	return hex.EncodeToString(digest[:8])
}

// groupDigest identifies the services of a file that has several.
func groupDigest(services []*api.Service) []byte {
	if len(services) == 1 {
		return nil
	}
	digest := sha256.New()
	for _, service := range services {
		encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(service) // Its order will meet any error again.
		fmt.Fprintf(digest, "%d %s", len(encoded), encoded)
	}
	return digest.Sum(nil)
}

func (a *app) prepare(ctx context.Context, service *api.Service, allowStop bool) (application, error) {
	next := application{service: service}
	current, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: service.Name})
	if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodePermissionDenied { // The order will say why not.
		return next, nil
	} else if err != nil {
		return next, err
	}
	next.changes = diffServices(current.Service, service)
	if next.move, err = a.hostsMoved(ctx, current, service); err == nil && next.move.stopsMost() && !allowStop {
		err = fmt.Errorf("%s: with this hosts section, %s. If that is meant, add --allow-stop", service.Name, next.move)
	}
	return next, err
}

func (a *app) printApplied(ctx context.Context, path string, done application, applied *api.ApplyServiceResponse, retry bool) {
	service, changes, move := done.service, done.changes, done.move
	a.printf("Applied %s, for %s.", service.Name, count(applied.HostCount, "host"))
	for _, change := range changes {
		a.printf("  %s", change)
	}
	if move.Leaving+move.Joining > 0 {
		a.printf("Now %s.", move)
	} else if applied.HostCount == 0 {
		a.printf("No host matches yet: compare its hosts section with `fleetwave hosts`.")
	}
	if fleet.HomeOf(service.Run) != api.Run_HOME_DATA {
		if now, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: service.Name}); err == nil && now.Goal.GetHomeIsData() {
			a.printf("Its home is %s.", homeIsDataUnstated)
		}
	}
	if namesOnly(service) {
		a.printf("It has no canaries, so %s.", namedNotReverted)
	}
	if applied.NeedsRollout {
		if applied.PendingSettings == nil || applied.PendingSettings.WithdrawnWith == "" {
			a.printf("The run section has changed.")
		}
		a.printOutlook(service.Name, applied.PendingSettings)
		if rejectedWith := applied.SettingsWithdrawnWith; rejectedWith != "" && rejectedWith == applied.PendingSettings.GetWithdrawnWith() {
			a.printf("To try them again, run `fleetwave apply %s --retry`.", path)
		} else if rejectedWith != "" {
			a.printf("The settings that were applied last were withdrawn with rollout %s: "+
				"make sure that this file does not bring their fault back.", applied.SettingsWithdrawnWith)
		}
	}
	switch builds := applied.BarredBuilds; {
	case len(builds) > 0 && retry:
		a.printf("Lifted the bars that were set under other settings, on %s:", count(len(builds), "build"))
		a.printBuilds(builds)
		a.printHowToRetry(a.fetchService(ctx, service.Name))
	case len(builds) > 0:
		a.printf("Under the settings that these replace, Fleetwave barred %s:", count(len(builds), "build"))
		a.printBuilds(builds)
		a.printf("If the settings were at fault, run `fleetwave apply %s --retry` to lift all of these bars, "+
			"or `fleetwave unbar` to lift one.", path)
	case retry && applied.SettingsWithdrawnWith == "":
		a.printf("No build is barred under other settings than these, so no bar was lifted. An operator's bar needs `fleetwave unbar`.")
	}
}

// A hostMove is what a new hosts section does to a service that is running.
type hostMove struct {
	Leaving int `json:"hosts_leaving,omitempty"`
	Joining int `json:"hosts_joining,omitempty"`
	before  int
}

func (m hostMove) stopsMost() bool { return 2*m.Leaving > m.before }

func (m hostMove) String() string {
	return fmt.Sprintf("%d of its %s will stop the service at once, and %d will start it", m.Leaving, count(m.before, "host"), m.Joining)
}

func (a *app) hostsMoved(ctx context.Context, current *api.GetServiceResponse, next *api.Service) (move hostMove, err error) {
	runsNowhere := current.GetGoal().GetStable() == nil && current.GetActiveRollout() == ""
	if runsNowhere || proto.Equal(current.Service.Hosts, next.Hosts) {
		return move, nil
	}
	all, err := a.allHosts(ctx, &api.ListHostsRequest{OnlyNodes: true}, 0)
	for _, h := range all.GetHosts() {
		runs, willRun := fleet.Selects(current.Service.Hosts, h.Node), fleet.Selects(next.Hosts, h.Node)
		if runs {
			move.before++
		}
		if runs && !willRun {
			move.Leaving++
		} else if willRun && !runs {
			move.Joining++
		}
	}
	return move, err
}

const homeIsDataUnstated = "data, although its file does not say so. State `home: data` or, if it keeps nothing there, another home, with `fleetwave apply FILE --abandon-data`"

const namedNotReverted = "a commit that fails on hosts is named as the likely culprit, but is not reverted"

// namesOnly reports whether a service asks for reverts, but lacks the canaries on which a program's trial is held.
func namesOnly(service *api.Service) bool {
	return fleet.RevertsCulprits(service.Source) && service.Policy.GetCanary() == nil
}

// maxBuildsShown bounds the list that apply prints. With --json the list is complete.
const maxBuildsShown = 20

func (a *app) printBuilds(oldestFirst []string) {
	hidden := max(0, len(oldestFirst)-maxBuildsShown)
	for _, build := range slices.Backward(oldestFirst[hidden:]) {
		a.printf("  %s", short(build))
	}
	if hidden > 0 {
		a.printf("  and %d older ones", hidden)
	}
}
