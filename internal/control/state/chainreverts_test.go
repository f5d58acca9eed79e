package state_test

import (
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// mergeRevert has every service of the chain see a revert, and those that it changes build it.
func mergeRevert(l *Log, id, reverted string, changes ...string) {
	for _, service := range chainOfThree {
		revert := &api.Commit{Id: id, Reverts: []string{reverted}, Ignored: !slices.Contains(changes, service)}
		seen := &api.ObserveCommitsRequest{After: about(l, service).Svc().Head, Commits: []*api.Commit{revert}}
		if l.Must(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: seen}}); !revert.Ignored {
			l.Built(id)
		}
	}
}

func TestARevertGoesThroughAChainFromItsEndAndItsRevertFromTheStart(t *testing.T) {
	l := newChain(t)
	shipInAll(l, "a", "b")
	mergeRevert(l, "undo", "b", chainOfThree...)
	rejected(about(l, ServiceName), startCommit("undo"), "not yet live in web")
	rejected(about(l, "ui"), startCommit("undo"), "not yet live in web")
	takeThroughRollout(about(l, "web"), "undo")
	rejected(about(l, ServiceName), startCommit("undo"), "not yet live in ui")
	takeThroughRollout(about(l, "ui"), "undo")
	takeThroughRollout(about(l, ServiceName), "undo")

	mergeRevert(l, "redo", "undo", chainOfThree...)
	rejected(about(l, "web"), startCommit("redo"), "not yet live in search")
	for _, service := range chainOfThree {
		takeThroughRollout(about(l, service), "redo")
	}
}

func TestARevertWaitsForALaterServicesOwnRevertBeforeIt(t *testing.T) {
	l := newChain(t)
	shipInAll(l, "a", "call", "use")
	mergeRevert(l, "undo-use", "use", "web")
	mergeRevert(l, "undo-call", "call", ServiceName)
	rejected(about(l, ServiceName), startCommit("undo-call"), "not yet live in web")
	takeThroughRollout(about(l, "web"), "undo-use")
	takeThroughRollout(about(l, ServiceName), "undo-call")
}

func TestALaterServiceDoesNotTakeACommitThatIsBeingReverted(t *testing.T) {
	l := newChain(t)
	shipInAll(l, "a")
	buildInAll(l, "b")
	takeThroughRollout(about(l, ServiceName), "b")
	mergeRevert(l, "undo", "b", chainOfThree...)
	about(l, ServiceName).Must(startCommit("undo"))
	rejected(about(l, "ui"), startCommit("b"), "in search")
}

func TestARevertStopsWaitingForAServiceThatLeavesTheChain(t *testing.T) {
	l := newChain(t)
	shipInAll(l, "a", "b")
	mergeRevert(l, "undo", "b", chainOfThree...)
	about(l, "ui").Must(applyAfter("ui", ""))
	about(l, ServiceName).Must(startCommit("undo"))
}
