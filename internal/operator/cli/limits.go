package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func (a *app) limitsCommand() *cobra.Command {
	c := command("limits", "Show or set the bandwidth caps for distributing builds",
		a.connected(func(ctx context.Context, _ []string) error {
			limits, err := a.currentLimits(ctx)
			if err != nil {
				return err
			}
			return a.showLimits(limits)
		}))

	var (
		host, wan float64
		links     []string
		set       *cobra.Command
	)
	set = a.order("set", "Change the given caps, in Mbit/s; 0 removes a cap",
		func(ctx context.Context, key string, _ []string) error {
			before, err := a.currentLimits(ctx)
			if err != nil {
				return refusedError(err)
			}
			limits := &api.Limits{}
			if set.Flags().Changed("host") {
				limits.HostMbit, limits.Only = host, append(limits.Only, "host")
			}
			if set.Flags().Changed("wan") {
				limits.WanMbit, limits.Only = wan, append(limits.Only, "wan")
			}
			for _, link := range links {
				if err := setLink(limits, link); err != nil {
					return err
				}
			}
			if _, err := a.client.SetLimits(ctx, &api.SetLimitsRequest{Key: key, Limits: limits}); err != nil {
				return orderError(err, key)
			}
			if now, err := a.currentLimits(ctx); err == nil {
				return a.showLimits(now)
			}
			return a.showLimits(fleet.ChangeCaps(before, limits))
		})
	set.Flags().Float64Var(&host, "host", 0, "the cap for each host, in `Mbit/s`")
	set.Flags().Float64Var(&wan, "wan", 0, "the cap between each pair of regions, in `Mbit/s`")
	set.Flags().StringArrayVar(&links, "link",
		nil, "the cap between two regions, as `REGION,REGION=MBIT`; leave MBIT out to use --wan for them again")
	set.MarkFlagsOneRequired("host", "wan", "link")
	c.AddCommand(set)
	return c
}

func (a *app) currentLimits(ctx context.Context) (*api.Limits, error) {
	err := a.client.RefreshMemberList(ctx)
	limits := &api.Limits{}
	proto.Merge(limits, a.id.MemberList().Limits)
	return limits, err
}

func setLink(limits *api.Limits, spec string) error {
	pair, value, hasValue := strings.Cut(spec, "=")
	a, b, isPair := strings.Cut(pair, ",")
	mbit, err := strconv.ParseFloat(value, 64)
	if !hasValue || !isPair || value != "" && err != nil {
		return usageError("--link %s must be REGION,REGION=MBIT", spec)
	}
	if slices.Contains(limits.Only, a+","+b) || slices.Contains(limits.Only, b+","+a) {
		return usageError("--link is given twice for %s", pair)
	}
	limits.Only = append(limits.Only, pair)
	if value != "" {
		limits.WanOverrides = append(limits.WanOverrides, &api.WanLimit{RegionA: a, RegionB: b, Mbit: mbit})
	}
	return nil
}

func (a *app) showLimits(limits *api.Limits) error {
	t := newTable()
	add := func(what string, mbit float64) {
		if mbit == 0 {
			t.add(what, "no cap")
		} else {
			t.addf(what, "%g Mbit/s", mbit)
		}
	}
	add("Each host", limits.HostMbit)
	add("Between regions", limits.WanMbit)
	for _, l := range limits.WanOverrides {
		add(fmt.Sprintf("Between %s and %s", l.RegionA, l.RegionB), l.Mbit)
	}
	return a.showf(limits, "%s", t)
}
