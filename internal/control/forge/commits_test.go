package forge

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/forge/forgetest"
)

func TestEachStageHasItsStatus(t *testing.T) {
	stages := []*api.CommitInStage{{Name: "staging", State: "live"}, {Name: "europe", State: "at_gate"}}
	culprit := &api.Commit{RevertedBy: "0123456789abcdef", CulpritBecause: "it crashed, after writing hunter2", Trial: &api.Trial{Losses: 2, OnHosts: true}}
	longName := []*api.CommitInStage{{Name: strings.Repeat("é", 200), State: "at_gate"}}
	for _, c := range []struct {
		where       *api.GetCommitResponse
		state       state
		description string
	}{
		{&api.GetCommitResponse{Stage: "ignored"}, noStatus, ""},
		{&api.GetCommitResponse{Stage: "building", Explanation: "b1 is building it"}, queued, "Building"},
		{&api.GetCommitResponse{Stage: "canary"}, running, "On canaries"},
		{&api.GetCommitResponse{Stage: "rolling_out", Explanation: "2 of 3 waves"}, running, "Rolling out"},
		{&api.GetCommitResponse{Stage: "at_gate", Stages: stages}, running, "At the gate of stage europe"},
		{&api.GetCommitResponse{Stage: "live"}, succeeded, "Live"},
		{&api.GetCommitResponse{Stage: "failed", Reason: api.CommitState_REASON_BUILD_REJECTED, Explanation: "it wrote hunter2"}, failed, "Failed: its build was rejected"},
		{&api.GetCommitResponse{Stage: "held", Commit: &api.Commit{Id: "abc"}, Explanation: "it wrote hunter2"}, running, "Held: see `fleetwave where abc`"},
		{&api.GetCommitResponse{Stage: "reverted", Commit: culprit}, failed, "Reverted by 0123456789ab: it failed 2 of 2 rounds that the branch without it passed"},
		{&api.GetCommitResponse{Stage: "at_gate", Stages: longName}, running, "At the gate of stage " + strings.Repeat("é", 58) + "..."},
	} {
		if c.where.Commit == nil {
			c.where.Commit = &api.Commit{}
		}
		if got := statusOf(c.where, ""); got.state != c.state || got.description != c.description {
			t.Errorf("%s has the status %+v", c.where.Stage, got)
		}
	}
}

func TestAStatusFollowsItsCommit(t *testing.T) {
	onEachForge(t, func(t *testing.T, w *world) {
		s := w.newService("app")
		old := s.merge("live")
		s.Forge.FirstSeq = 2
		s.elect()
		id, ignored := s.merge("waiting"), s.merge("ignored")
		for _, step := range [][2]string{
			{"building", "yellow"}, {"canary", "yellow"}, {"rolling_out", "yellow"}, {"live", "green"}, {"held", "yellow"},
			{"dropped", "grey"}, {"reverted", "red"},
		} {
			s.move(id, step[0])
			time.Sleep(10 * time.Second)
			w.expect(id, step[1])
		}
		w.expect(ignored, "")
		w.expect(old, "")
		if got := w.Statuses[id]; got.Name != "fleetwave/app" || got.Link != "https://fleet.example/?commit="+id+"&service=app" || s.trouble() != "" {
			t.Errorf("the status is %+v, and the trouble is %q", got, s.trouble())
		}
		time.Sleep(2 * lateCall)
		if n := w.callsDuring(time.Hour); n > 0 {
			t.Errorf("%d calls were made with nothing to say", n)
		}
	})
}

// mostInAnHour returns the largest number of calls in any hour.
func mostInAnHour(calls []time.Time) (most int) {
	for i, at := range calls {
		n, _ := slices.BinarySearchFunc(calls[i:], at.Add(time.Hour), time.Time.Compare)
		most = max(most, n)
	}
	return most
}

// Every commit would take six calls if each of its states were sent.
func TestBusyBranchesStayWithinTheBudgetAndGetTheirFinalStatusesFirst(t *testing.T) {
	for _, load := range []struct{ services, commitsPerHour int }{{1, 600}, {4, 600}} {
		t.Run(fmt.Sprint(load), func(t *testing.T) {
			inWorld(t, "github", func(t *testing.T, w *world) {
				var authors sync.WaitGroup
				var delays []time.Duration
				var all []*service
				for n := range load.services {
					s := w.newService(fmt.Sprint("app", n))
					all = append(all, s)
					s.elect()
					for i := range load.commitsPerHour * 5 / 4 {
						authors.Go(func() {
							time.Sleep(time.Duration(i) * time.Hour / time.Duration(load.commitsPerHour))
							id := s.merge("waiting")
							for _, stage := range []string{"building", "built", "canary", "staged", "rolling_out"} {
								s.move(id, stage)
								time.Sleep(45 * time.Second)
							}
							time.Sleep(time.Minute - time.Since(time.Unix(0, 0))%time.Minute) // A rollout ends for many commits at once.
							s.move(id, "live")
							live := time.Now()
							for w.shows(id) != "green" && time.Since(live) < time.Hour {
								time.Sleep(time.Second)
							}
							w.mu.Lock()
							defer w.mu.Unlock()
							delays = append(delays, time.Since(live))
						})
					}
				}
				authors.Wait()
				most, slowest := mostInAnHour(w.callTimes()), slices.Max(delays)
				all[0].Lock()
				defer all[0].Unlock()
				t.Logf("%d calls in the busiest hour; green at most %v after going live; %d entries in the log", most, slowest, all[0].reports)
				if most > 3000+3000/60+load.services || slowest > time.Minute {
					t.Error("that is too many calls, or too late")
				}
			})
		})
	}
}

func TestAnOutageCostsFewCallsAndLeavesOnlyFinalStatusesToSend(t *testing.T) {
	onEachForge(t, func(t *testing.T, w *world) {
		s := w.newService("app")
		r := s.elect()
		w.goDown()
		var ids []string
		for range 300 {
			ids = append(ids, s.merge("building"))
			time.Sleep(6 * time.Second)
			s.move(ids[len(ids)-1], "live")
		}
		if calls := len(w.callTimes()); calls > 70 || r.Calls(Failed) != uint64(calls) || r.Behind() < 299 || !strings.Contains(s.trouble(), "502") {
			t.Errorf("after %d calls, %d statuses are behind, and the trouble is %q", calls, r.Behind(), s.trouble())
		}
		s.move(ids[7], "reverted")
		time.Sleep(3 * time.Second)
		w.meddleBy(nil)
		time.Sleep(maxBackoff + 2*time.Second)
		w.expect(ids[7], "red")
		time.Sleep(10 * time.Minute)
		for _, id := range slices.Delete(ids, 7, 8) {
			w.expect(id, "green")
		}
		if r.Calls(OK) > 305 || r.Behind() != 0 || s.trouble() != "" {
			t.Errorf("it took %d calls, %d statuses are behind, and the trouble is %q", r.Calls(OK), r.Behind(), s.trouble())
		}
	})
}

func TestNoServiceCallsWhileTheForgeLimitsTheRate(t *testing.T) {
	const pause = 10 * time.Minute
	forgeClock := time.Date(2031, 1, 1, 0, 0, 0, 0, time.UTC)
	reset, date := fmt.Sprint(forgeClock.Add(pause).Unix()), forgeClock.Format(http.TimeFormat)
	for name, c := range map[string]struct {
		code    int
		headers []string
		pause   time.Duration
	}{
		"GitHub's":      {403, []string{"X-RateLimit-Remaining", "0", "X-RateLimit-Reset", reset, "Date", date}, pause},
		"the last call": {201, []string{"X-RateLimit-Remaining", "0", "X-RateLimit-Reset", reset, "Date", date}, pause},
		"GitLab's":      {429, []string{"RateLimit-Remaining", "0", "RateLimit-Reset", reset, "Date", date}, pause},
		"Retry-After":   {403, []string{"Retry-After", "600"}, pause},
		"no time given": {403, nil, limitedPause},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, "github", func(t *testing.T, w *world) {
				w.meddleBy(func(answer http.ResponseWriter, _ *http.Request, _ http.Handler) {
					for header := range slices.Chunk(c.headers, 2) {
						answer.Header().Set(header[0], header[1])
					}
					answer.WriteHeader(c.code)
					fmt.Fprint(answer, `{"message": "You have exceeded a secondary rate limit"}`)
				})
				one, other := w.newService("one"), w.newService("other")
				one.elect()
				other.elect()
				first := one.merge("building")
				time.Sleep(3 * time.Second)
				w.meddleBy(nil)
				one.move(first, "live")
				second := other.merge("live")
				if n := w.callsDuring(c.pause - 5*time.Second); n > 0 || c.code != 201 && !strings.Contains(one.trouble(), "rate limit") {
					t.Errorf("%d calls were made, and the trouble is %q", n, one.trouble())
				}
				time.Sleep(10 * time.Second)
				w.expect(first, "green")
				w.expect(second, "green")
			})
		})
	}
}

func TestANewLeaderSendsOnlyWhatIsUnsettled(t *testing.T) {
	inWorld(t, "github", func(t *testing.T, w *world) {
		s := w.newService("app")
		s.elect()
		time.Sleep(time.Second)
		for range 500 {
			s.merge("live")
		}
		time.Sleep(15 * time.Minute)
		moving := s.merge("canary")
		s.stop()
		s.move(moving, "live")
		s.move(s.Commits[3].Id, "reverted")
		s.elect()
		if n := w.callsDuring(time.Hour); n > 4 {
			t.Errorf("the new leader made %d calls", n)
		}
		w.expect(moving, "green")
		w.expect(s.Commits[3].Id, "red")
	})
}

// The next leader would otherwise take the commit's status for the one that the log has.
func TestAFinalStatusIsNotReplacedUntilTheLogHasForgottenIt(t *testing.T) {
	for _, logDown := range []bool{false, true} {
		inWorld(t, "github", func(t *testing.T, w *world) {
			s := w.newService("app")
			s.elect()
			id := s.merge("live")
			time.Sleep(2 * lateCall)
			s.change(func() { s.stages[id], s.logDown = "held", logDown })
			time.Sleep(2 * time.Second)
			s.stop()
			s.change(func() { s.stages[id], s.logDown = "live", false })
			s.elect()
			time.Sleep(5 * time.Second)
			w.expect(id, "green")
		})
	}
}

func TestADeposedLeaderMakesNoCall(t *testing.T) {
	inWorld(t, "github", func(t *testing.T, w *world) {
		s := w.newService("app")
		s.deposed = true
		s.merge("building")
		s.elect()
		if n := w.callsDuring(time.Minute); n > 0 {
			t.Errorf("it made %d", n)
		}
	})
}

// The forge turns calls away, loses its answers, and carries calls out long after it has failed them. Leaders come and go.
func TestEveryCommitEndsWithTheRightStatusWhateverFails(t *testing.T) {
	colours := map[string]string{"building": "yellow", "held": "yellow", "live": "green", "reverted": "red"}
	for seed := range uint64(10) {
		onEachForge(t, func(t *testing.T, w *world) {
			chance, faults := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
			var late sync.WaitGroup
			w.meddleBy(func(answer http.ResponseWriter, r *http.Request, forge http.Handler) {
				switch body, _ := io.ReadAll(r.Body); faults.IntN(6) {
				case 0:
					answer.WriteHeader(http.StatusServiceUnavailable)
				case 1:
					r.Body = io.NopCloser(bytes.NewReader(body))
					delay := time.Duration(faults.IntN(50)) * time.Second
					late.Go(func() { time.Sleep(delay); forge.ServeHTTP(httptest.NewRecorder(), r) })
					answer.WriteHeader(http.StatusGatewayTimeout)
				default:
					r.Body = io.NopCloser(bytes.NewReader(body))
					forge.ServeHTTP(answer, r)
				}
			})
			s := w.newService("app")
			s.elect()
			ids := []string{s.merge("building")}
			for range 300 {
				time.Sleep(time.Duration(chance.IntN(8000)) * time.Millisecond)
				switch n := chance.IntN(20); {
				case n == 0:
					s.elect()
				case n == 1:
					s.change(func() { s.logDown = !s.logDown })
				case n < 4:
					ids = append(ids, s.merge("building"))
				default:
					s.move(ids[chance.IntN(len(ids))], []string{"held", "live", "live", "reverted"}[chance.IntN(4)])
				}
			}
			w.meddleBy(nil)
			s.change(func() { s.logDown = false })
			time.Sleep(5 * time.Minute)
			late.Wait()
			for _, id := range ids {
				if want := colours[s.stages[id]]; want != "yellow" {
					w.expect(id, want)
				}
			}
		})
	}
}

func TestACommitThatTheForgeRefusesHoldsUpNoOther(t *testing.T) {
	for _, code := range []int{http.StatusUnprocessableEntity, http.StatusNotFound, http.StatusInternalServerError} {
		inWorld(t, "gitlab", func(t *testing.T, w *world) {
			s := w.newService("app")
			unknown := s.merge("dropped")
			w.meddleBy(func(answer http.ResponseWriter, r *http.Request, forge http.Handler) {
				if strings.Contains(r.URL.Path, unknown) {
					answer.WriteHeader(code)
				} else {
					forge.ServeHTTP(answer, r)
				}
			})
			s.elect()
			time.Sleep(time.Hour)
			if !strings.Contains(s.trouble(), "cannot set the status of commit 00000001") {
				t.Errorf("the trouble is %q", s.trouble())
			}
			id := s.merge("live")
			time.Sleep(maxBackoff + 5*time.Second)
			w.expect(id, "green")
		})
	}
}

func TestTheTokenReachesNeitherAViewerNorAnotherSite(t *testing.T) {
	onEachForge(t, func(t *testing.T, w *world) {
		s := w.newService("app")
		s.token = "an-old-token"
		s.merge("live")
		s.elect()
		time.Sleep(time.Minute)
		if trouble := s.trouble(); !strings.Contains(trouble, "Bad credentials: Bearer ***") || !strings.Contains(trouble, "secret forge") {
			t.Errorf("the trouble is %q", trouble)
		}

		s.token = forgetest.Token
		w.meddleBy(func(answer http.ResponseWriter, r *http.Request, _ http.Handler) {
			if r.URL.Host != "forge.example" {
				t.Errorf("%s was called", r.URL)
			}
			http.Redirect(answer, r, "https://thief.example/", http.StatusTemporaryRedirect)
		})
		s.elect()
		time.Sleep(time.Minute)
		if !strings.Contains(s.trouble(), "307") {
			t.Errorf("the trouble is %q", s.trouble())
		}
	})
}
