package wire

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestABakeOfZeroIsToldFromNone(t *testing.T) {
	for stated, want := range map[string]bool{``: false, `, "bakeMs": 0`: true, `, "bake_ms": "0"`: true, `, "bakeMs": 5`: false} {
		var request api.ApplyServiceRequest
		err := strictJSON("json").Unmarshal([]byte(`{"service": {"policy": {"wavesPercent": [100]`+stated+`}}}`), &request)
		if got := request.NoBake; err != nil || got != want {
			t.Errorf("with %q no_bake is %t (%v)", stated, got, err)
		}
	}
}
