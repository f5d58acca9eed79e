package controller

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/support/backoff"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// Raft elects a leader by the controllers' links to each other alone. One that has lost its relays or its stores would keep leading,
// with no store to mark, and every goal taking a detour. So a leader makes way for a follower that reaches more.

const (
	compareReachEvery = time.Second
	// A follower must have reached more for minPatience. That doubles with each handover, up to maxPatience, so links that come and
	// go cannot keep the controllers holding elections. It starts afresh after calmAfter without one.
	minPatience = 5 * time.Second
	maxPatience = 5 * time.Minute
	calmAfter   = 3 * maxPatience
)

// linked has the greeting of each relay and store that reaches this controller without a detour. Each has one connection at a time.
type linked struct {
	mu     sync.Mutex
	byName map[string]*api.Greeting
}

func (l *linked) add(name string, greeting *api.Greeting) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byName == nil {
		l.byName = map[string]*api.Greeting{}
	}
	l.byName[name] = greeting
}

func (l *linked) remove(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.byName, name)
}

// movedTo is consensus.Config.MovedTo.
func (l *linked) movedTo(name string) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.byName[name].GetMovedTo()
}

func (l *linked) names() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Sorted(maps.Keys(l.byName))
}

// reach says how well a controller with links to these servers could lead, most important first: whether it can tell any host,
// whether builds can become ready, and in how many regions it has a relay, and a store. Any two can be compared, so while the
// links stay as they are, the lead never returns to a controller that has given it up for want of them.
func reach(memberList *api.MemberList, links []string) []int {
	regions := map[api.Role]map[string]bool{api.Role_ROLE_RELAY: {}, api.Role_ROLE_STORE: {}}
	for _, server := range memberList.GetServers() {
		if in := regions[server.Role]; in != nil && slices.Contains(links, server.Name) {
			in[server.Region] = true
		}
	}
	relays, stores := len(regions[api.Role_ROLE_RELAY]), len(regions[api.Role_ROLE_STORE])
	return []int{min(relays, 1), min(stores, state.ReadyRegions), relays, stores}
}

// handovers decides when a leader has been outreached for long enough. It outlives the terms, which use it one at a time.
type handovers struct {
	since    time.Time // when the leader came to be outreached, or zero if it is not
	last     time.Time
	patience time.Duration
}

func (h *handovers) due(now time.Time, outreached bool) bool {
	if h.last.IsZero() || now.Sub(h.last) > calmAfter {
		h.patience = minPatience
	}
	switch {
	case !outreached:
		h.since = time.Time{}
	case h.since.IsZero():
		h.since = now
	case now.Sub(h.since) >= h.patience:
		h.since, h.last, h.patience = time.Time{}, now, backoff.Doubled(h.patience, 1, maxPatience)
		return true
	}
	return false
}

// keepComparingReach ends the term if a follower has reached more than this controller for some time.
func (t *term) keepComparingReach() {
	t.handovers.since = time.Time{}
	for wait.Sleep(t.ctx, compareReachEvery) {
		followers, memberList := t.raft.FollowersLinks(t.ctx), t.Identity.MemberList()
		own := t.controller.raft.Links()
		best, most := "", reach(memberList, own)
		for name, links := range followers {
			if theirs := reach(memberList, links); slices.Compare(theirs, most) > 0 {
				best, most = name, theirs
			}
		}
		if t.handovers.due(time.Now(), best != "") {
			t.Log.Warn("making way for a controller that reaches more relays or stores",
				"reached_here", own, "other", best, "reached_there", followers[best])
			if err := t.raft.MakeWay(t.ctx, best); err != nil && t.ctx.Err() == nil {
				t.Log.Warn("cannot make way yet", "err", err)
			}
		}
	}
}
