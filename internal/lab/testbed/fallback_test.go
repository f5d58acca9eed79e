package testbed

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestOnlyAHostThatHasFallenBackGetsMoreTime(t *testing.T) {
	host := func(present bool, serving string, failures uint32) *api.HostStatus {
		return &api.HostStatus{Present: present, Services: []*api.HostService{{Service: "web", GoalBuild: "new", ServingBuild: serving, Failures: failures}}}
	}
	fallenBack := host(true, "old", 3)
	if !haveAllFallenBack([]*api.HostStatus{fallenBack, fallenBack}, "web") || haveAllFallenBack(nil, "web") {
		t.Error("more time is for hosts that have fallen back, if there are any")
	}
	for name, other := range map[string]*api.HostStatus{
		"is silent": host(false, "old", 3), "serves nothing": host(true, "", 3),
		"has never tried its goal": host(true, "old", 0), "is unhealthy on its goal": host(true, "new", 3),
	} {
		if haveAllFallenBack([]*api.HostStatus{fallenBack, other}, "web") {
			t.Errorf("a host that %s gets more time", name)
		}
	}
}
