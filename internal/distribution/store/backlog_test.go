package store

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// A refill plays a backlog in virtual time.
type refill struct {
	backlog
	t        *testing.T
	have     api.Inventory
	progress map[string]int64
	now      time.Duration
}

// storedElsewhere makes a catalogue from words such as "build", "build<base" and, for one that hosts need, "build!".
func storedElsewhere(words string) *api.Catalogue {
	c := new(api.Catalogue)
	for word := range strings.FieldsSeq(words) {
		word, needed := strings.CutSuffix(word, "!")
		build, base, _ := strings.Cut(word, "<")
		c.Builds = append(c.Builds, &api.CatalogueEntry{Base: needed, Stage: &api.Stage{Build: build, Base: base, Stored: true}})
	}
	return c
}

func newRefill(t *testing.T, words string) *refill {
	r := &refill{backlog: newBacklog(), t: t, progress: map[string]int64{}, now: time.Hour}
	r.list(storedElsewhere(words), true, r.now)
	return r
}

func (r *refill) store(builds ...string) {
	r.have.Builds = slices.Sorted(slices.Values(append(r.have.Builds, builds...)))
}

func (r *refill) fetches(want string) {
	r.t.Helper()
	r.plan(&r.have, func(build string) int64 { return r.progress[build] }, r.now)
	got := slices.DeleteFunc(slices.Sorted(maps.Keys(r.listed)), func(b string) bool { return r.waits(b) || among(r.have.Builds, b) })
	if strings.Join(got, " ") != want {
		r.t.Fatalf("it fetches %v, want %s", got, want)
	}
}

func TestABacklogComesTwoAtATimeAndAfterItsBases(t *testing.T) {
	r := newRefill(t, "s<a! z<s y<s x<s b<a a<s")
	r.fetches("s")
	r.store("s")
	r.fetches("y z")
	r.store("z", "y")
	r.fetches("a x")
	r.store("a")
	r.fetches("b x")
}

func TestNewAndNeededBuildsDoNotWaitForTheBacklog(t *testing.T) {
	r := newRefill(t, "d c b a")
	r.fetches("c d")
	r.list(storedElsewhere("a! new<b d c b"), false, r.now)
	r.fetches("a c d new")
}

func TestAStalledBuildKeepsNoOtherWaiting(t *testing.T) {
	r := newRefill(t, "stuck slow delta<stuck")
	r.fetches("slow stuck")
	r.progress["slow"]++
	r.now += stallAfter
	r.fetches("delta slow")
	r.store("delta")
	r.fetches("slow stuck")
}

func TestALongOutageDoesNotLetTheWholeBacklogLoose(t *testing.T) {
	r := newRefill(t, "s! a<s b<s c<s d<s")
	r.fetches("s")
	for _, want := range []string{"a b s", "c d s", "a b s"} {
		r.now += stallAfter
		r.fetches(want)
	}
}

func TestBuildsThatAreEachOthersBasesAreFetched(t *testing.T) {
	r := newRefill(t, "c<a a<b b<a")
	r.fetches("a")
	r.store("a")
	r.fetches("b c")
}

func TestAStoreIsBehindByWhatItMissedLostOrHasLongLacked(t *testing.T) {
	r := newRefill(t, "old")
	want := func(n uint32, why string) {
		t.Helper()
		if got := r.behind(&r.have, r.now); got != n {
			t.Errorf("%s it is behind by %d, want %d", why, got, n)
		}
	}
	want(1, "when empty")
	r.list(&api.Catalogue{Builds: []*api.CatalogueEntry{{Held: true, Stage: &api.Stage{Build: "old"}}}}, false, r.now)
	want(1, "while the holder is out of reach")
	r.have.Unchecked = []string{"old"}
	want(0, "while it checks what it has")
	r.have.Unchecked = nil
	r.store("old")
	r.list(storedElsewhere("new old"), false, r.now)
	r.list(storedElsewhere("new old"), true, r.now)
	want(0, "with a new build on its way at a failover")
	r.now += newFor
	want(1, "when that never comes")
	r.list(storedElsewhere("newer new old"), false, r.now)
	r.store("new", "newer")
	r.fetches("")
	want(0, "when full")
	r.have.Builds = []string{"new", "old"}
	want(1, "after damage")
	r.list(storedElsewhere("missed newer new old"), true, r.now)
	want(2, "after a time without a leader")
}
