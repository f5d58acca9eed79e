package traffic

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// The verdict rests on a Bayes factor between two stories. In both, each host is either as it was or has become worse, and
// its score says which is likelier. If the build is sound, the same share of hosts is worse among the candidate's and the
// control's: usually a few by chance, and many in an incident that has nothing to do with the build. If it is bad, most of
// the candidate's hosts are worse, and fewer of the control's. Unlike a p-value, such a factor may be read at any moment.

// The factors that decide. A region needs more than the whole fleet, because each region is one more chance to be wrong.
const (
	badInFleet  = 300
	badInRegion = 1500
	// A verdict is good if the candidate's hosts are this many times likelier to be as they were than to be worse, and
	// no place is suspect, with a factor above suspectFactor and a host that has reached suspectScore.
	goodFactor                  = 20
	suspectFactor, suspectScore = 0.2, 2
	// minHosts must have become worse for a bad verdict by their scores.
	minHosts = 2
)

// A share is a fraction of hosts that have become worse, and how likely that is before anything has been seen.
type share struct {
	logPrior float64
	// logFit has, for each score, the logarithm of how likely a host is to have it.
	logFit [scores]float64
}

func newShare(worse, prior float64) *share {
	s := &share{logPrior: math.Log(prior)}
	for i := range s.logFit {
		score := float64(i + minScore)
		// A score that one bad moment can bring about is no evidence.
		score -= min(max(score, 0), maxStep)
		s.logFit[i] = math.Log(1 - worse + worse*math.Exp(score))
	}
	return s
}

var (
	byChance  = []*share{newShare(0.01, 0.6), newShare(0.05, 0.3), newShare(0.2, 0.1)}
	byBadness = []*share{newShare(0.5, 0.3), newShare(0.95, 0.7)}
)

// How likely an incident is that makes as many hosts worse as a bad build would. Without a control nothing could tell the
// two apart, so there an incident is taken to be rare enough for a verdict to be possible.
const (
	incidentWithControl    = 0.02
	incidentWithoutControl = 0.0002
)

// A Result is good, bad or undecided.
type Result string

// The results.
const (
	Undecided Result = "undecided"
	Good      Result = "good"
	Bad       Result = "bad"
)

// A Verdict is a result with its evidence.
type Verdict struct {
	Result Result
	// Hosts is how many of the candidate's hosts have a score, or may yet turn out to fail where the control does not. With
	// none, waiting will not decide anything.
	Hosts int
	// Requests is how many of their requests have been weighed, and ControlRequests how many of the control's.
	Requests, ControlRequests float64
	// Controlled is false if the candidate could be compared only with the past.
	Controlled bool
	// ControlFails means that the candidate fails many requests somewhere, and the control too many for that to count against it.
	ControlFails bool
	// ControlIsWorse means that most of the control has become worse somewhere, or that it fails too many of its requests, whatever the candidate does.
	ControlIsWorse bool
	// StaysSlow means that one of the candidate's hosts has been slow for several reports.
	StaysSlow bool
	// BadByLatency means that slow requests alone make the verdict bad, whatever the failed ones do.
	BadByLatency bool
	// Doubts has the places in which the candidate fails many requests and no host serves well on it, unless the verdict is bad.
	// Each is a region, or WholeFleet.
	Doubts   []string
	Evidence string
}

// WholeFleet stands in the place of a region's name.
const WholeFleet = ""

func (v Verdict) String() string { return string(v.Result) + ": " + v.Evidence }

// An arm is a set of hosts. It holds floats, so that no relay's numbers can make it overflow.
type arm struct {
	requests float64
	bad      [measures]float64
	hosts    [measures][scores]float64

	leastFailing, mostFailing hostsByShare
}

func (a *arm) add(sum *api.TrafficArm) {
	a.leastFailing.add(sum.GetHostsByLeastFailing())
	a.mostFailing.add(sum.GetHostsByMostFailing())
	a.requests += float64(sum.GetRequests())
	a.bad[failed] += float64(sum.GetFailed())
	a.bad[slow] += float64(sum.GetSlow())
	for m, hosts := range [measures][]uint32{failed: sum.GetHostsByFailureScore(), slow: sum.GetHostsByLatencyScore()} {
		for i, n := range hosts[:min(len(hosts), scores)] {
			a.hosts[m][i] += float64(n)
		}
	}
}

// count returns how many hosts have at least a score.
func (a *arm) count(m measure, from int) (n float64) {
	for _, hosts := range a.hosts[m][from-minScore:] {
		n += hosts
	}
	return n
}

// fit returns the logarithm of how likely the arm's scores are if a share of hosts is worse.
func (a *arm) fit(m measure, worse *share) (sum float64) {
	for i, hosts := range a.hosts[m] {
		sum += hosts * worse.logFit[i]
	}
	return sum
}

// average returns the logarithm of the weighted mean of the likelihoods whose logarithms fit returns.
func average(shares []*share, fit func(worse *share) float64) float64 {
	sum := math.Inf(-1)
	for _, s := range shares {
		sum = addLogs(sum, s.logPrior+fit(s))
	}
	return sum
}

func addLogs(a, b float64) float64 { return max(a, b) + math.Log1p(math.Exp(-math.Abs(a-b))) }

// A comparison is the candidate against the control in one place: a region, or the fleet if region is empty.
type comparison struct {
	region             string
	candidate, control arm
}

// controlled reports whether enough of the control's hosts have shown anything.
func (c *comparison) controlled(m measure) bool {
	return c.control.count(m, minScore)-c.control.hosts[m][-minScore] >= minHosts
}

// logFactor returns the logarithm of the Bayes factor for a bad build. The fleet's other hosts tell how many become worse
// by chance, and whether there is an incident everywhere.
func (c *comparison) logFactor(m measure, fleet *comparison) float64 {
	candidate := func(worse *share) float64 { return c.candidate.fit(m, worse) }
	here := func(worse *share) float64 { return candidate(worse) + c.control.fit(m, worse) }
	everywhere := func(worse *share) float64 { return fleet.candidate.fit(m, worse) + fleet.control.fit(m, worse) }
	allButCandidate := func(worse *share) float64 { return everywhere(worse) - candidate(worse) }
	elsewhere := func(worse *share) float64 { return everywhere(worse) - here(worse) }

	incident := math.Log(incidentWithoutControl)
	if c.controlled(m) {
		incident = math.Log(incidentWithControl)
	}
	sound := addLogs(average(byChance, everywhere), incident+average(byBadness, here)+average(byChance, elsewhere))
	if c != fleet {
		sound = addLogs(sound, math.Log(incidentWithControl)+average(byBadness, everywhere))
	}
	return average(byBadness, candidate) + average(byChance, allButCandidate) - sound
}

// judge compares the candidate in the whole fleet, and in each region.
func judge(sums []*api.TrafficSum) Verdict {
	fleet, regions := &comparison{}, map[string]*comparison{}
	for _, sum := range sums {
		if regions[sum.Region] == nil {
			regions[sum.Region] = &comparison{region: sum.Region}
		}
		for _, c := range []*comparison{fleet, regions[sum.Region]} {
			c.candidate.add(sum.Candidate)
			c.control.add(sum.Control)
		}
	}
	places := []*comparison{fleet}
	for _, name := range slices.Sorted(maps.Keys(regions)) {
		places = append(places, regions[name])
	}
	v := Verdict{Result: Good, Hosts: fleet.hostsThatCanDecide(), Requests: fleet.candidate.requests, ControlRequests: fleet.control.requests}
	v.ControlIsWorse = slices.ContainsFunc(places, func(c *comparison) bool { return c.control.mostlyWorse(failed) || c.control.mostlyWorse(slow) })
	// Where requests are rare, no host has had enough of them for its score to show an outage.
	v.ControlIsWorse = v.ControlIsWorse || fleet.control.failsTogether()
	v.StaysSlow = fleet.candidate.count(slow, lastingScore) > 0
	v.BadByLatency = slices.ContainsFunc(places, func(c *comparison) bool { return c.isBad(slow, c.logFactor(slow, fleet)) })
	for _, c := range places {
		switch hosts := c.census(); {
		case c.plainlyFails():
			v.Result, v.Controlled, v.Evidence = Bad, hosts.hasControl, c.describeFailing()
			return v
		case hosts.failing > hosts.working:
			v.Result, v.Evidence = Undecided, cmp.Or(v.Evidence, c.describeFailing())
		}
	}
	for _, c := range places {
		if c.isInDoubt(fleet) {
			v.Doubts, v.Result, v.Evidence = append(v.Doubts, c.region), Undecided, cmp.Or(v.Evidence, c.describeFailing())
		}
	}
	if i := slices.IndexFunc(places, (*comparison).bothFail); i >= 0 {
		v.ControlFails, v.Result, v.Evidence = true, Undecided, cmp.Or(v.Evidence, places[i].describeFailing())
	}
	if fleet.candidate.count(failed, minScore) == 0 {
		v.Result, v.Evidence = Undecided, "no host on the new build has served enough requests on a good one"
		if v.Requests > 0 {
			v.Evidence += "; " + fleet.describeFailing()
		}
		return v
	}
	for m := range measures {
		if !fleet.candidate.seemsWell(m) {
			v.Result = Undecided
		}
		for _, c := range places {
			switch factor := c.logFactor(m, fleet); {
			case c.isBad(m, factor):
				v.Result, v.Controlled, v.Doubts, v.Evidence = Bad, c.controlled(m), nil, c.describe(m)
				return v
			case factor > math.Log(suspectFactor) && c.candidate.count(m, suspectScore) > 0:
				v.Result, v.Evidence = Undecided, cmp.Or(v.Evidence, c.describe(m))
			}
		}
	}
	if v.Evidence == "" {
		v.Evidence = fleet.describe(failed) + "; " + fleet.describe(slow)
	}
	return v
}

func (c *comparison) hostsThatCanDecide() int {
	scored, hosts := c.candidate.count(failed, minScore), c.census()
	if !hosts.hasControl && c.control.count(failed, minScore) == 0 {
		return int(scored)
	}
	return int(max(scored, c.candidate.leastFailing.from(0)-hosts.working))
}

func (a *arm) mostlyWorse(m measure) bool { return 2*a.count(m, worseScore) > a.count(m, minScore) }

// failsTogether reports whether the arm's hosts, taken together, fail most of their requests, or many while most of the hosts lean towards being
// worse than in their past. Those of a service that always fails many do not.
func (a *arm) failsTogether() bool {
	leans := 2*a.count(failed, 1) > a.count(failed, minScore)
	return a.requests >= minControlRequests && (2*a.bad[failed] > a.requests || leans && a.bad[failed] >= failingShare*a.requests)
}

// seemsWell reports whether the arm's hosts are probably as they were. A few hosts can show that only by all doing well.
func (a *arm) seemsWell(m measure) bool {
	fit := func(worse *share) float64 { return a.fit(m, worse) }
	return a.count(m, minScore+2) == 0 || average(byChance, fit)-average(byBadness, fit) >= math.Log(goodFactor)
}

func (c *comparison) isBad(m measure, logFactor float64) bool {
	return logFactor >= math.Log(c.badFactor()) && c.candidate.count(m, worseScore) >= minHosts
}

func (c *comparison) badFactor() float64 {
	if c.region == "" {
		return badInFleet
	}
	return badInRegion
}

func (c *comparison) describe(m measure) string {
	return c.describeAs(m, func(a *arm) string {
		return fmt.Sprintf("%.0f of %.0f hosts worse than before", a.count(m, worseScore), a.count(m, minScore))
	})
}

func (c *comparison) describeAs(m measure, hosts func(*arm) string) string {
	of := func(a *arm) string {
		return fmt.Sprintf("%.1f%% of %.0f requests, with %s", 100*a.bad[m]/max(a.requests, 1), a.requests, hosts(a))
	}
	text := [measures]string{failed: "failed", slow: "slow"}[m]
	if c.region != "" {
		text += " in " + c.region
	}
	if c.control.requests == 0 {
		return fmt.Sprintf("%s on the new build: %s (there is no control)", text, of(&c.candidate))
	}
	return fmt.Sprintf("%s on the new build: %s (on the old: %s)", text, of(&c.candidate), of(&c.control))
}

// Judge returns the verdict on one rollout or canary run, given each relay's sums for it. It also judges with each relay
// left out, so that no relay can hide what the others have seen.
func Judge(byRelay [][]*api.TrafficSum) Verdict {
	all := judge(slices.Concat(byRelay...))
	for i := 0; i < len(byRelay) && all.Result != Bad; i++ {
		if others := judge(slices.Concat(slices.Concat(byRelay[:i], byRelay[i+1:])...)); others.Result == Bad {
			return others
		}
	}
	return all
}

// A Watch follows the verdicts on one rollout or canary run. Hosts report at different moments, so an incident can show on
// the candidate's hosts before it does on the control's. A verdict is therefore bad only once it has been so for a while.
type Watch struct {
	Verdict
	badSince time.Duration // zero unless the latest verdict was bad
}

// patienceWithoutControl multiplies the wait if only the past speaks against the build. Most incidents end by then.
const patienceWithoutControl = 3

// Update takes the latest verdict. confirm must be longer than the gap between a host's reports.
func (w *Watch) Update(now, confirm time.Duration, latest Verdict) {
	w.Verdict = latest
	if latest.Result != Bad {
		w.badSince = 0
		return
	}
	w.badSince = cmp.Or(w.badSince, now)
	if !latest.Controlled {
		confirm *= patienceWithoutControl
	}
	if now < w.badSince+confirm {
		w.Result = Undecided
	}
}

// Confirming reports whether the verdict will be bad unless the next reports say otherwise.
func (w *Watch) Confirming() bool { return w.badSince != 0 && w.Result != Bad }
