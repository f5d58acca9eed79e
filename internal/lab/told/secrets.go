package told

import (
	"maps"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// A secret has every version that has been confirmed, oldest first.
type secret struct {
	versions []*version
	// changedAt is when it was last set or rolled back. unsure is set if a restore has lost that order, until it is set again.
	changedAt Moment
	unsure    bool
}

type version struct {
	name, id, value string
	setAt           Moment
	// cameWith has the versions that its last rollout in the first stage brought, this one included.
	cameWith []*version
	// stopped says that an operator or a restore has interrupted a rollout of it. It may then wait for a thaw.
	stopped bool
	// takenBack says that `rollback --secret` has removed it, and objectedTo that the fleet has had another reason to reject it.
	takenBack, objectedTo bool
	// lost says that the controllers have been restored from an older backup.
	lost bool
}

// versionIn returns the version of a secret that a release has, or nil.
func (m *Model) versionIn(r *api.Release, name string) *version {
	for _, ref := range r.GetRun().GetSecrets() {
		for _, v := range m.secrets[name].versions {
			if ref.Name == name && ref.Id == v.id {
				return v
			}
		}
	}
	return nil
}

func (m *Model) secretNames() []string { return slices.Sorted(maps.Keys(m.secrets)) }

func (m *Model) followSecrets(e event) {
	switch request := e.Request.(type) {
	case *api.SetSecretRequest:
		m.noteVersion(e, request)
	case *api.RollbackRequest:
		if s := m.secrets[request.Secret]; s != nil {
			s.changedAt = m.now
			if v := m.newestGivenOut(request.Secret); v != nil {
				v.takenBack = true
				for _, other := range v.cameWith {
					succeeded := m.versionIn(m.stableBefore(0), v.name) == v && m.versionIn(m.stableBefore(0), other.name) == other
					if succeeded && !request.OnlyThisSecret {
						other.takenBack, m.secrets[other.name].changedAt = true, m.now
					}
				}
			}
		}
	}
	for _, r := range e.accepted {
		m.noteCompanions(r)
	}
	for _, name := range m.secretNames() {
		for _, r := range e.undone {
			if v := m.broughtVersion(r, name); v != nil {
				m.noteUndoneVersion(e, r, v)
			}
		}
		for _, r := range e.accepted {
			if v := m.broughtVersion(r, name); v != nil && !keepsCode(r) && !e.restores() {
				m.violate("secret-with-code", "rollout %s brings %s together with a build or a file", r.Id, v.id)
			}
		}
	}
}

func (m *Model) noteCompanions(r *api.Rollout) {
	var together []*version
	for _, name := range m.secretNames() {
		if v := m.broughtVersion(r, name); v != nil && r.StageIndex == 0 {
			together = append(together, v)
		}
	}
	for _, v := range together {
		v.cameWith = together
	}
}

// broughtVersion returns the version of a secret that a rollout gives to hosts in place of another, or nil.
func (m *Model) broughtVersion(r *api.Rollout, name string) *version {
	if v, former := m.versionIn(r.Release, name), m.versionIn(r.Previous, name); former != nil && v != former {
		return v
	}
	return nil
}

func keepsCode(r *api.Rollout) bool {
	return r.Release.Build == r.Previous.GetBuild() && len(broughtBy(r)) == 0
}

// bringsOnlySecrets reports whether a rollout needs neither a thaw nor an approval.
func (m *Model) bringsOnlySecrets(r *api.Rollout) bool {
	return keepsCode(r) && slices.ContainsFunc(m.secretNames(), func(name string) bool { return m.broughtVersion(r, name) != nil })
}

func (e event) restores() bool {
	_, keeps := e.Request.(*api.KeepRequest)
	return keeps
}

// noteUndoneVersion requires that no order about code takes away a version that hosts have been given. A rollback cannot wait, so it ends the
// rollout, and gives all hosts the version unless the first of several waves has yet to be healthy with it.
func (m *Model) noteUndoneVersion(e event, r *api.Rollout, v *version) {
	_, ships := e.Request.(*api.StartRolloutRequest)
	stable := e.Stages[min(int(r.StageIndex), len(e.Stages)-1)].Stable
	stays := m.versionIn(stable, v.name) == v || m.versionIn(stable, v.name) == nil
	untried := len(r.Waves) == 1 && r.Waves[0].Reached == nil && len(r.Policy.GetWavesPercent()) > 1
	if (ships || e.rollback() != nil && !stays && !untried) && r.Withdrawal == nil && len(r.Waves) > 0 {
		m.violate("code-ends-secret", "{%v} has ended rollout %s, and hosts lose %s", e.Request, r.Id, v.id)
	}
	v.objectedTo = v.objectedTo || e.rollback() == nil && r.Withdrawal == nil && e.blamesSettingsOf(r)
	v.stopped = v.stopped || r.PausedBy != "" || r.Ending.Cause == api.Cause_CAUSE_ABORTED || e.restores()
}

func (m *Model) noteVersion(e event, request *api.SetSecretRequest) {
	if m.secrets[request.Name] == nil {
		m.secrets[request.Name] = &secret{}
	}
	s, id := m.secrets[request.Name], ""
	for _, listed := range e.Secrets {
		if listed.Name == request.Name {
			id = listed.Id
		}
	}
	// A restore may have made an earlier version the newest again. If hosts have no later one, its value needs no new version either.
	if i := slices.IndexFunc(s.versions, func(v *version) bool { return v.id == id && !v.lost && v.value == string(request.Value) }); i >= 0 {
		onlyLost := !slices.ContainsFunc(s.versions[i+1:], func(later *version) bool {
			return !later.lost || slices.ContainsFunc(e.releases(), func(r *api.Release) bool { return m.versionIn(r, request.Name) == later })
		})
		if onlyLost {
			s.versions = s.versions[:i+1]
		}
	}
	if len(s.versions) > 0 {
		// After a restore the controllers may not know the newest value.
		newest := s.versions[len(s.versions)-1]
		if same := newest.value == string(request.Value); same && id == newest.id && !newest.lost {
			return
		} else if same && !s.unsure && !newest.lost && !m.awaitsKeep && !request.Retry && isListed(e.View, newest) {
			m.violate("same-secret-acts", "%s has been set to its value, and %s has followed %s", request.Name, id, newest.id)
		}
	}
	// The repeat of an order that a restore has lost may make the very same version again.
	s.versions = slices.DeleteFunc(s.versions, func(v *version) bool { return v.lost && v.id == id && v.value == string(request.Value) })
	if id == "" || slices.ContainsFunc(s.versions, func(v *version) bool { return v.id == id }) {
		m.violate("secret-lost", "%s has been set, and no new version is listed", request.Name)
	}
	s.versions, s.changedAt, s.unsure = append(s.versions, &version{name: request.Name, id: id, value: string(request.Value), setAt: m.now}), m.now, false
}

func isListed(view View, v *version) bool {
	return slices.ContainsFunc(view.Secrets, func(listed *api.Secret) bool { return listed.Id == v.id })
}

// newestGivenOut returns the newest version that any host was to run before the event at hand, or nil.
func (m *Model) newestGivenOut(name string) *version {
	newest := m.versionIn(m.candidate, name)
	for _, stage := range m.stages {
		if v := m.versionIn(stage.Stable, name); v != nil && (newest == nil || v.setAt > newest.setAt) {
			newest = v
		}
	}
	return newest
}

// checkSecretsOfGoal requires that hosts can fetch every version that they may need, and never go back to an old one without a reason.
func (m *Model) checkSecretsOfGoal(e event) {
	for _, name := range m.secretNames() {
		for _, r := range e.releases() {
			switch v := m.versionIn(r, name); {
			case v == nil:
			case v.takenBack:
				m.violate("secret-returns", "the goal has %s, which has been rolled back", v.id)
			case !v.lost && !isListed(e.View, v):
				m.violate("secret-lost", "the goal has %s, which the controllers no longer keep", v.id)
			}
		}
		for i, stage := range e.Stages {
			m.checkNoFall(name, m.stableBefore(i), stage.Stable)
			if v, stable := m.versionIn(stage.Fallback, name), m.versionIn(stage.Stable, name); v != nil && stable != nil && v != stable {
				m.violate("fallback-has-another-secret", "stage %d runs %s, and its fallback has %s", i, stable.id, v.id)
			}
		}
		for _, r := range e.accepted {
			m.checkNoFall(name, e.Stages[r.StageIndex].Stable, r.Release)
		}
	}
}

func (m *Model) checkNoFall(name string, from, to *api.Release) {
	former, next := m.versionIn(from, name), m.versionIn(to, name)
	if former != nil && next != nil && next.setAt < former.setAt && !former.takenBack && !former.objectedTo {
		m.violate("secret-falls", "hosts go from %s back to %s, with the release of rollout %s", former.id, next.id, to.Rollout)
	}
}

// checkSecretsAtRest requires that the newest version of each secret in use runs in every stage, whatever the gates and even in a freeze,
// or has a reason not to.
func (m *Model) checkSecretsAtRest(v View) {
	for _, name := range m.secretNames() {
		s := m.secrets[name]
		newest := s.versions[len(s.versions)-1]
		for i, stage := range v.Stages {
			inUse := m.versionIn(stage.Stable, name)
			shownAsRejected := slices.Contains(v.Service.PendingSettings.GetRejectedSecrets(), name)
			switch {
			case s.unsure || inUse == nil || inUse == newest || newest.takenBack:
			case shownAsRejected && !newest.objectedTo:
				m.violate("secret-rejected-for-nothing", "%s is shown as rejected", newest.id)
			case shownAsRejected || newest.stopped && v.Service.FrozenBecause != "":
			case newest.objectedTo && m.versionIn(v.Stages[0].Stable, name) == nil: // Only what the first stage uses is shown.
			default:
				m.violate("secret-waits-for-nothing", "stage %d has %s, and %s does not roll out: {%v}", i, inUse.id, newest.id, v.Service.PendingSettings)
			}
		}
	}
}
