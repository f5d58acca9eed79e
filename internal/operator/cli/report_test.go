package cli

import (
	"testing"
	"time"
)

func TestSinceIsAPastDateOrWholeDays(t *testing.T) {
	now := time.Date(2030, 3, 15, 10, 0, 0, 0, time.UTC)
	for text, day := range map[string]int{"7d": 9, "2w": 2, "1d": 15, "2030-03-02": 2} {
		if got, err := parseFirstDay(text, now); err != nil || got.Day() != day {
			t.Errorf("%s is %v: %v", text, got, err)
		}
	}
	for _, text := range []string{"", "7", "-7d", "12h", "0d", "2030-03-03T23:00:00Z", "2031-01-01", "99999999999d", "d"} {
		if got, err := parseFirstDay(text, now); err == nil {
			t.Errorf("%q is taken for %v", text, got)
		}
	}
}

func TestAFreezeEndsAfterADurationOrAtADateWithATime(t *testing.T) {
	paris := time.FixedZone("", 3600)
	nine := time.Date(2030, 1, 31, 8, 0, 0, 0, time.UTC).UnixMilli()
	for text, want := range map[string][2]int64{"90m": {0, 5_400_000}, "2d": {0, 172_800_000}, "2030-01-31 09:00": {nine, 0}, "2030-01-31T08:00:00Z": {nine, 0}} {
		if at, lasts, err := parseUntil(text, paris); err != nil || [2]int64{at, lasts} != want {
			t.Errorf("%s is %d, %d: %v", text, at, lasts, err)
		}
	}
	for _, text := range []string{"", "0s", "0d", "-1h", "2030-01-31", "09:00", "monday"} {
		if _, _, err := parseUntil(text, paris); err == nil {
			t.Errorf("%q is taken", text)
		}
	}
}
