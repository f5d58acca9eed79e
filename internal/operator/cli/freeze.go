package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func (a *app) freezeCommand() *cobra.Command {
	var wholeFleet bool
	var reason, until string
	c := a.order("freeze [SERVICE]", "Stop the commits of a service, or of the whole fleet, from rolling out",
		func(ctx context.Context, key string, args []string) error {
			switch {
			case wholeFleet == (len(args) > 0):
				return usageError(serviceOrFleet)
			case wholeFleet:
				return a.freezeFleet(ctx, &api.FreezeFleetRequest{Key: key, Reason: reason}, until)
			case a.running.Flags().Changed("until"):
				return usageError("--until goes with --fleet: a service stays frozen until it is thawed")
			}
			done, err := a.client.Freeze(ctx, &api.ServiceOrder{Key: key, Service: args[0], Reason: reason})
			if err != nil {
				return orderError(err, key)
			}
			return a.showf(done, "Froze %s. Commits queue until `fleetwave thaw %[1]s`.", args[0])
		})
	reasonFlag(c, &reason)
	c.Flags().BoolVar(&wholeFleet, "fleet", false, "freeze every service, including those that are created meanwhile")
	c.Flags().StringVar(&until, "until", "", "with --fleet: thaw it after a `time` such as 4h or 3d, or at one such as '2030-01-31 09:00', in your zone")
	return required(a.onService(c), "reason")
}

const serviceOrFleet = "give either SERVICE or --fleet"

func (a *app) freezeFleet(ctx context.Context, order *api.FreezeFleetRequest, until string) (err error) {
	if a.running.Flags().Changed("until") {
		if order.UntilUnixMs, order.ForMs, err = parseUntil(until, time.Local); err != nil {
			return err
		}
	}
	done, err := a.client.FreezeFleet(ctx, order)
	if err != nil {
		return orderError(err, order.Key)
	}
	return a.show(done, func() { a.printFleetFreezes(ctx) })
}

// parseUntil returns a time or a duration. A duration is left for the leader to add, so that a repeat of the order is the same order.
func parseUntil(text string, zone *time.Location) (unixMs, forMs int64, err error) {
	if days, err := strconv.ParseUint(strings.TrimSuffix(text, "d"), 10, 16); err == nil && days > 0 && strings.HasSuffix(text, "d") {
		return 0, int64(days) * (24 * time.Hour).Milliseconds(), nil
	}
	if lasts, err := time.ParseDuration(text); err == nil && lasts >= time.Millisecond {
		return 0, lasts.Milliseconds(), nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime, "2006-01-02 15:04", "2006-01-02T15:04"} {
		if at, err := time.ParseInLocation(layout, text, zone); err == nil && at.UnixMilli() > 0 {
			return at.UnixMilli(), 0, nil
		}
	}
	return 0, 0, usageError("--until %q must be a duration such as 4h or 3d, or a date with a time such as '2030-01-31 09:00'", text)
}

func (a *app) thawFleet(ctx context.Context, asked *api.ServiceOrder) error {
	if asked.ReplaceHotfix || asked.ShipAgain {
		return usageError("--replace-hotfix and --ship-again are about one service, and do not go with --fleet")
	}
	order := &api.ThawFleetRequest{Key: asked.Key, Reason: asked.Reason, All: asked.All}
	if asked.Freeze != "" {
		order.Freezes = strings.Split(asked.Freeze, ",")
	} else if err := a.aimAtFleetFreezes(ctx, order); err != nil {
		return err
	}
	done, err := a.client.ThawFleet(ctx, order)
	if err != nil {
		return orderError(err, order.Key)
	}
	return a.show(done, func() { a.printFleetFreezes(ctx) })
}

// aimAtFleetFreezes is aim for the order to thaw the fleet.
func (a *app) aimAtFleetFreezes(ctx context.Context, order *api.ThawFleetRequest) error {
	now, err := a.client.GetFleetFreezes(ctx, &api.GetFleetFreezesRequest{})
	if err != nil {
		return refusedError(err)
	}
	for _, freeze := range now.Freezes {
		order.Freezes = append(order.Freezes, freeze.Id)
	}
	if repeated, err := a.keyIsUsed(ctx, order.Key, ""); err != nil || repeated || !a.keyGiven || len(order.Freezes) == 0 {
		return err
	}
	return refusedError(fmt.Errorf("with --key an order must name its target, so that a repeat cannot hit a newer one. "+
		"The fleet is now frozen %s. If that is the freeze to end, add --freeze %s", printable(fleet.DescribeFleetFreezes(now.Freezes)), strings.Join(order.Freezes, ",")))
}

// printFleetFreezes says how the fleet stands after an order. That is right even if the order was a repeat, or another has followed it.
func (a *app) printFleetFreezes(ctx context.Context) {
	var now *api.FleetFreezes
	bestEffort(ctx, func(ctx context.Context) (err error) {
		now, err = a.client.GetFleetFreezes(ctx, &api.GetFleetFreezesRequest{})
		return err
	})
	switch {
	case now == nil:
		a.printf("The order was carried out. See `fleetwave status`.")
	case len(now.Freezes) > 0:
		a.printf("The fleet is frozen %s.", printable(fleet.DescribeFleetFreezes(now.Freezes)))
		a.printf("Running rollouts finish, and commits queue. `fleetwave thaw --fleet` ends the freeze.")
	case len(now.FrozenServices) > 0:
		a.printf("The fleet is thawed. These services stay frozen for reasons of their own: %s.", fleet.FirstNames(now.FrozenServices))
	default:
		a.printf("The fleet is thawed.")
	}
}
