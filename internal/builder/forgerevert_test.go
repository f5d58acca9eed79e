package builder

import (
	"strings"
	"testing"
)

func TestARevertByAForgesButtonCountsIfItLeavesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		merge, revert string
		keeps         bool
	}{
		"a merge request":    {merge: "Merge branch 'a'\n\nSee merge request corvane/web!42", revert: "Revert \"Add a\"\n\nThis reverts merge request !42"},
		"a pull request":     {merge: "Merge pull request #42 from corvane/a", revert: "Revert \"Add a\" (#44)\n\nReverts corvane/web#42"},
		"a squashed request": {merge: "Add it (#42)", revert: "Revert \"Add a\" (#44)\n\nReverts corvane/web#42"},
		"only a title":       {merge: "Add a (#42)", revert: "Revert \"Add a\" (#44)"},
		"a merge's title":    {merge: "Merge pull request #42 from corvane/a\n\nAdd a", revert: "Revert \"Add a\""},
		"another title":      {merge: "Add it (#42)", revert: "revert: add it (#44)\n\nReverts corvane/web#42"},
		"Gitea's":            {merge: "Add a (#42)", revert: "revert ID\n\nrevert Add a (#42)"},
		"a part, by Gitea":   {merge: "Add a (#42)", revert: "revert ID\n\nrevert Add a (#42)", keeps: true},
		"a part":             {merge: "Add a (#42)", revert: "Revert \"Add a\" (#44)", keeps: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newRevertWorld(t)
			w.write("c.txt", "bad")
			w.write("b.txt", "bad")
			bad := w.commit(c.merge)
			w.write("other.txt", "sound")
			namesake := w.commit(strings.Replace(c.merge, "42", "43", 1))
			if w.git("rm", "c.txt"); !c.keeps {
				w.git("rm", "b.txt")
			}
			revert := w.commit(strings.Replace(c.revert, "ID", bad, 1))
			w.git("push", "origin", "main")

			m, release := w.builder(Config{}).mirror(w.service.Source.Repository)
			defer release()
			tip, err := m.fetch(t.Context(), w.service.Source)
			if err != nil {
				t.Fatal(err)
			}
			later, err := m.commitsAfter(t.Context(), w.job(bad), tip)
			if counts := FindRevert(records(later), bad) == revert; err != nil || counts == c.keeps {
				t.Errorf("that it counts is %v, and the error is %v", counts, err)
			}
			if FindRevert(records(later), namesake) != "" {
				t.Error("it counts for a later request with the same title")
			}
		})
	}
}
