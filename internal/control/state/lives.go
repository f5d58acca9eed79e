package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file records how long each release's programs have run, and says where a fault that needs time has come from. It only informs:
// an outage that stops programs which were started together looks the same. See journal/faults-that-need-hours.md.

const (
	// keptLives is how many of the newest releases keep their record, besides those that are kept themselves.
	keptLives = 20
	// maxLongLived limits the releases that are kept because they have outlived all later ones.
	maxLongLived = 4
	// agedFaultShownFor is how long after its last sign a fault is still reported, beyond twice its age.
	agedFaultShownFor = 24 * time.Hour
)

// Life returns what is known of the release with a sequence, or nil.
func (svc *Service) Life(sequence uint64) *api.Life {
	return at(svc.Lives, slices.IndexFunc(svc.Lives, func(l *api.Life) bool { return l.Sequence == sequence }))
}

// outlives reports whether a release has run for so much longer than another did before it failed, that it is taken to lack the fault.
func outlives(life, failed *api.Life) bool { return life.LivedMs > failed.FailedAtMs*3/2 }

// noteLives adds what the leader has seen.
func (s *State) noteLives(svc *Service, seen []*api.Life) {
	if len(seen) == 0 {
		return
	}
	for _, news := range seen {
		life := svc.Life(news.Sequence)
		if life == nil {
			life = &api.Life{Sequence: news.Sequence, Build: news.Build, Commit: news.Commit}
			svc.Lives = append(svc.Lives, life)
		}
		if life.LivedMs = max(life.LivedMs, news.LivedMs); news.FailedAtMs != 0 {
			life.FailedAtMs, life.FailedOn, life.Failed = news.FailedAtMs, news.FailedOn, s.data.Now
			s.recordRoutine(byTrain, "saw build %s of %s fail after nearly %v, on %s",
				fleet.Short(life.Build), svc.Name(), fleet.Millis(life.FailedAtMs), firstNames(life.FailedOn))
		}
	}
	slices.SortFunc(svc.Lives, func(a, b *api.Life) int { return cmp.Compare(a.Sequence, b.Sequence) })
	recent, kept, failed := at(svc.Lives, len(svc.Lives)-keptLives).GetSequence(), svc.keptReleases(), svc.firstAgedFailure(s.now())
	svc.Lives = slices.DeleteFunc(svc.Lives, func(l *api.Life) bool {
		isKept := slices.ContainsFunc(kept, func(r *api.Release) bool { return r.Sequence == l.Sequence })
		return l.Sequence < recent && l != failed && !isKept
	})
}

// firstAgedFailure returns the oldest release that has failed at an age which neither it nor a later one has since outlived, or nil.
func (svc *Service) firstAgedFailure(now time.Duration) *api.Life {
	var first *api.Life
	for i, life := range svc.Lives {
		if life.Failed == nil || slices.ContainsFunc(svc.Lives[i:], func(later *api.Life) bool { return outlives(later, life) }) {
			continue
		}
		first = cmp.Or(first, life)
		stillRuns := life.Sequence == svc.StableIn(svc.lastStage()).GetSequence()
		if stillRuns || now < fleet.Millis(life.Failed.FleetMs+2*life.FailedAtMs)+agedFaultShownFor {
			return first
		}
	}
	return nil
}

// livedLonger returns the newest kept release from before one that has failed, which has run for longer and has not. It may be nil.
func (svc *Service) livedLonger(failed *api.Life) *api.Release {
	kept := svc.keptReleases()
	return at(kept, slices.IndexFunc(kept, func(r *api.Release) bool {
		return r.Sequence < failed.Sequence && svc.soundLifeMs(r) > failed.FailedAtMs
	}))
}

// soundLifeMs is how long a release has run, or zero if it fails at an age.
func (svc *Service) soundLifeMs(r *api.Release) int64 {
	life := svc.Life(r.Sequence)
	if life.GetFailed() != nil && !outlives(life, life) {
		return 0
	}
	return life.GetLivedMs()
}

// ChangesAgedFault reports whether a longer life would have a release outlive the fault that is being reported.
func (svc *Service) ChangesAgedFault(life *api.Life, now time.Duration) bool {
	failed := svc.firstAgedFailure(now)
	if failed == nil {
		return false
	} else if life.Sequence >= failed.Sequence {
		return outlives(life, failed)
	}
	return life.LivedMs > failed.FailedAtMs && svc.Life(life.Sequence).GetLivedMs() <= failed.FailedAtMs
}

// HasAgedFault reports whether AgedFault would return one.
func (svc *Service) HasAgedFault(now time.Duration) bool { return svc.firstAgedFailure(now) != nil }

// AgedFault describes the fault by which programs fail at an age, or returns nil.
func (svc *Service) AgedFault(now time.Duration) *api.AgedFault {
	failed := svc.firstAgedFailure(now)
	if failed == nil {
		return nil
	}
	good := svc.livedLonger(failed)
	fault := &api.AgedFault{
		AgeMs: failed.FailedAtMs, FailedOn: slices.Clone(failed.FailedOn), Build: failed.Build, UpToCommit: failed.Commit,
		AfterCommit: good.GetCommit(), GoodBuild: good.GetBuild(), GoodRollout: good.GetRollout(), GoodLivedMs: svc.Life(good.GetSequence()).GetLivedMs(),
	}
	if from, to := svc.CommitByID(fault.AfterCommit), svc.CommitByID(fault.UpToCommit); from != nil && from.Seq < to.GetSeq() {
		fault.Commits = uint32(to.Seq - from.Seq)
	}
	return fault
}

// longLived returns the sequences of the releases to keep, out of some that are oldest first, so that whatever age a fault needs, one
// that lived longer is at hand. Those are the ones that have outlived all later ones, and those that canaries are still keeping.
func (s *State) longLived(svc *Service, all []*api.AgedRelease) (sequences []uint64) {
	var lives []int64 // rising
	for _, a := range slices.Backward(all) {
		if lived := svc.soundLifeMs(a.Release); lived > 0 && (lives == nil || lived > lives[len(lives)-1]) {
			sequences, lives = append(sequences, a.Release.Sequence), append(lives, lived)
		}
	}
	for len(sequences) > maxLongLived {
		// The one that adds least to the next newer one's life goes. The longest always stays.
		gain, least := func(i int) float64 { return float64(lives[i]) / float64(lives[i-1]) }, 1
		for i := 2; i < len(lives)-1; i++ {
			if gain(i) < gain(least) {
				least = i
			}
		}
		sequences, lives = slices.Delete(sequences, least, least+1), slices.Delete(lives, least, least+1)
	}
	for _, pin := range svc.pinsWhere(isOfKeptCanaries) {
		sequences = append(sequences, pin.Sequence)
	}
	if failed := svc.firstAgedFailure(s.now()); failed != nil {
		sequences = append(sequences, svc.livedLonger(failed).GetSequence())
	}
	return sequences
}
