package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/term"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

// pasteGap is how long after the end of a line more input is taken to be part of the same paste.
const pasteGap = time.Second

// What a terminal in raw mode sends for some keys.
const ctrlC, ctrlD, ctrlU, backspace = 3, 4, 21, 127

// Once it is asked to, a terminal sends marks before and after a paste.
const (
	markPastes, unmarkPastes = "\x1b[?2004h", "\x1b[?2004l"
	pasteBegins, pasteEnds   = "\x1b[200~", "\x1b[201~"
)

var errNotOneLine = errors.New("the prompt takes one line of text: give this value from a file, as in `fleetwave secret set SERVICE NAME <FILE`")

// promptForSecret reads one line from the terminal without showing it. In its usual mode a terminal cuts a long line short.
func (a *app) promptForSecret(ctx context.Context) ([]byte, error) {
	stdin := int(os.Stdin.Fd())
	usual, err := term.MakeRaw(stdin)
	if err != nil {
		return nil, err
	}
	if term.IsTerminal(int(os.Stderr.Fd())) && os.Getenv("TERM") != "dumb" {
		fmt.Fprint(a.stderr, markPastes)
		defer fmt.Fprint(a.stderr, unmarkPastes)
	}
	fmt.Fprint(a.stderr, "Value: ")
	defer fmt.Fprintln(a.stderr)
	defer term.Restore(stdin, usual)
	return readOneLine(ctx, os.Stdin)
}

// readOneLine refuses a paste of several lines. It first reads all of it, or the shell would run the rest as commands.
func readOneLine(ctx context.Context, keyboard io.Reader) (line []byte, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	keys := make(chan byte)
	go func() {
		defer cancel()
		buffered := bufio.NewReader(keyboard)
		for key, err := buffered.ReadByte(); err == nil; key, err = buffered.ReadByte() {
			select {
			case keys <- key:
			case <-ctx.Done():
				return
			}
		}
	}()
	var (
		ended   <-chan time.Time
		mark    string // what has come of one so far
		pasting bool
	)
	for {
		key, over := byte(ctrlC), ended
		if pasting {
			over = nil
		}
		select {
		case <-over:
			return line, err
		case key = <-keys:
		case <-ctx.Done():
		}
		switch mark += string(key); {
		case mark == pasteBegins || mark == pasteEnds:
			pasting, mark = mark == pasteBegins, ""
			continue
		case strings.HasPrefix(pasteBegins, mark) || strings.HasPrefix(pasteEnds, mark):
			continue
		case mark != string(key): // It was some other escape sequence.
			err = errNotOneLine
		}
		switch mark = ""; {
		case key == ctrlC:
			return nil, errors.New("the prompt was interrupted")
		case key == '\r' || key == '\n' || key == ctrlD:
			ended = time.After(pasteGap)
		case ended != nil:
			ended, err = time.After(pasteGap), errNotOneLine
		case key == backspace || key == '\b':
			_, size := utf8.DecodeLastRune(line)
			line = line[:len(line)-size]
		case key == ctrlU:
			line, err = nil, nil
		case key < ' ' && key != '\t':
			err = errNotOneLine
		case len(line) == fleet.MaxSecretBytes:
			err = fmt.Errorf("a secret's value may have %d bytes at most", fleet.MaxSecretBytes)
		default:
			line = append(line, key)
		}
	}
}
