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
	"github.com/fleetwave/fleetwave/internal/distribution/publish"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/operator/diagnosis"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

func (a *app) pinCommand() *cobra.Command {
	var (
		request api.PinRequest
		lasting time.Duration
		detach  bool
		c       *cobra.Command
	)
	c = a.order("pin SERVICE [SELECTOR]...", "Have some hosts, or the whole service, run a ref or a release, or keep what they run",
		func(ctx context.Context, key string, args []string) (err error) {
			switch given := c.Flags().Changed; {
			case given("count") && request.Count == 0, given("for") && lasting < time.Millisecond:
				return usageError("--count and --for must be above zero")
			case given("ref") && request.Ref == "", given("release") && request.Release == "":
				return usageError("--ref and --release must not be empty")
			}
			request.Key, request.Service, request.ForMs = key, args[0], lasting.Milliseconds()
			if len(args) > 1 {
				request.Hosts, err = fleet.ParseSelector(args[1:]...)
			}
			if err := cmp.Or(err, fleet.CheckPinOrder(&request)); err != nil {
				return usageError("%w", err)
			}
			status, err := a.client.CreatePin(ctx, &request)
			if err != nil {
				return orderError(err, key)
			}
			if id := status.Pin.Id; !detach {
				if status, err = a.awaitPin(ctx, request.Service, status); err != nil {
					return afterOrder(err, fmt.Sprintf("stopped following pin %s, which goes on (see `fleetwave pins %s`)", id, request.Service))
				}
			}
			return a.showPinOutcome(status)
		})
	reasonFlag(c, &request.Reason)
	c.Flags().StringVar(&request.Ref, "ref", "", "have builders build this branch, tag, other `ref` or whole commit id")
	c.Flags().StringVar(&request.Release, "release", "", "run a kept release, by the `id` of its rollout, build or commit")
	c.Flags().Uint32Var(&request.Count, "count", 0, "pin only this `number` of the hosts")
	c.Flags().BoolVar(&request.UntilMerged, "until-merged", false, "end the pin when a release of the branch has the ref's change")
	c.Flags().DurationVar(&lasting, "for", 0, "end the pin after this long")
	c.Flags().BoolVar(&request.DespiteFreeze, "despite-freeze", false, "go ahead although the service is frozen")
	c.Flags().BoolVarP(&detach, "detach", "d", false, "return at once, without waiting until the pin is in force")
	return required(a.onService(c), "reason")
}

// awaitPin follows a pin until it is in force or has ended.
func (a *app) awaitPin(ctx context.Context, service string, status *api.PinStatus) (*api.PinStatus, error) {
	for said := ""; status.Pin.Settled == nil && status.Pin.Ending == nil; {
		if status.WaitingFor != said && status.WaitingFor != "" {
			said = status.WaitingFor
			a.notef("Pin %s is waiting for %s.", status.Pin.Id, said)
		}
		if !wait.Sleep(ctx, commitPoll) {
			return nil, ctx.Err()
		}
		now, err := a.findPin(ctx, service, status.Pin.Id)
		if code := connect.CodeOf(err); err != nil && code != connect.CodeUnavailable && code != connect.CodeDeadlineExceeded {
			return nil, err
		}
		status = cmp.Or(now, status)
	}
	return status, nil
}

func (a *app) findPin(ctx context.Context, service, id string) (*api.PinStatus, error) {
	list, err := a.client.ListPins(ctx, &api.ListPinsRequest{Service: service})
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(list.Pins, func(p *api.PinStatus) bool { return p.Pin.Id == id })
	if i < 0 {
		return nil, fmt.Errorf("%[1]s has no pin %[2]s: see `fleetwave pins %[1]s`", service, id)
	}
	return list.Pins[i], nil
}

func (a *app) showPinOutcome(status *api.PinStatus) error {
	pin := status.Pin
	err := a.show(status, func() {
		a.printf("Pin %s: %s", pin.Id, describePin(status))
		for _, finding := range status.Findings {
			a.printf("  %s", finding)
		}
		if pin.Ending != nil && pin.Build == "" {
			a.printf("See `fleetwave logs pin %s %s`.", pin.Order.Service, pin.Id)
		}
	})
	if err == nil && pin.Ending != nil && pin.Ending.Cause != api.PinEnding_CAUSE_MERGED {
		return &exitError{code: ExitRolledBack}
	}
	return err
}

func (a *app) unpinCommand() *cobra.Command {
	var request api.UnpinRequest
	c := a.order("unpin SERVICE [PIN]", "End a pin, so that its hosts follow the branch again", func(ctx context.Context, key string, args []string) error {
		if request.Key, request.Service, request.Pin = key, args[0], optional(args[1:]); len(args) > 1 && request.Pin == "" {
			return usageError("PIN is empty")
		}
		status, err := a.client.Unpin(ctx, &request)
		if err != nil {
			return orderError(err, key)
		}
		next := "Its hosts go back to the stable release."
		if fleet.IsWholePin(status.Pin) {
			next = "Commits may replace its build, but none from before the newest."
		}
		return a.showf(status, "Ended pin %s, to %s. %s", status.Pin.Id, fleet.DescribePinned(status.Pin), next)
	})
	reasonFlag(c, &request.Reason)
	return a.onService(c)
}

func (a *app) pinsCommand() *cobra.Command {
	return a.onService(command("pins SERVICE", "List a service's pins, and the latest that have ended",
		a.connected(func(ctx context.Context, args []string) error {
			list, err := a.client.ListPins(ctx, &api.ListPinsRequest{Service: args[0]})
			if err != nil {
				return err
			} else if len(list.Pins) == 0 {
				return a.showf(list, "%s has no pins.", args[0])
			}
			t := newTable()
			addPins(t, list.Pins)
			return a.showf(list, "%s", t)
		})))
}

func (a *app) pinLogCommand() *cobra.Command {
	var follow bool
	c := command("pin SERVICE PIN", "Print the output of the build of a pin's ref", a.connected(func(ctx context.Context, args []string) error {
		_, err := a.findPin(ctx, args[0], args[1])
		if err == nil {
			err = a.client.RefreshMemberList(ctx)
		}
		if err != nil {
			return err
		}
		processors := a.fetchService(ctx, args[0]).GetService().GetSource().GetProcessors()
		return publish.ReadLogs(ctx, a.id, args[0], args[1], processors, follow, logWriter{a})
	}))
	c.Flags().BoolVarP(&follow, "follow", "f", false, "keep printing until the build ends")
	return a.onService(c)
}

func addPins(t *table, pins []*api.PinStatus) {
	for _, status := range pins {
		pin := status.Pin
		headline, _, _ := strings.Cut(describePin(status), "\n")
		if t.addf("Pin", "%s: %s", pin.Id, headline); pin.Kind != api.Pin_KIND_KEPT_CANARIES {
			t.addf("", "by %s at %s: %s", pin.By, when(pin.Ordered), pin.Order.Reason)
		}
		for _, finding := range status.Findings {
			t.add("", finding)
		}
	}
}

// findPinnedCommit looks among the pins for a commit that is not on the branch. It returns nil if it finds none.
func (a *app) findPinnedCommit(ctx context.Context, request *api.GetCommitRequest) *api.GetCommitResponse {
	const leastPrefix = 4
	all, _ := a.client.GetStatus(ctx, &api.StatusRequest{Service: request.Service})
	for _, s := range all.GetServices() {
		pins := slices.DeleteFunc(s.Pins, func(p *api.PinStatus) bool { return !strings.HasPrefix(p.Pin.RefCommit, request.Commit) })
		if len(pins) > 0 && len(request.Commit) >= leastPrefix {
			return &api.GetCommitResponse{
				Service: s.Service, Commit: &api.Commit{Id: pins[0].Pin.RefCommit}, Stage: "pinned", Explanation: "it is not on the branch", Pins: pins,
			}
		}
	}
	return nil
}

func (a *app) printPinnedCommit(found *api.GetCommitResponse) {
	t := newTable()
	t.addf("Commit", "%s of %s", short(found.Commit.Id), found.Service)
	t.addf("Stage", "%s: %s", found.Stage, found.Explanation)
	addPins(t, found.Pins)
	a.printf("%s", t)
}

// addPinsOfCommit says which pinned hosts have a commit, and which lack it.
func addPinsOfCommit(t *table, pins []*api.PinStatus) {
	for _, status := range pins {
		having := ", which lacks it"
		if status.HasCommit {
			having = ", which has it"
		} else if status.Pin.Build == "" {
			having = ", which is being built"
		}
		t.addf("Pin", "%s: %s on %s%s", status.Pin.Id, pinnedHosts(status), fleet.DescribePinned(status.Pin), having)
	}
}

func pinnedHosts(status *api.PinStatus) string {
	switch order := status.Pin.Order; {
	case fleet.IsWholePin(status.Pin):
		return "the whole service"
	case status.Hosts > 0:
		return diagnosis.Names(&api.SomeHosts{Count: status.Hosts, Names: status.HostNames})
	case order.Count > 0:
		return count(order.Count, "host")
	default:
		return fleet.DescribeSelector(order.Hosts)
	}
}

func describePin(status *api.PinStatus) string {
	pin := status.Pin
	text := pinnedHosts(status) + " on " + fleet.DescribePinned(pin)
	if pin.Ending != nil {
		return text + fleet.Suffix("; still waiting for ", status.WaitingFor) + "; ended: " + pin.Ending.Reason
	}
	text += " " + pinLasts(pin) + "; " + stageName(status.State)
	if status.Switched > 0 {
		text += fmt.Sprintf(", %d of %d healthy", status.Healthy, status.Hosts)
	}
	if status.LacksCommits > 0 {
		text += ", without " + count(status.LacksCommits, "commit") + " that the branch has shipped"
	}
	return text + fleet.Suffix(", waiting for ", status.WaitingFor)
}

func pinLasts(pin *api.Pin) string {
	if pin.Kind == api.Pin_KIND_KEPT_CANARIES {
		return fmt.Sprintf("since %s, as canaries that keep each build for %s", when(pin.Opened), millis(pin.Order.ForMs))
	}
	var ends []string
	if pin.MergedAs != "" {
		ends = append(ends, "commit "+short(pin.MergedAs)+" is live")
	} else if pin.Order.UntilMerged {
		ends = append(ends, "it is merged")
	}
	if pin.Order.ForMs != 0 {
		ends = append(ends, when(&api.Stamp{WallUnixMs: pin.Ordered.WallUnixMs + pin.Order.ForMs}))
	}
	return "until " + cmp.Or(strings.Join(ends, " or "), "it is unpinned")
}

// describeLives says how long the builds of some releases have run healthy, or is empty if that is known of none.
func describeLives(lives []*api.Life, releases []*api.Release) string {
	var parts []string
	for _, r := range releases {
		if i := slices.IndexFunc(lives, func(l *api.Life) bool { return l.Sequence == r.GetSequence() }); i >= 0 {
			part := short(r.Build) + " for " + millis(lives[i].LivedMs)
			if lives[i].FailedAtMs != 0 {
				part += " (failed by " + millis(lives[i].FailedAtMs) + ")"
			}
			parts = append(parts, part)
		}
	}
	return strings.Join(parts, ", ")
}
