package launcher

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// stops is the script of an agent that works until the launcher is told to stop, which it brings about itself.
const stops = "kill -TERM $PPID; exec sleep 60"

// A rig runs a launcher whose agents are shell scripts. Each first notes what it was told.
type rig struct {
	*testing.T
	folder    Folder
	log       string
	withdrawn func([]Agent) []string
}

func newRig(t *testing.T) rig {
	return rig{t, FolderIn(t.TempDir()), filepath.Join(t.TempDir(), "log"), nil}
}

func (r rig) agent(version, script string) Agent {
	path := filepath.Join(r.TempDir(), "agent")
	r.must(os.WriteFile(path, []byte("#!/bin/sh\n# "+version+"\nprintenv "+launchEnv+" >>"+r.log+"\n"+script+"\n"), 0o755))
	sum, err := r.folder.Add(path)
	r.must(err)
	return Agent{SHA256: sum, Version: version}
}

func (r rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// expect runs a launcher to its end, and checks which versions ran, and what the last was told about the last failure.
func (r rig) expect(first Handover, versions, why string) {
	r.Helper()
	l := &launcher{Config: Config{
		Folder: r.folder, Version: "1.0.0", Log: slog.New(slog.DiscardHandler), Progress: func() func() { return func() {} },
		Withdrawn: r.withdrawn,
	}}
	r.must(l.run(r.Context(), first))
	log, err := os.ReadFile(r.log)
	r.must(err)
	var ran []string
	var told string
	for line := range strings.Lines(string(log)) {
		var launch Launch
		r.must(json.Unmarshal([]byte(line), &launch))
		ran, told = append(ran, launch.Agent.Version), ""
		for _, f := range launch.Failures {
			told = f.Why
		}
	}
	if got := strings.Join(ran, " "); got != versions || !strings.Contains(told, why) {
		r.Errorf("%q ran and the last was told %q, but want %q and %q", got, told, versions, why)
	}
}

func onTrial(a Agent) Handover {
	return Handover{To: a, PermitEnds: clock.Boot() + time.Minute, ProveWithin: 2 * time.Second}
}

func TestTheWayBackFromATrial(t *testing.T) {
	for name, c := range map[string]struct{ script, versions, why string }{
		"it exits":                   {"exit 3", "3.0.0 2.0.0", "exited with status 3"},
		"it exits as if all is well": {"exit 0", "3.0.0 2.0.0", "exited with status 0"},
		"it gets no permit":          {"trap '' ABRT; while echo {} >&3; do sleep 0.2 3>&-; done", "3.0.0 2.0.0", "get a permit within 2s"},
		"it is paused":               {"kill -STOP $$", "3.0.0 2.0.0", "a signal had paused it"},
		"it proves itself":           {`echo '{"proved":true}' >&3; sleep 4; ` + stops, "3.0.0", ""},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.must(r.folder.Write(Record{Confirmed: []Agent{r.agent("2.0.0", stops)}}))
			r.expect(onTrial(r.agent("3.0.0", c.script)), c.versions, c.why)
		})
	}
}

func TestTheWatchdogIsFedWhileTheNextAgentStarts(t *testing.T) {
	r := newRig(t)
	// The first agent makes progress and fails. The next says nothing until the watchdog has been fed since it began.
	began, fed := r.log+".began", r.log+".fed"
	first := r.agent("3.0.0", "echo {} >&3; exit 1")
	next := r.agent("2.0.0", "touch "+began+"; until [ -e "+fed+" ]; do sleep 0.1 3>&-; done; "+stops)
	r.must(r.folder.Write(Record{Confirmed: []Agent{first, next}}))
	feed := func() {
		if _, err := os.Stat(began); err == nil {
			r.must(os.WriteFile(fed, nil, 0o644))
		}
	}
	l := &launcher{Config: Config{Folder: r.folder, Version: "1.0.0", Log: slog.New(slog.DiscardHandler), Progress: func() func() { return feed }}}
	r.must(l.run(t.Context(), Handover{To: first}))
	if _, err := os.Stat(fed); err != nil {
		t.Error("the watchdog was not fed")
	}
}

func TestNoAgentStartsAfterItsPermit(t *testing.T) {
	r := newRig(t)
	r.must(r.folder.Write(Record{Confirmed: []Agent{r.agent("2.0.0", stops)}}))
	late := onTrial(r.agent("3.0.0", stops))
	late.PermitEnds = clock.Boot()
	r.expect(late, "2.0.0", "permit ran out")
}

func TestALateHandoverBackDoesNotReturnToTheAgentThatLeft(t *testing.T) {
	r := newRig(t)
	r.agent("3.0.0", stops)
	earlier := r.agent("2.0.0", stops)
	r.must(r.folder.Write(Record{Confirmed: []Agent{earlier}})) // The agent that leaves has taken itself out.
	r.expect(Handover{To: earlier, PermitEnds: clock.Boot()}, "2.0.0", "permit ran out")
}

func TestADamagedAgentNeverRuns(t *testing.T) {
	r := newRig(t)
	damaged, other := r.agent("3.0.0", stops), r.agent("2.0.0", stops)
	r.must(r.folder.Write(Record{Confirmed: []Agent{damaged, other}}))
	r.must(os.Remove(r.folder.binary(damaged.SHA256)))
	r.must(os.Link(r.folder.binary(other.SHA256), r.folder.binary(damaged.SHA256)))
	r.expect(Handover{To: damaged}, "2.0.0", "damaged")
}

func TestAConfirmedAgentThatFailsAtOnceGivesWayToTheOneBefore(t *testing.T) {
	r := newRig(t)
	broken := r.agent("3.0.0", "exit 1")
	r.must(r.folder.Write(Record{Confirmed: []Agent{broken, r.agent("2.0.0", stops)}}))
	r.expect(Handover{To: broken}, "3.0.0 2.0.0", "status 1")
}

func TestWithoutAnOlderPackageThereIsNoLauncher(t *testing.T) {
	r := newRig(t)
	trial := r.agent("9.0.0", stops)
	r.must(r.folder.Write(Record{Confirmed: []Agent{r.agent("2.0.0", stops)}, OnTrial: &trial}))
	client, err := Enter(t.Context(), Config{Folder: r.folder, Version: "2.0.1"})
	if err != nil || client.Launched() || client.Agent.Version != "2.0.1" {
		t.Errorf("got %+v and %v, but want this process to be the agent", client, err)
	}
}

func TestAnAgentThatWasWithdrawnWhileTheHostWasOffIsPassedOver(t *testing.T) {
	r := newRig(t)
	bad := r.agent("2.0.0", stops)
	r.must(r.folder.Write(Record{Confirmed: []Agent{bad}}))
	client, err := Enter(t.Context(), Config{
		Folder: r.folder, Version: "1.0.0", Log: slog.New(slog.DiscardHandler), Progress: func() func() { return func() {} },
		Withdrawn: func([]Agent) []string { return []string{bad.SHA256} },
	})
	if err != nil || client == nil {
		t.Errorf("got %+v and %v, but want this process to be the agent", client, err)
	}
}

func TestAnAgentThatWasWithdrawnMeanwhileIsNotStartedAfterAFailure(t *testing.T) {
	r := newRig(t)
	broken, withdrawn := r.agent("4.0.0", "exit 1"), r.agent("3.0.0", stops)
	r.must(r.folder.Write(Record{Confirmed: []Agent{broken, withdrawn, r.agent("2.0.0", stops)}}))
	r.withdrawn = func([]Agent) []string { return []string{withdrawn.SHA256} }
	r.expect(Handover{To: broken}, "4.0.0 2.0.0", "status 1")
}

func TestAnAgentThatWasWithdrawnMeanwhileIsNotStartedAfterATrialThatHangs(t *testing.T) {
	r := newRig(t)
	withdrawn := r.agent("3.0.0", stops)
	r.must(r.folder.Write(Record{Confirmed: []Agent{withdrawn, r.agent("2.0.0", stops)}}))
	r.withdrawn = func([]Agent) []string { return []string{withdrawn.SHA256} }
	r.expect(onTrial(r.agent("4.0.0", "exec sleep 60")), "4.0.0 2.0.0", "get a permit")
}
