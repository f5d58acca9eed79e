package buildqueue

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// dueAudit returns an audit of an incremental build for a builder to do, or nil. Each service has one at most every source.audit_every.
// Nobody holds a claim on it: one that is not finished is simply due again.
func (q *Queue) dueAudit(now time.Duration, builder string) *api.ClaimCommitResponse {
	for _, svc := range q.busyServices().audited {
		every := fleet.Millis(svc.Spec.Source.GetAuditEveryMs())
		last, audited := q.audited[svc.Name()]
		if every == 0 || (audited && now < last+every) {
			continue
		}
		audit := svc.AuditJob()
		if audit == nil || !q.narrowAudit(builder, svc, audit) {
			continue
		}
		if maker := audit.Commit.Builder; q.mayAuditFor(now, builder, maker) || !q.canBuild(maker, svc, audit.Processor) {
			q.audited[svc.Name()] = now
			return audit
		}
	}
	return nil
}

// mayAuditFor leaves an audit to the builder that made the build, unless that one has gone. Another may have other tools.
func (q *Queue) mayAuditFor(now time.Duration, builder, maker string) bool {
	_, makerIsActive := q.active[maker]
	return builder == maker || (!makerIsActive && now > q.termBegan+claimLife)
}
