package state_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestAnOlderCopyWithAChangeOfItsOwnTakesNothingBackInThatSection(t *testing.T) {
	for key, edits := range map[string][2]func(*api.Service){
		"stages.s1.approval": {
			func(s *api.Service) { s.Stages[1].Approval = true },
			func(s *api.Service) { s.Stages[1].SoakMs = 1000 },
		},
		"run.health.failures": {
			func(s *api.Service) { s.Run.Health.Failures = 9 },
			func(s *api.Service) { s.Run.Health.StartTimeoutMs = 33_000 },
		},
		"notify": {
			func(s *api.Service) { s.Notify = append(s.Notify, "https://chat/password") },
			func(s *api.Service) { s.Notify = append(s.Notify, "https://pager/") },
		},
	} {
		t.Run(key, func(t *testing.T) {
			l := New(t, 3, nil)
			inStages(l, 2)
			original := l.Svc().Spec
			apply := func(by string, edits ...func(*api.Service)) *api.Command {
				spec := proto.CloneOf(original)
				for _, edit := range edits {
					edit(spec)
				}
				return &api.Command{By: by, FileCopy: "own", KeepOthersChanges: true, Kind: &api.Command_ApplyService{ApplyService: spec}}
			}
			l.Must(apply("ann", edits[0]))
			rejected(l, apply("bob", edits[1]), key+", changed by ann")
			if err := l.Do(apply("bob", edits[1])).Err; strings.Contains(err.Error(), "password") {
				t.Errorf("the refusal is %v", err)
			}
			l.Must(apply("bob", edits[:]...))
		})
	}
}

func TestAnOlderCopyTakesBackNothingThatItsDescriptionHides(t *testing.T) {
	overrides := func(regions ...string) func(*api.Service) {
		return func(s *api.Service) {
			for _, region := range regions {
				hosts := &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: []string{region, "c"}}}}
				s.Run.Overrides = append(s.Run.Overrides, &api.Override{Hosts: hosts, Env: map[string]string{"CURRENCY": region}})
			}
		}
	}
	password := func(word string) func(*api.Service) {
		return func(s *api.Service) { s.Source.Repository = "https://ci:" + word + "@git.example/web" }
	}
	value := func(word string) func(*api.Service) { return func(s *api.Service) { mode(word)(s.Run) } }
	// Ann applies all versions but the last, and Bob that one. Her older copy is the first.
	for name, versions := range map[string][]func(*api.Service){
		"OR9: a value from two changes ago": {value("a"), value("b"), value("c")},
		"CN31: a password":                  {password("old"), password("new")},
		"CN32: the order of overrides":      {overrides("a", "b"), overrides("b", "a")},
	} {
		t.Run(name, func(t *testing.T) {
			l := New(t, 3, nil)
			original := l.Svc().Spec
			apply := func(by string, edit func(*api.Service)) *api.Command {
				spec := proto.CloneOf(original)
				edit(spec)
				return &api.Command{By: by, FileCopy: "own", KeepOthersChanges: true, Kind: &api.Command_ApplyService{ApplyService: spec}}
			}
			for _, edit := range versions[:len(versions)-1] {
				l.Must(apply("ann", edit))
			}
			l.Must(apply("bob", versions[len(versions)-1]))
			rejected(l, apply("ann", versions[0]), "changed by bob")
		})
	}
}
