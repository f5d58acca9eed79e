package track

import (
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// resolve carries out a person's decision about a run that has failed or whose outcome is unknown, or about commits that cannot run.
func (tr Editor) resolve(by string, req *api.ResolveRequest) error {
	through, err := tr.checkResolve(req)
	if err != nil {
		return err
	}
	waiver := &api.Waiver{By: by, Reason: fleet.Line(req.Reason, rejection.MaxSentenceBytes), Done: req.Result == api.SingleRun_RESULT_DONE}
	if through != nil {
		tr.editBranch().WaiveThrough(through, waiver)
	}
	if !tr.AwaitsResolve() {
		did := "skipped the runs"
		if waiver.Done {
			did = "counted as done the runs"
		}
		tr.registry.Record(by, "%s of %s through commit %s: %s", did, tr.Name(), fleet.Short(through.Id), req.Reason)
		return nil
	}
	run := proto.CloneOf(tr.SingleRun)
	run.Result, run.ResolvedBy, tr.SingleRun = req.Result, by, run
	if !run.Lost && req.Result != api.SingleRun_RESULT_TO_RETRY {
		tr.editBranch().Waive(tr.CommitByID(run.Commit), waiver)
	}
	if waiver.Done && (!run.Lost || tr.Spec.Source == nil) {
		tr.noteDone(&api.Release{Build: run.Build, Commit: run.Commit})
	} else if req.Result == api.SingleRun_RESULT_SKIPPED {
		tr.remember(skippedPrefix + run.Build)
	}
	tr.registry.Record(by, "resolved for %s that %s%s: %s", tr.Name(), fleet.DescribeSingleRun(run),
		fleet.Suffix(", through commit ", fleet.Short(through.GetId())), req.Reason)
	return nil
}

// checkResolve returns the commit that an order names, which may be nil. It refuses to guess how far lost runs got: too far would skip a
// commit's work, and not far enough would repeat it.
func (tr *Track) checkResolve(req *api.ResolveRequest) (*api.Commit, error) {
	done, skip := req.Result == api.SingleRun_RESULT_DONE, req.Result == api.SingleRun_RESULT_SKIPPED
	run, lost := tr.SingleRun, tr.AwaitsResolve() && tr.SingleRun.Lost
	switch {
	case !done && !skip && req.Result != api.SingleRun_RESULT_TO_RETRY:
		return nil, rejection.Invalidf("say whether the run is done, may be repeated, or is to be skipped")
	case req.Reason == "":
		return nil, rejection.Invalidf("resolving a run needs a reason: say what you have found")
	case !tr.RunsOnce():
		return nil, rejection.Invalidf("%s does not have run.once, so it has no run to resolve", tr.Name())
	case !tr.AwaitsResolve() && (req.Run != "" || req.Through == ""):
		return nil, rejection.Conflictf("%[1]s has no run that failed or whose outcome is unknown: see `fleetwave status %[1]s`", tr.Name())
	case tr.AwaitsResolve() && req.Run != run.Id:
		return nil, rejection.Conflictf("this order is about run %q, and the one that waits is %s: see `fleetwave status %s`", req.Run, run.Id, tr.Name())
	case tr.Running() != nil:
		return nil, rejection.Conflictf("rollout %[1]s is running: wait for it with `fleetwave watch %[1]s`, or abort it", tr.Running().Id)
	case lost && (skip || done && req.Through == "" && tr.Spec.Source != nil):
		return nil, rejection.Conflictf("nothing on record shows which commits have run: run %s", fleet.HowToResolve(tr.Name(), run))
	case req.Through == "":
		return nil, nil
	case !skip && !done:
		return nil, rejection.Invalidf("--through goes with --done or --skip")
	}
	through, err := tr.FindCommit(req.Through)
	switch {
	case err != nil:
		return nil, err
	case through.Dropped:
		return nil, rejection.Conflictf("a force push took commit %s off the branch: name one that is on it", fleet.Short(through.Id))
	case !lost && through.ShippedIn != "":
		return nil, rejection.Conflictf("commit %s has shipped already", fleet.Short(through.Id))
	}
	return through, nil
}
