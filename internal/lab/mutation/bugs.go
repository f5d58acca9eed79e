package mutation

// Bugs has at least one bug for each of P1 to P10.
var Bugs = []Bug{
	{
		Name: "deadline-restarts", Promise: "P1", What: "each new leader starts the deadline afresh",
		Edits: []Edit{{
			"internal/control/rollout/progress.go", "if p.Now() >= track.GiveUpAt(p.Rollout) &&",
			"if p.Now() >= max(track.GiveUpAt(p.Rollout), p.Began+fleet.TimeAllowed(p.Policy)) &&",
		}},
		Check: scenario("wrong-clocks"),
	},
	{
		Name: "skip-the-hash", Promise: "P2", What: "a build that is on disk is started without being read back",
		Edits: []Edit{{
			"internal/host/reconcile/advance.go", "if c == nil || c.err != nil || c.running || m.now > c.expires {",
			"if false {",
		}},
		Check: scenario("liars"),
	},
	{
		Name: "leave-the-pieces-unsynced", Promise: "P8", What: "a build that is kept as deltas is whole before they are synced",
		Edits: []Edit{
			{"internal/distribution/cache/link.go", "\tdirty.add(l.path, allChunks, 0)\n", ""},
			{"internal/distribution/cache/link.go", "\tdefer l.writer.dirty.add(l.path, allChunks, len(piece))\n", ""},
			// A link's mirror is synced, and would give the host its fallback.
			{"internal/distribution/cache/mirror.go", "|| !c.IsWhole() {", "|| !c.IsWhole() || c.link.Load() != nil {"},
		},
		Check: scenario("host-chains-cut-off"),
	},
	{
		Name: "collect-a-base-in-use", Promise: "P8", What: "after a restart, a build is removed although another rests on it",
		Edits: []Edit{{
			"internal/distribution/cache/chain.go", "for c := d.peek(id); c != nil; c = c.base() {",
			"for c := d.peek(id); c != nil && (c.begun.Load() || c.unwanted.Load() != nil); c = c.base() {",
		}},
		Check: scenario("host-chains-cut-off"),
	},
	{
		Name: "break-before-make", Promise: "P3", What: "the old program is stopped before the new one is ready",
		Edits: []Edit{{
			"internal/host/reconcile/advance.go", "case p.Phase == api.Program_PHASE_SERVING || p.Phase",
			"case p.Phase",
		}},
		Check: []string{"run", "scenarios/host-faults.yaml"},
	},
	{
		Name: "stop-on-a-guess", Promise: "P3", What: "a host stops a healthy program as soon as the earlier build has failed beside it",
		Edits: []Edit{{"internal/host/reconcile/obstacle.go", "case o.isOrderedOut(old, next):", "case o.isOrderedOut(old, next) || o.keepsRolledBack():"}},
		Check: []string{"explore", "--with", "outages", "--without", "stop-first", "--seeds", "40"},
	},
	{
		Name: "two-at-once", Promise: "P3", What: "a stop-first program starts while the old one is still draining",
		Edits: []Edit{{"internal/host/reconcile/advance.go", "if m.awaitsExit(r) || m.awaitsRoom(r) {", "if m.awaitsRoom(r) {"}},
		Check: []string{"explore", "--with", "stop-first", "--seeds", "20"},
	},
	{
		Name: "ignore-the-waves", Promise: "P4", What: "every host takes itself to be in the first wave",
		Edits: []Edit{{"internal/fleet/goal.go", "listedHosts(a).Contains(host.GetNumber())", "!listedHosts(a).IsEmpty()"}},
		Check: scenario("dead-relays"),
	},
	{
		Name: "skip-the-approval", Promise: "P4", What: "a release enters a stage that needs an approval without one",
		Edits: []Edit{{"internal/control/track/stages.go", `.Approval && w.ApprovedBy == ""`, ".Approval && false"}},
		Check: []string{"explore", "--with", "stages", "--seeds", "10"},
	},
	{
		Name: "keep-the-later-builds", Promise: "P5", What: "a bad build leaves every stage, but the later builds that contain it stay",
		Edits: []Edit{{"internal/control/track/rollback.go", "r.Sequence >= f.origin.Sequence && !f.olderBuilds[r.Build]", "r.Id == f.origin.Id"}},
		Check: []string{"explore", "--with", "stages", "--seeds", "40"},
	},
	{
		Name: "candidate-when-cut-off", Promise: "P5", What: "a cut-off host that reboots starts its candidate",
		Edits: []Edit{{
			"internal/host/reconcile/choose.go", "m.want, m.withoutPermit = good, true",
			"m.want, m.withoutPermit = target, true",
		}},
		Check: scenario("reboot-cut-off"),
	},
	{
		Name: "skip-the-permit", Promise: "P5", What: "a host acts on the last goal that it heard",
		Edits: []Edit{{"internal/host/reconcile/advance.go", "if m.withoutPermit {", "if true {"},
			{"internal/host/reconcile/advance.go", "m.permits.askedAt >= m.permits.resumedAt+askAfterStall", "true"}},
		Check: scenario("late-starters"),
	},
	{
		Name: "skip-the-permit-wait", Promise: "P5", What: "a rollback commits while permits are still good",
		Edits: []Edit{{"internal/control/leader/service.go", "if s.Now() < expired || !mayPropose", "if !mayPropose"}},
		Check: []string{"explore", "--seeds", "200"},
	},
	{
		Name: "forget-extended-permits", Promise: "P5", What: "a change of goal waits only as long as ordinary permits last",
		Edits: []Edit{{"internal/control/leader/permits.go", "return fleet.ExtendedPermitDrain", "return fleet.PermitDrain"}},
		Check: []string{"explore", "--seeds", "200"},
	},
	{
		Name: "stay-in-the-region", Promise: "P5", What: "a host takes itself to be cut off without trying other relays",
		Edits: []Edit{{"internal/host/reconcile/search.go", "relay.Name != host.Linked &&", "false &&"}},
		Check: []string{"explore", "--seeds", "200"},
	},
	{
		Name: "one-more-missing", Promise: "P6", What: "a success may lack one host too many",
		Edits: []Edit{{"internal/fleet/hosts.go", "return counted / 200", "return counted/200 + 1"}},
		Check: scenario("dead-host"),
	},
	{
		Name: "count-a-host-twice", Promise: "P6", What: "a healthy host's proof also counts for a dead one",
		Edits: []Edit{
			{"internal/control/rollout/waves.go", "if healthy < need {", "if healthy+1 < need || healthy == 0 {"},
			{"internal/control/rollout/attestation.go", "\tenough, allAnswered :=",
				"\tif rest := roaring.AndNot(p.counted, p.present); fleet.Count(rest) == 1 {\nproven.Or(rest)\n}\nenough, allAnswered :="},
		},
		Check: scenario("dead-host"),
	},
	{
		Name: "trim-the-canary-bake", Promise: "P6", What: "a canary run passes after a quarter of its bake",
		Edits: []Edit{
			{"internal/control/rollout/canaryrun.go", "r.healthyFor(fleet.Millis(r.policy.BakeMs))", "r.healthyFor(fleet.Millis(r.policy.BakeMs / 4))"},
			{"internal/control/rollout/canaryrun.go", "HealthyForMs: r.policy.BakeMs,", "HealthyForMs: r.policy.BakeMs / 4,"},
			{"internal/control/branch/canaries.go", "+side.BakeMs", "+side.BakeMs/4"},
		},
		Check: scenario("long-canary-bake"),
	},
	{
		Name: "ready-in-one-region", Promise: "P7", What: "one store makes a build ready",
		Edits: []Edit{{"internal/control/branch/builds.go", "ReadyRegions = 2", "ReadyRegions = 1"}},
		Check: scenario("store-repair"),
	},
	{
		Name: "refuse-in-doubt", Promise: "P8", What: "an order that may be in the log is reported as refused",
		Edits: []Edit{
			{"internal/control/controller/requests.go", "if out.Err != nil && !out.InDoubt {", "if out.Err != nil {"},
			{"internal/control/controller/forward.go", "if connected.Load() {", "if false {"},
		},
		Check: scenario("orders-in-flight"),
	},
	{
		Name: "an-answer-is-contact", Promise: "P8", What: "a host that is answered, and permitted nothing, stays down",
		Edits: []Edit{{"internal/host/reconcile/permit.go", "\tif usable {\n", "\tif true {\n"}},
		Check: []string{"explore", "--seeds", "2000"}, // It shows in one seed of several hundred.
	},
	{
		Name: "fix-never-ships", Promise: "P9", What: "after a bad commit the train takes no later one",
		Edits: []Edit{{"internal/control/train/search.go", "\tgaps, beyond := splitAtFailures(svc, waiting)\n", "\tgaps, beyond := splitAtFailures(svc, waiting)\n" +
			"\tif len(gaps) > 0 {\n\t\tgaps, beyond = gaps[:1], nil\n\t}\n"}},
		Check: scenario("commits-through-faults"),
	},
	{
		Name: "revert-twice", Promise: "P9", What: "a builder pushes a revert without looking for one on the branch",
		Edits: []Edit{{"internal/builder/revert.go", "if slices.Contains(c.Reverts, id) {", "if false && slices.Contains(c.Reverts, id) {"}},
		Check: []string{"explore", "--with", "reverts", "--seeds", "600"}, // It shows in about one seed of 75.
	},
	{
		Name: "revert-without-a-trial", Promise: "P9", What: "a commit that is only the likely culprit is reverted",
		Edits: []Edit{
			{"internal/control/branch/reverts.go", "case len(e.CulpritProvedBy) == 0:", "case false:"},
			{"internal/control/branch/reverts.go", `refusal == "" && !e.Convicted && !(old != nil && e.Named)`, "false"},
			{"internal/control/branch/reverts.go", "e != nil && e.Convicted && !e.Fixed", "e != nil && !e.Fixed"},
		},
		Check: []string{"explore", "--with", "reverts", "--seeds", "100"},
	},
	{
		Name: "overtake-a-suspect", Promise: "P9", What: "the train takes a build that leaves out a suspect, before that has lost a round",
		Edits: []Edit{{"internal/control/judge/line.go", "e.Provisional || lacked.HoldReason() == api.Hold_REASON_SUSPECT", "false"}},
		Check: []string{"explore", "--with", "reverts,canaries", "--seeds", "40"},
	},
	{
		Name: "hold-whatever-the-round-shows", Promise: "P9", What: "a commit that passes its round is held all the same",
		Edits: []Edit{{"internal/control/judge/trial.go", "\t\treturn api.Round_OUTCOME_PASSED", "\t\treturn api.Round_OUTCOME_LOST"}},
		Check: []string{"incidents", "--count", "40"},
	},
	{
		Name: "show-a-held-commit-as-live", Promise: "P9", What: "a commit counts as shipped by a release that lacks it",
		Edits: []Edit{{"internal/control/branch/shipping.go", " || slices.Contains(r.Release.Without, c.Id)", ""}},
		Check: []string{"explore", "--with", "reverts,canaries", "--seeds", "40"},
	},
	{
		Name: "leave-out-a-live-commit", Promise: "P9", What: "a commit that has shipped is left out again if it has ever lost a round",
		Edits: []Edit{{"internal/control/judge/line.go", "case live:", "case live && c.Trial.GetLosses() == 0:"}},
		Check: []string{"explore", "--with", "reverts,canaries", "--seeds", "40"},
	},
	{
		Name: "revert-at-once", Promise: "P9", What: "a culprit is reverted without waiting for source.revert_after",
		Edits: []Edit{{"internal/control/judge/verdict.go", "e.Trial.GetBegan().GetFleetMs()+b.RevertAfter.Milliseconds()", "0"}},
		Check: []string{"explore", "--with", "reverts,canaries", "--seeds", "40"},
	},
	{
		Name: "keep-the-sides", Promise: "P9", What: "each round gives the suspect the hosts that it has failed on, so one sick host can convict",
		Edits: []Edit{
			{"internal/control/train/trials.go", "sides[len(sides)-1-i].Hosts", "sides[i].Hosts"},
			{"internal/control/train/trials.go", "job.Trial.LostInARow == 1 && isOwn(job.Round)", "isOwn(job.Round)"},
			{"internal/control/judge/verdict.go", "oneHost := t.OnHosts && len(t.LostOn) < 2", "oneHost := false"},
		},
		Check: []string{"explore", "--with", "canaries,reverts", "--seeds", "600"},
	},
	{
		Name: "convict-on-one-round", Promise: "P9", What: "the first round of a trial is enough for a conviction",
		Edits: []Edit{
			{"internal/control/judge/verdict.go", "lossesToName = 2", "lossesToName = 1"},
			{"internal/control/judge/verdict.go", "t.LastLost.GetBegan().GetFleetMs() >= w.revertDueMs(e) && ", ""},
		},
		Check: []string{"explore", "--with", "reverts", "--seeds", "40"},
	},
	{
		Name: "ignore-the-control", Promise: "P9", What: "a commit that fails to build loses its round although its control fails too",
		Edits: []Edit{{"internal/control/branch/trials.go", "done.ControlBuild, done.ControlFailure)", `done.ControlBuild, "")`}},
		Check: []string{"incidents", "--count", "10"},
	},
	{
		Name: "believe-the-relay", Promise: "P11", What: "a canary run fails on a relay's word, without the hosts' proofs",
		Edits: []Edit{{"internal/control/rollout/canaryrun.go", "roaring.FastOr(r.failure.proven, r.worseTraffic.proven, r.moreErrors.proven, r.compared.proven)", "r.failed"}},
		Check: []string{"explore", "--with", "canaries", "--seeds", "20"},
	},
	{
		Name: "skip-the-canaries", Promise: "P6", What: "a canary run passes without the hosts' proofs of a whole bake",
		Edits: []Edit{{"internal/control/rollout/canaryrun.go", "proven := roaring.And(baked, r.health.proven)", "proven := baked"}},
		Check: []string{"explore", "--with", "canaries", "--seeds", "100"},
	},
	{
		Name: "blame-the-child", Promise: "P9", What: "a commit that fails in a wave is named although its parent has not succeeded",
		Edits: []Edit{{"internal/control/branch/line.go", "case br.parentOutdid(e.Parent, e.Bar):", "default:"}},
		Check: []string{"explore", "--seeds", "20"},
	},
	{
		Name: "drop-the-boot-guard", Promise: "P10", What: "a controller trusts its own disk",
		Edits: []Edit{{
			"internal/control/consensus/boot.go", "\tif v.catchUpTo.below(markOf(mark)) {",
			"\tif genesis.below(v.catchUpTo) {\nreturn bootDecision{by: byEveryPeer, term: term}\n}\nif v.catchUpTo.below(markOf(mark)) {",
		}},
		Check: scenario("bare-majority"),
	},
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
			{"internal/control/rollout/servedbakes.go", "p.everFailed()", "roaring.New()"},
		},
		Check: withLostHosts,
	},
	{
		Name: "every-silence-is-an-outage", Promise: "P6", What: "ignore_silent takes the victims of a build out of the count",
		Edits: []Edit{{"internal/control/rollout/victims.go", "roaring.And(p.exposure.exposed, p.countable)", "roaring.New()"}},
		Check: withLostHosts,
	},
	{
		Name: "wait-for-lost-hosts", Promise: "P9", What: "a rollout that has lost a region waits for its deadline",
		Edits: []Edit{{"internal/control/rollout/victims.go", "if awaitsOperator || ", "if true || awaitsOperator || "}},
		Check: withLostHosts,
	},
	{
		Name: "never-back", Promise: "P6", What: "an exclusion does not end when its host is back",
		Edits: []Edit{{"internal/control/rollout/exclusions.go", "e.away(), e.back()", "e.away(), roaring.New()"}},
		Check: withLostHosts,
	},
	{
		Name: "slow-at-once", Promise: "P6", What: "ignore_slow takes a host out of the count as soon as it is behind",
		Edits: []Edit{{"internal/control/rollout/stragglers.go", "p.Now()-fleet.Millis(policy.IgnoreSlow.GetAfterMs())", "p.Now()"}},
		Check: withLostHosts,
	},
}

func scenario(name string) []string { return []string{"run", "scenarios/faults/" + name + ".yaml"} }

var withLostHosts = []string{"explore", "--with", "lost-hosts", "--seeds", "20"}
