package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/term"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	defaultLogLines, maxLogLines = 100, 100_000
	// searchedAtOnce is how many hosts a search asks at a time.
	searchedAtOnce = 128
	// A host has searchTimeout to answer, or silentSearchTimeout if its relay does not hear from it either.
	searchTimeout       = 20 * time.Second
	silentSearchTimeout = 800 * time.Millisecond
)

// A logSearch finds the newest lines that match in the logs of many hosts.
type logSearch struct {
	*programLogs
	request *api.SearchLogRequest

	mu sync.Mutex
	// found has the newest lines so far, and more says that older ones match too.
	found []foundLine
	more  bool
	asked int
	// ends has, by name, how far each host has been read.
	ends map[string]*api.LogPosition
	// These name the hosts that have left something out: for an error, for want of times, and because the log has been rotated.
	failed, timeless, rotated []string
	firstError                error
	keptSinceMs               int64
}

type foundLine struct {
	host string
	*api.LogLine
}

// search prints the lines that match on some hosts, in order of time. It returns how far it has read each.
func (l *programLogs) search(ctx context.Context, hosts []*api.HostStatus) (ends map[string]*api.LogPosition, err error) {
	s := &logSearch{programLogs: l, request: l.searchFor, ends: map[string]*api.LogPosition{}}
	stopProgress := l.showProgress(func() string {
		s.mu.Lock()
		defer s.mu.Unlock()
		return fmt.Sprintf("Searched %d of %d hosts.", s.asked, len(hosts))
	})
	var asking errgroup.Group
	asking.SetLimit(searchedAtOnce)
	for _, host := range hosts {
		if ctx.Err() == nil {
			asking.Go(func() error { s.ask(ctx, host); return nil })
		}
	}
	_ = asking.Wait()
	stopProgress()
	s.keepNewest()
	for _, line := range s.found {
		l.printLine(line.host, line.LogLine)
	}
	s.printNotes(len(hosts))
	switch {
	case ctx.Err() != nil:
		return s.ends, fmt.Errorf("interrupted, after %d of %d hosts", s.asked, len(hosts))
	case len(s.failed) > 0:
		return s.ends, fmt.Errorf("%d of %s could not be searched (%s): %s", len(s.failed), count(len(hosts), "host"), someNames(s.failed), s.firstError)
	}
	return s.ends, nil
}

// ask has a connection of its own, since there may be more hosts than this process can have files.
func (s *logSearch) ask(ctx context.Context, host *api.HostStatus) {
	timeout := searchTimeout
	if !host.Present {
		timeout = silentSearchTimeout
	}
	asking, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	http := wire.HTTPClientOf(s.id, host.Node)
	defer http.CloseIdleConnections()
	agent := apiconnect.NewHostClient(http, "https://"+host.Node.Address, connect.WithReadMaxBytes(maxLogBytes))
	answer, err := agent.SearchProgramLog(asking, s.request)
	if ctx.Err() == nil {
		s.take(host.Node.Name, answer, err)
	}
}

func (s *logSearch) take(host string, answer *api.SearchLogResponse, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.asked++; err != nil && (connect.CodeOf(err) != connect.CodeNotFound || !s.labelled) { // A host that has just joined the service has no log.
		s.failed, s.firstError = append(s.failed, host), cmp.Or(s.firstError, searchError(host, err))
		return
	}
	if answer.GetLacksTimes() {
		s.timeless = append(s.timeless, host)
	}
	if kept := answer.GetKeptSinceUnixMs(); kept != 0 {
		s.rotated, s.keptSinceMs = append(s.rotated, host), max(s.keptSinceMs, kept)
	}
	s.ends[host], s.more = answer.GetEnd(), s.more || answer.GetMore()
	for _, line := range answer.GetLines() {
		s.found = append(s.found, foundLine{host, line})
	}
	if len(s.found) > 4*int(s.request.MaxLines) {
		s.keepNewest()
	}
}

func searchError(host string, err error) error {
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return fmt.Errorf("the agent of %s is too old to search a log: read it with --bytes", host)
	}
	return fmt.Errorf("asking %s: %s", host, client.Message(err))
}

// keepNewest leaves the lines of one host and one time in their order.
func (s *logSearch) keepNewest() {
	slices.SortStableFunc(s.found, func(a, b foundLine) int {
		return cmp.Or(cmp.Compare(a.UnixMs, b.UnixMs), strings.Compare(a.host, b.host))
	})
	if older := len(s.found) - int(s.request.MaxLines); older > 0 {
		s.found, s.more = slices.Delete(s.found, 0, older), true
	}
}

func (s *logSearch) printNotes(hosts int) {
	switch {
	case s.more && !s.follow:
		s.notef("These are the newest %s. For earlier ones give --lines or --until.", count(len(s.found), "line"))
	case len(s.found) == 0 && !s.follow && len(s.failed) < hosts:
		s.notef("No line matches, on %s.", count(s.asked-len(s.failed), "host"))
	}
	if len(s.timeless) > 0 {
		s.notef("Lines without a time, which an older version of Fleetwave has written, were left out on %s.", someNames(s.timeless))
	}
	if len(s.rotated) > 0 {
		s.notef("Earlier lines may be gone on %s, whose logs begin as late as %s.", someNames(s.rotated), time.UnixMilli(s.keptSinceMs).Format(time.DateTime))
	}
}

func someNames(names []string) string { return fleet.FirstNames(slices.Sorted(slices.Values(names))) }

// followSearch prints the lines that match on one host after a position, which may be nil, until ctx ends. It outlasts a host that is away.
func (l *programLogs) followSearch(ctx context.Context, host *api.Node, after *api.LogPosition) error {
	agent := apiconnect.NewHostClient(wire.AnsweredBy(host, l.http), "https://"+host.Address, connect.WithReadMaxBytes(maxLogBytes))
	request := fleet.ShallowCopy(l.searchFor)
	for reachable := true; wait.Sleep(ctx, logPollEvery); {
		if request.After = after; after != nil {
			request.MaxLines = maxLogLines
		}
		asking, cancel := context.WithTimeout(ctx, logTimeout)
		answer, err := agent.SearchProgramLog(asking, request)
		cancel()
		switch code := connect.CodeOf(err); {
		case err == nil && after != nil && (answer.More || answer.KeptSinceUnixMs != 0):
			l.notef("Some lines of %s are missing, because they came too fast.", host.Name)
		case code == connect.CodePermissionDenied || code == connect.CodeUnimplemented:
			return searchError(host.Name, err)
		case err != nil && reachable && ctx.Err() == nil:
			l.notef("Cannot read %s, and will keep trying: %s", host.Name, client.Message(err))
		}
		for _, line := range answer.GetLines() {
			l.printLine(host.Name, line)
		}
		after, reachable = cmp.Or(answer.GetEnd(), after), err == nil
	}
	return nil
}

func (l *programLogs) printLine(host string, line *api.LogLine) {
	l.printing.Lock()
	defer l.printing.Unlock()
	text, at := strings.ToValidUTF8(string(line.Text), "\uFFFD"), "-"
	if line.UnixMs != 0 {
		at = time.UnixMilli(line.UnixMs).Format(time.DateTime)
	}
	_ = l.showf(map[string]any{"host": host, "unix_ms": line.UnixMs, "text": text + "\n"}, "%s %s | %s", at, host, text)
}

// showProgress says how far some work has come, once it has taken long enough for that, until the function that it returns is called.
// It redraws one line on a terminal, and otherwise prints a new one now and then.
func (a *app) showProgress(describe func() string) (stop func()) {
	const firstAfter, redrawEvery, printEvery = 700 * time.Millisecond, 200 * time.Millisecond, 5 * time.Second
	file, isFile := a.stderr.(*os.File)
	onTerminal := isFile && term.IsTerminal(int(file.Fd())) && os.Getenv("TERM") != "dumb"
	ctx, cancel := context.WithCancel(context.Background())
	var showing sync.WaitGroup
	showing.Go(func() {
		for pause := firstAfter; wait.Sleep(ctx, pause); {
			if pause = printEvery; onTerminal {
				pause = redrawEvery
				fmt.Fprint(a.stderr, "\r\x1b[K"+describe())
			} else {
				a.notef("%s", describe())
			}
		}
		if onTerminal {
			fmt.Fprint(a.stderr, "\r\x1b[K")
		}
	})
	return func() { cancel(); showing.Wait() }
}
