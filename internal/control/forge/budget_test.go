package forge

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// backlogged returns five services that share a token, and that each have more green statuses to send than an hour allows.
func backlogged(w *world) (all []*service) {
	w.budget.SetRate(480)
	for n := range 5 {
		s := w.newService(fmt.Sprint("part", n))
		for range 200 {
			s.merge("live")
		}
		s.elect()
		all = append(all, s)
		time.Sleep(lookEvery / 7)
	}
	return all
}

func (w *world) countStatuses(service string) (n int) {
	w.Lock()
	defer w.Unlock()
	for _, status := range w.Statuses {
		if status.Name == statusName(service) {
			n++
		}
	}
	return n
}

func TestOtherServicesGreenStatusesDelayNeitherARevertNorBadNews(t *testing.T) {
	for victim := range 5 {
		inWorld(t, "github", func(t *testing.T, w *world) {
			s := backlogged(w)[victim]
			time.Sleep(5 * time.Minute)
			culprit := s.merge("failed")
			w.Lock()
			w.branches[ownBranch] = "revert"
			w.Unlock()
			s.change(func() { s.Forge.Proposals = []*api.Proposal{{Branch: ownBranch, CulpritSeq: 201, Commit: "revert"}} })

			time.Sleep(10 * time.Second) // A call is free every 7.5 s.
			if w.Lock(); len(w.PullRequests) != 1 {
				t.Errorf("service %d has no pull request", victim)
			}
			w.Unlock()
			time.Sleep(time.Minute)
			w.expect(culprit, "red")
		})
	}
}

func TestServicesShareTooFewCallsEvenlyAndSaySo(t *testing.T) {
	inWorld(t, "github", func(t *testing.T, w *world) {
		all := backlogged(w)
		time.Sleep(time.Hour)
		for _, s := range all {
			if n := w.countStatuses(s.Spec.Name); n < 480/5*9/10 || !strings.Contains(s.trouble(), "calls_per_hour") {
				t.Errorf("%s has sent %d statuses, and its trouble is %q", s.Spec.Name, n, s.trouble())
			}
		}
		time.Sleep(2 * time.Hour)
		for _, s := range all {
			if n := w.countStatuses(s.Spec.Name); n != 200 || s.trouble() != "" {
				t.Errorf("in the end %s has sent %d statuses, and its trouble is %q", s.Spec.Name, n, s.trouble())
			}
		}
	})
}
