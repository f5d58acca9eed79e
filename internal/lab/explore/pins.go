package explore

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// This file is the feature Pins: refs beside the branch, the orders that pin them, and the checks that pins keep the promises.

// A ref is one change on top of a commit of the branch.
type ref struct {
	name  string
	base  *commit
	build *build
	// pickedAs are the commits that have brought its change to the branch.
	pickedAs []*commit
	// released means that something other than a merge may have ended a pin of its build.
	released bool
}

func (s *source) refWhere(match func(*ref) bool) *ref {
	if i := slices.IndexFunc(s.refs, match); i >= 0 {
		return s.refs[i]
	}
	return nil
}

func (s *source) refNamed(name string) *ref {
	return s.refWhere(func(r *ref) bool { return r.name == name })
}

func (w *run) preparePins(size *fleetSize) {
	if canary := w.spec.Policy.Canary; canary != nil && w.chance(0.7) {
		canary.KeepMs, canary.KeepHosts = []int64{10_000, 40_000}, 1
		size.canaries += 2
	}
	w.every(time.Second, w.reportMerges)
}

// pin gives any kind of order.
func (p *people) pin() {
	svc, order := p.service(), &api.PinRequest{Reason: "a whim", DespiteFreeze: p.chance(0.7)}
	switch roll := p.Random.IntN(3); roll {
	case 0:
		order.Count = uint32(1 + p.Random.IntN(4))
	case 1:
		order.Hosts, _ = fleet.ParseSelector(pick(p.run, []string{pick(p.run, p.hosts).Name, "region=" + pick(p.run, p.hosts).Region}))
	}
	switch earlier := svc.EarlierReleases(); {
	case order.Hosts != nil && p.chance(0.4):
	case len(earlier) > 0 && p.chance(0.3):
		release := pick(p.run, earlier)
		order.Release = release.Rollout
		p.release(release.Build)
	case p.source.head != nil:
		order.Ref, order.UntilMerged = p.pushRef().name, p.chance(0.7)
	}
	if p.chance(0.4) {
		order.ForMs = p.between(5*time.Second, time.Minute).Milliseconds()
	}
	if r := p.source.refNamed(order.Ref); r != nil {
		r.released = order.ForMs != 0
	}
	p.note("an operator pins {%v}", fmt.Sprint(fleet.DescribeSelector(order.Hosts), order.Count, " ", order.Ref, order.Release, " ", order.ForMs))
	p.order(&api.Command{Kind: &api.Command_Pin{Pin: order}})
}

func (p *people) pushRef() *ref {
	r := &ref{name: fmt.Sprint("ref-", len(p.source.refs)+1), base: p.source.head}
	if live := p.source.commits[p.service().Stable().GetCommit()]; live != nil && p.chance(0.7) {
		r.base = live
	}
	change := &commit{id: r.name, number: math.MaxInt32, fixes: r.base.build.unfixed}
	if p.chance(0.25) {
		change.defect = pick(p.run, []*defect{p.drawDefect(), p.drawDefect(), {kind: scenario.BuildFails}})
	}
	r.build = p.source.buildWith(append(slices.Clip(r.base.build.changes), change))
	p.source.refs = append(p.source.refs, r)
	return r
}

func (p *people) release(build string) {
	if r := p.source.refWhere(func(r *ref) bool { return r.build.id == build }); r != nil {
		r.released = true
	}
}

func (p *people) unpinOne() {
	if pins := p.service().CurrentPins(); len(pins) > 0 {
		p.unpin(pick(p.run, pins))
	}
}

func (p *people) unpin(pin *api.Pin) {
	if r := p.source.refNamed(pin.Order.Ref); r != nil {
		r.released = true
	}
	p.release(pin.Build)
	p.order(&api.Command{Kind: &api.Command_Unpin{Unpin: &api.UnpinRequest{Pin: pin.Id}}})
}

func (p *people) unpinAll() {
	for _, pin := range p.service().CurrentPins() {
		if p.has[Pins] && pin.Ending == nil && pin.Kind != api.Pin_KIND_KEPT_CANARIES {
			p.unpin(pin)
		}
	}
}

// pickRef brings the change of a pinned ref to the branch.
func (p *people) pickRef() {
	for _, pin := range p.service().CurrentPins() {
		if r := p.source.refNamed(pin.Order.Ref); r != nil && pin.MergedAs == "" {
			c := &commit{fixes: p.source.tree().unfixed}
			r.pickedAs = append(r.pickedAs, c)
			p.push("the author of "+r.name, c)
			return
		}
	}
}

// reportMerges does what builders do for the pins that last until they are merged.
func (w *run) reportMerges() {
	if len(w.Log.Truth.Services()) == 0 {
		return
	}
	svc, merged := w.service(), map[string]string{}
	for _, pin := range svc.UnmergedPins() {
		for _, c := range w.source.refNamed(pin.RefCommit).pickedAs {
			if known := svc.CommitByID(c.id); !known.GetDropped() && known.GetSeq() > svc.CommitByID(pin.MergedAfter).GetSeq() {
				merged[pin.Id] = c.id
			}
		}
	}
	if len(merged) > 0 {
		w.people.send(&api.Command{Kind: &api.Command_ObserveCommits{ObserveCommits: &api.ObserveCommitsRequest{After: svc.Head, MergedPins: merged}}})
	}
}

func (r repository) buildRef(job *world.Job) {
	built := r.source.refNamed(job.Ref)
	done := &api.FinishCommitRequest{RefCommit: built.name}
	job.Base = built.base.id
	r.compile(job, built.build, func(failure string) {
		if done.Failure = failure; failure == "" {
			_, processor := fleet.SplitJob(job.ID)
			done.Build = fleet.VariantFor(built.build.variants, processor).Build
			r.people.publish(&api.RegisterBuildRequest{Build: done.Build, VariantFor: processor})
		}
		r.after(1200*ms, func() {
			r.people.send(job.Finish(done))
			job.End()
		})
	})
}

// checkPins follows each command that has been carried out.
func (c *checker) checkPins(cmd *api.Command) {
	w, svc := c.w, c.w.service()
	if !w.has[Pins] {
		return
	}
	for _, h := range w.hosts {
		if pin := svc.PinOf(h.Number); pin != nil {
			h.pinnedUntil = w.now()
			if kept := pin.Kind == api.Pin_KIND_KEPT_CANARIES; !fleet.Selects(pin.Order.Hosts, h.Node) || kept != h.isCanary() {
				w.violate("P4", "pin %s has %s, which it may not", pin.Id, h.Name)
			}
		}
	}
	switch step, fresh := cmd.GetStepPin(), svc.ChangedIndex == w.Log.Truth.Index(); {
	case cmd.GetDepart() != nil:
		c.checkHotfixStays(svc.Running())
	case cmd.GetRollback() != nil && cmd.GetRollback().Secret == "" && fresh:
		c.checkPinsOverridden()
	case step.GetSwitch() != nil:
		c.checkPinWave(svc.Pin(step.Pin))
	case step.GetRenewCanaries() != nil:
		w.counts[CanariesRenewed]++
	}
}

// checkHotfixStays requires that the train replaces a pinned ref only with a tree that has its change.
func (c *checker) checkHotfixStays(r *api.Rollout) {
	hotfix := c.w.source.refNamed(r.Previous.GetRef())
	if hotfix == nil || hotfix.released {
		return
	}
	c.w.counts[HotfixesMerged]++
	if changes := c.w.source.buildOf[r.Release.Build].changes; len(without(hotfix.pickedAs, changes)) == len(hotfix.pickedAs) {
		c.w.violate("P9", "rollout %s replaces the hotfix %s, and lacks its change", r.Id, hotfix.name)
	}
}

// checkPinsOverridden requires that an operator's rollback leaves no host pinned to a build that is newer than the one it returns to.
func (c *checker) checkPinsOverridden() {
	svc := c.w.service()
	for _, a := range svc.Goal.Assignments {
		oldEnough := slices.ContainsFunc(svc.Rollouts, func(r *api.Rollout) bool {
			succeeded := r.Ending.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED
			return succeeded && r.Release.Build == a.Release.GetBuild() && r.Release.Sequence <= svc.Stable().GetSequence()
		})
		if fleet.IsPinGroup(a.Group) && !oldEnough {
			c.w.violate("P5", "%s keeps build %s through a rollback", a.Group, fleet.Short(a.Release.GetBuild()))
		}
	}
}

// checkPinWave requires that a pin goes beyond its first wave only once a host has really served a bake.
func (c *checker) checkPinWave(pin *api.Pin) {
	w := c.w
	w.counts[PinWaves]++
	switched, all := state.Hosts(pin.SwitchedHosts).GetCardinality(), state.Hosts(pin.Hosts).GetCardinality()
	firstWave, baked := uint64(math.Ceil(w.spec.Policy.WavesPercent[0]*float64(all)/100)), false
	for _, h := range w.hosts {
		for _, served := range c.periods[h] {
			if served.to == 0 {
				served.to = w.now()
			}
			baked = baked || (served.release == pin.Release.Id && served.to-served.from >= fleet.Millis(w.spec.Policy.BakeMs)*98/100)
		}
	}
	// Under faults, a wave whose hosts all seem lost gets another.
	if calm := w.activeFaults == 0 && w.now() > w.calmSince+backWithin; switched > firstWave && !baked && (calm || pin.BakedCount > 0 || switched > c.pinSwitched[pin.Release.Id]+1) {
		w.violate("P6", "pin %s has reached %d of its %d hosts, and none has served a bake", pin.Id, switched, all)
	}
	c.pinSwitched[pin.Release.Id] = switched
}

// checkPinnedOut requires that the hosts which a success calls pinned were so while it ran, and returns them.
func (c *checker) checkPinnedOut(r *api.Rollout) []string {
	for _, name := range r.Ending.Pinned {
		if c.w.hostNamed[name].pinnedUntil < c.watching(r.Id).acceptedAt {
			c.w.violate("P6", "rollout %s did not count %s, which was not pinned", r.Id, name)
		}
	}
	return r.Ending.Pinned
}
