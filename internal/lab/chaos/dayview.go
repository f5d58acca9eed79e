package chaos

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/lab/told"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

// This file reads what the model is shown on a real day: the API's answers, and what hosts serve.

// needExactSequence has the rules that are not judged on the view after an order. That view may show a step that the fleet took by itself
// a moment before the order, or a moment after it.
var needExactSequence = []string{
	"refusal-or-repeat-acts", "wrong-tip", "freeze-ignored", "held-commit-ships", "held-setting-ships", "replaced-setting-ships",
	"removed-setting-returns", "code-ends-secret",
}

func (d *realDay) look(ctx context.Context) {
	if d.read(ctx) {
		d.model.Changed(d.view)
		d.judge(nil)
	}
}

func (d *realDay) judge(except []string) { d.fail(d.takeViolation(except)) }

func (d *realDay) takeViolation(except []string) error {
	violations := slices.DeleteFunc(d.model.Violations, func(v told.Violation) bool { return slices.Contains(except, v.Rule) })
	if d.model.Violations = nil; len(violations) > 0 {
		return errors.New(violations[0].String())
	}
	return nil
}

// read sets the view, and reports whether the day goes on.
func (d *realDay) read(ctx context.Context) bool {
	if d.failed(ctx) {
		return false
	}
	d.fail(testbed.Retry(ctx, recoveryTimeout, "a view of the service", func() error { return d.tryToRead(ctx) }))
	for _, r := range d.view.Rollouts {
		build := r.Release.Build
		if !slices.Contains(d.builds, build) {
			d.builds = append(d.builds, build)
		}
		d.branch.treeOf[build] = cmp.Or(d.branch.treeOf[build], r.Release.BuiltFrom, r.Release.Commit)
		if d.branch.treeOf[build] == "" && r.Ending.GetCause() == api.Cause_CAUSE_DEADLINE && len(r.Waves) == 0 && r.PausedBy == "" {
			d.fail(fmt.Errorf("rollout-needs-its-client: rollout %s has waited for its build until its deadline", r.Id))
		}
	}
	return !d.failed(ctx)
}

// tryToRead fails if the service changes between its calls.
func (d *realDay) tryToRead(ctx context.Context) error {
	view, err := readView(ctx, d.reader)
	if err != nil || view.Service == nil {
		d.view = view
		return err
	}
	commits, err1 := d.reader.ListCommits(ctx, &api.ListCommitsRequest{Service: dayService, Limit: 500})
	stages, err2 := d.readStages(ctx, view.Service)
	again, err3 := readView(ctx, d.reader)
	if err := errors.Join(err1, err2, err3); err != nil {
		return err
	} else if outlineOf(again) != outlineOf(view) {
		return errors.New("it keeps changing")
	}
	view.Stages, d.waiting = stages, nil
	for _, c := range commits.Commits {
		if c.Hold != nil || c.HoldOrder != nil {
			d.waiting = append(d.waiting, c.Id)
		}
	}
	if outline := fmt.Sprint(outlineOf(view), commits); outline != d.outline {
		d.outline, d.busyUntil = outline, time.Now()
	}
	d.noteRollouts(view)
	d.view = view
	return nil
}

func readView(ctx context.Context, reader *client.Client) (view told.View, _ error) {
	service, err1 := reader.GetService(ctx, &api.GetServiceRequest{Service: dayService})
	secrets, err2 := reader.ListSecrets(ctx, &api.ListSecretsRequest{Service: dayService})
	view.Secrets = secrets.GetSecrets()
	slices.SortStableFunc(view.Secrets, func(a, b *api.Secret) int { return cmp.Compare(a.Version, b.Version) })
	if connect.CodeOf(err1) == connect.CodeNotFound {
		return view, err2
	}
	rollouts, err3 := reader.ListRollouts(ctx, &api.ListRolloutsRequest{Service: dayService, Limit: 500})
	view.Service, view.Rollouts = service, rollouts.GetRollouts()
	slices.Reverse(view.Rollouts)
	return view, errors.Join(err1, err2, err3)
}

// outlineOf leaves out what changes with the time alone.
func outlineOf(v told.View) string {
	s := v.Service
	return fmt.Sprint(s.GetGoal().GetEpoch(), s.GetFileVersion(), s.GetFrozenBecause(), s.GetHead(), s.GetBarred(), v.Rollouts, v.Secrets)
}

// readStages gets the signed goal from the relays, since the API shows only the first stage's releases.
func (d *realDay) readStages(ctx context.Context, service *api.GetServiceResponse) ([]*api.GoodReleases, error) {
	shown := service.GetGoal()
	stages := slices.Repeat([]*api.GoodReleases{{Stable: shown.GetStable(), Fallback: shown.GetFallback()}}, max(1, len(service.Service.Stages)))
	if len(stages) == 1 || service.AwaitsKeep || shown.GetStable() == nil {
		return stages, nil
	}
	goal := &api.Goal{}
	hosts, err := d.reader.ListHosts(ctx, &api.ListHostsRequest{})
	signed := d.goals.Ask(ctx, dayService, d.bed.Admin.Servers(api.Role_ROLE_RELAY)).Newest
	if err != nil || signed == nil || d.bed.Admin.Open(signed, goal) != nil || goal.Epoch != shown.Epoch {
		return nil, errors.Join(fmt.Errorf("the relays have goal %d, and not %d", goal.Epoch, shown.Epoch), err)
	}
	for _, h := range hosts.Hosts {
		stages[d.stageOf(h.Node.Region)] = told.GoodFor(goal, func(a *api.Assignment) bool { return fleet.Hosts(a.Hosts).Contains(h.Node.Number) })
	}
	return stages, nil
}

func (d *realDay) stageOf(region string) int {
	return max(0, slices.IndexFunc(d.file.Stages, func(s *api.RolloutStage) bool { return s.Name == region }))
}

// noteRollouts logs each rollout that has begun, ended or been withdrawn since the last view.
func (d *realDay) noteRollouts(view told.View) {
	for _, r := range view.Rollouts {
		if !slices.ContainsFunc(d.view.Rollouts, func(old *api.Rollout) bool {
			return old.Id == r.Id && proto.Equal(old.Ending, r.Ending) && proto.Equal(old.Withdrawal, r.Withdrawal)
		}) {
			d.bed.Log.Info(fmt.Sprintf("ROLLOUT %s in stage %d: build %.12s of %.12q without %.12s, with %v and %v. %v %s; withdrawn: %v", r.Id, r.StageIndex,
				r.Release.Build, r.Release.Commit, r.Release.Without, r.Release.Run.Env, r.Release.Run.Secrets, r.Ending.GetCause(), r.Ending.GetReason(), r.Withdrawal != nil))
		}
	}
	d.counts["rollouts"] = max(d.counts["rollouts"], len(view.Rollouts))
}

// inspect returns what is wrong with a fleet at rest.
func (d *realDay) inspect(ctx context.Context) error {
	if d.view.Running() != nil {
		return errors.New("never-at-rest: rollouts keep beginning")
	}
	status, err := d.reader.GetStatus(ctx, &api.StatusRequest{Service: dayService})
	if err != nil || len(status.Services) == 0 {
		return fmt.Errorf("there is no status (%v)", err)
	}
	reports := told.Reports{Status: status.Services[0]}
	for _, commit := range d.branch.commits {
		where, err := d.reader.GetCommit(ctx, &api.GetCommitRequest{Service: dayService, Commit: commit})
		if err != nil && !d.view.Service.AwaitsKeep {
			return fmt.Errorf("commit-unknown: %w", err)
		} else if err == nil && d.branch.isChange(commit) {
			reports.Where = append(reports.Where, where)
		}
	}
	var hosts []told.Host
	for _, n := range d.bed.Nodes(host) {
		h := told.Host{Name: n.Name, Stage: d.stageOf(n.Region)}
		if h.Serves, err = d.releaseOn(ctx, n, d.view.Stages[h.Stage].Stable); err != nil {
			return err
		}
		hosts = append(hosts, h)
	}
	d.model.AtRest(d.view, reports, hosts)
	return d.takeViolation(nil)
}

// releaseOn returns the stable release if a host's program has its build, settings and secrets, and nil if there is no program. The
// program's files must be those that git has for the release.
func (d *realDay) releaseOn(ctx context.Context, n *testbed.Node, stable *api.Release) (*api.Release, error) {
	recital := d.ask(ctx, n)
	if recital.Env == nil {
		return nil, nil
	}
	other := &api.Release{Id: "other", Build: recital.Env["FLEETWAVE_BUILD"]}
	wanted := map[string]string{"FLEETWAVE_BUILD": stable.GetBuild()}
	for name, value := range stable.GetRun().GetEnv() {
		wanted[name] = value
	}
	for name, ref := range stable.GetRun().GetSecrets() {
		wanted[name] = d.values[ref.Id]
	}
	for name, value := range wanted {
		if recital.Env[name] != value {
			other.Rollout = fmt.Sprintf("one with %s=%s for %s", name, recital.Env[name], value)
			return other, nil
		}
	}
	if files := d.branch.files(cmp.Or(stable.BuiltFrom, stable.Commit)); files != nil && !slices.Equal(files, recital.Files) {
		return nil, fmt.Errorf("other-files-served: %s serves %v, and git has %v for rollout %s", n.Name, recital.Files, files, stable.Rollout)
	}
	return stable, nil
}

// ask returns the answer of a host's program, which is empty if there is none.
func (d *realDay) ask(ctx context.Context, n *testbed.Node) (recital program.Recital) {
	web := http.Client{Timeout: askTimeout, Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			return n.Dial(ctx, netip.AddrPortFrom(n.Loopback, d.port))
		},
	}}
	if response, err := web.Get("http://" + n.Name); err == nil {
		defer response.Body.Close()
		json.NewDecoder(response.Body).Decode(&recital)
	}
	return recital
}
