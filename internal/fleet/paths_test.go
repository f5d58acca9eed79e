package fleet

import (
	"strings"
	"testing"
)

func TestPathsCoverWhatTheirAuthorsMean(t *testing.T) {
	for _, c := range []struct{ paths, covered, others string }{
		{"", "a b/c", ""},
		{".", "a b/c", ""},
		{"./app/", "app/a app/.b/c", "app apps/a b/app"},
		{"app/**", "app/a app/b/c", "apps/a"},
		{"*.py", "a.py", "b/a.py"},
		{"**.py", "a.py b/a.py b/c/.d/a.py", "a.pyc"},
		{"app/**.py", "app/a.py app/b/c/a.py", "b/a.py"},
		{"app/**/*.{py,html}", "app/a.py app/b/a.html", "app/a.js"},
		{"{app,lib}/**", "app/a lib/b/c", "docs/a"},
		{"{app/**,go.mod}", "app/a/b go.mod", "docs/a"},
		{"lib*", "lib1/a", "a/lib1"},
		{"app/[id] app/(shop)", "app/[id]/page app/(shop)/page", "app/other/page"},
		{"v[!0-4]", "v5/a", "v1/a"},
		{"!docs !**.md", "a b/c", "docs/a b/c.md"},
		{"docs/** !docs/**/*.json docs/api/spec.json", "docs/a docs/api/spec.json", "docs/api/other.json a"},
	} {
		entries := strings.Fields(c.paths)
		if err := checkPaths("source.paths", entries); err != nil {
			t.Error(err)
		}
		for want, files := range map[bool]string{true: c.covered, false: c.others} {
			for file := range strings.FieldsSeq(files) {
				if ParsePaths(entries).Covers(file) != want {
					t.Errorf("%q covers %s: %t", c.paths, file, !want)
				}
			}
		}
	}
}

func TestPathsInsideASubmoduleCoverIt(t *testing.T) {
	p := ParsePaths([]string{"vendor/lib/src/**", "!vendor/lib/src/docs"})
	if !p.CoversSubmodule("vendor/lib") || p.CoversSubmodule("vendor/other") || p.Covers("vendor/lib") {
		t.Error("a new version of vendor/lib, and only that, changes the service")
	}
}

func TestPathsThatWouldMatchNothingAreRefused(t *testing.T) {
	for _, entries := range [][]string{
		{"/app"}, {"../app"}, {""}, {"!"}, {`app\lib`}, {"^app/.*"}, {`.*\.py$`}, {"*.+(py|js)"}, {"app/{a,b"}, {"v[0-"}, {"[[:digit:]]"},
		{"app, lib"}, {"*.{py, js}"}, {"v{1..3}"}, {"app\nlib"}, {":!docs"}, {"!docs", "app"}, {strings.Repeat("{a,b}", maxChoices+1)},
	} {
		if checkPaths("source.paths", entries) == nil {
			t.Errorf("%q is accepted", entries)
		}
	}
}

func TestAPatternMayReachIntoASubmodule(t *testing.T) {
	for pattern, want := range map[string]bool{
		"**/*.py": true, "**.py": true, "vendor/*/src": true, "vendor/**/*.py": true, "{vendor,app}/lib/x": true, "{vendor/lib/x,app}": true,
		"*.py": false, "app/**": false, "vendor/*.py": false, "app/{a/b,c}": false, "{app/a,lib/b}": false,
	} {
		if ParsePaths([]string{pattern}).CoversSubmodule("vendor/lib") != want {
			t.Errorf("%s reaches into it: %t", pattern, !want)
		}
	}
}
