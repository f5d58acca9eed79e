// Package delivery sums up what each service delivers, by the day, and makes reports of those sums. They take a bounded space
// whatever the number of commits, and so can outlast the history. See journal/delivery-report.md.
package delivery

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

const (
	// The newest keptDays days on which anything happened have sums of their own. Older ones are merged by the month. Both limits count
	// records and not time, so that a leader with a wrong wall clock erases nothing.
	keptDays, keptMonths = 93, 24

	dayMs = 24 * 60 * 60 * 1000
)

func dayOf(unixMs int64) uint32 { return uint32(max(0, unixMs) / dayMs) }

func sameMonth(a, b uint32) bool {
	date := func(day uint32) time.Time { return time.UnixMilli(int64(day) * dayMs).UTC() }
	return date(a).Year() == date(b).Year() && date(a).Month() == date(b).Month()
}

// Add returns a service's sums with an event added to those of its day. It changes neither the list nor its records.
func Add(all []*api.DeliverySums, atUnixMs int64, event *api.DeliverySums) []*api.DeliverySums {
	day := dayOf(atUnixMs)
	all = slices.Clone(all)
	i, _ := slices.BinarySearchFunc(all, day, func(s *api.DeliverySums, day uint32) int { return cmp.Compare(s.LastDay, day) })
	if i == len(all) || all[i].FirstDay > day {
		all = slices.Insert(all, i, &api.DeliverySums{FirstDay: day, LastDay: day})
	}
	all[i] = proto.CloneOf(all[i])
	merge(all[i], event)

	if old := len(all) - keptDays - 1; old > 0 && sameMonth(all[old-1].FirstDay, all[old].FirstDay) {
		month := proto.CloneOf(all[old-1])
		merge(month, all[old])
		month.LastDay = all[old].LastDay
		all = slices.Replace(all, old-1, old+1, month)
	}
	return all[max(0, len(all)-keptDays-keptMonths):]
}

func merge(into, more *api.DeliverySums) {
	into.Deployments += more.Deployments
	into.RolledBack += more.RolledBack
	into.Withdrawn += more.Withdrawn
	into.Inconclusive += more.Inconclusive
	into.LeadTime = mergeHistogram(into.LeadTime, more.LeadTime)
	into.TimeToRestore = mergeHistogram(into.TimeToRestore, more.TimeToRestore)
}

// A Service is a name, and what Add has returned for it.
type Service struct {
	Name string
	Sums []*api.DeliverySums
}

// Report sums up some services from the day of one time to another.
func Report(services []Service, sinceUnixMs, nowUnixMs int64) *api.DeliveryReport {
	today := dayOf(nowUnixMs)
	oldest := today
	for _, svc := range services {
		if len(svc.Sums) > 0 {
			oldest = min(oldest, svc.Sums[0].FirstDay)
		}
	}
	first := min(max(firstWholeDay(services, dayOf(sinceUnixMs)), oldest), today)
	report, total := &api.DeliveryReport{SinceUnixMs: int64(first) * dayMs, Days: today - first + 1}, &api.DeliverySums{}
	for _, svc := range services {
		i := slices.IndexFunc(svc.Sums, func(s *api.DeliverySums) bool { return s.LastDay >= first })
		if i < 0 {
			continue
		}
		own := &api.DeliverySums{}
		for _, sums := range svc.Sums[i:] {
			merge(own, sums)
		}
		merge(total, own)
		report.Services = append(report.Services, figures(svc.Name, own, report.Days))
	}
	slices.SortFunc(report.Services, func(a, b *api.DeliveryFigures) int { return cmp.Compare(a.Service, b.Service) })
	report.Total = figures("", total, report.Days)
	return report
}

// firstWholeDay returns a day, or else the first of its month if some service's sums cannot be divided there.
func firstWholeDay(services []Service, day uint32) uint32 {
	for _, svc := range services {
		if slices.ContainsFunc(svc.Sums, func(s *api.DeliverySums) bool { return s.FirstDay < day && day <= s.LastDay }) {
			return day + 1 - uint32(time.UnixMilli(int64(day)*dayMs).UTC().Day())
		}
	}
	return day
}

func figures(service string, sums *api.DeliverySums, days uint32) *api.DeliveryFigures {
	// A release that is withdrawn on the first day may have been deployed before it.
	failures, releases := sums.RolledBack+sums.Withdrawn, max(1, sums.RolledBack+sums.Deployments)
	return &api.DeliveryFigures{
		Service: service, Deployments: sums.Deployments, DeploymentsPerDay: float64(sums.Deployments) / float64(days),
		RolledBack: sums.RolledBack, Withdrawn: sums.Withdrawn, Inconclusive: sums.Inconclusive, FailureRate: min(1, float64(failures)/float64(releases)),
		LeadTime: durations(sums.LeadTime), TimeToRestore: durations(sums.TimeToRestore),
	}
}
