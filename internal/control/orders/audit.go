package orders

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// What CI does for every commit is counted apart, or it would push the other orders out within days.
	keptAuditRecords, keptRoutineRecords = 10_000, 30_000

	// For this long a record makes way only for those of names that have fewer.
	auditProtectedFor = 90 * 24 * time.Hour

	// ByTrain is the author of what Fleetwave does by itself. No node may have that name.
	ByTrain = "train"
)

// Audit returns the most recent orders, oldest first.
func (b *Book) Audit() []*api.AuditRecord {
	all := slices.Concat(b.data.RoutineAudit, b.data.Audit)
	slices.SortStableFunc(all, func(a, b *api.AuditRecord) int { return cmp.Compare(a.At.GetFleetMs(), b.At.GetFleetMs()) })
	return all
}

// Record adds a sentence to the audit record.
func (b *Book) Record(by, format string, args ...any) {
	b.data.Audit = b.trimAudit(append(b.data.Audit, b.newRecord(by, format, args...)), keptAuditRecords)
}

// RecordRoutine is Record for what happens with every commit, or every new host.
func (b *Book) RecordRoutine(by, format string, args ...any) {
	b.data.RoutineAudit = b.trimAudit(append(b.data.RoutineAudit, b.newRecord(by, format, args...)), keptRoutineRecords)
}

func (b *Book) newRecord(by, format string, args ...any) *api.AuditRecord {
	b.recorded = true
	return &api.AuditRecord{At: b.data.Now, By: by, What: fleet.Line(fmt.Sprintf(format, args...), rejection.MaxSentenceBytes)}
}

// trimAudit makes room for a hundredth more records, if there are too many. Old ones go first, and then the oldest of whoever has the
// most, so nobody can push another's out. A name that loses recent records keeps one that counts them.
func (b *Book) trimAudit(records []*api.AuditRecord, limit int) []*api.AuditRecord {
	if len(records) <= limit {
		return records
	}
	target := limit - limit/100
	for len(records) > target && fleet.Millis(b.data.Now.FleetMs)-fleet.Millis(records[0].At.GetFleetMs()) > auditProtectedFor {
		records = records[1:]
	}
	losing := excessByName(records, len(records)-target)
	kept, dropped := make([]*api.AuditRecord, 0, limit+1), map[string]uint32{}
	for _, r := range records {
		if losing[r.By] == 0 && dropped[r.By] == 0 {
			kept = append(kept, r)
			continue
		}
		if dropped[r.By] += max(1, r.Dropped); losing[r.By] > 0 {
			losing[r.By]--
			continue
		}
		what := fmt.Sprintf("gave %d orders up to this time that are no longer kept, because it gave more than anybody else", dropped[r.By])
		kept, dropped[r.By] = append(kept, &api.AuditRecord{At: r.At, By: r.By, What: what, Dropped: dropped[r.By]}), 0
	}
	return kept[max(0, len(kept)-target):] // Every name may be down to one.
}

// excessByName shares out a number of records to lose among the names that have the most. Each keeps at least one.
func excessByName(records []*api.AuditRecord, excess int) map[string]int {
	has, losing := map[string]int{}, map[string]int{}
	for _, r := range records {
		has[r.By]++
	}
	maps.DeleteFunc(has, func(_ string, n int) bool { return n == 1 })
	byCount := func(a, b string) int { return cmp.Or(cmp.Compare(has[b], has[a]), cmp.Compare(a, b)) }
	names := slices.SortedFunc(maps.Keys(has), byCount)
	names = names[:min(len(names), max(0, excess))]
	for ; excess > 0 && len(names) > 0; excess-- {
		most := slices.MinFunc(names, byCount)
		if has[most] == 1 {
			break
		}
		has[most]--
		losing[most]++
	}
	return losing
}
