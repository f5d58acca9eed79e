package agent

import (
	"context"
	"math/rand/v2"
	"net/http/httptrace"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/hostdriver"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// nextControllerAfter spaces the calls, so that one is enough if its controller answers promptly.
const nextControllerAfter = 100 * time.Millisecond

// AskControllers lets the calls overlap, so that silent controllers take no time from one that is merely far away.
func (l *loop) AskControllers(controllers []*api.Node, events hostdriver.CallEvents) {
	go func() {
		ctx, answered := context.WithCancel(l.ctx)
		defer answered()
		var calls sync.WaitGroup
		defer calls.Wait()
		for _, i := range rand.Perm(len(controllers)) {
			calls.Go(func() {
				err := l.askController(ctx, controllers[i], events)
				if l.post(func() { events.Ended(controllers[i].Name, err == nil) }); err == nil {
					answered()
				}
			})
			if !wait.Sleep(ctx, nextControllerAfter) {
				return
			}
		}
	}()
}

func (l *loop) askController(ctx context.Context, to *api.Node, events hostdriver.CallEvents) error {
	controller := client.Pinned(l.Identity, to)
	defer controller.Close()
	controller.ConnectPatience = wire.HandshakeTimeout
	return controller.RefreshMemberList(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		ConnectDone: func(_, _ string, err error) {
			if err == nil {
				l.post(func() { events.Accepted(to.Name) })
			}
		},
		GotConn: func(httptrace.GotConnInfo) { l.post(func() { events.Established(to.Name) }) },
	}))
}
