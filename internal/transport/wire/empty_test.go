package wire

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAnEmptyValueWidensNeitherAGrantNorAService(t *testing.T) {
	for _, c := range []struct {
		into    any
		text    string
		refused bool
	}{
		{new(api.SetAccessRequest), `{"access": {"grants": [{"groups": ["a"], "services": []}]}}`, true},
		{new(api.SetAccessRequest), `{"access": {"grants": [{"users": null, "claims": {"a": "b"}}]}}`, true},
		{new(api.SetAccessRequest), `{"access": {"grants": [{"users": ["a"], "claims": {}}]}}`, true},
		{new(api.SetAccessRequest), `{"access": {"providers": [], "grants": []}}`, false},
		{new(api.ApplyServiceRequest), `{"service": {"hosts": null}}`, true},
		{new(api.ApplyServiceRequest), `{"service": {"stages": [{"hosts": {"labels": null}}]}}`, true},
		{new(api.ApplyServiceRequest), `{"service": {"run": {"env": {"A": ""}}}}`, false},
	} {
		if err := strictJSON("json").Unmarshal([]byte(c.text), c.into); (err != nil) != c.refused {
			t.Errorf("%s gave %v", c.text, err)
		}
	}
}
