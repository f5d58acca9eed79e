package builder

import (
	"context"
	"io"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// audit builds a tree clean, and tells the controllers whether that gives the incremental build. It takes none of the slots, so a commit
// waits for it only where builds cannot share a path. If it comes to nothing, the leader asks again.
func (b *builder) audit(ctx context.Context, job *api.ClaimCommitResponse) {
	space, release := b.workspace(job.Service.Name)
	defer release()
	if !space.auditing.TryLock() {
		return
	}
	defer space.auditing.Unlock()

	log := b.log.With("service", job.Service.Name, "commit", fleet.Short(job.Commit.Id), "build", fleet.Short(job.AuditOf))
	var clean api.FinishCommitRequest
	failure, err := commitFailure(b.build(ctx, job, &clean, io.Discard))
	report := &api.FinishCommitRequest{Service: job.Service.Name, Commit: job.Commit.Id, AuditOf: job.AuditOf, Job: job.Job}
	space.failedAudits++
	switch {
	case err != nil:
		space.failedAudits--
		log.Warn("cannot audit an incremental build", "err", err)
		return
	case failure != "" && space.failedAudits == 1:
		log.Warn("the clean build of an audit has failed, perhaps by accident", "failure", failure)
		return
	case failure != "":
		report.AuditFailure = "without the earlier build's files, " + failure
	case clean.Build != job.AuditOf:
		report.AuditFailure = "a clean build gives " + fleet.Short(clean.Build)
	}
	if space.failedAudits = 0; report.AuditFailure != "" {
		space.earlierFor(job.Processor).snapshots.discardAll()
	}
	_, err = call(ctx, b.controllers.FinishCommit, report)
	log.Info("audited an incremental build", "failure", report.AuditFailure, "err", err)
}
