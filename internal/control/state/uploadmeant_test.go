package state_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestARollbackIsRefusedIfItsGiverMayMeanAnUpload(t *testing.T) {
	for name, goOn := range map[string]func(l *Log, live string) *api.Command{
		"it names the rollout": func(_ *Log, live string) *api.Command { return rollbackBy(&api.RollbackRequest{Rollout: live}) },
		"the upload is old":    func(l *Log, _ string) *api.Command { l.Time += time.Hour; return rollback() },
		"a store has the build": func(l *Log, _ string) *api.Command {
			l.Must(&api.Command{Kind: &api.Command_BuildStored{BuildStored: &api.BuildStored{Build: BuildID("next"), Stores: []string{"store-a"}}}})
			return rollback()
		},
		"the service is frozen": func(l *Log, _ string) *api.Command {
			l.Must(&api.Command{Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "an outage"}}})
			return rollback()
		},
		"somebody else gives it": func(*Log, string) *api.Command {
			order := rollback()
			order.By = "bob"
			return order
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := New(t, 3, nil)
			shipped(l, "v1")
			live := shipped(l, "v2")
			l.Must(&api.Command{By: "ann", Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{Build: BuildID("next"), SizeBytes: 1}}})
			pinned := rollbackBy(&api.RollbackRequest{Rollout: live})
			pinned.RolloutPinned = true
			rejected(l, pinned, "--rollout "+live)
			if l.Must(goOn(l, live)); l.Svc().Barred(BuildID("v2")) == nil {
				t.Error("the live build is not barred")
			}
		})
	}
}
