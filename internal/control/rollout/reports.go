package rollout

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// absenceWindow is the least time for which a host must be silent before the swarm is laid out without it.
	absenceWindow = 5 * time.Second

	// maxAggregateEntries is the most facts, the most flows and the most host errors that one aggregate may have.
	maxAggregateEntries = 1024

	// maxCachedBytes limits the memory that one relay's facts may take once they are cut down to its present hosts. A range of
	// hosts has a tiny encoding, and what is left of it may not.
	maxCachedBytes = 48 << 20
	// containerBytes is about what a set needs for each range of 65,536 numbers that it has a host in, besides their encoding.
	containerBytes = 96

	// aboutHosts takes the place of a service's name for the facts about hosts themselves, such as their versions.
	aboutHosts = ""
)

// reports merges what the relays say about the hosts. Relays are not trusted: a lie here can delay a rollout or roll it
// back, but cannot forge a success or bar a build, which need the hosts' own proofs.
type reports struct {
	known  *state.State   // for which services and hosts exist
	relays []*relayReport // sorted by name

	// These four are caches. anyRelay holds the hosts that are present at some relay, and severalRelays those that are
	// present at more than one. Both are nil when they need to be worked out again.
	anyRelay, severalRelays *roaring.Bitmap
	merged                  map[string]map[fact]*roaring.Bitmap // by service
	servedBy                map[string]servedCache              // by service
	// versions counts the changes to each service's aggregates. Under "" it counts the changes of presence.
	versions map[string]uint64

	// The hosts that have been present at any time in the current absenceWindow, and in the one before.
	thisWindow, lastWindow *roaring.Bitmap
	windowEnds             time.Duration
	windowsPassed          int
}

// A relayReport is the latest that one relay has said.
type relayReport struct {
	name string
	// claimed is the hosts that the relay says are present. Those whose numbers are up to numberLimit can exist, and are in present.
	claimed, present *roaring.Bitmap
	numberLimit      uint32

	aggregates map[string]*aggregate        // by service
	traffic    map[string][]*api.TrafficSum // by rollout or canary run
	// unrecorded is by service.
	unrecorded map[string]unrecordedGoal
	// bytes is the size of all the aggregates. An honest relay's fit in one message, because its first summary
	// carries them all.
	bytes int
}

type aggregate struct {
	facts      map[fact]*factHosts
	hostErrors map[uint32]string
	flows      []*api.Flow
	goalEpoch  uint64
	bytes      int // its encoded size, and what decoding adds
}

// factHosts is the hosts of which one relay says that a fact is true.
type factHosts struct {
	encoded []byte
	hosts   *roaring.Bitmap
	// How many hosts the set has, and in how many containers.
	count, containers uint64
	// present caches the intersection of hosts with presentAtRelay. It is valid while that is the relay's present set.
	present, presentAtRelay *roaring.Bitmap
}

type fact struct {
	kind    api.Fact_Kind
	subject string
	count   uint32
}

func newReports(known *state.State, now time.Duration) *reports {
	return &reports{
		known: known, merged: map[string]map[fact]*roaring.Bitmap{}, versions: map[string]uint64{}, servedBy: map[string]servedCache{},
		thisWindow: roaring.New(), lastWindow: roaring.New(), windowEnds: now + absenceWindow,
	}
}

// Summary takes what has changed at a relay since its last summary.
func (r *reports) Summary(relay string, s *api.Summary) error {
	i, known := slices.BinarySearchFunc(r.relays, relay,
		func(v *relayReport, name string) int { return cmp.Compare(v.name, name) })
	if !known {
		r.relays = slices.Insert(r.relays, i, &relayReport{name: relay, claimed: roaring.New(), present: roaring.New(), aggregates: map[string]*aggregate{}})
	}
	report := r.relays[i]

	if s.PresentHosts != nil {
		claimed, err := fleet.DecodeHosts(s.PresentHosts)
		if err != nil {
			return err
		}
		report.claimed = claimed
	}
	if limit := r.known.MemberList().GetHostNumberLimit(); s.PresentHosts != nil || limit != report.numberLimit {
		report.present, report.numberLimit = report.claimed.Clone(), limit
		report.present.RemoveRange(uint64(limit)+1, fleet.MaxHostNumber+1)
		r.presenceChanged()
	}
	if s.Traffic != nil {
		if err := r.takeTraffic(report, s.Traffic); err != nil {
			return err
		}
	}
	for _, t := range s.Aggregates {
		if _, err := r.known.Service(t.Service); err != nil && t.Service != aboutHosts {
			// Relays send only changes, so those of a deleted service are needed for when it is applied again.
			if report.noteUnrecorded(t); r.known.AbsentSince(t.Service) == 0 {
				continue
			}
		}
		old := cmp.Or(report.aggregates[t.Service], &aggregate{})
		parsed, err := parseAggregate(t, old)
		if err != nil {
			return fmt.Errorf("the aggregate of %s: %w", t.Service, err)
		}
		if report.bytes += parsed.bytes - old.bytes; report.bytes > fleet.MaxToLeaderBytes {
			return fmt.Errorf("its aggregates add up to more than %d bytes", fleet.MaxToLeaderBytes)
		}
		report.aggregates[t.Service] = parsed
		maps.DeleteFunc(r.merged[t.Service], func(f fact, _ *roaring.Bitmap) bool { return parsed.facts[f] != old.facts[f] })
		r.versions[t.Service]++
	}
	if report.mostCachedBytes() > maxCachedBytes {
		return fmt.Errorf("its sets of hosts would take more than %d bytes", maxCachedBytes)
	}
	return nil
}

// mostCachedBytes is the most memory that hostsWith can come to keep.
func (r *relayReport) mostCachedBytes() (total uint64) {
	presentBytes := r.present.GetSizeInBytes()
	for _, t := range r.aggregates {
		for _, set := range t.facts {
			total += min(2*set.count, presentBytes)
		}
	}
	return total
}

// parseAggregate decodes an aggregate. It reuses the sets of the old one that have not changed, because in a large
// fleet decoding them is most of the work.
func parseAggregate(t *api.Aggregate, old *aggregate) (*aggregate, error) {
	if max(len(t.Facts), len(t.Flows), len(t.Troubles)) > maxAggregateEntries {
		return nil, errors.New("it has too many entries")
	}
	parsed := &aggregate{facts: map[fact]*factHosts{}, hostErrors: map[uint32]string{}, flows: t.Flows, goalEpoch: t.GoalEpoch, bytes: proto.Size(t)}
	for host, message := range t.Troubles {
		parsed.hostErrors[host] = strings.Clone(fleet.Line(message, fleet.MaxTroubleBytes))
	}
	for _, set := range t.Facts {
		f := fact{set.Fact.GetKind(), set.Fact.GetSubject(), set.Fact.GetCount()}
		if same := old.facts[f]; same != nil && bytes.Equal(same.encoded, set.Hosts) {
			parsed.facts[f] = same
			continue
		}
		hosts, err := fleet.DecodeHosts(set.Hosts)
		if err != nil {
			return nil, err
		}
		parsed.facts[f] = &factHosts{encoded: set.Hosts, hosts: hosts, count: hosts.GetCardinality(), containers: hosts.Stats().Containers}
	}
	for _, set := range parsed.facts {
		parsed.bytes += int(set.containers) * containerBytes
	}
	return parsed, nil
}

// RelayLost forgets all that a relay has said.
func (r *reports) RelayLost(relay string) {
	r.relays = slices.DeleteFunc(r.relays, func(report *relayReport) bool { return report.name == relay })
	r.presenceChanged()
}

func (r *reports) presenceChanged() {
	r.anyRelay, r.severalRelays = nil, nil
	clear(r.merged)
	r.versions[""]++
}

// Present returns the hosts that are reporting to some relay. The caller must not change the set.
func (r *reports) Present() *roaring.Bitmap {
	if r.anyRelay == nil {
		r.anyRelay, r.severalRelays = roaring.New(), roaring.New()
		for _, report := range r.relays {
			r.severalRelays.Or(roaring.And(r.anyRelay, report.present))
			r.anyRelay.Or(report.present)
		}
		r.thisWindow.Or(r.anyRelay)
	}
	return r.anyRelay
}

// presentTwice returns the hosts that more than one relay reports as present.
func (r *reports) presentTwice() *roaring.Bitmap {
	r.Present()
	return r.severalRelays
}

// hosts returns the present hosts of which a fact is true. The caller must not change the set.
func (r *reports) hosts(service string, kind api.Fact_Kind, subject string) *roaring.Bitmap {
	return r.merge(service, fact{kind: kind, subject: subject})
}

// hostsWithAny returns the present hosts of which a fact of some kind is true, whatever its subject.
func (r *reports) hostsWithAny(service string, kind api.Fact_Kind) *roaring.Bitmap {
	hosts := roaring.New()
	for _, report := range r.relays {
		for f := range cmp.Or(report.aggregates[service], &aggregate{}).facts {
			if f.kind == kind {
				hosts.Or(report.hostsWith(service, f))
			}
		}
	}
	return hosts
}

// reportingOn returns the present hosts that say anything about a service. A host can be present before it does.
func (r *reports) reportingOn(service string) *roaring.Bitmap {
	hosts := roaring.New()
	for _, report := range r.relays {
		for f := range cmp.Or(report.aggregates[service], &aggregate{}).facts {
			hosts.Or(report.hostsWith(service, f))
		}
	}
	return hosts
}

// subjectsAmong returns the subjects of the facts of some kind that are true of any of the hosts that are heard on each.
func (r *reports) subjectsAmong(heardOn func(subject string) *roaring.Bitmap, service string, kind api.Fact_Kind) map[string]bool {
	subjects := map[string]bool{}
	for _, report := range r.relays {
		for f := range cmp.Or(report.aggregates[service], &aggregate{}).facts {
			if f.kind == kind && report.hostsWith(service, f).Intersects(heardOn(f.subject)) {
				subjects[f.subject] = true
			}
		}
	}
	return subjects
}

// CountHosts counts the present hosts by what they report about themselves, such as how many have each version of the
// agent.
func (r *reports) CountHosts(kind api.Fact_Kind) map[string]uint32 {
	counts := map[string]uint32{}
	for _, report := range r.relays {
		for f := range cmp.Or(report.aggregates[aboutHosts], &aggregate{}).facts {
			if f.kind == kind {
				counts[fleet.Line(f.subject, fleet.MaxTroubleBytes)] = uint32(count(r.merge(aboutHosts, f)))
			}
		}
	}
	return counts
}

// subjectsOn returns the subjects of one host's facts of some kind about itself, in order.
func (r *reports) subjectsOn(host uint32, kind api.Fact_Kind) (subjects []string) {
	for _, report := range r.relays {
		if t := report.aggregates[aboutHosts]; t != nil && report.present.Contains(host) {
			for f, set := range t.facts {
				if f.kind == kind && set.hosts.Contains(host) {
					subjects = append(subjects, fleet.Line(f.subject, fleet.MaxTroubleBytes))
				}
			}
		}
	}
	slices.Sort(subjects)
	return slices.Compact(subjects)
}

// failures returns how often a rollout's release has failed on each present host.
func (r *reports) failures(service, rollout string) (counts failureCounts) {
	atLeast := roaring.New()
	for n := len(counts); n > 0; n-- {
		if exactly := r.merge(service, fact{api.Fact_KIND_FAILURES, rollout, uint32(n)}); !exactly.IsEmpty() {
			atLeast = roaring.Or(atLeast, exactly)
		}
		counts[n-1] = atLeast
	}
	return counts
}

// failuresOn returns how often a rollout's release has failed on one host, without building any set.
func (r *reports) failuresOn(host uint32, service, rollout string) uint32 {
	n := uint32(fleet.HighestFailureCount)
	for n > 0 && !r.merge(service, fact{api.Fact_KIND_FAILURES, rollout, n}).Contains(host) {
		n--
	}
	return min(n, fleet.MaxFailuresReported)
}

// failureCounts holds, at index i, the hosts whose count is above i. The sets are shared, and must not be changed.
type failureCounts [fleet.HighestFailureCount]*roaring.Bitmap

func (f failureCounts) atLeast(n int) *roaring.Bitmap { return f[n-1] }

// since returns the hosts that have failed since some earlier counts were taken. Those may be the zero value.
func (f failureCounts) since(earlier failureCounts) *roaring.Bitmap {
	hosts := roaring.New()
	for i, set := range f {
		hosts.Or(roaring.AndNot(set, cmp.Or(earlier[i], roaring.New())))
		if i >= fleet.MaxFailuresReported && earlier[i] != nil { // The count may have gone round.
			hosts.Or(roaring.And(roaring.AndNot(earlier[i], set), f.atLeast(fleet.MaxFailuresReported)))
		}
	}
	return hosts
}

// sum adds up the failures of some hosts.
func (f failureCounts) sum(hosts *roaring.Bitmap) (total uint32) {
	for _, set := range f[:fleet.MaxFailuresReported] {
		total += uint32(set.AndCardinality(hosts))
	}
	return total
}

// merge returns the union of what the relays say about one fact.
//
// A host that has just moved between relays appears at both, and one of them is out of date. It counts as healthy only
// if both say so.
func (r *reports) merge(service string, f fact) *roaring.Bitmap {
	if set := r.merged[service][f]; set != nil {
		return set
	}
	sets := make([]*roaring.Bitmap, len(r.relays))
	for i, report := range r.relays {
		sets[i] = report.hostsWith(service, f)
	}
	set := roaring.FastOr(sets...)
	if f.kind == api.Fact_KIND_HEALTHY && set.Intersects(r.presentTwice()) {
		doubtful := roaring.And(set, r.presentTwice())
		for i, report := range r.relays {
			set.AndNot(roaring.AndNot(roaring.And(doubtful, report.present), sets[i]))
		}
	}
	if r.merged[service] == nil {
		r.merged[service] = map[fact]*roaring.Bitmap{}
	}
	r.merged[service][f] = set
	return set
}

// hostsWith returns the hosts that are present at this relay, and of which it says that a fact is true.
func (r *relayReport) hostsWith(service string, f fact) *roaring.Bitmap {
	t := r.aggregates[service]
	if t == nil || t.facts[f] == nil {
		return roaring.New()
	}
	set := t.facts[f]
	if set.presentAtRelay != r.present {
		set.present, set.presentAtRelay = roaring.And(set.hosts, r.present), r.present
	}
	return set.present
}

// hostError returns a host's own description of what is wrong with a service, or is empty.
func (r *reports) hostError(service string, host uint32) string {
	for _, report := range r.relays {
		if t := report.aggregates[service]; t != nil && t.hostErrors[host] != "" {
			return t.hostErrors[host]
		}
	}
	return ""
}

// flow adds up the bytes of a build that the hosts of one region have received, by source. An empty region means all.
func (r *reports) flow(service, build, region string) *api.Flow {
	sum := &api.Flow{Build: build, Region: region}
	for _, report := range r.relays {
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

func (r *reports) advanceWindow(now time.Duration) {
	if present := r.Present(); now >= r.windowEnds {
		r.lastWindow, r.thisWindow = r.thisWindow, present.Clone()
		r.windowEnds = now + absenceWindow
		r.windowsPassed++
	}
}

// knowsAbsence reports whether this leader has listened for long enough to tell a silent host from one that has yet to report.
func (r *reports) knowsAbsence() bool { return r.windowsPassed > 0 }

// Absent returns the hosts that the swarm should do without, or nil if it is too early in the term to say.
func (r *reports) Absent() *roaring.Bitmap {
	if !r.knowsAbsence() {
		return nil
	}
	absent := roaring.AndNot(r.known.AllHosts(), r.Present())
	absent.AndNot(r.thisWindow)
	absent.AndNot(r.lastWindow)
	return absent
}
