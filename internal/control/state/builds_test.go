package state_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestStoresAndCanariesTakeABuildAgainstTheBaseOfItsUpload(t *testing.T) {
	l := reverting(t, 10)
	withCanaries(l)
	ship := func(word string) {
		l.Publish(word)
		l.Must(Start(word))
		l.Must(open(l.Svc().Running().Id, 0))
		l.Must(succeed(l.Svc().Running().Id, 3))
	}
	ship("base")
	l.Merge("new")
	held := []string{l.Publish("nearer, but on no host"), BuildID("base")}
	l.Must(&api.Command{Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{
		Build: BuildID("new"), Commit: "new", Attempt: 1, Bases: held,
	}}})
	startRound(l, &api.StartCanaryRound_Side{Commit: "new", Build: BuildID("new"), Hosts: hostsUpTo(2)})

	// Hosts keep the build before the stable one, and no older.
	for _, step := range []struct{ ships, want string }{{"", "base"}, {"second", "base"}, {"third", "third"}} {
		if step.ships != "" {
			ship(step.ships)
		}
		if got := l.Svc().Goal.Assignments[0].Stage[0].Base; got != BuildID(step.want) || l.Svc().StoreBase(BuildID("new")) != BuildID("base") {
			t.Errorf("after %q has shipped, the canaries' base is %.8s, and should be %s", step.ships, got, step.want)
		}
	}
}

func TestTheBaseMovesOnWhileNoTrainLeaves(t *testing.T) {
	l := reverting(t, 10)
	withCanaries(l)
	l.Publish("stable")
	l.Must(Start("stable"))
	l.Must(open(l.Svc().Running().Id, 0))
	l.Must(succeed(l.Svc().Running().Id, 3))

	// Each commit's builder has the base, and so must the canaries, then and for as long as a run may last.
	numbers := map[string]int{BuildID("stable"): 0}
	var bases []string
	for n := 1; n <= 100; n++ {
		id, base := fmt.Sprint("c", n), l.Svc().BasesToFetch()[0]
		if age := n - numbers[base]; age > 36 {
			t.Fatalf("the base of commit %d is %d commits old", n, age)
		}
		l.Merge(id)
		l.Must(&api.Command{Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{Build: BuildID(id), Bases: []string{base}}}})
		l.Must(&api.Command{Kind: &api.Command_BuildStored{BuildStored: &api.BuildStored{Build: BuildID(id), Stores: []string{"store-a", "store-b"}}}})
		l.Finish("", &api.FinishCommitRequest{Commit: id, Build: BuildID(id)})
		numbers[BuildID(id)], bases = n, append(bases, base)

		held := slices.Concat(l.Svc().Goal.Stage, l.Svc().Goal.Assignments[0].Stage)
		for _, base := range bases[max(0, n-15):] {
			if !slices.ContainsFunc(held, func(s *api.Stage) bool { return s.Build == base }) || len(held) > 4 {
				t.Fatalf("after commit %d, the canaries lack the base c%d, or hold too much: %v", n, numbers[base], held)
			}
		}
	}
	if len(l.Svc().Goal.Stage) != 1 {
		t.Errorf("the other hosts are to fetch %v", l.Svc().Goal.Stage)
	}
}

// The first release asked for no proof, and the second went without one for an id that nobody was known to have had.
func TestAStoredRegistrationWithoutAProofDoesNotGetWhatAnotherServiceUploads(t *testing.T) {
	l := New(t, 3, nil)
	l.Enrol(api.Role_ROLE_BUILDER, &api.Node{Name: "builder"})
	register := func(by, word string) {
		l.Must(&api.Command{By: by, Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{Build: BuildID(word)}}})
	}
	register("thief@ci", "private")
	register("builder", "uploading")
	register("honest@ci", "stored")
	l.Must(&api.Command{Kind: &api.Command_BuildStored{BuildStored: &api.BuildStored{Build: BuildID("stored"), Stores: []string{"store-a"}}}})

	l.RestartAsReleased()
	for word, kept := range map[string]bool{"private": false, "uploading": true, "stored": true} {
		listed := slices.ContainsFunc(l.Catalogue().Builds, func(e *api.CatalogueEntry) bool { return e.Stage.Build == BuildID(word) })
		if listed != kept {
			t.Errorf("the build %q is in the catalogue: %v", word, listed)
		}
	}
}
