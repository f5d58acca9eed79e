package relay

import (
	"cmp"
	"context"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/backoff"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// A host that a restore has forgotten still gets goals, and can be neither counted nor revoked. A relay therefore shows the controllers the
// certificates of such hosts, whatever their agents do.

const introduceEvery, maxIntroducePause = 2 * time.Second, 30 * time.Second

func (r *relay) keepIntroducing(ctx context.Context) {
	controllers := client.New(r.id)
	controllers.Patience = 0
	for pause := introduceEvery; wait.Sleep(ctx, pause); controllers.Close() {
		if err := r.introduce(ctx, controllers); err != nil {
			r.log.Debug("cannot have a forgotten host put on record yet", "reason", err)
			pause = backoff.Doubled(pause, 1, maxIntroducePause)
		} else {
			pause = introduceEvery
		}
	}
}

// introduce deals with the hosts that have connected since it last ran, or with all after a restore. It returns the first failure.
func (r *relay) introduce(ctx context.Context, controllers *client.Client) (failed error) {
	list := r.id.MemberList()
	restore := fleet.LastRestore(list)
	if restore == 0 {
		return nil
	}
	var due []*wire.Conn
	r.locked(func(time.Duration) {
		for conn, after := range r.introduced {
			if after != restore {
				due = append(due, conn)
			}
		}
	})
	if len(due) == 0 {
		return nil
	}
	answer, err := controllers.Introduce(ctx, &api.IntroduceRequest{})
	if err != nil {
		return err
	}
	offRecord, err := fleet.DecodeHosts(answer.OffRecord)
	if err != nil {
		return err
	}
	for _, conn := range due {
		// A number above the limit is from a member list that has yet to reach the controllers.
		if host := conn.Peer(); offRecord.Contains(host.Number) || host.Number > list.HostNumberLimit || fleet.HasForgottenKey(list, host) {
			if _, err := controllers.Introduce(ctx, &api.IntroduceRequest{Certificate: conn.PeerCertificate()}); err != nil {
				failed = cmp.Or(failed, err)
				continue
			}
		}
		r.locked(func(time.Duration) {
			if _, connected := r.introduced[conn]; connected {
				r.introduced[conn] = restore
			}
		})
	}
	return failed
}
