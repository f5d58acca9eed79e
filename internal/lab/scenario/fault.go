package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// The kinds of fault.
const (
	Kill      = "kill"
	Pause     = "pause"
	PowerLoss = "power_loss"
	Wipe      = "wipe"
	OldDisk   = "old_disk"
	Isolate   = "isolate"
	Partition = "partition"
	Slow      = "slow"
	Delay     = "delay"
	SlowDisk  = "slow_disk"
	DiskFull  = "disk_full"
	Corrupt   = "corrupt"
	Lie       = "lie"
	ClockSkew = "clock_skew"
	Join      = "join"
	// Outage takes down something outside Fleetwave, for every service.
	Outage = "outage"
)

// What an outage can be of.
const (
	// OfStart makes every program exit as it starts. Those that are running are not harmed.
	OfStart = "start"
	// OfHealth makes every program fail its health check, and nothing else.
	OfHealth = "health"
	// OfRequests makes every program answer 500 to all but its health check.
	OfRequests = "requests"
	// OfBuilds makes every build command fail.
	OfBuilds = "builds"
	// OfGit makes the repositories unreachable for Fleetwave. The authors can still merge.
	OfGit = "git"
)

// These are the values of a fault's "on" key. The fault is injected when the scenario's current step reaches that point:
// its build is ready, a rollback is committed, or its rollout has ended (for a rollback step, the rollback has).
const (
	OnBuildReady        = "build_ready"
	OnRollbackCommitted = "rollback_committed"
	OnTerminal          = "terminal"
	// OnCulpritNamed is when Fleetwave first names one of the step's commits as bad.
	OnCulpritNamed = "culprit_named"
)

// In a partition's sides, these stand for the region of the controller that leads at the time, and for all the rest.
const (
	LeaderSide = "leader"
	OtherSide  = "others"
)

// A Fault is something that goes wrong.
type Fault struct {
	When   When   `json:"when"`
	Do     string `json:"do"`
	Target Target `json:"target,omitzero"`
	// For is how long until it is undone. Nil means until the steps end.
	For *Seconds `json:"for_s,omitempty"`

	Age    Seconds    `json:"age_s,omitempty"`
	Sides  [][]string `json:"sides,omitempty"`
	OneWay bool       `json:"one_way,omitempty"`
	Mbit   float64    `json:"mbit,omitempty"`
	RTTMs  float64    `json:"rtt_ms,omitempty"`
	MBPerS float64    `json:"mb_s,omitempty"`
	S      Seconds    `json:"s,omitempty"`
	Count  int        `json:"count,omitempty"`
	Region string     `json:"region,omitempty"`
	Of     string     `json:"of,omitempty"`
	// Flap makes an outage go down and up by turns, for that long each. It begins down.
	Flap Seconds `json:"flap_s,omitempty"`

	// A file may give these two beside `when`. Complete moves them into When.
	Every Seconds `json:"every_s,omitempty"`
	Times int     `json:"times,omitempty"`
}

// When says what sets a fault off.
type When struct {
	At                    *Seconds `json:"at_s,omitempty"`
	Step                  int      `json:"step,omitempty"`
	Before                bool     `json:"before,omitempty"`
	After                 *Seconds `json:"after_s,omitempty"`
	HostsWithBuildPercent *float64 `json:"hosts_with_build_percent,omitempty"`
	HostsSwitchedPercent  *float64 `json:"hosts_switched_percent,omitempty"`
	On                    string   `json:"on,omitempty"`
	Every                 Seconds  `json:"every_s,omitempty"`
	Times                 int      `json:"times,omitempty"`
}

// A Target says which nodes a fault hits.
type Target struct {
	Role    Role    `json:"role,omitempty"`
	Region  string  `json:"region,omitempty"`
	Rack    *int    `json:"rack,omitempty"`
	Count   int     `json:"count,omitempty"`
	Percent float64 `json:"percent,omitempty"`
	Leader  *bool   `json:"leader,omitempty"`
	Busiest bool    `json:"busiest,omitempty"`
	Canary  *bool   `json:"canary,omitempty"`
}

// Matches reports whether the node has the target's role and place.
func (t Target) Matches(n Node) bool {
	role := t.Role
	if role == Agent || role == Supervisor || role == Program {
		role = Host
	}
	return (role == "" || role == n.Role) &&
		(t.Region == "" || t.Region == n.Region) &&
		(t.Canary == nil || *t.Canary == (n.CanaryOf != "")) &&
		(t.Rack == nil || n.Role == Host && *t.Rack == n.Rack)
}

// A Situation is the state of the running fleet that the choice of a fault's nodes can depend on.
type Situation struct {
	Leader string
	// SentBytes is needed for busiest only.
	SentBytes func(name string) int64
	// Struck, if set, reports whether a node is already under a fault. Such nodes are drawn last, since killing a dead node
	// tests nothing.
	Struck func(name string) bool
}

// Draw picks the nodes that a fault hits.
func (t Target) Draw(nodes []Node, now Situation, rng *rand.Rand) []Node {
	var found []Node
	for _, n := range nodes {
		if t.Matches(n) && (t.Leader == nil || *t.Leader == (n.Name == now.Leader)) {
			found = append(found, n)
		}
	}
	count := len(found)
	switch {
	case t.Count > 0:
		count = min(count, t.Count)
	case t.Percent > 0:
		count = Share(count, t.Percent)
	}
	rng.Shuffle(len(found), func(i, j int) { found[i], found[j] = found[j], found[i] })
	if t.Busiest {
		slices.SortStableFunc(found, func(a, b Node) int { return cmp.Compare(now.SentBytes(b.Name), now.SentBytes(a.Name)) })
	}
	var spared, struck []Node
	for _, n := range found {
		if now.Struck != nil && now.Struck(n.Name) {
			struck = append(struck, n)
		} else {
			spared = append(spared, n)
		}
	}
	return append(spared, struck...)[:count]
}

// Share returns a percentage of a count, rounded up.
func Share(count int, percent float64) int {
	return min(count, int(math.Ceil(float64(count)*percent/100-1e-9)))
}

// SidesWithLeader reports whether a partition's sides depend on who leads.
func (f Fault) SidesWithLeader() bool { return slices.Contains(slices.Concat(f.Sides...), LeaderSide) }

// WithLeaderIn returns such a partition with only regions in its sides.
func (f Fault) WithLeaderIn(region string, fleet *Fleet) Fault {
	stands := map[string][]string{LeaderSide: {region}}
	for _, r := range fleet.Regions {
		if r.Name != region {
			stands[OtherSide], stands[r.Name] = append(stands[OtherSide], r.Name), []string{r.Name}
		}
	}
	sides := make([][]string, len(f.Sides))
	for i, side := range f.Sides {
		for _, name := range side {
			sides[i] = append(sides[i], stands[name]...)
		}
	}
	f.Sides = sides
	return f
}

// IsOutage reports whether the fault is an outage of one kind that reaches a region.
func (f Fault) IsOutage(of, region string) bool {
	return f.Do == Outage && f.Of == of && (f.Target.Region == "" || f.Target.Region == region)
}

// IsDownAfter reports whether an outage is in one of its down periods, some time after it began.
func (f Fault) IsDownAfter(elapsed time.Duration) bool {
	return f.Flap == 0 || elapsed/f.Flap.Duration()%2 == 0
}

// StopsHost reports whether the fault keeps the nodes that it hits from serving: it stops the whole of each, or the
// supervisors on which its programs depend.
func (f Fault) StopsHost() bool {
	switch f.Do {
	case Kill, Pause:
		return f.Target.Role != Agent && f.Target.Role != Program
	case PowerLoss, Wipe, OldDisk:
		return true
	}
	return false
}

// CutsOff reports whether the fault, applied to these nodes, puts a host beyond the controllers' reach.
func (f Fault) CutsOff(fleet *Fleet, struck []string, host Node) bool {
	if f.Target.Role == Program {
		return false
	}
	if f.Do != Partition {
		return (f.StopsHost() || f.Do == Kill || f.Do == Pause || f.Do == Isolate) && slices.Contains(struck, host.Name)
	}
	side := func(region string) int {
		return slices.IndexFunc(f.Sides, func(side []string) bool { return slices.Contains(side, region) })
	}
	reached := 0
	for _, region := range fleet.Controllers {
		if a, b := side(host.Region), side(region); a == b || a < 0 || b < 0 {
			reached++
		}
	}
	return reached <= len(fleet.Controllers)/2
}
