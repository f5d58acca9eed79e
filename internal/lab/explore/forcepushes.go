package explore

import (
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// lookForTipsEvery is how often an operator looks whether the branch waits for them.
const lookForTipsEvery = 2 * time.Second

// acceptForcePush accepts the tip at which the service waits, if that is the branch's and no replica's. The order is repeated a little
// later, by when the branch may have been rewritten again.
func (p *people) acceptForcePush() {
	svc, err := p.Log.Truth.Service(serviceName)
	if err != nil {
		return
	}
	if i := slices.IndexFunc(p.source.branch, func(id string) bool { return svc.CommitByID(id).GetDropped() }); i >= 0 {
		p.violate("P9", "%s has been dropped, and has never left the branch", p.source.branch[i])
	}
	if svc.WaitingTip() == svc.AcceptedTip || svc.WaitingTip() != p.source.head.id {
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

// lagReplica has builders see, for up to two minutes, one of the latest tips that the controllers know. It may have been dropped.
func (p *people) lagReplica() {
	known := p.shownCommits()
	if len(known) < 2 {
		return
	}
	p.source.lagsAt, p.source.lagsUntil = pick(p.run, known[max(0, len(known)-5):]).Id, p.now()+p.between(time.Second, 2*time.Minute)
	p.note("a git replica shows %s until %.0f s", p.source.lagsAt, p.source.lagsUntil.Seconds())
	p.counts[ReplicasBehind]++
}
