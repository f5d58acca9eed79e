package rollout_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

const slowBuild = 2 * time.Minute

// crowd makes builds slow, and merges so many commits that later ones get probes. It returns their ids.
func (w *world) crowd() (ids string) {
	w.buildTakes = slowBuild
	for i := range 40 {
		ids += fmt.Sprint("c", i, " ")
	}
	w.merge(ids)
	return ids
}

func (w *world) wantHeld(ids string) {
	w.T.Helper()
	var held []string
	for _, c := range w.Svc().Commits {
		if c.Trial.GetLosses() > 0 {
			held = append(held, c.Id)
		}
	}
	if strings.Join(held, " ") != ids {
		w.T.Errorf("%v have been held, and not %q", held, ids)
	}
}

func TestHistoriesOfProbes(t *testing.T) {
	for name, play := range map[string]func(*world){
		"faults that hide each other cost one more build, and not one each": func(w *world) {
			first := w.crowd()
			w.failsToBuild = func(t tree) bool { return t.has("broken") }
			w.merge("bad1 a broken b bad2 c")
			w.wantLive(first+"a b c", 3*slowBuild)
			w.wantHeld("bad1 broken bad2")
		},
		"a commit that needs another in a way that git does not see is not held": func(w *world) {
			first := w.crowd()
			w.failsToBuild = func(t tree) bool { return t.has("caller") && !t.has("function") }
			w.failsWhen(func(t tree) bool { return t.has("reader") && !t.has("file") })
			w.merge("function file caller a reader b")
			w.wantLive(first+"function file caller a reader b", 4*slowBuild)
			w.wantHeld("")
		},
		"a bad commit whose probe does not build is found by its own tree": func(w *world) {
			first := w.crowd()
			w.failsToBuild = func(t tree) bool { return t.has("caller") && !t.has("function") || t.has("bad") && !t.has("d39") }
			w.merge("function caller")
			w.wantLive(first+"function caller", 4*slowBuild)
			second := strings.ReplaceAll(first, "c", "d")
			w.merge(strings.ReplaceAll(first, "c", "e") + second + "x y z bad a")
			w.runFor(2*slowBuild + time.Minute)
			if !w.Entry("bad").NeedsProbe || !w.Entry("bad").Suspect() {
				w.T.Errorf("the commit is %v", w.Entry("bad").Commit)
			}
		},
		"no probe runs a commit before one that must go in order": func(w *world) {
			first := w.crowd()
			w.push(&api.Commit{Id: "migration", InOrder: true})
			w.merge("a b")
			w.wantLive(first+"migration a b", 2*slowBuild)
			for _, t := range w.trees {
				if t.has("a") && !t.has("migration") || t.has("migration") && !t.has("c39") {
					w.T.Errorf("%v was built", t)
				}
			}
		},
		"too few canaries are pointed out": func(w *world) {
			w.crowd()
			w.runFor(time.Second)
			for i := range 1500 {
				w.merged = append(w.merged, fmt.Sprint("d", i))
			}
			w.Merge(w.merged[41:]...)
			if trouble := w.leader.Status(w.Svc()).SourceTrouble; !strings.Contains(trouble, "groups would do") || w.explain("d7") != trouble {
				w.T.Errorf("the trouble is %q, and a commit's explanation is %q", trouble, w.explain("d7"))
			}
		},
		"an outage that fails every probe holds nothing": func(w *world) {
			first, outage := w.crowd(), w.until(slowBuild+time.Minute)
			w.failsWhen(func(tree) bool { return outage() })
			w.merge("a b c d e")
			w.wantLive(first+"a b c d e", 5*slowBuild)
			w.wantHeld("")
		},
	} {
		t.Run(name, func(t *testing.T) { play(newWorld(t)) })
	}
}

// The fault outlasts a canary's bake, and fails the hosts of the first wave while the last one bakes.
func TestAFaultThatShowsLateCostsOneRollout(t *testing.T) {
	for _, merged := range []string{"a late b", "a b late"} {
		t.Run(merged, func(t *testing.T) {
			w := newWorld(t)
			w.applyChange(func(s *api.Service) { s.Policy.WavesPercent = []float64{67, 100} })
			w.watch = func() {
				for _, h := range w.hosts {
					if w.trees[h.serving.GetBuild()].has("late") && w.Time > h.since+canaryBake*3/2 {
						h.fail(h.serving)
					}
				}
			}
			w.Must(&api.Command{Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "so that they take one train"}}})
			w.merge(merged)
			w.runFor(10 * time.Second)
			w.Must(thawOrder())
			w.runUntil("a bar", func() bool { return len(w.Svc().Bars) > 0 })
			w.merge("c")
			w.wantLive("a b c", 3*time.Minute)
			w.wantInTheEnd("a b c", "late")
			failed := slices.DeleteFunc(slices.Clone(w.Svc().Rollouts), func(r *api.Rollout) bool { return r.Ending.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED })
			if w.wantHeld("late"); len(failed) != 1 || w.Svc().Incidents != nil {
				t.Errorf("%d rollouts failed, and the incidents are %v", len(failed), w.Svc().Incidents)
			}
		})
	}
}
