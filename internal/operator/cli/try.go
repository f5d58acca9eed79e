package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const tryoutPoll = 300 * time.Millisecond

func (a *app) tryCommand() *cobra.Command {
	var (
		labels   []string
		detach   bool
		duration time.Duration
	)
	order := &api.TryRequest{}
	var c *cobra.Command
	c = a.order("try SERVICE [REF] [HOST]...", "Build a branch or a pull request, and compare it with the stable release on a few hosts",
		func(ctx context.Context, key string, args []string) (err error) {
			order.Key, order.Service, order.Ref = key, args[0], optional(args[1:])
			hosts, changed := args[min(2, len(args)):], c.Flags().Changed
			switch {
			case order.End && (len(hosts)+len(labels) > 0 || changed("count") || changed("for") || changed("commit")):
				return usageError("--end takes only the service, and perhaps a ref")
			case !order.End && order.Ref == "":
				return usageError("give the REF to try, such as a branch or refs/pull/88/head, or --end")
			case changed("count") && order.Count == 0 || duration < time.Second:
				return usageError("a tryout needs at least one host, and one second")
			case !order.End:
				order.DurationMs = duration.Milliseconds()
			}
			if len(hosts)+len(labels) > 0 {
				if order.Among, err = selectHosts(hosts, labels); err != nil {
					return err
				}
			}
			if names := order.Among.GetLabels()["name"].GetAnyOf(); !changed("count") && len(labels) == 0 {
				order.Count = uint32(len(slices.Compact(slices.Sorted(slices.Values(names)))))
			}
			answer, err := a.client.Try(ctx, order)
			switch {
			case err != nil:
				return orderError(err, key)
			case order.End:
				return a.showf(answer, "Ended. Any hosts that ran unmerged code of this order are going back: see `fleetwave status %s`.", order.Service)
			case detach:
				return a.showf(answer, "Ordered tryout %s. See `fleetwave status %s`.", answer.Tryout, order.Service)
			}
			return a.followTryout(ctx, order.Service, answer.Tryout)
		})
	c.Flags().Uint32Var(&order.Count, "count", 0, "run it on `N` hosts (default: those that are named, or else 2)")
	c.Flags().DurationVar(&duration, "for", fleet.DefaultTryout, "how long its hosts must stay healthy, up to "+fleet.LongestTryout.String())
	c.Flags().StringVar(&order.Commit, "commit", "", "stop unless the ref is at the commit with this `ID`, such as the one that you have read")
	c.Flags().BoolVar(&order.End, "end", false, "end the tryout of REF or, without one, every tryout of the service")
	c.Flags().BoolVarP(&detach, "detach", "d", false, "return once it has been ordered, without waiting for its result")
	hostLabelsFlag(c, &labels)
	reasonFlag(c, &order.Reason)
	return a.onService(c)
}

// followTryout reports each state of a tryout, and fails unless it passes. It outlasts a change of leader.
func (a *app) followTryout(ctx context.Context, service, id string) error {
	t, err := a.awaitTryout(ctx, service, id)
	if err != nil {
		return err
	}
	if err := a.show(t, func() { a.printf("Tryout %s of %s", t.Id, printable(fleet.DescribeTryout(t))) }); err != nil || t.State == api.Tryout_STATE_PASSED {
		return err
	}
	return &exitError{ExitRolledBack, fmt.Errorf("the tryout has %s", fleet.TryoutState(t))}
}

func (a *app) awaitTryout(ctx context.Context, service, id string) (*api.Tryout, error) {
	view, shown := a.newProgress(), ""
	defer view.close()
	for pause := time.Duration(0); wait.Sleep(ctx, pause); pause = tryoutPoll {
		described, err := a.pollService(ctx, service)
		i := slices.IndexFunc(described.GetTryouts(), func(t *api.Tryout) bool { return t.Id == id })
		switch {
		case err != nil:
			return nil, err
		case described == nil:
		case i < 0:
			return nil, &exitError{ExitUnknown, fmt.Errorf("tryout %s is no longer on record", id)}
		case fleet.TryoutHasEnded(described.Tryouts[i]):
			return described.Tryouts[i], nil
		case fleet.DescribeTryout(described.Tryouts[i]) != shown:
			shown = fleet.DescribeTryout(described.Tryouts[i])
			view.line("Tryout %s of %s", id, printable(shown))
		}
	}
	return nil, &exitError{ExitUnknown, fmt.Errorf("interrupted, and the tryout goes on: to end it, run `fleetwave try %s %s --end`", service, id)}
}

// printTried is the answer of `where` about a commit that is not on the branch.
func (a *app) printTried(found *api.GetCommitResponse) {
	t := newTable()
	t.addf("Commit", "%s of %s", short(found.Commit.GetId()), found.Service)
	t.add("Stage", found.Stage+": "+found.Explanation)
	t.add("Live on", liveOn(found))
	a.printf("%s", t)
}

// tryoutOutcome is outcome for the rollout of a tryout.
func tryoutOutcome(r *api.Rollout) string {
	switch subject := "tryout of " + r.TryoutOf; {
	case r.Ending == nil:
		return subject + " running: " + phase(r)
	case r.Ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED:
		return subject + " passed on " + count(r.HostCount, "host")
	default:
		return subject + " was rolled back: " + r.Ending.Reason
	}
}

func addTryouts(table *table, tryouts []*api.Tryout) {
	for _, t := range tryouts {
		headline := fleet.ShallowCopy(t)
		headline.Outcome = fleet.Line(t.Outcome, fleet.MaxTroubleBytes)
		table.addf("Tryout", "%s of %s", t.Id, fleet.DescribeTryout(headline))
		switch {
		case t.HoldsHosts:
			table.add("", "Its hosts follow the service again once no rollout is running.")
		case t.State == api.Tryout_STATE_RUNNING:
			table.addf("", "%d of %d healthy%s%s", t.Healthy, len(t.Hosts), fleet.Suffix("; waiting for ", t.WaitingFor), fleet.Suffix("; its traffic is ", t.Traffic))
		case t.WaitingFor != "":
			table.add("", "Waiting for "+t.WaitingFor)
		}
	}
}
