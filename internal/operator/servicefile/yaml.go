package servicefile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v4"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	maxFileBytes = 1 << 20
	// maxExpandedBytes bounds a file once its aliases are written out. Each node counts as its text and bytesPerNode more.
	maxExpandedBytes = 8 * maxFileBytes
	bytesPerNode     = 16
)

// load reads a file, but no more of it than is needed to tell that it is too large.
func load(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, maxFileBytes+1))
}

var (
	// falseSpace matches what looks like a space or like nothing, but is a letter to YAML. It comes with text pasted from a page.
	falseSpace = regexp.MustCompile(`[\x{a0}\x{1680}\x{2000}-\x{200b}\x{202f}\x{205f}\x{2060}\x{3000}\x{feff}]`)
	// disputedBreak matches what ends a line in YAML 1.1, and does not in YAML 1.2 or in an editor.
	disputedBreak = regexp.MustCompile(`[\x{85}\x{2028}\x{2029}]`)
	// version12 matches a directive that the library refuses, although it reads that version.
	version12 = regexp.MustCompile(`(?m)^%YAML +1\.2\b`)
	lineBreak = regexp.MustCompile(`\r\n?|\n`)
)

// documents returns a file's documents, without the empty ones. They have no aliases and no merge keys. If the file cannot be
// read to its end, there are none.
func (r *reader) documents(saved []byte) (documents []value) {
	if len(saved) > maxFileBytes {
		r.note(1, "the file is larger than %d KiB: is it the right one?", maxFileBytes>>10)
		return nil
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(encoding.Nop.NewDecoder()), saved)
	lines := lineBreak.Split(string(text), -1)
	for i, line := range lines {
		if err != nil || !utf8.ValidString(line) || strings.ContainsRune(line, 0) {
			r.note(i+1, "this line is not UTF-8 text: save the file as UTF-8")
			return nil
		} else if found := disputedBreak.FindString(line); found != "" {
			r.note(i+1, "this line has the line separator %+q: remove it, or write it like that in double quotes", found)
			return nil
		}
	}

	decoder := yaml.NewDecoder(bytes.NewReader(version12.ReplaceAll(text, []byte("%YAML 1.1"))))
	expansion := &expansion{reader: r, room: maxExpandedBytes, open: map[*yaml.Node]bool{}, aliased: map[*yaml.Node]bool{}}
	for len(r.problems) == 0 {
		var document yaml.Node
		if err := decoder.Decode(&document); err == io.EOF {
			return documents
		} else if err != nil {
			r.noteSyntaxError(err, lines)
		} else if root := (value{reader: r, node: expansion.expand(document.Content[0])}); !root.isNull() {
			root.line = root.node.Line
			documents = append(documents, root)
			expansion.noteUnusedAnchors(&document)
		}
	}
	return nil
}

func (r *reader) noteSyntaxError(err error, lines []string) {
	syntax, ok := errors.AsType[*yaml.LoadError](err)
	if !ok {
		r.note(1, "this is not YAML: %v", err)
		return
	}
	// The library stops at the first thing that cannot follow, which may be some lines after the cause.
	last := min(max(syntax.Mark.Line, 1), len(lines))
	first := last
	if syntax.ContextMark.Line > 0 {
		first = min(syntax.ContextMark.Line, last)
	}
	for line := last; line > 0; line-- {
		if text := strings.TrimLeft(lines[line-1], " "); text == "" || text[0] == '#' {
			continue
		} else if found := falseSpace.FindString(text); found != "" {
			r.note(line, "this line has %s: replace it with a plain space", describeSpace(found))
			return
		} else if line < last && line <= first {
			break
		}
	}
	why := syntax.Message
	switch {
	case strings.HasPrefix(strings.TrimLeft(lines[last-1], " "), "\t"):
		why = "indent with spaces, not tabs"
	case strings.Contains(why, "cannot start any token"):
		why = fmt.Sprintf("%.40q has something that starts with `, @ or %%: remove it, or put the value in quotes", strings.TrimSpace(lines[last-1]))
	case strings.Contains(why, "unknown anchor"):
		why += ": an anchor does not reach past ---, so write services that share one as a list; or put a value that starts with * in quotes"
	case strings.Contains(why, "incompatible YAML"):
		why = "the %YAML directive must name version 1.1 or 1.2"
	case first < last && syntax.ContextMsg != "":
		why += fmt.Sprintf(", %s that begins on line %d", syntax.ContextMsg, first)
	}
	r.note(last, "this is not YAML: %s", why)
}

func describeSpace(space string) string {
	letter, _ := utf8.DecodeRuneInString(space)
	if letter == '\u00a0' {
		return "a no-break space (U+00A0)"
	}
	return fmt.Sprintf("an unusual or invisible space (%U)", letter)
}

// An expansion writes out the aliases and merge keys of one file. The library does that only on the way to Go values, which have
// neither lines nor the text as it was written.
type expansion struct {
	*reader
	room    int                 // the bytes that are left of maxExpandedBytes
	open    map[*yaml.Node]bool // the nodes that are being written out
	aliased map[*yaml.Node]bool // the nodes that an alias has named
}

// noteUnusedAnchors finds the values that begin with &, which YAML takes for an anchor, together with the rest of that word.
func (e *expansion) noteUnusedAnchors(node *yaml.Node) {
	if node.Kind == yaml.ScalarNode && node.Anchor != "" && !e.aliased[node] && e.room >= 0 {
		e.note(node.Line, "&%.60s is a YAML anchor that nothing uses: remove it, or put a value that starts with & in quotes", node.Anchor)
	}
	for i, child := range node.Content {
		if isKey := node.Kind == yaml.MappingNode && i%2 == 0; !isKey {
			e.noteUnusedAnchors(child)
		}
	}
}

var plainTags = []string{"!!str", "!!int", "!!float", "!!bool", "!!null", "!!timestamp", "!!merge", "!!map", "!!seq"}

func (e *expansion) expand(node *yaml.Node) *yaml.Node {
	null := &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!null", Line: node.Line}
	if e.room < 0 {
		return null
	} else if e.room -= bytesPerNode + len(node.Value); e.room < 0 {
		e.note(node.Line, "with its aliases written out, the file is larger than %d MiB", maxExpandedBytes>>20)
		return null
	}
	if node.Kind == yaml.AliasNode {
		if e.open[node.Alias] {
			e.note(node.Line, "the alias *%s is inside its own anchor", node.Value)
			return null
		}
		e.aliased[node.Alias] = true
		return e.expand(node.Alias)
	}

	if node.Tag == "!" || !slices.Contains(plainTags, node.ShortTag()) {
		e.note(node.Line, "%s is a YAML tag, which has no meaning here: put a value that starts with ! in quotes", node.Tag)
	} else if found := falseSpace.FindString(node.Value); found != "" && node.Style == 0 {
		e.note(node.Line, "%+.60q has %s: replace it with a plain space or, if it is meant, put the value in quotes", node.Value, describeSpace(found))
	}
	e.open[node] = true
	defer delete(e.open, node)
	expanded := *node
	expanded.Content = nil
	for _, child := range node.Content {
		expanded.Content = append(expanded.Content, e.expand(child))
	}
	if node.Kind == yaml.MappingNode {
		expanded.Content = e.merge(expanded.Content)
	}
	return &expanded
}

// merge replaces the merge key among a section's keys and values. The section's own keys win, and then the earlier sections.
func (e *expansion) merge(pairs []*yaml.Node) (merged []*yaml.Node) {
	lineOf := map[string]int{}
	var sources []*yaml.Node
	for pair := range slices.Chunk(pairs, 2) {
		key, content := pair[0], pair[1]
		switch {
		case key.Kind != yaml.ScalarNode:
			e.note(key.Line, "a key must be a single value: put a value that starts with { or [ in quotes")
		case lineOf[key.Value] > 0:
			e.note(key.Line, "the key %.60s is also on line %d: keep one or, if another service begins here, put --- before it", key.Value, lineOf[key.Value])
		case key.ShortTag() != "!!merge":
			merged = append(merged, pair...)
		case content.Kind == yaml.SequenceNode:
			sources = content.Content
		default:
			sources = pair[1:]
		}
		lineOf[key.Value] = key.Line
	}
	for _, source := range sources {
		if source.Kind != yaml.MappingNode {
			e.note(lineOf["<<"], "<< must be a section such as *defaults, or a list of sections")
			continue
		}
		for pair := range slices.Chunk(source.Content, 2) {
			if key := pair[0]; lineOf[key.Value] == 0 {
				lineOf[key.Value] = key.Line
				merged = append(merged, pair...)
			}
		}
	}
	return merged
}
