package forge

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/control/forge/forgetest"
)

func TestAFreezeTakesARevertOutOfTheMergeQueueUntilTheThaw(t *testing.T) {
	for _, noAutoMerge := range []bool{false, true} {
		t.Run(fmt.Sprint("without auto-merge: ", noAutoMerge), func(t *testing.T) {
			inWorld(t, "github", func(t *testing.T, w *world) {
				w.MergeQueue, w.ChecksPassed, w.NoAutoMerge = true, true, noAutoMerge
				s, _ := proposing(w, "squash")
				s.elect()
				for _, next := range []string{"a holiday", "", ""} {
					for _, later := range []time.Duration{5 * time.Second, 10 * time.Minute} {
						s.after(later, func(pr *forgetest.PullRequest) {
							if pr.Queued != (s.FrozenBecause == "") || pr.Closed || s.Forge.Trouble != "" {
								t.Errorf("with the freeze %q, the pull request is %+v, and the trouble %q", s.FrozenBecause, pr, s.Forge.Trouble)
							}
						})
					}
					s.change(func() { s.FrozenBecause = next })
				}
			})
		})
	}
}

func TestARevertIsMergedOnceItsChecksPassThoughTheRepositoryForbidsAutoMerge(t *testing.T) {
	inWorld(t, "github", func(t *testing.T, w *world) {
		w.NoAutoMerge = true
		s, _ := proposing(w, "squash")
		s.elect()
		s.after(time.Hour, func(pr *forgetest.PullRequest) {
			if pr.Closed || s.Forge.Trouble != "" {
				t.Errorf("before its checks have passed, the pull request is %+v, and the trouble %q", pr, s.Forge.Trouble)
			}
			w.ChecksPassed = true
		})
		s.after(2*slowestPoll, func(pr *forgetest.PullRequest) {
			if pr.MergedAs != "revert" {
				t.Errorf("the pull request is %+v", pr)
			}
		})
	})
}

func TestAStatusQuotesNoProgram(t *testing.T) {
	inWorld(t, "github", func(t *testing.T, w *world) {
		s := w.newService("app")
		id := s.merge("reverted")
		s.Commits[0].CulpritBecause = "the test \U0001F680 of größe failed"
		s.elect()
		time.Sleep(time.Minute)
		s.stop()
		if w.expect(id, "red"); !strings.HasSuffix(w.Statuses[id].Description, ": it is the likely culprit") {
			t.Errorf("the status is %+v", w.Statuses[id])
		}
	})
}
