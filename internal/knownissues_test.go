package internal

import (
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A knownBug is what the page in its folder says of it.
type knownBug struct {
	folder, summary, kind string
	ids                   []string
}

// bugKinds are in the order of their harm.
var bugKinds = []struct{ name, heading, explanation string }{
	{"lost data", "Lost data", "Decisions or a program's files can be lost, or be out of its reach."},
	{"wrong answer", "Wrong answers", "Fleetwave does or says something that is not right."},
	{"security", "Security", "A stolen key or a determined stranger can do more harm than it should. [Security](docs/SECURITY.md) has the whole picture."},
	{"delay", "Delays and refusals", "Nothing is lost, but somebody waits, or is refused."},
	{"limit", "Limits", "No way is known to remove these. [The promises](docs/GUARANTEES.md) state them."},
}

var bugPage = regexp.MustCompile(`^# ([A-Z0-9, ]+): (.+)\n\n(?s:.{40,})\nKind: ([a-z ]+)\n\nReproduces: (?:always|usually|outside CI)\n`)

func knownBugs(t *testing.T) (bugs []knownBug) {
	for _, page := range glob(t, "test/knownbugs/*/README.md") {
		match := bugPage.FindStringSubmatch(readFile(t, page))
		if match == nil {
			t.Errorf("%s must have a title, a description, a kind and a line `Reproduces`, as test/knownbugs/README.md says", page)
			continue
		}
		bugs = append(bugs, knownBug{folder: path.Dir(page), ids: strings.Split(match[1], ", "), summary: match[2], kind: match[3]})
	}
	return bugs
}

func TestTheListOfKnownIssuesIsCurrent(t *testing.T) {
	left := knownBugs(t)
	const heading = "\n## Known issues\n"
	want, _, _ := strings.Cut(readFile(t, "README.md"), heading)
	want += heading + "\nThese are the open bugs, worst first. Each links to its description and to a test that is expected to fail. " +
		"[Some others](journal/open-without-a-test.md) have no test yet. `make docs` generates this section.\n"
	for _, kind := range bugKinds {
		want += fmt.Sprintf("\n### %s\n\n%s\n\n", kind.heading, kind.explanation)
		left = slices.DeleteFunc(left, func(b knownBug) bool {
			if b.kind == kind.name {
				want += fmt.Sprintf("- %s ([%s](%s))\n", b.summary, strings.Join(b.ids, ", "), b.folder)
			}
			return b.kind == kind.name
		})
	}
	for _, b := range left {
		t.Errorf("%s has the unknown kind %q", b.folder, b.kind)
	}
	if *rewrite {
		if err := os.WriteFile("../README.md", []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if readFile(t, "README.md") != want {
		t.Error("the known issues in README.md are stale: run `make docs`")
	}
}

func TestEveryOpenRegressionScriptIsAKnownIssue(t *testing.T) {
	bugs := knownBugs(t)
	for _, id := range strings.Fields(readFile(t, "test/regressions/open.txt")) {
		if !slices.ContainsFunc(bugs, func(b knownBug) bool { return slices.Contains(b.ids, id) }) {
			t.Errorf("no page in test/knownbugs has %s in its title", id)
		}
	}
}
