package cli

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

func TestAPastedSecretIsTakenWholeOrRefused(t *testing.T) {
	long := strings.Repeat("k", 6000)
	for typed, want := range map[string]string{
		"word\r": "word", "word\r\n\n": "word", "x\x15wö\x7ford\r": "word", long + "\r": long,
		"first\rsecond\r": "", "first\nsecond": "", "wo\x03": "", "wo\x1b[Drd\r": "", strings.Repeat(long, 12) + "\r": "",
	} {
		synctest.Test(t, func(t *testing.T) {
			terminal, keyboard := io.Pipe()
			defer terminal.Close()
			go io.WriteString(keyboard, typed)
			if got, err := readOneLine(t.Context(), terminal); (err != nil) != (want == "") || err == nil && string(got) != want {
				t.Errorf("%.20q gives %.20q, of %d bytes, and the error %v", typed, got, len(got), err)
			}
		})
	}
}
