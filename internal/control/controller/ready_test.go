package controller

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

func TestABuildIsStillReadyUnderALeaderThatItsStoresHaveYetToReach(t *testing.T) {
	t.Parallel()
	f, files := devtest.Start(t), t.TempDir()
	ctx, id := t.Context(), load(t, f.Admin())
	admin := client.New(id)
	succeeds := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	_, err := admin.ApplyService(ctx, &api.ApplyServiceRequest{Service: &api.Service{
		Name: "shop", Run: &api.Run{Command: []string{"./run"}, User: devtest.Me(t)}, Policy: &api.Policy{WavesPercent: []float64{100}},
	}})
	succeeds(err)
	succeeds(os.WriteFile(filepath.Join(files, "run"), []byte("#!/bin/sh\nexec sleep 600\n"), 0o755))
	f.Do(t, "ship", files, "--service", "shop")
	shipped, err := admin.ListRollouts(ctx, &api.ListRolloutsRequest{Service: "shop"})
	succeeds(err)

	signalStores := func(signal syscall.Signal) {
		for _, store := range f.Of(api.Role_ROLE_STORE)[1:] {
			succeeds(f.Signal(store.Name, signal))
		}
	}
	leader := awaitLeader(ctx, t, id, f.Of(api.Role_ROLE_CONTROLLER))
	signalStores(syscall.SIGSTOP)
	defer signalStores(syscall.SIGCONT)
	f.Halt(leader)
	build, err := admin.GetBuild(ctx, &api.GetBuildRequest{Build: shipped.Rollouts[0].Release.Build})
	if succeeds(err); build.Ready == nil {
		t.Errorf("the next leader says that it is not ready: %v", build)
	} else if build.Readiness != api.Build_READINESS_UNKNOWN {
		t.Errorf("the next leader has heard from one store, and says: %v", build)
	}

	signalStores(syscall.SIGCONT)
	supervisortest.Eventually(t, "it is ready again, with a copy in every store", func() bool {
		build, err := admin.GetBuild(ctx, &api.GetBuildRequest{Build: build.Id})
		return err == nil && build.Readiness == api.Build_READINESS_READY && len(build.Stores) == len(f.Of(api.Role_ROLE_STORE))
	})
}
