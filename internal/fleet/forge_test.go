package fleet

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAForgeIsWorkedOutFromItsRepository(t *testing.T) {
	for _, c := range []struct {
		repository string
		given      *api.Forge
		want       string // the kind, the address and the project, or else part of the error
	}{
		{"https://me:password@github.com/corvane/search.git", &api.Forge{}, "github https://github.com corvane/search"},
		{"git@github.com:corvane/.github.git", &api.Forge{}, "github https://github.com corvane/.github"},
		{"ssh://git@gitlab.corvane.example:2222/web/core/search", &api.Forge{}, "gitlab https://gitlab.corvane.example web/core/search"},
		{"https://example.com/git/corvane/search/", &api.Forge{Kind: "gitea", Url: "https://example.com/git/"}, "gitea https://example.com/git corvane/search"},
		{"http://127.0.0.1:3000/corvane/search.git", &api.Forge{Kind: "gitea"}, "gitea http://127.0.0.1:3000 corvane/search"},
		{"https://git.example.com/corvane/search", &api.Forge{}, "forge.kind must"},
		{"http://gitea.example.com/corvane/search", &api.Forge{}, "forge.url must"},
		{"/srv/git/search", &api.Forge{Kind: "gitea"}, "forge.url must"},
		{"git@github.com:corvane/search", &api.Forge{Url: "https://github.com@thief.example"}, "forge.url must"},
		{"git@gitlab.com:corvane/search", &api.Forge{Project: "corvane/../../user"}, "forge.project must"},
		{"git@github.com:corvane/search", &api.Forge{AutoMerge: "merge"}, "auto_merge has no use"},
	} {
		c.given.TokenSecret = "forge"
		src := &api.Source{Repository: c.repository, Forge: c.given}
		fillForge(src)
		got := fmt.Sprint(src.Forge.Kind, " ", src.Forge.Url, " ", src.Forge.Project)
		if err := checkForge(src); err != nil && !strings.Contains(err.Error(), c.want) || err == nil && got != c.want {
			t.Errorf("%s gives %q (%v), want %q", c.repository, got, err, c.want)
		}
	}
}

func TestTheDefaultBudgetKeepsUnderGitHubsLimitOnCreatingContent(t *testing.T) {
	src := &api.Source{Repository: "git@github.com:corvane/search", Forge: &api.Forge{}}
	if fillForge(src); src.Forge.CallsPerHour+src.Forge.CallsPerHour/60 > 500 {
		t.Errorf("it allows %d calls an hour", src.Forge.CallsPerHour)
	}
}

func TestOnlyMarksThatSkipChecksAreDisarmed(t *testing.T) {
	got := WithoutSkipMarks("[skip ci] [CI Skip] [no ci] [skip actions] [actions skip] [skip-ci] ***NO_CI*** [web] [skipper]")
	if want := "(skip ci) (CI Skip) (no ci) (skip actions) (actions skip) (skip-ci) (NO_CI) [web] [skipper]"; got != want {
		t.Errorf("got %q", got)
	}
}
