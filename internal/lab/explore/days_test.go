package explore

import (
	"fmt"
	"sync"
	"testing"

	"github.com/fleetwave/fleetwave/internal/lab/day"
)

func TestNoOrdinaryDayBeliesWhatOperatorsWereTold(t *testing.T) {
	var lock sync.Mutex
	total := Counts{}
	t.Run("seeds", func(t *testing.T) {
		for seed := range uint64(40) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				report := RunDay(day.Draw(seed), nil)
				for _, violation := range report.Violations {
					t.Errorf("%s; replay with `fleetwave-lab explore --days --shrink --seed %d`", violation, seed)
				}
				lock.Lock()
				defer lock.Unlock()
				total.Add(report.Counts)
			})
		}
	})
	for _, what := range []string{OrdersConfirmed, OrdersRefused, Successes, Rollbacks, Withdrawals, Restores, Rests} {
		if total[what] == 0 {
			t.Errorf("the days had no %s", what)
		}
	}
	if total[RestsMissed]*10 > total[Rests] {
		t.Errorf("the fleet seldom came to rest, so much went unjudged:\n%v", total)
	}
}

func TestADayReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		if first, second := RunDay(day.Draw(seed), nil), RunDay(day.Draw(seed), nil); first.Digest != second.Digest {
			t.Errorf("seed %d gave the digests %x and %x", seed, first.Digest, second.Digest)
		}
	}
}
