package wire

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestATokenForNoServiceOrNoTimeIsRefused(t *testing.T) {
	for text, refused := range map[string]bool{
		`{"services": []}`: true, `{"ttlMs": 0}`: true, `{"ttl_ms": "0"}`: true,
		`{"services": ["web"], "ttlMs": "1000"}`: false, `{"name": "0", "mayLeave": false}`: false,
	} {
		if err := strictJSON("json").Unmarshal([]byte(text), new(api.CreateTokenRequest)); (err != nil) != refused {
			t.Errorf("%s gets %v", text, err)
		}
	}
}
