package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/image"
	"github.com/fleetwave/fleetwave/internal/distribution/image/imagetest"
)

func TestAnImageGivesAProgramForEachOfTheHostsProcessors(t *testing.T) {
	flags := &programFlags{image: t.TempDir()}
	defer flags.cleanUp()
	index, err := layout.Write(flags.image, empty.Index)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"amd64", "arm64", "s390x"} {
		platform := layout.WithPlatform(v1.Platform{OS: "linux", Architecture: name})
		if err := index.AppendImage(imagetest.AddLayer(t, empty.Image, imagetest.File("for", name)), platform); err != nil {
			t.Fatal(err)
		}
	}
	s := &shipment{service: &api.GetServiceResponse{
		Service: &api.Service{Run: &api.Run{Runtime: api.Run_RUNTIME_CONTAINER}}, HostsByProcessor: map[string]uint32{"amd64": 2, "arm64": 1},
	}}
	if err := s.readImages(t.Context(), flags, false); err != nil || len(s.variants()) != 2 {
		t.Fatalf("the variants are %v: %v", s.variants(), err)
	}
	for _, p := range s.programs {
		if text, _ := os.ReadFile(filepath.Join(p.path, image.RootFS, "for")); string(text) != p.variantFor {
			t.Errorf("the %s hosts get the image for %q", p.variantFor, text)
		}
	}
	s.service.HostsByProcessor["riscv64"] = 1
	if err := s.readImages(t.Context(), flags, false); err == nil || !strings.Contains(err.Error(), "riscv64") {
		t.Errorf("an image that some hosts cannot run gives %v", err)
	}
}
