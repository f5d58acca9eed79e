// Package redact keeps the values of secrets out of a program's output. It guards against a program that prints one by
// accident. It cannot stop one that means to.
package redact

import (
	"bytes"
	"encoding/json"
	"io"
	"slices"
	"strconv"
	"strings"
)

const (
	// Mark takes the place of a secret.
	Mark = "[secret]"
	// minLineBytes is the shortest line of a secret that is hidden by itself. Shorter ones, such as a brace, say nothing.
	minLineBytes = 8
)

// Secrets are the texts to hide. The zero value hides nothing.
type Secrets struct {
	byFirstByte map[byte][][]byte // each list has the longest first
}

// Add hides a value, each of its lines, and the forms in which loggers quote it and protocols carry it.
func (s *Secrets) Add(value string) {
	value = strings.TrimSpace(value)
	inJSON, _ := json.Marshal(value) // A string always marshals.
	texts := []string{value}
	for _, quoted := range []string{string(inJSON), strconv.Quote(value)} {
		texts = append(texts, quoted[1:len(quoted)-1])
	}
	texts = slices.Concat(texts, quotedForms(value), encodedForms(value))
	for line := range strings.Lines(value) {
		if line = strings.TrimSpace(line); len(line) >= minLineBytes {
			texts = append(texts, line)
		}
	}
	if s.byFirstByte == nil {
		s.byFirstByte = map[byte][][]byte{}
	}
	slices.Sort(texts)
	for _, text := range slices.Compact(texts) {
		if text != "" {
			list := append(s.byFirstByte[text[0]], []byte(text))
			slices.SortStableFunc(list, func(a, b []byte) int { return len(b) - len(a) })
			s.byFirstByte[text[0]] = list
		}
	}
}

// Hide returns the text without the secrets.
func (s Secrets) Hide(text string) string {
	clean, _ := s.scan([]byte(text), true)
	return string(clean)
}

// Copy copies a stream until it ends, without the secrets, even those that are split between two reads. It ignores errors
// in writing.
func (s Secrets) Copy(to io.Writer, from io.Reader) {
	if s.byFirstByte == nil {
		_, _ = io.Copy(to, from)
		return
	}
	var held, clean []byte
	buffer := make([]byte, 32<<10)
	for ended := false; !ended; {
		n, err := from.Read(buffer)
		ended = err != nil
		clean, held = s.scan(append(held, buffer[:n]...), ended)
		_, _ = to.Write(clean)
	}
}

// scan replaces the secrets in text. Unless the text is complete, it stops where the rest may be the start of a secret,
// and returns that rest.
func (s Secrets) scan(text []byte, complete bool) (clean, rest []byte) {
next:
	for len(text) > 0 {
		for _, secret := range s.byFirstByte[text[0]] {
			switch {
			case bytes.HasPrefix(text, secret):
				clean, text = append(clean, Mark...), text[len(secret):]
				continue next
			case !bytes.HasPrefix(secret, text):
			case !complete:
				return clean, text
			case len(text) >= minLineBytes: // The program died while it was writing a secret.
				return append(clean, Mark...), nil
			}
		}
		clean, text = append(clean, text[0]), text[1:]
	}
	return clean, nil
}
