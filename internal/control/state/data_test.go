package state_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func dataFor(name string, readers ...string) *api.Service {
	return &api.Service{Name: name, Run: &api.Run{Readers: readers}, Policy: &api.Policy{WavesPercent: []float64{100}}}
}

func readerOf(name string, read *api.Read) *api.Service {
	return &api.Service{Name: name, Run: &api.Run{Command: []string{"./leaf"}, Reads: map[string]*api.Read{"it": read}}}
}

func fileOf(s *api.Service) *api.Command {
	return &api.Command{By: "ann", Service: s.Name, Kind: &api.Command_ApplyService{ApplyService: s}}
}

func TestNoOrderLeavesAProgramWithoutItsData(t *testing.T) {
	l := New(t, 3, nil)
	deletion := func(name string) *api.Command {
		return &api.Command{By: "ann", Service: name, Kind: &api.Command_DeleteService{DeleteService: &api.ServiceOrder{Service: name, Reason: "unused"}}}
	}
	for _, step := range []struct {
		cmd     *api.Command
		refusal string
	}{
		{fileOf(readerOf("leaf", &api.Read{Service: "model"})), "there is no data service model"},
		{fileOf(readerOf("leaf", &api.Read{Service: ServiceName})), "there is no data service"},
		{fileOf(dataFor(ServiceName, "leaf")), "cannot change between"},
		{fileOf(dataFor("model", "leaf")), ""},
		{fileOf(readerOf("other", &api.Read{Service: "model"})), "other may not read model"},
		{fileOf(readerOf("leaf", &api.Read{Service: "model", By: "region"})), "declared with for_each"},
		{fileOf(fleet.FamilyMember(dataFor("index", "leaf"), "region", "a")), ""},
		{fileOf(readerOf("leaf", &api.Read{Service: "index"})), "add `by: region`"},
		{fileOf(readerOf("leaf", &api.Read{Service: "index", By: "rack"})), "one index for each region"},
		{fileOf(readerOf("leaf", &api.Read{Service: "index", By: "region"})), ""},
		{deletion("index"), "add --each"},
		{deletion("index-a"), "leaf reads index-a"},
		{fileOf(readerOf("leaf", &api.Read{Service: "model"})), ""},
		{deletion("index-a"), ""},
		{fileOf(dataFor("model", "other")), "leaf still reads model"},
		{deletion("leaf"), ""},
		{deletion("model"), ""},
	} {
		l.OtherService = step.cmd.Service
		if err := l.Do(step.cmd).Err; (err == nil) != (step.refusal == "") || err != nil && !strings.Contains(err.Error(), step.refusal) {
			t.Fatalf("%v gives %v, and not %q", step.cmd, err, step.refusal)
		}
	}
}

func TestDataIsKeptForAFallbackAndItsGoalNamesItsPresentReaders(t *testing.T) {
	l := New(t, 3, nil)
	for _, s := range []*api.Service{dataFor("model", "leaf"), dataFor("model", "leaf", "other")} {
		l.OtherService = s.Name
		l.Must(fileOf(s))
	}
	if readers := l.Svc().Goal.Readers; len(readers) != 2 {
		t.Errorf("the goal names the readers %v", readers)
	}
	l.OtherService = "leaf"
	l.Must(fileOf(&api.Service{Name: "leaf", Run: &api.Run{Command: []string{"./leaf"}}}))
	l.Svc().Goal.Fallback = &api.Release{Id: "old", Run: readerOf("leaf", &api.Read{Service: "model"}).Run}
	l.OtherService = "model"
	deletion := &api.Command{By: "ann", Service: "model", Kind: &api.Command_DeleteService{DeleteService: &api.ServiceOrder{Service: "model", Reason: "unused"}}}
	if err := l.Do(deletion).Err; err == nil || !strings.Contains(err.Error(), "leaf reads model") {
		t.Errorf("the answer is %v", err)
	}
}

func TestAReadersFileWaitsForPermitsLikeAnyOther(t *testing.T) {
	l := New(t, 3, nil)
	for _, s := range []*api.Service{dataFor("model", "leaf"), readerOf("leaf", &api.Read{Service: "model"})} {
		l.OtherService = s.Name
		l.Must(fileOf(s))
	}
	l.Svc().Goal.Stable = &api.Release{Id: "live"}
	moved := readerOf("leaf", &api.Read{Service: "model"})
	moved.Hosts = &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: []string{"a"}}}}
	cmd := fileOf(moved)
	if cmd.At = l.Stamp(); len(l.Revokes(cmd)) == 0 {
		t.Error("hosts leave the service, and no permit is waited for")
	}
}

func TestDataServicesWaitForEveryController(t *testing.T) {
	l := New(t, 3, nil)
	l.Data().Version, l.OtherService = 3, "model"
	if err := l.Do(fileOf(dataFor("model", "leaf"))).Err; err == nil || !strings.Contains(err.Error(), "upgraded") {
		t.Errorf("the answer is %v", err)
	}
}

// withReader returns a log in which leaf runs on every host, and reads a model and its shard of an index.
func withReader(t *testing.T) *Log {
	l := New(t, 3, nil)
	for _, host := range []string{"h1", "h2", "h3"} {
		l.Must(labelled(host, "shard", "a"))
		l.Must(labelled(host, "disk", "large"))
	}
	leaf, model := readerOf("leaf", &api.Read{Service: "model"}), dataFor("model", "leaf")
	leaf.Run.Reads["index"], leaf.Hosts, model.Hosts = &api.Read{By: "shard"}, hostsWith("name", "h1", "h2", "h3"), hostsWith("disk", "large")
	index := dataFor("index", "leaf")
	leaf.Policy = index.Policy
	for _, s := range []*api.Service{model, fleet.FamilyMember(index, "shard", "a"), fleet.FamilyMember(index, "shard", "b"), leaf} {
		about(l, s.Name).Must(fileOf(s))
		if s.Name != "index-b" {
			shipped(l, "first of "+s.Name)
		}
	}
	return l
}

func hostsWith(label string, values ...string) *api.Selector {
	return &api.Selector{Labels: map[string]*api.Values{label: {AnyOf: values}}}
}

func labelled(host, label, value string) *api.Command {
	change := &api.ChangeNodeRequest{Name: host, Action: api.ChangeNodeRequest_ACTION_LABEL, SetLabels: map[string]string{label: value}}
	return &api.Command{By: "ann", Kind: &api.Command_ChangeNode{ChangeNode: change}}
}

func TestDataLeavesAHostOnlyAfterItsReader(t *testing.T) {
	l := withReader(t)
	narrowed := func(name string) *api.Command {
		spec := proto.CloneOf(about(l, name).Svc().Spec)
		spec.Hosts = hostsWith("name", "h1", "h2")
		return fileOf(spec)
	}
	rejected(l, narrowed("model"), "leaf reads model on h3")
	rejected(l, labelled("h3", "disk", "small"), "h3 would lose model")
	rejected(l, labelled("h3", "shard", "c"), "h3 would lose index-a")
	rejected(l, labelled("h3", "shard", "b"), "first ship one with `fleetwave ship index-b`")
	about(l, "index-b").Publish("first of index-b")
	l.Must(Start("first of index-b"))
	l.Must(succeed(l.Svc().Running().Id, 0))
	l.Must(labelled("h3", "shard", "b"))

	l.Must(narrowed("leaf"))
	l.Must(narrowed("model"))
	l.Must(labelled("h3", "shard", "c"))
}

func TestNoRollbackGoesToAReleaseWhoseDataHasGone(t *testing.T) {
	elsewhere := dataFor("model", "leaf")
	elsewhere.Hosts = hostsWith("name", "h1", "h3")
	for refusal, change := range map[string]*api.Command{
		"model, which h1 no longer has":               {By: "ann", Kind: &api.Command_DeleteService{DeleteService: &api.ServiceOrder{Reason: "unused"}}},
		"model, which h2 no longer has":               fileOf(elsewhere),
		"model, whose readers no longer include leaf": fileOf(dataFor("model", "other")),
	} {
		l := withReader(t)
		spec := proto.CloneOf(l.Svc().Spec)
		delete(spec.Run.Reads, "it")
		l.Must(fileOf(spec))
		shipped(l, "second")
		shipped(l, "third")
		about(l, "model").Must(change)

		back := rollback()
		back.GetRollback().To = BuildID("first of leaf")
		rejected(about(l, "leaf"), back, refusal)
		if _, err := preview(l, back); err == nil || len(l.Svc().EarlierReleases()) != 1 {
			t.Errorf("the preview gives %v, and the releases to go back to are %v", err, l.Svc().EarlierReleases())
		}
		l.Must(rollback())
		rejected(l, rollback(), refusal)

		about(l, "model").Must(fileOf(dataFor("model", "leaf")))
		shipped(l, "another model")
		about(l, "leaf").Must(rollback())
	}
}

// withDataBeforeItsReader returns a log about a model that has succeeded twice, and has then got a reader whose hosts take turns.
func withDataBeforeItsReader(t *testing.T) *Log {
	l := New(t, 3, nil)
	about(l, "model").Must(fileOf(dataFor("model", "leaf")))
	shipped(l, "first")
	shipped(l, "bad")
	leaf := readerOf("leaf", &api.Read{Service: "model"})
	leaf.Policy = &api.Policy{WavesPercent: []float64{100}, MinHealthy: map[string]uint32{fleet.WholeService: 2}}
	about(l, "leaf").Must(fileOf(leaf))
	shipped(l, "code")
	return about(l, "model")
}

func TestARollbackOfDataTakesTurnsUnderBoundsThatAreNewerThanItsRollout(t *testing.T) {
	l := withDataBeforeItsReader(t)
	if l.Must(rollback()); fleet.Count(fleet.Hosts(l.Svc().Turns.GetWaiting())) != 3 {
		t.Errorf("the turns are %v", l.Svc().Turns)
	}
}

func TestKeepLetsTheTurnsOfARollbackOfDataGoOn(t *testing.T) {
	l := withDataBeforeItsReader(t)
	last := restoredAfter(l, func() { l.Must(rollback()) })
	about(l, "leaf").Must(keepOf(nil, &api.KeepRequest{Recorded: true}))
	if kept(about(l, "model"), last); fleet.Count(fleet.Hosts(l.Svc().Turns.GetWaiting())) != 3 {
		t.Errorf("the turns are %v", l.Svc().Turns)
	}
}
