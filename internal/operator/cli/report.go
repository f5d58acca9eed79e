package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

func (a *app) reportCommand() *cobra.Command {
	var since string
	var limit uint32
	c := command("report [SERVICE]", "Show lead time, frequency, failure rate and time to restore",
		a.connected(func(ctx context.Context, args []string) error {
			from, err := parseFirstDay(since, clock.Wall())
			if err != nil {
				return err
			}
			report, err := a.client.GetDeliveryReport(ctx, &api.DeliveryReportRequest{Service: optional(args), SinceUnixMs: from.UnixMilli()})
			if err != nil {
				return err
			}
			return a.show(report, func() { a.printReport(report, int(limit)) })
		}))
	c.Flags().StringVar(&since, "since", "30d", "the first day, in UTC: a `date` such as 2030-01-31, or a number of days or weeks with today, such as 7d or 4w")
	limitFlag(c, &limit, 20)
	return a.onService(c)
}

// parseFirstDay takes only whole days, since the sums are kept by the day.
func parseFirstDay(text string, now time.Time) (time.Time, error) {
	for unit, days := range map[string]int{"d": 1, "w": 7} {
		if n, err := strconv.ParseUint(strings.TrimSuffix(text, unit), 10, 16); err == nil && n > 0 && strings.HasSuffix(text, unit) {
			return now.UTC().AddDate(0, 0, 1-int(n)*days), nil
		}
	}
	if date, err := time.Parse(time.DateOnly, text); err == nil && !date.After(now) {
		return date, nil
	}
	return time.Time{}, usageError("--since %q must be a past date such as %s, or whole days such as 1d (today), 7d or 4w: the figures are kept by the day, in UTC",
		text, now.UTC().Format(time.DateOnly))
}

// printReport lists only the busiest services, unless the limit is zero.
func (a *app) printReport(report *api.DeliveryReport, limit int) {
	since := time.UnixMilli(report.SinceUnixMs).UTC().Format(time.DateOnly)
	if len(report.Services) == 0 {
		a.printf("No rollout of a new build has ended in that time.")
		return
	}
	listed := slices.Clone(report.Services)
	slices.SortStableFunc(listed, func(a, b *api.DeliveryFigures) int { return cmp.Compare(b.Deployments, a.Deployments) })
	if limit > 0 && len(listed) > limit {
		listed = listed[:limit]
		defer a.printf("These are the busiest of %d services. For all of them, add --limit 0.", len(report.Services))
	}
	t := newTable("SERVICE", "DEPLOYED", "A DAY", "COMMITS", "LEAD TIME", "FAILED", "ROLLED BACK AFTER")
	defer a.printf("The last column runs from a failed build's first wave until its rollback was decided. Hosts need some more time to go back.")
	add := func(name string, f *api.DeliveryFigures) {
		t.add(name, f.Deployments, fmt.Sprintf("%.2f", f.DeploymentsPerDay), f.LeadTime.GetCount(), describeDurations(f.LeadTime),
			fmt.Sprintf("%d (%.1f%%)", f.RolledBack+f.Withdrawn, 100*f.FailureRate), describeDurations(f.TimeToRestore))
	}
	for _, f := range listed {
		add(f.Service, f)
	}
	if len(report.Services) > 1 {
		add("all", report.Total)
	}
	a.printf("%s, from %s to today, in UTC. Each time is the median, with the 95th percentile in brackets.\n\n%s", count(report.Days, "day"), since, t)
}

func describeDurations(d *api.Durations) string {
	if d.GetCount() == 0 {
		return "-"
	}
	return fmt.Sprintf("%s (%s)", millis(d.MedianMs), millis(d.P95Ms))
}
