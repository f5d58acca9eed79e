package cli

import (
	"fmt"
	"math"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

const (
	// defaultColumns is how wide a table may be, unless $COLUMNS says otherwise.
	defaultColumns = 100
	columnGap      = 2
	// minProseWidth is the least room that is worth wrapping the last column in. With less, it goes on lines of its own.
	minProseWidth = 30
	// minCutWidth is how narrow a column may be cut, to make room. It leaves a date and time whole.
	minCutWidth = 19
	proseIndent = 4
)

// A table is rows of cells, to be lined up. Its last column may hold sentences, which are wrapped and never cut.
type table [][]string

func newTable(headings ...string) *table {
	if len(headings) == 0 {
		return &table{}
	}
	return &table{headings}
}

// addf adds a row of a label and a sentence.
func (t *table) addf(label, format string, args ...any) { t.add(label, fmt.Sprintf(format, args...)) }

func (t *table) add(cells ...any) {
	row := make([]string, len(cells))
	for i, cell := range cells {
		row[i] = strings.NewReplacer("\n", " ", "\t", " ").Replace(fmt.Sprint(cell))
	}
	*t = append(*t, row)
}

func (t *table) String() string { return strings.Join(t.lines(), "\n") }

// oneLineEach writes a table with headings so that no row is folded. To make room for the last column it leaves out the optional
// ones, in the order given, and then cuts what is still too long. It ends with where to find the rest, if it cut anything.
func (t *table) oneLineEach(restIsIn string, optional ...string) string {
	room, fits := t.roomForLastColumn, t.lastColumnFits
	for ; len(optional) > 0 && room() < minProseWidth && !fits(room()); optional = optional[1:] {
		column := slices.Index((*t)[0], optional[0])
		for i, row := range *t {
			(*t)[i] = slices.Delete(row, column, column+1)
		}
	}
	last := max(room(), minProseWidth)
	if fits(last) {
		return t.String()
	}
	for _, row := range *t {
		row[len(row)-1] = shorten(row[len(row)-1], last)
	}
	return t.String() + "\n\nFor the rest of a line, run " + restIsIn + "."
}

// dropLastColumnUnlessAllFits is for a table whose sentences are in its last column but one, where they would be cut.
func (t *table) dropLastColumnUnlessAllFits() {
	room := t.roomForLastColumn()
	if t.lastColumnFits(room) {
		return
	}
	for i, row := range *t {
		(*t)[i] = row[:len(row)-1]
	}
}

// roomForLastColumn returns how much of the screen's width is left if no other column is cut.
func (t *table) roomForLastColumn() int {
	room := screenColumns()
	for _, width := range t.leadingWidths(math.MaxInt) {
		room -= width + columnGap
	}
	return room
}

func (t *table) lastColumnFits(room int) bool {
	return !slices.ContainsFunc(*t, func(row []string) bool { return width(row[len(row)-1]) > room })
}

func (t *table) lines() (lines []string) {
	limit := screenColumns()
	widths := t.leadingWidths(limit)
	for _, row := range *t {
		var lead string
		for i, cell := range row[:len(row)-1] {
			lead += fmt.Sprintf("%-*s", widths[i]+columnGap, shorten(cell, widths[i]))
		}
		last, indent := row[len(row)-1], width(lead)
		if room := limit - indent; width(last) > room && room < minProseWidth {
			lines = append(lines, strings.TrimRight(lead, " "))
			lead, indent = strings.Repeat(" ", proseIndent), proseIndent
		}
		for _, line := range wrap(last, limit-indent) {
			lines = append(lines, strings.TrimRight(lead+line, " "))
			lead = strings.Repeat(" ", indent)
		}
	}
	return lines
}

// leadingWidths returns the width of each column but the last. If they leave too little room for that one, the widest are
// narrowed. The first never is, since people copy its names into commands.
func (t *table) leadingWidths(limit int) (widths []int) {
	var total, lastWidth int
	for _, row := range *t {
		for i, cell := range row[:len(row)-1] {
			if i == len(widths) {
				widths, total = append(widths, 0), total+columnGap
			}
			total += max(0, width(cell)-widths[i])
			widths[i] = max(widths[i], width(cell))
		}
		lastWidth = max(lastWidth, width(row[len(row)-1]))
	}
	for ; len(widths) > 1 && total+min(lastWidth, minProseWidth) > limit; total-- {
		widest := 1 + slices.Index(widths[1:], slices.Max(widths[1:]))
		if widths[widest] <= 1 || widths[widest] <= minCutWidth && total <= limit+columnGap {
			break
		}
		widths[widest]--
	}
	return widths
}

func screenColumns() int {
	if columns, _ := strconv.Atoi(os.Getenv("COLUMNS")); columns > minProseWidth {
		return columns
	}
	return defaultColumns
}

func width(text string) int { return utf8.RuneCountInString(text) }

func shorten(text string, limit int) string {
	if width(text) <= limit {
		return text
	}
	return string([]rune(text)[:limit-1]) + "…"
}

// A command in backquotes counts as one word, so that it can be copied from one line.
var words = regexp.MustCompile("\\S*`[^`]*`\\S*|\\S+")

// wrap breaks text into lines of at most limit characters.
func wrap(text string, limit int) []string {
	if width(text) <= limit && !strings.Contains(text, "\n") {
		return []string{text}
	}
	var lines []string
	for _, word := range words.FindAllString(text, -1) {
		if n := len(lines); n > 0 && width(lines[n-1])+1+width(word) <= limit {
			lines[n-1] += " " + word
			continue
		}
		parts := strings.Fields(word)
		if width(word) > limit && len(parts) > 1 {
			lines = append(lines, wrap(strings.Join(parts[:len(parts)-1], " "), limit)...)
			word = parts[len(parts)-1]
		}
		for piece := range slices.Chunk([]rune(word), limit) {
			lines = append(lines, string(piece))
		}
	}
	return lines
}
