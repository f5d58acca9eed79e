package controller

import (
	"fmt"
	"sync"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

func TestThawsAmidOtherOrdersEndNoController(t *testing.T) {
	t.Parallel()
	f := devtest.Start(t)
	ctx, id := t.Context(), load(t, f.Admin())
	admin := client.New(id)
	var operators sync.WaitGroup
	for i := range 32 {
		operators.Go(func() {
			name := fmt.Sprint("service-", i)
			_, err := admin.ApplyService(ctx, &api.ApplyServiceRequest{Service: &api.Service{Name: name, Run: &api.Run{Command: []string{"./run"}}}})
			for round := 0; round < 50 && err == nil; round++ {
				if _, err = admin.Freeze(ctx, &api.ServiceOrder{Service: name, Reason: "a sale"}); err == nil {
					thaw := &api.ServiceOrder{Service: name}
					if err = admin.Aim(ctx, thaw); err == nil {
						_, err = admin.Thaw(ctx, thaw)
					}
				}
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	operators.Wait()

	for _, n := range f.Of(api.Role_ROLE_CONTROLLER) {
		controller := client.Pinned(id, n)
		controller.Patience = client.DefaultPatience
		if _, err := controller.Describe(ctx, &api.DescribeRequest{}); err != nil {
			t.Errorf("%s has gone: %v", n.Name, err)
		}
	}
}
