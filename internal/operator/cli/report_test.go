package cli

import (
	"testing"
	"time"
)

func TestSinceIsAPastDateOrATimeAgo(t *testing.T) {
	now := time.Date(2030, 3, 15, 10, 0, 0, 0, time.UTC)
	for text, day := range map[string]int{"7d": 8, "2w": 1, "12h": 14, "0d": 15, "2030-03-02": 2, "2030-03-03T23:00:00Z": 3} {
		if got, err := parseSince(text, now); err != nil || got.Day() != day {
			t.Errorf("%s is %v: %v", text, got, err)
		}
	}
	for _, text := range []string{"", "7", "-7d", "-1h", "2031-01-01", "99999999999d", "d"} {
		if got, err := parseSince(text, now); err == nil {
			t.Errorf("%q is taken for %v", text, got)
		}
	}
}
