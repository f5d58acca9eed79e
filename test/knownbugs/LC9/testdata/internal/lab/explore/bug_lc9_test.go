package explore

import "testing"

func TestBugLC9TheTrainReplacesAHotfixWithABuildThatLacksIt(t *testing.T) {
	for _, violation := range Run(84530022, Mix{Pins: true, Shards: true, Tryouts: true, Restarts: true, Hotfixes: true}, nil).Violations {
		t.Error(violation)
	}
}
