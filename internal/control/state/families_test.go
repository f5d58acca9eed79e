package state_test

import (
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

var shardsOfIndex = []string{"a", "b", "c"}

// newFamily returns a log in which each shard of index has one host, and the build that is named after it and 1.
func newFamily(t *testing.T) *Log {
	l := New(t, 3, nil)
	for i, host := range []string{"h1", "h2", "h3"} {
		l.Must(labelled(host, "shard", shardsOfIndex[i]))
	}
	applyFamily(l, "leaf")
	shipTogether(l, &api.Shipment{Id: "first", Contents: "111"}, "a1", "b1", "c1")
	return l
}

func applyFamily(l *Log, readers ...string) {
	for _, shard := range shardsOfIndex {
		file := fileOf(fleet.FamilyMember(dataFor("index", readers...), "shard", shard))
		file.RollOut = true
		about(l, file.Service).Must(file)
	}
}

// shipTogether ships each build to the shard with whose name it begins. The shipment may be nil.
func shipTogether(l *Log, shipment *api.Shipment, builds ...string) {
	for _, build := range builds {
		about(l, "index-"+build[:1]).Publish(build)
		order := Start(build)
		order.GetStartRollout().Shipment = shipment
		l.Must(order)
		finishInShard(l)
	}
}

func finishInShard(l *Log) {
	id := l.Svc().Running().Id
	l.Must(&api.Command{Kind: &api.Command_OpenWave{OpenWave: &api.OpenWave{Rollout: id}}})
	l.Must(&api.Command{Kind: &api.Command_Succeed{Succeed: &api.Succeed{Rollout: id, ProvenHosts: fleet.EncodeHosts(l.Svc().Members())}}})
}

func addReader(l *Log) {
	applyFamily(l, "leaf", "ranker")
	for _, shard := range shardsOfIndex {
		revision := about(l, "index-"+shard).Svc().SettingsRevision
		l.Must(&api.Command{Kind: &api.Command_RollOutSettings{RollOutSettings: revision}})
		finishInShard(l)
	}
}

// rollBackEach does what the command does.
func rollBackEach(l *Log) {
	family, err := l.DescribeFamily(l.Family("index"), &api.GetFamilyRequest{Name: "index", ForRollback: true})
	if err != nil {
		l.T.Fatal(err)
	}
	for _, member := range family.Members {
		if member.RolloutToUndo != "" {
			order := rollback()
			order.GetRollback().Rollout = member.RolloutToUndo
			about(l, member.Service).Must(order)
		}
	}
}

func wantShards(l *Log, builds ...string) {
	l.T.Helper()
	for _, build := range builds {
		if svc := about(l, "index-"+build[:1]).Svc(); svc.Stable().Build != BuildID(build) || svc.Barred(BuildID(build)) != nil {
			l.T.Errorf("%s does not run %s", svc.Name(), build)
		}
	}
}

func TestARollbackOfAFamilyUndoesItsLastShipmentAndNoMore(t *testing.T) {
	job := func(id, contents string) *api.Shipment { return &api.Shipment{Id: id, Contents: contents} }
	for name, c := range map[string]struct {
		history func(*Log)
		want    []string
	}{
		"one shard alone": {func(l *Log) {
			shipTogether(l, job("x", "222"), "a2", "b2", "c2")
			shipTogether(l, nil, "b3")
		}, []string{"a2", "b2", "c2"}},
		"some shards are unchanged": {func(l *Log) {
			shipTogether(l, job("x", "222"), "a2", "b2", "c2")
			shipTogether(l, job("y", "232"), "a2", "b3", "c2")
		}, []string{"a2", "b2", "c2"}},
		"a repeat with the key": {func(l *Log) {
			shipTogether(l, job("x", "222"), "a2", "c2")
			shipTogether(l, job("x", "222"), "b2")
		}, []string{"a1", "b1", "c1"}},
		"a repeat without it, after a part": {func(l *Log) {
			shipTogether(l, job("x", "222"), "a2", "c2")
			shipTogether(l, job("y", "222"), "a2", "b2", "c2")
		}, []string{"a1", "b1", "c1"}},
		"a repeat that changes nothing": {func(l *Log) {
			shipTogether(l, job("x", "222"), "a2", "b2", "c2")
			shipTogether(l, job("y", "222"), "a2", "b2", "c2")
		}, []string{"a1", "b1", "c1"}},
		"the same files after another shipment": {func(l *Log) {
			shipTogether(l, job("x", "222"), "a2", "b2", "c2")
			shipTogether(l, nil, "b3")
			shipTogether(l, job("y", "222"), "a2", "b2", "c2")
		}, []string{"a2", "b3", "c2"}},
		"a new reader": {func(l *Log) {
			shipTogether(l, job("x", "222"), "a2", "b2", "c2")
			addReader(l)
		}, []string{"a1", "b1", "c1"}},
	} {
		t.Run(name, func(t *testing.T) {
			l := newFamily(t)
			c.history(l)
			for range 2 { // A repeat goes no further back.
				rollBackEach(l)
				wantShards(l, c.want...)
			}
		})
	}
}

func TestARollbackOfDataPassesOverItsNewReaders(t *testing.T) {
	l := newFamily(t)
	shipTogether(l, nil, "a2")
	addReader(l)
	about(l, "index-a").Must(rollback())
	if wantShards(l, "a1"); !slices.Contains(l.Svc().Goal.Readers, "ranker") {
		t.Errorf("its readers are %v", l.Svc().Goal.Readers)
	}
}

func TestAGoalCarriesTheShipment(t *testing.T) {
	l := newFamily(t)
	shipTogether(l, nil, "b2")
	if a, b := about(l, "index-a").Svc().Goal.Stable.Shipment, about(l, "index-b").Svc().Goal.Stable.Shipment; a.GetId() != "first" || b.GetNumber() <= a.GetNumber() {
		t.Errorf("the shipments are %v and %v", a, b)
	}
}
