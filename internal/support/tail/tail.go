// Package tail keeps the end of a command's output, which usually says why it failed.
package tail

import (
	"regexp"
	"slices"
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

// signsOfACause match the lines with which programs explain a failure, the most telling kind first. A runtime's own report
// of an exception or a panic comes before a logged error, because a process manager goes on to log errors of its own.
var signsOfACause = []*regexp.Regexp{
	regexp.MustCompile(`^(Caused by: |Exception in thread |panic: |fatal error: |thread .* panicked|[\w.]*(Error|Exception)(: | \[))`),
	regexp.MustCompile(`(?i)\b(fatal|emerg|crit|critical|panic)\b|error while loading`),
	regexp.MustCompile(`(?i)\b(error|cannot|denied|not found|no such)\b`),
}

// Cause returns the last line of the most telling kind, or nothing if no line looks like the cause of a failure.
func (b *Buffer) Cause() string {
	lines := strings.Split(b.String(), "\n")
	for _, sign := range signsOfACause {
		for _, line := range slices.Backward(lines) {
			if sign.MatchString(line) {
				return strings.TrimSpace(line)
			}
		}
	}
	return ""
}

// longPath matches an absolute path of five names or more. Its group is the last two.
var longPath = regexp.MustCompile(`(?:/[\w.@+-]+){3,}((?:/[\w.@+-]+){2})`)

// Shorten makes a line fit in maxBytes. An error usually ends with its cause, so it gives up the start of long paths first, and
// then the middle of the line.
func Shorten(line string, maxBytes int) string {
	const gap = "…"
	if len(line) > maxBytes {
		line = longPath.ReplaceAllString(line, gap+"$1")
	}
	if len(line) > maxBytes {
		head := (maxBytes - len(gap)) / 3
		line = line[:head] + gap + line[len(line)-(maxBytes-len(gap)-head):]
	}
	return strings.ToValidUTF8(line, "")
}
