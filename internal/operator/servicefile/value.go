package servicefile

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/fleetwave/fleetwave/api"
)

type problem struct {
	line    int
	message string
}

// A reader gathers a file's problems, and remembers the line of each key.
type reader struct {
	lines    map[string]int // by the key's full path, such as run.health.http; under "" is the first line
	problems []problem
	family   family // what for_each says
}

// maxProblems is the most that are reported, and each is cut short too. One mistake under an anchor could otherwise fill many screens.
const maxProblems = 50

func (r *reader) note(line int, format string, args ...any) {
	if p := (problem{line, fmt.Sprintf("%.1000s", fmt.Sprintf(format, args...))}); len(r.problems) < maxProblems && !slices.Contains(r.problems, p) {
		r.problems = append(r.problems, p)
	}
}

// errorIn returns the problems in the order of their lines, or nil if there are none.
func (r *reader) errorIn(filename string) error {
	slices.SortStableFunc(r.problems, func(a, b problem) int { return cmp.Compare(a.line, b.line) })
	var errs []error
	for _, p := range r.problems {
		errs = append(errs, fmt.Errorf("%s:%d: %s", filename, p.line, p.message))
	}
	return errors.Join(errs...)
}

// keyPath matches a message's first word, and any path in it, such as rollout.compare[1].query.
var keyPath = regexp.MustCompile(`^[a-z_]+(\.[a-z_]+|\[\d+])*|[a-z_]+(\.[a-z_]+|\[\d+])+`)

// lineOfSubject returns the line of the first key that a message names. If the file lacks that key, it returns the line
// of the section that should have it.
func (r *reader) lineOfSubject(message string) int {
	for _, path := range keyPath.FindAllString(message, -1) {
		for ; path != ""; path = path[:max(0, strings.LastIndexByte(path, '.'))] {
			if line, ok := r.lines[path]; ok {
				return line
			}
		}
	}
	return r.lines[""]
}

// A value is one node of the file. If it is read as the wrong type, it records a problem and returns the zero value.
type value struct {
	*reader
	node *yaml.Node
	path string
	line int
}

func (v value) complain(format string, args ...any) {
	// Record only the first problem with a value, since later ones follow from it.
	subject := fmt.Sprintf("%.200s ", v.path)
	if v.path == "" {
		subject = "the file "
	}
	if n := len(v.problems); n == 0 || v.problems[n-1].line != v.line || !strings.HasPrefix(v.problems[n-1].message, subject) {
		v.note(v.line, "%s%s", subject, fmt.Sprintf(format, args...))
	}
}

func (v value) entries() iter.Seq2[string, value] {
	return func(yield func(string, value) bool) {
		if !v.isSection() {
			if v.isNull() { // A template that has failed leaves this, and the section's defaults are seldom what was meant.
				v.complain("has nothing under it: fill it in, or leave it out")
			} else {
				v.complain("must be a section, with a `key: value` on each line")
			}
			return
		}
		for pair := range slices.Chunk(v.node.Content, 2) {
			key := pair[0]
			entry := value{v.reader, pair[1], strings.TrimPrefix(v.path+"."+key.Value, "."), key.Line}
			v.lines[entry.path] = entry.line
			if !yield(key.Value, entry) {
				return
			}
		}
	}
}

// fields maps each key of a section to the function that reads its value.
type fields map[string]func(value)

func (v value) fields(known fields) {
	names := slices.Sorted(maps.Keys(known))
	for key, entry := range v.entries() {
		if read := known[key]; read != nil {
			read(entry)
		} else if v.path == "" && strings.HasPrefix(key, "x-") {
			continue // This is a place for anchors.
		} else if i := slices.IndexFunc(names, func(name string) bool { return editDistance(name, key) <= 2 }); i >= 0 {
			entry.complain("is not a known key: did you mean %s?", names[i])
		} else {
			entry.complain("is not a known key: the keys here are %s", strings.Join(names, ", "))
		}
	}
}

func (v value) isList() bool { return v.node.Kind == yaml.SequenceNode }

func (v value) isSection() bool { return v.node.Kind == yaml.MappingNode }

func (v value) isNull() bool { return v.node.ShortTag() == "!!null" }

// isEmpty reports whether a key has no value, or a list or a section with nothing in it.
func (v value) isEmpty() bool {
	return v.isNull() || v.node.Kind != yaml.ScalarNode && len(v.node.Content) == 0
}

// items returns the elements of a list. A single value counts as a list of one.
func (v value) items() []value {
	if !v.isList() {
		return []value{v}
	}
	if v.isEmpty() {
		v.complain("is an empty list: give it a value, or leave it out")
	}
	var items []value
	for _, node := range v.node.Content {
		items = append(items, value{v.reader, node, v.path, node.Line})
	}
	return items
}

// text returns a scalar exactly as it was written, so that 1.10 and 007 do not become numbers on the way.
func (v value) text() string {
	switch {
	case v.isNull():
		v.complain("has no value: give it one, or leave it out")
	case v.node.Kind != yaml.ScalarNode:
		v.complain("must be a single value")
	default:
		return v.node.Value
	}
	return ""
}

func (v value) texts() (texts []string) {
	for _, item := range v.items() {
		texts = append(texts, item.text())
	}
	return texts
}

func (v value) oneOf(choices ...string) string {
	text := v.text()
	if v.node.ShortTag() == "!!bool" { // YAML also has True and TRUE.
		text = strings.ToLower(text)
	}
	if !slices.Contains(choices, text) {
		v.complain("is %q, and must be one of %s", text, strings.Join(choices, ", "))
	}
	return text
}

func (v value) millis(least int64) int64 {
	d, err := time.ParseDuration(v.text())
	if err != nil {
		v.complain("is %q, and must be a duration such as 500ms, 5s or 2m", v.text())
	} else if d.Milliseconds() < least {
		v.complain("must be at least %dms", least)
	}
	return d.Milliseconds()
}

func (v value) count() uint32 {
	n, err := strconv.ParseUint(v.text(), 10, 32)
	if err != nil || n == 0 {
		v.complain("is %q, and must be a whole number from 1 up", v.text())
	}
	return uint32(n)
}

func (v value) number() float64 {
	n, err := strconv.ParseFloat(v.text(), 64)
	if err != nil || math.IsNaN(n) {
		v.complain("is %q, and must be a number", v.text())
	}
	return n
}

var size = regexp.MustCompile(`^(\d{1,6}(?:\.\d+)?) ?([KMGT])(i?)B?$`)

// ParseSize reads a size, in which MB is a power of ten and MiB a power of two. It returns zero if the text is none.
func ParseSize(text string) int64 {
	parts := size.FindStringSubmatch(text)
	if parts == nil {
		return 0
	}
	number, _ := strconv.ParseFloat(parts[1], 64)
	base := map[string]float64{"": 1000, "i": 1024}[parts[3]]
	return int64(number * math.Pow(base, float64(1+strings.Index("KMGT", parts[2]))))
}

func (v value) bytes() int64 {
	if n := ParseSize(v.text()); n > 0 {
		return n
	}
	v.complain("is %q, and must be a size such as 512MiB or 2GB", v.text())
	return 0
}

func (v value) millicores() int64 {
	cores, err := strconv.ParseFloat(v.text(), 64)
	if err != nil || !(cores >= 0.001 && cores < 1e9) {
		v.complain("is %q, and must be a number of cores such as 0.5 or 2", v.text())
		return 0
	}
	return int64(math.Round(cores * 1000))
}

func (v value) percent() float64 {
	p, err := strconv.ParseFloat(strings.TrimSuffix(v.text(), "%"), 64)
	if err != nil || !(p > 0 && p <= 100) {
		v.complain("has %q, and must have percentages above 0 and up to 100", v.text())
	}
	return p
}

// amount reads a number of hosts, or a share of them.
func (v value) amount() *api.Amount {
	if strings.HasSuffix(v.text(), "%") {
		return &api.Amount{Percent: v.percent()}
	}
	n, err := strconv.ParseUint(v.text(), 10, 24)
	if err != nil || n == 0 {
		v.complain("is %q, and must be a number of hosts such as 2, or a share such as 10%%", v.text())
	}
	return &api.Amount{Hosts: uint32(n)}
}

// editDistance is the Levenshtein distance between two strings.
func editDistance(a, b string) int {
	row := make([]int, len(b)+1)
	for j := range row {
		row[j] = j
	}
	for i := range len(a) {
		diagonal := row[0]
		row[0]++
		for j := range len(b) {
			if a[i] != b[j] {
				diagonal++
			}
			diagonal, row[j+1] = row[j+1], min(diagonal, row[j]+1, row[j+1]+1)
		}
	}
	return row[len(b)]
}
