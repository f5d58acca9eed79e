package state

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file lets a team change its service's variables and secrets. A deployer can already run any code as the service's user. It must gain
// nothing beyond that: no host, user or folder, and no secret that its programs do not get.

const (
	// variablesFrom is the version of the state from which variables can be set. An older leader would not let a change pass a freeze.
	variablesFrom = 4
	// adminsVariable is the one that a host reads before it drops root's rights: it keeps these folders in the program's view.
	adminsVariable = "PATH"
)

func (s *State) setVariables(svc *Service, cmd *api.Command, order *api.SetVariablesRequest) (revision uint32, err error) {
	names := slices.Concat(slices.Sorted(maps.Keys(order.Set)), order.Unset)
	switch {
	case svc.Loss != nil:
		return 0, s.keeper(svc).CheckNoLoss(cmd)
	case s.Version() < variablesFrom:
		return 0, rejection.Conflictf("variables can be set once every controller has been upgraded")
	case svc.Name() == fleet.AgentService || len(svc.Spec.Run.GetCommand()) == 0 && svc.Spec.Run.GetRuntime() != api.Run_RUNTIME_CONTAINER:
		return 0, rejection.Invalidf("%s has no variables to set", svc.Name())
	case len(names) == 0 || len(slices.Compact(slices.Sorted(slices.Values(names)))) < len(names):
		return 0, rejection.Invalidf("name at least one variable, and each only once")
	case cmd.ByDeployer && slices.Contains(names, adminsVariable):
		return 0, rejection.Deniedf("only an admin may change %s, since it decides which of a host's folders the program sees", adminsVariable)
	}
	withRun := func(run *api.Run) *api.Service {
		spec := fleet.ShallowCopy(svc.Spec)
		spec.Run = run
		return spec
	}
	check := func(run *api.Run) error {
		if err := cmp.Or(checkPlain(svc, run, names), fleet.CheckVariables(run)); err != nil {
			return rejection.Invalidf("%v", err)
		}
		return svc.CheckRoomFor(withRun(run))
	}
	before, file := svc.Spec, withRun(track.WithVariables(svc.Spec.Run, order))
	if err := cmp.Or(check(file.Run), s.checkRoomInState(file)); err != nil {
		return 0, err
	} else if err := fleet.CheckService(file); err != nil {
		return 0, rejection.Invalidf("%v", err)
	}
	if revision, err = svc.editTrack().SetVariables(cmd.By, order, file, check); err != nil {
		return 0, err
	}
	s.guardFileChanges(svc, cmd.By, before, svc.Spec)
	s.Record(cmd.By, "set the variables of %s (%s)%s%s", svc.Name(), describeEdit(order), fleet.Suffix(", despite the freeze: ", svc.FrozenBecause),
		fleet.Suffix(": ", order.Reason))
	return revision, nil
}

// checkPlain refuses a variable that the order would not change on every host, or that would hide or show a secret.
func checkPlain(svc *Service, run *api.Run, names []string) error {
	for _, name := range names {
		if ref := run.Secrets[name]; ref != nil {
			return rejection.Invalidf("%s is a secret: give its new value to `fleetwave set %s --secret %[1]s`", name, svc.Name())
		}
		for _, override := range run.Overrides {
			if _, plain := override.Env[name]; plain || override.Secrets[name] != nil {
				return rejection.Invalidf("run.overrides gives %s another value on the hosts with %s, which this would not change: have an admin apply a file",
					name, fleet.DescribeSelector(override.Hosts))
			}
		}
	}
	return nil
}

func describeEdit(order *api.SetVariablesRequest) string {
	const maxValueBytes = 100
	var edits []string
	for _, name := range slices.Sorted(maps.Keys(order.Set)) {
		edits = append(edits, name+"="+fleet.Line(order.Set[name], maxValueBytes))
	}
	for _, name := range order.Unset {
		edits = append(edits, "no "+name)
	}
	return fleet.Line(strings.Join(edits, ", "), fleet.MaxTroubleBytes)
}

// checkMaySetSecret lets a deployer replace only the secrets that an admin has given to the service's programs.
func (s *State) checkMaySetSecret(cmd *api.Command, secret *api.Secret) error {
	if !cmd.ByDeployer {
		return nil
	}
	svc, err := s.Service(secret.Service)
	if err != nil {
		return err
	}
	isNamed := func(ref *api.SecretRef) bool { return ref.GetName() == secret.Name }
	setsPath := func(run *api.Run) bool {
		return isNamed(run.GetSecrets()[adminsVariable]) ||
			slices.ContainsFunc(run.GetOverrides(), func(o *api.Override) bool { return isNamed(o.Secrets[adminsVariable]) })
	}
	switch {
	case !slices.ContainsFunc(fleet.SecretRefs(svc.Spec.Run), isNamed) || fleet.SendsToSite(svc.Spec, secret.Name):
		return rejection.Deniedf("the programs of %s get no secret called %s, and only an admin may set any other", svc.Name(), fleet.Clip(secret.Name, 128))
	case setsPath(svc.Spec.Run) || slices.ContainsFunc(svc.KeptReleases(), func(r *api.Release) bool { return setsPath(r.Run) }):
		return rejection.Deniedf("only an admin may set secret %s, since it is the program's %s", secret.Name, adminsVariable)
	}
	return nil
}
