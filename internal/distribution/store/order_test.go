package store

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestABuildUnderWayIsFinishedFirst(t *testing.T) {
	flows := map[string]*api.Flow{
		"just-begun": {DoneBytes: 5, StoreBytes: 5},
		"borrowed":   {DoneBytes: 90},
		"half":       {DoneBytes: 50, StoreBytes: 50},
		"overtaken":  {DoneBytes: 90, StoreBytes: 90},
	}
	c := catalogue(1, "staged", "newest", "just-begun", "borrowed", "half", "overtaken")
	for i, entry := range c.Builds {
		entry.Stage.SizeBytes, entry.Contender = 100, i >= 1 && i <= 4
	}
	var order []string
	for _, stage := range FetchOrder(c, func(build string) *api.Flow { return flows[build] })["search"] {
		order = append(order, stage.Build)
	}
	if got, want := strings.Join(order, " "), "staged half newest just-begun borrowed overtaken"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
