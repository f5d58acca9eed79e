package breakin

import (
	"os"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/distribution/publish"
)

// One store runs. A thief has the key of another, and only says that it holds the build.
func TestAStolenStoreCannotMakeABuildReady(t *testing.T) {
	f, build := newTarget(t), t.TempDir()
	for i, n := range f.Of(store) {
		if i != 1 {
			f.Halt(n)
		}
	}
	must(0, os.WriteFile(build+"/run", []byte("#!/bin/sh\n"), 0o755))(t)
	publication := must(publish.Register(t.Context(), f.admin, f.steal(deploy), service, must(artifact.Cut(build))(t)))(t)
	must(0, publication.Upload(t.Context(), nil))(t)
	conn, _ := f.linkToLeader(f.steal(store))
	must(0, conn.Send(&api.ToLeader{Inventory: &api.Inventory{Builds: []string{publication.Build}}}))(t)
	for range 100 {
		if b, _ := f.admin.GetBuild(t.Context(), &api.GetBuildRequest{Build: publication.Build}); b.GetReady() != nil {
			t.Fatalf("the build has one copy, and is ready in %v", b.Stores)
		}
		time.Sleep(100 * time.Millisecond)
	}
}
