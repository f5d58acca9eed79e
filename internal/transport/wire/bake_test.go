package wire

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestWavesGetABakeUnlessOneIsStated(t *testing.T) {
	for stated, want := range map[string]int64{``: 10_000, `, "bakeMs": 0`: 0, `, "bake_ms": "5"`: 5} {
		var request api.ApplyServiceRequest
		err := strictJSON("json").Unmarshal([]byte(`{"service": {"policy": {"wavesPercent": [100]`+stated+`}}}`), &request)
		if got := request.GetService().GetPolicy().GetBakeMs(); err != nil || got != want {
			t.Errorf("with %q the bake is %d (%v)", stated, got, err)
		}
	}
}
