package reports

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestPostponedWorkChangesNoAnswer(t *testing.T) {
	t.Parallel()
	const services, relays, numbers = 300, 3, 1_000_000
	random, merged := rand.New(rand.NewPCG(1, 2)), NewRelays(withServices(t, numbers, services).State, 0)
	facts := []fact{{kind: api.Fact_KIND_HEALTHY, subject: "a"}, {kind: api.Fact_KIND_HOLDS, subject: "a"}}
	someHosts := func(most int) *roaring.Bitmap { // Some are lists, and some bitmaps.
		hosts := roaring.New()
		for range random.IntN(most + 1) {
			hosts.Add(1 + 2000*random.Uint32N(60))
		}
		return hosts
	}
	var present [relays]roaring.Bitmap
	var said [relays][services][2]roaring.Bitmap
	behind := 0
	for round := range 80 {
		i := random.IntN(relays)
		if random.IntN(2) == 0 {
			merged.workOnMoves = stepBudget
		}
		if random.IntN(40) == 0 {
			merged.RelayLost(fmt.Sprint(i))
			present[i], said[i] = roaring.Bitmap{}, [services][2]roaring.Bitmap{}
		}
		present[i].Xor(someHosts(12))
		summary := &api.Summary{PresentHosts: fleet.EncodeHosts(&present[i])}
		for _, s := range random.Perm(services)[:random.IntN(services)>>random.IntN(3)] {
			aggregate, only := &api.Aggregate{Service: fmt.Sprint("s", s)}, roaring.Flip(roaring.New(), 0, 120_000)
			// A partial aggregate is about all the hosts that those before it were.
			if random.IntN(2) == 0 {
				only = roaring.BitmapOf(1, 2001, 4001, 100_001, 102_001)
				aggregate.OnlyHosts = fleet.EncodeHosts(only)
			}
			for k, f := range facts {
				hosts := roaring.And(someHosts(100), only)
				said[i][s][k].AndNot(only)
				said[i][s][k].Or(hosts)
				aggregate.Facts = append(aggregate.Facts, &api.FactSet{Fact: &api.Fact{Kind: f.kind, Subject: f.subject}, Hosts: fleet.EncodeHosts(hosts)})
			}
			summary.Aggregates = append(summary.Aggregates, aggregate)
		}
		if err := merged.Summary(fmt.Sprint(i), summary); err != nil {
			t.Fatal(err)
		}
		if random.IntN(3) > 0 {
			merged.DoPostponed(func(service string) bool { return len(service) == 2 })
		}

		for _, s := range random.Perm(services)[:20] {
			if merged.IsBehind(fmt.Sprint("s", s)) {
				behind++
			}
			for k, f := range facts {
				want, denied := roaring.New(), roaring.New()
				for i := range relays {
					if want.Or(roaring.And(&present[i], &said[i][s][k])); f.needsEveryRelay() {
						denied.Or(roaring.AndNot(&present[i], &said[i][s][k]))
					}
				}
				if got := merged.merge(fmt.Sprint("s", s), f); !got.Equals(roaring.AndNot(want, denied)) {
					t.Fatalf("in round %d, %v of s%d is true of %v, and not of %v", round, f, s, got, roaring.AndNot(want, denied))
				}
			}
		}
	}
	if behind < 200 {
		t.Errorf("only %d reads found work that had been postponed", behind)
	}
}
