package builder

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/distribution/image"
)

func buildsImages(service *api.Service) bool {
	return service.GetRun().GetRuntime() == api.Run_RUNTIME_CONTAINER
}

// unpackedImage is where an image is unpacked, inside a checkout's scratch folder.
const unpackedImage = "unpacked"

// unpackImage makes a build of the OCI layout or the archive that the build command has left.
func (c checkout) unpackImage(ctx context.Context, service *api.Service, processor string) (*artifact.Source, error) {
	folder, path := c.scratch, unpackedImage
	build, output := filepath.Join(folder, path), service.Source.Output
	if err := errors.Join(os.RemoveAll(build), os.Mkdir(build, 0o700)); err != nil {
		return nil, err
	}
	err := image.UnpackInside(ctx, c.dir, filepath.Clean(output), platformOf(service, processor), build)
	if errors.Is(err, image.ErrInvalid) {
		return nil, badCommit("the output %s is %v", output, err)
	} else if err != nil {
		return nil, err
	}
	return checkout{dir: folder}.cut(path)
}
