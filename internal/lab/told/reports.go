package told

import (
	"cmp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// A Host is what one host really does. Canaries are left out.
type Host struct {
	Name  string
	Stage int
	// Serves is nil unless a healthy program has its clients.
	Serves *api.Release
}

// Reports are the answers of `status`, and of `where` for the commits that are no reverts.
type Reports struct {
	Status *api.ServiceStatus
	Where  []*api.GetCommitResponse
}

// AtRest looks at a fleet in which nothing is broken or under way, and that has had the time to do all that it was going to.
func (m *Model) AtRest(v View, reports Reports, hosts []Host) {
	if m.awaitsKeep {
		return
	}
	if v.Restart != nil {
		m.violate("restart-never-begins", "the restart that %s has ordered is still waiting", v.Restart.By)
	}
	v.Rollouts = slices.DeleteFunc(slices.Clone(v.Rollouts), isRestart)
	healthy := 0
	for _, h := range hosts {
		m.checkPinAtRest(v, h)
		if m.checkDrainAtRest(v, h, reports.Status); v.Drained[h.Name] {
			continue
		}
		if stable := cmp.Or(v.Pinned[h.Name], v.Stages[h.Stage].Stable); cmp.Or(h.Serves.GetRestartOf(), h.Serves.GetId()) != stable.GetId() {
			m.violate("host-off-its-goal", "%s serves the release of rollout %q, and not that of %q", h.Name, h.Serves.GetRollout(), stable.GetRollout())
		}
		if h.Serves != nil {
			healthy++
		}
	}
	if said := reports.Status.GetHealth().GetHealthy(); int(said) != healthy {
		m.violate("status-is-false", "it counts %d healthy hosts, and there are %d", said, healthy)
	}
	if said := reports.Status.StableBuild; said != v.Stages[0].Stable.GetBuild() {
		m.violate("status-is-false", "it calls build %s stable", short(said))
	}
	for _, where := range reports.Where {
		if healthy > 0 || len(v.Drained) == 0 { // With every host drained, nothing shows what is live.
			m.checkWhere(where, hosts)
		}
	}
	if v.Stages[0].Stable != nil {
		m.checkFileAtRest(v)
		m.checkSecretsAtRest(v)
	}
}

// checkWhere requires that a commit is called live exactly if every host that is not pinned serves a tree that has it. It may be
// called unknown only if nobody can know.
func (m *Model) checkWhere(where *api.GetCommitResponse, hosts []Host) {
	commit, serving, everywhere := where.Commit.Id, 0, true
	for _, h := range hosts {
		changes, known := m.repository.Changes(h.Serves.GetBuild())
		if !known && h.Serves != nil {
			return // Nobody can tell what a build that was made by hand has.
		}
		if slices.Contains(changes, commit) {
			serving++
		} else if !m.drains.stopped[h.Name] && m.pins.held[h.Name] == nil {
			everywhere = false
		}
	}
	said := int(where.LiveHosts - where.LiveCanaryHosts)
	switch stands := m.repository.Stands(commit); {
	case where.Stage == "unknown" && m.servesLostCommit(hosts):
		if stands && (serving < said || serving > said+int(where.UnknownHosts)) {
			m.violate("where-miscounts", "it counts %d hosts with %s and perhaps %d more, and there are %d", said, commit, where.UnknownHosts, serving)
		}
	case where.Stage == "unknown":
		m.violate("falsely-unknown", "`where` cannot say whether hosts serve %s, although the branch has the commits of all that they serve", commit)
	case where.Stage == "live" && !everywhere:
		m.violate("falsely-live", "`where` calls %s live, and %d of %d hosts serve it", commit, serving, len(hosts))
	case where.Stage != "live" && everywhere && stands:
		m.violate("falsely-not-live", "every host serves %s, and `where` says %s: %s", commit, where.Stage, where.Explanation)
	case said <= serving && serving <= said+int(where.UnknownHosts) && m.servesLostCommit(m.pinnedAmong(hosts)):
	case said != serving && stands:
		m.violate("where-miscounts", "it counts %d hosts with %s, and there are %d", said, commit, serving)
	}
}

// servesLostCommit reports whether a host serves a commit that a force push has dropped, and that a restore may have made the controllers forget.
func (m *Model) servesLostCommit(hosts []Host) bool {
	return m.restored && slices.ContainsFunc(hosts, func(h Host) bool {
		return h.Serves.GetCommit() != "" && m.repository.Gone(h.Serves.Commit)
	})
}
