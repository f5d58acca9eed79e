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

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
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
	// followBytes is the most output that one poll fetches. A program that writes more than that in between has a gap.
	followBytes = 1 << 20
)

// programLogs prints the output of a service's programs on one or several hosts.
type programLogs struct {
	*app
	hosts  api.ListHostsRequest
	bytes  int64
	follow bool
	// labelled is whether each line begins with its host's name. It does unless one host was asked for by name.
	labelled bool

	http     *http.Client
	stream   io.Writer // for one host that is followed
	printing sync.Mutex
}

func (a *app) programLogCommand() *cobra.Command {
	l := &programLogs{app: a}
	c := command("program SERVICE [HOST]", "Print or follow a program's output, on one host or several", a.connected(l.run))
	c.Flags().Int64Var(&l.bytes, "bytes", 64<<10, "how many bytes to print from each host, counted from the end")
	c.Flags().BoolVarP(&l.follow, "follow", "f", false, "keep printing, also from hosts that come to match")
	c.Flags().BoolVar(&l.hosts.OnlyFailing, "failing", false, "the hosts on which the newest rollout has failed, or that are unhealthy")
	c.Flags().BoolVar(&l.hosts.OnlyInWaves, "wave", false, "the hosts of the running rollout's open waves")
	c.Flags().Uint32VarP(&l.hosts.Limit, "limit", "n", 20, "how many hosts to read at most")
	c.ValidArgsFunction = func(c *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
		if len(args) == 0 {
			return a.completeServices(c, args, typed)
		}
		return a.completeHosts(c, args, typed)
	}
	return c
}

func (l *programLogs) run(ctx context.Context, args []string) error {
	l.hosts.Service, l.labelled = args[0], len(args) == 1
	l.stream = inWholeCharacters(logWriter{l.app})
	l.http = wire.HTTPClient(l.id, api.Role_ROLE_HOST)
	defer l.http.CloseIdleConnections()
	if len(args) > 1 {
		host, err := l.findHost(ctx, args[1])
		if err != nil {
			return err
		}
		return l.print(ctx, host.Node)
	}

	list, err := l.client.ListHosts(ctx, &l.hosts)
	if err != nil {
		return err
	}
	if int(list.Total) > len(list.Hosts) {
		l.notef("Reading %d of %d hosts. Give --limit for more.", len(list.Hosts), list.Total)
	}
	if l.follow {
		l.followAll(ctx, list.Hosts)
		return nil
	}
	if len(list.Hosts) == 0 {
		l.notef("No host matches. Give --follow to wait for some, or name a host.")
	}
	var failures []error
	for _, host := range list.Hosts {
		failures = append(failures, l.print(ctx, host.Node))
	}
	return errors.Join(failures...)
}

// followAll follows these hosts and, up to the limit, those that match later. A host that stops matching is still
// followed, because what it writes as it recovers is of interest too.
func (l *programLogs) followAll(ctx context.Context, hosts []*api.HostStatus) {
	var following sync.WaitGroup
	defer following.Wait()
	followed := map[string]bool{}
	for {
		for _, host := range hosts {
			if !followed[host.Node.Name] && len(followed) < int(l.hosts.Limit) {
				followed[host.Node.Name] = true
				following.Go(func() { _ = l.print(ctx, host.Node) })
			}
		}
		if !wait.Sleep(ctx, chooseHostsEvery) {
			return
		}
		list, _ := l.client.ListHosts(ctx, &l.hosts) // Without a leader, the hosts that are being followed go on.
		hosts = list.GetHosts()
	}
}

// print prints the end of one host's log. With --follow it goes on until ctx ends, and outlasts a host that is away.
func (l *programLogs) print(ctx context.Context, host *api.Node) error {
	agent := apiconnect.NewHostClient(l.http, "https://"+host.Address, connect.WithReadMaxBytes(maxLogBytes))
	request := &api.ProgramLogRequest{Service: l.hosts.Service, MaxBytes: l.bytes}
	var unfinishedLine []byte
	for reachable := true; ; {
		asking, cancel := context.WithTimeout(ctx, logTimeout)
		log, err := agent.GetProgramLog(asking, request)
		cancel()
		switch {
		case err == nil:
			request.After, request.MaxBytes = log.End, followBytes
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
		if l.follow && !bytes.HasSuffix(line, []byte("\n")) && len(line) < followBytes {
			return line
		}
		line := string(bytes.TrimRight(line, "\r\n"))
		_ = l.showf(map[string]string{"host": host, "text": line + "\n"}, "%s | %s", host, line)
	}
	return nil
}
