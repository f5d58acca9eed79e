package state

import (
	"net/url"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A service's outbox has the webhooks that have yet to be delivered. It is bounded, but no receiver misses one without being told.

// The newest keptNotices wait for as long as it takes. Up to maxNotices do for keptNoticesFor, which is a day's at 5,000 commits a day.
const (
	keptNotices, maxNotices = 1000, 10_000
	keptNoticesFor          = 24 * time.Hour
)

// dropNotice takes one notice from the receiver that has the most, and counts it in a notice of the gap. A receiver's first notice may
// be on its way, so it is left alone, and the gap comes second. It returns false if no receiver has enough, or if the notice is young and there is room.
func (svc *Service) dropNotice(now time.Duration) bool {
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
	if now < fleet.Millis(svc.Outbox[longest[2]].FleetMs)+keptNoticesFor && len(svc.Outbox) <= maxNotices {
		return false
	}
	gap := gapFor(svc.Outbox[longest[1]])
	gap.Dropped += max(1, svc.Outbox[longest[2]].Dropped)
	svc.Outbox[longest[1]] = gap
	svc.Outbox = slices.Delete(svc.Outbox, longest[2], longest[2]+1)
	return true
}

// gapFor returns a new notice, which says that this one has been dropped.
func gapFor(notice *api.Notice) *api.Notice {
	gap := &api.Notice{Id: notice.Id, Url: notice.Url, Type: "webhooks.dropped", Dropped: max(1, notice.Dropped), FleetMs: notice.FleetMs}
	if notice.Dropped == 0 {
		gap.Id += "-dropped"
	}
	return gap
}

// completeNotices ends each command, so that no later one can change what a notice says. A notice keeps a copy of its commit. A rollout
// that has ended hardly changes and can be large, so its notice only names it, and counts as dropped once it is forgotten.
func (s *State) completeNotices(svc *Service) {
	if len(svc.Outbox) == 0 {
		return
	}
	kept := make(map[string]bool, len(svc.Rollouts))
	for _, r := range svc.Rollouts {
		kept[r.Id] = true
	}
	for i, notice := range svc.Outbox {
		ofCommit := notice.Commit != "" && notice.Canary == nil
		if notice.FleetMs == 0 {
			notice = proto.CloneOf(notice)
			notice.FleetMs = max(1, s.Now().FleetMs)
			if ofCommit {
				notice.Culprit, notice.LandAgain = proto.CloneOf(svc.CommitByID(notice.Commit)), LandAgain(svc.RevertedWith(notice.Commit))
				if notice.Culprit != nil {
					notice.Culprit.State = svc.StateOf(svc.CommitByID(notice.Commit), noActivity{})
				}
			}
		}
		if ofCommit && notice.Culprit == nil || notice.Rollout != "" && !kept[notice.Rollout] {
			notice = gapFor(notice)
		}
		svc.Outbox[i] = notice
	}
	for len(svc.Outbox) > keptNotices && svc.dropNotice(s.FleetTime()) {
	}
}

// LandAgain returns copies of the commits that a culprit's revert has taken out, each followed by those that it merged, oldest first.
func LandAgain(reverted []*api.Commit) (all []*api.Commit) {
	for _, c := range reverted {
		c = proto.CloneOf(c)
		all = append(all, c)
		for _, merged := range slices.Backward(c.MergedCommits) {
			all = append(all, merged)
		}
	}
	return all
}

// Notification returns the body of a notice. It shares parts with the state.
func (svc *Service) Notification(notice *api.Notice) *api.Notification {
	if notice.Rollout != "" {
		r := svc.Rollout(notice.Rollout)
		if r == nil { // Version 0.3.0 forgot it, and no command has come since.
			return svc.Notification(gapFor(notice))
		} else if r.Withdrawal != nil && notice.Type != "rollout.withdrawn" {
			r = fleet.ShallowCopy(r)
			r.Withdrawal = nil
		}
		return &api.Notification{Type: notice.Type, Rollout: r}
	}
	message := &api.Notification{
		Type: notice.Type, Service: svc.Name(), Dropped: notice.Dropped, Canary: notice.Canary, Incident: notice.Incident,
		Culprit: notice.Culprit, LandAgain: notice.LandAgain, Pin: notice.Pin, Tryout: notice.Tryout,
	}
	if notice.Canary == nil && notice.Commit != "" && notice.Culprit == nil { // Version 0.3.0 stored it, and no command has come since.
		message.Culprit, message.LandAgain = svc.CommitByID(notice.Commit), LandAgain(svc.RevertedWith(notice.Commit))
	}
	return message
}

// readdressNotices takes the receivers of a file that is being applied. An address that replaces another gets what waits for that one,
// since that is how a password or a misspelt name is corrected. What waits for a receiver that has no successor is dropped, on record.
func (s *State) readdressNotices(svc *Service, by string, receivers []string) {
	svc.Outbox, svc.OutboxLeft = slices.Concat(svc.OutboxLeft, svc.Outbox), nil
	successors, before := successorsOf(svc.Spec.Notify, receivers), len(svc.Outbox)
	for i, notice := range svc.Outbox {
		if next := successors[notice.Url]; next != "" {
			svc.Outbox[i] = proto.CloneOf(notice) // The leader may be delivering it.
			svc.Outbox[i].Url = next
		}
	}
	svc.Outbox = slices.DeleteFunc(svc.Outbox, func(n *api.Notice) bool { return !slices.Contains(receivers, n.Url) })
	if dropped := before - len(svc.Outbox); dropped > 0 {
		s.Record(by, "dropped %d waiting webhooks of %s, with their receiver", dropped, svc.Name())
	}
}

// successorsOf pairs the addresses that have gone with those that are new: first those on the same host, and then the rest in order.
func successorsOf(old, next []string) map[string]string {
	added := slices.DeleteFunc(slices.Clone(next), func(url string) bool { return slices.Contains(old, url) })
	successors := map[string]string{}
	for _, anyHost := range []bool{false, true} {
		for _, gone := range old {
			i := slices.IndexFunc(added, func(url string) bool { return anyHost || sameHost(url, gone) })
			if i >= 0 && successors[gone] == "" && !slices.Contains(next, gone) {
				successors[gone] = added[i]
				added = slices.Delete(added, i, i+1)
			}
		}
	}
	return successors
}

func sameHost(a, b string) bool {
	x, errX := url.Parse(a)
	y, errY := url.Parse(b)
	return errX == nil && errY == nil && x.Host == y.Host
}

// DroppedNotices counts the webhooks that have been dropped, for the receivers that have yet to hear of it.
func (svc *Service) DroppedNotices() (dropped uint32) {
	for _, notice := range svc.Outbox {
		dropped += notice.Dropped
	}
	return dropped
}

// WaitingNotices returns the webhooks that have yet to be delivered, also if the service has been deleted.
func (svc *Service) WaitingNotices() []*api.Notice {
	if len(svc.OutboxLeft) > 0 {
		return slices.Concat(svc.OutboxLeft, svc.Outbox)
	}
	return svc.Outbox
}

func (svc *Service) notified(id string) {
	delivered := func(n *api.Notice) bool { return n.Id == id }
	svc.Outbox, svc.OutboxLeft = slices.DeleteFunc(svc.Outbox, delivered), slices.DeleteFunc(svc.OutboxLeft, delivered)
}

// windUp records that a receiver or the forge has been told something of a deleted service, and reports whether the command says that.
// It leaves the goal alone.
func (s *State) windUp(svc *Service, cmd *api.Command) bool {
	switch kind := cmd.Kind.(type) {
	case *api.Command_Notified:
		svc.notified(kind.Notified)
	case *api.Command_ForgeReport:
		svc.editBranch().TakeForgeReport(kind.ForgeReport)
	default:
		return false
	}
	return true
}
