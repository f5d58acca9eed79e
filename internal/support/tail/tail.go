// Package tail keeps the end of a command's output, which usually says why it failed.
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

// String returns the text without surrounding space, and as valid UTF-8, which a protobuf string must be.
func (b *Buffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return strings.TrimSpace(strings.ToValidUTF8(string(b.text), ""))
}

// LastLine returns the last line that is not blank.
func (b *Buffer) LastLine() string {
	text := b.String()
	return text[strings.LastIndexByte(text, '\n')+1:]
}
