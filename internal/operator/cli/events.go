package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

const (
	eventsPoll = 500 * time.Millisecond
	// eventsPerPoll is the most that the controllers give.
	eventsPerPoll = 10_000
	// hostsInALine is how many hosts an event names, unless all are asked for.
	hostsInALine = 3
)

// An eventList prints the fleet's timeline.
type eventList struct {
	*app
	request api.ListEventsRequest
	period  period
	labels  []string
	follow  bool

	// day is that of the last event that was printed, and serviceWidth that of the longest name so far.
	day          string
	serviceWidth int
	// missing has the relays that the last answer lacked.
	missing []string
}

func (a *app) eventsCommand() *cobra.Command {
	l := &eventList{app: a}
	c := command("events [SERVICE] [SELECTOR]...", "List orders, waves, switches, crashes and canary runs, in order of time", a.connected(l.run))
	l.period.addFlags(c)
	hostLabelsFlag(c, &l.labels)
	limitFlag(c, &l.request.Limit, 100)
	c.Flags().BoolVar(&l.request.AllNames, "names", false, "name every host of each event")
	c.Flags().BoolVarP(&l.follow, "follow", "f", false, "keep printing events as they happen")
	c.MarkFlagsMutuallyExclusive("follow", "until")
	return a.onService(c)
}

func (l *eventList) run(ctx context.Context, args []string) (err error) {
	if len(args) > 0 && !strings.Contains(args[0], "=") {
		l.request.Service, args = args[0], args[1:]
	}
	if l.request.Hosts, err = optionalSelector(args, l.labels); err != nil {
		return err
	}
	if l.request.SinceUnixMs, l.request.UntilUnixMs, err = l.period.bounds(clock.Wall()); err != nil {
		return err
	}
	if l.request.Limit = cmp.Or(l.request.Limit, eventsPerPoll); l.follow {
		l.request.After = &api.EventCursor{}
	}
	list, err := l.client.ListEvents(ctx, &l.request)
	if err != nil {
		return err
	}
	l.print(list)
	if known := list.HostsKnownSinceUnixMs; known != 0 && (!list.More || len(list.Events) > 0 && list.Events[0].UnixMs < known) {
		l.notef("Some relays have forgotten what happened on hosts before %s.", time.UnixMilli(known).Format(time.DateTime))
	}
	switch {
	case l.follow:
		return l.keepFollowing(ctx, list.Cursor)
	case list.More && l.request.Service != "":
		l.notef("These are the newest %d. For earlier ones give --until or --limit.", len(list.Events))
	case list.More:
		l.notef("These are the newest %d. For earlier ones give --until or --limit, or name a service.", len(list.Events))
	case len(list.Events) == 0:
		l.notef("There is no event in that time.")
	}
	return nil
}

// keepFollowing outlasts an outage of the controllers, and then prints what has happened meanwhile.
func (l *eventList) keepFollowing(ctx context.Context, cursor *api.EventCursor) error {
	l.request.Limit = eventsPerPoll
	for reachable := true; wait.Sleep(ctx, eventsPoll); {
		l.request.After = cursor
		list, err := l.client.ListEvents(ctx, &l.request)
		switch {
		case ctx.Err() != nil:
		case err == nil:
			if cursor = list.Cursor; list.More {
				l.notef("Events came too fast to list them all. Name a service, or some hosts.")
			}
			l.print(list)
		case connect.CodeOf(err) != connect.CodeUnavailable:
			return err
		case reachable:
			l.notef("Still trying: %s", client.Message(err))
		}
		reachable = err == nil
	}
	return nil
}

func (l *eventList) print(list *api.ListEventsResponse) {
	if len(list.RelaysMissing) > 0 && !slices.Equal(list.RelaysMissing, l.missing) {
		l.notef("Warning: what has happened on some hosts is missing, because these relays do not answer: %s.", someNames(list.RelaysMissing))
	}
	l.missing = list.RelaysMissing
	for _, e := range list.Events {
		l.serviceWidth = max(l.serviceWidth, width(e.Service))
	}
	for _, e := range list.Events {
		_ = l.show(e, func() { l.printEvent(e) })
	}
}

// printEvent folds no line, so that each can be searched for.
func (l *eventList) printEvent(e *api.Event) {
	at := time.UnixMilli(e.UnixMs)
	if day := at.Format("Monday 2006-01-02, MST"); day != l.day {
		l.day = day
		l.printf("%s", day)
	}
	service := ""
	if l.request.Service == "" {
		service = fmt.Sprintf("%-*s  ", max(l.serviceWidth, 1), cmp.Or(e.Service, "-"))
	}
	text := strings.Join(strings.Fields(e.Text), " ")
	if e.HostCount > 0 {
		text = l.describeHosts(e) + ": " + text
	}
	if e.LastUnixMs/1000 > e.UnixMs/1000 {
		text += " (until " + time.UnixMilli(e.LastUnixMs).Format(time.TimeOnly) + ")"
	}
	l.printf("%s  %s%-8s  %s", at.Format(time.TimeOnly), service, e.Kind, text)
}

func (l *eventList) describeHosts(e *api.Event) string {
	names := e.Hosts
	if !l.request.AllNames {
		names = names[:min(len(names), hostsInALine)]
	}
	switch more := int(e.HostCount) - len(names); {
	case len(names) == 0:
		return count(e.HostCount, "host")
	case more > 0:
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), more)
	}
	return strings.Join(names, ", ")
}
