package cli

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestOnlyAShipThatWasUnderWayIsTheEarlierOne(t *testing.T) {
	at := func(ms int64) *api.Stamp { return &api.Stamp{FleetMs: ms} }
	for b, want := range map[*api.Build]bool{
		{Registered: at(1)}: true, {Registered: at(1), Ready: at(9)}: true,
		{Registered: at(1), Ready: at(2)}: false, {Registered: at(6)}: false, nil: false,
	} {
		if wasUploading(b, at(5)) != want {
			t.Errorf("for %v, want %t", b, want)
		}
	}
}

func TestStoppingARolloutDuringAnUploadIsALaterOrder(t *testing.T) {
	for cause, want := range map[api.Cause]bool{api.Cause_CAUSE_OPERATOR: true, api.Cause_CAUSE_ABORTED: true, api.Cause_CAUSE_VERDICT: false} {
		ended := []*api.Rollout{{Id: "r", Ending: &api.Ending{Cause: cause}}}
		during, earlier := laterOrder([]*api.Rollout{{Id: "r"}}, ended, nil), laterOrder(ended, ended, nil)
		if (during != "") != want || earlier != "" {
			t.Errorf("%v gives %q during the upload, and %q before it", cause, during, earlier)
		}
	}
}
