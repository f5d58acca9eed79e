package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

func (a *app) reportCommand() *cobra.Command {
	var since string
	c := command("report [SERVICE]", "Show lead time, frequency, failure rate and time to restore",
		a.connected(func(ctx context.Context, args []string) error {
			from, err := parseSince(since, clock.Wall())
			if err != nil {
				return err
			}
			report, err := a.client.GetDeliveryReport(ctx, &api.DeliveryReportRequest{Service: optional(args), SinceUnixMs: from.UnixMilli()})
			if err != nil {
				return err
			}
			return a.show(report, func() { a.printReport(report) })
		}))
	c.Flags().StringVar(&since, "since", "30d", "the first day, in UTC: a `date` such as 2030-01-31, or a time ago such as 12h, 7d or 4w")
	return a.onService(c)
}

func parseSince(text string, now time.Time) (time.Time, error) {
	for unit, days := range map[string]int{"d": 1, "w": 7} {
		if n, err := strconv.ParseUint(strings.TrimSuffix(text, unit), 10, 16); err == nil && strings.HasSuffix(text, unit) {
			return now.AddDate(0, 0, -int(n)*days), nil
		}
	}
	if ago, err := time.ParseDuration(text); err == nil && ago >= 0 {
		return now.Add(-ago), nil
	}
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if date, err := time.Parse(layout, text); err == nil && !date.After(now) {
			return date, nil
		}
	}
	return time.Time{}, usageError("--since %q must be a past date such as %s, or a time ago such as 12h, 7d or 4w", text, now.UTC().Format(time.DateOnly))
}

func (a *app) printReport(report *api.DeliveryReport) {
	since := time.UnixMilli(report.SinceUnixMs).UTC().Format(time.DateOnly)
	if len(report.Services) == 0 {
		a.printf("No rollout has ended since the start of %s, in UTC.", since)
		return
	}
	t := newTable("SERVICE", "DEPLOYED", "A DAY", "COMMITS", "LEAD TIME", "FAILED", "RESTORED IN")
	add := func(name string, f *api.DeliveryFigures) {
		t.add(name, f.Deployments, fmt.Sprintf("%.2f", f.DeploymentsPerDay), f.LeadTime.GetCount(), describeDurations(f.LeadTime),
			fmt.Sprintf("%d (%.1f%%)", f.RolledBack+f.Withdrawn, 100*f.FailureRate), describeDurations(f.TimeToRestore))
	}
	for _, f := range report.Services {
		add(f.Service, f)
	}
	if len(report.Services) > 1 {
		add("all", report.Total)
	}
	a.printf("Since the start of %s, in UTC. Each time is the median, with the 95th percentile in brackets.\n\n%s", since, t)
}

func describeDurations(d *api.Durations) string {
	if d.GetCount() == 0 {
		return "-"
	}
	return fmt.Sprintf("%s (%s)", millis(d.MedianMs), millis(d.P95Ms))
}
