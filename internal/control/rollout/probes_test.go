package rollout_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// slowBuild is short, so that the tests are. It is the least at which commits get probes.
const slowBuild = 20 * time.Second

// A farm is a world whose builds take time, on builders that have two jobs each.
type farm struct {
	*world
	builders int
	running  []*farmJob
	begun    []*api.ClaimCommitResponse
}

type farmJob struct {
	*api.ClaimCommitResponse
	builder string
	ends    time.Duration
}

func newFarm(t *testing.T, builders int) *farm {
	f := &farm{world: newWorldOf(t, 24), builders: builders}
	f.buildTookMs, f.Svc().CommitByID("base").Results[0].TookMs = slowBuild.Milliseconds(), slowBuild.Milliseconds()
	f.afterStep = func() {
		if f.watch(); f.Time%(time.Second/2) < step {
			f.work()
			f.revert()
		}
	}
	return f
}

func (f *farm) work() {
	busy := map[string]int{}
	f.running = slices.DeleteFunc(f.running, func(j *farmJob) bool {
		if !f.leader.ExtendClaim(f.Stamp(), j.builder, service, j.Job) {
			return true
		} else if f.Time < j.ends {
			busy[j.builder]++
			return false
		}
		f.finish(j.builder, j.ClaimCommitResponse)
		return true
	})
	for i := range 2 * f.builders {
		builder := fmt.Sprint("builder-", i%f.builders)
		if f.leader.NoteBranches(f.Stamp(), builder, &api.ClaimCommitRequest{Jobs: 2}); busy[builder] == 2 {
			continue
		}
		if job := f.leader.Claim(f.Stamp(), builder); job != nil {
			ends := f.Time + slowBuild
			if f.conflicts(job) {
				ends = f.Time
			}
			busy[builder]++
			f.running, f.begun = append(f.running, &farmJob{job, builder, ends}), append(f.begun, job)
		}
	}
}

// rush merges the commits c1 to cN, one a second. Those at some positions get other ids.
func (f *farm) rush(n int, ids map[int]string) {
	for i := 1; i <= n; i++ {
		if id, named := ids[i]; named {
			f.merge(id)
		} else {
			f.merge(fmt.Sprint("c", i))
		}
		f.runFor(time.Second)
	}
}

func (f *farm) probesOf(id string) (probes []tree) {
	for _, job := range f.begun {
		if t := f.treeAt(job.Tree.Commit, job.LeaveOut); strings.HasSuffix(job.Job, fleet.ProbeSuffix) && t.has(id) {
			probes = append(probes, t)
		}
	}
	return probes
}

// wantHeld checks which commits have lost a round.
func (f *farm) wantHeld(want string) {
	f.T.Helper()
	var held []string
	for _, c := range f.Svc().Commits {
		if c.Trial.GetLosses() > 0 {
			held = append(held, c.Id)
		}
	}
	if strings.Join(held, " ") != want {
		f.T.Errorf("%v have lost a round, and not %q", held, want)
	}
}

// One after another, four faults would take four builds and runs, and one more to ship the rest.
func TestFaultsThatHideEachOtherAreFoundAtOnce(t *testing.T) {
	f := newFarm(t, 20)
	f.failsToBuild = func(t tree) bool { return t.has("broken1") || t.has("broken2") }
	f.rush(20, map[int]string{11: "broken1", 12: "bad1", 14: "broken2", 16: "bad2"})
	lastMerge := f.Time
	f.untilShipped("c20")
	if took := f.Time - lastMerge; took > 2*slowBuild+8*canaryBake || len(f.live()) != 17 {
		t.Errorf("after %v, %v is live", took, f.live())
	}
	f.wantHeld("broken1 bad1 broken2 bad2")
}

func TestNothingOvertakesASuspectBeforeItHasLostARound(t *testing.T) {
	f := newFarm(t, 20)
	f.watch = func() {
		if slices.Contains(f.Svc().Running().GetRelease().GetWithout(), "bad") && f.Svc().CommitByID("bad").Trial.GetLosses() == 0 {
			t.Fatal("a release lacks it")
		}
	}
	f.rush(16, map[int]string{12: "bad"})
	f.untilShipped("c16")
}

func TestAProbeThatLacksWhatItsCommitNeedsHasNobodyHeld(t *testing.T) {
	f := newFarm(t, 20)
	f.failsToBuild = func(t tree) bool { return t.has("c12") && !t.has("c11") }
	f.failsWhen(func(t tree) bool { return t.has("c15") && !t.has("c14") })
	probed := false
	f.watch = func() {
		probed = probed || f.Svc().CommitByID("c12").GetProbe().GetFailure() != ""
		if without := f.Svc().Running().GetRelease().GetWithout(); len(without) > 0 {
			t.Fatalf("a release lacks %v", without)
		}
	}
	f.rush(20, nil)
	if f.untilShipped("c20"); !probed || len(f.live()) != 21 {
		t.Errorf("%v is live, and a probe has failed: %v", f.live(), probed)
	}
	f.wantHeld("")
}

func TestAProbeGetsWhatGitOrATrailerSaysThatItsCommitNeeds(t *testing.T) {
	f := newFarm(t, 20)
	f.needs = map[string]string{"c12": "c10"}
	f.rush(12, nil)
	f.push(&api.Commit{Id: "dependant", DependsOn: []string{"c12"}})
	f.runFor(10 * time.Second)
	last := func(probes []tree) string { return strings.Join(probes[len(probes)-1], " ") }
	if got := last(f.probesOf("dependant")); got != "base c10 c12 dependant" {
		t.Errorf("its probe has %s", got)
	}
}

func TestABuildThatFailsByAccidentCancelsNoTreeThatHasItsCommit(t *testing.T) {
	f := newFarm(t, 20)
	f.failsToBuild = func(t tree) bool { return slices.Equal(t, tree{"base", "c12"}) }
	var withIt []*farmJob
	f.watch = func() {
		if withIt == nil && f.Svc().CommitByID("c12").GetProbe() != nil {
			withIt = slices.DeleteFunc(slices.Clone(f.running), func(j *farmJob) bool {
				return j.Control != "" || !f.treeAt(j.Tree.Commit, j.LeaveOut).has("c12")
			})
		}
	}
	f.rush(24, nil)
	f.untilShipped("c24")
	for _, j := range withIt {
		if _, built := f.trees[statetest.BuildID(strings.Join(f.treeAt(j.Tree.Commit, j.LeaveOut), " "))]; !built {
			t.Errorf("job %s was given up", j.Job)
		}
	}
	if f.wantHeld(""); len(withIt) == 0 {
		t.Error("no tree with it was under way")
	}
}

func TestCommitsThatShareAFailedProbeAreToldApartByTheirRounds(t *testing.T) {
	f := newFarm(t, 6)
	f.rush(24, map[int]string{17: "bad"})
	f.untilShipped("c24")
	if probes := f.probesOf("bad"); len(probes) == 0 || len(probes[0]) < 3 || len(f.live()) != 24 {
		t.Errorf("its probes were %v, and %v is live", probes, f.live())
	}
	f.wantHeld("bad")
}

func TestASuspectThatNeedsAHeldCommitDoesNotStopTheTrain(t *testing.T) {
	f := newFarm(t, 20)
	f.needs = map[string]string{"bad2": "bad1"}
	f.rush(16, map[int]string{11: "bad1", 12: "bad2"})
	if f.untilShipped("c16"); len(f.live()) != 15 {
		t.Errorf("%v is live", f.live())
	}
}

func TestCommitsThatFailOnlyTogetherAreStillFound(t *testing.T) {
	f := newFarm(t, 20)
	f.failsWhen(func(t tree) bool { return t.has("c11") && t.has("c14") })
	f.rush(20, nil)
	f.untilShipped("c20")
	f.wantHeld("c14")
}

func TestAnOutageThatFailsEveryProbeHasNobodyHeld(t *testing.T) {
	for name, ofBuilds := range map[string]bool{"of programs": false, "of builds": true} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t, 20)
			f.rush(20, nil)
			outage := f.until(slowBuild)
			f.failsToBuild = func(tree) bool { return ofBuilds && outage() }
			f.failsWhen(func(tree) bool { return !ofBuilds && outage() })
			f.runFor(slowBuild)
			f.wantLive(strings.Join(f.merged[1:], " "), 8*slowBuild)
			f.wantHeld("")
		})
	}
}

func TestNoProbeOvertakesACommitUnderInOrder(t *testing.T) {
	f := newFarm(t, 20)
	f.rush(10, nil)
	f.push(&api.Commit{Id: "migration", InOrder: true})
	f.merge("later")
	f.untilShipped("later")
	for _, built := range f.trees {
		if built.has("later") && !built.has("migration") {
			t.Errorf("%v has been built", built)
		}
	}
	if len(f.probesOf("c10")) == 0 {
		t.Error("the commit before it had no probe")
	}
}

func TestAFreedCommitDoesNotBeginTheSlowBuildOfTheHeadAgain(t *testing.T) {
	f := newFarm(t, 2)
	f.merge("a b")
	f.hold("a")
	f.untilShipped("b")
	f.merge("c")
	f.runFor(slowBuild / 2)
	f.free("a")
	f.wantLive("b c", slowBuild/2+6*canaryBake)
	f.wantLive("a b c", slowBuild+6*canaryBake)
}

func TestAProbeWithARevertedCommitDoesNotRun(t *testing.T) {
	w := newWorldOf(t, 12)
	w.buildTookMs = 300_000
	w.merge("harmful")
	w.untilShipped("harmful")
	w.push(&api.Commit{Id: "revert-harmful", Reverts: []string{"harmful"}})
	w.untilShipped("revert-harmful")
	w.merge("next")
	next := w.Svc().CommitByID("next")
	next.Probe, next.ProbeBaseSeq = &api.BuildResult{Build: statetest.BuildID("probe"), Ended: w.Stamp()}, w.Svc().CommitByID("harmful").Seq
	w.Publish("probe")
	w.watch = func() {
		if slices.ContainsFunc(w.Svc().CurrentCanaryRuns(), (*api.CanaryRun).GetProbe) {
			t.Fatal("it runs")
		}
	}
	w.untilShipped("next")
}

func TestOtherServicesCommitsBringNoProbes(t *testing.T) {
	w := newWorldOf(t, 12)
	w.Svc().CommitByID("base").Results[0].TookMs = 300_000
	for i := range 30 {
		w.push(&api.Commit{Id: fmt.Sprint("other", i), Ignored: true})
	}
	if w.merge("own"); w.Svc().Described().Probing {
		t.Error("it has one")
	}
}

func TestOneServicesProbesDoNotStarveAnothersBuilds(t *testing.T) {
	f := newFarm(t, 2)
	f.rush(30, nil)
	other := proto.CloneOf(f.Svc().Spec)
	other.Name, other.Policy.Canary = "quiet", nil
	seen := &api.ObserveCommitsRequest{Commits: []*api.Commit{{Id: "only"}}}
	f.Apply(f.Index()+1, &api.Command{At: f.Stamp(), Service: "quiet", Kind: &api.Command_ApplyService{ApplyService: other}})
	f.Apply(f.Index()+1, &api.Command{At: f.Stamp(), Service: "quiet", Kind: &api.Command_ObserveCommits{ObserveCommits: seen}})
	if len(f.running) < 2*f.builders {
		t.Fatalf("only %d jobs are running", len(f.running))
	}
	f.afterStep = func() {}
	f.runFor(2 * time.Second)
	for _, j := range f.running {
		if !f.leader.ExtendClaim(f.Stamp(), j.builder, service, j.Job) && f.leader.Claim(f.Stamp(), j.builder).GetJob() == "only" {
			return
		}
	}
	t.Error("no builder has made way for the other service's commit")
}

func TestARoundGetsBothBuildsOfABuilder(t *testing.T) {
	f := newFarm(t, 12)
	rounds := 0
	f.watch = func() {
		for _, round := range f.running {
			isBeside := func(j *farmJob) bool { return j != round && j.builder == round.builder }
			if !strings.Contains(round.Job, "/round-1-") || f.Time < round.ends-slowBuild+2*time.Second {
				continue
			} else if rounds++; slices.ContainsFunc(f.running, isBeside) {
				t.Fatalf("%s has another job beside %s", round.builder, round.Job)
			}
		}
	}
	f.rush(50, map[int]string{12: "bad"})
	if rounds == 0 {
		t.Error("there was no round")
	}
}

func TestAProbeThatHangsIsStoppedAndMakesASuspect(t *testing.T) {
	f := newFarm(t, 20)
	f.watch = func() {
		for _, j := range f.running {
			if f.treeAt(j.Tree.Commit, j.LeaveOut).has("hangs") {
				j.ends = f.Time + time.Hour
			}
		}
	}
	f.rush(16, map[int]string{12: "hangs"})
	if f.runFor(3 * slowBuild); !f.Entry("hangs").Suspect() {
		t.Errorf("the train waits for %s", f.waitingFor())
	}
}

func TestTheFixShipsAfterARollbackHoweverManyCommitsWait(t *testing.T) {
	f := newFarm(t, 2)
	f.merge("fault")
	f.untilShipped("fault")
	f.order(rollbackOrder())
	f.wantLive("", time.Minute)
	f.merge("c1 c2 c3 c4 c5 c6 c7 c8 c9 fix")
	f.Must(thawOrder())
	f.wantLive(strings.Join(f.merged[1:], " "), 2*slowBuild+6*canaryBake)
}

func TestAProbeIsUploadedAgainstTheReleaseThatIsNearestToIt(t *testing.T) {
	f := newFarm(t, 20)
	for i := 0; len(f.Svc().Good()) < 3; i++ {
		f.merge(fmt.Sprint("c", i))
		f.runFor(time.Second)
	}
	stable, fallback := f.Svc().Good()[0], f.Svc().Good()[1]
	upload := &api.RegisterBuildRequest{
		Build: statetest.BuildID("late"), SizeBytes: 1, Bases: []string{f.Svc().Base(), stable.Build, fallback.Build},
		Tree: &api.Tree{Commit: f.Svc().Head, Without: []string{stable.Commit}},
	}
	if f.Must(&api.Command{Kind: &api.Command_RegisterBuild{RegisterBuild: upload}}); f.Svc().Build(upload.Build).UploadBase != fallback.Build {
		t.Errorf("its base is %v", f.trees[f.Svc().Build(upload.Build).UploadBase])
	}
}

// The first probe's build is given up at its failure. The next three then make that one of many, and it cannot be run again.
func TestAProbeThatTurnsOutToHaveFailedAmongManyStillMakesASuspect(t *testing.T) {
	f := newFarm(t, 20)
	suspected := false
	f.watch = func() {
		e := f.Entry("bad1")
		if onTrial := e != nil && e.OnTrial; suspected && !onTrial {
			t.Fatalf("it is back in the line, and its trial is %v", e.Trial)
		} else if onTrial && !suspected {
			suspected = true
			f.Svc().Build(e.Probe.Build).Stores = nil
		}
	}
	f.rush(20, nil)
	f.merge("bad1")
	f.runFor(time.Second)
	f.merge("bad2 bad3 bad4 last")
	f.untilShipped("last")
	f.wantHeld("bad1 bad2 bad3 bad4")
}

func TestTreesAreBuiltForEachCommitThatMayHaveFailedASharedProbe(t *testing.T) {
	f := newFarm(t, 8)
	// The bad commit is the last of the first probe that is shared, once the branch has been busy for a while.
	var bad string
	var beforeAnyVerdict []*api.ClaimCommitResponse
	f.failsWhen(func(t tree) bool { return t.has(bad) })
	f.watch = func() {
		for _, job := range f.running {
			if bad == "" && strings.Contains(job.Job, "/from-") && job.Commit.Seq > 20 {
				bad = job.Commit.Id
			}
		}
		if !slices.ContainsFunc(f.Svc().Commits, func(c *api.Commit) bool { return c.Trial.GetLast() != nil }) {
			beforeAnyVerdict = f.begun
		}
	}
	f.rush(40, nil)
	f.runUntil("a hold", func() bool { return f.Svc().CommitByID(bad).GetTrial().GetHeld() != nil })
	if mate := f.Svc().Commit(f.Svc().CommitByID(bad).Seq - 1); mate.Trial == nil {
		t.Fatalf("the probes of %s are %v, and no other commit is a suspect", bad, f.probesOf(bad))
	}
	if !slices.ContainsFunc(beforeAnyVerdict, func(job *api.ClaimCommitResponse) bool {
		return job.Control == "" && slices.Equal(job.Tree.Without, []string{bad})
	}) {
		t.Errorf("no tree that lacks only %s was begun before the others had been cleared", bad)
	}
}

func TestABuildThatFailsInItsFirstRoundIsRepeatedOnAnotherBuilderMeanwhile(t *testing.T) {
	// The commit fails its probe, and then so many of the two builds in its round.
	for failures, held := range map[int]string{1: "", 2: "broken"} {
		t.Run(fmt.Sprint(failures), func(t *testing.T) {
			f := newFarm(t, 20)
			left := failures
			f.failsToBuild = func(t tree) bool {
				if t[len(t)-1] != "broken" || f.Svc().CommitByID("broken").Trial == nil {
					return t.has("broken")
				}
				left--
				return left >= 0
			}
			f.rush(24, map[int]string{22: "broken"})
			f.runUntil("its round", func() bool { return f.Svc().CommitByID("broken").Trial.GetLast() != nil })
			f.wantHeld(held)
			round := f.Svc().CommitByID("broken").Trial.Last
			if took := fleet.Millis(round.Ended.FleetMs - round.Began.FleetMs); took > slowBuild*5/4 || round.Repeat == nil {
				t.Errorf("it took %v: %v", took, round)
			} else if held != "" && slices.Contains(round.Repeat.FailedOn, round.Builder) {
				t.Errorf("one builder has made all of %v", round)
			}
		})
	}
}
