package told

import (
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// A Repository is the truth about the service's source.
type Repository interface {
	// Changes returns the commits whose changes a build has, and never a revert. A build that was made by hand is not known.
	Changes(build string) (commits []string, known bool)
	// Needs returns the commits that a commit's Depends-On lines name.
	Needs(commit string) []string
	// Stands reports whether the branch has a commit, and no revert of it.
	Stands(commit string) bool
	// Reverted reports whether a revert of a commit has ever been pushed.
	Reverted(commit string) bool
	// Gone reports whether a force push has dropped a commit, so long ago that builders have seen that.
	Gone(commit string) bool
}

func (m *Model) followCommits(e event) {
	switch request := e.Request.(type) {
	case Hold:
		m.held[request.Commit] = m.now
	case Free:
		delete(m.held, request.Commit)
		m.freed[request.Commit] = true
	case Accept:
		if request.Commit != e.Service.GetAcceptedTip() && request.Commit != e.Service.GetHead() {
			m.violate("wrong-tip", "%s was accepted, and the branch is to be followed to %q", request.Commit, e.Service.GetAcceptedTip())
		}
	}
	for _, r := range e.accepted {
		if r.StageIndex == 0 {
			m.checkContents(r, e.Request == nil)
		}
	}
	if len(e.Stages) > 0 {
		live, _ := m.repository.Changes(e.Stages[0].Stable.GetBuild())
		for _, commit := range live {
			m.succeeded[commit] = true
		}
	}
}

// checkContents requires that no rollout brings a held commit.
func (m *Model) checkContents(r *api.Rollout, byTrain bool) {
	next, ofCommit := m.repository.Changes(r.Release.Build)
	live, _ := m.repository.Changes(r.Previous.GetBuild())
	for _, commit := range without(next, live) {
		if m.held[commit] != 0 {
			m.violate("held-commit-ships", "rollout %s brings %s", r.Id, commit)
		}
	}
	if byTrain && ofCommit {
		m.checkTrain(r, next, live)
	}
}

// checkTrain requires that each new commit is on the branch and has what it needs, and that hosts lose only what somebody has
// reverted or replaced.
func (m *Model) checkTrain(r *api.Rollout, next, live []string) {
	for _, commit := range without(next, live) {
		if m.repository.Gone(commit) {
			m.violate("dropped-commit-ships", "rollout %s brings %s", r.Id, commit)
		}
		if lacks := without(m.repository.Needs(commit), next); len(lacks) > 0 && !m.succeeded[commit] && !m.freed[commit] {
			m.violate("need-ignored", "rollout %s brings %s without %v", r.Id, commit, lacks)
		}
	}
	for _, commit := range without(live, next) {
		if m.repository.Stands(commit) && !m.repository.Reverted(commit) {
			m.violate("train-goes-back", "rollout %s lacks %s, which is live", r.Id, commit)
		}
	}
}

func without(all, some []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(one string) bool { return slices.Contains(some, one) })
}
