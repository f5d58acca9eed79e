package fleet

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// An Assignment is what a goal means for one host.
type Assignment struct {
	// Release is what the host is to run. If it is nil, the host runs nothing.
	Release *api.Release
	// Fallback, if any, is what it runs instead when it cannot keep Release alive.
	Fallback *api.Release
}

// Member reports whether the goal is about this host.
func Member(g *api.Goal, host *api.Node) bool {
	return g != nil && !g.Deleted && Selects(g.Hosts, host)
}

// Assign returns what the goal assigns to the host.
func Assign(g *api.Goal, host *api.Node) Assignment {
	switch {
	case !Member(g, host):
		return Assignment{}
	case g.Candidate != nil && inWave(g, host.GetNumber()):
		return Assignment{Release: g.Candidate, Fallback: g.Stable}
	default:
		return Assignment{Release: g.Stable, Fallback: g.Fallback}
	}
}

func inWave(g *api.Goal, number uint32) bool {
	if g.LastWave {
		return true
	}
	wave, err := DecodeHosts(g.WaveHosts)
	return err == nil && wave.Contains(number)
}

// Releases returns those that a goal names: its candidate, its stable release and its fallback, as far as it has them.
func Releases(g *api.Goal) []*api.Release {
	all := []*api.Release{g.GetCandidate(), g.GetStable(), g.GetFallback()}
	return slices.DeleteFunc(all, func(r *api.Release) bool { return r == nil })
}

// Names reports whether a release is one of the goal's.
func Names(g *api.Goal, release string) bool {
	return slices.ContainsFunc(Releases(g), func(r *api.Release) bool { return r.Id == release })
}

// ReleaseID names a build together with the way to run it.
func ReleaseID(build string, run *api.Run) string {
	spec, err := proto.MarshalOptions{Deterministic: true}.Marshal(run)
	if err != nil {
		panic("fleet: a parsed message does not marshal: " + err.Error())
	}
	sum := sha256.Sum256(append([]byte(build), spec...))
	return hex.EncodeToString(sum[:12])
}
