package state

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A stage as a whole may be unable to keep the secrets of a rollout that an operator ends: only an early wave has tried them, or its
// stable release would give them to hosts that are shut out. The hosts that were healthy with them are then ahead of their stage. They
// run its stable release with those versions, until the stage's next success or until the versions fail by themselves.

// maxAhead limits the different versions with which hosts of one stage are ahead, and so the size of a goal.
const maxAhead = 2

// putAhead follows an operator's end of a running rollout.
func (s *State) putAhead(svc *Service, r *api.Rollout, cmd *api.Command) {
	stage, stable := svc.Stages[r.StageIndex], svc.StableIn(int(r.StageIndex))
	if stable == nil {
		return
	}
	release := svc.withNewerSecrets(stable, r.Release, func(string) bool { return true })
	if release == stable {
		return
	}
	healthy := Hosts(cmd.GetHealthyHosts())
	for _, told := range svc.Recalls {
		if told.Rollout == r.Id && OpenWave(r).GetReached() != nil {
			healthy.Or(Hosts(told.Hosts))
		}
	}
	hosts := roaring.New()
	for number := range roaring.Values(roaring.And(healthy, s.HostsIn(svc, int(r.StageIndex)))) {
		host := s.Host(number)
		gained := slices.DeleteFunc(fleet.SecretsOn(release.Run, host), func(ref *api.SecretRef) bool { return versionIn(stable.Run, ref.Name).Id == ref.Id })
		had := fleet.SecretsOn(r.Release.Run, host)
		if len(gained) > 0 && !slices.ContainsFunc(gained, func(ref *api.SecretRef) bool { return !slices.ContainsFunc(had, refersTo(ref.Id)) }) {
			hosts.Add(number)
		}
	}
	if !hosts.IsEmpty() {
		addAhead(stage, hosts, s.withOwnRollout(release))
	}
}

func addAhead(stage *api.StageRecord, hosts *roaring.Bitmap, release *api.Release) {
	for _, ahead := range stage.Ahead {
		if ahead.Release.Id == release.Id {
			ahead.Hosts = fleet.EncodeHosts(roaring.Or(Hosts(ahead.Hosts), hosts))
		} else {
			ahead.Hosts = encodeIfAny(roaring.AndNot(Hosts(ahead.Hosts), hosts))
		}
	}
	if !slices.ContainsFunc(stage.Ahead, func(ahead *api.HostsAhead) bool { return ahead.Release.Id == release.Id }) {
		stage.Ahead = newest(append(stage.Ahead, &api.HostsAhead{Hosts: fleet.EncodeHosts(hosts), Release: release}), maxAhead)
	}
}

// withNewerSecrets gives a stable release those versions of another that are newer, allowed, and not rejected.
func (svc *Service) withNewerSecrets(stable, other *api.Release, allowed func(name string) bool) *api.Release {
	return withVersions(stable, func(ref *api.SecretRef) *api.Secret {
		newer := versionIn(other.Run, ref.Name)
		rejected := newer != nil && svc.changeOf(newer.Id).GetState() == api.SettingsChange_STATE_REJECTED
		mayNotBeText := newer.GetAsFile() && !ref.AsFile
		if newer.GetVersion() <= ref.Version || rejected || mayNotBeText || !allowed(ref.Name) {
			return nil
		}
		return &api.Secret{Version: newer.Version, Id: newer.Id}
	})
}

// withOwnRollout gives a release an id of a rollout that never ran. Hosts count failures by that, and must not give up on the stable
// release for the sake of a secret that it does not have.
func (s *State) withOwnRollout(release *api.Release) *api.Release {
	release.Rollout = s.newRolloutID(release.Id)
	return release
}

// tidyAhead lets the hosts that are ahead follow their stage's stable release, and takes rejected versions from them.
func (s *State) tidyAhead(svc *Service) {
	sets := 0
	for i, stage := range svc.Stages {
		stable := svc.StableIn(i)
		stage.Ahead = slices.DeleteFunc(stage.Ahead, func(ahead *api.HostsAhead) bool {
			if sets++; stable == nil || ahead.Hosts == nil || svc.Deleted || !fleet.HasRoomAhead(svc.Spec, stable.Run, len(svc.CanaryGroups), sets) {
				return true
			}
			left := ahead.Release
			next := svc.withNewerSecrets(stable, left, func(name string) bool { return !svc.shutsOut(stable.Run, left.Run, name) })
			if next.Id == left.Id {
				return next == stable
			}
			if svc.Running() == nil {
				s.recallAhead(svc, i, ahead)
			}
			if next != stable {
				ahead.Release = s.withOwnRollout(next)
			}
			return next == stable
		})
	}
}

func (s *State) recallAhead(svc *Service, stage int, ahead *api.HostsAhead) {
	left := fleet.ShallowCopy(ahead.Release)
	left.Rollout = svc.StableIn(stage).Rollout
	s.recall(svc, left, ahead.Hosts, nil)
}

// returnAheadOf follows a rollout that has failed. The hosts that are ahead with that very release go back with the others.
func (s *State) returnAheadOf(svc *Service, r *api.Rollout) {
	stage := svc.Stages[r.StageIndex]
	stage.Ahead = slices.DeleteFunc(stage.Ahead, func(ahead *api.HostsAhead) bool {
		failed := ahead.Release.Id == r.Release.Id
		if failed {
			s.recallAhead(svc, int(r.StageIndex), ahead)
		}
		return failed
	})
}

// withHostsAhead returns an assignment of a stage's stable release, after those that take its place for the hosts that are ahead.
// If the stable build cannot run with the newer secrets, they fall back to the release of the others.
func (svc *Service) withHostsAhead(stage int, a *api.Assignment) (assignments []*api.Assignment) {
	for _, ahead := range svc.Stages[stage].Ahead {
		hosts := Hosts(ahead.Hosts)
		if !a.AllHosts {
			hosts.And(Hosts(a.Hosts))
		}
		if !hosts.IsEmpty() {
			assignments = append(assignments, &api.Assignment{
				Hosts: fleet.EncodeHosts(hosts), Group: fleet.AheadGroup(ahead.Release), Release: ahead.Release, Fallback: a.Release,
				Good: &api.GoodReleases{Stable: ahead.Release, Fallback: a.Release}, Leaving: a.Leaving, LeaveWithinMs: a.LeaveWithinMs,
			})
		}
	}
	if a.AllHosts {
		return assignments // The goal itself has the last stage's.
	}
	return append(assignments, a)
}

// adoptHostsAhead reads what withHostsAhead has written.
func (svc *Service) adoptHostsAhead(last *api.Goal) {
	for i, stage := range svc.Stages {
		stage.Ahead = nil
		for _, a := range last.Assignments {
			if !fleet.IsAhead(a) || a.Fallback.GetRollout() != svc.StableIn(i).GetRollout() {
				continue
			}
			addAhead(stage, Hosts(a.Hosts), proto.CloneOf(a.Release))
		}
	}
}

// RestingIn returns the releases that hosts of a stage run between rollouts: its stable one, which may be nil, and those of the hosts ahead.
func (svc *Service) RestingIn(stage int) []*api.Release {
	releases := []*api.Release{svc.StableIn(stage)}
	for _, ahead := range svc.Stages[stage].Ahead {
		releases = append(releases, ahead.Release)
	}
	return releases
}

// HostsAheadWith returns the hosts that are ahead of their stages with a release.
func (svc *Service) HostsAheadWith(release string) *roaring.Bitmap {
	return svc.hostsAhead(func(r *api.Release) bool { return r.Id == release })
}

func (svc *Service) hostsAhead(with func(*api.Release) bool) *roaring.Bitmap {
	hosts := roaring.New()
	for _, stage := range svc.Stages {
		for _, ahead := range stage.Ahead {
			if with(ahead.Release) {
				hosts.Or(Hosts(ahead.Hosts))
			}
		}
	}
	return hosts
}
