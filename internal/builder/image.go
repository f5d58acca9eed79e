package builder

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/distribution/image"
)

func buildsImages(service *api.Service) bool {
	return service.GetRun().GetRuntime() == api.Run_RUNTIME_CONTAINER
}

// unpackedImage is the name of an image's files in a place's scratch folder, where the build's commands cannot reach them.
const unpackedImage = "unpacked"

// unpackImage makes a build of the OCI layout or the archive that the build command has left.
func (p *place) unpackImage(ctx context.Context, service *api.Service, check func(*artifact.Source) error) (*artifact.Source, error) {
	build, output := filepath.Join(p.scratch, unpackedImage), service.Source.Output
	if err := os.Mkdir(build, 0o700); err != nil {
		return nil, err
	}
	platform := cmp.Or(service.Source.Platform, "linux/"+runtime.GOARCH)
	err := image.UnpackInside(ctx, p.files(), filepath.Clean(output), platform, build)
	if errors.Is(err, image.ErrInvalid) {
		return nil, badCommit("the output %s is %v", output, err)
	} else if err != nil {
		return nil, err
	}
	return checkout{dir: p.scratch}.cut(unpackedImage, check)
}
