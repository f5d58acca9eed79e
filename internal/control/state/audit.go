package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// What CI does for every commit is counted apart, or it would push the other orders out within days.
	keptAuditRecords, keptRoutineRecords = 10_000, 30_000

	// For this long a record makes way only for those of names that have fewer.
	auditProtectedFor = 90 * 24 * time.Hour

	// byTrain is the author of what Fleetwave does by itself. No node may have that name.
	byTrain = "train"
)

// Audit returns the most recent orders, oldest first.
func (s *State) Audit() []*api.AuditRecord {
	all := slices.Concat(s.data.RoutineAudit, s.data.Audit)
	slices.SortStableFunc(all, func(a, b *api.AuditRecord) int { return cmp.Compare(a.At.GetFleetMs(), b.At.GetFleetMs()) })
	return all
}

// AuditPage returns some records, newest first. A page token names a time, and how many of that time's records have yet to be given, so
// that orders which come between two pages move nothing.
func (s *State) AuditPage(token string, limit int) (*api.ListAuditResponse, error) {
	all := s.Audit()
	firstAt := func(ms int64) int {
		return sort.Search(len(all), func(i int) bool { return all[i].At.GetFleetMs() >= ms })
	}
	end := len(all)
	if token != "" {
		var ms int64
		var left uint16
		if _, err := fmt.Sscanf(token, "%d-%d", &ms, &left); err != nil {
			return nil, reject(Invalid, "page_token must be the next_page_token of an earlier answer")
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

// carryOutOnRecord sees to it that every order of an operator's is recorded, even one that has no sentence of its own.
func (s *State) carryOutOnRecord(cmd *api.Command) Result {
	s.recorded = false
	result := s.carryOut(cmd)
	isMachine := cmd.By == "" || slices.Contains(machineRoles, s.byName[cmd.By].GetRole())
	if result.Err == nil && !s.recorded && !isMachine {
		s.recordRoutine(cmd.By, "ordered %s", describeOrder(cmd))
	}
	return result
}

var machineRoles = []api.Role{api.Role_ROLE_CONTROLLER, api.Role_ROLE_BUILDER, api.Role_ROLE_HOST}

func (s *State) record(by, format string, args ...any) {
	s.data.Audit = s.trimAudit(append(s.data.Audit, s.newRecord(by, format, args...)), keptAuditRecords)
}

func (s *State) recordRoutine(by, format string, args ...any) {
	s.data.RoutineAudit = s.trimAudit(append(s.data.RoutineAudit, s.newRecord(by, format, args...)), keptRoutineRecords)
}

func (s *State) newRecord(by, format string, args ...any) *api.AuditRecord {
	s.recorded = true
	return &api.AuditRecord{At: s.data.Now, By: by, What: fleet.Line(fmt.Sprintf(format, args...), maxSentenceBytes)}
}

// trimAudit makes room for a hundredth more records, if there are too many. Old ones go first, and then the oldest of whoever has the
// most, so nobody can push another's out. A name that loses recent records keeps one that counts them.
func (s *State) trimAudit(records []*api.AuditRecord, limit int) []*api.AuditRecord {
	if len(records) <= limit {
		return records
	}
	target := limit - limit/100
	for len(records) > target && s.now()-fleet.Millis(records[0].At.GetFleetMs()) > auditProtectedFor {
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
	return newest(kept, target) // Every name may be down to one.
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
