package fleet

import (
	"crypto/sha256"
	"encoding/hex"

	"github.com/fleetwave/fleetwave/api"
)

// A restart is a rollout of a copy of the stable release. The copy has an id of its own, so each host that is assigned it starts a
// fresh program, with the permits, turns and proofs of any rollout. However the rollout ends, the goal then names the stable release
// again, and hosts take the programs that they have started for programs of that. See journal/restart.md.

// IsRestart reports whether a rollout, which may be nil, only restarts programs.
func IsRestart(r *api.Rollout) bool { return r.GetRelease().GetRestartOf() != "" }

// RestartID names the restart that an order with this key asks for.
func RestartID(service, key string) string {
	sum := sha256.Sum256([]byte(service + " " + key))
	return hex.EncodeToString(sum[:6])
}

// CopyForRestart returns the release that a restart's rollout assigns in place of a stable one.
func CopyForRestart(stable *api.Release, rollout string) *api.Release {
	r := ShallowCopy(stable)
	r.Id, r.Rollout = ReleaseID(stable.Build+rollout, stable.Run), rollout
	r.RestartOf, r.RestartOfRollout = stable.Id, stable.Rollout
	return r
}

// Restarted returns the release that CopyForRestart has made a copy of.
func Restarted(copied *api.Release) *api.Release {
	r := ShallowCopy(copied)
	r.Id, r.Rollout, r.RestartOf, r.RestartOfRollout = copied.RestartOf, copied.RestartOfRollout, "", ""
	return r
}
