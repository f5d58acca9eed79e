// Package track answers the question: what do these hosts run, with which settings? It keeps a service's stages, good releases, settings and
// rollouts, and derives its goal from them. Its rules see to it that:
//
//   - a rollout has one ending, which never changes, and a track has at most one rollout without one;
//   - a success follows every wave and the whole last bake, comes before the deadline, and names every host that is
//     not among the 99.5% proven healthy;
//   - no wave opens on a build that is not ready, and no rollout starts on one that is barred;
//   - a release enters a stage only after its success in the one before, its soak and its approval, and never after a newer one;
//   - a pinned host keeps its release, unless that is rolled back or one of its secrets is replaced;
//   - a tryout's release reaches only the hosts of its pin, and never becomes a good one.
//
// Commands come in through apply.go. rollouts.go has the life of a rollout, rollback.go its undoing, and goal.go what hosts are told.
package track

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
	"github.com/fleetwave/fleetwave/internal/control/members"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// A Track is a set of a service's hosts, with their good releases, their settings and at most one running rollout. It answers questions
// about those, and has the methods of the branch from which its builds come. An Editor changes it.
type Track struct {
	*branch.Branch
	registry *members.Registry
	// main is the service's own track if this is a tryout's, and otherwise nil.
	main *Track

	// members, and the canaries among them, are up to date with the directory as of membersVersion.
	members, canaries *roaring.Bitmap
	membersVersion    uint64
	// mayBeCanaries has the members from which the canaries are chosen.
	mayBeCanaries *roaring.Bitmap
	// labelledCanaries are canaries whenever they are not excluded.
	labelledCanaries *roaring.Bitmap
	// selected has, for each stage, the members whose labels put them there. It is as recent as members.
	selected []*roaring.Bitmap

	// coming is the settings that hosts will have once every waiting change has gone out. It is nil until it has been derived.
	coming *api.Run
}

// New returns a track that has no record until it is told to follow one.
func New(registry *members.Registry) *Track {
	tr := &Track{registry: registry}
	tr.Branch = branch.New(registry, tr)
	return tr
}

// An Editor has the methods that change a Track. They may be called only while a command is applied, or the log is followed.
type Editor struct{ *Track }

func (tr Editor) editBranch() branch.Editor { return branch.Editor{Branch: tr.Branch} }

// Latest returns the newest rollout, or nil.
func (tr *Track) Latest() *api.Rollout { return lists.At(tr.Rollouts, len(tr.Rollouts)-1) }

// Running returns the rollout that has not ended, or nil.
func (tr *Track) Running() *api.Rollout {
	if r := tr.Latest(); r.GetEnding() == nil {
		return r
	}
	return nil
}

// Stable returns the newest release that succeeded and was not withdrawn, or nil. With stages, it is the first stage's.
func (tr *Track) Stable() *api.Release { return tr.StableIn(0) }

// fallback returns the good release before the stable one, or nil.
func (tr *Track) fallback() *api.Release { return tr.fallbackIn(0) }
