package aggregate

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// waveGoal has a candidate only if it has a wave.
func waveGoal(epoch uint64, wave ...uint32) *api.Goal {
	g := &api.Goal{Service: "web", Epoch: epoch, Stable: &api.Release{Id: "old"}, Stage: []*api.Stage{{Build: "new"}}}
	if len(wave) > 0 {
		hosts := fleet.EncodeHosts(roaring.BitmapOf(wave...))
		g.Assignments = []*api.Assignment{{Hosts: hosts, Release: &api.Release{Id: "new"}, Fallback: g.Stable}}
	}
	return g
}

func TestAnEarlyWavesGoalGoesOnlyToThoseWhoNeedIt(t *testing.T) {
	b := newBench(t)
	l := b.lead(1)
	hosts := []*Host{b.join(1, "us"), b.join(2, "us"), b.join(3, "us")}
	told := func() (told [][]string) {
		woken := b.Woken()
		told = make([][]string, len(hosts))
		for _, h := range woken {
			told[h.node.Number-1] = b.down(h)
		}
		return told
	}
	show := func(g *api.Goal) [][]string {
		b.must(b.FromLeader(b.now, l, &api.FromLeader{Goals: []*api.Signed{sign(g)}}))
		return told()
	}
	b.want("staged", show(waveGoal(1)), "[[web@1] [web@1] [web@1]]")
	b.want("the first wave", show(waveGoal(2, 1)), "[[web@2] [] []]")
	b.want("the second", show(waveGoal(3, 1, 2)), "[[] [web@3] []]")

	b.ask(hosts[2], 1, "old")
	b.want("one that asks for a permit", told(), "[[] [] [web@3]]")
	b.pass(fleet.PermitLife + ExpireEvery)

	b.want("a rollback", show(waveGoal(4)), "[[web@4] [web@4] []]")
	b.want("another try", show(waveGoal(7, 2)), "[[] [web@7] []]")
	b.report(hosts[0], healthy("web", 5, "new"))
	b.want("one that had a goal which this relay never saw", told(), "[[web@7] [] []]")
	b.want("other hosts in the wave", show(waveGoal(8, 3)), "[[] [web@8] [web@8]]")
	b.want("the same goal reissued", show(waveGoal(9, 3)), "[[web@9] [web@9] [web@9]]")

	more := waveGoal(10, 3, 1)
	more.Withdrawn = []string{"older"}
	b.want("a wave with other news", show(more), "[[web@10] [web@10] [web@10]]")
	more.Epoch, more.Assignments[0].AllHosts = 11, true
	b.want("the last wave", show(more), "[[] [web@11] []]")

	// The relay never saw the goal that was reissued under new keys, only the next, which also changes an assignment.
	more.Epoch, more.Reissued, more.Assignments[0].Follows = 13, 12, "other"
	more.Assignments[0].Hosts = nil
	b.want("a reissue that the relay missed", show(more), "[[web@13] [web@13] [web@13]]")
}

func TestGoalsThatDoNotFitInOneMessageGoInSeveral(t *testing.T) {
	b := newBench(t)
	var goals []*api.Signed
	for i := range 10 {
		run := &api.Run{Env: map[string]string{"LARGE": strings.Repeat("v", 1<<20)}}
		goals = append(goals, sign(&api.Goal{Service: fmt.Sprint("web", i), Epoch: 1, Stable: &api.Release{Run: run}}))
	}
	b.lead(1, goals...)
	h, sent := b.join(1, "us"), 0
	for m := b.ToHost(b.now, h); m != nil; m = b.ToHost(b.now, h) {
		sent += len(m.Goals)
		b.want("a host can read it", proto.Size(m) <= fleet.MaxRelayToHostBytes, true)
	}
	b.want("goals sent", sent, len(goals))
}

func TestARepeatKeepsAReportFreshOrBringsItBack(t *testing.T) {
	b := newBench(t)
	b.lead(1, goal("web", 1))
	h, mute := b.join(1, "us"), b.join(2, "us")
	repeat := func(h *Host) { b.must(b.FromHost(b.now, h, &api.HostToRelay{Repeat: true})) }
	b.report(h, healthy("web", 1, "new"))
	b.pass(fleet.ReportLife)
	repeat(h)
	repeat(mute)
	b.pass(fleet.ReportLife)
	b.want("present", b.present.ToArray(), []int{1})
	b.pass(ExpireEvery)
	b.want("after silence", b.present.ToArray(), []int{})
	repeat(h)
	b.want("back", b.services[0].sum.facts[fact{kind: api.Fact_KIND_HEALTHY, subject: "new"}].ToArray(), []int{1})
}

func TestALargeFanInIsAnsweredLessOftenUnlessTheLeaderIsLost(t *testing.T) {
	const fanIn = 4000
	b := newBench(t)
	l := b.lead(1)
	for number := range uint32(fanIn) {
		b.join(number+1, "us")
	}
	h := b.hosts[1]
	answered := func(after time.Duration) bool {
		b.pass(after)
		b.must(b.FromLeader(b.now, l, &api.FromLeader{}))
		b.report(h)
		return b.ToHost(b.now, h) != nil
	}
	gap := fleet.ReportGap(fanIn)
	b.want("answers", []bool{answered(0), answered(gap), answered(gap), answered(gap)}, "[true false true false]")

	b.RemoveLeader(l)
	b.report(h)
	b.want("within the ack interval", b.down(h), []string{"leaderless"})
	b.pass(fleet.ReportFresh(fanIn))
	b.want("fresh", b.present.Contains(1), true)
	b.pass(ExpireEvery)
	b.want("expired", b.present.Contains(1), false)
}

func TestAHostWithOldLabelsMustRenewBeforeItMayAsk(t *testing.T) {
	b := newBench(t)
	leader := b.lead(1, sign(tierGoal(1, "db")))
	relabelled := node(1, "east")
	relabelled.Labels = map[string]string{"tier": "db"}
	b.must(b.FromLeader(b.now, leader, &api.FromLeader{Term: 1, Directory: []*api.Node{relabelled}}))

	old := b.join(1, "east")
	b.report(old)
	b.ask(old, 1, "new")
	b.want("the old certificate is told to renew", b.ToHost(b.now, old).Renew, true)
	b.want("its asks", old.asks, 0)
	renewed, _ := b.Join(relabelled)
	b.ask(renewed, 2, "new")
	b.want("the new certificate is told to renew", b.ToHost(b.now, renewed).Renew, false)
	b.want("its asks", renewed.asks, 1)
}

func BenchmarkAReportFromAHostThatWasSparedAGoal(bm *testing.B) {
	b := newBench(bm)
	l, h := b.lead(1, sign(waveGoal(1, 1))), b.join(1, "us")
	b.down(h)
	b.must(b.FromLeader(b.now, l, &api.FromLeader{Goals: []*api.Signed{sign(waveGoal(2, 1, 2))}}))
	b.report(h, healthy("web", 1, "new"))
	for bm.Loop() {
		_ = b.FromHost(b.now, h, &api.HostToRelay{Repeat: true})
		for b.ToHost(b.now, h) != nil {
		}
		b.Woken()
	}
}
