package mutation

var withLostHosts = []string{"explore", "--with", "lost-hosts", "--seeds", "20"}

// lostHostBugs has a bug for each rule about hosts that reboot, are lost or are slow.
var lostHostBugs = []Bug{
	{
		Name: "bake-again-after-a-reboot", Promise: "P9", What: "a host forgets its bake when it reboots",
		Edits: []Edit{{"internal/host/reconcile/bake.go", "if bake == 0 || !pv.hasCandidate() {", "if true {"}},
		Check: withLostHosts,
	},
	{
		Name: "save-the-bake-early", Promise: "P6", What: "a host saves a bake that it has only begun",
		Edits: []Edit{{"internal/host/reconcile/bake.go", "time.Duration(p.HealthySinceNs) + bake", "time.Duration(p.HealthySinceNs)"}},
		Check: withLostHosts,
	},
	{
		Name: "a-bake-outlasts-a-crash", Promise: "P6", What: "a bake stands although the build has failed since",
		Edits: []Edit{
			{"internal/host/reconcile/bake.go", "rs.edit(r).ServedBakeMs = 0", ""},
			{"internal/control/rollout/attestation.go", "roaring.Or(p.failed, state.Hosts(p.FailedLateHosts))", "roaring.New()"},
		},
		Check: withLostHosts,
	},
	{
		Name: "skip-the-roll-call", Promise: "P6", What: "a wave opens on reports from before the end of the last one's bake",
		Edits: []Edit{{"internal/control/rollout/waves.go", "return p.callRoll(need)", "return decision{}, true"}},
		Check: withLostHosts,
	},
	{
		Name: "every-silence-is-an-outage", Promise: "P6", What: "ignore_silent takes the victims of a build out of the count",
		Edits: []Edit{{"internal/control/rollout/silence.go", "eligible.AndNot(p.possibleVictims())", ""}},
		Check: withLostHosts,
	},
	{
		Name: "no-silence-is-an-outage", Promise: "P9", What: "a region that is lost in a wave stays in the count",
		Edits: []Edit{{"internal/control/rollout/victims.go", "if place.hosts.Intersects(victims) {", "if false {"}},
		Check: withLostHosts,
	},
	{
		Name: "exclude-from-the-next-rollout", Promise: "P9", What: "an exclusion does not reach the running rollout",
		Edits: []Edit{{"internal/control/members/exclusions.go", "m.services.HostsUncounted(hosts)", ""}},
		Check: withLostHosts,
	},
	{
		Name: "never-back", Promise: "P6", What: "an exclusion until hosts are back does not end",
		Edits: []Edit{{"internal/control/rollout/leader.go", "l.presence.endExclusions(&out)", ""}},
		Check: withLostHosts,
	},
	{
		Name: "slow-at-once", Promise: "P6", What: "ignore_slow takes a host out of the count as soon as it is behind",
		Edits: []Edit{{"internal/control/rollout/stragglers.go", "p.now()-fleet.Millis(policy.IgnoreSlowAfterMs)", "p.now()"}},
		Check: withLostHosts,
	},
}

func init() { Bugs = append(Bugs, lostHostBugs...) }
