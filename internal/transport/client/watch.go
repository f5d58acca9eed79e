package client

import (
	"context"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	// watchSilence is how long a status stream may be silent before it is dropped. A healthy one sends every second.
	watchSilence = 3 * time.Second
	// A watcher tries this many relays before a controller, and then stays with the controller only for a while.
	// Otherwise every relay that restarted would leave its watchers on the controllers for good.
	relaysTried         = 2
	controllerWatchTime = 10 * time.Second
	// If no source has a leader, a watcher waits this long with the next before it tries them all again. Otherwise every
	// watcher would call every controller once a second, throughout an outage.
	leaderlessWatchTime = 5 * time.Second
)

// Watch passes each status to see until the context ends. It listens to a relay if it can, so that watchers cost the
// controllers nothing, and moves on from a source that falls silent or has lost the leader. What it shows can be stale
// and can go back in time: an ending is certain only from GetRollout.
func (c *Client) Watch(ctx context.Context, request *api.StatusRequest, see func(*api.StatusResponse)) {
	httpClient := wire.HTTPClient(c.id, api.Role_ROLE_RELAY, api.Role_ROLE_CONTROLLER)
	defer httpClient.CloseIdleConnections()
	for patience := time.Duration(0); ; {
		relays := nearestFirst(c.id.Servers(api.Role_ROLE_RELAY), c.region)
		if c.pinned {
			relays = nil
		}
		var stayed bool
		for _, source := range append(relays[:min(len(relays), relaysTried)], c.candidates()...) {
			var stay time.Duration
			if len(relays) > 0 && source.Role != api.Role_ROLE_RELAY {
				stay = controllerWatchTime
			}
			stayed = listen(ctx, apiconnect.NewStatusClient(httpClient, "https://"+source.Address, readLimit), request, stay, patience, see)
			httpClient.CloseIdleConnections()
			if patience = 0; stayed {
				break
			}
		}
		if !stayed {
			patience = leaderlessWatchTime
		}
		if !pause(ctx, maxPause) {
			return
		}
	}
}

// listen reads one status stream until it fails or, if stay is not zero, for that long. It reports whether stay ran
// out. Having no leader counts as a failure once patience has run out.
func listen(ctx context.Context, source apiconnect.StatusClient, request *api.StatusRequest, stay, patience time.Duration,
	see func(*api.StatusResponse)) (stayed bool) {
	began := time.Now()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(watchSilence, cancel)
	defer silence.Stop()
	stream, err := source.WatchStatus(ctx, request)
	if err != nil {
		return false
	}
	defer stream.Close()
	for stream.Receive() {
		see(stream.Msg())
		leaderless := fleet.Millis(stream.Msg().AgeMs) > fleet.LinkTimeout
		if stayed = stay > 0 && time.Since(began) > stay; stayed || leaderless && time.Since(began) >= patience {
			cancel()
		}
		silence.Reset(watchSilence)
	}
	return stayed
}
