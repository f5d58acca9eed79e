package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// A checkedOutput is standard output. It keeps its first failure for Main, so that no command has to check what it prints.
type checkedOutput struct {
	file    *os.File
	failure atomic.Pointer[error]
}

func (o *checkedOutput) Write(text []byte) (int, error) {
	if _, err := o.file.Write(text); err != nil {
		o.failure.CompareAndSwap(nil, &err)
	}
	return len(text), nil
}

// show prints an answer: with --json it prints the value, and otherwise it calls forPeople.
func (a *app) show(value any, forPeople func()) error {
	if a.json {
		return a.printJSON(value)
	}
	forPeople()
	return nil
}

// showf is show for an answer whose text is a single format string.
func (a *app) showf(value any, format string, args ...any) error {
	return a.show(value, func() { a.printf(format, args...) })
}

func (a *app) printJSON(value any) error {
	if m, ok := value.(proto.Message); ok {
		value = asJSON{m}
	}
	return json.NewEncoder(a.stdout).Encode(value)
}

// asJSON writes an API message with the field names of the .proto files.
type asJSON struct{ proto.Message }

func (m asJSON) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(m.Message)
}

// printf prints a line of the answer, on stdout.
func (a *app) printf(format string, args ...any) {
	fmt.Fprintln(a.stdout, printable(fmt.Sprintf(format, args...)))
}

// notef prints a line that is not part of the answer, on stderr.
func (a *app) notef(format string, args ...any) {
	fmt.Fprintln(a.stderr, printable(fmt.Sprintf(format, args...)))
}

// printable replaces control characters, so that text from a host or a commit cannot send commands to the terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if r == '\n' || r == '\t' || unicode.IsGraphic(r) {
			return r
		}
		return '?'
	}, text)
}

// size formats bytes in decimal units, as bandwidth is.
func size(bytes int64) string {
	value, unit := float64(bytes), "B"
	for _, larger := range []string{"kB", "MB", "GB", "TB", "PB"} {
		if value < 999.5 {
			break
		}
		value, unit = value/1000, larger
	}
	return fmt.Sprintf("%.3g %s", value, unit)
}

func duration(d time.Duration) string {
	switch {
	case d < time.Second:
		return max(d, 0).Round(time.Millisecond).String()
	case d < time.Minute:
		return d.Round(100 * time.Millisecond).String()
	default:
		return d.Round(time.Second).String()
	}
}

func millis(ms int64) string { return duration(fleet.Millis(ms)) }

func between(from, to *api.Stamp) string { return millis(fleet.ElapsedMs(from, to)) }

func when(at *api.Stamp) string { return time.UnixMilli(at.GetWallUnixMs()).Format(time.DateTime) }

// briefly is like when, for a narrow column: it gives the time for today, and otherwise the day and the minute.
func briefly(at *api.Stamp) string {
	t := time.UnixMilli(at.GetWallUnixMs())
	if t.Format(time.DateOnly) == clock.Wall().Format(time.DateOnly) {
		return t.Format(time.TimeOnly)
	}
	return t.Format("Jan _2 15:04")
}

func count[N int | uint32](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", n, noun)
}

// short abbreviates a hash for display. An empty hash becomes a dash, so that a table has no empty cell.
func short(id string) string {
	if id == "" {
		return "-"
	}
	return fleet.Short(id)
}
