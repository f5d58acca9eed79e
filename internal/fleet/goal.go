package fleet

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// Member reports whether the host belongs to the goal's service.
func Member(g *api.Goal, host *api.Node) bool {
	return g != nil && !g.Deleted && Selects(g.Hosts, host)
}

// Assign returns the assignment that the host is to follow. A host that is not a member gets an empty one, and runs
// nothing. To look up many hosts, use Partition.
func Assign(g *api.Goal, host *api.Node) *api.Assignment {
	if !Member(g, host) {
		return &api.Assignment{}
	}
	for _, a := range g.Assignments {
		if a.AllHosts || listedHosts(a).Contains(host.GetNumber()) {
			return a
		}
	}
	return defaultAssignment(g)
}

func defaultAssignment(g *api.Goal) *api.Assignment {
	return &api.Assignment{AllHosts: true, Release: g.Stable, Fallback: g.Fallback, OlderGood: g.OlderGood}
}

// listedHosts decodes an assignment's hosts. A malformed set includes no host.
func listedHosts(a *api.Assignment) *roaring.Bitmap {
	hosts, err := DecodeHosts(a.Hosts)
	if err != nil {
		return roaring.New()
	}
	return hosts
}

// A Share is an assignment together with the hosts that follow it, which are those that no earlier assignment includes.
type Share struct {
	*api.Assignment
	// listed holds the followers. If the assignment includes all hosts, it holds those that do not follow it instead.
	listed *roaring.Bitmap
}

// Followers returns those of the given hosts that follow the assignment.
func (share Share) Followers(among *roaring.Bitmap) *roaring.Bitmap {
	if share.AllHosts {
		return roaring.AndNot(among, share.listed)
	}
	return roaring.And(among, share.listed)
}

// overlaps reports whether some host, enrolled or not, follows both assignments.
func (share Share) overlaps(other Share) bool {
	switch {
	case !other.AllHosts:
		return !share.Followers(other.listed).IsEmpty()
	case !share.AllHosts:
		return !other.Followers(share.listed).IsEmpty()
	}
	return true
}

// Shares divide all possible host numbers among the assignments of one goal.
type Shares []Share

// Partition works out which hosts follow each of a goal's assignments, the default one included. It leaves out the
// assignments that no host can follow.
func Partition(g *api.Goal) Shares {
	if g == nil || g.Deleted {
		return nil
	}
	taken := roaring.New()
	var shares Shares
	for _, a := range append(slices.Clip(g.Assignments), defaultAssignment(g)) {
		if a.AllHosts {
			return append(shares, Share{a, taken})
		}
		if followers := roaring.AndNot(listedHosts(a), taken); !followers.IsEmpty() {
			shares = append(shares, Share{a, followers})
			taken.Or(followers)
		}
	}
	return shares
}

// Of returns the assignment that the member with this number follows.
func (shares Shares) Of(number uint32) *api.Assignment {
	for _, share := range shares {
		if share.listed.Contains(number) != share.AllHosts {
			return share.Assignment
		}
	}
	return &api.Assignment{}
}

// Releases returns every release that a goal mentions: those of its assignments, and then the good ones. A release may
// appear more than once.
func Releases(g *api.Goal) []*api.Release {
	var all []*api.Release
	for _, a := range g.GetAssignments() {
		all = append(all, a.Release, a.Fallback)
	}
	all = append(all, g.GetStable(), g.GetFallback())
	return slices.DeleteFunc(all, func(r *api.Release) bool { return r == nil })
}

// Names reports whether the goal mentions a release.
func Names(g *api.Goal, release string) bool {
	return slices.ContainsFunc(Releases(g), func(r *api.Release) bool { return r.Id == release })
}

// Stages returns every build that a goal tells any host to fetch.
func Stages(g *api.Goal) []*api.Stage {
	stages := slices.Clone(g.GetStage())
	for _, a := range g.GetAssignments() {
		stages = append(stages, a.Stage...)
	}
	return stages
}

// WithPriority returns a copy of a stage that has another priority.
func WithPriority(s *api.Stage, priority api.Stage_Priority) *api.Stage {
	s = proto.CloneOf(s)
	s.Priority = priority
	return s
}

// Good returns the newest two releases that have succeeded for the hosts of an assignment. Either may be nil.
func Good(g *api.Goal, a *api.Assignment) (stable, fallback *api.Release) {
	if own := a.GetGood(); own != nil {
		return own.Stable, own.Fallback
	}
	return g.GetStable(), g.GetFallback()
}

// HasCandidate reports whether an assignment's release is on trial, as opposed to being one that has already succeeded. A
// rollout that repeats the stable release has a candidate with the same id.
func HasCandidate(g *api.Goal, a *api.Assignment) bool {
	r := a.GetRelease()
	same := func(good *api.Release) bool { return good.GetId() == r.Id && good.GetRollout() == r.Rollout }
	stable, fallback := Good(g, a)
	return r != nil && !same(stable) && !same(fallback)
}

// canaryGroupPrefix begins the name of every permit group of canaries.
const canaryGroupPrefix = "canary-"

// CanaryPermitGroup names a group of canaries, numbered from 1, in assignments and permits.
func CanaryPermitGroup(number uint32) string { return fmt.Sprint(canaryGroupPrefix, number) }

// IsCanaryGroup reports whether a permit group is one of canaries.
func IsCanaryGroup(group string) bool { return strings.HasPrefix(group, canaryGroupPrefix) }

// ReleaseID names a build together with the way to run it.
func ReleaseID(build string, run *api.Run) string {
	spec, err := proto.MarshalOptions{Deterministic: true}.Marshal(run)
	if err != nil {
		panic("fleet: a parsed message does not marshal: " + err.Error())
	}
	sum := sha256.Sum256(append([]byte(build), spec...))
	return hex.EncodeToString(sum[:12])
}

// SameDismissal reports whether two goals select the same hosts, whatever their labels, and have the same to say to the others.
func SameDismissal(a, b *api.Goal) bool {
	return a.Deleted == b.Deleted && proto.Equal(a.Hosts, b.Hosts) && a.StatedDrainMs == b.StatedDrainMs
}

// Dismissal returns the goal for hosts that a service has left out. It shows nothing of what the service runs. It has the epoch before
// the goal's own, so that a host which gets other labels can still take that. No goal with other members has that epoch.
func Dismissal(g *api.Goal) *api.Goal {
	return &api.Goal{Service: g.Service, Epoch: g.Epoch - 1, Hosts: g.Hosts, Deleted: g.Deleted, Dismissal: true, StatedDrainMs: g.StatedDrainMs}
}

// TimedOut reports whether a rollout was ended for want of time, or because a bare majority could not rule that out. Neither says
// anything about its build.
func TimedOut(cause api.Cause) bool {
	return cause == api.Cause_CAUSE_DEADLINE || cause == api.Cause_CAUSE_UNCONFIRMED
}
