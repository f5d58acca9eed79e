package builder

import (
	"slices"
	"strings"
	"testing"
)

func TestATrailerMayNameARequestOrIsReportedAsUnknown(t *testing.T) {
	w := newRevertWorld(t)
	change := "I" + strings.Repeat("c", 40)
	ids := map[string]string{}
	for name, message := range map[string]string{
		"squash": "Add a column (#12)", "github": "Merge pull request #13 from ada/topic", "gitea": "Merge pull request 'Add' (#14) from topic into main",
		"gitlab": "Merge branch 'topic'\n\nSee merge request shop/web!15", "gerrit": "Add\n\nChange-Id: " + change, "long": "Add (#1234567)",
		"other": "Mention #12 and (#16) in passing",
	} {
		ids[name] = w.commit(message)
	}
	w.change("b.txt", "seen")
	w.report()
	for named, want := range map[string]string{
		"#12": "squash", "shop/web#13": "github", "https://example.com/shop/web/pull/13/files": "github", "https://example.com/shop/web/pulls/14": "gitea",
		"!15": "gitlab", "https://example.com/shop/web/-/merge_requests/15": "gitlab", change: "gerrit", "https://example.com/shop/web/pull/1234567": "long",
		"#12, #13 and\n #14": "squash github gitea", "https://example.com/shop/web/commit/" + ids["other"]: "other",
		"#1": "", "#16": "", "the new schema": "", "https://example.com/tickets/SHOP-1": "", "abcdef0123": "",
	} {
		w.commit("Use it\n\nDepends-On: " + named)
		w.git("push", "origin", "main")
		c := w.report()
		lacks := func(name string) bool { return !slices.Contains(c.DependsOn, ids[name]) }
		if needs := strings.Fields(want); want != "" && (slices.ContainsFunc(needs, lacks) || len(c.DependsOn) != len(needs) || c.UnknownNeeds != nil) ||
			want == "" && !slices.Equal(c.UnknownNeeds, []string{named}) {
			t.Errorf("%q is reported as %v", named, c)
		}
	}
}

func TestARequestOfAnotherRepositoryIsNotLookedFor(t *testing.T) {
	for named, looked := range map[string]bool{
		"https://example.com/shop/web/pull/12": true, "shop/web#12": true, "https://example.com/shop/api/pull/12": false, "shop/api#12": false,
	} {
		if needs := needsIn("Depends-On: "+named, "git@example.com:shop/web.git"); len(needs) != 1 || (needs[0].pattern != "") != looked {
			t.Errorf("%s gives %+v", named, needs)
		}
	}
}
