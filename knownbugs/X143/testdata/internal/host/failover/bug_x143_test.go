package failover

import (
	"testing"
	"time"
)

// Of 150 relays the host reaches nine, and only one of those has a leader.
func TestBugX143AHostFindsOneRelayOfVeryManyInTimeForARollback(t *testing.T) {
	roundTrip := func(region int) time.Duration {
		if region < 3 {
			return 300 * time.Millisecond
		}
		return 0
	}
	for seed := range uint64(100) {
		if took := searchTime(seed, 50, 3, 4000, true, roundTrip); took > 10*time.Minute {
			t.Fatalf("host %d took %v", seed, took)
		}
	}
}
