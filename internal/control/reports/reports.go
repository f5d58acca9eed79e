package reports

import (
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// absenceWindow is the least time for which a host must be silent before the swarm is laid out without it.
	absenceWindow = 5 * time.Second

	// aboutHosts takes the place of a service's name for the facts about hosts themselves, such as their versions.
	aboutHosts = ""
)

// Relays merges what the relays say about the hosts. Relays are not trusted: a lie here can delay a rollout or roll it
// back, but cannot forge a success or bar a build, which need the hosts' own proofs.
type Relays struct {
	known  *state.State   // for which services and hosts exist
	relays []*relayReport // sorted by name

	// anyRelay holds the hosts that are present at some relay, and severalRelays those that are present at more than one.
	anyRelay      sharedSet
	severalRelays *roaring.Bitmap
	// presenceVersion rises whenever a host or a relay comes or goes.
	presenceVersion uint64
	merged          map[string]*serviceReports
	servedBy        map[string]servedCache // by service
	nobody          *roaring.Bitmap        // stays empty
	news            news

	postponed postponed
	// work counts all that has been done, and workOnMoves what hosts that came or went have caused since the last step.
	work, workOnMoves int

	// The hosts that have been present at any time in the current absenceWindow, and in the one before.
	thisWindow, lastWindow *roaring.Bitmap
	windowEnds             time.Duration
	windowsPassed          int
}

// news has the services whose reports have changed, and the hosts that have come or gone, since TakeNews was last called.
type news struct {
	services map[string]bool
	hosts    *roaring.Bitmap
}

type fact struct {
	kind    api.Fact_Kind
	subject string
	count   uint32
}

// NewRelays returns the merged reports of a term that begins at this fleet time, in which no relay has reported yet.
func NewRelays(known *state.State, now time.Duration) *Relays {
	return &Relays{
		known: known, anyRelay: sharedSet{hosts: roaring.New()}, severalRelays: roaring.New(), merged: map[string]*serviceReports{},
		servedBy: map[string]servedCache{}, nobody: roaring.New(), news: news{map[string]bool{}, roaring.New()},
		postponed:  postponed{moved: roaring.New(), lately: roaring.New()},
		thisWindow: roaring.New(), lastWindow: roaring.New(), windowEnds: now + absenceWindow,
	}
}

// NoteNews counts something else that hosts have said about a service as a change to its reports.
func (r *Relays) NoteNews(service string) { r.news.services[service] = true }

// TakeNews returns the services whose reports have changed, and the hosts that have come or gone, since the last call.
func (r *Relays) TakeNews() (services map[string]bool, hosts *roaring.Bitmap) {
	services, hosts = r.news.services, r.news.hosts
	r.news = news{map[string]bool{}, roaring.New()}
	return services, hosts
}

func (r *Relays) position(relay string) (int, bool) {
	return slices.BinarySearchFunc(r.relays, relay, func(v *relayReport, name string) int { return cmp.Compare(v.name, name) })
}

// Present returns the hosts that are reporting to some relay. The caller must not change the set.
func (r *Relays) Present() *roaring.Bitmap { return r.anyRelay.lend() }

// Hosts returns the present hosts of which a fact is true. The caller must not change the set.
func (r *Relays) Hosts(service string, kind api.Fact_Kind, subject string) *roaring.Bitmap {
	return r.merge(service, fact{kind: kind, subject: subject})
}

// HostsWithAny returns the present hosts of which a fact of some kind is true, whatever its subject.
func (r *Relays) HostsWithAny(service string, kind api.Fact_Kind) *roaring.Bitmap {
	return r.union(service, func(f fact) bool { return f.kind == kind })
}

// ReportingOn returns the present hosts that say anything about a service. A host can be present before it does.
func (r *Relays) ReportingOn(service string) *roaring.Bitmap {
	return r.union(service, func(fact) bool { return true })
}

// SubjectsAmong returns the subjects of the facts of some kind that are true of any of the hosts that are heard on each.
func (r *Relays) SubjectsAmong(heardOn func(subject string) *roaring.Bitmap, service string, kind api.Fact_Kind) map[string]bool {
	subjects := map[string]bool{}
	for f, set := range r.on(service).facts {
		if f.kind == kind && set.hosts.Intersects(heardOn(f.subject)) {
			subjects[f.subject] = true
		}
	}
	return subjects
}

// CountHosts counts the present hosts by what they report about themselves, such as how many have each version of the
// agent.
func (r *Relays) CountHosts(kind api.Fact_Kind) map[string]uint32 {
	counts := map[string]uint32{}
	for f, set := range r.on(aboutHosts).facts {
		if f.kind == kind {
			counts[fleet.Line(f.subject, fleet.MaxTroubleBytes)] = uint32(fleet.Count(set.hosts))
		}
	}
	return counts
}

// SubjectsOn returns the subjects of one host's facts of some kind about itself, in order.
func (r *Relays) SubjectsOn(host uint32, kind api.Fact_Kind) (subjects []string) {
	for _, report := range r.relaysOn(aboutHosts) {
		if t := report.aggregates[aboutHosts]; t != nil && report.present.Contains(host) {
			for f, set := range t.facts {
				if f.kind == kind && set.contains(host) {
					subjects = append(subjects, fleet.Line(f.subject, fleet.MaxTroubleBytes))
				}
			}
		}
	}
	slices.Sort(subjects)
	return slices.Compact(subjects)
}

// Failures returns how often a rollout's release has failed on each present host.
func (r *Relays) Failures(service, rollout string) (counts FailureCounts) {
	atLeast := roaring.New()
	for n := len(counts); n > 0; n-- {
		if exactly := r.merge(service, fact{api.Fact_KIND_FAILURES, rollout, uint32(n)}); !exactly.IsEmpty() {
			atLeast = roaring.Or(atLeast, exactly)
		}
		counts[n-1] = atLeast
	}
	return counts
}

// FailuresOn returns how often a rollout's release has failed on one host, without building any set.
func (r *Relays) FailuresOn(host uint32, service, rollout string) uint32 {
	n := uint32(fleet.HighestFailureCount)
	for n > 0 && !r.merge(service, fact{api.Fact_KIND_FAILURES, rollout, n}).Contains(host) {
		n--
	}
	return min(n, fleet.MaxFailuresReported)
}

// FailureCounts holds, at index i, the hosts whose count is above i. The sets are shared, and must not be changed.
type FailureCounts [fleet.HighestFailureCount]*roaring.Bitmap

// AtLeast returns the hosts that have failed n times or more.
func (f FailureCounts) AtLeast(n int) *roaring.Bitmap { return f[n-1] }

// Since returns the hosts that have failed since some earlier counts were taken. Those may be the zero value.
func (f FailureCounts) Since(earlier FailureCounts) *roaring.Bitmap {
	hosts := roaring.New()
	for i, set := range f {
		hosts.Or(roaring.AndNot(set, cmp.Or(earlier[i], roaring.New())))
		if i >= fleet.MaxFailuresReported && earlier[i] != nil { // The count may have gone round.
			hosts.Or(roaring.And(roaring.AndNot(earlier[i], set), f.AtLeast(fleet.MaxFailuresReported)))
		}
	}
	return hosts
}

// Sum adds up the failures of some hosts.
func (f FailureCounts) Sum(hosts *roaring.Bitmap) (total uint32) {
	for _, set := range f[:fleet.MaxFailuresReported] {
		total += uint32(set.AndCardinality(hosts))
	}
	return total
}

// HostError returns a host's own description of what is wrong with a service, or is empty.
func (r *Relays) HostError(service string, host uint32) string {
	for _, report := range r.relaysOn(service) {
		if t := report.aggregates[service]; t != nil && t.hostErrors[host] != "" {
			return t.hostErrors[host]
		}
	}
	return ""
}

// Flow adds up the bytes of a build that the hosts of one region have received, by source. An empty region means all.
func (r *Relays) Flow(service, build, region string) *api.Flow {
	sum := &api.Flow{Build: build, Region: region}
	for _, report := range r.relaysOn(service) {
		t := report.aggregates[service]
		if t == nil {
			continue
		}
		for _, f := range t.flows {
			if f.Build == build && (region == "" || f.Region == region) {
				sum.DoneBytes += f.DoneBytes
				sum.RackBytes += f.RackBytes
				sum.RegionBytes += f.RegionBytes
				sum.WanBytes += f.WanBytes
				sum.StoreBytes += f.StoreBytes
			}
		}
	}
	return sum
}

// AdvanceWindow must be called at every step. It times the silence after which a host counts as absent.
func (r *Relays) AdvanceWindow(now time.Duration) {
	if now >= r.windowEnds {
		r.lastWindow, r.thisWindow = r.thisWindow, r.anyRelay.hosts.Clone()
		r.windowEnds = now + absenceWindow
		r.windowsPassed++
	}
}

// KnowsAbsence reports whether this leader has listened for long enough to tell a silent host from one that has yet to report.
func (r *Relays) KnowsAbsence() bool { return r.windowsPassed > 0 }

// Absent returns the hosts that the swarm should do without, or nil if it is too early in the term to say.
func (r *Relays) Absent() *roaring.Bitmap {
	if !r.KnowsAbsence() {
		return nil
	}
	absent := roaring.AndNot(r.known.AllHosts(), r.Present())
	absent.AndNot(r.thisWindow)
	absent.AndNot(r.lastWindow)
	return absent
}

// GatherByRelay adds to each relay's set the hosts of which that relay says that a fact is true. The asker stands for the sets, so that
// what has been added to them already need not be read again.
func (r *Relays) GatherByRelay(sets map[string]*roaring.Bitmap, asker any, service string, kind api.Fact_Kind, subject string) {
	for _, relay := range r.relaysOn(service) {
		seen := cmp.Or(sets[relay.name], roaring.New())
		if hosts := relay.set(service, fact{kind: kind, subject: subject}); hosts != nil {
			seen.Or(hosts.presentIfNew(relay, asker))
		}
		sets[relay.name] = seen
	}
}

// RelayCount is the number of relays that have reported.
func (r *Relays) RelayCount() int { return len(r.relays) }

// VersionOf rises whenever the reports on a service change.
func (r *Relays) VersionOf(service string) uint64 { return r.on(service).version }

// VersionOfPresence rises whenever a host or a relay comes or goes.
func (r *Relays) VersionOfPresence() uint64 { return r.presenceVersion }

// Cloned returns the present hosts whose identity several machines use.
func (r *Relays) Cloned() *roaring.Bitmap { return r.HostsWithAny(aboutHosts, api.Fact_KIND_CLONED) }
