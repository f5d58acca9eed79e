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

// filesToShip returns where the files of a service's build are: a folder, and a path inside it. An image is unpacked beside
// its checkout, where the build's commands cannot reach it.
func (c checkout) filesToShip(service *api.Service) (folder, path string) {
	if buildsImages(service) {
		return c.dir + ".image", "unpacked"
	}
	return c.dir, service.GetSource().GetOutput()
}

// unpackImage makes a build of the OCI layout or the archive that the build command has left.
func (c checkout) unpackImage(ctx context.Context, service *api.Service, check func(*artifact.Source) error) (*artifact.Source, error) {
	folder, path := c.filesToShip(service)
	build, output := filepath.Join(folder, path), service.Source.Output
	if err := errors.Join(os.RemoveAll(folder), os.MkdirAll(build, 0o700)); err != nil {
		return nil, err
	}
	platform := cmp.Or(service.Source.Platform, "linux/"+runtime.GOARCH)
	err := image.UnpackInside(ctx, c.dir, filepath.Clean(output), platform, build)
	if errors.Is(err, image.ErrInvalid) {
		return nil, badCommit("the output %s is %v", output, err)
	} else if err != nil {
		return nil, err
	}
	return checkout{dir: folder}.cut(path, check)
}
