package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/operator/servicefile"
)

// planHistory is how many past rollouts are used to estimate the duration.
const planHistory = 20

// A plan is what applying a file, and then rolling out, would do.
type plan struct {
	Service       string         `json:"service"`
	New           bool           `json:"new"`
	Version       uint32         `json:"version"`
	Changes       []string       `json:"changes"`
	Hosts         int            `json:"hosts"`
	Silent        int            `json:"silent"`
	MayBeMissing  int            `json:"may_be_missing"`
	HostsByRegion map[string]int `json:"hosts_by_region"`
	Waves         []int          `json:"waves"`
	BuildBytes    int64          `json:"build_bytes"`
	BakesMs       int64          `json:"bakes_ms"`
	// ExpectedMs is zero for a service that has not succeeded yet.
	ExpectedMs int64 `json:"expected_ms"`
	DeadlineMs int64 `json:"deadline_ms"`
	StopFirst  bool  `json:"stop_first"`
	// Readers is absent unless the service is data.
	Readers []string `json:"readers,omitempty"`
	// RevertsPerHour is zero unless culprits are reverted.
	RevertsPerHour  uint32 `json:"reverts_per_hour,omitempty"`
	ProposesReverts bool   `json:"proposes_reverts,omitempty"`
	// HoldsCommits means that later commits ship without one that fails.
	HoldsCommits bool `json:"holds_commits,omitempty"`
	// Forge is the address of the project whose commits get statuses.
	Forge string   `json:"forge,omitempty"`
	Paths []string `json:"paths,omitempty"`
	After []string `json:"after,omitempty"`
	Once  bool     `json:"once,omitempty"`
	// Traffic is judge or observe, or is absent if builds are not compared by their requests.
	Traffic string `json:"traffic,omitempty"`
	// Canaries are not among Hosts.
	Canaries     int   `json:"canaries"`
	CanaryGroups int   `json:"canary_groups"`
	EveryMs      int64 `json:"every_ms"`
	// These are zero if the service file has no such rule.
	MaxUnavailable        int    `json:"max_unavailable"`
	MaxUnavailablePerRack string `json:"max_unavailable_per_rack"`
	MayIgnore             int    `json:"may_ignore"`
	IgnoreAfterMs         int64  `json:"ignore_after_ms"`
	MayIgnoreSlow         int    `json:"may_ignore_slow"`
	IgnoreSlowAfterMs     int64  `json:"ignore_slow_after_ms"`
	// Turns is absent unless hosts take turns.
	Turns *turnsPlan `json:"turns,omitempty"`
	// Stages is absent for a service that has none. Otherwise each has the waves, and Waves is absent.
	Stages []stagePlan `json:"stages,omitempty"`
	// Settings lists how the run section differs from what hosts run.
	Settings []settingChange `json:"settings"`
	// RejectedWith is the rollout with which these very settings have been rejected. They then stay out.
	RejectedWith string `json:"rejected_with,omitempty"`
	// RejectedSecrets keep the version that hosts have.
	RejectedSecrets []string `json:"rejected_secrets,omitempty"`
	Frozen          bool     `json:"frozen,omitempty"`
	hostMove
	// Warnings says what some of the hosts lack for this service.
	Warnings []string `json:"warnings,omitempty"`
}

func (a *app) planCommand() *cobra.Command {
	var only string
	c := command("plan FILE [PATH]", "Show what a service file, and the program at PATH, would do",
		func(ctx context.Context, args []string) error {
			services, err := servicefile.ReadAll(args[0])
			if err != nil {
				return err
			}
			all := slices.Clone(services)
			services = slices.DeleteFunc(services, func(s *api.Service) bool { return only != "" && s.Name != only })
			if len(services) == 0 && only != "" {
				return usageError("%s has no service called %s", args[0], only)
			} else if len(args) > 1 && len(services) > 1 {
				return usageError("%s has several services, and a program belongs to one: name it with --service, or leave out %s", args[0], args[1])
			}
			if err := a.connect(); err != nil {
				return err
			}
			if err := a.checkReferences(ctx, all); err != nil {
				return err
			}
			plans, err := a.planAll(ctx, services)
			if err != nil {
				return err
			}
			if len(args) > 1 {
				source, err := cut(args[1])
				if err != nil {
					return err
				}
				plans[0].BuildBytes = source.Manifest.Size()
			}
			if !a.json {
				a.printPlans(args[0], plans)
				return nil
			}
			for _, p := range plans {
				if err := a.printJSON(p); err != nil {
					return err
				}
			}
			return nil
		})
	a.serviceFlag(c, &only, "only this `service` of the file")
	return c
}

// planAll plans several services at a time, and lists the hosts only once for those that have the same.
func (a *app) planAll(ctx context.Context, services []*api.Service) ([]*plan, error) {
	const atOnce = 32
	var done atomic.Int64
	defer a.showProgress(func() string { return fmt.Sprintf("Planned %d of %s.", done.Load(), count(len(services), "service")) })()
	planning, ctx := errgroup.WithContext(ctx)
	planning.SetLimit(atOnce)
	plans, listings := make([]*plan, len(services)), map[string]func() (*api.ListHostsResponse, error){}
	for i, service := range services {
		selector, _ := proto.MarshalOptions{Deterministic: true}.Marshal(service.Hosts) // It has been parsed.
		list := listings[string(selector)]
		if list == nil {
			list = sync.OnceValues(func() (*api.ListHostsResponse, error) {
				return a.allHosts(ctx, &api.ListHostsRequest{Selector: service.Hosts, OnlyNodes: true}, 0)
			})
			listings[string(selector)] = list
		}
		planning.Go(func() error {
			hosts, err := list()
			if err == nil {
				plans[i], err = a.plan(ctx, service, hosts)
			}
			done.Add(1)
			return err
		})
	}
	return plans, planning.Wait()
}

func (a *app) plan(ctx context.Context, service *api.Service, hosts *api.ListHostsResponse) (*plan, error) {
	current, err := a.client.GetService(ctx, &api.GetServiceRequest{Service: service.Name})
	var past *api.ListRolloutsResponse
	if err == nil {
		past, err = a.client.ListRollouts(ctx, &api.ListRolloutsRequest{Service: service.Name, Limit: planHistory})
	}
	if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
		return nil, err
	}
	if err := a.pinSecrets(ctx, service); err != nil {
		return nil, err
	}
	if stable := current.GetGoal().GetStable().GetRun(); fleet.CheckMoveOfAddress(stable, current.GetService().GetRun()) == nil {
		if err := fleet.CheckMoveOfAddress(stable, service.Run); err != nil {
			return nil, err
		}
	}
	// Only admins see the logins and webhook paths of the applied file. Others can compare only the rest.
	visible, applied := service, current.GetService()
	hidden := fleet.SpecWithoutLogins(service)
	if applied != nil && a.id.Node().Role != api.Role_ROLE_ADMIN && !proto.Equal(hidden, service) {
		visible = hidden
	}
	p := makePlan(visible, current, hosts.Hosts, past.GetRollouts())
	if p.hostMove, err = a.hostsMoved(ctx, current, service); err != nil {
		return nil, err
	}
	p.Warnings = append(a.limitWarnings(ctx, service.Run.GetLimits(), hosts.Hosts), p.Turns.warnings()...)
	if visible == hidden {
		p.Warnings = append(p.Warnings, "Your role cannot see the logins in addresses, or the paths of webhooks, so those are not compared.")
	}
	return p, nil
}

func makePlan(next *api.Service, current *api.GetServiceResponse, hosts []*api.HostStatus, past []*api.Rollout) *plan {
	p := &plan{
		Service:       next.Name,
		New:           current == nil,
		Version:       current.GetFileVersion(),
		HostsByRegion: map[string]int{},
		BuildBytes:    current.GetGoal().GetStable().GetSizeBytes(),
		DeadlineMs:    next.Policy.DeadlineMs,
		EveryMs:       next.Policy.EveryMs,
		StopFirst:     next.Run.Replace == api.Run_REPLACE_STOP_FIRST && !fleet.IsDataService(next.Run),
		Readers:       next.Run.Readers,
	}
	if traffic := next.Policy.Traffic; traffic.GetObserveOnly() {
		p.Traffic = "observe"
	} else if traffic != nil {
		p.Traffic = "judge"
	}
	p.Paths = next.Source.GetPaths()
	if p.After, p.Once = next.After, next.Run.GetOnce(); p.Once {
		defer func() { p.Waves, p.MayBeMissing = nil, max(0, p.Hosts-1) }()
	}
	if p.HoldsCommits = fleet.HoldsCommits(next.Source); fleet.RevertsCulprits(next.Source) {
		p.RevertsPerHour, p.ProposesReverts = next.Source.MaxRevertsPerHour, next.Source.OnCulprit == api.Source_ON_CULPRIT_PROPOSE
	}
	if forge := next.Source.GetForge(); forge != nil {
		p.Forge = forge.Url + "/" + forge.Project
	}
	p.Frozen, p.RejectedSecrets = current.GetFrozenBecause() != "", current.GetPendingSettings().GetRejectedSecrets()
	if stable := current.GetGoal().GetStable(); stable != nil {
		p.Settings = diffSettings(stable.Run, keepVersions(next.Run, stable.Run, p.RejectedSecrets))
	}
	if now := current.GetService(); now != nil {
		p.Changes = servicefile.ChangedSections(now, next)
		if len(p.Settings) > 0 && !slices.Contains(p.Changes, "run") {
			p.RejectedWith = current.PendingSettings.GetWithdrawnWith()
		}
		slices.Sort(p.Changes)
	}
	canaries := canariesAmong(next, hosts)
	for _, h := range hosts {
		if canaries.Contains(h.Node.Number) {
			p.Canaries++
			p.CanaryGroups = fleet.CanaryGroups(next, p.Canaries)
		} else if h.Node.ExcludedBecause == "" && h.Node.Drain == nil {
			p.Hosts++
			p.HostsByRegion[h.Node.Region]++
			if !h.Present {
				p.Silent++
			}
		}
	}
	p.MayBeMissing = fleet.MayBeMissing(p.Hosts)
	if bound := next.Policy.MaxUnavailable; bound != nil {
		p.MaxUnavailable = fleet.MaySwitch(bound, p.Hosts)
	}
	if bound := next.Policy.MaxUnavailablePerRack; bound != nil {
		p.MaxUnavailablePerRack = fleet.DescribeAmount(bound)
	}
	p.Turns = planTurns(next, hosts, past)
	p.MayIgnore, p.IgnoreAfterMs = fleet.MayIgnore(next.Policy, p.Hosts), next.Policy.IgnoreSilent.GetAfterMs()
	p.MayIgnoreSlow, p.IgnoreSlowAfterMs = fleet.MayIgnoreSlow(next.Policy, p.Hosts, 0), next.Policy.IgnoreSlow.GetAfterMs()
	p.Waves = waveSizes(&api.Rollout{Policy: next.Policy, HostCount: uint32(p.Hosts)})
	for i := range p.Waves {
		p.Waves[i] = min(p.Waves[i], p.Hosts)
	}
	p.BakesMs = next.Policy.BakeMs * int64(len(p.Waves))
	if p.Stages = planStages(next, hosts); p.Stages != nil {
		p.Waves = nil
	}

	// The estimate is the new bakes, plus the median time that past successes spent outside their bakes.
	var overheads []int64
	for _, r := range past {
		if r.GetEnding().GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED {
			took := r.Ending.Ended.GetFleetMs() - r.Accepted.GetFleetMs()
			overheads = append(overheads, max(1, took-r.Policy.GetBakeMs()*int64(len(r.Waves))))
		}
	}
	slices.Sort(overheads)
	if len(overheads) > 0 {
		p.ExpectedMs = p.BakesMs + overheads[len(overheads)/2]
	}
	return p
}

// keepVersions returns new settings in which some secrets have the versions of the old ones.
func keepVersions(next, old *api.Run, secrets []string) *api.Run {
	next = proto.CloneOf(next)
	for _, ref := range fleet.SecretRefs(next) {
		for _, kept := range fleet.SecretRefs(old) {
			if kept.Name == ref.Name && slices.Contains(secrets, ref.Name) {
				ref.Version, ref.Id = kept.Version, kept.Id
			}
		}
	}
	return next
}

func (a *app) printPlan(p *plan) {
	t := newTable()
	switch {
	case p.New:
		t.add("Service", p.Service+", which is new")
	case len(p.Changes) == 0:
		t.add("Service", p.Service+", unchanged")
	default:
		t.add("Service", p.Service+", with changes to "+strings.Join(p.Changes, ", "))
	}
	if len(p.Changes) > 0 {
		t.addf("Version", "%d: `apply --if-version %[1]d` is refused if somebody changes the service first", p.Version)
	}
	if p.RejectedWith != "" {
		t.addf("Settings", "were rejected with rollout %s, and stay out unless the file is applied with --retry", p.RejectedWith)
	} else if len(p.Settings) > 0 && p.Frozen {
		t.add("Settings", "differ from what hosts run, and will roll out once the service is thawed")
	} else if len(p.Settings) > 0 {
		t.add("Settings", "differ from what hosts run, so applying the file starts a rollout")
	}
	for _, change := range p.Settings {
		t.add("", change.String())
	}
	for _, name := range p.RejectedSecrets {
		t.addf("Secret", "the newest version of %s was rejected, and stays out until the secret is set again", name)
	}
	if p.Leaving+p.Joining > 0 {
		t.add("Change", p.hostMove.String())
	}
	if p.stopsMost() {
		t.add("", "so apply needs --allow-stop")
	}
	t.addf("Hosts", "%d; a rollout can succeed with %d missing, and %d are silent now",
		p.Hosts, p.MayBeMissing, p.Silent)
	for _, region := range slices.Sorted(maps.Keys(p.HostsByRegion)) {
		t.addf("", "%d in %s", p.HostsByRegion[region], region)
	}
	for i, hosts := range p.Waves {
		t.addf("", "wave %d reaches %s", i+1, count(hosts, "host"))
	}
	for _, stage := range p.Stages {
		t.add("Stage "+stage.Name, stage.String())
	}
	if p.MaxUnavailable > 0 {
		t.addf("Switching", "at most %s at once", count(p.MaxUnavailable, "host"))
	}
	p.Turns.addTo(t)
	if p.IgnoreAfterMs > 0 {
		t.addf("Silence", "up to %s out of the count after %s", count(p.MayIgnore, "host"), millis(p.IgnoreAfterMs))
	}
	if p.IgnoreSlowAfterMs > 0 {
		t.addf("Slowness", "up to %s out of the count when %s behind", count(p.MayIgnoreSlow, "host"), millis(p.IgnoreSlowAfterMs))
	}
	if p.Canaries > 0 {
		t.addf("Canaries", "%d more, out of the count, in %s", p.Canaries, count(p.CanaryGroups, "group"))
	}
	if p.EveryMs > 0 {
		t.addf("Train", "at most one rollout every %s", millis(p.EveryMs))
	}
	if p.BuildBytes > 0 {
		t.addf("Bytes", "%s for each host, %s in all, and about %s between regions; less if it goes as a delta",
			size(p.BuildBytes),
			size(p.BuildBytes*int64(p.Hosts)), size(p.BuildBytes*int64(max(0, len(p.HostsByRegion)-1))))
	}
	if p.ExpectedMs > 0 {
		t.addf("Time", "about %s, going by past rollouts, of which %s is bakes", millis(p.ExpectedMs), millis(p.BakesMs))
	} else {
		t.addf("Time", "%s of bakes, plus the transfer and the start-ups", millis(p.BakesMs))
	}
	if p.Once {
		t.add("Runs", "each commit in its turn, at most once, on one of those hosts, and is stopped if it has not exited by the deadline")
	} else if len(p.Readers) > 0 {
		t.addf("Data for", "%s: a program is replaced for new data as its own run.replace says, unless its run.reads has it reload in place", strings.Join(p.Readers, ", "))
	} else if p.StopFirst {
		t.add("Replace", "stop-first: on each host the old program exits before the new one starts, and new clients wait")
	} else {
		t.add("Replace", "start-first: on each host the old and the new program run at the same time for a while")
		t.add("", "if both would write to the same files, as a database does, set run.replace to stop-first, or data will be lost")
	}
	switch p.Traffic {
	case "judge":
		t.add("Traffic", "a build whose requests fail or slow down is rolled back; a wave without a verdict may bake longer")
	case "observe":
		t.add("Traffic", "verdicts from the requests are shown, and change nothing")
	}
	if len(p.After) > 0 {
		t.add("After", "a commit reaches no host until it is live or ignored in "+strings.Join(p.After, ", "))
	}
	if len(p.Paths) > 0 {
		t.add("Commits", "only those that change "+strings.Join(p.Paths, ", ")+" are built")
	}
	if p.Forge != "" {
		t.add("Statuses", "each commit gets one at "+p.Forge)
	}
	if p.HoldsCommits {
		t.add("Holds", "later commits ship without one that fails, unless it changes a path under source.in_order")
	}
	if p.RevertsPerHour > 0 {
		how := "builders push a revert of each to the branch"
		if p.ProposesReverts {
			how = "each gets a pull request that reverts it"
		}
		t.addf("Culprits", "%s, up to %d an hour", how, p.RevertsPerHour)
		if p.Canaries == 0 {
			t.add("", "without canaries, "+namedNotReverted)
		}
	}
	t.add("Deadline", millis(p.DeadlineMs))
	a.printf("%s", t)
	for _, warning := range p.Warnings {
		a.printf("\n%s.", warning)
	}
	if p.Silent > p.MayBeMissing {
		a.printf("\nA rollout cannot succeed with so many hosts silent. See `fleetwave hosts --troubled`.")
	}
}
