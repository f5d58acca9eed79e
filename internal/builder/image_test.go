package builder

import (
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/image/imagetest"
)

func TestAnImageForAnotherProcessorShipsOnlyIfTheServiceNamesThat(t *testing.T) {
	w := newWorld(t)
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{OS: "linux", Architecture: "s390x"})
	if err != nil {
		t.Fatal(err)
	}
	w.service.Run.Runtime = api.Run_RUNTIME_CONTAINER
	b, commit := w.builder(Config{}), w.script("cp "+imagetest.Save(t, imagetest.AddLayer(t, image, imagetest.File("a", "text")))+" out")
	if got := w.outcome(b, commit); !strings.HasPrefix(got, "blamed") || !strings.Contains(got, "source.platform") {
		t.Errorf("got %q", got)
	}
	w.service.Source.Platform = "linux/s390x"
	if got := w.outcome(b, commit); !strings.HasPrefix(got, "built") {
		t.Errorf("with its platform named, got %q", got)
	}
}
