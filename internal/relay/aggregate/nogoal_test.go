package aggregate

import (
	"fmt"
	"strings"
	"testing"
)

func TestARelayWithoutAGoalPassesAFewAsksOn(t *testing.T) {
	b := newBench(t)
	l := b.lead(1)
	b.ask(b.join(1, "us"), 0, strings.Repeat("x", maxUnknownWantBytes))
	for i := range maxUnknownWants + 10 {
		b.ask(b.join(uint32(i+2), "us"), byte(i), fmt.Sprint("release-", i))
	}
	wanted := b.up(l).Asks.Wanted
	b.want("wanted", len(wanted), maxUnknownWants)
	b.want("the first", wanted[0].Release, "release-0")
}
