package reports

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/backoff"
)

// This file decides which stores publishers should try last. That is only advice: a build is ready once stores of any two regions have it.
//
// There are two signs that a store is slow. It may lack a build that has long been ready. But if builds are uploaded to it, the
// others get them no sooner than it does, and the only sign is that a build takes much longer than usual to become ready. That may be
// a wrong guess, so it lapses, and it lasts longer each time that it is made again. It is taken back if the same publisher is late at the next store too.

const (
	judgeStoresEvery = 200 * time.Millisecond
	// A build is late once it has taken lateFactor times as long as expected, and at least leastLateness more.
	lateFactor    = 3
	leastLateness = 2 * time.Second
	// Until a service has a usual time, its deltas are expected to become ready at this many bytes of the build a second.
	// Otherwise a store that was slow from the start would never be left.
	firstGuessRate = 100e6
	// A store is avoided until minAvoidance after the last sign. That doubles with each relapse that comes within maxAvoidance.
	minAvoidance = 30 * time.Second
	maxAvoidance = 16 * time.Minute
	// Operators are told of a store whose signs have gone on for reportSlowAfter.
	reportSlowAfter = time.Minute
)

// storePace is the part of stores that tells the slow ones.
type storePace struct {
	// receiving has, by store, the builds that are being uploaded to it.
	receiving map[string][]string
	// spreading has the services whose newest builds may still be on their way to some store.
	spreading map[string]bool
	slowness  map[string]*slowness
	avoided   []string
	// lateStores has, by publisher, the stores at which its uploads have been late since one was last on time.
	lateStores map[string][]string
	// firstJudgedAt and judgedAt are times of JudgePace, and changedAt is when avoided last changed.
	firstJudgedAt, judgedAt, changedAt time.Duration
}

// A slowness is one period in which a store has shown signs of being slow.
type slowness struct {
	firstSign, lastSign, avoidFor time.Duration
	// onlyFor is the publisher whose late uploads are the only sign, if there is one.
	onlyFor string
}

func (s *slowness) ends() time.Duration { return s.lastSign + s.avoidFor }

func newStorePace() storePace {
	return storePace{
		receiving: map[string][]string{}, spreading: map[string]bool{}, slowness: map[string]*slowness{}, lateStores: map[string][]string{},
	}
}

// StoresToAvoid names the stores that are out of reach, failing or slow. The caller must not change the list.
func (s *Stores) StoresToAvoid() []string { return s.pace.avoided }

// SlowStores names the stores that work, and have been avoided for some time.
func (s *Stores) SlowStores() (names []string) {
	for _, name := range s.pace.avoided {
		if slow := s.pace.slowness[name]; slow != nil && s.works(name) && slow.lastSign-slow.firstSign >= reportSlowAfter {
			names = append(names, name)
		}
	}
	return names
}

func (s *Stores) works(store string) bool { return s.inventories[store] != nil && !s.failing[store] }

// JudgePace brings the advice up to date, and reports whether it has changed.
func (s *Stores) JudgePace(current *state.State, now time.Duration) (changed bool) {
	p := &s.pace
	p.firstJudgedAt = cmp.Or(p.firstJudgedAt, now)
	if mayBeConnecting := now < p.firstJudgedAt+fleet.HeartbeatEvery; mayBeConnecting || now < p.judgedAt+judgeStoresEvery {
		return false
	}
	p.judgedAt = now
	maps.DeleteFunc(p.spreading, func(name string, _ bool) bool {
		svc, err := current.Service(name)
		if err != nil {
			return true
		}
		uploading, copying := s.findLateUploads(svc, now), s.findLateCopies(svc, now)
		return !uploading && !copying
	})
	if avoided := s.chooseAvoided(current, now); !slices.Equal(avoided, p.avoided) {
		p.avoided, p.changedAt = avoided, now
	}
	return p.changedAt == now
}

// findLateUploads suspects the stores that have taken in a build which is late in becoming ready. It reports whether any is on its way.
func (s *Stores) findLateUploads(svc *state.Service, now time.Duration) (onItsWay bool) {
	usual := usualTimeToReady(svc)
	for _, b := range slices.Backward(svc.Builds) {
		expected := cmp.Or(usual, leastLateness+time.Duration(float64(b.SizeBytes)/firstGuessRate*float64(time.Second)))
		if b.Ready != nil && timeToReady(b) <= lateAt(0, expected) {
			delete(s.pace.lateStores, b.RegisteredBy)
		}
		if b.Ready != nil {
			break // Older builds may be late because they have given way to this one.
		}
		for store, builds := range s.inventories {
			if takenIn := builds[b.Id] || slices.Contains(s.pace.receiving[store], b.Id); !takenIn || b.UploadBase == "" {
				continue
			}
			onItsWay = true
			// An upload may have moved to this store when the advice changed.
			if now > lateAt(max(fleet.Millis(b.Registered.FleetMs), s.pace.changedAt), expected) {
				s.pace.noteLateUpload(store, b.RegisteredBy, now)
			}
		}
	}
	return onItsWay
}

// findLateCopies suspects each store that lacks a build which has long been ready, and has no newer one. It reports whether any lacks one.
func (s *Stores) findLateCopies(svc *state.Service, now time.Duration) (lacking bool) {
	for store, builds := range s.inventories {
		for _, b := range slices.Backward(svc.Builds) {
			if builds[b.Id] {
				break
			}
			if b.Ready == nil {
				continue
			}
			lacking = true
			expected := timeToReady(b)
			if slices.Contains(s.pace.avoided, store) {
				expected = expected * 2 / 3 // It must do better to be used again than it had to before.
			}
			if now > max(lateAt(fleet.Millis(b.Registered.FleetMs), expected), fleet.Millis(b.Ready.FleetMs)+leastLateness) {
				s.pace.noteSign(store, "", now)
			}
		}
	}
	return lacking
}

func lateAt(began, expected time.Duration) time.Duration {
	return began + max(lateFactor*expected, expected+leastLateness)
}

// timeToReady is zero for a build that is not ready, or has been registered again since.
func timeToReady(b *api.Build) time.Duration {
	return max(0, fleet.Millis(b.Ready.GetFleetMs()-b.Registered.GetFleetMs()))
}

// usualTimeToReady is the median of the builds that came as deltas, or zero. The others may have come from anywhere, over any link.
func usualTimeToReady(svc *state.Service) time.Duration {
	var times []time.Duration
	for _, b := range svc.Builds {
		if took := timeToReady(b); took > 0 && b.UploadBase != "" {
			times = append(times, took)
		}
	}
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[len(times)/2]
}

func (p *storePace) noteLateUpload(store, publisher string, now time.Duration) {
	if !slices.Contains(p.lateStores[publisher], store) {
		p.lateStores[publisher] = append(p.lateStores[publisher], store)
	}
	if len(p.lateStores[publisher]) == 1 {
		p.noteSign(store, publisher, now)
	} else {
		maps.DeleteFunc(p.slowness, func(_ string, s *slowness) bool { return s.onlyFor == publisher })
	}
}

func (p *storePace) noteSign(store, publisher string, now time.Duration) {
	switch last := p.slowness[store]; {
	case last == nil || now > last.ends()+maxAvoidance:
		p.slowness[store] = &slowness{now, now, minAvoidance, publisher}
	case now > last.ends():
		p.slowness[store] = &slowness{now, now, backoff.Doubled(last.avoidFor, 1, maxAvoidance), publisher}
	default:
		if last.lastSign = now; last.onlyFor != publisher {
			last.onlyFor = ""
		}
	}
}

// chooseAvoided returns the stores that do not work, and as many slow ones as builds can become ready without, in order of name.
func (s *Stores) chooseAvoided(current *state.State, now time.Duration) (avoided []string) {
	var rest, slow []string
	for _, n := range current.MemberList().GetServers() {
		switch {
		case n.Role != api.Role_ROLE_STORE:
		case !s.works(n.Name):
			avoided = append(avoided, n.Name)
		default:
			rest = append(rest, n.Name)
			if last := s.pace.slowness[n.Name]; last != nil && now <= last.ends() {
				slow = append(slow, n.Name)
			}
		}
	}
	if capsWAN(current.MemberList().GetLimits()) {
		slow = nil // The caps do not bind publishers, which would now be sent to other regions.
	}
	slices.SortStableFunc(slow, func(a, b string) int { return cmp.Compare(s.pace.claim(b), s.pace.claim(a)) })
	for _, name := range slow {
		others := slices.DeleteFunc(slices.Clone(rest), func(other string) bool { return other == name })
		if len(current.StoreRegions(others)) >= branch.ReadyRegions {
			rest, avoided = others, append(avoided, name)
		}
	}
	slices.Sort(avoided)
	return avoided
}

// claim ranks the slow stores if not all can be avoided. One that is avoided already gives way only once its signs have stopped.
func (p *storePace) claim(store string) time.Duration {
	if slices.Contains(p.avoided, store) {
		return p.slowness[store].lastSign + 2*leastLateness
	}
	return p.slowness[store].lastSign
}

func capsWAN(limits *api.Limits) bool {
	return limits.GetWanMbit() > 0 || len(limits.GetWanOverrides()) > 0
}
