package client

import (
	"context"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/wire"
)

// watchSilence is how long a source, which speaks every second, may say nothing.
const watchSilence = 3 * time.Second

// Watch passes each status to see until the context ends. It listens to a relay if it can, so that watchers cost the
// controllers nothing, and moves on from a source that falls silent or has lost the leader. What it shows can be stale
// and can go back in time: an ending is certain only from GetRollout.
func (c *Client) Watch(ctx context.Context, request *api.StatusRequest, see func(*api.StatusResponse)) {
	httpClient := wire.HTTPClient(c.id, api.Role_ROLE_RELAY, api.Role_ROLE_CONTROLLER)
	defer httpClient.CloseIdleConnections()
	for {
		sources := c.candidates()
		if relays := nearestFirst(c.id.Servers(api.Role_ROLE_RELAY), c.region); len(relays) > 0 && !c.pinned {
			sources = append(relays[:1], sources...)
		}
		for _, source := range sources {
			listen(ctx, apiconnect.NewStatusClient(httpClient, "https://"+source.Address, readLimit), request, see)
		}
		if !pause(ctx, maxPause) {
			return
		}
	}
}

func listen(ctx context.Context, source apiconnect.StatusClient, request *api.StatusRequest,
	see func(*api.StatusResponse)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(watchSilence, cancel)
	defer silence.Stop()
	stream, err := source.WatchStatus(ctx, request)
	if err != nil {
		return
	}
	defer stream.Close()
	for stream.Receive() {
		see(stream.Msg())
		if fleet.Millis(stream.Msg().AgeMs) > fleet.LinkTimeout {
			cancel()
		}
		silence.Reset(watchSilence)
	}
}
