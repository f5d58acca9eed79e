package explore

import (
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// lookForTipsEvery is how often an operator looks whether the branch waits for them.
const lookForTipsEvery = 2 * time.Second

// acceptForcePush accepts the tip at which the service waits, if the branch really has it. The order is repeated a little later, by when
// the branch may have been rewritten again.
func (p *people) acceptForcePush() {
	svc, err := p.Log.Truth.Service(serviceName)
	if err != nil || svc.WaitingTip() == svc.AcceptedTip || !slices.Contains(p.source.branch, svc.WaitingTip()) {
		return
	}
	p.orders++
	cmd := &api.Command{
		By: "an author", Key: fmt.Sprint("accept-", p.orders),
		Kind: &api.Command_AcceptTip{AcceptTip: &api.CommitOrder{Commit: svc.WaitingTip()}},
	}
	p.note("an author accepts the tip %s", svc.WaitingTip())
	p.send(cmd)
	p.after(p.between(0, 5*time.Second), func() { p.send(cmd) })
}
