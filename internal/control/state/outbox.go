package state

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// A service's outbox has the webhooks that have yet to be delivered. It is bounded, but no receiver misses one without being told.

// notify queues a rollout's event.
func (svc *Service) notify(r *api.Rollout, event string) {
	svc.announce(r.Id+"-"+strings.TrimPrefix(event, "rollout."), &api.Notice{Type: event, Rollout: r.Id})
}

// announce queues one webhook for each receiver, in the same command as the event, so that a change of leader cannot lose them.
func (svc *Service) announce(id string, event *api.Notice) {
	for i, url := range svc.Spec.Notify {
		notice := proto.CloneOf(event)
		notice.Id, notice.Url = fmt.Sprintf("%s-%d", id, i), url
		svc.Outbox = append(svc.Outbox, notice)
	}
	for len(svc.Outbox) > keptNotices && svc.dropNotice() {
	}
}

// dropNotice takes one notice from the receiver that has the most, and counts it in a notice of the gap. A receiver's first notice may
// be on its way, so it is left alone, and the gap comes second. It returns false if no receiver has enough.
func (svc *Service) dropNotice() bool {
	var longest []int
	places := map[string][]int{}
	for i, notice := range svc.Outbox {
		if places[notice.Url] = append(places[notice.Url], i); len(places[notice.Url]) > len(longest) {
			longest = places[notice.Url]
		}
	}
	if len(longest) < 3 {
		return false
	}
	second, third := svc.Outbox[longest[1]], svc.Outbox[longest[2]]
	gap := &api.Notice{Id: second.Id, Url: second.Url, Type: "webhooks.dropped", Dropped: max(1, second.Dropped) + max(1, third.Dropped)}
	if second.Dropped == 0 {
		gap.Id += "-dropped"
	}
	svc.Outbox[longest[1]] = gap
	svc.Outbox = slices.Delete(svc.Outbox, longest[2], longest[2]+1)
	return true
}

// DroppedNotices counts the webhooks that have been dropped, for the receivers that have yet to hear of it.
func (svc *Service) DroppedNotices() (dropped uint32) {
	for _, notice := range svc.Outbox {
		dropped += notice.Dropped
	}
	return dropped
}
