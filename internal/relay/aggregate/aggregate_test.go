package aggregate

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A bench is a relay, a clock, and fake signatures.
type bench struct {
	*Relay
	t       rapid.TB
	now     time.Duration
	reports uint64
	planner Planner
}

func newBench(t rapid.TB) *bench {
	return &bench{t: t, Relay: New(func(s *api.Signed, into proto.Message) error {
		if string(s.GetSignature()) != "genuine" {
			return errors.New("forged")
		}
		return proto.Unmarshal(s.Body, into)
	})}
}

func sign(m proto.Message) *api.Signed {
	body, _ := proto.Marshal(m)
	return &api.Signed{Body: body, Signature: []byte("genuine")}
}

func node(number uint32, region string) *api.Node {
	return &api.Node{
		Name: fmt.Sprint("h", number), Role: api.Role_ROLE_HOST, Number: number, Version: uint64(number),
		Region: region, Rack: "r0", Address: fmt.Sprint("h", number, ":1"),
	}
}

func goal(service string, epoch uint64, regions ...string) *api.Signed {
	g := &api.Goal{Service: service, Epoch: epoch, Stable: &api.Release{Id: "old"}}
	g.Assignments = []*api.Assignment{{AllHosts: true, Release: &api.Release{Id: "new"}, Fallback: g.Stable}}
	if len(regions) > 0 {
		g.Hosts = &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: regions}}}
	}
	return sign(g)
}

func healthy(service string, epoch uint64, release string) *api.ServiceReport {
	return &api.ServiceReport{
		Service: service, Epoch: epoch, Facts: []*api.Fact{{Kind: api.Fact_KIND_HEALTHY, Subject: release}},
	}
}

func nonce(n byte) []byte { return bytes.Repeat([]byte{n}, fleet.NonceBytes) }

func (b *bench) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

func (b *bench) want(what string, got, want any) {
	b.t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		b.t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func (b *bench) lead(term uint64, goals ...*api.Signed) *Leader {
	l := b.AddLeader()
	b.must(b.FromLeader(b.now, l, &api.FromLeader{Term: term, Goals: goals}))
	return l
}

func (b *bench) join(number uint32, region string) *Host {
	h, _ := b.Join(node(number, region))
	h.findsFolders = true // as each report and ask of a present agent says
	return h
}

func (b *bench) report(h *Host, services ...*api.ServiceReport) {
	b.reports++
	b.must(b.FromHost(b.now, h, &api.HostToRelay{FindsFolders: true, Report: &api.Report{Number: b.reports, Services: services}}))
}

func (b *bench) ask(h *Host, n byte, release string) {
	b.must(b.FromHost(b.now, h,
		&api.HostToRelay{Ask: &api.Ask{Nonce: nonce(n), Activation: &api.Activation{Service: "web", Release: release}}}))
}

func (b *bench) pass(d time.Duration) {
	b.now += d
	b.Expire(b.now)
}

// up returns what the leader is sent next, however long that takes.
func (b *bench) up(l *Leader) *api.ToLeader {
	if b.Due(l) == Never {
		return nil
	}
	b.now = max(b.now, b.Due(l))
	return b.ToLeader(b.now, l)
}

// down describes, in order, all that a host is sent.
func (b *bench) down(h *Host) (told []string) {
	for m := b.ToHost(b.now, h); m != nil; m = b.ToHost(b.now, h) {
		for _, signed := range m.Goals {
			var g api.Goal
			b.must(b.open(signed, &g))
			told = append(told, fmt.Sprint(g.Service, "@", g.Epoch))
		}
		for _, n := range m.Neighbourhoods {
			told = append(told, "place:"+n.Service)
		}
		if p := m.Permit; p != nil {
			var grant api.Grant
			b.must(b.open(p.Grant, &grant))
			told = append(told, fmt.Sprint("permit:", p.Nonce[0], ":", fleet.Answers(&grant, p.Nonce, p.Path)))
		}
		if m.Challenge != nil {
			told = append(told, fmt.Sprint("challenge:", m.Challenge.Nonce[0]))
		}
		if m.Leaderless {
			told = append(told, "leaderless")
		}
	}
	return told
}

func grant(asks *api.AskBatch, epoch uint64) *api.FromLeader {
	g := &api.Grant{Root: asks.Root}
	for _, a := range asks.Wanted {
		g.Allowed = append(g.Allowed, &api.Activation{Service: a.Service, Release: a.Release, Epoch: epoch})
	}
	return &api.FromLeader{Grants: []*api.GrantReply{{Root: asks.Root, Grant: sign(g)}}}
}

func hostsIn(encoded []byte) []uint32 {
	set, _ := fleet.DecodeHosts(encoded)
	return set.ToArray()
}

func TestAReportEndsWithItsConnectionOrItsLife(t *testing.T) {
	b := newBench(t)
	h1, h2, h3 := b.join(1, "us"), b.join(2, "us"), b.join(3, "us")
	for _, h := range []*Host{h1, h2, h3} {
		b.report(h, healthy("web", 1, "new")) // before the relay has heard of the service
	}
	l := b.lead(1, goal("web", 1))
	b.want("at first", hostsIn(b.up(l).Summary.Aggregates[0].Facts[0].Hosts), []int{1, 2, 3})

	b.Leave(h1)
	b.want("after a hang-up", hostsIn(b.up(l).Summary.Aggregates[0].Facts[0].Hosts), []int{2, 3})

	b.pass(fleet.ReportLife / 2)
	b.report(h3, healthy("web", 1, "new"))
	b.want("a repeat is due", b.Due(l), Never)
	b.pass(fleet.ReportLife/2 + ExpireEvery)
	summary := b.up(l).Summary
	b.want("after silence", hostsIn(summary.Aggregates[0].Facts[0].Hosts), []int{3})
	b.want("present", hostsIn(summary.PresentHosts), []int{3})
}

func TestOnlyAHostsNewestReportCounts(t *testing.T) {
	b := newBench(t)
	l := b.lead(1, goal("web", 1))
	first := b.join(1, "us")
	b.report(first, healthy("web", 1, "old"))
	second, replaced := b.Join(node(1, "us"))
	b.want("replaced", replaced == first, true)
	b.report(second, healthy("web", 1, "new"))

	b.report(first, healthy("web", 1, "late"))
	b.Leave(first)
	b.reports = 0
	b.report(second, healthy("web", 1, "reordered"))
	facts := b.up(l).Summary.Aggregates[0].Facts
	b.want("facts", len(facts), 1)
	b.want("subject", facts[0].Fact.Subject, "new")
}

func TestGoalsReachThoseTheyConcern(t *testing.T) {
	b := newBench(t)
	us, eu := b.join(1, "us"), b.join(2, "eu")
	b.report(us)
	b.want("with no leader", b.down(us), []string{"leaderless"})

	l := b.lead(1, goal("web", 1, "us"))
	b.want("selected", b.down(us), []string{"web@1"})
	b.want("not selected", b.down(eu), []string{})

	forged := goal("web", 9)
	forged.Signature = nil
	err := b.FromLeader(b.now, l,
		&api.FromLeader{Goals: []*api.Signed{goal("web", 2, "eu"), forged, goal("web", 4, "eu"), goal("web", 3, "us")}})
	b.want("forgery", err, "goal: forged")
	b.want("only the highest", b.down(eu), []string{"web@4"})

	b.report(us, healthy("web", 1, "old"))
	b.want("the goal is not for a host that claims to be left behind", b.down(us), []string{})
	left := &api.Goal{}
	b.must(b.open(goal("web", 4, "eu"), left))
	b.must(b.FromLeader(b.now, l, &api.FromLeader{Dismissals: []*api.Signed{sign(fleet.Dismissal(left))}}))
	b.want("left behind", b.down(us), []string{"web@3"})
	b.report(eu, healthy("web", 1, "old"))
	b.want("a member is not dismissed", b.down(eu), []string{})
	b.report(us, healthy("web", 1, "old"))
	b.want("told once", b.down(us), []string{})
}

func TestOneGrantAnswersEveryAskAndFollowsItsGoal(t *testing.T) {
	b := newBench(t)
	l := b.lead(1, goal("web", 1))
	var hosts []*Host
	for i, release := range []string{"new", "new", "old", "invented", "new"} {
		hosts = append(hosts, b.join(uint32(i+1), "us"))
		b.down(hosts[i])
		b.ask(hosts[i], byte(i), release)
	}
	b.want("delay", b.Due(l) <= b.now, true)
	asks := b.up(l).Asks
	b.want("wanted", len(asks.Wanted), 2)

	b.must(b.FromLeader(b.now, l, grant(asks, 2)))
	b.want("ahead of its goal", b.down(hosts[0]), []string{})
	b.must(b.FromLeader(b.now, l, &api.FromLeader{Goals: []*api.Signed{goal("web", 2)}}))
	for i, h := range hosts {
		b.want("told", b.down(h), []string{"web@2", fmt.Sprint("permit:", i, ":true")})
	}
}

func TestAsksFollowAFailoverUntilTheyAreDead(t *testing.T) {
	b := newBench(t)
	old := b.lead(1, goal("web", 1))
	h := b.join(1, "us")
	b.ask(h, 1, "new")
	b.up(old)

	next := b.lead(2)
	b.want("deposed", b.Deposed(old), true)
	b.want("to the old leader", b.up(old), (*api.ToLeader)(nil))
	b.must(b.FromLeader(b.now, next, grant(b.up(next).Asks, 1)))
	b.want("told", b.down(h), []string{"web@1", "permit:1:true"})

	b.ask(h, 2, "new")
	b.up(next)
	b.RemoveLeader(old)
	b.RemoveLeader(next)
	b.pass(fleet.PermitLife + ExpireEvery)
	b.want("a dead ask", b.up(b.lead(3)).Asks, (*api.AskBatch)(nil))
	b.want("outstanding", h.asks, 0)
}

func TestEachHostAnswersAChallengeOnce(t *testing.T) {
	b := newBench(t)
	l := b.lead(1, goal("web", 1))
	early, late, unasked := b.join(1, "us"), b.join(2, "us"), b.join(3, "us")
	b.report(early, healthy("web", 1, "new"))
	b.must(b.FromLeader(b.now, l, &api.FromLeader{Challenges: []*api.Challenge{{Service: "web", Nonce: nonce(7)}}}))
	b.report(late, healthy("web", 1, "new"))
	b.want("early", b.down(early), []string{"web@1", "challenge:7"})
	b.want("late", b.down(late), []string{"web@1", "challenge:7"})
	b.want("not reporting", b.down(unasked), []string{"web@1"})

	for _, h := range []*Host{early, early, unasked, late} {
		b.must(b.FromHost(b.now, h, &api.HostToRelay{Proof: &api.Proof{Nonce: nonce(7), Mac: nonce(1)}}))
	}
	b.want("proofs", b.up(l).Proofs[0].Hosts, []int{1, 2})
}

func TestAHostileHostIsBounded(t *testing.T) {
	b := newBench(t)
	l := b.lead(1, goal("web", 1))
	h := b.join(1, "us")
	for name, said := range map[string]*api.ServiceReport{
		"facts":   {Facts: slices.Repeat([]*api.Fact{{}}, fleet.MaxFactsPerService+1)},
		"subject": healthy("web", 1, strings.Repeat("x", maxSubjectBytes+1)),
		"flow":    {Flows: []*api.Flow{{WanBytes: -1}}},
	} {
		if b.FromHost(b.now, h, &api.HostToRelay{Report: &api.Report{Services: []*api.ServiceReport{said}}}) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	for range 10 * maxAsks {
		b.ask(h, 1, "new")
	}
	b.want("asks", len(b.waiting), maxAsks)

	b.report(h, &api.ServiceReport{Service: "web", Trouble: "x" + strings.Repeat("é", 1000)})
	m := b.up(l)
	b.want("trouble", len(m.Summary.Aggregates[0].Troubles[1]), fleet.MaxTroubleBytes-1)
	_, err := proto.Marshal(m)
	b.must(err)

	b.report(h, healthy("web", 1, "new"))
	for i := range uint32(maxAggregateEntries) {
		b.report(b.join(i+2, "us"), healthy("web", 1, fmt.Sprint("a lie ", i)))
	}
	facts := b.up(l).Summary.Aggregates[0].Facts
	b.want("facts", len(facts), maxAggregateEntries)
	b.want("the first", facts[0].Fact.Subject, "new")
}

func TestNeighbourhoodsAreSentWhenTheyChange(t *testing.T) {
	b := newBench(t)
	l := b.lead(1, goal("web", 1, "us"))
	h := b.join(1, "us")
	b.down(h)
	after := func(m *api.FromLeader) []string {
		b.must(b.FromLeader(b.now, l, m))
		b.Place(b.planner.Plan(b.Survey()))
		return b.down(h)
	}
	absent := func(numbers ...uint32) *api.FromLeader {
		return &api.FromLeader{AbsentHosts: fleet.EncodeHosts(roaring.BitmapOf(numbers...))}
	}
	placed, nothing := []string{"place:web"}, []string{}
	store := &api.Node{Name: "s", Role: api.Role_ROLE_STORE, Region: "us", Address: "s:1"}

	b.want("not in the directory", after(&api.FromLeader{}), nothing)
	b.want("listed", after(&api.FromLeader{Directory: []*api.Node{node(1, "us")}}), placed)
	b.want("a store", after(&api.FromLeader{MemberList: sign(&api.MemberList{Servers: []*api.Node{store}})}), placed)
	b.want("a rack mate", after(&api.FromLeader{Directory: []*api.Node{node(2, "us")}}), placed)
	b.want("a stranger", after(&api.FromLeader{Directory: []*api.Node{node(3, "eu")}}), nothing)
	b.want("absent, but here", after(absent(1)), nothing)
	b.want("the mate is absent", after(absent(2)), placed)
	h = b.join(1, "us")
	b.want("reconnected", after(&api.FromLeader{}), []string{"web@1", "place:web"})
	b.want("version", b.DirectoryVersion(), 3)
}

// Whatever happens, a leader that applies each summary to the last has what a fresh count of the live reports gives.
func TestSummariesAddUpToTheLiveReports(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := newBench(t)
		l := b.lead(1, goal("a", 1), goal("b", 1))
		hosts, live, at := map[uint32]*Host{}, map[uint32][]*api.ServiceReport{}, map[uint32]time.Duration{}
		aggregates, present := map[string]*api.Aggregate{}, []uint32{}
		number, word := rapid.Uint32Range(1, 5), rapid.SampledFrom([]string{"", "x", "y"})

		t.Repeat(map[string]func(*rapid.T){
			"join": func(t *rapid.T) {
				n := number.Draw(t, "host")
				hosts[n] = b.join(n, "us")
				delete(live, n)
			},
			"report": func(t *rapid.T) {
				n := number.Draw(t, "host")
				if hosts[n] == nil {
					t.Skip()
				}
				live[n], at[n] = nil, b.now
				for _, service := range rapid.SliceOfDistinct(rapid.SampledFrom([]string{"a", "b"}),
					rapid.ID).Draw(t, "services") {
					said := healthy(service, 1, word.Draw(t, "release"))
					said.Trouble = word.Draw(t, "trouble")
					said.Flows = []*api.Flow{{Build: "b", WanBytes: rapid.Int64Range(0, 3).Draw(t, "bytes")}}
					live[n] = append(live[n], said)
				}
				b.report(hosts[n], live[n]...)
			},
			"wait": func(t *rapid.T) { b.pass(time.Duration(rapid.IntRange(0, 4).Draw(t, "s")) * time.Second) },
			"fail over": func(*rapid.T) {
				b.RemoveLeader(l)
				l, aggregates, present = b.lead(b.term+1), map[string]*api.Aggregate{}, nil
			},
			"check": func(*rapid.T) {
				for b.Expire(b.now); b.Due(l) != Never; b.Expire(b.now) {
					summary := b.up(l).Summary
					if summary.PresentHosts != nil {
						present = hostsIn(summary.PresentHosts)
					}
					for _, aggregate := range summary.Aggregates {
						aggregates[aggregate.Service] = aggregate
					}
				}
				got, want := map[string]int64{}, map[string]int64{}
				for _, n := range present {
					got[fmt.Sprint(n)]++
				}
				for service, aggregate := range aggregates {
					for _, f := range aggregate.Facts {
						for _, n := range hostsIn(f.Hosts) {
							got[fmt.Sprint(n, service, " on ", f.Fact.Subject, " with ", aggregate.Troubles[n])]++
						}
					}
					for _, f := range aggregate.Flows {
						got[service] += f.WanBytes
					}
				}
				for n, services := range live {
					if b.now-at[n] > fleet.ReportLife {
						continue
					}
					want[fmt.Sprint(n)]++
					for _, s := range services {
						want[fmt.Sprint(n, s.Service, " on ", s.Facts[0].Subject, " with ", s.Trouble)]++
						want[s.Service] += s.Flows[0].WanBytes
					}
				}
				b.want("the leader's view", got, want)
			},
		})
	})
}

// Nothing that a host says can crash a relay, spoil its summary, or outlast the connection.
func FuzzFromHost(f *testing.F) {
	seed, _ := proto.Marshal(&api.HostToRelay{
		Report: &api.Report{Number: 1, Services: []*api.ServiceReport{
			healthy("web", 1, "new"), {Service: "web", Trouble: "oh", Flows: []*api.Flow{{DoneBytes: 1}}},
		}},
		Ask:   &api.Ask{Nonce: nonce(1), Activation: &api.Activation{Service: "web", Release: "new"}},
		Proof: &api.Proof{Nonce: nonce(2)},
	})
	f.Add(seed, seed[:len(seed)-20])
	f.Fuzz(func(t *testing.T, first, second []byte) {
		b := newBench(t)
		l, h := b.lead(1, goal("web", 1)), b.join(1, "us")
		for _, data := range [][]byte{first, second} {
			if m := new(api.HostToRelay); proto.Unmarshal(data, m) == nil && b.FromHost(b.now, h, m) == nil {
				_, err := proto.Marshal(b.up(l))
				b.must(err)
				b.down(h)
			}
		}
		b.Leave(h)
		b.want("left over", b.services[0].sum, newSum())
	})
}

// What a relay of the reference fleet pays, on the side, when one host of 120,000 falls silent.
func BenchmarkPlan(b *testing.B) {
	r := newBench(b)
	first := &api.FromLeader{Goals: []*api.Signed{goal("web", 1)}}
	for team := range 49 {
		selector := &api.Selector{Labels: map[string]*api.Values{"team": {AnyOf: []string{fmt.Sprint(team)}}}}
		first.Goals = append(first.Goals, sign(&api.Goal{Service: fmt.Sprint(team), Epoch: 1, Hosts: selector}))
	}
	for i := range uint32(120_000) {
		n := node(i+1, fmt.Sprint(i/40%9))
		n.Rack, n.Labels = fmt.Sprint(i/40), map[string]string{"team": fmt.Sprint(i / 40 % 49)}
		if first.Directory = append(first.Directory, n); n.Region == "0" && i%3 == 0 {
			r.Join(n)
		}
	}
	l := r.lead(1)
	r.must(r.FromLeader(0, l, first))
	r.Place(r.planner.Plan(r.Survey()))
	for silent := uint32(100); b.Loop(); silent += 360 {
		r.must(r.FromLeader(0, l, &api.FromLeader{AbsentHosts: fleet.EncodeHosts(roaring.BitmapOf(silent))}))
		r.Place(r.planner.Plan(r.Survey()))
	}
}

func TestTwoHostsCannotShareANumber(t *testing.T) {
	b := newBench(t)
	l := b.lead(1, goal("web", 1))
	forgotten := node(7, "eu")
	forgotten.Name = "from-before-the-restore"
	early, _ := b.Join(forgotten)
	b.report(early)

	b.must(b.FromLeader(b.now, l, &api.FromLeader{Term: 1, Directory: []*api.Node{node(7, "eu")}}))
	b.must(b.Admit(node(7, "eu")))
	if b.Admit(forgotten) == nil || b.FromHost(b.now, early, &api.HostToRelay{Report: &api.Report{Number: 9}}) == nil {
		t.Error("a host was heard under another's number")
	}
}

func TestAnAskForAnExtendedPermitOutlivesOthersAndExtendsItsBatch(t *testing.T) {
	b := newBench(t)
	b.RemoveLeader(b.lead(1, goal("web", 1)))
	near, far := b.join(1, "us"), b.join(2, "us")
	extended := func(release string) *api.Activation {
		return &api.Activation{Service: "web", Release: release, Extended: true}
	}
	b.must(b.FromHost(b.now, far, &api.HostToRelay{
		Ask: &api.Ask{Nonce: nonce(1), Activation: extended("new"), StandIn: extended("old")},
	}))
	b.pass(fleet.PermitLife + ExpireEvery)
	b.ask(near, 2, "old")

	var wanted []string
	for _, a := range b.up(b.lead(2)).Asks.Wanted {
		wanted = append(wanted, fmt.Sprint(a.Release, ":", a.Extended))
	}
	b.want("wanted", wanted, []string{"new:true", "old:true"})
}
