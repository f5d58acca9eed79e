package store

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/publish"
)

func TestOnlyAnUnusuallyLargeBuildIsBlamedForALackOfRoom(t *testing.T) {
	for usual, want := range map[int64]error{buildBytes / 10: publish.ErrTooLarge, buildBytes: context.DeadlineExceeded} {
		t.Run("", func(t *testing.T) {
			r, east, west, b := twoStores(t)
			east.onDisk(full)
			west.onDisk(full)
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			p := r.register(b)
			p.CompareWith(usual)
			if err := p.Upload(ctx, nil); !errors.Is(err, want) {
				t.Errorf("beside builds of %d bytes, the upload ended with %v", usual, err)
			}
		})
	}
}
