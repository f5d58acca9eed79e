package forge

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

// Gitea answers 404 both for a pull request that does not exist, and for a repository that the token may not see.
func TestARepositoryThatGiteaHidesIsNotOneWithoutThePullRequest(t *testing.T) {
	budget := new(Budget)
	budget.SetRate(3600)
	for _, visible := range []bool{true, false} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !visible || r.URL.Path != "/api/v1/repos/team/app" {
				w.WriteHeader(http.StatusNotFound)
			}
			w.Write([]byte("{}"))
		}))
		defer server.Close()
		src := &api.Source{Branch: "main", Forge: &api.Forge{Kind: "gitea", Url: server.URL, Project: "team/app"}}
		c, err := newClient(src, &http.Client{Transport: &transport{next: http.DefaultTransport, budget: budget}})
		if err != nil {
			t.Fatal(err)
		}
		if pr, err := c.findPullRequest(t.Context(), ownBranch); pr != nil || (err == nil) != visible {
			t.Errorf("with visible=%v, it found %v, and the error %v", visible, pr, err)
		}
	}
}
