package internal

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var repository = os.DirFS("..")

func readFile(t *testing.T, name string) string {
	t.Helper()
	text, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// glob fails the test if a pattern matches nothing, so that a moved folder cannot turn a check off.
func glob(t *testing.T, patterns ...string) (names []string) {
	t.Helper()
	for _, pattern := range patterns {
		found, _ := fs.Glob(repository, pattern)
		if len(found) == 0 {
			t.Fatalf("nothing matches %s", pattern)
		}
		names = append(names, found...)
	}
	return names
}

// documents lists the pages that describe the present code. The journal is not among them, since it may cite code that has gone.
func documents(t *testing.T) []string {
	return glob(t, "README.md", "CONTRIBUTING.md", "examples/README.md", "docs/*.md",
		"internal/lab/*.md", "internal/lab/breakin/README.md", "scenarios/README.md")
}

// captures returns the first group of every match.
func captures(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return found
}

var sourceFolders = []string{"api", "cmd", "deploy", "docs", "examples", "internal", "scenarios", "test"}

func sourcePaths(t *testing.T) (names []string) {
	for _, folder := range sourceFolders {
		err := fs.WalkDir(repository, folder, func(name string, _ fs.DirEntry, err error) error {
			names = append(names, name)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return names
}

func TestLinksInDocumentsLeadSomewhere(t *testing.T) {
	markdown := glob(t, "CHANGELOG.md", "test/check/README.md", "journal/*.md", "journal/bugs/*.md", "test/knownbugs/README.md", "test/regressions/README.md")
	bugs, _ := fs.Glob(repository, "test/knownbugs/*/README.md")
	markdown = append(markdown, bugs...)
	punctuation := regexp.MustCompile(`[^a-z0-9 _-]`)
	for _, document := range append(documents(t), markdown...) {
		for _, link := range captures(`\]\(([^):]+)\)`, readFile(t, document)) {
			file, anchor, _ := strings.Cut(link, "#")
			target := document
			if file != "" {
				target = path.Join(path.Dir(document), file)
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s links to %s, which does not exist", document, link)
				continue
			}
			isAnchor := func(heading string) bool {
				return anchor == strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
			}
			if anchor != "" && !slices.ContainsFunc(captures(`(?m)^#+ (.*)$`, readFile(t, target)), isAnchor) {
				t.Errorf("%s links to %s, which has no such heading", document, link)
			}
		}
	}
}

func TestTheJournalListsEveryEntry(t *testing.T) {
	index := readFile(t, "journal/README.md")
	for _, entry := range glob(t, "journal/*.md") {
		if name := path.Base(entry); name != "README.md" && !strings.Contains(index, "("+name+")") {
			t.Errorf("journal/README.md does not link to %s", name)
		}
	}
}

// A document may give a path in full or, for a Go file, only its last elements. A capital letter marks a placeholder.
func TestDocumentsCiteOnlyPathsThatExist(t *testing.T) {
	paths := sourcePaths(t)
	fullPath := `(?:[ \x60]|\./)((?:` + strings.Join(sourceFolders, "|") + `)/[a-z0-9_./-]*[a-z0-9])[\s\x60]`
	goFile := `\x60([a-z0-9_/ -]+\.go)\x60`
	for _, document := range documents(t) {
		text := readFile(t, document)
		for _, cited := range append(captures(fullPath, text), captures(goFile, text)...) {
			if !slices.ContainsFunc(paths, func(name string) bool { return strings.HasSuffix("/"+name, "/"+cited) }) {
				t.Errorf("%s cites %s, which does not exist", document, cited)
			}
		}
	}
}

func TestDocumentsCiteOnlyTestsThatExist(t *testing.T) {
	exists := map[string]bool{} // each test, by its name alone and as package.Name
	for _, file := range sourcePaths(t) {
		if strings.HasSuffix(file, "_test.go") {
			for _, test := range captures(`(?m)^func (\w+)\(`, readFile(t, file)) {
				exists[test] = true
				exists[path.Base(path.Dir(file))+"."+test] = true
			}
		}
	}
	for _, document := range documents(t) {
		for _, cited := range captures(`\x60((?:\w+\.)?(?:Test|Fuzz|Benchmark)[A-Z]\w*)\x60`, readFile(t, document)) {
			if !exists[cited] {
				t.Errorf("%s cites %s, which does not exist", document, cited)
			}
		}
	}
}

// In a promise's list of tests, a bare name is a fault scenario, a script or a planted bug.
func TestGuaranteesCiteOnlyScenariosThatExist(t *testing.T) {
	bugs := readFile(t, "internal/lab/mutation/bugs.go")
	lists := captures(`(?m)^- \*\*Tested by\*\*(.*(?:\n  .*)*)`, readFile(t, "internal/lab/TESTS.md"))
	if len(lists) < 11 {
		t.Fatalf("internal/lab/TESTS.md has %d lists of tests, for eleven promises", len(lists))
	}
	for _, cited := range captures(`\x60([a-z0-9*-]+)\x60`, strings.Join(lists, "\n")) {
		scenarios, _ := fs.Glob(repository, "scenarios/faults/"+cited+".yaml")
		scripts, _ := fs.Glob(repository, "cmd/fleetwave/testdata/"+cited+".txtar")
		if len(scenarios) == 0 && len(scripts) == 0 && !strings.Contains(bugs, `"`+cited+`"`) {
			t.Errorf("internal/lab/TESTS.md cites %s, which is no scenario, script or planted bug", cited)
		}
	}
}

func TestEachKnownBugHasADescriptionAndAReproduction(t *testing.T) {
	reproduction := regexp.MustCompile(`^test/knownbugs/[^/]+/([^/]+\.(sh|py)|testdata/.+_test\.go)$`) // what test/knownbugs/run plays
	files := map[string][]string{}                                                                     // by the bug's folder
	err := fs.WalkDir(repository, "test/knownbugs", func(name string, entry fs.DirEntry, err error) error {
		if parts := strings.Split(name, "/"); err == nil && !entry.IsDir() && len(parts) > 3 {
			folder := path.Join(parts[:3]...)
			files[folder] = append(files[folder], name)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for folder, names := range files {
		page, _ := fs.ReadFile(repository, folder+"/README.md")
		if !bugPage.Match(page) {
			t.Errorf("%s/README.md must say what goes wrong, and whether that reproduces", folder)
		}
		if strings.Contains(string(page), "\nReproduces: outside CI\n") {
			glob(t, "test/regressions/"+path.Base(folder)+"-*.py")
		} else if !slices.ContainsFunc(names, reproduction.MatchString) {
			t.Errorf("%s has no reproduction: if the bug is fixed, delete the whole folder", folder)
		}
	}
}
