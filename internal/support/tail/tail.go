// Package tail keeps the end of a command's output, which is where a failure explains itself.
package tail

import (
	"strings"
	"sync"
)

// A Buffer keeps the last MaxBytes that are written to it. It is safe for concurrent use.
type Buffer struct {
	MaxBytes int

	mu   sync.Mutex
	text []byte
}

func (b *Buffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.text = append(b.text, p[max(0, len(p)-b.MaxBytes):]...)
	b.text = b.text[max(0, len(b.text)-b.MaxBytes):]
	return len(p), nil
}

// String is trimmed, and is valid UTF-8 so that a message can carry it.
func (b *Buffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return strings.TrimSpace(strings.ToValidUTF8(string(b.text), ""))
}

// LastLine is the last that is not blank.
func (b *Buffer) LastLine() string {
	text := b.String()
	return text[strings.LastIndexByte(text, '\n')+1:]
}
