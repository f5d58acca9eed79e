package eventlog

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

var noon = time.Date(2030, 1, 31, 12, 0, 0, 0, time.UTC)

func switched(service string, ageMs int64) []*api.HostEvent {
	return []*api.HostEvent{{Kind: api.HostEvent_KIND_SWITCH, Service: service, Rollout: "r", Build: "b", AgeMs: ageMs}}
}

func list(t *testing.T, l *Log, now time.Time, req *api.ListHostEventsRequest) (hosts int, answer *api.ListHostEventsResponse) {
	t.Helper()
	if req.MaxBytes == 0 {
		req.MaxBytes = 1 << 20
	}
	answer, err := l.List(now, req)
	if err != nil {
		t.Fatal(err)
	}
	for _, set := range answer.Sets {
		hosts += fleet.Count(fleet.Hosts(set.Hosts))
	}
	return hosts, answer
}

func TestAWaveIsOneSetThatCanBeNarrowed(t *testing.T) {
	l := &Log{}
	for host := range uint32(10_000) {
		l.Add(noon, host+1, switched("web", 0))
	}
	l.Add(noon, 1, switched("db", 0))
	if hosts, answer := list(t, l, noon, &api.ListHostEventsRequest{Service: "web"}); hosts != 10_000 || len(answer.Sets) != 1 {
		t.Errorf("%d hosts in %d sets", hosts, len(answer.Sets))
	}
	some := &api.ListHostEventsRequest{Hosts: fleet.EncodeHosts(roaring.BitmapOf(1, 2)), OnlyServices: []string{"db"}}
	if hosts, _ := list(t, l, noon, some); hosts != 1 {
		t.Errorf("%d hosts", hosts)
	}
}

func TestAFollowerGetsEachEventOnceHoweverLateItComes(t *testing.T) {
	l := &Log{}
	l.Add(noon, 1, switched("web", 0))
	_, first := list(t, l, noon, &api.ListHostEventsRequest{})
	l.Add(noon, 2, switched("web", 0))
	l.Add(noon, 3, switched("web", time.Hour.Milliseconds()))
	hosts, second := list(t, l, noon.Add(-time.Second), &api.ListHostEventsRequest{HeardAfterMs: first.HeardThroughMs})
	if again, _ := list(t, l, noon, &api.ListHostEventsRequest{HeardAfterMs: second.HeardThroughMs}); hosts != 2 || again != 0 {
		t.Errorf("%d hosts, and then %d", hosts, again)
	}
	if hosts, _ := list(t, l, noon, &api.ListHostEventsRequest{UntilUnixMs: noon.Add(-time.Minute).UnixMilli()}); hosts != 1 {
		t.Errorf("%d hosts had switched earlier", hosts)
	}
}

func TestTimesAreThoseOfTheCallersClock(t *testing.T) {
	l, ahead := &Log{}, noon.Add(time.Hour)
	l.Add(ahead, 1, switched("web", 0))
	_, answer := list(t, l, ahead, &api.ListHostEventsRequest{NowUnixMs: noon.UnixMilli(), UntilUnixMs: noon.Add(time.Second).UnixMilli()})
	if len(answer.Sets) != 1 || answer.Sets[0].UnixMs != noon.UnixMilli() {
		t.Error(answer)
	}
}

func TestEventsOutlastARestartAndATornFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "events")
	for run := range 3 {
		l, err := Open(path)
		if hosts, _ := list(t, l, noon, &api.ListHostEventsRequest{}); hosts != run || (err != nil) != (run > 0) {
			t.Fatalf("run %d has %d hosts, and the error %v", run, hosts, err)
		}
		l.Add(noon, uint32(run+1), switched("web", 0))
		if err := l.Save(noon); err != nil {
			t.Fatal(err)
		}
		data, _ := os.ReadFile(path)
		if err := os.WriteFile(path, append(data, 99, 1, 2), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAFullLogSaysWhatItHasLeftOut(t *testing.T) {
	l, now := &Log{}, noon
	for i := range maxBytes / setOverhead {
		now = noon.Add(time.Duration(i) * time.Second)
		l.Add(now, 1, switched(fmt.Sprint("web", i%7), 0))
		_ = l.Save(now)
	}
	_, answer := list(t, l, now, &api.ListHostEventsRequest{MaxBytes: 1000})
	if l.closedBytes > maxBytes || answer.KnownSinceUnixMs <= noon.UnixMilli() || answer.CutUnixMs != answer.Sets[0].UnixMs-1000 {
		t.Errorf("%d bytes, known since %d, cut at %d", l.closedBytes, answer.KnownSinceUnixMs, answer.CutUnixMs)
	}
}

func TestNonsenseIsLeftOut(t *testing.T) {
	l := &Log{}
	l.Add(noon, 1, append(switched("no name\n", 0), append(switched("web", -1), &api.HostEvent{Kind: 99, Service: "web"})...))
	if hosts, _ := list(t, l, noon, &api.ListHostEventsRequest{}); hosts != 0 {
		t.Errorf("%d events were kept", hosts)
	}
}

func TestTwoEventsOfOneHostInOneSecondAreBothKept(t *testing.T) {
	l := &Log{}
	for _, host := range []uint32{1, 2, 1, 2, 1} {
		l.Add(noon, host, switched("web", 0))
	}
	if events, answer := list(t, l, noon, &api.ListHostEventsRequest{}); events != 5 || len(answer.Sets) != 3 {
		t.Errorf("%d events in %d sets", events, len(answer.Sets))
	}
}
