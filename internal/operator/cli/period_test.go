package cli

import (
	"testing"
	"time"
)

func TestPeriodsMeanWhatPeopleSay(t *testing.T) {
	now := time.Date(2030, 1, 31, 9, 30, 0, 0, time.FixedZone("east", 3600))
	for p, want := range map[period]string{
		{"10m", ""}:                        "31 09:20:00 to -",
		{"2d", "1h"}:                       "29 09:30:00 to 31 08:30:00",
		{"09:05", "09:05"}:                 "31 09:05:00 to 31 09:06:00",
		{"14:00", "14:10"}:                 "30 14:00:00 to 30 14:11:00",
		{"23:50", "00:10"}:                 "30 23:50:00 to 31 00:11:00",
		{"", "14:05:30"}:                   "- to 30 14:05:31",
		{"2030-01-20 14:00", "14:10"}:      "20 14:00:00 to 20 14:11:00",
		{"2030-01-20", "2030-01-20"}:       "20 00:00:00 to 21 00:00:00",
		{"2030-01-31T08:00:00Z", ""}:       "31 09:00:00 to -",
		{"09:10", "09:00"}:                 "refused",
		{"2031-01-01", ""}:                 "refused",
		{"-5m", ""}:                        "refused",
		{"25:00", ""}:                      "refused",
		{"2030-01-20 14:00", "2030-01-19"}: "refused",
	} {
		show := func(ms int64) string {
			if ms == 0 {
				return "-"
			}
			return time.UnixMilli(ms).In(now.Location()).Format("02 15:04:05")
		}
		since, until, err := p.bounds(now)
		got := show(since) + " to " + show(until)
		if err != nil {
			got = "refused"
		}
		if got != want {
			t.Errorf("%v is %s, and not %s", p, got, want)
		}
	}
}
