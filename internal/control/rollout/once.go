package rollout

import (
	"maps"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file takes a rollout with run.once through its life: the hosts get ready, one is permitted to run the program, and it proves
// how that ended. See fleet/once.go.

// runProofs are a host's proofs that the program has exited with 0, and that it has failed. Either is nil until it is asked for.
type runProofs struct{ done, failed *proofs }

// decideOnce is decide for such a rollout.
func (p *progress) decideOnce(waitingFor string) (d decision) {
	if run := p.svc.PermittedRun(); run != nil {
		p.checkDeadline(waitingFor)
		d = p.followRun(run)
	} else {
		p.checkForFailure(waitingFor)
		d = p.prepareRun()
	}
	if p.failure != nil {
		return decision{command: p.failure}
	}
	if d.command != nil && p.PausedBy != "" {
		d = decision{wait: waitf("an operator to resume it (paused by %s)", p.PausedBy)}
	}
	if d.wait.what != "" {
		d.wait.ends = state.GiveUpAt(p.Rollout)
	}
	return d
}

func (p *progress) prepareRun() decision {
	switch {
	case p.svc.HasRun(p.Release):
		return decision{command: p.succeedCommand(roaring.New())}
	case len(p.Waves) == 0:
		return p.nextWaveStep()
	}
	offers := p.reports.subjectsAmong(func(string) *roaring.Bitmap { return p.counted }, p.Service, api.Fact_KIND_OFFERS_RUN)
	for _, offer := range slices.Sorted(maps.Keys(offers)) {
		hosts := roaring.And(p.counted, p.reported(api.Fact_KIND_OFFERS_RUN, offer))
		hosts.AndNot(p.state.ToDrain(p.svc)) // They count until their turns, which would cut the run short.
		if ticket, isForThis := strings.CutPrefix(offer, fleet.OfferOf(p.Id, "")); isForThis && !hosts.IsEmpty() {
			permit := &api.SingleRun{Rollout: p.Id, HostNumber: hosts.Minimum(), Ticket: ticket}
			return decision{command: &api.Command{Kind: &api.Command_PermitRun{PermitRun: permit}}}
		}
	}
	return decision{wait: waitf("a host to be ready to run it once, which takes the build, its secrets and an agent newer than 0.1.1%s", p.describeUnhealthy())}
}

// followRun waits for the outcome. A host that is silent may still be running the program, and is waited for until the deadline.
func (p *progress) followRun(run *api.SingleRun) decision {
	host := roaring.BitmapOf(run.HostNumber)
	says := func(kind api.Fact_Kind) bool { return p.reports.hosts(p.Service, kind, p.Id).Contains(run.HostNumber) }
	// A relay could make up either report, and a person might then skip or repeat a run on its word.
	proves := func(asked **proofs, challenge *api.Challenge) (decision, bool) {
		if *asked == nil {
			*asked = p.newProofs(challenge)
			(*asked).want(host)
		}
		return decision{challenges: (*asked).due(p.now()), wait: waitf("%s to prove how the run has ended", run.Host)}, (*asked).proven.Contains(run.HostNumber)
	}
	switch trouble := p.reports.hostError(p.Service, run.HostNumber); {
	case p.failure != nil:
	case says(api.Fact_KIND_RUN_DONE):
		d, proven := proves(&p.runProofs.done, &api.Challenge{Service: p.Service, Release: p.Release.Id, NoFailureIn: p.Id})
		if proven {
			return decision{command: p.succeedCommand(host)}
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
	case !p.state.Members(p.svc).Contains(run.HostNumber):
		p.fail(api.Cause_CAUSE_RUN_UNKNOWN, "that host has left the service")
	case !p.reports.Present().Contains(run.HostNumber):
		return decision{wait: waitf("%s, which is silent, to say how the run has ended, or for `fleetwave abort %s`", run.Host, p.Service)}
	}
	p.excusedAt = p.now()
	return decision{wait: waitf("the program to exit on %s", run.Host)}
}
