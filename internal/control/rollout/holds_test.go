package rollout_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A world plays a builder that builds whatever tree it is asked for, and pushes the reverts that are due. A build is the list of its commits.
type world struct {
	*rig
	merged []string
	trees  map[string]tree // by build
	// failsOn and failsToBuild say what is wrong with a tree. By default it crashes if it has a commit whose id begins with "bad".
	failsOn      func(*host, tree) bool
	failsToBuild func(tree) bool
	buildFailure string
	// needs has, for some commits, an earlier one without which git cannot apply it.
	needs    map[string]string
	reverted []string
	// buildTookMs is what the builder reports.
	buildTookMs int64
	// watch is called at every step.
	watch func()
}

type tree []string

func (t tree) has(id string) bool { return slices.Contains(t, id) }

func (t tree) hasBad() bool {
	return slices.ContainsFunc(t, func(id string) bool { return strings.HasPrefix(id, "bad") })
}

func newWorld(t *testing.T) *world { return newWorldOf(t, 6) }

func newWorldOf(t *testing.T, canaries int) *world { return worldOn(newCanaryRig(t, canaries, 2)) }

func worldOn(r *rig) *world {
	w := &world{rig: r, merged: []string{"base"}, trees: map[string]tree{statetest.BuildID("base"): {"base"}}, watch: func() {}}
	w.applyChange(func(s *api.Service) {
		s.Source.OnCulprit, s.Source.MaxRevertsPerHour = api.Source_ON_CULPRIT_REVERT, 10
	})
	w.failsWhen(tree.hasBad)
	w.failsToBuild, w.buildFailure = func(tree) bool { return false }, "exit status 1"
	w.crashes = func(h *host, build string) bool { return w.failsOn(h, w.trees[build]) }
	w.ownBuilder, w.afterStep = true, func() {
		if w.watch(); w.Time%time.Second < step {
			w.build()
			w.revert()
		}
	}
	return w
}

func (w *world) failsWhen(fails func(tree) bool) {
	w.failsOn = func(_ *host, t tree) bool { return fails(t) }
}

func (w *world) merge(ids string) {
	for id := range strings.FieldsSeq(ids) {
		w.push(&api.Commit{Id: id})
	}
}

func (w *world) push(c *api.Commit) {
	w.merged = append(w.merged, c.Id)
	w.observe(&api.ObserveCommitsRequest{After: w.Svc().Head, Commits: []*api.Commit{c}})
}

func (w *world) treeAt(commit string, without []*api.Change) (t tree) {
	for _, id := range w.merged[:slices.Index(w.merged, commit)+1] {
		if slices.ContainsFunc(without, func(c *api.Change) bool { return c.Commit == id }) {
			continue
		} else if undone, isRevert := strings.CutPrefix(id, "revert-"); isRevert {
			t = slices.DeleteFunc(t, func(id string) bool { return id == undone || w.needs[id] == undone })
		} else {
			t = append(t, id)
		}
	}
	return t
}

func (w *world) build() {
	if job := w.leader.Claim(w.Stamp(), "builder-a"); job != nil {
		w.finish("builder-a", job)
	}
}

// conflicts reports whether git cannot make a job's tree.
func (w *world) conflicts(job *api.ClaimCommitResponse) bool {
	return slices.Contains(job.Tree.Without, w.needs[job.Tree.Commit])
}

func (w *world) finish(builder string, job *api.ClaimCommitResponse) {
	make := func(t tree) (build, failure string) {
		if w.failsToBuild(t) {
			return "", w.buildFailure
		}
		build = w.Publish(strings.Join(t, " "))
		w.trees[build] = t
		return build, ""
	}
	done, wanted := &api.FinishCommitRequest{TookMs: w.buildTookMs}, w.treeAt(job.Tree.Commit, job.LeaveOut)
	if w.conflicts(job) {
		done.Conflicts, done.ConflictsWith = true, []string{w.needs[job.Tree.Commit]}
	} else if done.Build, done.Failure = make(wanted); job.Control != "" {
		done.ControlBuild, done.ControlFailure = make(w.treeAt(job.Control, job.ControlLeaveOut))
	}
	w.FinishJob(builder, job, done)
}

func (w *world) revert() {
	for _, id := range w.revertsWanted() {
		if !w.Svc().MayBeFixed(w.Svc().CommitByID(id)) {
			undone := slices.DeleteFunc(slices.Clone(w.merged), func(other string) bool { return other != id && w.needs[other] != id })
			w.reverted = append(w.reverted, id)
			w.push(&api.Commit{Id: "revert-" + id, Reverts: undone})
			return
		}
	}
}

func (w *world) live() tree { return w.trees[w.Svc().Stable().Build] }

// wantLive waits until the stable release has these commits after "base", and no others.
func (w *world) wantLive(ids string, within time.Duration) {
	w.T.Helper()
	for end := w.Time + within; strings.Join(w.live()[1:], " ") != ids; w.step() {
		if w.Time > end {
			w.T.Fatalf("after %v, %v is live, and not %q. The train waits for: %s", within, w.live()[1:], ids, w.waitingFor())
		}
	}
}

// wantInTheEnd runs for longer than any revert takes.
func (w *world) wantInTheEnd(live, reverted string) {
	w.T.Helper()
	w.runFor(2 * fleet.RevertAfter(w.Svc().Spec.Source))
	if w.wantLive(live, 0); strings.Join(slices.Sorted(slices.Values(w.reverted)), " ") != reverted {
		w.T.Errorf("%v were reverted, and not %q", w.reverted, reverted)
	}
}

// until returns a function that is true for so long from now.
func (w *world) until(d time.Duration) func() bool {
	end := w.Time + d
	return func() bool { return w.Time < end }
}

func (w *world) isCanary(h *host) bool { return w.Svc().Canaries().Contains(h.Number) }

func (w *world) hold(id string) {
	w.Must(&api.Command{By: "ann", Kind: &api.Command_HoldCommit{HoldCommit: &api.CommitOrder{Commit: id, Reason: "it is slow"}}})
}

func (w *world) free(id string) {
	w.Must(&api.Command{By: "ann", Kind: &api.Command_FreeCommit{FreeCommit: &api.CommitOrder{Commit: id}}})
}

// Each of these histories defeats some simpler rule for leaving commits out.
func TestHistoriesOfHeldCommits(t *testing.T) {
	for name, play := range map[string]func(*world){
		"the rest ships long before the revert": func(w *world) {
			w.merge("a bad b")
			w.wantLive("a b", time.Minute)
			if w.runFor(8 * time.Minute); w.reverted != nil {
				w.T.Errorf("%v was reverted early", w.reverted)
			}
			w.wantInTheEnd("a b", "bad")
		},
		"a fault that was rolled back does not return without its fix": func(w *world) {
			w.merge("fault")
			w.wantLive("fault", time.Minute)
			w.order(rollbackOrder())
			w.wantLive("", time.Minute)
			w.merge("bad-fix other")
			w.Must(thawOrder())
			w.wantInTheEnd("", "")
		},
		"a build that a wave has barred is never a control, and gets no second rollout": func(w *world) {
			w.failsOn = func(h *host, t tree) bool { return t.hasBad() || t.has("heavy") && !w.isCanary(h) }
			w.merge("heavy")
			w.runUntil("a bar", func() bool { return len(w.Svc().Bars) > 0 })
			barred, rollouts, runs := w.Svc().Bars[0].Build, len(w.Svc().Rollouts), len(w.runsOf("base heavy"))
			w.watch = func() {
				if slices.ContainsFunc(w.Svc().CurrentCanaryRuns(), func(run *api.CanaryRun) bool { return run.Build == barred }) {
					w.T.Fatal("canaries run the barred build")
				}
			}
			w.merge("bad")
			if w.runFor(15 * time.Minute); len(w.Svc().Rollouts) != rollouts || len(w.runsOf("base heavy")) > runs {
				w.T.Errorf("the rollouts are %v", w.Svc().Rollouts)
			}
		},
		"a sound commit whose rollout meets an outage is not stranded behind a bad one": func(w *world) {
			w.merge("a")
			w.runUntil("a rollout", func() bool { return w.Svc().Running() != nil })
			outage := w.until(time.Minute)
			w.failsWhen(func(t tree) bool { return outage() || t.hasBad() })
			w.merge("bad")
			w.wantInTheEnd("a", "bad")
		},
		"a reverted commit stays out although it would pass now": func(w *world) {
			w.failsWhen(func(t tree) bool { return t.has("a") && w.reverted == nil })
			w.merge("a b")
			w.wantInTheEnd("b", "a")
		},
		"a commit that returns in a rollout which is withdrawn has not shipped": func(w *world) {
			w.merge("a b")
			w.hold("a")
			w.wantLive("b", time.Minute)
			w.free("a")
			w.runUntil("a rollout", func() bool { return w.Svc().Running() != nil })
			w.order(rollbackOrder())
			if w.runFor(time.Minute); w.Svc().CommitByID("a").ShippedIn != "" || w.live().has("a") {
				w.T.Errorf("%v is live, and the commit is %v", w.live(), w.Svc().CommitByID("a"))
			}
		},
		"a live commit says what it is live without": func(w *world) {
			w.merge("bad a")
			w.wantLive("a", time.Minute)
			if where := w.whereIs("a"); !slices.Equal(where.Lacks, []string{"bad"}) {
				w.T.Errorf("the answer is %v", where)
			}
		},
		"a commit is reverted although the head is never sound": func(w *world) {
			for i := range 30 {
				w.merge(fmt.Sprint("bad", i))
				w.runFor(30 * time.Second)
			}
			if !slices.Contains(w.reverted, "bad0") {
				w.T.Errorf("%v were reverted", w.reverted)
			}
		},
		"the rounds of held commits do not starve the line": func(w *world) {
			w.merge("bad1 bad2 bad3 bad4 bad5")
			w.runFor(3 * time.Minute)
			w.merge("a")
			w.wantLive("a", 6*canaryBake)
		},
		"dependants that keep coming do not put the revert off": func(w *world) {
			w.needs = map[string]string{}
			w.merge("bad")
			for i := 0; i < 20 && w.reverted == nil; i++ {
				w.needs[fmt.Sprint("more", i)] = "bad"
				w.merge(fmt.Sprint("more", i))
				w.runFor(time.Minute)
			}
			if len(w.reverted) != 1 {
				w.T.Errorf("%v were reverted", w.reverted)
			}
		},
		"a base that no longer builds does not strand the train": func(w *world) {
			w.failsToBuild = func(t tree) bool { return !t.has("mend") }
			w.merge("bad")
			w.runFor(time.Minute)
			w.merge("mend")
			w.wantLive("mend", 5*time.Minute)
		},
		"an operator ships around a fault that only waves show": func(w *world) {
			w.failsOn = func(h *host, t tree) bool { return t.has("heavy") && !w.isCanary(h) }
			w.merge("heavy a")
			w.runUntil("a bar", func() bool { return len(w.Svc().Bars) > 0 })
			w.hold("heavy")
			w.wantInTheEnd("a", "")
		},
		"a fix that needs its culprit brings it back": func(w *world) {
			w.needs = map[string]string{"fix": "broken"}
			w.failsWhen(func(t tree) bool { return t.has("broken") && !t.has("fix") })
			w.merge("broken a")
			w.wantLive("a", time.Minute)
			w.merge("fix")
			w.wantLive("broken a fix", time.Minute)
		},
		"a commit waits for the one that it depends on": func(w *world) {
			w.merge("bad")
			w.push(&api.Commit{Id: "a", DependsOn: []string{"bad"}})
			w.merge("b")
			w.wantLive("b", time.Minute)
		},
		"nothing overtakes a commit that must ship in order": func(w *world) {
			w.push(&api.Commit{Id: "bad", InOrder: true})
			w.merge("a")
			w.runFor(5 * time.Minute)
			w.wantLive("", 0)
		},
		"an outage that only one commit feels does not get it reverted": func(w *world) {
			outage := w.until(8 * time.Minute)
			w.failsWhen(func(t tree) bool { return outage() && t.has("a") })
			w.merge("a b")
			w.wantLive("b", time.Minute)
			w.wantInTheEnd("a b", "")
		},
		"outages in step with the first rounds do not get a commit reverted": func(w *world) {
			w.failsWhen(func(t tree) bool { return t.has("a") && w.Svc().CommitByID("a").Trial.GetLosses() < 3 })
			w.merge("a")
			w.wantInTheEnd("a", "")
		},
		"an outage that fails a fix for some minutes does not hide it": func(w *world) {
			outage := w.until(3 * time.Minute)
			w.failsWhen(func(t tree) bool { return t.has("broken") && !t.has("fix") || t.has("fix") && outage() })
			w.merge("broken fix")
			w.wantInTheEnd("broken fix", "")
		},
		"a culprit is reverted although the leader changes in every round": func(w *world) {
			w.merge("bad")
			for end := w.until(15 * time.Minute); end(); w.elect() {
				w.runUntil("a round", func() bool { return w.reverted != nil || len(w.Svc().CurrentCanaryRuns()) > 0 })
				w.runFor(canaryBake / 2)
				w.elect()
				w.runFor(5 * canaryBake)
			}
			w.wantInTheEnd("", "bad")
		},
		"a bad commit whose parent does not build is held too": func(w *world) {
			w.failsToBuild = func(t tree) bool { return t.has("broken") && !t.has("bad") }
			w.merge("broken bad a")
			w.wantLive("a", 3*time.Minute)
		},
		"a commit is freed while the head is bad": func(w *world) {
			w.merge("a")
			w.hold("a")
			w.merge("b")
			w.wantLive("b", time.Minute)
			w.merge("bad")
			w.free("a")
			w.wantInTheEnd("a b", "bad")
		},
		"a commit is freed while the head does not build": func(w *world) {
			w.failsToBuild = tree.hasBad
			w.merge("a")
			w.hold("a")
			w.merge("bad1 bad2")
			w.runFor(time.Minute)
			w.merge("bad3")
			w.free("a")
			w.wantInTheEnd("a", "bad1 bad2 bad3")
		},
		"a bad commit with a dependant is freed": func(w *world) {
			w.needs = map[string]string{"more": "bad"}
			w.merge("bad more")
			w.runFor(time.Minute)
			w.merge("a")
			w.free("bad")
			w.wantInTheEnd("a", "bad")
		},
		"a dependant is bad and what it needs returns": func(w *world) {
			w.needs = map[string]string{"bad": "a"}
			w.merge("a bad b")
			w.hold("a")
			w.wantLive("b", time.Minute)
			w.free("a")
			w.wantInTheEnd("a b", "bad")
		},
		"commits that work only together are tried together on a busy branch": func(w *world) {
			w.failsToBuild = func(t tree) bool {
				return t.has("needs") && !t.has("broken") || t.has("fix") && !(t.has("needs") && t.has("broken"))
			}
			w.failsWhen(func(t tree) bool { return t.has("broken") && !t.has("fix") })
			var rounds uint32
			w.watch = func() {
				if round := w.Svc().CommitByID("broken").GetTrial().GetOpen(); round.GetNumber() > rounds && w.Time > fleet.Millis(round.Began.FleetMs)+step {
					rounds = round.Number
					w.merge(fmt.Sprint("c", rounds))
				}
			}
			w.merge("broken needs fix")
			if w.runFor(15 * time.Minute); w.reverted != nil || !w.live().has("fix") {
				w.T.Errorf("%v were reverted, and %v is live", w.reverted, w.live())
			}
		},
		"a short outage does not hide a fix that comes at the last moment": func(w *world) {
			var outage func() bool
			w.failsWhen(func(t tree) bool {
				if t.has("broken") && t.has("fix") && outage == nil {
					outage = w.until(10 * time.Second)
				}
				return t.has("broken") && (!t.has("fix") || outage())
			})
			w.merge("broken")
			w.runFor(595 * time.Second)
			w.merge("fix")
			w.wantInTheEnd("broken fix", "")
		},
	} {
		t.Run(name, func(t *testing.T) { play(newWorld(t)) })
	}
}

// Git knows of nothing that links the fix to the commit that it mends. "needs" and "lone-fix" do not build without that commit.
func TestOtherBadCommitsHideNoFix(t *testing.T) {
	for merged, reverted := range map[string]string{
		"broken next bad fix a b c d e f g h i j": "bad",
		"broken bad1 lone-fix bad2 other":         "bad1 bad2",
		"broken needs bad1 bad2 fix":              "bad1 bad2",
	} {
		t.Run(merged, func(t *testing.T) {
			w := newWorld(t)
			w.failsToBuild = func(t tree) bool { return (t.has("needs") || t.has("lone-fix")) && !t.has("broken") }
			w.failsWhen(func(t tree) bool { return t.hasBad() || t.has("broken") && !t.has("fix") && !t.has("lone-fix") })
			w.merge(merged)
			sound := slices.DeleteFunc(strings.Fields(merged), func(id string) bool { return tree{id}.hasBad() })
			w.wantInTheEnd(strings.Join(sound, " "), reverted)
		})
	}
}

func TestNoCommitShipsUnjudgedToEveryHostAtOnceWhileTheCanariesAreDead(t *testing.T) {
	r := newCanaryRig(t, 2, 2)
	r.hosts[0].dead, r.hosts[1].dead = true, true
	r.runFor(time.Minute)
	r.land("a")
	if r.runFor(5 * time.Minute); r.Svc().CommitByID("a").ShippedIn != "" || !strings.Contains(r.waitingFor(), "canar") {
		t.Errorf("the train waits for %q, and the latest rollout is %v", r.waitingFor(), r.Svc().Latest())
	}
	r.hosts[0].dead = false
	r.untilShipped("a")
}

// bakeInWaves lets the waves stand in for canaries that are dead or broken.
func (r *rig) bakeInWaves() {
	r.applyChange(func(s *api.Service) { s.Policy.WavesPercent = []float64{34, 100} })
}

func TestOnceHoldingIsOffLaterCommitsAreSaidToWaitForACulprit(t *testing.T) {
	w := newWorld(t)
	w.failsWhen(func(t tree) bool { return t.has("broken") && !t.has("fix") })
	w.merge("broken a")
	w.wantLive("a", time.Minute)
	w.applyChange(func(s *api.Service) {
		s.Source.OnCulprit, s.Source.RevertAfterMs, s.Source.MaxRevertsPerHour = 0, nil, 0
	})
	w.RefusesRefs = true // Builders push no trees for such a service.
	w.merge("b")
	w.runFor(time.Minute)
	w.wantLive("a", 0)
	for id, want := range map[string]string{"broken": "Later commits wait for it", "b": "broken"} {
		if why := w.whereIs(id).Explanation; !strings.Contains(why, want) || strings.Contains(why, "which reverts it") {
			t.Errorf("of %s, where says: %s", id, why)
		}
	}
	if !strings.Contains(w.waitingFor(), "broken") {
		t.Error("the service is said to wait for ", w.waitingFor())
	}
	w.merge("fix")
	w.wantLive("broken a b fix", 5*time.Minute)
}

func TestWhereSaysThatARevertWaitsForAnEarlierHold(t *testing.T) {
	w := newWorld(t)
	w.merge("early")
	w.hold("early")
	w.merge("bad sound")
	w.wantInTheEnd("sound", "")
	if why := w.whereIs("bad").Explanation; !strings.Contains(why, "tried without early") || strings.Contains(why, "It is reverted if") {
		t.Errorf("`where` says %q", why)
	}
	w.free("early")
	w.wantInTheEnd("early sound", "bad")
}

func TestACommitFromBeforeAThawIsTriedIfItDoesNotBuild(t *testing.T) {
	for _, isOutage := range []bool{false, true} {
		t.Run(fmt.Sprint(isOutage), func(t *testing.T) {
			w := newWorld(t)
			w.merge("fault")
			w.wantLive("fault", time.Minute)
			w.order(rollbackOrder())
			w.wantLive("", time.Minute)
			w.runFor(10 * time.Second)
			lasts := w.until(20 * time.Second)
			w.failsToBuild = func(t tree) bool { return isOutage && lasts() || !isOutage && t.has("fix") }
			w.watch = func() {
				if slices.ContainsFunc(w.hosts, func(h *host) bool { t := w.trees[h.serving.GetBuild()]; return t.has("fault") && !t.has("more") }) {
					t.Fatal("a host runs a tree from before the thaw")
				}
			}
			w.merge("fix more")
			w.runFor(30 * time.Second)
			w.Must(thawOrder())
			if isOutage {
				w.wantLive("fault fix more", 3*time.Minute)
			} else if w.wantInTheEnd("", ""); w.whereIs("fix").Stage != "failed" {
				t.Errorf("the commit that breaks the build is %v", w.whereIs("fix"))
			}
		})
	}
}

func TestTheTrainGoesOnIfManyBadCommitsReturnAtOnce(t *testing.T) {
	for _, n := range []int{2, 9, 20} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			w := newWorld(t)
			w.applyChange(func(s *api.Service) { s.Policy.Canary = nil })
			w.failsToBuild = tree.hasBad
			var sound []string
			for i := range n {
				sound = append(sound, fmt.Sprint("good", i))
				w.merge(fmt.Sprintf("bad%d good%d", i, i))
				w.wantLive(strings.Join(sound, " "), 2*time.Minute)
			}
			w.applyChange(func(s *api.Service) { s.Source.VerifyCommand = "./tests" })
			w.runFor(5 * time.Second)
			w.merge("last")
			w.wantLive(strings.Join(sound, " ")+" last", 25*time.Minute)
		})
	}
}
