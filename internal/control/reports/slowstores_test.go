package reports

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

// A storeDay has two builders, x and y, of which one uploads a delta every five seconds, to the first store that it is not told to avoid.
type storeDay struct {
	*Stores
	current *state.State
	svc     *state.Service
	now     time.Duration
	names   []string
	// takes is how long a store needs to take a build in, and gives how long to pass it on. Both are half a second unless set.
	takes, gives map[string]time.Duration
	// xTakes is how long x needs for an upload, wherever that goes.
	xTakes  time.Duration
	uploads map[string]*dayUpload
	// changes counts the changes of advice.
	changes int
}

type dayUpload struct {
	to    string
	began time.Duration
}

func newStoreDay(limits *api.Limits, names ...string) *storeDay {
	data := &api.Snapshot{MemberList: &api.MemberList{Limits: limits}, Services: []*api.ServiceRecord{{Spec: &api.Service{Name: "search"}}}}
	for _, name := range names {
		n := &api.Node{Name: name, Role: api.Role_ROLE_STORE, Region: name}
		data.Nodes, data.MemberList.Servers = append(data.Nodes, n), append(data.MemberList.Servers, n)
	}
	d := &storeDay{current: state.Load(data), names: names, uploads: map[string]*dayUpload{}}
	d.Stores, d.svc = NewStores(NewRelays(d.current, 0)), d.current.Services()[0]
	d.run(time.Minute)
	return d
}

func (d *storeDay) run(length time.Duration) {
	const step, usual = 250 * time.Millisecond, 500 * time.Millisecond
	for range length / step {
		d.now += step
		stamp, avoided := &api.Stamp{FleetMs: d.now.Milliseconds()}, d.StoresToAvoid()
		best := d.names[slices.IndexFunc(d.names, func(name string) bool { return !slices.Contains(avoided, name) })]
		if d.now%(5*time.Second) == 0 {
			b := &api.Build{Id: fmt.Sprint(d.now), Registered: stamp, UploadBase: "base", RegisteredBy: []string{"x", "y"}[d.now/(5*time.Second)%2]}
			d.svc.Builds, d.uploads[b.Id] = append(d.svc.Builds[max(0, len(d.svc.Builds)-20):], b), &dayUpload{best, d.now}
		}
		inventories := map[string]*api.Inventory{}
		for _, name := range d.names {
			inventories[name] = &api.Inventory{}
		}
		for _, b := range d.svc.Builds {
			u, holders := d.uploads[b.Id], 0
			if d.now < u.began+max(usual, d.takes[u.to], map[string]time.Duration{"x": d.xTakes}[b.RegisteredBy]) && b.Stores == nil {
				if slices.Contains(avoided, u.to) {
					*u = dayUpload{best, d.now}
				}
				inventories[u.to].Receiving = append(inventories[u.to].Receiving, b.Id)
				continue
			}
			for _, name := range d.names {
				if name == u.to || slices.Contains(b.Stores, name) || d.now >= u.began+usual+max(usual, d.takes[name], d.gives[u.to]) {
					inventories[name].Builds, holders = append(inventories[name].Builds, b.Id), holders+1
					b.Stores = append(slices.DeleteFunc(b.Stores, func(other string) bool { return other == name }), name)
				}
			}
			if holders >= branch.ReadyRegions && b.Ready == nil {
				b.Ready = stamp
			}
		}
		for name, inventory := range inventories {
			d.Inventory(name, inventory)
		}
		d.NextUpdate(d.svc)
		if d.JudgePace(d.current, d.now); !slices.Equal(avoided, d.StoresToAvoid()) {
			d.changes++
		}
	}
}

func TestPublishersAvoidASlowStoreOnlyIfTheyCanDoWithoutIt(t *testing.T) {
	type times = map[string]time.Duration
	const slow = 20 * time.Second
	three := []string{"a", "b", "c"}
	for name, c := range map[string]struct {
		stores       []string
		takes, gives times
		limits       *api.Limits
		want         []string
	}{
		"all are quick":                  {stores: three},
		"the near one has a slow disk":   {stores: three, takes: times{"a": slow}, want: []string{"a"}},
		"the near one sends slowly":      {stores: three, gives: times{"a": slow}, want: []string{"a"}},
		"a far one has a slow disk":      {stores: three, takes: times{"b": slow}, want: []string{"b"}},
		"there are only two":             {stores: three[:2], takes: times{"a": slow}},
		"an operator has capped the WAN": {stores: three, takes: times{"a": slow}, limits: &api.Limits{WanMbit: 10}},
	} {
		t.Run(name, func(t *testing.T) {
			d := newStoreDay(c.limits, c.stores...)
			d.takes, d.gives = c.takes, c.gives
			if d.run(10 * time.Second); !slices.Equal(d.StoresToAvoid(), c.want) {
				t.Fatalf("publishers avoid %v, want %v", d.StoresToAvoid(), c.want)
			}
			if d.run(30 * time.Minute); d.changes > 12 {
				t.Errorf("the advice changed %d times in half an hour", d.changes)
			}
			if c.takes != nil && !slices.Equal(d.SlowStores(), c.want) {
				t.Errorf("operators are told of %v, want %v", d.SlowStores(), c.want)
			}
			d.takes, d.gives = nil, nil
			if d.run(maxAvoidance + time.Minute); len(d.StoresToAvoid()) > 0 {
				t.Errorf("publishers still avoid %v", d.StoresToAvoid())
			}
		})
	}
}

func TestASlowStoreIsUsedAgainWhenAnotherIsLost(t *testing.T) {
	d := newStoreDay(nil, "a", "b", "c")
	d.takes = map[string]time.Duration{"a": 20 * time.Second}
	d.run(time.Minute)
	d.names = d.names[:2]
	d.StoreLost("c")
	if d.run(time.Second); !slices.Equal(d.StoresToAvoid(), []string{"c"}) {
		t.Errorf("publishers avoid %v", d.StoresToAvoid())
	}
}

func TestOneSlowBuilderDoesNotDriveTheOthersFromTheirStore(t *testing.T) {
	d := newStoreDay(nil, "a", "b", "c")
	d.xTakes = 8 * time.Second
	d.run(30 * time.Second)
	d.changes = 0
	if d.run(10 * time.Minute); d.changes > 0 || len(d.StoresToAvoid()) > 0 {
		t.Errorf("publishers avoid %v, after %d changes", d.StoresToAvoid(), d.changes)
	}
}

func TestAStoreThatIsSlowFromTheStartIsAvoided(t *testing.T) {
	d := newStoreDay(nil, "a", "b", "c")
	d.svc.Builds, d.gives = nil, map[string]time.Duration{"a": time.Hour}
	if d.run(20 * time.Second); !slices.Equal(d.StoresToAvoid(), []string{"a"}) {
		t.Errorf("publishers avoid %v", d.StoresToAvoid())
	}
}
