package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/publish"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// When the output is not a terminal, a line is printed for each new wave and when the status goes stale, for any other
	// change at most every minLineGap, and at least every maxLineGap.
	minLineGap = 10 * time.Second
	maxLineGap = time.Minute
	// redrawGap bounds how often a terminal is redrawn.
	redrawGap = 50 * time.Millisecond
	// rateWindow is the period over which the transfer rate is averaged.
	rateWindow = 5 * time.Second
	// The time left is estimated only once this share of the bytes has arrived. A swarm starts slowly, so an earlier estimate
	// would be far too long.
	shareBeforeEstimate = 0.1
)

// A progress shows a running rollout: redrawn in place on a terminal, and as plain lines anywhere else. It is safe for
// concurrent use.
type progress struct {
	mu       sync.Mutex
	out      io.Writer
	terminal *os.File // nil if piped
	now      func() time.Time

	rollout *api.Rollout
	began   time.Time
	upload  publish.Progress
	status  *api.ServiceStatus
	age     time.Duration // how long the relay had not heard from the leader when it sent status
	fleetMs int64         // the fleet's time when it did
	updated time.Time
	samples []sample // the bytes that hosts had, over the last rateWindow

	// When the last line was printed, what it said, how many waves were open then, and whether the status was stale.
	shown      time.Time
	shownText  string
	shownWave  int
	shownStale bool
	drawn      int // lines on the terminal that the next drawing replaces
}

type sample struct {
	at    time.Time
	bytes int64
}

func (a *app) newProgress() *progress {
	p := &progress{out: a.stdout, now: time.Now, began: time.Now()}
	if a.json {
		p.out = io.Discard
	} else if out, ok := a.stdout.(*checkedOutput); ok && os.Getenv("TERM") != "dumb" {
		if columns, _ := terminalSize(out.file); columns > 0 {
			p.terminal = out.file
		}
	}
	return p
}

func terminalSize(f *os.File) (columns, rows int) {
	size, err := unix.IoctlGetWinsize(int(f.Fd()), unix.TIOCGWINSZ)
	if err != nil {
		return 0, 0
	}
	return int(size.Col), int(size.Row)
}

func (p *progress) begin(r *api.Rollout) {
	if fleet.IsRestart(r) {
		p.line("Rollout %s of %s: %s.", r.Id, r.Service, describeRestart(r))
	} else {
		p.line("Rollout %s of %s: %s, %s, to %s.",
			r.Id, r.Service, describeChange(r.Release, r.Previous), size(r.Release.GetSizeBytes()), count(r.HostCount, "host"))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rollout = r
}

// line prints a line that later redraws do not erase.
func (p *progress) line(format string, args ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	fmt.Fprintln(p.out, p.erase()+printable(fmt.Sprintf(format, args...)))
}

func (p *progress) uploading(u publish.Progress) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.upload = u
	p.show()
}

func (p *progress) update(response *api.StatusResponse) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range response.Services {
		// A relay that is behind may still report the previous rollout.
		if s.Rollout == nil || s.Rollout.Id != p.rollout.GetId() || s.Build != p.rollout.GetRelease().GetBuild() {
			continue
		}
		p.status, p.fleetMs, p.updated = s, response.FleetMs, p.now()
		p.age = fleet.Millis(response.AgeMs)
		p.samples = append(p.samples, sample{p.now(), s.Flow.GetDoneBytes()})
		for len(p.samples) > 2 && p.now().Sub(p.samples[0].at) > rateWindow {
			p.samples = p.samples[1:]
		}
		p.show()
	}
}

// close clears the drawing, and shows nothing more.
func (p *progress) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	io.WriteString(p.out, p.erase())
	p.out = io.Discard
}

func (p *progress) erase() string {
	if p.drawn == 0 {
		return ""
	}
	up := p.drawn
	p.drawn = 0
	return fmt.Sprintf("\x1b[%dF\x1b[J", up)
}

func (p *progress) show() {
	if p.status == nil || p.status.Rollout.GetEnding() != nil {
		return
	}
	since := p.now().Sub(p.shown)
	if p.terminal != nil {
		if since >= redrawGap {
			p.shown = p.now()
			p.draw()
		}
		return
	}
	text, wave, stale := p.plainLine(), len(p.status.Rollout.Waves), p.age > fleet.LinkTimeout
	if wave != p.shownWave || stale != p.shownStale || since >= maxLineGap || since >= minLineGap && text != p.shownText {
		p.shown = p.now()
		p.shownText, p.shownWave, p.shownStale = text, wave, stale
		t := newTable()
		t.add(fmt.Sprintf("%6.1fs", p.now().Sub(p.began).Seconds()), printable(text))
		fmt.Fprintln(p.out, t)
	}
}

// plainLine says what a rollout waits for only if it has stopped moving. Otherwise the counts say enough.
func (p *progress) plainLine() string {
	c, r := p.status.Counts, p.status.Rollout
	text := fmt.Sprintf("%s: %d/%d hosts have the build, %d healthy", phase(r), c.GetHolding(), c.GetHosts(), c.GetHealthy())
	if c.GetFaltered() > 0 {
		text += fmt.Sprintf(", %d failed", c.Faltered)
	}
	parts := append([]string{text}, p.notes()...)
	if standing := strings.HasPrefix(p.shownText, text) && len(parts) == 1; standing && p.status.WaitingFor != "" {
		parts = append(parts, "waiting for "+p.status.WaitingFor)
	}
	return strings.Join(parts, "; ")
}

func (p *progress) draw() {
	lines := append([]string{""}, regionTable(p.status, true).lines()...)
	lines = append(lines, "", waveLine(p.status.Rollout))

	// Fit the text to the terminal, because lines that it wraps or scrolls away cannot be erased.
	columns, rows := terminalSize(p.terminal)
	notes := p.notes()
	if waiting := waitingFor(p.status, p.fleetMs+p.now().Sub(p.updated).Milliseconds()); waiting != "" {
		notes = append(notes, waiting)
	}
	for _, note := range notes {
		lines = append(lines, wrap(note, columns-1)...)
	}
	lines = lines[max(0, len(lines)-max(1, rows-1)):]
	text := p.erase()
	for _, line := range lines {
		runes := []rune(printable(strings.ReplaceAll(line, "\n", " ")))
		text += string(runes[:min(len(runes), max(1, columns-1))]) + "\n"
	}
	io.WriteString(p.out, text)
	p.drawn = len(lines)
}

// notes says what is moving, and whether the status is stale.
func (p *progress) notes() (notes []string) {
	if u := p.upload; u.Done < u.Total {
		notes = append(notes, fmt.Sprintf("uploading to %s, %s of %s", u.Store, size(u.Done), size(u.Total)))
	}
	first, last := p.samples[0], p.samples[len(p.samples)-1]
	left := p.rollout.Release.GetSizeBytes()*int64(p.status.Counts.GetPresent()) - last.bytes
	if elapsed := last.at.Sub(first.at).Seconds(); left > 0 && last.bytes > first.bytes && elapsed > 0 {
		rate := float64(last.bytes-first.bytes) / elapsed
		switch takes := time.Duration(float64(left) / rate * float64(time.Second)); {
		case float64(last.bytes) < shareBeforeEstimate*float64(last.bytes+left):
			notes = append(notes, size(int64(rate))+"/s")
		case takes >= time.Second:
			notes = append(notes, fmt.Sprintf("%s/s, about %s left", size(int64(rate)), takes.Round(time.Second)))
		}
	}
	if p.age > fleet.LinkTimeout {
		notes = append(notes, "STALE: no update from the leader for "+duration(p.age))
	}
	return notes
}

// moved says what share of the build had to cross the network.
func (p *progress) moved() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	var sentences []string
	if u := p.upload; u.Total > 0 {
		sentences = append(sentences, fmt.Sprintf("Uploaded %s of %s.", size(u.Sent), size(u.Total)))
	}
	// The agents that received an upgrade have been replaced by now, and their counts have gone with them.
	// Hosts count bytes by build, so if an operator ships one that needs no upload, those may be from an earlier rollout.
	shippedAgain := p.rollout.GetOrderedBy() != "" && p.rollout.GetChosenBecause() == "" && p.upload.Sent == 0
	if text := describeShare(p.status.GetFlow()); text != "" && !shippedAgain && bringsBuild(p.rollout) && p.status.Service != fleet.AgentService {
		sentences = append(sentences, text)
	}
	return strings.Join(sentences, " ")
}
