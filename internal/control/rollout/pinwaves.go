package rollout

import (
	"cmp"
	"fmt"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// pinWaves is the bake of a pin's release on the hosts that have switched to it. The waves are the service's, as shares of the pin's
// hosts. A further wave rests on the hosts' own proofs. A verdict only ends the pin, and bars nothing, so it needs none.
type pinWaves struct {
	*bake
	// health has the proofs of the open wave, which reached switched hosts. Its bake began at reachedAt, unless that is zero.
	health    *proofs
	switched  int
	reachedAt time.Duration
	// verdict stays once it is set, while the permits run out.
	verdict string
}

func (p *watchedPin) nextWaveStep(work *decision) *api.PinStep {
	pin, svc := p.pin, p.svc
	if p.waves == nil || p.waves.release.Id != pin.Release.Id {
		p.waves = &pinWaves{bake: newBake(p.term, svc.Name(), pin.Release, svc.Spec.Policy)}
	}
	w, switched := p.waves, state.Hosts(pin.SwitchedHosts)
	w.watch(roaring.AndNot(roaring.And(switched, p.state.Members(svc)), p.state.Drained(svc)))
	if w.switched != count(switched) || !w.isEnough(w.healthy) {
		w.switched, w.reachedAt, w.health = count(switched), 0, nil
	}
	if w.isEnough(w.healthy) {
		w.reachedAt = cmp.Or(w.reachedAt, p.now())
		began := max(w.reachedAt, p.now()-fleet.TimeAllowed(w.policy)) // A pin can last for months, which is no window for a query.
		work.analyses = append(work.analyses, w.dueAnalyses(0, began, w.bakeEnds(), func() Cohort { return w.cohortOfOthers(svc) })...)
	}
	if w.verdict = cmp.Or(w.verdict, w.whyBad(pin), whyCanariesObject(svc, pin)); w.verdict != "" {
		return endPin(api.PinEnding_CAUSE_FAILED, w.verdict)
	}

	switch {
	case pin.Settled != nil && p.state.LacksSettings(svc, pin):
		return &api.PinStep{Step: &api.PinStep_TakeSettings{TakeSettings: &api.PinStep_Empty{}}}
	case pin.Settled != nil:
		return nil
	}
	step := p.fillWave()
	if step == nil && p.waiting.what == "" {
		step = p.finishWave(work)
	}
	return cmp.Or(step, p.giveUp(api.PinEnding_CAUSE_FAILED, 0))
}

// whyBad returns the reason for a verdict, or is empty. Once an older release has passed its waves, only failures end its pin: it may
// be there because the stable one has a fault that no comparison shows.
func (w *pinWaves) whyBad(pin *api.Pin) string {
	failing := roaring.Or(w.reported(api.Fact_KIND_GAVE_UP, w.release.Rollout), w.reported(api.Fact_KIND_KEEPS_FAILING, w.release.Rollout))
	failing.And(w.assigned)
	mayBeThatHost := pin.Settled != nil && count(failing) < min(2, count(w.assigned))
	switch {
	case w.tooMany(failing) && !mayBeThatHost:
		return fmt.Sprintf("the build keeps failing on %d of the %d hosts told to run it (%s)", count(failing), count(w.assigned), w.exampleHost(failing))
	case pin.Settled == nil || pin.Kind == api.Pin_KIND_REF:
		return w.worseThanControl()
	}
	return ""
}

// whyCanariesObject is whyBad for a ref whose build the branch has too. One failure stops its waves, and a second ends a pin that is in force.
func whyCanariesObject(svc *state.Service, pin *api.Pin) string {
	if pin.Kind != api.Pin_KIND_REF {
		return ""
	}
	inFirstWaves := pin.Settled == nil && pin.Former == nil
	if failures := svc.CanaryFailures(pin); failures > 1 || (failures == 1 && inFirstWaves) {
		return "the same build has failed on the canaries"
	}
	return ""
}

// isEnough reports whether a wave can do without its other hosts. One that is silent and has not been seen to start the build says nothing.
func (w *pinWaves) isEnough(hosts *roaring.Bitmap) bool {
	expected := roaring.And(w.assigned, roaring.Or(w.reports.Present(), w.started))
	return !hosts.IsEmpty() && !w.tooMany(roaring.AndNot(expected, hosts))
}

// hasNobody reports whether all the switched hosts were lost before they could start the build.
func (w *pinWaves) hasNobody() bool {
	return w.hadTimeForReports() && w.started.IsEmpty() && !w.assigned.Intersects(w.reports.Present())
}

func (w *pinWaves) bakeEnds() time.Duration { return w.reachedAt + fleet.Millis(w.policy.BakeMs) }

// fillWave switches the hosts that the open wave, or else the next, still lacks.
func (p *watchedPin) fillWave() *api.PinStep {
	pin, rest := p.pin, p.state.YetToSwitch(p.svc, p.pin)
	asRollout := &api.Rollout{Policy: p.waves.policy, HostCount: uint32(p.waves.switched + count(rest))}
	size := 0
	for wave := 0; size <= int(pin.BakedCount) && wave < len(asRollout.Policy.WavesPercent); wave++ {
		size = state.WaveSize(asRollout, wave)
	}
	lacking := size - p.waves.switched
	if lacking <= 0 && rest.Intersects(p.reports.Present()) && p.waves.hasNobody() {
		lacking = 1
	}
	if lacking <= 0 || p.waitsForThaw() {
		return nil
	}
	if chosen := p.healthyFirst(p.chooseStops(p.svc, rest), lacking); !chosen.IsEmpty() {
		return &api.PinStep{Step: &api.PinStep_Switch{Switch: fleet.EncodeHosts(chosen)}}
	}
	p.waiting = waitf("%s to get a turn under rollout.max_unavailable", p.listHosts(rest))
	return nil
}

// finishWave ends the open wave, once its hosts have had their whole bake and every signal has had its say.
func (p *watchedPin) finishWave(work *decision) *api.PinStep {
	w := p.waves
	if w.reachedAt == 0 {
		p.waiting = waitf("its hosts to be healthy (%s)", w.exampleHost(roaring.AndNot(w.assigned, w.healthy)))
		return nil
	}
	trafficDue, undecided := w.traffic.waits(w.term, w.bakeEnds(), w.policy)
	switch comparison := w.pendingComparison(w.bakeEnds(), (*api.Comparison).GetPassIfMissing); {
	case p.now() < w.bakeEnds() || !p.hadTimeForReports():
		p.waiting, p.excusedAt = waitf("the end of a bake on %d of its hosts", w.switched).until(w.bakeEnds()), p.now()
		return nil
	case undecided:
		p.waiting = waitf("a verdict on its traffic").until(trafficDue)
		return nil
	case comparison != "":
		p.waiting = waitf("the comparison %s", comparison)
		return nil
	}
	if w.health == nil {
		w.health = w.newProofs(&api.Challenge{Service: w.service, Release: w.release.Id, HealthyForMs: w.policy.BakeMs})
	}
	if w.isEnough(roaring.And(w.health.proven, w.healthy)) {
		return &api.PinStep{Step: &api.PinStep_Baked{Baked: &api.PinStep_Empty{}}}
	}
	w.health.want(w.healthy)
	work.challenges = append(work.challenges, w.health.due(p.now())...)
	p.waiting = waitf("its hosts to prove their health")
	return nil
}
