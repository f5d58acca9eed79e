package forge

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestOnGitLabATryoutsStatusIsInThePipelineOfItsRef(t *testing.T) {
	refs := make(chan string, 1)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var status struct{ Ref string }
		_ = json.NewDecoder(r.Body).Decode(&status) // An empty ref fails the test.
		refs <- status.Ref
		w.Write([]byte("{}"))
	}))
	defer site.Close()
	gitLab, err := newGitLab(&api.Source{Branch: "main", Forge: &api.Forge{Url: site.URL, Project: "shop/web"}}, site.Client())
	if err != nil {
		t.Fatal(err)
	}
	tried := func(ref string) status { return statusOfTryout("web", &api.Tryout{Ref: ref}, "") }
	for s, want := range map[status]string{
		{name: statusName("web")}: "main", tried("faster"): "faster", tried("refs/heads/faster"): "faster",
		tried("refs/merge-requests/88/head"): "refs/merge-requests/88/head",
	} {
		if err := gitLab.setStatus(t.Context(), "c0ffee", s); err != nil {
			t.Fatal(err)
		} else if got := <-refs; got != want {
			t.Errorf("the status of %q went to %q", s.ref, got)
		}
	}
}
