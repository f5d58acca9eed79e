package state_test

import (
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
