package forge

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/forge/forgetest"
)

func TestAMovedRepositoryKeepsItsStatusesAndItsPullRequest(t *testing.T) {
	inWorld(t, "github", func(t *testing.T, w *world) {
		s, p := proposing(w, "")
		s.Spec.Source.Forge.Project, s.Commits[0].Subject = "ann/old", "A change [skip ci]"
		w.meddleBy(func(answer http.ResponseWriter, r *http.Request, forge http.Handler) {
			switch {
			case strings.Contains(r.URL.Path, "/ann/old"):
				http.Redirect(answer, r, strings.Replace(r.URL.String(), "ann/old", forgetest.Project, 1), http.StatusMovedPermanently)
			case strings.HasSuffix(r.URL.Path, forgetest.Project):
				fmt.Fprint(answer, `{"owner": {"login": "corvane"}}`)
			case strings.HasPrefix(r.URL.Query().Get("head"), "ann:"):
				fmt.Fprint(answer, `[]`)
			default:
				forge.ServeHTTP(answer, r)
			}
		})
		s.elect()
		id := s.merge("live")
		s.after(5*time.Minute, func(pr *forgetest.PullRequest) {
			if p.State != api.Proposal_STATE_OPEN || !strings.HasSuffix(pr.Title, "A change (skip ci)") {
				t.Errorf("the proposal is %v, and its title %q", p.State, pr.Title)
			}
		})
		w.expect(id, "green")
	})
}

func TestARefusalShowsItsCause(t *testing.T) {
	for body, want := range map[string]string{
		`{"message": "Validation Failed", "errors": [{"message": "too many statuses"}]}`:     `"Validation Failed": "too many statuses"`,
		`{"message": "Validation Failed", "errors": [{"field": "base", "code": "invalid"}]}`: `"field": "base"`,
		`{"errors": ["the state is unknown"]}`:                                               "the state is unknown",
		`{"error": "insufficient_scope"}`:                                                    "insufficient_scope",
		`{"message": {"name": ["is too long"]}, "errors": "odd"}`:                            "is too long",
	} {
		inWorld(t, "github", func(t *testing.T, w *world) {
			w.meddleBy(func(answer http.ResponseWriter, _ *http.Request, _ http.Handler) {
				http.Error(answer, body, http.StatusUnprocessableEntity)
			})
			s := w.newService("app")
			s.merge("live")
			s.elect()
			if time.Sleep(time.Minute); !strings.Contains(s.trouble(), want) {
				t.Errorf("for %s the trouble is %q", body, s.trouble())
			}
		})
	}
}

func TestRedirectsThatNeverEndAreGivenUp(t *testing.T) {
	inWorld(t, "github", func(t *testing.T, w *world) {
		w.meddleBy(func(answer http.ResponseWriter, r *http.Request, _ http.Handler) {
			http.Redirect(answer, r, r.URL.String(), http.StatusTemporaryRedirect)
		})
		s := w.newService("app")
		s.merge("live")
		s.elect()
		if time.Sleep(time.Minute); !strings.Contains(s.trouble(), "renamed") {
			t.Errorf("the trouble is %q", s.trouble())
		}
	})
}
