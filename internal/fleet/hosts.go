package fleet

import (
	"fmt"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// Label returns one of a node's labels. Its name, region and rack count as labels.
func Label(n *api.Node, key string) string {
	switch key {
	case "name":
		return n.GetName()
	case "region":
		return n.GetRegion()
	case "rack":
		return n.GetRack()
	}
	return n.GetLabels()[key]
}

// Selects reports whether the host matches. An empty selector matches every host.
func Selects(s *api.Selector, host *api.Node) bool {
	for key, values := range s.GetLabels() {
		if !slices.Contains(values.GetAnyOf(), Label(host, key)) {
			return false
		}
	}
	return true
}

// MayBeMissing is how many of the counted hosts a success can do without: 0.5%, rounded down.
func MayBeMissing(counted int) int { return counted / 200 }

// TakesMostHosts begins the refusal of an exclusion or a pin that must be confirmed. The names of services follow it.
const TakesMostHosts = "this needs confirming, since it would leave out of the count most hosts of"

// ExcludeCommand returns the command line that excludes the hosts of a selector. No name or label needs quoting.
func ExcludeCommand(hosts *api.Selector, reason string) string {
	which := "-l " + strings.ReplaceAll(DescribeSelector(hosts), " ", " -l ")
	if names := hosts.GetLabels()["name"]; names != nil && len(hosts.Labels) == 1 {
		which = strings.Join(names.AnyOf, " ")
	}
	return "fleetwave hosts exclude " + which + " --reason " + reason
}

// BottleneckName is "disk", "link" or "processor", or is empty if the bottleneck is unknown.
func BottleneckName(b api.Bottleneck) string {
	if b == api.Bottleneck_BOTTLENECK_UNSPECIFIED {
		return ""
	}
	return strings.ToLower(strings.TrimPrefix(b.String(), "BOTTLENECK_"))
}

// MaxAskingHostsBytes bounds the set of hosts in an api.AskBatch. It has room for 8,000 that are scattered.
const MaxAskingHostsBytes = 16 << 10

// MaxCanaryGroups limits the assignments that canaries add to a goal.
const MaxCanaryGroups = 64

// CanaryGroups is how many groups so many canaries form. The hosts that are left over join the others' groups. There are fewer
// if the goal would otherwise be too large, with the service's settings or with those of the releases that are in use.
func CanaryGroups(s *api.Service, hosts int, inUse ...*api.Release) int {
	if hosts == 0 {
		return 0
	}
	size := proto.Size(s.Run)
	for _, r := range inUse {
		size = max(size, proto.Size(r.GetRun()))
	}
	groups := min(hosts/int(s.Policy.Canary.GroupSize), MaxCanaryGroups)
	for groups > 1 && size*copiesInGoal(s, groups) > roomForSettings {
		groups--
	}
	return max(1, groups)
}

// Relays keep a set of hosts for each count of failures, so counts are exact only below MaxFailuresReported. From there they go up to
// HighestFailureCount and round again, so that a new failure always shows.
const MaxFailuresReported, HighestFailureCount = 20, 24

// FailureCount returns the count that a host reports after so many failures of a release.
func FailureCount(failures uint32) uint32 {
	if failures <= MaxFailuresReported {
		return failures
	}
	return MaxFailuresReported + (failures-MaxFailuresReported)%(HighestFailureCount-MaxFailuresReported+1)
}

// EncodeHosts serialises a set of host numbers.
func EncodeHosts(set *roaring.Bitmap) []byte {
	compact := set.Clone()
	compact.RunOptimize()
	data, err := compact.ToBytes()
	if err != nil {
		panic("fleet: writing to memory failed: " + err.Error())
	}
	return data
}

// MaxHostNumber limits the size of a fleet, and so the work that decoding an untrusted set of hosts can cause.
const MaxHostNumber = 1 << 24

// DecodeHosts parses a set of host numbers from an untrusted source. Empty input is the empty set.
func DecodeHosts(data []byte) (set *roaring.Bitmap, err error) {
	set = roaring.New()
	if len(data) == 0 {
		return set, nil
	}
	defer func() {
		// The library can panic on malformed input.
		if p := recover(); p != nil {
			set, err = nil, fmt.Errorf("malformed set of hosts: %v", p)
		}
	}()
	if err := set.UnmarshalBinary(data); err != nil {
		return nil, fmt.Errorf("malformed set of hosts: %w", err)
	}
	if err := set.Validate(); err != nil {
		return nil, fmt.Errorf("malformed set of hosts: %w", err)
	}
	if !set.IsEmpty() && set.Maximum() > MaxHostNumber {
		return nil, fmt.Errorf("host number %d is above the limit of %d", set.Maximum(), MaxHostNumber)
	}
	return set, nil
}

// MaxPossibleFixes is how many of the commits that touch or name a culprit are tried before it is reverted.
const MaxPossibleFixes = 4

// MaxMerged is how many of the commits that one merge brings in are known by id. A list of that length may have been cut.
const MaxMerged = 5000

// EncodeIfAny is EncodeHosts, but returns nil for the empty set.
func EncodeIfAny(hosts *roaring.Bitmap) []byte {
	if hosts.IsEmpty() {
		return nil
	}
	return EncodeHosts(hosts)
}

// Hosts decodes a set of hosts from the replicated state. The controllers have encoded it, so it is known to be well formed.
func Hosts(encoded []byte) *roaring.Bitmap {
	set, err := DecodeHosts(encoded)
	if err != nil {
		panic("replicated state: " + err.Error())
	}
	return set
}

// DecodeHostSets is DecodeHosts for several sets.
func DecodeHostSets(encoded ...[]byte) (sets []*roaring.Bitmap, err error) {
	for _, one := range encoded {
		set, err := DecodeHosts(one)
		if err != nil {
			return nil, err
		}
		sets = append(sets, set)
	}
	return sets, nil
}

// FirstHosts returns the n hosts with the lowest numbers, or all if there are fewer.
func FirstHosts(hosts *roaring.Bitmap, n int) *roaring.Bitmap {
	first := roaring.New()
	for it := hosts.Iterator(); it.HasNext() && n > 0; n-- {
		first.Add(it.Next())
	}
	return first
}

// FirstNames writes the first few of some names, and how many more there are.
func FirstNames(names []string) string {
	const maxNamed = 5
	text := strings.Join(names[:min(len(names), maxNamed)], ", ")
	if len(names) > maxNamed {
		text += fmt.Sprintf(" and %d more", len(names)-maxNamed)
	}
	return text
}

// Count returns the size of a set of hosts.
func Count(set *roaring.Bitmap) int { return int(set.GetCardinality()) }
