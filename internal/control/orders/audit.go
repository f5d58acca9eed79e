package orders

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

const (
	// KeptAuditRecords limits the audit record. What CI does for every commit is counted apart, or it would push the other orders out within days.
	KeptAuditRecords, keptRoutineRecords = 10_000, 30_000

	// For this long a record makes way only for those of names that have fewer.
	auditProtectedFor = 90 * 24 * time.Hour

	// ByTrain is the author of what Fleetwave does by itself. No node may have that name.
	ByTrain = "train"
)

// Audit returns the most recent orders, oldest first.
func (l *Ledger) Audit() []*api.AuditRecord {
	all := slices.Concat(l.data.RoutineAudit, l.data.Audit)
	slices.SortStableFunc(all, func(a, b *api.AuditRecord) int { return cmp.Compare(a.At.GetFleetMs(), b.At.GetFleetMs()) })
	return all
}

// AuditPage returns some records, newest first. A page token names a time, and how many of that time's records have yet to be given, so
// that orders which come between two pages move nothing.
func (l *Ledger) AuditPage(token string, limit int) (*api.ListAuditResponse, error) {
	all := l.Audit()
	firstAt := func(ms int64) int {
		return sort.Search(len(all), func(i int) bool { return all[i].At.GetFleetMs() >= ms })
	}
	end := len(all)
	if token != "" {
		var ms int64
		var left uint16
		if _, err := fmt.Sscanf(token, "%d-%d", &ms, &left); err != nil {
			return nil, rejection.Invalidf("page_token must be the next_page_token of an earlier answer")
		}
		end = min(firstAt(ms)+int(left), firstAt(ms+1))
	}
	start := max(0, end-limit)
	page := &api.ListAuditResponse{Records: all[start:end], Older: uint32(start)}
	if start > 0 {
		ms := all[start].At.GetFleetMs()
		page.NextPageToken = fmt.Sprintf("%d-%d", ms, start-firstAt(ms))
	}
	slices.Reverse(page.Records)
	return page, nil
}

// RecordAbout has the records that follow be about a command's service, if it has one.
func (l *Ledger) RecordAbout(cmd *api.Command) { l.service = serviceOf(cmd) }

func serviceOf(cmd *api.Command) string {
	return cmp.Or(cmd.Service, cmd.GetSetSecret().GetService(), cmd.GetDeleteSecret().GetService())
}

// Record adds a sentence to the audit record, under the name of its author.
func (l *Ledger) Record(by, format string, args ...any) {
	l.data.Audit = l.trimAudit(append(l.data.Audit, l.newRecord(by, format, args...)), KeptAuditRecords)
}

// RecordRoutine is Record for what machines and CI do all the time. Those records cannot push the others out.
func (l *Ledger) RecordRoutine(by, format string, args ...any) {
	l.data.RoutineAudit = l.trimAudit(append(l.data.RoutineAudit, l.newRecord(by, format, args...)), keptRoutineRecords)
}

func (l *Ledger) newRecord(by, format string, args ...any) *api.AuditRecord {
	l.recordsMade++
	return &api.AuditRecord{At: l.data.Now, By: by, Service: l.service, What: fleet.Line(fmt.Sprintf(format, args...), rejection.MaxSentenceBytes)}
}

// trimAudit makes room for a hundredth more records, if there are too many. Old ones go first, and then the oldest of whoever has the
// most, so nobody can push another's out. A name that loses recent records keeps one that counts them.
func (l *Ledger) trimAudit(records []*api.AuditRecord, limit int) []*api.AuditRecord {
	if len(records) <= limit {
		return records
	}
	target := limit - limit/100
	for len(records) > target && l.FleetTime()-fleet.Millis(records[0].At.GetFleetMs()) > auditProtectedFor {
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
	return lists.Newest(kept, target) // Every name may be down to one.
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

// RecordsMade rises with every addition to the audit record. It is not stored.
func (l *Ledger) RecordsMade() uint64 { return l.recordsMade }

// ByUnknown is the author of an order that only the goal shows.
const ByUnknown = "unknown"
