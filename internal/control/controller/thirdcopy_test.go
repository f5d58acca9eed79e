package controller

import (
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

// startThirdStore runs a store in the region that has none, at an address of the fleet's block that no node has.
func startThirdStore(t *testing.T, f devtest.Fleet) (name string) {
	name, dir := "store-ap-south", t.TempDir()
	token := regexp.MustCompile(`fw1\S+`).FindString(f.Do(t, "token", "create", "--role", "store", "--name", name))
	first := netip.MustParseAddrPort(f.Nodes[0].Address)
	ip := first.Addr().As4()
	ip[3] = 250
	address := netip.AddrPortFrom(netip.AddrFrom4(ip), first.Port()).String()
	store := exec.Command(f.Program, "store", "--token", token, "--name", name, "--region", "ap-south", "--listen", address, "--advertise", address,
		"--identity", filepath.Join(dir, "identity"), "--data", filepath.Join(dir, "data"))
	store.Stderr = t.Output()
	if err := store.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Process.Kill(); store.Wait() })
	return name
}

func TestAThirdRegionGetsACopySoABuildStaysReadyWithoutOneStore(t *testing.T) {
	t.Parallel()
	f, files := devtest.Start(t), t.TempDir()
	ctx, id, third := t.Context(), load(t, f.Admin()), startThirdStore(t, f)
	admin := client.New(id)
	_, err := admin.ApplyService(ctx, &api.ApplyServiceRequest{Service: &api.Service{
		Name: "shop", Run: &api.Run{Command: []string{"./run"}, User: devtest.Me(t)}, Policy: &api.Policy{WavesPercent: []float64{100}},
	}})
	if err == nil {
		err = os.WriteFile(filepath.Join(files, "run"), []byte("#!/bin/sh\nexec sleep 600\n"), 0o755)
	}
	if err != nil {
		t.Fatal(err)
	}
	f.Do(t, "ship", files, "--service", "shop", "--detach")
	shipped, err := admin.ListRollouts(ctx, &api.ListRolloutsRequest{Service: "shop"})
	if err != nil {
		t.Fatal(err)
	}
	await := func(what string, holds func(*api.Build) bool) {
		t.Helper()
		supervisortest.Eventually(t, what, func() bool {
			build, err := admin.GetBuild(ctx, &api.GetBuildRequest{Build: shipped.Rollouts[0].Release.Build})
			return err == nil && holds(build)
		})
	}
	await("three stores have it", func(b *api.Build) bool { return len(b.Stores) == 3 && slices.Contains(b.Stores, third) })

	for i, want := range []api.Build_Readiness{api.Build_READINESS_READY, api.Build_READINESS_UNKNOWN} {
		gone := f.Of(api.Role_ROLE_STORE)[i]
		f.Halt(gone)
		supervisortest.Eventually(t, "the leader has lost "+gone.Name, func() bool {
			leader := client.Pinned(id, awaitLeader(ctx, t, id, f.Of(api.Role_ROLE_CONTROLLER)))
			defer leader.Close()
			described, _ := leader.Describe(ctx, &api.DescribeRequest{})
			return described.GetIsLeader() && !slices.Contains(described.Linked, gone.Name)
		})
		await(want.String(), func(b *api.Build) bool { return b.Readiness == want })
	}
}
