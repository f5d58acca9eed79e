package fleet

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestAWindowOpensOnItsDaysAndMayCloseOnTheNext(t *testing.T) {
	fridayNight := &api.Window{Days: []uint32{5}, FromMinute: 22 * 60, ToMinute: 2 * 60, Zone: "Europe/Paris"}
	for utc, want := range map[string]bool{
		"2027-01-01 00:30:00": false, "2027-01-01 20:59:00": false, "2027-01-01 21:00:00": true,
		"2027-01-02 00:59:00": true, "2027-01-02 01:00:00": false, "2027-01-02 21:00:00": false,
		"2027-07-02 20:00:00": true, // in summer time
	} {
		at, _ := time.Parse(time.DateTime, utc)
		if open, err := WindowIsOpen(fridayNight, at); open != want || err != nil {
			t.Errorf("at %s the window is open: %v, %v", utc, open, err)
		}
	}
}
