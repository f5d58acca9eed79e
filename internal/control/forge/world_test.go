package forge

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/forge/forgetest"
)

// A world is a stand-in forge and the services that report to it, in virtual time.
type world struct {
	*forgetest.Forge
	t        *testing.T
	kind     string
	branches map[string]string
	budget   *Budget

	mu    sync.Mutex
	calls []time.Time
	// meddle comes between the client and the forge.
	meddle func(w http.ResponseWriter, r *http.Request, forge http.Handler)
}

// onEachForge runs a test against both stand-ins.
func onEachForge(t *testing.T, test func(*testing.T, *world)) {
	for _, kind := range []string{"github", "gitlab"} {
		t.Run(kind, func(t *testing.T) { inWorld(t, kind, test) })
	}
}

func inWorld(t *testing.T, kind string, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, kind: kind, branches: map[string]string{}, budget: &Budget{}}
		w.Forge = forgetest.New(func(branch string) string { return w.branches[branch] }, func(branch string) { delete(w.branches, branch) })
		w.budget.SetRate(3000)
		test(t, w)
	})
}

func (w *world) RoundTrip(r *http.Request) (*http.Response, error) {
	w.mu.Lock()
	w.calls = append(w.calls, time.Now())
	meddle := w.meddle
	w.mu.Unlock()
	if r.Body == nil {
		r.Body = http.NoBody
	}
	time.Sleep(200 * time.Millisecond)
	answer := httptest.NewRecorder()
	if meddle != nil {
		meddle(answer, r, w.Forge)
	} else {
		w.ServeHTTP(answer, r)
	}
	return answer.Result(), r.Context().Err()
}

func (w *world) meddleBy(meddle func(http.ResponseWriter, *http.Request, http.Handler)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.meddle = meddle
}

func (w *world) goDown() {
	w.meddleBy(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(http.StatusBadGateway) })
}

// callsDuring lets some time pass, and counts the calls in it.
func (w *world) callsDuring(d time.Duration) int {
	before := len(w.callTimes())
	time.Sleep(d)
	return len(w.callTimes()) - before
}

func (w *world) callTimes() []time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.calls
}

// shows returns the colour of a commit's status.
func (w *world) shows(commit string) string {
	w.Lock()
	defer w.Unlock()
	return map[string]string{
		"pending": "yellow", "running": "yellow", "success": "green", "failure": "red", "failed": "red", "error": "grey", "canceled": "grey",
	}[w.Statuses[commit].State]
}

func (w *world) expect(commit, colour string) {
	w.t.Helper()
	if got := w.shows(commit); got != colour {
		w.t.Fatalf("commit %s is %q, want %q", commit, got, colour)
	}
}

// A service stands in for the leader and its log.
type service struct {
	sync.Mutex
	*api.ServiceRecord
	world  *world
	token  string
	stages map[string]string // by commit
	// deposed makes the leader unable to confirm its majority, and logDown unable to record anything.
	deposed, logDown bool
	reports          int
	woundUp          bool
	stop             func()
}

func (w *world) newService(name string) *service {
	source := &api.Source{Branch: "main", Forge: &api.Forge{
		Kind: w.kind, Url: "https://forge.example", Project: forgetest.Project, TokenSecret: "forge", Dashboard: "https://fleet.example/",
	}}
	s := &service{
		ServiceRecord: &api.ServiceRecord{Spec: &api.Service{Name: name, Source: source}, Forge: &api.ForgeRecord{}},
		world:         w, token: forgetest.Token + "\n", stages: map[string]string{}, stop: func() {},
	}
	w.t.Cleanup(func() { s.stop() })
	return s
}

// elect replaces the service's Reporter with one that knows only what is in the log.
func (s *service) elect() *Reporter {
	s.stop()
	r, err := NewReporter(s, Config{Source: s.Spec.Source, Token: s.token, Budget: s.world.budget, Transport: s.world})
	if err != nil {
		s.world.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { r.Run(ctx) })
	s.stop = func() { cancel(); running.Wait() }
	return r
}

func (s *service) change(do func()) {
	s.Lock()
	defer s.Unlock()
	s.ChangedIndex++
	do()
}

// merge adds a commit in the given stage.
func (s *service) merge(stage string) (id string) {
	s.change(func() {
		id = fmt.Sprintf("%08d%s", len(s.Commits)+1, s.Spec.Name)
		s.Commits, s.stages[id] = append(s.Commits, &api.Commit{Id: id, Seq: uint64(len(s.Commits) + 1), Subject: "A change"}), stage
	})
	return id
}

func (s *service) move(id, stage string) { s.change(func() { s.stages[id] = stage }) }

func (s *service) trouble() string {
	s.Lock()
	defer s.Unlock()
	return s.Forge.Trouble
}

func (s *service) Look(_ context.Context, look func(*api.ServiceRecord, func(*api.Commit) *api.GetCommitResponse)) error {
	s.Lock()
	defer s.Unlock()
	look(s.ServiceRecord, func(c *api.Commit) *api.GetCommitResponse {
		return &api.GetCommitResponse{Service: s.Spec.Name, Commit: c, Stage: s.stages[c.Id]}
	})
	return nil
}

func (s *service) Confirm(ctx context.Context) error {
	s.Lock()
	defer s.Unlock()
	if s.deposed {
		return errors.New("deposed")
	}
	return ctx.Err()
}

func (s *service) Record(ctx context.Context, report *api.ForgeReport) (err error) {
	s.change(func() {
		if err = ctx.Err(); s.logDown || err != nil {
			err = errors.New("no majority")
			return
		}
		s.Forge.Trouble = report.Trouble
		s.reports++
		s.woundUp = s.woundUp || report.WoundUp
		for seq, checksum := range report.Checksums {
			s.Commits[seq-1].ForgeChecksum = checksum
		}
		for _, p := range s.Forge.Proposals {
			if found := report.Proposal; p.Branch == found.GetBranch() {
				p.State, p.Url, p.MergedAs = found.State, found.Url, found.MergedAs
			}
		}
	})
	return err
}
