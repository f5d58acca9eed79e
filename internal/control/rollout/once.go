package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file takes a rollout with run.once through its life: the hosts get ready, one is permitted to run the program, and it proves
// how that ended. See fleet/once.go.

// runProofs are a host's proofs that the program has exited with 0, and that it has failed. Either is nil until it is asked for.
type runProofs struct{ done, failed *proofs }

// decideOnce is decide for such a rollout.
func (p *progress) decideOnce(waitingFor string) (d Decision) {
	run := p.svc.PermittedRun()
	switch {
	case p.Now() >= track.GiveUpAt(p.Rollout) && (p.failure == nil || p.failure == p.refused || !p.leader.MayDecide()):
		p.fail(api.Cause_CAUSE_DEADLINE, fmt.Sprintf("out of time after %v, while waiting for %s",
			fleet.TimeAllowed(p.Policy), cmp.Or(waitingFor, "a majority of controllers")))
		p.failure.GetFail().Repeatable = !p.leader.MayDecide()
	case p.failure != nil:
	case run != nil:
		d = p.followRun(run)
	default:
		d = p.prepareRun()
	}
	if p.failure != nil {
		return Decision{Command: p.failure}
	}
	if d.Command != nil && p.PausedBy != "" {
		d = Decision{Wait: Waitf("an operator to resume it (paused by %s)", p.PausedBy)}
	}
	if d.Wait.What != "" {
		d.Wait.Ends = track.GiveUpAt(p.Rollout)
	}
	return d
}

func (p *progress) succeedOnce(proven *roaring.Bitmap) Decision {
	success := &api.Succeed{Rollout: p.Id, ProvenHosts: fleet.EncodeHosts(proven)}
	return Decision{Command: &api.Command{Decided: p.Stamp, Kind: &api.Command_Succeed{Succeed: success}}}
}

func (p *progress) prepareRun() Decision {
	earlier := p.WaitForEarlierRun(p.svc)
	switch {
	case earlier.What == "" && p.svc.HasRun(p.Release):
		return p.succeedOnce(roaring.New())
	case earlier.What == "" && p.svc.MustAskToRepeat(p.Release):
		p.fail(api.Cause_CAUSE_RUN_UNKNOWN, "it was not started")
		return Decision{}
	case len(p.Waves) == 0 && p.svc.Build(p.Release.Build).GetReady() == nil:
		return Decision{Wait: Waitf("its build to be in stores of two regions")}
	case len(p.Waves) == 0:
		return Decision{Command: &api.Command{Kind: &api.Command_OpenWave{OpenWave: &api.OpenWave{Rollout: p.Id}}}}
	case earlier.What != "":
		return Decision{Wait: earlier}
	}
	candidates := roaring.AndNot(p.present, p.svc.ToDrain()) // Those count until their turns.
	offers := p.Reports.SubjectsAmong(func(string) *roaring.Bitmap { return candidates }, p.Service, api.Fact_KIND_OFFERS_RUN)
	for _, offer := range slices.Sorted(maps.Keys(offers)) {
		hosts := roaring.And(candidates, p.reported(api.Fact_KIND_OFFERS_RUN, offer))
		if ticket, isForThis := strings.CutPrefix(offer, fleet.OfferOf(p.Id, "")); isForThis && !hosts.IsEmpty() {
			permit := &api.SingleRun{Id: p.Id, HostNumber: hosts.Minimum(), Ticket: ticket}
			return Decision{Command: &api.Command{Kind: &api.Command_PermitRun{PermitRun: permit}}}
		}
	}
	wait := Waitf("a host to be ready to run it once, which takes the build, its secrets and an agent newer than 0.4.0")
	if !p.counted.IsEmpty() {
		wait.What += fmt.Sprintf(" (%s: %s)", p.State.Host(p.counted.Minimum()).Name, p.whyNotHealthy(p.counted.Minimum()))
	}
	return Decision{Wait: wait}
}

// WaitForEarlierRun says why the program of a run that has ended may still be at work, or is the zero Wait. Meanwhile no other run starts,
// and no commit becomes live.
func (t *Term) WaitForEarlierRun(svc *state.Service) Wait {
	run := svc.SingleRun
	overBy := fleet.Millis(run.GetOverByFleetMs())
	if t.Now() >= overBy || t.Reports.Hosts(svc.Name(), api.Fact_KIND_RUN_LOST, run.Id).Contains(run.HostNumber) {
		return Wait{}
	}
	host := roaring.BitmapOf(run.HostNumber)
	for offer := range t.Reports.SubjectsAmong(func(string) *roaring.Bitmap { return host }, svc.Name(), api.Fact_KIND_OFFERS_RUN) {
		isForNext := svc.Running() != nil && strings.HasPrefix(offer, fleet.OfferOf(svc.Running().Id, ""))
		if isForNext && t.Reports.Hosts(svc.Name(), api.Fact_KIND_OFFERS_RUN, offer).Contains(run.HostNumber) {
			return Wait{} // Only a host without a program makes an offer.
		}
	}
	wait := Waitf("the last run's program, which may still be at work on %s, to exit", run.Host)
	if n := t.State.Host(run.HostNumber); !t.Reports.Present().Contains(run.HostNumber) {
		if n.GetExcludedBecause() != "" || n.GetRetired() {
			return Wait{}
		}
		wait.What += fmt.Sprintf(" or, if you know that this silent host is off, for `fleetwave hosts exclude %s`", run.Host)
	}
	wait.Ends = overBy
	return wait
}

// followRun waits for the outcome. A host that is silent may still be running the program, and is waited for until the deadline.
func (p *progress) followRun(run *api.SingleRun) Decision {
	host := roaring.BitmapOf(run.HostNumber)
	says := func(kind api.Fact_Kind) bool { return p.Reports.Hosts(p.Service, kind, p.Id).Contains(run.HostNumber) }
	// A relay could make up either report, and a person might then skip or repeat a run on its word.
	proves := func(asked **proofs, challenge *api.Challenge) (Decision, bool) {
		if *asked == nil {
			*asked = p.newProofs(challenge)
			(*asked).want(host)
		}
		d := Decision{Challenges: (*asked).due(p.Now()), Wait: Waitf("%s to prove how the run has ended", run.Host)}
		return d, (*asked).proven.Contains(run.HostNumber)
	}
	switch trouble := p.Reports.HostError(p.Service, run.HostNumber); {
	case says(api.Fact_KIND_RUN_DONE):
		d, proven := proves(&p.runProofs.done, &api.Challenge{Service: p.Service, Release: p.Release.Id, NoFailureIn: p.Id})
		if proven {
			return p.succeedOnce(host)
		}
		return d
	case says(api.Fact_KIND_FAILED):
		d, proven := proves(&p.runProofs.failed, &api.Challenge{Service: p.Service, Release: p.Release.Id, FailedIn: p.Id})
		if proven {
			p.fail(api.Cause_CAUSE_RUN_FAILED, trouble)
		}
		return d
	case says(api.Fact_KIND_RUN_LOST):
		p.fail(api.Cause_CAUSE_RUN_UNKNOWN, trouble)
	case !p.svc.Members().Contains(run.HostNumber):
		p.fail(api.Cause_CAUSE_RUN_UNKNOWN, "that host has left the service")
	case !p.Reports.Present().Contains(run.HostNumber):
		return Decision{Wait: Waitf("%s, which is silent, to say how the run has ended, or for `fleetwave abort %s`", run.Host, p.Service)}
	}
	p.excusedAt = p.Now()
	return Decision{Wait: Waitf("the program to exit on %s", run.Host)}
}
