package testbed

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// viewPoll is how often Await tests its condition. Measured times come from the observations themselves, so this delays only
// the lab's reactions.
const viewPoll = 5 * time.Millisecond

// Await reports whether a condition, which must be cheap, came to hold before the context ended.
func Await(ctx context.Context, holds func() bool) bool {
	for !holds() {
		if !wait.Sleep(ctx, viewPoll) {
			return false
		}
	}
	return true
}

// Retry calls try until it succeeds or the timeout passes. Its error names what was awaited, and wraps try's last error.
func Retry(ctx context.Context, timeout time.Duration, what string, try func() error) error {
	for began := time.Now(); ; {
		err := try()
		switch {
		case err == nil:
			return nil
		case time.Since(began) > timeout:
			return fmt.Errorf("waited %v for %s: %w", timeout, what, err)
		case !wait.Sleep(ctx, apiPoll):
			return fmt.Errorf("stopped while waiting for %s: %w", what, err)
		}
	}
}

// Each calls f for every item, several at once, and returns the first error.
func Each[T any](items []T, f func(T) error) error {
	var group errgroup.Group
	group.SetLimit(parallelism)
	for _, item := range items {
		group.Go(func() error { return f(item) })
	}
	return group.Wait()
}
