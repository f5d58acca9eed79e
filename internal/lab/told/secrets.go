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
	id, value string
	setAt     Moment
	// held says that it was set with --hold, and wentOut that some rollout has had it.
	held, wentOut bool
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
			}
		}
	}
	for _, name := range m.secretNames() {
		for _, r := range e.undone {
			if v := m.versionIn(r.Release, name); v != nil && v != m.versionIn(r.Previous, name) && e.rollback() == nil && e.blamesSettingsOf(r) {
				v.objectedTo = true
			}
		}
		for _, r := range e.accepted {
			v, former := m.versionIn(r.Release, name), m.versionIn(r.Previous, name)
			if v != nil && former != nil && v != former && v.held && !v.wentOut && r.StageIndex == 0 && r.Release.Build == r.Previous.Build {
				m.violate("held-secret-ships", "rollout %s brings %s to the stable build", r.Id, v.id)
			}
			if v != nil {
				v.wentOut = true
			}
		}
	}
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
	// The repeat of an order that a restore has lost may make the very same version again.
	s.versions = slices.DeleteFunc(s.versions, func(v *version) bool { return v.lost && v.id == id && v.value == string(request.Value) })
	if id == "" || slices.ContainsFunc(s.versions, func(v *version) bool { return v.id == id }) {
		m.violate("secret-lost", "%s has been set, and no new version is listed", request.Name)
	}
	s.versions, s.changedAt, s.unsure = append(s.versions, &version{id: id, value: string(request.Value), setAt: m.now, held: !request.RollOut}), m.now, false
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
			case !v.lost && !slices.ContainsFunc(e.Secrets, func(listed *api.Secret) bool { return listed.Id == v.id }):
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

// checkSecretsAtRest requires that the newest version of each secret in use runs, or has a reason not to.
func (m *Model) checkSecretsAtRest(v View) {
	for _, name := range m.secretNames() {
		s := m.secrets[name]
		newest, inUse := s.versions[len(s.versions)-1], m.versionIn(v.Stages[0].Stable, name)
		switch rejected := slices.Contains(v.Service.PendingSettings.GetRejectedSecrets(), name); {
		case s.unsure || inUse == nil || inUse == newest || newest.takenBack:
		case rejected && !newest.objectedTo:
			m.violate("secret-rejected-for-nothing", "%s is shown as rejected", newest.id)
		case !rejected && !newest.held && v.Service.FrozenBecause == "":
			m.violate("secret-waits-for-nothing", "hosts have %s, and %s does not roll out: {%v}", inUse.id, newest.id, v.Service.PendingSettings)
		}
	}
}
