package cli

import (
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

// A period is the flags --since and --until.
type period struct{ since, until string }

const timeForms = "an age such as 10m or 2d, a time such as 14:05, or a date such as '2030-01-31 14:05'"

func (p *period) addFlags(c *cobra.Command) {
	c.Flags().StringVar(&p.since, "since", "", "begin at this `time`: "+timeForms)
	c.Flags().StringVar(&p.until, "until", "", "end with this `time`; 14:05 includes all of that minute")
}

func (p *period) isSet() bool { return p.since != "" || p.until != "" }

// bounds returns the first millisecond of the period, and the one after its last. Each is zero if its flag is not set.
func (p *period) bounds(now time.Time) (sinceMs, untilMs int64, err error) {
	var since time.Time
	if p.since != "" {
		var ok bool
		if since, _, ok = parseMoment(p.since, now); !ok {
			return 0, 0, usageError("--since %s must be %s", p.since, timeForms)
		} else if isTimeOfDay(p.since) && since.After(now) {
			since = since.AddDate(0, 0, -1)
		}
		if sinceMs = max(1, since.UnixMilli()); since.After(now) {
			return 0, 0, usageError("--since %s is in the future: it is %s now", p.since, now.Format("2006-01-02 15:04:05 MST"))
		}
	}
	if p.until == "" {
		return sinceMs, 0, nil
	}
	// A time of day is the first after the beginning or, without one, the last before now.
	day := now
	if p.since != "" && isTimeOfDay(p.until) {
		day = since.In(now.Location())
	}
	until, lasts, ok := parseMoment(p.until, day)
	switch {
	case !ok:
		return 0, 0, usageError("--until %s must be %s", p.until, timeForms)
	case !isTimeOfDay(p.until):
	case p.since == "" && until.After(now):
		until = until.AddDate(0, 0, -1)
	case p.since != "" && !until.Add(lasts).After(since) && !until.AddDate(0, 0, 1).After(now):
		until = until.AddDate(0, 0, 1)
	}
	if untilMs = max(1, until.Add(lasts).UnixMilli()); untilMs <= sinceMs {
		return 0, 0, usageError("--until %s is before --since %s", p.until, p.since)
	}
	return sinceMs, untilMs, nil
}

func isTimeOfDay(text string) bool {
	return strings.Contains(text, ":") && !strings.Contains(text, "-")
}

// momentForms are the layouts of a moment, each with how long that lasts.
var momentForms = []struct {
	layout string
	lasts  time.Duration
}{
	{time.RFC3339, time.Second}, {time.DateTime, time.Second}, {"2006-01-02 15:04", time.Minute},
	{"2006-01-02T15:04:05", time.Second}, {"2006-01-02T15:04", time.Minute}, {time.DateOnly, 24 * time.Hour},
}

// parseMoment reads an age, or a time in the zone of now. A time of day is on the day of now.
func parseMoment(text string, now time.Time) (at time.Time, lasts time.Duration, ok bool) {
	if days, err := strconv.ParseUint(strings.TrimSuffix(text, "d"), 10, 16); err == nil && strings.HasSuffix(text, "d") {
		return now.AddDate(0, 0, -int(days)), 0, true
	}
	if age, err := time.ParseDuration(text); err == nil {
		return now.Add(-age), 0, age >= 0
	}
	if isTimeOfDay(text) {
		text = now.Format(time.DateOnly) + " " + text
	}
	for _, form := range momentForms {
		if at, err := time.ParseInLocation(form.layout, text, now.Location()); err == nil {
			return at, form.lasts, true
		}
	}
	return time.Time{}, 0, false
}
