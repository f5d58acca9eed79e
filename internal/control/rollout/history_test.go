package rollout_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

var (
	histories    = flag.Uint64("histories", 12, "how many random histories to play")
	firstHistory = flag.Uint64("first-history", 0, "the seed of the first of them")
)

// People repeat builds and settings, take them back, roll stages back, and delete the service. At the end they put everything right, and
// their last commit and settings must reach every stage. The rig fails the test if one of the leader's own commands is rejected.
func TestRandomHistoriesOfWhatPeopleDo(t *testing.T) {
	for seed := *firstHistory; seed < *firstHistory+*histories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, seed)
			for range 10 + h.random.IntN(40) {
				h.act()
				h.runFor(oneOf[time.Duration](h, 0, 1, 3, 8, 15, 25) * time.Second)
			}
			h.putRight()
		})
	}
}

// A history is a rig with random people. Builds, modes and passwords are words. One that begins with "bad-" fails everywhere, one
// with "badb" or "badc" fails in that region, and a commit whose word begins with "broken" does not build.
type history struct {
	*rig
	random *rand.Rand
	file   *api.Service
	names  int
	// builds are the words of the builds so far, wordOf has them by id, and bytesOf by commit.
	builds          []string
	wordOf, bytesOf map[string]string
	// outage has the regions in which every program fails. With needsCure, so does every build but the last commit's.
	outage    string
	needsCure bool
	gitIsDown bool

	// These are as they were at the last check.
	stable            []*api.Release
	latest            *api.Rollout
	ended             bool
	rejectedPasswords map[string]bool
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{
		random: rand.New(rand.NewPCG(seed, 0)), wordOf: map[string]string{}, bytesOf: map[string]string{}, rejectedPasswords: map[string]bool{},
	}
	h.rig = newRig(t, oneOf(h, 3, 6, 9, 12), nil)
	h.crashes = h.fails
	h.Enrol(api.Role_ROLE_BUILDER, &api.Node{Name: "builder"})
	h.afterStep = func() {
		h.Time += 150 * time.Millisecond // Longer steps make the test faster.
		for _, host := range h.hosts {
			if fleet.Assign(h.goal, host.Node).Release == nil {
				host.serving = nil
			}
		}
		h.check()
		h.build()
	}
	h.file = proto.CloneOf(h.Svc().Spec)
	h.setPassword("ok")
	h.apply(true, func(file *api.Service) {
		file.Run.Env, file.Run.Secrets = map[string]string{"MODE": "x"}, map[string]*api.SecretRef{"PASSWORD": {Name: "db"}}
		file.Policy = h.somePolicy()
	})
	h.merge(h.newBuild("ok"))
	h.runFor(20 * time.Second)
	h.apply(true, func(file *api.Service) { file.Stages = h.someStages() })
	return h
}

func oneOf[T any](h *history, choices ...T) T { return choices[h.random.IntN(len(choices))] }

// recent returns one of the last three entries of a list, or the zero value if it is empty.
func recent[T any](h *history, list []T) (entry T) {
	if len(list) == 0 {
		return entry
	}
	return oneOf(h, list[max(0, len(list)-3):]...)
}

func (h *history) name(prefix string) string {
	h.names++
	return fmt.Sprintf("%s-%03d", prefix, h.names)
}

func (h *history) note(format string, args ...any) {
	h.T.Logf("%v: %s", h.Time, fmt.Sprintf(format, args...))
}

func passwordOf(r *api.Release) string { return r.GetRun().GetSecrets()["PASSWORD"].GetId() }

func (h *history) describe(r *api.Release) string {
	return fmt.Sprintf("#%d (%s %s %s %s)", r.GetSequence(), r.GetCommit(), h.wordOf[r.GetBuild()], r.GetRun().GetEnv()["MODE"], passwordOf(r))
}

func (h *history) fails(host *host, build string) bool {
	words := []string{h.wordOf[build]}
	if wanted := fleet.Assign(h.goal, host.Node).Release; wanted != nil && !host.gaveUp(wanted) {
		words = append(words, wanted.Run.Env["MODE"], passwordOf(wanted))
	}
	return strings.Contains(h.outage, host.Region) || h.needsCure && !strings.HasPrefix(words[0], "last") ||
		slices.ContainsFunc(words, func(w string) bool { return strings.HasPrefix(w, "bad-") || strings.HasPrefix(w, "bad"+host.Region) })
}

// try gives an order, which may well be refused.
func (h *history) try(cmd *api.Command) bool {
	cmd.By, cmd.Decided = "ann", h.Stamp()
	what := fmt.Sprint(&api.Command{Kind: cmd.Kind, RollOut: cmd.RollOut})
	err := h.Do(cmd).Err
	if err == nil {
		h.note("%s", what)
	}
	h.check()
	return err == nil
}

func (h *history) apply(rollOut bool, change func(*api.Service)) {
	file := proto.CloneOf(h.file)
	change(file)
	if h.try(&api.Command{RollOut: rollOut, Kind: &api.Command_ApplyService{ApplyService: file}}) {
		h.file = file
	}
}

func (h *history) setPassword(kind string) string {
	id := h.name(kind)
	h.try(&api.Command{RollOut: true, Kind: &api.Command_SetSecret{SetSecret: &api.Secret{Service: service, Name: "db", Id: id}}})
	return id
}

func (h *history) newBuild(kind string) string {
	word := h.name(kind)
	h.builds, h.wordOf[statetest.BuildID(word)] = append(h.builds, word), word
	return word
}

func (h *history) someBuild() string {
	if h.random.IntN(3) == 0 {
		return recent(h, h.builds)
	}
	return h.newBuild(oneOf(h, "ok", "ok", "ok", "ok", "bad", "badb", "badc", "broken"))
}

func (h *history) merge(build string, reverts ...string) {
	id := h.name("commit")
	h.bytesOf[id] = build
	h.note("%s, which reverts %v, has the build %s", id, reverts, build)
	h.observe(&api.ObserveCommitsRequest{Commits: []*api.Commit{{Id: id, Reverts: reverts}}})
}

// forcePush replaces the last few commits, with a new one or with one that an earlier force push has dropped from the same place.
func (h *history) forcePush() {
	svc := h.Svc()
	fork := recent(h, slices.DeleteFunc(slices.Clone(svc.Commits), (*api.Commit).GetDropped))
	if fork == nil || fork.Id == svc.Head {
		return
	}
	pushed := &api.Commit{Id: h.name("commit")}
	h.bytesOf[pushed.Id] = h.someBuild()
	if old := svc.Commit(fork.Seq + 1); svc.CommitByID(old.Id).Dropped && oneOf(h, false, true) {
		pushed = &api.Commit{Id: old.Id, Reverts: old.Reverts}
	}
	h.note("a force push puts %s, with the build %s, after %s", pushed.Id, h.bytesOf[pushed.Id], fork.Id)
	h.observe(&api.ObserveCommitsRequest{Rewritten: true, Fork: fork.Id, Commits: []*api.Commit{pushed}})
}

// build plays a builder. A commit that is built without others is sound.
func (h *history) build() {
	if !h.gitIsDown {
		h.readBranch(0)
	}
	switch c := h.leader.Claim(h.Stamp(), "builder").GetCommit(); {
	case c == nil:
	case len(c.Without) > 0:
		h.BuiltAs(c.Id, c.Id+" without "+strings.Join(c.Without, " "))
	case strings.HasPrefix(h.bytesOf[c.Id], "broken"):
		h.FailedOn("builder", c.Id)
	default:
		h.BuiltAs(c.Id, h.bytesOf[c.Id])
	}
}

func (h *history) someStages() (stages []*api.RolloutStage) {
	for i, name := range oneOf(h, nil, []string{"a", "c"}, []string{"a", "b", "c"}) {
		stage := &api.RolloutStage{Name: name, Hosts: &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: []string{name}}}}}
		if stages = append(stages, stage); i > 0 {
			stage.SoakMs, stage.Approval = oneOf[int64](h, 0, 20_000), oneOf(h, false, true)
		}
	}
	return stages
}

func (h *history) somePolicy() *api.Policy {
	policy := &api.Policy{
		BakeMs: 2000, DeadlineMs: 60_000, RollbackDeadlineMs: 30_000, WavesPercent: oneOf(h, []float64{100}, []float64{30, 100}),
		MaxUnavailable: oneOf(h, nil, nil, &api.Amount{Hosts: 1}),
		IgnoreSilent:   oneOf(h, nil, nil, &api.IgnoreSilent{AfterMs: 10_000, Max: &api.Amount{Hosts: 2}}),
	}
	if len(h.hosts) > 6 && oneOf(h, false, true) {
		hosts := &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{"h1", "h2"}}}}
		policy.Canary = &api.Canaries{Hosts: hosts, GroupSize: oneOf[uint32](h, 1, 2)}
	}
	return policy
}

func (h *history) approveIn(stage string) {
	h.try(&api.Command{Kind: &api.Command_Approve{Approve: &api.ApproveRequest{Stage: stage}}})
}

func (h *history) changeHost(host *host, action api.ChangeNodeRequest_Action) {
	cmd := exclude(host)
	cmd.GetChangeNode().Action = action
	h.try(cmd)
}

// restart replaces the leader with one whose state comes from a snapshot.
func (h *history) restart() {
	h.note("the controllers restart")
	snapshot, err := h.Snapshot()
	if err == nil {
		h.State, err = state.Restore(snapshot)
	}
	if err != nil {
		h.T.Fatal(err)
	}
	h.elect()
}

// act does one thing that people or the world might do.
func (h *history) act() {
	svc, stage, host := h.Svc(), oneOf(h, "", "", "a", "b", "c"), oneOf(h, h.hosts...)
	if svc.Deleted {
		h.setPassword("ok")
		h.apply(true, func(*api.Service) {})
		return
	}
	commit := recent(h, svc.Commits).GetId()
	var moves []func()
	add := func(weight int, move func()) { moves = append(moves, slices.Repeat([]func(){move}, weight)...) }
	order := func(weight int, cmd *api.Command) { add(weight, func() { h.try(cmd) }) }

	add(16, func() { h.merge(h.someBuild()) })
	add(2, func() { h.merge(h.someBuild(), commit) })
	add(3, h.forcePush)
	add(2, func() {
		h.try(&api.Command{Kind: &api.Command_Approve{Approve: &api.ApproveRequest{Stage: stage, Build: recent(h, svc.Rollouts).GetRelease().GetBuild()}}})
	})
	order(1, &api.Command{Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "a holiday"}}})
	add(1, func() {
		h.gitIsDown = !h.gitIsDown
		h.note("git is down: %t", h.gitIsDown)
	})
	add(2, func() {
		build := h.someBuild()
		h.Publish(build)
		h.try(statetest.Start(build))
	})
	order(1, &api.Command{Kind: &api.Command_StartRollout{StartRollout: &api.StartRolloutRequest{Commit: commit, DespiteFreeze: true}}})
	order(1, &api.Command{Kind: &api.Command_Rebuild{Rebuild: &api.RebuildRequest{Commit: commit}}})
	add(6, func() {
		h.apply(h.random.IntN(4) > 0, func(file *api.Service) { file.Run.Env["MODE"] = oneOf(h, "x", "x", "y", "z", "bad-", "badc") })
	})
	add(4, func() { h.setPassword(oneOf(h, "ok", "ok", "ok", "bad", "badc")) })
	order(4, &api.Command{Kind: &api.Command_Rollback{
		Rollback: &api.RollbackRequest{Stage: stage, Rollout: oneOf(h, h.meantByRollback(stage), recent(h, svc.Rollouts)).GetId()},
	}})
	order(8, thawOrder())
	add(12, func() { h.approveIn(stage) })
	order(3, &api.Command{Kind: &api.Command_Steer{
		Steer: &api.SteerRequest{Rollout: svc.Latest().GetId(), Action: api.SteerRequest_Action(1 + h.random.IntN(4))},
	}})
	order(1, &api.Command{Kind: &api.Command_LiftBar{LiftBar: &api.LiftBarRequest{Build: recent(h, svc.Bars).GetBuild(), Reason: "a mistake"}}})
	add(1, func() { h.apply(true, func(file *api.Service) { file.Stages = h.someStages() }) })
	add(1, func() { h.apply(true, func(file *api.Service) { file.Policy = h.somePolicy() }) })
	add(1, func() {
		h.changeHost(host, oneOf(h, api.ChangeNodeRequest_ACTION_EXCLUDE, api.ChangeNodeRequest_ACTION_INCLUDE))
	})
	add(2, h.restart)
	add(1, func() {
		host.dead = !host.dead
		h.note("%s is dead: %t", host.Name, host.dead)
	})
	add(1, func() {
		h.outage = oneOf(h, "", "", "", "abc", "a", "c")
		h.note("these regions have an outage: %q", h.outage)
	})
	if h.random.IntN(3) == 0 {
		order(1, &api.Command{Kind: &api.Command_DeleteService{DeleteService: &api.ServiceOrder{}}})
	}
	oneOf(h, moves...)()
}

// putRight ends the faults, though sometimes only a new commit can cure the programs. People then thaw and approve until all has shipped.
func (h *history) putRight() {
	h.outage, h.gitIsDown, h.needsCure = "", false, h.random.IntN(3) == 0
	h.note("people put things right; a cure is needed: %t", h.needsCure)
	for _, host := range h.hosts {
		host.dead, host.failed = false, ""
		h.changeHost(host, api.ChangeNodeRequest_ACTION_INCLUDE)
	}
	if h.Svc().Deleted {
		h.act()
	}
	h.runFor(70 * time.Second)
	password := h.setPassword("ok")
	h.apply(true, func(file *api.Service) { file.Run.Env["MODE"] = "last" })
	h.runFor(10 * time.Second)
	svc := h.Svc()
	for turn := range 150 {
		if turn == 0 || svc.FrozenBecause != "" {
			h.merge(h.newBuild("last"))
			h.try(thawOrder())
		}
		h.approveIn("b")
		h.approveIn("c")
		h.runFor(5 * time.Second)
		last := svc.StableIn(len(svc.Stages) - 1)
		if last.GetCommit() == svc.Head && last.Run.Env["MODE"] == "last" && passwordOf(last) == password {
			return
		}
	}
	h.T.Errorf("the last stage runs %s, and the service waits for %s", h.describe(svc.StableIn(len(svc.Stages)-1)), h.waitingFor())
}

// check compares the service with what it was at the last check. A step or an order lies between the two.
func (h *history) check() {
	svc := h.Svc()
	for _, change := range svc.Changes {
		if change.State == api.SettingsChange_STATE_REJECTED && change.Secret != nil {
			h.rejectedPasswords[change.Secret.Id] = true
		}
	}
	h.checkRollout(svc)
	h.checkStages(svc)
	for _, r := range fleet.Releases(svc.Goal) {
		hasPassword := slices.ContainsFunc(h.Secrets(), func(s *api.Secret) bool { return s.Id == passwordOf(r) })
		if svc.Barred(r.Build) != nil || svc.Build(r.Build) == nil || !hasPassword {
			h.T.Fatalf("the goal has %s, whose build is barred or gone, or whose password is gone", h.describe(r))
		}
	}
}

func (h *history) checkRollout(svc *state.Service) {
	r := svc.Latest()
	if r != nil && r.Id != h.latest.GetId() {
		h.latest, h.ended = r, false
		h.note("rollout %s takes %s to stage %d", r.Id, h.describe(r.Release), r.StageIndex)
		if h.rejectedPasswords[passwordOf(r.Release)] && passwordOf(r.Release) != passwordOf(r.Previous) {
			h.T.Fatal("its password has been rejected")
		}
	}
	if r.GetEnding() != nil && !h.ended {
		h.ended = true
		h.note("rollout %s ends: %v %s", r.Id, r.Ending.Cause, r.Ending.Reason)
		if stable := svc.StableIn(int(r.StageIndex)); r.Ending.Cause == api.Cause_CAUSE_VERDICT && stable.GetId() != r.Previous.GetId() {
			h.T.Fatalf("the verdict took the stage from %s to %s", h.describe(r.Previous), h.describe(stable))
		}
	}
	if svc.Running() != nil && h.Time > track.GiveUpAt(r)+8*time.Second {
		h.T.Fatalf("rollout %s has no ending", r.Id)
	}
}

func (h *history) checkStages(svc *state.Service) {
	var stable []*api.Release
	for i := range svc.Stages {
		stable = append(stable, svc.StableIn(i))
	}
	before := h.stable
	if h.stable = stable; len(before) != len(stable) || svc.Deleted {
		return
	}
	for i, was := range before {
		now := stable[i]
		if was.GetSequence() == now.GetSequence() {
			continue
		}
		h.note("stage %d goes from %s to %s", i, h.describe(was), h.describe(now))
		switch last := len(stable) - 1; {
		case now == nil && before[last] != nil:
			h.T.Fatal("the stage has lost its release")
		case i > 0 && now.GetSequence() > stable[i-1].GetSequence():
			h.T.Fatal("the stage is ahead of the one before it")
		case now.GetSequence() < was.GetSequence() && now.GetId() != was.Id && svc.Rollout(was.Rollout).Withdrawal == nil:
			h.T.Fatal("the stage went back without a withdrawal")
		case now.GetSequence() > was.GetSequence() && was != nil && now.Run.Secrets["PASSWORD"].Version < was.Run.Secrets["PASSWORD"].Version:
			h.T.Fatal("a success brought back an older password")
		}
		h.checkLive(svc)
	}
}

// checkLive requires that every stage has each commit which is called live, or at least its bytes.
func (h *history) checkLive(svc *state.Service) {
	for _, c := range svc.Commits {
		for stage, r := range h.stable {
			has := func(tip *api.Commit) bool {
				return tip.Seq >= c.Seq && (tip.Id == r.GetCommit() || tip.Build == r.GetBuild())
			}
			if h.leader.Where(h.Stamp(), svc, c).Stage == "live" && !slices.ContainsFunc(svc.Commits, has) {
				h.T.Fatalf("%s is called live, and stage %d runs %s", c.Id, stage, h.describe(r))
			}
		}
	}
}

// meantByRollback returns the rollout that a lookup finds for a plain rollback, or nil.
func (h *history) meantByRollback(stage string) *api.Rollout {
	plain := &api.Command{By: "ann", Service: h.Svc().Name(), Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Stage: stage}}}
	found, _ := h.FindTarget(plain, h.Time)
	return h.Svc().Rollout(found.GetTarget().GetRollout())
}
