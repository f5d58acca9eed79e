package fleet

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"
)

var namePattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._@-]{0,127}$`)

// CheckName accepts names that are safe in a path, a URL and a terminal.
func CheckName(what, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s %q must be 1 to 128 letters, digits and . _ @ -, starting with a letter or digit", what, name)
	}
	return nil
}

// Short abbreviates a hash for people.
func Short(id string) string { return Clip(id, 12) }

// Clip shortens text to at most maxBytes without splitting a character, since protobuf refuses invalid UTF-8.
func Clip(text string, maxBytes int) string {
	return strings.ToValidUTF8(text[:min(len(text), maxBytes)], "")
}

// Line clips untrusted text and replaces its control characters with spaces, so that it is safe to print in a terminal.
func Line(text string, maxBytes int) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, Clip(text, maxBytes))
}
