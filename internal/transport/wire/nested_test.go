package wire

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestANullIsRefusedAtAnyDepth(t *testing.T) {
	for text, refused := range map[string]bool{`{"limits": {"wanMbit": null}}`: true, `{"limits": {"wanMbit": 5}}`: false, `{"limits": {}}`: false} {
		if err := strictJSON("json").Unmarshal([]byte(text), &api.SetLimitsRequest{}); (err != nil) != refused {
			t.Errorf("%s gets %v", text, err)
		}
	}
}
