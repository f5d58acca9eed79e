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
	"unicode/utf8"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/lexer"
	"github.com/goccy/go-yaml/parser"
	"github.com/goccy/go-yaml/token"

	"github.com/fleetwave/fleetwave/api"
)

type problem struct {
	line    int
	message string
}

// A reader gathers a file's problems, and remembers the line of each key.
type reader struct {
	lines    map[string]int // by the key's full path, such as run.health.http
	problems []problem
}

// parse returns the file's documents, of which there may be none.
func (r *reader) parse(text []byte) (documents []value) {
	fail := func(line int, format string, args ...any) {
		r.problems = append(r.problems, problem{line, fmt.Sprintf(format, args...)})
	}
	if !utf8.Valid(text) {
		fail(1, "this is not a text file")
		return nil
	}
	// The library takes a byte order mark for a part of the first key, and misreads a value that goes on after a CR.
	text = []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(strings.TrimPrefix(string(text), "\ufeff")))
	if line := lineWithLostTab(string(text)); line > 0 {
		fail(line, `a value has a tab: write it as \t in double quotes, or use spaces`)
		return nil
	}
	file, err := parser.ParseBytes(text, 0)
	if syntax, isSyntax := errors.AsType[yaml.Error](err); isSyntax && syntax.GetToken() != nil {
		why := syntax.GetMessage()
		if strings.Contains(why, "\t") {
			why = "indent with spaces, not tabs"
		}
		fail(syntax.GetToken().Position.Line, "this is not YAML: %s", why)
	} else if err != nil {
		fail(1, "this is not YAML: %v", err)
	} else {
		for _, document := range file.Docs {
			if document.Body != nil {
				documents = append(documents, value{reader: r, node: document.Body, line: 1})
			}
		}
	}
	return documents
}

// lineWithLostTab returns the line of a value with a tab that the library would misread, or zero. It drops one that is not quoted, and
// loses its place after one in double quotes.
func lineWithLostTab(text string) int {
	for _, t := range lexer.Tokenize(text) {
		tabs := strings.Count(strings.TrimSpace(t.Origin), "\t")
		if t.Type == token.DoubleQuoteType && tabs > 0 || t.Type != token.SingleQuoteType && t.Type != token.InvalidType && tabs > strings.Count(t.Value, "\t") {
			return t.Position.Line
		}
	}
	return 0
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
	return 1
}

// A value is one node of the file. If it is read as the wrong type, it records a problem and returns the zero value.
type value struct {
	*reader
	node ast.Node
	path string
	line int
}

func (v value) complain(format string, args ...any) {
	// Record only the first problem with a value, since later ones follow from it.
	subject := v.path + " "
	if v.path == "" {
		subject = "the file "
	}
	if n := len(v.problems); n == 0 || !strings.HasPrefix(v.problems[n-1].message, subject) {
		v.problems = append(v.problems, problem{v.line, subject + fmt.Sprintf(format, args...)})
	}
}

func (v value) mismatch(want string) {
	switch v.node.(type) {
	case *ast.AnchorNode, *ast.AliasNode, *ast.TagNode:
		v.complain("uses a YAML anchor, alias or tag: write the value out, in quotes if it starts with & * or !")
	default:
		v.complain("must be %s", want)
	}
}

func (v value) entries() iter.Seq2[string, value] {
	return func(yield func(string, value) bool) {
		switch node := v.node.(type) {
		case *ast.NullNode:
		case *ast.MappingNode:
			for _, pair := range node.Values {
				key := pair.Key.GetToken()
				entry := value{v.reader, pair.Value, strings.TrimPrefix(v.path+"."+key.Value, "."), key.Position.Line}
				v.lines[entry.path] = entry.line
				if !yield(key.Value, entry) {
					return
				}
			}
		default:
			v.mismatch("a section, with a `key: value` on each line")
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
		} else if i := slices.IndexFunc(names, func(name string) bool { return editDistance(name, key) <= 2 }); i >= 0 {
			entry.complain("is not a known key: did you mean %s?", names[i])
		} else {
			entry.complain("is not a known key: the keys here are %s", strings.Join(names, ", "))
		}
	}
}

func (v value) isList() bool { return v.node != nil && v.node.Type() == ast.SequenceType }

func (v value) isSection() bool { return v.node != nil && v.node.Type() == ast.MappingType }

// isEmpty reports whether a key has no value, or a list or a section with nothing in it.
func (v value) isEmpty() bool {
	switch node := v.node.(type) {
	case *ast.SequenceNode:
		return len(node.Values) == 0
	case *ast.MappingNode:
		return len(node.Values) == 0
	}
	return v.node.Type() == ast.NullType
}

// items returns the elements of a list. A single value counts as a list of one.
func (v value) items() []value {
	list, ok := v.node.(*ast.SequenceNode)
	if !ok {
		return []value{v}
	}
	if len(list.Values) == 0 {
		v.complain("is an empty list: give it a value, or leave it out")
	}
	var items []value
	for _, node := range list.Values {
		items = append(items, value{v.reader, node, v.path, node.GetToken().Position.Line})
	}
	return items
}

// The library misreads two things in a value of several lines. It takes a comment after a line that begins with a dash for a part of the
// value, and a shell would then skip the lines after it. And it drops the space after a quotation mark that begins a line.
var (
	comment        = regexp.MustCompile(`\s#`)
	quoteOpensLine = regexp.MustCompile(`\S\s*\n\s*('')+[ \t]`)
)

// text returns a scalar exactly as it was written, so that 1.10 and 007 do not become numbers on the way.
func (v value) text() string {
	switch node := v.node.(type) {
	case *ast.StringNode:
		if t := node.GetToken(); t.Type == token.StringType && comment.MatchString(node.Value) {
			v.complain("has a comment inside it: move the comment above the key, or quote the value")
		} else if t.Type == token.SingleQuoteType && quoteOpensLine.MatchString(t.Origin) {
			v.complain("has a line that begins with a quotation mark and a space: join it to the line before")
		}
		return node.Value
	case *ast.LiteralNode:
		return node.Value.Value
	case *ast.IntegerNode, *ast.FloatNode, *ast.BoolNode, *ast.InfinityNode, *ast.NanNode:
		return node.GetToken().Value
	case *ast.NullNode:
		v.complain("has no value: give it one, or leave it out")
	default:
		v.mismatch("a single value")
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
