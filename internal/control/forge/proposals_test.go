package forge

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/forge/forgetest"
)

const ownBranch = "fleetwave/revert-1"

// proposing returns a service whose builder has pushed a revert.
func proposing(w *world, autoMerge string) (*service, *api.Proposal) {
	s := w.newService("app")
	s.Spec.Source.Forge.AutoMerge = autoMerge
	s.merge("failed")
	p := &api.Proposal{Branch: ownBranch, CulpritSeq: 1, Commit: "revert", Message: "It crashed.\n/merge\r/merge\nAnn @everybody\n"}
	s.Forge.Proposals, w.branches[ownBranch] = []*api.Proposal{p}, p.Commit
	return s, p
}

// after lets some time pass, and then looks at the only pull request and at the service's record.
func (s *service) after(d time.Duration, look func(pr *forgetest.PullRequest)) {
	s.world.t.Helper()
	time.Sleep(d)
	s.world.Lock()
	defer s.world.Unlock()
	if n := len(s.world.PullRequests); n != 1 {
		s.world.t.Fatalf("there are %d pull requests", n)
	}
	s.change(func() { look(s.world.PullRequests[0]) })
}

func TestOnePullRequestIsOpenedAlthoughAnswersAreLostAndLeadersFail(t *testing.T) {
	onEachForge(t, func(t *testing.T, w *world) {
		s, p := proposing(w, "squash")
		w.meddleBy(func(answer http.ResponseWriter, r *http.Request, forge http.Handler) {
			if r.Method != http.MethodGet {
				answer.WriteHeader(http.StatusGatewayTimeout)
				answer = httptest.NewRecorder()
			}
			forge.ServeHTTP(answer, r)
		})
		for range 3 {
			s.elect()
			time.Sleep(5 * time.Second)
		}
		w.meddleBy(nil)
		s.after(2*time.Minute, func(pr *forgetest.PullRequest) {
			if p.State != api.Proposal_STATE_OPEN || !strings.HasSuffix(p.Url, "/1") || pr.AutoMerge != "squash" || pr.Base != "main" ||
				pr.Title != "Revert 00000001app: A change" || !strings.Contains(pr.Body, "\n    It crashed.\n    /merge /merge\n    Ann @everybody\n") {
				t.Errorf("the proposal is %v, and the pull request is %+v", p, pr)
			}
		})
		if n := w.callsDuring(time.Hour); n > 65 {
			t.Errorf("waiting for an hour took %d calls", n)
		}
		s.after(0, func(pr *forgetest.PullRequest) { pr.Closed, pr.MergedAs = true, "squashed" })
		s.after(slowestPoll+5*time.Second, func(*forgetest.PullRequest) {
			if p.State != api.Proposal_STATE_MERGED || p.MergedAs != "squashed" || len(w.branches) > 0 {
				t.Errorf("the proposal is %v, and the branches are %v", p, w.branches)
			}
		})
	})
}

func TestAPullRequestIsMergedAtOnceIfItsChecksHavePassed(t *testing.T) {
	onEachForge(t, func(t *testing.T, w *world) {
		s, p := proposing(w, "merge")
		w.ChecksPassed = true
		s.elect()
		s.after(10*time.Second, func(*forgetest.PullRequest) {
			if p.State != api.Proposal_STATE_MERGED {
				t.Errorf("the proposal is %v", p)
			}
		})
	})
}

func TestOnlyFleetwavesOwnRevertIsMergedAndOnlyIfTheServiceSaysSo(t *testing.T) {
	for autoMerge, head := range map[string]string{"": "revert", "merge": "somebody's"} {
		onEachForge(t, func(t *testing.T, w *world) {
			s, _ := proposing(w, autoMerge)
			w.ChecksPassed, w.branches[ownBranch] = true, head
			s.elect()
			s.after(time.Hour, func(pr *forgetest.PullRequest) {
				if pr.Closed || pr.AutoMerge != "" {
					t.Errorf("the pull request is %+v", pr)
				}
			})
		})
	}
}

func TestAPullRequestFollowsItsRevertAndIsClosedOnceThatIsNotWanted(t *testing.T) {
	onEachForge(t, func(t *testing.T, w *world) {
		s, p := proposing(w, "")
		s.elect()
		s.after(time.Hour, func(*forgetest.PullRequest) {
			p.Commit, p.Message, w.branches[ownBranch] = "another", "Bo must land it again.", "another"
		})
		s.after(time.Hour, func(pr *forgetest.PullRequest) {
			if !strings.Contains(pr.Body, "Bo must") {
				t.Errorf("the body is %s", pr.Body)
			}
			p.ObsoleteBecause = "it is fixed"
		})
		s.after(6*time.Second, func(pr *forgetest.PullRequest) {
			if !pr.Closed || !strings.Contains(pr.Body, "because it is fixed") || p.State != api.Proposal_STATE_WITHDRAWN || len(w.branches) > 0 {
				t.Errorf("the proposal is %v, the pull request is %+v, and the branches are %v", p, pr, w.branches)
			}
		})
	})
}

func TestAPullRequestThatSomebodyHasClosedIsNotOpenedAgain(t *testing.T) {
	onEachForge(t, func(t *testing.T, w *world) {
		s, p := proposing(w, "")
		s.logDown = true // So the next leader has never heard of it.
		s.elect()
		s.after(5*time.Second, func(pr *forgetest.PullRequest) { pr.Closed = true })
		s.stop()
		s.logDown = false
		s.elect()
		s.after(time.Hour, func(*forgetest.PullRequest) {
			if p.State != api.Proposal_STATE_DECLINED || p.Url == "" {
				t.Errorf("the proposal is %v", p)
			}
		})
	})
}

func TestNothingIsProposedWhileFrozenOrOnceUnwanted(t *testing.T) {
	onEachForge(t, func(t *testing.T, w *world) {
		s, p := proposing(w, "merge")
		s.FrozenBecause = "a holiday"
		s.elect()
		time.Sleep(time.Hour)
		s.change(func() { p.ObsoleteBecause = "it is fixed" })
		time.Sleep(5 * time.Second)
		s.stop()
		if len(w.PullRequests) > 0 || len(w.branches) > 0 || p.State != api.Proposal_STATE_WITHDRAWN {
			t.Errorf("the proposal is %v, with %d pull requests and the branches %v", p, len(w.PullRequests), w.branches)
		}
	})
}

func TestABranchWithSomebodysCommitsOutlivesItsPullRequest(t *testing.T) {
	onEachForge(t, func(t *testing.T, w *world) {
		s, p := proposing(w, "")
		s.elect()
		s.after(time.Hour, func(*forgetest.PullRequest) { w.branches[ownBranch], p.ObsoleteBecause = "somebody's", "it is fixed" })
		s.after(time.Hour, func(pr *forgetest.PullRequest) {
			if !pr.Closed || p.State != api.Proposal_STATE_WITHDRAWN || len(w.branches) == 0 {
				t.Errorf("the proposal is %v, the pull request is %+v, and the branches are %v", p, pr, w.branches)
			}
		})
	})
}

func TestABranchWithSomebodysCommitsStaysAlthoughItNeverHadAPullRequest(t *testing.T) {
	onEachForge(t, func(t *testing.T, w *world) {
		s, p := proposing(w, "")
		w.branches[ownBranch], p.ObsoleteBecause = "somebody's", "it is fixed"
		s.elect()
		time.Sleep(time.Hour)
		s.stop()
		if len(w.branches) == 0 || p.State != api.Proposal_STATE_WITHDRAWN {
			t.Errorf("the proposal is %v, and the branches are %v", p, w.branches)
		}
	})
}

func TestAutoMergeIsTurnedOffOnceTheFileLacksIt(t *testing.T) {
	for _, frozen := range []string{"", "a holiday"} {
		onEachForge(t, func(t *testing.T, w *world) {
			s, p := proposing(w, "squash")
			s.elect()
			s.after(5*time.Second, func(*forgetest.PullRequest) {
				s.Spec.Source.Forge.AutoMerge, p.State, s.FrozenBecause = "", api.Proposal_STATE_PUSHED, frozen
			})
			s.after(2*time.Minute, func(pr *forgetest.PullRequest) {
				if pr.AutoMerge != "" || pr.Closed {
					t.Errorf("the pull request is %+v", pr)
				}
			})
		})
	}
}
