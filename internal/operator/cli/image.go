package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/image"
)

// unpackImage turns an image into a build, in a new folder under the folder scratch.
func unpackImage(ctx context.Context, reference, platform, scratch string) (build string, err error) {
	if build, err = os.MkdirTemp(scratch, ""); err != nil {
		return "", err
	}
	if err := image.Unpack(ctx, reference, platform, build); err != nil {
		return "", fmt.Errorf("cannot ship the image %s: %w", reference, err)
	}
	return build, nil
}

// unpackImages unpacks the image to ship, and the earlier one that the upload is to be a delta against, if there is one.
func (a *app) unpackImages(ctx context.Context, service, reference, base, platform, scratch string) (path, basePath string, err error) {
	current, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: service})
	if err != nil {
		return "", "", refusedError(err)
	}
	if current.GetService().GetRun().GetRuntime() != api.Run_RUNTIME_CONTAINER {
		return "", "", fmt.Errorf("service %s does not run images: set run.runtime to container in its file, and apply that", service)
	}
	if path, err = unpackImage(ctx, reference, platform, scratch); err != nil || base == "" {
		return path, "", err
	}
	basePath, err = unpackImage(ctx, base, platform, scratch)
	return path, basePath, err
}
