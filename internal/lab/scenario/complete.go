package scenario

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
)

// These bounds make a typing mistake in a scenario an error and not a hang.
const (
	maxRegions = 64
	maxHosts   = 2_000_000
	maxServers = 1000
	maxCommits = 1_000_000
	maxSpots   = 100_000
	maxFiles   = 1_000_000
	maxRTTMs   = 60_000
	maxNumber  = 1e9
	leastFlap  = 0.01
)

var namePattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,63}$`)

// Complete fills in the defaults, and returns everything that is wrong. Parse calls it; so must whoever makes a
// scenario in code.
func (s *Scenario) Complete() error {
	c := &completion{Scenario: s}
	c.fleet()
	s.Fleet.canaries = nil
	if len(c.problems) > 0 {
		return errors.Join(c.problems...)
	}
	c.need(len(s.Services) > 0, "services is empty: name at least one")
	for i := range s.Services {
		c.where = fmt.Sprintf("service %q: ", s.Services[i].Name)
		c.service(&s.Services[i])
	}
	for i, step := range s.Steps {
		c.where = stepName(i)
		c.step(step)
	}
	if len(c.problems) == 0 {
		c.drawSteps()
	}
	for i := range s.Faults {
		c.where = fmt.Sprintf("fault %d: ", i+1)
		c.when(&s.Faults[i])
		c.fault(&s.Faults[i])
	}
	c.people("readers: ", &s.Readers)
	c.people("writers: ", &s.Writers)
	return errors.Join(c.problems...)
}

func stepName(index int) string { return fmt.Sprintf("step %d: ", index+1) }

type completion struct {
	*Scenario
	where    string
	problems []error
}

func (c *completion) need(ok bool, format string, args ...any) {
	if !ok {
		c.problems = append(c.problems, errors.New(c.where+fmt.Sprintf(format, args...)))
	}
}

func (c *completion) positive(key string, v float64) {
	c.need(v > 0 && v <= maxNumber, "%s must be a positive number", key)
}

func (c *completion) within(key string, v, most float64) {
	c.need(v >= 0 && v <= most, "%s must be between 0 and %.0f", key, most)
}

func (c *completion) time(key string, v *Seconds) {
	if v != nil {
		c.within(key, float64(*v), maxNumber)
	}
}

func (c *completion) oneOf(key, v string, allowed ...string) {
	c.need(slices.Contains(allowed, v), "%s is %q, but must be one of %s", key, v, strings.Join(allowed, ", "))
}

func (c *completion) regions(key string, names ...string) {
	for _, name := range names {
		c.need(c.Fleet.Region(name) != nil, "%s names the region %q, which the fleet does not have", key, name)
	}
}

func orDefault[T comparable](field *T, value T) {
	var zero T
	if *field == zero {
		*field = value
	}
}

func count(conditions ...bool) (n int) {
	for _, holds := range conditions {
		if holds {
			n++
		}
	}
	return n
}

func (c *completion) fleet() {
	f := &c.Fleet
	c.where = "fleet: "
	c.need(len(f.Regions) > 0 && len(f.Regions) <= maxRegions, "regions must have 1 to %d entries", maxRegions)
	c.need(len(f.Controllers) > 0, "controllers is empty: give the region of each")
	c.need(len(f.Stores) > 0, "stores is empty: give the region of each")
	c.regions("controllers", f.Controllers...)
	c.regions("stores", f.Stores...)
	c.positive("host_mbit", f.HostMbit)
	c.positive("store_mbit", f.StoreMbit)
	orDefault(&f.Builders, new(3))
	c.within("builders", float64(*f.Builders), maxServers)
	c.within("relays_per_region", float64(f.RelaysPerRegion), maxServers)
	c.within("disk_mb_s", f.DiskMBPerS, maxNumber)
	c.within("wan_cap_mbit", f.WANCapMbit, maxNumber)
	c.within("host_memory_mb", f.HostMemoryMB, maxNumber)
	c.within("control_mbit", f.ControlMbit, maxNumber)
	c.within("probe_every_s", float64(f.ProbeEvery), maxNumber)
	c.need(min(f.Cores.Store, f.Cores.Builder, f.Cores.Host) >= 0, "cores cannot be negative")
	orDefault(&f.Cores.Store, 32)
	orDefault(&f.Cores.Builder, 32)
	orDefault(&f.Cores.Host, 8)
	for _, o := range f.WANOverrides {
		c.need(len(o.Between) == 2 && o.Between[0] != o.Between[1], "wan_overrides: between must name two regions")
		c.regions("wan_overrides", o.Between...)
	}
	hosts := 0.0
	for i := range f.Regions[:min(len(f.Regions), maxRegions)] {
		r := &f.Regions[i]
		c.where = fmt.Sprintf("region %q: ", r.Name)
		c.need(namePattern.MatchString(r.Name), "a name is made of letters, digits and . _ -")
		c.need(f.Region(r.Name) == r, "it is listed twice")
		orDefault(&r.HostMbit, f.HostMbit)
		orDefault(&r.RackUplinkMbit, f.RackUplinkMbit)
		c.positive("host_mbit", r.HostMbit)
		c.positive("rack_uplink_mbit", r.RackUplinkMbit)
		c.within("racks", float64(r.Racks), maxHosts)
		c.within("hosts_per_rack", float64(r.HostsPerRack), maxHosts)
		hosts += float64(r.Racks) * float64(r.HostsPerRack)
		for _, other := range f.Regions[:i] {
			link := f.Link(r.Name, other.Name)
			c.positive("mbit of the wan link to "+other.Name, link.Mbit)
			c.within("rtt_ms of the wan link to "+other.Name, link.RTTMs, maxRTTMs)
			c.within("loss_percent of the wan link to "+other.Name, link.LossPercent, 100)
		}
	}
	c.where = "fleet: "
	c.need(hosts <= maxHosts, "it may have %d hosts at most", maxHosts)
}

func (c *completion) service(s *Service) {
	c.need(namePattern.MatchString(s.Name), "a name is made of letters, digits and . _ -")
	c.need(c.Service(s.Name) == s, "it is listed twice")
	if len(s.Regions) == 0 {
		for _, r := range c.Fleet.Regions {
			s.Regions = append(s.Regions, r.Name)
		}
	}
	c.regions("regions", s.Regions...)
	c.need(slices.ContainsFunc(c.Fleet.Regions, func(r Region) bool {
		return r.Racks*r.HostsPerRack > 0 && slices.Contains(s.Regions, r.Name)
	}), "its regions have no hosts")
	c.positive("size_mb", s.SizeMB)
	if len(s.WavesPercent) == 0 {
		s.WavesPercent = []float64{100}
	}
	last := 0.0
	for _, percent := range s.WavesPercent {
		c.need(percent > last, "waves_percent is cumulative and must rise, but %g follows %g", percent, last)
		last = percent
	}
	c.need(last == 100, "waves_percent must end in 100")
	orDefault(&s.Deadline, 45*60)
	orDefault(&s.RollbackDeadline, 10*60)
	orDefault(&s.Front, "http")
	c.time("build_s", &s.Build)
	c.within("build_spread_percent", s.BuildSpreadPercent, 100)
	c.within("build_accidents_percent", s.BuildAccidentsPercent, 100)
	c.time("start_s", &s.Start)
	c.time("bake_s", &s.Bake)
	c.time("deadline_s", &s.Deadline)
	c.time("rollback_deadline_s", &s.RollbackDeadline)
	c.oneOf("front", s.Front, "http", "tcp", "kernel", "inherit")
	c.within("files", float64(s.Files), maxFiles)
	c.time("every_s", &s.Every)
	if s.CI != nil {
		c.time("ci.jitter_s", &s.CI.Jitter)
	}
	orDefault(&s.RevertAfter, s.Deadline*600/2700)
	c.time("revert_after_s", &s.RevertAfter)
	c.time("ignore_silent_s", &s.IgnoreSilent)
	c.time("ignore_slow_s", &s.IgnoreSlow)
	orDefault(&s.OnCulprit, OnCulpritWait)
	c.oneOf("on_culprit", s.OnCulprit, OnCulpritWait, OnCulpritRevert)
	c.within("canary.groups", float64(s.Canary.Groups), maxServers)
	c.within("canary.hosts_per_group", float64(s.Canary.HostsPerGroup), maxServers)
	c.need((s.Canary.Groups == 0) == (s.Canary.HostsPerGroup == 0), "canary needs both groups and hosts_per_group")
	if len(c.problems) == 0 {
		c.Fleet.dealCanaries(s)
	}
}

func (c *completion) step(s Step) {
	if count(s.Ship != nil, s.Commits != nil, s.Rollback != nil, s.Wait != nil) != 1 {
		c.need(false, "give exactly one of ship, commits, rollback and wait")
		return
	}
	kind, service, at := s.Head()
	c.time("at_s", at)
	isShared := s.Commits != nil && s.Commits.Services != nil
	c.need(kind == "wait" || isShared || c.Service(service) != nil, "there is no service %q", service)
	if content, svc := s.content(), c.Service(service); content != nil && svc != nil {
		c.within("content.files", float64(content.Files), float64(max(svc.Files, 1)))
	}
	switch {
	case s.Ship != nil:
		c.content(&s.Ship.Content)
		if s.Ship.Content.Kind == Same && s.Ship.Behaviour.Kind == "" {
			s.Ship.Behaviour = c.behaviourBefore(s)
		}
		c.behaviour(&s.Ship.Behaviour)
		c.notABadCommit(s.Ship.Behaviour)
		kind := s.Ship.Behaviour.Kind
		c.need(kind != BuildFails && kind != BuildFlaky, "%s is for commits only", kind)
		c.within("read_s", float64(s.Ship.Shipper.Read), maxNumber)
		if dies := s.Ship.Shipper.Dies; dies != 0 {
			c.need(dies > 0 && dies < s.Ship.Shipper.Read, "dies_s must fall within read_s")
			orDefault(&s.Ship.Expect, Refused)
		}
		if s.Ship.Behaviour.Sound() {
			orDefault(&s.Ship.Expect, Succeeded)
		}
		orDefault(&s.Ship.Expect, Either)
		c.oneOf("expect", s.Ship.Expect, Succeeded, RolledBack, Either, Refused)
	case s.Commits != nil:
		c.commits(s.Commits)
	case s.Rollback != nil:
		orDefault(&s.Rollback.Expect, RolledBack)
		c.oneOf("expect", s.Rollback.Expect, RolledBack, Refused)
	case s.Wait != nil:
		c.time("s", &s.Wait.S)
	}
}

// behaviourBefore returns the behaviour of the service's previous build. A ship of the content `same` inherits it, so that
// the build is identical.
func (c *completion) behaviourBefore(ship Step) (b Behaviour) {
	for _, s := range c.Steps[:slices.Index(c.Steps, ship)] {
		switch {
		case s.Ship != nil && s.Ship.Service == ship.Ship.Service:
			b = s.Ship.Behaviour
		case s.Commits != nil && s.Commits.Service == ship.Ship.Service:
			b = s.Commits.Behaviour
		}
	}
	return b
}

func (c *completion) commits(s *Commits) {
	orDefault(&s.Count, len(s.Gaps))
	orDefault(&s.FixedAfter, 1)
	c.need(s.Count > 0 && s.Count <= maxCommits, "count must be between 1 and %d", maxCommits)
	c.need(s.Gaps == nil || len(s.Gaps) == s.Count, "gaps_s has %d entries, but count is %d", len(s.Gaps), s.Count)
	c.need(*c.Fleet.Builders > 0, "commits need a builder, but fleet.builders is 0")
	c.positive("fixed_after", float64(s.FixedAfter))
	c.time("mean_gap_s", &s.MeanGap)
	for _, gap := range s.Gaps {
		c.time("gaps_s", &gap)
	}
	c.content(&s.Content)
	c.behaviour(&s.Behaviour)
	c.notABadCommit(s.Behaviour)
	for _, position := range slices.Sorted(maps.Keys(s.Bad)) {
		c.need(position >= 1 && position <= s.Count, "bad names position %d, but there are %d commits", position, s.Count)
		bad := s.Bad[position]
		c.badCommit(&bad)
		s.Bad[position] = bad
	}
	c.stream(s)
}

func (c *completion) badCommit(b *Behaviour) {
	c.behaviour(b)
	c.within("conflicts", float64(b.Conflicts), maxCommits)
	c.within("clashes", float64(b.Clashes), maxCommits)
	c.need(b.Clashes == 0 || !b.Sound(), "clashes goes with a kind that is not sound")
	c.need(!b.EveryTree || b.Kind == BuildFlaky, "every_tree goes with the kind %s, and with no other", BuildFlaky)
}

func (c *completion) notABadCommit(b Behaviour) {
	c.need(b.Conflicts == 0, "conflicts is for bad commits only")
	c.need(b.Clashes == 0 && !b.EveryTree, "clashes and every_tree are for bad commits only")
}

func (c *completion) content(v *Content) {
	orDefault(&v.Kind, Fresh)
	c.oneOf("content.kind", v.Kind, Fresh, Edit, Relink, Same, File)
	c.need((v.Kind == File) == (v.Path != ""), "content.path goes with the kind file, and with no other")
	c.need(v.SizeMB == 0 || v.Kind == Fresh, "content.size_mb goes with the kind fresh, and with no other")
	c.within("content.size_mb", v.SizeMB, maxNumber)
	if v.Kind == Relink {
		v.Shifts = true
		orDefault(&v.EveryBytes, 256)
		c.need(v.EveryBytes >= 4 && v.EveryBytes <= 1<<24, "content.every_bytes must be between 4 and %d", 1<<24)
	}
	c.need(v.Files == 0 || v.Kind == Edit, "content.files goes with the kind edit, and with no other")
	if v.Files == 0 && (v.Kind == Edit || v.Kind == Relink) {
		if v.Percent == 0 && v.Spots == 0 {
			v.Percent = 1
		}
		orDefault(&v.Spots, 10)
		c.within("content.percent", v.Percent, 100)
		c.within("content.spots", float64(v.Spots), maxSpots)
	}
}

func (c *completion) behaviour(b *Behaviour) {
	orDefault(&b.Kind, Healthy)
	c.oneOf("behaviour.kind", b.Kind, Healthy, CrashOnStart, NeverReady, UnhealthyAfter, CrashAfter, IgnoresSigterm,
		ForksAway, WritesToBuild, KillsSupervisor, BuildFails, BuildFlaky)
	c.time("behaviour.start_s", &b.Start)
	c.time("behaviour.s", &b.S)
	c.within("behaviour.hosts_percent", b.HostsPercent, 100)
	c.regions("behaviour.regions", b.Regions...)
}

func (c *completion) people(where string, p *Readers) {
	if c.where = where; p.Count != 0 {
		orDefault(&p.PerS, 1)
		c.positive("count", float64(p.Count))
		c.positive("per_s", p.PerS)
	}
}

func (c *completion) when(f *Fault) {
	w := &f.When
	orDefault(&w.Every, f.Every)
	orDefault(&w.Times, f.Times)
	f.Every, f.Times = 0, 0
	c.need(w.Every == 0 || w.Times > 0, "every_s needs times")
	orDefault(&w.Times, 1)
	c.need(w.Times == 1 || w.Every > 0, "times needs every_s")
	c.positive("times", float64(w.Times))

	moments := count(w.Before, w.After != nil, w.HostsWithBuildPercent != nil, w.HostsSwitchedPercent != nil, w.On != "")
	if w.Step == 0 && w.At == nil && w.Every > 0 {
		w.At = new(w.Every)
	}
	c.time("at_s", w.At)
	c.time("after_s", w.After)
	c.time("every_s", &w.Every)
	if w.At != nil {
		c.need(w.Step == 0 && moments == 0, "when has at_s, so it cannot wait for a step too")
		return
	}
	if w.Step < 1 || w.Step > len(c.Steps) {
		c.need(false, "when needs at_s, or a step between 1 and %d", len(c.Steps))
		return
	}
	c.need(moments <= 1, "when takes one of before, after_s, hosts_with_build_percent, hosts_switched_percent and on")
	if moments == 0 {
		w.After = new(Seconds(0))
	}
	if w.On != "" {
		c.oneOf("on", w.On, OnBuildReady, OnRollbackCommitted, OnTerminal, OnCulpritNamed)
	}
	for _, percent := range []*float64{w.HostsWithBuildPercent, w.HostsSwitchedPercent} {
		if percent != nil {
			c.within("a percentage of hosts", *percent, 100)
		}
	}
}

func (c *completion) fault(f *Fault) {
	t := &f.Target
	c.oneOf("do", f.Do, Kill, Pause, PowerLoss, Wipe, OldDisk, Isolate, Partition, Slow, Delay, SlowDisk, DiskFull,
		Corrupt, Lie, ClockSkew, Join, Outage)
	c.time("for_s", f.For)
	c.need(f.Do == Outage || f.Of == "" && f.Flap == 0, "of and flap_s go with an outage, and with no other fault")
	switch f.Do {
	case Outage:
		c.oneOf("of", f.Of, OfStart, OfHealth, OfRequests, OfBuilds, OfGit)
		c.need(f.Flap == 0 || f.Flap >= leastFlap && f.Flap <= maxNumber, "flap_s must be %g or more", leastFlap)
		c.need(*t == Target{Region: t.Region} && f.Count == 0 && f.Region == "", "an outage takes no target, or one with only a region")
		if t.Region != "" {
			c.regions("target.region", t.Region)
		}
		return
	case OldDisk:
		c.positive("age_s", float64(f.Age))
	case Slow:
		c.positive("mbit", f.Mbit)
	case Delay:
		c.need(f.RTTMs > 0 && f.RTTMs <= maxRTTMs, "rtt_ms must be above 0, and %d at most", maxRTTMs)
	case SlowDisk:
		c.positive("mb_s", f.MBPerS)
	case ClockSkew:
		c.positive("s, or its negative,", math.Abs(float64(f.S)))
	case Lie:
		c.oneOf("target.role of a lie", string(t.Role), string(Host), string(Agent), string(Store))
	case Partition:
		all := slices.Concat(f.Sides...)
		c.regions("sides", slices.DeleteFunc(slices.Clone(all),
			func(r string) bool { return r == LeaderSide || r == OtherSide })...)
		c.need(len(f.Sides) >= 2, "sides must have two or more lists of regions")
		slices.Sort(all)
		c.need(len(slices.Compact(slices.Clone(all))) == len(all), "sides names a region twice")
		return
	case Join:
		orDefault(&f.Region, t.Region)
		orDefault(&f.Count, max(t.Count, 1))
		c.regions("region", f.Region)
		c.need(f.Count > 0 && f.Count <= maxHosts, "count must be between 1 and %d", maxHosts)
		return
	}
	c.need(f.Count == 0 && f.Region == "", "count and region belong under target")
	if t.Leader != nil {
		orDefault(&t.Role, Controller)
		c.need(t.Role == Controller, "only a controller can be the leader")
	}
	c.oneOf("target.role", string(t.Role),
		string(Host), string(Agent), string(Supervisor), string(Program),
		string(Controller), string(Store), string(Builder), string(Relay))
	c.need(t.Role != Program || f.Do == Kill, "a program can only be killed")
	c.need(t.Role != Supervisor || f.Do == Kill || f.Do == Pause, "a supervisor can only be killed or paused")
	c.need(t.Count == 0 || t.Percent == 0, "target has both count and percent: keep one")
	c.within("target.count", float64(t.Count), maxHosts)
	c.within("target.percent", t.Percent, 100)
	if t.Region != "" {
		c.regions("target.region", t.Region)
	}
}
