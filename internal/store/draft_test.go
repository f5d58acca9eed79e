package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/artifact"
)

// lastDraft has a third of the build's chunks.
func lastDraft(t *testing.T, b *build) (draft *build) {
	_, err := artifact.CutInDrafts(b.path, func(s *artifact.Source) { draft = &build{id: s.Manifest.ID(), source: s} })
	must(t, err)
	return draft
}

func TestWhatADraftBroughtIsNotUploadedAgain(t *testing.T) {
	const size = 30 * artifact.MinChunkBytes
	for name, mishap := range map[string]struct {
		befall func(*rigStore)
		sent   int64
	}{
		"undisturbed": {func(*rigStore) {}, size * 2 / 3},
		"restarted":   {func(s *rigStore) { s.stop(); s.start() }, size * 2 / 3},
		"wiped":       {func(s *rigStore) { s.wipe(); s.start() }, size},
	} {
		t.Run(name, func(t *testing.T) {
			r, b := newRig(t), newBuild(t, random(size))
			east, draft := r.store("east"), lastDraft(t, b)
			if sent := r.publish(draft).Sent; sent != size/3 {
				t.Fatalf("the draft took %d bytes, want %d", sent, size/3)
			}
			mishap.befall(east)
			if sent := r.publish(b).Sent; sent != mishap.sent {
				t.Errorf("the build took %d bytes, want %d", sent, mishap.sent)
			}
			if east.awaitStored(b); east.lists(draft.id) {
				t.Error("the store lists a draft")
			}
		})
	}
}

func TestAnAbandonedDraftLeavesTheDisk(t *testing.T) {
	r := newRig(t)
	east := r.store("east", func(s *rigStore) { s.tuning.grace = 100 * time.Millisecond })
	draft := lastDraft(t, newBuild(t, random(30*artifact.MinChunkBytes)))
	r.publish(draft)
	_, err := os.Stat(east.path(draft))
	must(t, err)
	r.list()
	await(t, "the draft to go", func() bool {
		left, _ := os.ReadDir(filepath.Join(east.cfg.DataDir, "builds"))
		return len(left) == 0
	})
}
