package cli

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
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

func TestAMarkedPasteThatStallsIsNotCut(t *testing.T) {
	for rest, want := range map[string]string{"": "first", "second\r": ""} {
		synctest.Test(t, func(t *testing.T) {
			terminal, keyboard := io.Pipe()
			defer terminal.Close()
			go io.WriteString(keyboard, pasteBegins+"first\r")
			time.AfterFunc(time.Minute, func() { io.WriteString(keyboard, rest+pasteEnds) })
			if got, err := readOneLine(t.Context(), terminal); (err != nil) != (want == "") || err == nil && string(got) != want {
				t.Errorf("%q gives %q, and the error %v", rest, got, err)
			}
		})
	}
}
