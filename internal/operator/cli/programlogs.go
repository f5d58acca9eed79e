package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	maxLogBytes = 16 << 20
	logTimeout  = time.Minute
	// While following, each host is asked for new output every logPollEvery, and the hosts are chosen again every chooseHostsEvery.
	logPollEvery     = 300 * time.Millisecond
	chooseHostsEvery = time.Second
	// A line that is not finished is printed once it has maxUnfinishedBytes.
	maxUnfinishedBytes = 1 << 20
	// maxFollowedHosts is the most hosts that are polled at once.
	maxFollowedHosts = 1000
)

// programLogs prints the output of a service's programs on one or several hosts.
type programLogs struct {
	*app
	hosts api.ListHostsRequest
	// program is the service whose log is read.
	program string
	labels  []string
	limit   uint32
	bytes   int64
	follow  bool
	// labelled is whether each line begins with its host's name. It does unless one host was asked for by name.
	labelled bool

	// These flags ask for a search, which has searchFor as its request. Without one, the end of each log is printed as it is.
	period    period
	pattern   string
	lines     uint32
	searchFor *api.SearchLogRequest

	http     *http.Client
	stream   io.Writer // for one host that is followed
	printing sync.Mutex
}

func (a *app) programLogCommand() *cobra.Command {
	l := &programLogs{app: a}
	c := command("program SERVICE [SELECTOR]...", "Print, search or follow a program's output, on one host or many", a.connected(l.run))
	c.Flags().StringVarP(&l.pattern, "grep", "g", "", "only the lines that match this regular `expression`; begin it with (?i) to ignore case")
	l.period.addFlags(c)
	c.Flags().Uint32Var(&l.lines, "lines", defaultLogLines, "how many lines to print of all hosts together, counted from the end")
	c.Flags().Int64Var(&l.bytes, "bytes", 64<<10, "if nothing is searched for: how many bytes to print from each host, counted from the end")
	c.Flags().BoolVarP(&l.follow, "follow", "f", false, "keep printing, also from hosts that come to match")
	hostLabelsFlag(c, &l.labels)
	c.Flags().BoolVar(&l.hosts.OnlyFailing, "failing", false, "the hosts on which the newest rollout has failed, or that are unhealthy")
	c.Flags().BoolVar(&l.hosts.OnlyInWaves, "wave", false, "the hosts of the running rollout's open waves")
	c.Flags().Uint32VarP(&l.limit, "limit", "n", 20, "how many hosts to read at most; 0 for all, which is the default for --grep without --follow")
	for _, flag := range []string{"grep", "since", "until", "lines"} {
		c.MarkFlagsMutuallyExclusive("bytes", flag)
	}
	c.MarkFlagsMutuallyExclusive("follow", "until")
	c.ValidArgsFunction = func(c *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
		if len(args) == 0 {
			return a.completeServices(c, args, typed)
		}
		return a.completeHosts(c, args, typed)
	}
	return c
}

// readSearch sets searchFor, if the flags ask for a search.
func (l *programLogs) readSearch() (err error) {
	flags := l.running.Flags()
	if l.pattern == "" && !l.period.isSet() && !flags.Changed("lines") {
		return nil
	}
	if _, err := fleet.CompileLogPattern(l.pattern); err != nil {
		return usageError("--grep: %v", err)
	} else if l.lines == 0 || l.lines > maxLogLines {
		return usageError("--lines must be from 1 to %d", maxLogLines)
	}
	if l.pattern != "" && !l.follow && !flags.Changed("limit") {
		l.limit = 0
	}
	l.searchFor = &api.SearchLogRequest{Service: l.program, Pattern: l.pattern, MaxLines: l.lines, Following: l.follow}
	l.searchFor.SinceUnixMs, l.searchFor.UntilUnixMs, err = l.period.bounds(clock.Wall())
	return err
}

func (l *programLogs) run(ctx context.Context, args []string) (err error) {
	l.hosts.Service, l.hosts.OnlyNodes = args[0], true
	l.program = l.programOf(ctx, args[0])
	if err := l.readSearch(); err != nil {
		return err
	}
	var named string
	if len(args)+len(l.labels) > 1 {
		if named, l.hosts.Selector, err = parseHosts(args[1:], l.labels); err != nil {
			return err
		}
	}
	l.labelled, l.stream = named == "", inWholeCharacters(logWriter{l.app})
	l.http = wire.HTTPClient(l.id, api.Role_ROLE_HOST)
	defer l.http.CloseIdleConnections()
	hosts, err := l.chooseHosts(ctx, named)
	if err != nil {
		return err
	}

	var ends map[string]*api.LogPosition
	if l.searchFor != nil {
		if ends, err = l.search(ctx, hosts); !l.follow {
			return err
		}
	}
	read := func(host *api.Node) error {
		if l.searchFor != nil {
			return l.followSearch(ctx, host, ends[host.Name])
		}
		return l.print(ctx, host)
	}
	if l.follow && named == "" {
		l.followAll(ctx, hosts, read)
		return nil
	}
	var failures []error
	for _, host := range hosts {
		failures = append(failures, read(host.Node))
	}
	return errors.Join(failures...)
}

// chooseHosts returns the host that is named, which may have left the service, or else those that match now.
func (l *programLogs) chooseHosts(ctx context.Context, named string) ([]*api.HostStatus, error) {
	if named != "" {
		host, err := l.findHost(ctx, named)
		return []*api.HostStatus{host}, err
	}
	if l.follow && (l.limit == 0 || l.limit > maxFollowedHosts) {
		l.limit = maxFollowedHosts
	}
	stopProgress := l.showProgress(func() string { return "Listing the hosts." })
	list, err := l.allHosts(ctx, proto.CloneOf(&l.hosts), int(l.limit))
	switch stopProgress(); {
	case err != nil:
		return nil, err
	case int(list.Total) > len(list.Hosts):
		l.notef("Reading %d of %d hosts. Give --limit for more.", len(list.Hosts), list.Total)
	case len(list.Hosts) == 0 && !l.follow:
		l.notef("No host matches. Give --follow to wait for some, or name a host.")
	}
	return list.Hosts, nil
}

// followAll follows these hosts and, up to the limit, those that match later. A host that stops matching is still
// followed, because what it writes as it recovers is of interest too.
func (l *programLogs) followAll(ctx context.Context, hosts []*api.HostStatus, follow func(*api.Node) error) {
	var following sync.WaitGroup
	defer following.Wait()
	followed := map[string]bool{}
	for l.hosts.Limit = l.limit; ; {
		for _, host := range hosts {
			if !followed[host.Node.Name] && len(followed) < int(l.limit) {
				followed[host.Node.Name] = true
				following.Go(func() {
					if err := follow(host.Node); err != nil {
						l.notef("Not following %s: %s", host.Node.Name, err)
					}
				})
			}
		}
		if len(followed) == int(l.limit) || !wait.Sleep(ctx, chooseHostsEvery) {
			return
		}
		list, _ := l.client.ListHosts(ctx, &l.hosts) // Without a leader, the hosts that are being followed go on.
		hosts = list.GetHosts()
	}
}

// print prints the end of one host's log. With --follow it goes on until ctx ends, and outlasts a host that is away.
func (l *programLogs) print(ctx context.Context, host *api.Node) error {
	agent := apiconnect.NewHostClient(wire.AnsweredBy(host, l.http), "https://"+host.Address, connect.WithReadMaxBytes(maxLogBytes))
	request := &api.ProgramLogRequest{Service: l.program, MaxBytes: l.bytes}
	var unfinishedLine []byte
	for reachable := true; ; {
		asking, cancel := context.WithTimeout(ctx, logTimeout)
		log, err := agent.GetProgramLog(asking, request)
		cancel()
		switch {
		case err == nil:
			request.After, request.MaxBytes = log.End, maxLogBytes
			unfinishedLine = l.write(host.Name, append(unfinishedLine, log.Text...))
		case !l.follow || connect.CodeOf(err) == connect.CodePermissionDenied:
			return fmt.Errorf("asking %s: %s", host.Name, client.Message(err))
		case reachable && ctx.Err() == nil:
			l.notef("Cannot read %s, and will keep trying: %s", host.Name, client.Message(err))
		}
		reachable = err == nil
		if !l.follow || !wait.Sleep(ctx, logPollEvery) {
			return nil
		}
	}
}

// write prints text. While hosts are followed side by side, it keeps back and returns a last line that is not finished.
func (l *programLogs) write(host string, text []byte) (unfinished []byte) {
	l.printing.Lock()
	defer l.printing.Unlock()
	if !l.labelled {
		if !l.follow {
			_, _ = logWriter{l.app}.Write(text)
		} else if len(text) > 0 {
			_, _ = l.stream.Write(text)
		}
		return nil
	}
	for line := range bytes.Lines(text) {
		if l.follow && !bytes.HasSuffix(line, []byte("\n")) && len(line) < maxUnfinishedBytes {
			return line
		}
		line := string(bytes.TrimRight(line, "\r\n"))
		_ = l.showf(map[string]string{"host": host, "text": line + "\n"}, "%s | %s", host, line)
	}
	return nil
}
