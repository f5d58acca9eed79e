package forge

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

// Gitea answers 404 both for a pull request that does not exist, and for a repository whose pull requests the token may not see.
func TestARepositoryThatGiteaHidesIsNotOneWithoutThePullRequest(t *testing.T) {
	budget := new(Budget)
	budget.SetRate(3600)
	const repository, pulls = "/api/v1/repos/team/app", "/api/v1/repos/team/app/pulls"
	for _, shown := range [][]string{{repository, pulls}, {repository}, nil} {
		visible := slices.Contains(shown, pulls)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !slices.Contains(shown, r.URL.Path) {
				w.WriteHeader(http.StatusNotFound)
			}
			w.Write([]byte("null"))
		}))
		defer server.Close()
		src := &api.Source{Branch: "main", Forge: &api.Forge{Kind: "gitea", Url: server.URL, Project: "team/app"}}
		c, err := newClient(src, &http.Client{Transport: &transport{next: http.DefaultTransport, budget: budget}})
		if err != nil {
			t.Fatal(err)
		}
		if pr, err := c.findPullRequest(t.Context(), ownBranch); pr != nil || (err == nil) != visible {
			t.Errorf("with %v shown, it found %v, and the error %v", shown, pr, err)
		}
	}
}
