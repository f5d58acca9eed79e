package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// tipSeenWithin is how long `accept` waits for a builder to report its tip, so that it can follow `git push --force` in a script.
	tipSeenWithin = 5 * time.Second
	tipPoll       = 200 * time.Millisecond
)

func (a *app) acceptCommand() *cobra.Command {
	var service, reason string
	c := a.order("accept COMMIT", "Follow a branch that has been force-pushed to this tip", func(ctx context.Context, key string, args []string) error {
		services, err := a.servicesAtTip(ctx, service, args[0])
		if err != nil {
			return err
		}
		for _, name := range services {
			order := &api.CommitOrder{Key: key, Service: name, Commit: args[0], Reason: reason}
			if service == "" {
				order.Key += "-" + name
			}
			answer, err := a.client.AcceptTip(ctx, order)
			if err != nil {
				return orderError(err, key)
			}
			err = a.showf(answer, "%[2]s follows its branch to %[1]s, and drops the commits which that lacks. See `fleetwave where %[1]s --wait 30m`.",
				fleet.Short(args[0]), name)
			if err != nil {
				return err
			}
		}
		return nil
	})
	a.serviceFlag(c, &service, "the `service`. Default: every one whose branch waits at that tip")
	reasonFlag(c, &reason)
	return c
}

// servicesAtTip returns the service that is named or else all whose builders have seen a tip. It gives the others a moment to see it.
func (a *app) servicesAtTip(ctx context.Context, named, tip string) ([]string, error) {
	isTip := func(id string) bool { return strings.HasPrefix(id, tip) }
	for began := time.Now(); ; {
		list, err := a.client.ListServices(ctx, &api.ListServicesRequest{})
		if err != nil {
			return nil, refusedError(err)
		}
		var names []string
		var seen, unseen []*api.Source
		for _, s := range list.Services {
			switch name, src := s.Service.GetName(), s.Service.GetSource(); {
			case src == nil || named != "" && name != named:
			case isTip(s.Head) || slices.ContainsFunc(s.WaitingTips, isTip):
				names, seen = append(names, name), append(seen, src)
			default:
				unseen = append(unseen, src)
			}
		}
		maySee := func(src *api.Source) bool {
			return len(seen) == 0 || slices.ContainsFunc(seen, func(other *api.Source) bool { return fleet.SameBranch(src, other) })
		}
		switch {
		case slices.ContainsFunc(unseen, maySee) && time.Since(began) < tipSeenWithin && wait.Sleep(ctx, tipPoll):
		case named != "":
			return []string{named}, nil // The controllers say what is wrong, or give a repeated order its first answer.
		case len(names) == 0:
			return nil, refusedError(fmt.Errorf("no service's branch waits at %s: `fleetwave status` shows those that wait", tip))
		default:
			return names, nil
		}
	}
}
