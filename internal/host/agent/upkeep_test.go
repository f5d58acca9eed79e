package agent

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/cache"
)

func TestBuildsAreCheckedInTurnAndPaidForBeforehand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		small, large := new(cache.Copy), new(cache.Copy)
		sizes := map[*cache.Copy]int64{small: 1, large: 20 * checkedBytesPerSecond}
		r := rota{minGap: 5 * time.Second, bytes: func(c *cache.Copy) int64 { return sizes[c] }}
		var checkedAt []int
		for second := range 45 {
			builds := []*cache.Copy{small, large}
			if second < 10 {
				builds = nil
			}
			r.checkOneIfDue(builds, func(*cache.Copy) { checkedAt = append(checkedAt, second) })
			time.Sleep(time.Second)
		}
		if want := []int{15, 35, 40}; !slices.Equal(checkedAt, want) {
			t.Errorf("checks at %v s, want %v", checkedAt, want)
		}
	})
}
