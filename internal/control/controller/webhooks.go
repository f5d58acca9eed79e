package controller

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/backoff"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	webhookTimeout = 10 * time.Second
	// The pause after a failure doubles from the first of these to the second.
	firstWebhookPause, maxWebhookPause = time.Second, time.Minute
)

// webhookClient follows no redirect, so a 3xx answer is a failed delivery. Following one could turn the POST into an
// empty GET, or send the notice to an address that no admin named.
var webhookClient = &http.Client{
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// keepNotifying delivers the oldest notice for each receiver of each service, in parallel, so that a
// receiver that is down delays no other.
func (t *term) keepNotifying() {
	type queue struct{ service, url string }
	var busy sync.Map
	var notifying state.Selection
	hasNotices := func(svc *state.Service) bool { return len(svc.Outbox)+len(svc.OutboxLeft) > 0 }
	_ = t.await(t.ctx, func() bool {
		for _, svc := range notifying.Of(t.state, hasNotices) {
			if !t.leader.MayShow(svc) {
				continue
			}
			// Consider only each receiver's first notice. If its delivery ended during this loop, a later notice could
			// otherwise jump the queue.
			seen := map[string]bool{}
			for _, notice := range svc.WaitingNotices() {
				if seen[notice.Url] {
					continue
				}
				seen[notice.Url] = true
				q := queue{svc.Name(), notice.Url}
				if _, taken := busy.LoadOrStore(q, true); !taken {
					t.work.Go(func() {
						defer busy.Delete(q)
						t.deliver(svc, notice)
					})
				}
			}
		}
		return false // keep being called until the term ends
	})
}

// deliver returns once the notice has left the outbox, or the term is over.
func (t *term) deliver(svc *state.Service, notice *api.Notice) {
	for pause := firstWebhookPause; ; pause = backoff.Next(pause, firstWebhookPause, maxWebhookPause) {
		body, pending := t.notification(svc, notice)
		if !pending {
			return
		}
		err := t.post(notice, body)
		if err == nil {
			err = t.submit(&api.Command{Service: svc.Name(), Kind: &api.Command_Notified{Notified: notice.Id}}).Err
		}
		if err == nil {
			return
		}
		t.Log.Warn("a webhook failed; will try again", "id", notice.Id, "after", pause, "err", err)
		if !wait.Sleep(t.ctx, pause) {
			return
		}
	}
}

// notification returns the body of a notice, once the service's state may be shown. It also reports whether the notice
// is still in the outbox.
func (t *term) notification(svc *state.Service, notice *api.Notice) (body []byte, pending bool) {
	_ = t.await(t.ctx, func() bool {
		if !t.leader.MayShow(svc) {
			return false
		}
		body, _ = protojson.Marshal(svc.Notification(notice)) // It was parsed, so it is valid.
		pending = slices.Contains(svc.WaitingNotices(), notice)
		return true
	})
	return body, pending && t.ctx.Err() == nil
}

func (t *term) post(notice *api.Notice, body []byte) error {
	ctx, cancel := context.WithTimeout(t.ctx, webhookTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, notice.Url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	now := clock.Wall().Unix()
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Webhook-Id", notice.Id)
	request.Header.Set("Webhook-Timestamp", strconv.FormatInt(now, 10))
	signatures := t.Identity.Authority().SignWebhook(notice.Id, now, body)
	if former := t.Identity.Former(); former != nil {
		signatures += " " + former.SignWebhook(notice.Id, now, body)
	}
	request.Header.Set("Webhook-Signature", signatures)
	response, err := webhookClient.Do(request)
	if err != nil {
		return fmt.Errorf("%s: %w", request.URL.Host, fleet.WithoutURL(err))
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("%s answered %s", request.URL.Host, response.Status)
	}
	return nil
}
