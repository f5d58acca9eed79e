package fleet

import (
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
)

// maxChoices bounds the braces and double stars of one pattern, since matching may try every combination of them.
const maxChoices = 8

const patternSigns = `*?[{\`

var (
	doubleStars = regexp.MustCompile(`\*\*+`)
	// foreignSyntax matches what means something to other tools, and would match nothing here: a regular expression's anchors, a
	// backslash between folders, a class such as [:digit:], a shell's +(a|b) and {1..3}, and several patterns in one entry.
	foreignSyntax = regexp.MustCompile(`^[\^:!]|\$$|\\\w|\[:|[@+?*!]\(|\||\{\w+\.\.\w+\}|, |^\s|\s$|\n`)
)

// Paths is source.paths, which picks files of a repository. A pattern that matches a folder matches all that is in it. The last
// entry that matches a file decides. Without any, a file is covered only if no entry includes anything.
type Paths struct {
	entries  []pathEntry
	includes bool
}

type pathEntry struct {
	literal, glob         string
	excludes, onlyFolders bool
}

// ParsePaths reads source.paths. An entry that checkPaths refuses still matches the file of that very name.
func ParsePaths(entries []string) (p Paths) {
	for _, text := range entries {
		text, excludes := strings.CutPrefix(text, "!")
		clean := path.Clean(text)
		p.entries = append(p.entries, pathEntry{clean, crossFolders(clean), excludes, strings.HasSuffix(text, "/")})
		p.includes = p.includes || !excludes
	}
	return p
}

// crossFolders lets a double star that is only a part of a name, as in **.py, stand for folders too.
func crossFolders(pattern string) string {
	names := strings.Split(pattern, "/")
	for i, name := range names {
		if name != "**" {
			names[i] = doubleStars.ReplaceAllString(name, "{*,*/**/*}")
		}
	}
	return strings.Join(names, "/")
}

// Covers reports whether a file is one of the service's.
func (p Paths) Covers(file string) bool { return p.covers(file, false) }

// CoversSubmodule is Covers for a submodule, whose files are unknown: it is enough that some of them may be covered.
func (p Paths) CoversSubmodule(folder string) bool { return p.covers(folder, true) }

func (p Paths) covers(file string, submodule bool) bool {
	for _, e := range slices.Backward(p.entries) {
		if e.matches(file, submodule) || (submodule && !e.excludes && e.reachesInto(file)) {
			return !e.excludes
		}
	}
	return !p.includes
}

func (e pathEntry) matches(file string, isFolder bool) bool {
	if e.onlyFolders && !isFolder {
		file = path.Dir(file)
	}
	for ; file != "."; file = path.Dir(file) {
		if matched, _ := doublestar.Match(e.glob, file); matched || file == e.literal { // A name may have brackets, as app/[id] has.
			return true
		}
	}
	return e.literal == "."
}

// reachesInto reports whether the entry may match something in a folder: some beginning of its pattern matches that folder.
func (e pathEntry) reachesInto(folder string) bool {
	open := 0
	for i, char := range e.glob {
		switch char {
		case '{':
			open++
		case '}':
			open = max(0, open-1)
		case '/':
			if matched, _ := doublestar.Match(e.glob[:i]+strings.Repeat("}", open), folder); matched {
				return true
			}
		}
	}
	return strings.HasPrefix(e.literal, folder+"/")
}

func checkPaths(key string, entries []string) error {
	var problems []error
	for _, entry := range entries {
		pattern := strings.TrimPrefix(entry, "!")
		switch {
		case !filepath.IsLocal(pattern):
			problems = append(problems, fmt.Errorf("%s has %q, and must have paths inside the repository", key, entry))
		case !doublestar.ValidatePattern(pattern) || foreignSyntax.MatchString(pattern):
			problems = append(problems, fmt.Errorf("%s has %q, which is not one pattern: "+
				"put / between folders, and use only *, **, ?, [a-z] and {a,b}, or ? in place of an odd character", key, entry))
		case strings.Count(pattern, "{")+strings.Count(pattern, "**") > maxChoices:
			problems = append(problems, fmt.Errorf("%s has %q, with over %d of { and **: split it", key, entry, maxChoices))
		}
	}
	if p := ParsePaths(entries); p.includes && p.entries[0].excludes {
		problems = append(problems, fmt.Errorf("%s begins with %q, which excludes nothing, since later entries override "+
			"earlier ones: move it down or, to start from all files, put ** first", key, entries[0]))
	}
	return errors.Join(problems...)
}

// Places returns, for each entry that includes something, the file or folder that it names before any pattern.
func (p Paths) Places() (places []string) {
	for _, e := range p.entries {
		place := e.literal
		if strings.ContainsAny(place, patternSigns) {
			place, _ = doublestar.SplitPattern(place)
		}
		if !e.excludes && place != "." {
			places = append(places, place)
		}
	}
	return places
}

// Patterns returns, by its text, each entry that includes files by a pattern, as if it were the only one.
func (p Paths) Patterns() map[string]Paths {
	patterns := map[string]Paths{}
	for _, e := range p.entries {
		if !e.excludes && strings.ContainsAny(e.literal, patternSigns) {
			patterns[e.literal] = Paths{[]pathEntry{e}, true}
		}
	}
	return patterns
}
