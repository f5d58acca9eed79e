package redact

import (
	"fmt"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// A quoting is how one language's library writes text between quotes.
type quoting struct {
	backslashed string // the characters that get a backslash
	numbered    string // the printable characters of ASCII that are written by their numbers
	number      string // the format of such a number
	bytes       bool   // a character beyond ASCII is numbered by its bytes, and not by its units of UTF-16
}

var quotings = []quoting{
	{backslashed: `"\`, number: `\u%04x`},                      // JSON of Python, JavaScript and Rust
	{backslashed: `"\`, number: `\u%04X`},                      // of Jackson
	{backslashed: `"\/`, number: `\u%04x`},                     // of PHP
	{backslashed: `"\`, numbered: `<>&='`, number: `\u%04x`},   // of Gson
	{backslashed: `\`, numbered: "\"<>&'+`", number: `\u%04X`}, // of .NET
	{backslashed: `'\`, number: `\x%02x`, bytes: true},         // Python's repr, in either kind of quotes
	{backslashed: `"\`, number: `\x%02x`, bytes: true},
}

// quotedForms returns a value in each quoting, both with and without its characters beyond ASCII escaped.
func quotedForms(value string) (forms []string) {
	for _, q := range quotings {
		forms = append(forms, q.quote(value, false), q.quote(value, true))
	}
	return forms
}

func (q quoting) quote(value string, onlyASCII bool) string {
	var quoted strings.Builder
	for len(value) > 0 {
		r, size := utf8.DecodeRuneInString(value)
		switch control := strings.IndexRune("\n\r\t", r); {
		case control >= 0:
			quoted.WriteString(`\` + "nrt"[control:control+1])
		case strings.ContainsRune(q.backslashed, r):
			quoted.WriteString(`\` + value[:size])
		case r >= ' ' && !strings.ContainsRune(q.numbered, r) && (r < utf8.RuneSelf || !onlyASCII):
			quoted.WriteString(value[:size])
		case q.bytes:
			for _, b := range []byte(value[:size]) {
				fmt.Fprintf(&quoted, q.number, b)
			}
		default:
			for _, unit := range utf16.AppendRune(nil, r) {
				fmt.Fprintf(&quoted, q.number, unit)
			}
		}
		value = value[size:]
	}
	return quoted.String()
}
