package state

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/judge"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file keeps a service behind those that it comes after: no host is given a tree with a commit that is awaited there. It reads only
// the service's own record, into which awaited.go copies what the others have done. afterrollback.go follows their rollbacks.
// See journal/order-between-services.md.

// earlierThan returns all the services that one comes after, directly or not, the earliest first.
func (s *State) earlierThan(svc *Service) []*Service {
	return s.reachable(svc, func(other *Service) []string { return other.Spec.After })
}

// LaterThan returns all the services that come after one, directly or not, the earliest first.
func (s *State) LaterThan(svc *Service) []*Service {
	later := s.reachable(svc, (*Service).GetFollowers)
	slices.Reverse(later)
	return later
}

// reachable returns none in a dry run, which has only the command's own service.
func (s *State) reachable(svc *Service, next func(*Service) []string) (found []*Service) {
	if names := next(svc); len(names) > 0 && s.services[names[0]] != nil {
		for _, name := range fleet.Reachable(names, func(name string) []string { return next(s.services[name]) }) {
			found = append(found, s.services[name])
		}
	}
	return found
}

// checkOrderOfServices refuses a file or a deletion that would leave some service waiting for good.
func (s *State) checkOrderOfServices(cmd *api.Command) error {
	var followers []string
	if svc := s.services[cmd.Service]; svc != nil {
		followers = svc.Followers
	}
	if cmd.GetDeleteService() != nil && len(followers) > 0 {
		return s.services[cmd.Service].rejectForFollowers()
	}
	spec := cmd.GetApplyService()
	if spec == nil || len(spec.After)+len(followers) == 0 {
		return nil
	}
	spec = proto.CloneOf(spec)
	fleet.FillDefaults(spec)
	others := map[string]*api.Service{}
	for name, other := range s.services {
		if !other.Deleted {
			others[name] = other.Spec
		}
	}
	if err := cmp.Or(fleet.CheckService(spec), fleet.CheckOrder(spec, others)); err != nil {
		return reject(Invalid, "%v", err)
	}
	return nil
}

func (svc *Service) rejectForFollowers() error {
	return reject(Conflict, "%s cannot be deleted while other services wait for its commits: first take it out of `after` in %s",
		svc.Name(), strings.Join(svc.Followers, ", "))
}

// comeAfter makes a service a follower of these, in place of those that its file names now.
func (s *State) comeAfter(svc *Service, names []string) {
	for _, name := range slices.Concat(svc.Spec.After, names) {
		earlier := s.services[name]
		if earlier == nil {
			continue // This is a dry run.
		}
		switch place, follows := slices.BinarySearch(earlier.Followers, svc.Name()); {
		case follows == slices.Contains(names, name):
			continue
		case follows:
			earlier.Followers = slices.Delete(earlier.Followers, place, place+1)
		default:
			earlier.Followers = slices.Insert(earlier.Followers, place, svc.Name())
		}
		s.markChanged(earlier)
	}
}

// An obstacle is an awaited commit, with the positions of the trees that it keeps from the hosts unless they leave it out.
type obstacle struct {
	*api.Commit
	fromSeq, untilSeq uint64
}

func (o obstacle) blocks(position *api.Commit, without []string) bool {
	undone := position.GetSeq() >= o.untilSeq && !slices.Contains(without, o.RevertedBy)
	return o.fromSeq <= position.GetSeq() && !undone && !slices.Contains(without, o.Id)
}

func (svc *Service) deriveObstacles() {
	if svc.obstacles = nil; len(svc.Spec.After) == 0 {
		return
	}
	for i, c := range svc.Commits {
		if c.Awaited == nil {
			continue
		}
		o := obstacle{c, c.Seq, cmp.Or(svc.CommitByID(c.RevertedBy).GetSeq(), math.MaxUint64)}
		switch {
		case c.Dropped:
			o.fromSeq = o.untilSeq
		case c.Ignored && c.Awaited.Reason == api.Awaited_REASON_LEFT_OUT && svc.MayHold():
			// No build of this service has its change, so it is as good as left out, until a commit says that it needs it.
			o.fromSeq = cmp.Or(firstDependant(c, svc.Commits[i+1:]).GetSeq(), o.untilSeq)
		}
		svc.obstacles = append(svc.obstacles, o)
	}
}

func firstDependant(c *api.Commit, later []*api.Commit) *api.Commit {
	return at(later, slices.IndexFunc(later, func(other *api.Commit) bool {
		return !Skipped(other) && other.HoldOrder == nil && judge.DependsOn(other, c)
	}))
}

// awaitedIn returns the oldest commit of a tree that keeps it from the hosts, or nil.
func (svc *Service) awaitedIn(position *api.Commit, without []string) *api.Awaited {
	for _, o := range svc.obstacles {
		if o.Seq > position.GetSeq() {
			break
		} else if o.blocks(position, without) {
			return o.Awaited
		}
	}
	return nil
}

// Awaits returns what keeps an entry's tree from the hosts, or nil.
func (svc *Service) Awaits(e *judge.Entry) *api.Awaited { return svc.awaitedIn(e.Commit, e.Lacks) }

// JobAwaits returns what keeps a job's builds from the canaries, or nil.
func (svc *Service) JobAwaits(job judge.Job) *api.Awaited {
	switch {
	case len(svc.obstacles) == 0:
		return nil
	case job.Round != nil:
		inSide := func(side *api.Round_Side) *api.Awaited {
			return svc.awaitedIn(svc.CommitByID(side.Tree.Commit), side.Tree.Without)
		}
		return cmp.Or(inSide(job.Round.Suspect), inSide(job.Round.Control))
	case job.IsProbe && job.Probe != nil:
		// The probe may have a commit that the entry's tree has left out since.
		awaited := svc.awaitedIn(svc.CommitByID(job.Probe.Base), job.Probe.Without)
		for _, id := range job.Probe.With {
			awaited = cmp.Or(awaited, svc.CommitByID(id).GetAwaited())
		}
		return cmp.Or(awaited, svc.Awaits(job.Entry))
	}
	return svc.Awaits(job.Entry)
}

// RoundIsHeld reports whether a round would run a commit that an earlier service holds, or has passed by with its revert. It could then wait for ever.
func (svc *Service) RoundIsHeld(round *api.Round) bool {
	return round.GetOnHosts() && slices.ContainsFunc(svc.obstacles, func(o obstacle) bool {
		mayNeverShip := o.Awaited.Reason != api.Awaited_REASON_NOT_LIVE || o.RevertedBy != ""
		isIn := func(side *api.Round_Side) bool { return o.blocks(svc.CommitByID(side.Tree.Commit), side.Tree.Without) }
		return mayNeverShip && (isIn(round.Suspect) || isIn(round.Control))
	})
}

// runAwaits returns what keeps the build of a canary run from the hosts, or nil.
func (svc *Service) runAwaits(run *api.CanaryRun) *api.Awaited {
	c := svc.CommitByID(run.Commit)
	if len(svc.obstacles) == 0 || c == nil {
		return nil
	}
	e := cmp.Or(svc.line.Entry(c), &judge.Entry{Commit: c, Lacks: c.Without})
	return svc.JobAwaits(judge.Job{Entry: e, Round: svc.OpenRound(run), IsProbe: run.Build == c.Probe.GetBuild() && run.Build != buildOf(c)})
}

// CheckOrder refuses a release that has a commit which is awaited in an earlier service.
func (svc *Service) CheckOrder(release *api.Release) error {
	if len(svc.obstacles) == 0 {
		return nil
	}
	return svc.rejectAwaited(svc.awaitedIn(svc.ContentsOf(release).tip, release.Without))
}

func (svc *Service) rejectAwaited(awaited *api.Awaited) error {
	if awaited == nil {
		return nil
	}
	return reject(Conflict, "%s, and %s comes after that: see `fleetwave where %s`", fleet.DescribeAwaited(awaited), svc.Name(), fleet.Short(awaited.Commit))
}
