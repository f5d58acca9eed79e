package builder

import (
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// This file tells from the lines of a file whether a revert has left part of a change, where git can only report a conflict.

// A span is the lines of a file from one up to, but not including, another. An empty one is a place between two lines.
type span struct{ from, to int }

// meets reports whether two spans overlap or adjoin.
func (s span) meets(other span) bool { return s.from <= other.to && other.from <= s.to }

func (s span) overlaps(other span) bool { return max(s.from, other.from) < min(s.to, other.to) }

// A hunk replaces some lines with others.
type hunk struct {
	old, new       span
	removed, added []string
}

// A diff is the hunks that lead from one version of a file to another, in order.
type diff []hunk

var hunkHeader = regexp.MustCompile(`^@@ -(\d+)(,\d+)? \+(\d+)(,\d+)? @@`)

// diff compares a file in two commits. A binary file has no hunks.
func (m *mirror) diff(ctx context.Context, file, from, to string) (d diff, err error) {
	out, err := m.git(ctx, "diff-tree", "-r", "--unified=0", from, to, "--", ":(literal)"+file)
	for line := range strings.SplitSeq(out, "\n") {
		switch header := hunkHeader.FindStringSubmatch(line); {
		case header != nil:
			d = append(d, hunk{old: parseSpan(header[1], header[2]), new: parseSpan(header[3], header[4])})
		case len(d) == 0:
		case strings.HasPrefix(line, "-"):
			d[len(d)-1].removed = append(d[len(d)-1].removed, strings.TrimSpace(line[1:]))
		case strings.HasPrefix(line, "+"):
			d[len(d)-1].added = append(d[len(d)-1].added, strings.TrimSpace(line[1:]))
		}
	}
	return d, err
}

// parseSpan reads one side of a hunk's header. Git leaves out a count of one, and names the line before an empty span.
func parseSpan(first, commaCount string) span {
	from, _ := strconv.Atoi(first)
	count, err := strconv.Atoi(strings.TrimPrefix(commaCount, ","))
	if err != nil {
		count = 1
	} else if count == 0 {
		from++
	}
	return span{from, from + count}
}

// follow returns where some lines are after the diff, together with whatever it has put among them or in their place.
func (d diff) follow(s span) span {
	after := s
	for _, h := range d {
		switch shift := h.new.to - h.old.to; {
		case h.old.to <= s.from:
			after = span{s.from + shift, s.to + shift}
		case h.old.from < s.to:
			after = span{min(after.from, h.new.from), max(s.to+shift, h.new.to)}
		}
	}
	return after
}

// gains says how many copies of each line some diffs add in all. The number is negative if they remove more.
func gains(diffs ...diff) map[string]int {
	gained := map[string]int{}
	for _, h := range slices.Concat(diffs...) {
		for _, line := range h.added {
			gained[line]++
		}
		for _, line := range h.removed {
			gained[line]--
		}
	}
	delete(gained, "")
	return gained
}

// isPartOf reports whether a diff adds or removes lines, and only such as another does.
func (d diff) isPartOf(whole diff) bool {
	all, some := gains(whole), false
	for line, n := range gains(d) {
		if n != 0 && n*all[line] <= 0 {
			return false
		}
		some = some || n != 0
	}
	return some
}

var numbers = regexp.MustCompile(`\d[\d.]*`)

func (d diff) changesOnlyNumbers() bool {
	words := func(lines []string) string { return numbers.ReplaceAllString(strings.Join(lines, ""), "") }
	return len(d) > 0 && !slices.ContainsFunc(d, func(h hunk) bool { return words(h.added) != words(h.removed) })
}

// leavesPart takes a change to a file, the edits that have followed it, and a revert. It reports whether the revert has passed over
// a hunk of the change, has kept a line that the change added, or has not brought back one that it removed. A line that has been
// edited since cannot come back as it was, so it is enough that the revert has changed it too.
func leavesPart(change, edits, revert diff) bool {
	unreverted, overall := gains(change, revert), gains(change, edits, revert)
	kept := func(line string) bool { return unreverted[line] > 0 && overall[line] > 0 }
	missing := func(line string) bool { return unreverted[line] < 0 && overall[line] < 0 }
	return slices.ContainsFunc(change, func(h hunk) bool {
		place := edits.follow(h.new)
		visited := slices.ContainsFunc(revert, func(r hunk) bool { return r.old.meets(place) })
		edited := slices.ContainsFunc(edits, func(e hunk) bool { return e.old.overlaps(h.new) })
		keptAnEdit := slices.ContainsFunc(edits, func(e hunk) bool { return e.old.overlaps(h.new) && keepsEdit(h, e, revert) })
		return !visited || keptAnEdit || slices.ContainsFunc(h.added, kept) || !edited && slices.ContainsFunc(h.removed, missing)
	})
}

// keepsEdit reports whether a revert has left some of what an edit made of a change's lines. It may leave what the edit itself took back,
// and as many lines as the edit replaced beside the change.
func keepsEdit(change, edit hunk, revert diff) bool {
	left := 0
	for i, line := range edit.added {
		place := span{edit.new.from + i, edit.new.from + i + 1}
		if !slices.Contains(change.removed, line) && !slices.ContainsFunc(revert, func(r hunk) bool { return r.old.overlaps(place) }) {
			left++
		}
	}
	beside := max(0, change.new.from-edit.old.from) + max(0, edit.old.to-change.new.to)
	return left > beside || left > 0 && left == len(edit.added)
}
