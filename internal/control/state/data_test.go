package state_test

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func dataFor(name string, readers ...string) *api.Service {
	return &api.Service{Name: name, Run: &api.Run{Readers: readers}}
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
