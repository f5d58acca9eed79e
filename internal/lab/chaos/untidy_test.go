package chaos

import (
	"fmt"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
)

func TestARefusalIsExcusedOnlyForTheSecretThatWasUndone(t *testing.T) {
	release := func(version uint32) *api.Release {
		ref := &api.SecretRef{Name: "password", Version: version, Id: fmt.Sprint(version)}
		return &api.Release{Run: &api.Run{Secrets: map[string]*api.SecretRef{program.EnvSecret: ref}}}
	}
	rollouts := []testbed.Rollout{
		{Rollout: &api.Rollout{Release: release(1), Ending: &api.Ending{Cause: api.Cause_CAUSE_ABORTED}}},
		{Rollout: &api.Rollout{Release: release(2), Ending: &api.Ending{Cause: api.Cause_CAUSE_VERDICT}}},
		{Rollout: &api.Rollout{Release: release(3), Previous: release(3), Withdrawal: &api.Withdrawal{}}},
	}
	for version, want := range map[int]bool{1: true, 2: false, 3: false} {
		if got := refusesAnUndoneSecret(fmt.Errorf("version %d of secret password was rejected", version), rollouts); got != want {
			t.Errorf("the refusal of version %d is excused: %t", version, got)
		}
	}
}
