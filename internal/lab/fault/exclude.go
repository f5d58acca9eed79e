package fault

import (
	"context"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

// orderTimeout allows for an election.
const orderTimeout = time.Minute

func (in *Injector) exclude(a *Active) (undo func() error, err error) {
	order := func(change *api.ChangeNodeRequest) error {
		ctx := context.Background()
		change.Key = client.NewKey()
		return testbed.Retry(ctx, orderTimeout, "hosts to be excluded or included", func() error {
			_, err := in.bed.API.ChangeNode(ctx, change)
			return err
		})
	}
	exclude, include := program.Exclusion(a.Spec, a.Nodes)
	return func() error { return order(include) }, order(exclude)
}
