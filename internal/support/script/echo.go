package script

import (
	"regexp"

	"mvdan.cc/sh/v3/syntax"
)

// Scripts were once run by sh, whose `echo` may turn \n into a line break. An escape that is written in the words of an `echo` still
// means that. A backslash that comes from anywhere else is data, and stays as it is. See journal/failing-lines.md.

// escapeMark goes before each backslash that is written in an `echo`. fleetwave_echo takes it out again.
const escapeMark = "%fleetwave%"

var (
	escape = regexp.MustCompile(`\\[0abcefnrtv\\]`)
	// statesEscapes matches the options with which a script says itself what backslashes mean.
	statesEscapes = regexp.MustCompile(`^-[neE]*[eE]n*$`)
)

// markEscapes hands each `echo` that has an escape of its own to fleetwave_echo.
func (c *checker) markEscapes(file *syntax.File) {
	syntax.Walk(file, func(node syntax.Node) bool {
		stmt, ok := node.(*syntax.Stmt)
		if !ok || !calls(stmt, "echo") {
			return true
		}
		words := stmt.Cmd.(*syntax.CallExpr).Args
		var backslashes []uint
		hasEscape := false
		for _, word := range words[1:] {
			if statesEscapes.MatchString(word.Lit()) {
				return true
			}
			for _, part := range writtenParts(word.Parts) {
				_, quoted := part.(*syntax.SglQuoted)
				from, to := part.Pos().Offset(), part.End().Offset()
				hasEscape = hasEscape || escape.MatchString(c.text[from:to])
				for i := from; i < to; i++ {
					if c.text[i] != '\\' {
						continue
					}
					if backslashes = append(backslashes, i); !quoted {
						i++ // Bash takes the two for one, so nothing may come between them.
					}
				}
			}
		}
		if hasEscape {
			c.insert(words[0].Pos().Offset(), "fleetwave_echo ")
			for _, offset := range backslashes {
				c.insert(offset, escapeMark)
			}
		}
		return true
	})
}

// writtenParts returns the plain text among the parts of a word, whether or not it is in quotes.
func writtenParts(parts []syntax.WordPart) (written []syntax.WordPart) {
	for _, part := range parts {
		switch part := part.(type) {
		case *syntax.Lit:
			written = append(written, part)
		case *syntax.SglQuoted:
			if !part.Dollar {
				written = append(written, part)
			}
		case *syntax.DblQuoted:
			written = append(written, writtenParts(part.Parts)...)
		}
	}
	return written
}
