package store

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/distribution/publish"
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

func TestDraftsGoAheadOnlyOfASlowBuild(t *testing.T) {
	const ms = time.Millisecond
	if publish.WorthDrafting(1, 9, 100*ms) || publish.WorthDrafting(3, 9, 400*ms) || !publish.WorthDrafting(1, 9, 130*ms) {
		t.Error("a draft is worth sending if the rest will take a second, and not otherwise")
	}

	r := newRig(t)
	east, draft := r.store("east"), lastDraft(t, newBuild(t, random(30*artifact.MinChunkBytes)))
	offer, stop := publish.Drafts(t.Context(), r, r.builder, "search")
	defer stop()
	time.Sleep(500 * ms) // The hashing of the first third.
	offer(draft.source)
	last, err := draft.source.ReadChunk(9, nil)
	must(t, err)
	await(t, "the draft to be uploaded", func() bool {
		found, _ := os.ReadFile(east.path(draft))
		return bytes.Contains(found, last)
	})
}
