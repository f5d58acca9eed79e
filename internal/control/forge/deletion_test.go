package forge

import (
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/forge/forgetest"
)

func TestTheForgeHearsOfADeletionAfterAnOutageAndAnElection(t *testing.T) {
	onEachForge(t, func(t *testing.T, w *world) {
		s, p := proposing(w, "squash")
		rolling := s.merge("rolling_out")
		s.elect()
		s.after(time.Minute, func(*forgetest.PullRequest) {
			w.goDown()
			s.Deleted, s.Commits, s.Forge.Abandoned, p.ObsoleteBecause = true, nil, []string{rolling}, "the service has been deleted"
		})
		s.elect()
		s.after(time.Hour, func(*forgetest.PullRequest) {
			if s.woundUp {
				t.Error("the token was given up before the forge had been told")
			}
		})
		w.meddleBy(nil)
		s.elect()
		s.after(time.Minute, func(pr *forgetest.PullRequest) {
			if !pr.Closed || !s.woundUp {
				t.Errorf("the pull request is %+v, and wound up is %v", pr, s.woundUp)
			}
		})
		w.expect(rolling, "grey")
	})
}

func TestAFreezeTurnsAutoMergeOffUntilTheThaw(t *testing.T) {
	onEachForge(t, func(t *testing.T, w *world) {
		s, _ := proposing(w, "squash")
		s.elect()
		for _, step := range [][2]string{{"squash", "a holiday"}, {"", ""}, {"squash", ""}} {
			s.after(5*time.Second, func(pr *forgetest.PullRequest) {
				if pr.AutoMerge != step[0] || pr.Closed {
					t.Errorf("with the freeze %q, the pull request is %+v", s.FrozenBecause, pr)
				}
				s.FrozenBecause = step[1]
			})
		}
	})
}

func TestAStatusGetsANewDescriptionInTheSameColour(t *testing.T) {
	onEachForge(t, func(t *testing.T, w *world) {
		s := w.newService("app")
		id := s.merge("built")
		s.elect()
		time.Sleep(time.Minute)
		s.move(id, "held")
		time.Sleep(time.Minute)
		s.stop()
		if w.expect(id, "yellow"); !strings.HasPrefix(w.Statuses[id].Description, "Held: ") {
			t.Errorf("the status is %+v", w.Statuses[id])
		}
	})
}

func TestACommitThatHasSetOutIsFollowedToItsEndAfterTheSourceIsRemoved(t *testing.T) {
	onEachForge(t, func(t *testing.T, w *world) {
		s := w.newService("app")
		atGate, waiting := s.merge("at_gate"), s.merge("dropped")
		s.Deleted, s.Forge.Abandoned, s.Forge.FormerSource = true, []string{atGate, waiting}, s.Spec.Source
		s.elect()
		for _, step := range []struct{ stage, colour string }{{"at_gate", "yellow"}, {"live", "green"}} {
			s.move(atGate, step.stage)
			time.Sleep(2 * windUpFor)
			w.expect(atGate, step.colour)
			s.change(func() {
				if s.woundUp != (step.stage == "live") {
					t.Errorf("while it is %s, wound up is %v", step.stage, s.woundUp)
				}
			})
		}
		w.expect(waiting, "grey")
	})
}

func TestATryoutsStatusEndsWithItsService(t *testing.T) {
	onEachForge(t, func(t *testing.T, w *world) {
		s, tried := w.newService("app"), "00000001tried"
		s.Tryouts = []*api.TryoutRecord{{Tryout: &api.Tryout{Commit: tried, State: api.Tryout_STATE_RUNNING, Hosts: []string{"h1"}}}}
		s.elect()
		time.Sleep(time.Minute)
		w.expect(tried, "yellow")
		w.goDown()
		s.change(func() {
			s.Deleted, s.Tryouts[0].Tryout.State = true, api.Tryout_STATE_STOPPED
		})
		s.elect()
		time.Sleep(time.Hour)
		s.change(func() {
			if s.woundUp {
				t.Error("the token was given up before the forge had been told")
			}
		})
		w.meddleBy(nil)
		time.Sleep(time.Hour)
		s.stop()
		if w.expect(tried, "grey"); !s.woundUp {
			t.Error("the deletion was never wound up")
		}
	})
}
