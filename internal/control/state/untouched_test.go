package state_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/records"
	"github.com/fleetwave/fleetwave/internal/control/schema"
	"github.com/fleetwave/fleetwave/internal/control/statelog"
)

func TestARoundChangesNothingUnloggedOnceALargeReleaseHasPassedItsCommit(t *testing.T) {
	l := reverting(t, 10)
	withCanaries(l)
	l.Merge("suspect")
	for i := range 60 {
		l.Merge(fmt.Sprint("later-", i))
	}
	l.Merge("fix")
	l.Built("suspect", "fix")
	try(l, "fix", passes)
	try(l, "suspect", fails)

	// Where canaries are few, the two sides run one after the other.
	l.Must(&api.Command{Kind: &api.Command_BeginRound{BeginRound: &api.BeginRound{Commit: "suspect"}}})
	l.Reproduce()
	start := func(sides ...*api.StartCanaryRound_Side) {
		l.Must(&api.Command{Kind: &api.Command_StartCanaryRound{StartCanaryRound: &api.StartCanaryRound{Trial: "suspect", Sides: sides}}})
	}
	open := l.Entry("suspect").Trial.Open
	start(&api.StartCanaryRound_Side{Commit: "suspect", Build: open.Suspect.Build, Hosts: hostsUpTo(1)})
	endRound(l, fails)
	start(&api.StartCanaryRound_Side{Commit: "sound", Build: open.Control.Build, Hosts: hostsUpTo(1), Control: true})
	takeThroughRollout(l, "fix")

	encoder, serial := schema.NewEncoder(records.New(), l.Data()), l.Serial()
	_, err := encoder.Update(l.Data(), l.Nodes(), func(*api.ServiceRecord) bool { return true })
	endRound(l, passes)
	_, laterErr := statelog.Changes(encoder, l.State, serial, &api.Command{Service: l.Svc().Name(), Kind: &api.Command_EndCanaryRound{}})
	if err := errors.Join(err, laterErr, statelog.Audit(encoder, l.State)); err != nil {
		t.Error(err)
	}
}
