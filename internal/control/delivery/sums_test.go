package delivery

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

var newYear = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()

// busyDays returns the sums of days that each have so many commits, and all of their lead times.
func busyDays(days, commits int) (sums []*api.DeliverySums, leadTimes []int64) {
	random := rand.New(rand.NewPCG(1, 2))
	for day := range int64(days) {
		event := &api.DeliverySums{Deployments: 9, RolledBack: 1, TimeToRestore: With(nil, 60_000)}
		for range commits {
			ms := int64(600_000 * math.Exp(random.NormFloat64()))
			event.LeadTime, leadTimes = With(event.LeadTime, ms), append(leadTimes, ms)
		}
		sums = Add(sums, newYear+day*dayMs, event)
	}
	return sums, leadTimes
}

func TestAReportAgreesWithTheCommitsThatAreNoLongerKept(t *testing.T) {
	sums, times := busyDays(365, 20)
	total := Report([]Service{{"a", sums}, {"idle", nil}}, 0, newYear+365*dayMs-1).Total
	if total.Deployments != 9*365 || total.DeploymentsPerDay != 9 || total.FailureRate != 0.1 || total.TimeToRestore.MeanMs != 60_000 {
		t.Errorf("the year is %v", total)
	}
	slices.Sort(times)
	for got, exact := range map[int64]int64{total.LeadTime.MedianMs: times[len(times)/2], total.LeadTime.P95Ms: times[len(times)*95/100]} {
		if math.Abs(float64(got)/float64(exact)-1) > 0.1 {
			t.Errorf("%d ms is reported as %d", exact, got)
		}
	}
}

func TestAReportSaysWhereItBegins(t *testing.T) {
	sums, _ := busyDays(365, 1)
	for asked, begins := range map[int64]int64{360: 360, 365 - keptDays: 365 - keptDays, 40: 31} {
		report := Report([]Service{{"a", sums}}, newYear+asked*dayMs+1, newYear+365*dayMs)
		if report.SinceUnixMs != newYear+begins*dayMs || int64(report.Total.LeadTime.Count) != 365-begins {
			t.Errorf("since day %d, the report is %v", asked, report)
		}
	}
}

func TestTheSumsAreBoundedAndAWrongClockErasesAtMostOneRecord(t *testing.T) {
	sums, _ := busyDays(1200, 1)
	before := proto.CloneOf(&api.ServiceRecord{Delivery: sums})
	for _, at := range []int64{-1, newYear + 1199*dayMs, newYear + 30_000*dayMs} {
		if after := Add(sums, at, &api.DeliverySums{Deployments: 1}); len(after) != keptDays+keptMonths || after[0].FirstDay > sums[1].FirstDay {
			t.Errorf("an event at %d leaves %d records, from day %d", at, len(after), after[0].FirstDay)
		}
	}
	if !proto.Equal(before, &api.ServiceRecord{Delivery: sums}) {
		t.Error("a record was changed in place")
	}
}

// Each of 5,000 services has shipped 100 commits on every day of three years.
func BenchmarkReportOfEveryService(b *testing.B) {
	sums, _ := busyDays(1100, 100)
	encoded, _ := proto.Marshal(&api.ServiceRecord{Delivery: sums})
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	empty := heap()
	var services []Service
	for i := range 5000 {
		record := new(api.ServiceRecord)
		if err := proto.Unmarshal(encoded, record); err != nil {
			b.Fatal(err)
		}
		services = append(services, Service{fmt.Sprint(i), record.Delivery})
	}
	full := heap()
	for b.Loop() {
		Report(services, 0, newYear+1100*dayMs)
	}
	b.ReportMetric(float64(len(encoded)*len(services))/1e6, "MB-stored")
	b.ReportMetric((full-empty)/1e6, "MB-in-memory")
}

func TestEveryRateIsOverTheDaysThatTheReportNames(t *testing.T) {
	old, _ := busyDays(10, 1)
	young := Add(nil, newYear+9*dayMs, &api.DeliverySums{Deployments: 20})
	for since, days := range map[int64]uint32{0: 10, newYear + 5*dayMs: 5, newYear + 9*dayMs: 1} {
		report := Report([]Service{{"old", old}, {"young", young}}, since, newYear+9*dayMs+1000)
		for _, f := range append(report.Services, report.Total) {
			if report.Days != days || f.DeploymentsPerDay != float64(f.Deployments)/float64(days) {
				t.Errorf("over %d days, the report is %v", days, report)
			}
		}
	}
}
