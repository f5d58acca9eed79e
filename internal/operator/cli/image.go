package cli

import (
	"context"
	"fmt"
	"os"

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
