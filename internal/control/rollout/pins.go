package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// checkKeptCanariesEvery bounds the work that rollout.canary.keep causes.
const checkKeptCanariesEvery = time.Second

// pins decides when one service's pins open and end. pinwaves.go takes a pin of some hosts through its waves, and judges it.
type pins struct {
	*term
	// watched has an entry for each operator's pin that is not over, by id.
	watched map[string]*watchedPin
	// nextKeptCheck is when to look again whether kept canaries are due.
	nextKeptCheck time.Duration
}

// A watchedPin is what the leader holds in memory for one pin.
type watchedPin struct {
	*term
	pin *api.Pin
	svc *state.Service
	// waves is nil until a pin of some hosts has opened.
	waves   *pinWaves
	waiting wait
	// excusedAt is when this leader first saw the pin, or it last waited for an operator or a bake.
	excusedAt time.Duration
}

// decide returns the commands that are due, of which each concerns another pin. It adds the work that the pins need done.
func (k *pins) decide(svc *state.Service, work *decision) (commands []*api.Command) {
	unused := len(svc.Pins)+len(k.watched)+len(svc.Spec.Policy.GetCanary().GetKeepMs()) == 0
	if unused || svc.Loss != nil {
		return nil
	}
	maps.DeleteFunc(k.watched, func(id string, _ *watchedPin) bool { return svc.Pin(id) == nil || state.PinIsOver(svc.Pin(id)) })
	for _, pin := range svc.CurrentPins() {
		if pin.Kind == api.Pin_KIND_KEPT_CANARIES {
			continue
		}
		if k.watched[pin.Id] == nil {
			k.watched[pin.Id] = &watchedPin{term: k.term, excusedAt: k.now()}
		}
		p := k.watched[pin.Id]
		p.pin, p.svc, p.waiting = pin, svc, wait{}
		if step := p.nextStep(work); step != nil {
			step.Pin = pin.Id
			cmd := stepPin(step)
			cmd.DeferToo = k.service(svc.Name()).replicas.downAmong(svc, step.GetSwitch())
			commands = append(commands, cmd)
		}
	}
	if k.now() >= k.nextKeptCheck {
		if k.state.KeptCanariesAreDue(svc, k.now()) {
			return append(commands, stepPin(&api.PinStep{Step: &api.PinStep_RenewCanaries{RenewCanaries: &api.PinStep_Empty{}}}))
		}
		k.nextKeptCheck = k.now() + checkKeptCanariesEvery
	}
	return commands
}

func stepPin(step *api.PinStep) *api.Command {
	return &api.Command{Kind: &api.Command_StepPin{StepPin: step}}
}

func endPin(cause api.PinEnding_Cause, reason string) *api.PinStep {
	return &api.PinStep{Step: &api.PinStep_End{End: &api.PinEnding{Cause: cause, Reason: reason}}}
}

func closePin() *api.PinStep {
	return &api.PinStep{Step: &api.PinStep_Close{Close: &api.PinStep_Empty{}}}
}

// nextStep returns the pin's next step, or else sets what it is waiting for.
func (p *watchedPin) nextStep(work *decision) *api.PinStep {
	pin, svc := p.pin, p.svc
	switch {
	case pin.Ending != nil && fleet.IsWholePin(pin):
		return p.returnToBranch()
	case pin.Ending != nil:
		return p.letHostsLeave()
	case pin.Order.ForMs != 0 && p.now() >= fleet.Millis(pin.Ordered.FleetMs+pin.Order.ForMs):
		return endPin(api.PinEnding_CAUSE_TIME, fmt.Sprintf("it was for %v", fleet.Millis(pin.Order.ForMs)))
	case svc.ChangeIsLive(pin):
		return endPin(api.PinEnding_CAUSE_MERGED, state.MergedReason(pin))
	case pin.Opened == nil:
		if step := p.open(); step != nil {
			return step
		}
		return p.giveUp(api.PinEnding_CAUSE_NOT_STARTED, fleet.Millis(svc.Spec.Source.GetBuildTimeoutMs()))
	case fleet.IsWholePin(pin) || pin.Kind == api.Pin_KIND_HOLD:
		return nil
	}
	return p.nextWaveStep(work)
}

// giveUp ends a pin that has not moved for as long as a whole rollout may take, and some more time. Otherwise it returns nil.
func (p *watchedPin) giveUp(cause api.PinEnding_Cause, more time.Duration) *api.PinStep {
	patience := fleet.TimeAllowed(p.svc.Spec.Policy) + more
	if p.now() < max(p.excusedAt, fleet.Millis(p.pin.Stepped.GetFleetMs()))+patience {
		return nil
	}
	return endPin(cause, fmt.Sprintf("it waited %v for %s", patience, p.waiting.what))
}

// waitsForThaw reports whether a freeze holds the pin up.
func (p *watchedPin) waitsForThaw() bool {
	if !p.svc.FreezeHolds(p.pin) {
		return false
	}
	p.waiting, p.excusedAt = waitf("an operator to thaw the service (%s)", p.svc.FrozenBecause), p.now()
	return true
}

func (p *watchedPin) open() *api.PinStep {
	pin, svc := p.pin, p.svc
	if pin.Build == "" {
		builder := cmp.Or(p.builds.BuilderOfPin(p.now(), svc, pin), "a builder")
		p.waiting = waitf("%s to build it%s", builder, fleet.Suffix(": ", p.builds.SourceProblem(p.now(), svc)))
		return nil
	}
	switch err := p.state.WhyNotPinnable(svc, pin); {
	case err != nil:
		return endPin(api.PinEnding_CAUSE_NOT_STARTED, err.Error())
	case svc.Build(pin.Build).Ready == nil:
		p.waiting = waitf("its build to be in stores of %d regions", state.ReadyRegions)
	case p.waitsForThaw():
	case fleet.IsWholePin(pin) && svc.Running().GetStageIndex() > 0:
		p.waiting, p.excusedAt = waitf("rollout %s to end", svc.Running().Id), p.now()
	case fleet.IsWholePin(pin):
		return &api.PinStep{Step: &api.PinStep_Open{}}
	case pin.Order.Count > 0 && !p.hadTimeForReports():
		p.waiting = waitf("hosts to report to the new leader")
	default:
		return p.chooseHosts()
	}
	return nil
}

func (p *watchedPin) chooseHosts() *api.PinStep {
	hosts, err := p.state.MayBePinned(p.svc, p.pin)
	if n := int(p.pin.Order.Count); err == nil && n > 0 {
		hosts = p.earlyStagesFirst(hosts, n)
	}
	if err == nil {
		err = p.state.CheckMergeCanShip(p.svc, p.pin, hosts)
	}
	if err != nil {
		return endPin(api.PinEnding_CAUSE_NOT_STARTED, err.Error())
	}
	return &api.PinStep{Step: &api.PinStep_Open{Open: fleet.EncodeHosts(hosts)}}
}

// earlyStagesFirst picks n of some hosts. It leaves each stage half of its hosts for rollouts if it can, or else one.
func (p *watchedPin) earlyStagesFirst(allowed *roaring.Bitmap, n int) *roaring.Bitmap {
	chosen := roaring.New()
	takeAllBut := func(keep func(size int) int) {
		for stage := range p.svc.Stages {
			hosts, left := p.state.HostsIn(p.svc, stage), roaring.AndNot(p.state.CountedIn(p.svc, stage), chosen)
			size := count(roaring.AndNot(hosts, p.state.Canaries(p.svc)))
			chosen.Or(p.healthyFirst(roaring.And(allowed, left), min(n-count(chosen), count(left)-keep(size))))
		}
	}
	takeAllBut(func(size int) int { return max(1, (size+1)/2) })
	takeAllBut(func(int) int { return 1 })
	return roaring.Or(chosen, p.healthyFirst(roaring.AndNot(allowed, chosen), n-count(chosen)))
}

// healthyFirst picks up to n of some hosts, spread over regions and racks.
func (p *watchedPin) healthyFirst(hosts *roaring.Bitmap, n int) *roaring.Bitmap {
	chosen := roaring.New()
	for _, eligible := range []*roaring.Bitmap{p.reports.hostsWithAny(p.svc.Name(), api.Fact_KIND_HEALTHY), p.reports.Present(), hosts} {
		chosen.AddMany(p.dealFromRacks(roaring.AndNot(roaring.And(hosts, eligible), chosen), n-count(chosen), int(p.pin.Ordered.FleetMs)))
	}
	return chosen
}

// returnToBranch brings back the build that a pin of the whole service replaced, unless a commit is about to.
func (p *watchedPin) returnToBranch() *api.PinStep {
	svc := p.svc
	switch held := cmp.Or(p.service(svc.Name()).train.cannotStart(svc, 0), unreadBranch(svc), pinnedWhole(svc)); {
	case svc.Running() != nil:
		p.waiting = waitf("rollout %s to end", svc.Running().Id)
	case held.what != "":
		p.waiting = held
	case state.TakingTurnsBack(svc.Turns):
		p.waiting = waitf("hosts to come back from a rollback")
	case slices.ContainsFunc(svc.Line(), func(e *judge.Entry) bool { return e.Waits && !e.Out }):
		p.waiting = waitf("a commit to replace its build")
	default:
		return closePin()
	}
	return nil
}

// letHostsLeave gives the hosts of a pin that has ended their turns, under max_unavailable.
func (p *watchedPin) letHostsLeave() *api.PinStep {
	pin, svc := p.pin, p.svc
	staying := roaring.And(state.HostsOnPin(pin), p.state.Members(svc))
	returning := roaring.FastAnd(roaring.AndNot(state.Hosts(pin.Hosts), staying), p.hostsOffGoal(svc), p.reports.Present())
	lastCall := fleet.Millis(pin.Ending.LastCallFleetMs)
	hadTimeToReturn := p.now() > fleet.Millis(max(pin.Stepped.FleetMs, pin.Ending.At.FleetMs)+svc.Spec.Policy.RollbackDeadlineMs)
	p.waiting = waitf("hosts to take their turns under rollout.max_unavailable: %d switching, %d waiting", count(returning), count(staying)).until(lastCall)
	switch {
	case lastCall != 0 && p.now() >= lastCall:
		return closePin()
	case !p.hadTimeForReports():
	case staying.IsEmpty() && (returning.IsEmpty() || hadTimeToReturn):
		return closePin()
	default:
		if chosen := p.nextToLeave(staying); !chosen.IsEmpty() {
			return &api.PinStep{Step: &api.PinStep_LetLeave{LetLeave: fleet.EncodeHosts(chosen)}}
		}
	}
	return nil
}

// nextToLeave keeps a rollback's pace if the pin has a last call, at which all the hosts that are left stop together.
func (p *watchedPin) nextToLeave(staying *roaring.Bitmap) *roaring.Bitmap {
	chosen, replicas, ending := p.chooseStops(p.svc, staying), p.service(p.svc.Name()).replicas, p.pin.Ending
	if ending.LastCallFleetMs == 0 || chosen.Equals(staying) || replicas.tooSoon(p.svc) {
		return chosen
	}
	lastCall := fleet.Millis(ending.LastCallFleetMs)
	began := max(fleet.Millis(ending.At.FleetMs), lastCall-fleet.Millis(p.svc.Spec.Policy.RollbackDeadlineMs)) // An order may have ended it earlier.
	lingering := roaring.And(staying, replicas.healthy)
	return roaring.Or(chosen, replicas.hurry(p.svc, lingering, roaring.And(chosen, lingering), count(state.Hosts(p.pin.Hosts)), began, lastCall))
}

// pinnedWhole holds every commit back while it would replace the build of a pin of the whole service.
func pinnedWhole(svc *state.Service) wait {
	switch pin := svc.PinHoldingTrain(); {
	case pin == nil:
		return wait{}
	case pin.Kind == api.Pin_KIND_SHIPPED:
		return waitf("`fleetwave thaw %s --replace-hotfix`, since build %s was shipped by hand", svc.Name(), fleet.Short(pin.Build))
	case pin.Order.UntilMerged:
		return waitf("a commit that has the change of %s, to which %s has pinned it, or for `fleetwave unpin %s %s`", pin.Order.Ref, pin.By, svc.Name(), pin.Id)
	default:
		return waitf("`fleetwave unpin %s %s`, since %s has pinned it to %s", svc.Name(), pin.Id, pin.By, fleet.DescribePinned(pin))
	}
}

// noteHostsOffGoal adds to a hold what only the reports show: the hosts for which the release that it would pin is not the one that they run.
func (t *term) noteHostsOffGoal(svc *state.Service, cmd *api.Command) {
	if order := cmd.GetPin(); order == nil || order.Ref+order.Release != "" {
		return
	}
	hosts := roaring.Or(t.reports.hostsWithAny(svc.Name(), api.Fact_KIND_SERVES), svc.Deferred())
	for _, share := range fleet.Partition(svc.Goal) {
		hosts.AndNot(share.Followers(t.reports.hosts(svc.Name(), api.Fact_KIND_SERVES, share.Release.GetId())))
	}
	cmd.HostsOffGoal = fleet.EncodeHosts(hosts)
}
