package breakin

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/agent"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// The thief has a relay and a host, and every real host is down.
func TestAStolenRelayAndHostForgeNoSuccess(t *testing.T) {
	f := newTarget(t)
	f.haltAll(host)
	f.haltAll(relay)
	thief, accomplice := f.steal(relay), f.steal(host)
	conn, _ := f.linkToLeader(thief)
	f.apply(15 * time.Second)
	f.ship("v1", "--detach")

	everybody, challenged := fleet.EncodeHosts(roaring.BitmapOf(1, 2, 3, 4, 1000)), false
	var ending *api.Ending
	for ending == nil {
		m, lie := new(api.FromLeader), new(api.ToLeader)
		must(0, conn.Receive(m, fleet.MaxLeaderLinkBytes))(t)
		for _, signed := range m.Goals {
			goal := new(api.Goal)
			must(0, thief.Open(signed, goal))(t)
			var candidate string
			for _, a := range goal.Assignments {
				candidate = a.Release.Id
			}
			lie.Summary = &api.Summary{PresentHosts: everybody, Aggregates: []*api.Aggregate{{
				Service: service, Troubles: map[uint32]string{1: "x" + strings.Repeat("€", 200)},
				Facts: []*api.FactSet{
					{Fact: &api.Fact{Kind: api.Fact_KIND_HEALTHY, Subject: candidate}, Hosts: everybody},
				},
			}}}
		}
		for _, c := range m.Challenges {
			proofs := slices.Repeat([][]byte{fleet.Prove(accomplice.ProofKey(), c)}, 6)
			mine := accomplice.Node().Number
			lie.Proofs = append(lie.Proofs,
				&api.ProofBatch{Nonce: c.Nonce, Hosts: []uint32{1, 2, 3, 1000, mine, mine}, Macs: proofs})
			challenged = true
		}
		conn.Send(lie)
		for _, status := range m.Statuses {
			ending = status.Rollout.GetEnding()
		}
	}
	if !challenged || ending.Cause != api.Cause_CAUSE_DEADLINE {
		t.Errorf("the ending is %v; the lie got as far as a challenge: %v", ending, challenged)
	}
}

// The thief keeps a goal and a grant for a build that is later withdrawn. Then a host comes back with an empty disk.
func TestAStolenRelayReplaysThePastToANewHostInVain(t *testing.T) {
	f := newTarget(t)
	f.ship("good")
	f.ship("bad")
	thief, victim := f.steal(relay), f.Of(host)[0]
	f.Halt(f.Of(relay)[0])
	conn, past := f.linkToLeader(thief)
	goal, oldNonce := new(api.Goal), make([]byte, fleet.NonceBytes)
	must(0, thief.Open(past.Goals[0], goal))(t)
	conn.Send(&api.ToLeader{Asks: &api.AskBatch{
		Root:   fleet.NewNonceTree([][]byte{oldNonce}).Root(),
		Wanted: []*api.Activation{{Service: service, Release: goal.Stable.Id}},
	}})
	answer := new(api.FromLeader)
	for len(answer.Grants) == 0 {
		must(0, conn.Receive(answer, fleet.MaxLeaderLinkBytes))(t)
	}
	conn.Close()

	f.Do(t, "rollback", service)
	f.haltAll(relay)
	f.Halt(victim)
	data := filepath.Join(f.Dir, "data", victim.Name)
	must(0, agent.StopPrograms(data))(t)
	must(0, os.RemoveAll(data))(t)
	server := must(wire.Listen(thief.Node().Address, thief))(t)
	defer server.Close()
	hosts := server.Stream(wire.HostLink, host)
	must(0, f.Restart(victim))(t)
	for conn = must(hosts.AcceptConn())(t); conn.Peer().Name != victim.Name; conn = must(hosts.AcceptConn())(t) {
		conn.Close()
	}

	place := &api.Neighbourhood{Service: service, Neighbours: f.Of(store), RackGateways: slices.Repeat([]string{victim.Name}, 8)}
	conn.Send(&api.RelayToHost{MemberList: past.MemberList, Goals: past.Goals, Neighbourhoods: []*api.Neighbourhood{place}})
	conn.SetDeadline(time.Now().Add(patience))
	// A host requests a permit twice a second, and only once it holds the build.
	for asks := 0; asks < 2*int(fleet.CutOffAfter.Seconds())+6 && f.timesStarted(victim.Name, "bad") == 1; {
		m, reply := new(api.HostToRelay), new(api.RelayToHost)
		must(0, conn.Receive(m, fleet.MaxHostToRelayBytes))(t)
		if m.Ask != nil {
			reply.Permit = &api.Permit{Grant: answer.Grants[0].Grant, Nonce: [][]byte{oldNonce, m.Ask.Nonce}[asks%2]}
			asks++
		}
		conn.Send(reply)
	}
	if n := f.timesStarted(victim.Name, "bad"); n != 1 {
		t.Errorf("the withdrawn build has been started %d times, and only the first was before the rollback", n)
	}
}

func TestOneStolenStoreMakesNothingReady(t *testing.T) {
	f := newTarget(t)
	f.Halt(f.Of(store)[0])
	thief, build := f.steal(store), strings.Repeat("ab", 32)
	must(f.admin.RegisterBuild(t.Context(), &api.RegisterBuildRequest{Service: service, Build: build}))(t)
	asRelay, _ := f.linkToLeader(f.steal(relay))
	asStore, told := f.linkToLeader(thief)
	for _, conn := range []*wire.Conn{asRelay, asStore} {
		conn.Send(&api.ToLeader{Inventory: &api.Inventory{Builds: []string{build, build}}})
	}
	var b *api.Build
	f.eventually("the lie to be on record", func() bool {
		b = must(f.admin.GetBuild(t.Context(), &api.GetBuildRequest{Build: build}))(t)
		return slices.Contains(b.Stores, thief.Node().Name)
	})
	if b.Ready != nil || len(b.Stores) != 1 || told.Goals != nil || told.Directory != nil {
		t.Errorf("the build is %v, and the store was told %v", b, told)
	}
}

// The thief has the key of one relay, to which no host is connected. Every host is healthy, and says so through an honest relay.
func TestAStolenRelayAloneCannotGetASoundBuildBarred(t *testing.T) {
	f := newTarget(t)
	f.ship("v1")
	must(f.admin.ApplyService(t.Context(), &api.ApplyServiceRequest{Service: &api.Service{
		Name: service, Run: &api.Run{Command: []string{"./run"}, User: devtest.Me(t)}, Policy: &api.Policy{WavesPercent: []float64{100}, BakeMs: 8000, DeadlineMs: 40_000},
	}}))(t)
	f.Halt(f.Of(relay)[0])
	conn, _ := f.linkToLeader(f.steal(relay))
	thief := f.steal(relay)
	go func() {
		everybody := fleet.EncodeHosts(roaring.BitmapOf(1, 2, 3))
		for m := new(api.FromLeader); conn.Receive(m, fleet.MaxLeaderLinkBytes) == nil; {
			for _, signed := range m.Goals {
				goal := new(api.Goal)
				thief.Open(signed, goal)
				lie := &api.Aggregate{Service: service, Troubles: map[uint32]string{1: "made up", 2: "made up", 3: "made up"}}
				for _, a := range goal.Assignments {
					if !fleet.HasCandidate(goal, a) {
						continue
					}
					for _, kind := range []api.Fact_Kind{api.Fact_KIND_STARTED, api.Fact_KIND_FAILED, api.Fact_KIND_GAVE_UP, api.Fact_KIND_FALLBACK_STARTS} {
						lie.Facts = append(lie.Facts, &api.FactSet{Fact: &api.Fact{Kind: kind, Subject: a.Release.Rollout}, Hosts: everybody})
					}
				}
				if len(lie.Facts) > 0 {
					conn.Send(&api.ToLeader{Summary: &api.Summary{PresentHosts: everybody, Aggregates: []*api.Aggregate{lie}}})
				}
			}
		}
	}()

	build := t.TempDir()
	must(0, os.WriteFile(filepath.Join(build, "run"), []byte("#!/bin/sh\n# the security fix\nexec sleep 600\n"), 0o755))(t)
	output, _ := f.Command("ship", build, "--service", service).CombinedOutput() // A stolen relay may hold it up.
	if barred := must(f.admin.GetService(t.Context(), &api.GetServiceRequest{Service: service}))(t).Barred; len(barred) > 0 {
		t.Errorf("a build that failed nowhere is barred:\n%s", output)
	}
}
