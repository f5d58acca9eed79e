package branch

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// Announce queues one webhook for each receiver, in the same command as the event, so that a change of leader cannot lose them.
func (br Editor) Announce(id string, event *api.Notice) {
	for i, url := range br.Spec.Notify {
		notice := proto.CloneOf(event)
		notice.Id, notice.Url = fmt.Sprintf("%s-%d", id, i), url
		br.Outbox = append(br.Outbox, notice)
	}
}
