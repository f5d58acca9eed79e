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

// Clip shortens text without leaving half a character, which no message could carry.
func Clip(text string, maxBytes int) string {
	return strings.ToValidUTF8(text[:min(len(text), maxBytes)], "")
}

// Line is Clip for words from outside that will be shown in a terminal, which control characters could give orders to.
func Line(text string, maxBytes int) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, Clip(text, maxBytes))
}
