package controller

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/records"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/lab/mutation"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// laterVersion words a freeze differently, and has one more migration. Some reasons for a freeze set off a bug in it.
var laterVersion = mutation.Bug{Name: "later-version", Edits: []mutation.Edit{
	{File: "internal/control/state/state.go", Old: `	return svc.editTrack().Apply(cmd)`, New: `
	rollout, err := svc.editTrack().Apply(cmd)
	if err != nil || cmd.GetFreeze() == nil {
		return rollout, err
	}
	svc.FrozenBecause += ", by the later rules"
	switch cmd.GetFreeze().Reason {
	case "panic":
		panic("planted")
	case "second ending":
		svc.Latest().Ending = &api.Ending{Outcome: api.Outcome_OUTCOME_ROLLED_BACK}
	case "barred build":
		svc.Bars = append(svc.Bars, &api.Bar{Build: svc.Stable().Build, Made: s.Now()})
	case "falling epoch":
		svc.Goal = proto.CloneOf(svc.Goal)
		svc.Goal.Stops = s.keeper(svc).Stops() // Otherwise a sound goal would replace it.
		svc.Goal.Epoch--
	}
	return rollout, nil`},
	{File: "internal/control/state/migrations.go", Old: "const leastVersion = 3", New: `const leastVersion = 3

func init() {
	migrations = append(migrations, func(s *State) { s.Services()[0].FrozenBecause = "migrated" })
}`},
}}

type mixedFleet struct {
	devtest.Fleet
	t              *testing.T
	identity       *identity.Identity
	admin          *client.Client
	earlier, later string
}

func (f *mixedFleet) run(program string, n *api.Node) {
	f.Program = program
	if err := f.Restart(n); err != nil {
		f.t.Fatal(err)
	}
	f.await(n.Name+" to vote", func() bool { d := f.describe(n); return d.GetLeader() != "" && d.WaitingBecause == "" })
}

func (f *mixedFleet) describe(n *api.Node) *api.DescribeResponse {
	ctx, cancel := context.WithTimeout(f.t.Context(), 5*time.Second)
	defer cancel()
	pinned := client.Pinned(f.identity, n)
	defer pinned.Close()
	d, _ := pinned.Describe(ctx, &api.DescribeRequest{})
	return d
}

func (f *mixedFleet) await(what string, done func() bool) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), 3*time.Minute)
	defer cancel()
	for !done() {
		if !wait.Sleep(ctx, 50*time.Millisecond) {
			f.t.Fatalf("waiting for %s", what)
		}
	}
}

// leader waits until some controller leads.
func (f *mixedFleet) leader() (leader *api.Node) {
	f.await("a leader", func() bool {
		for _, n := range f.Of(api.Role_ROLE_CONTROLLER) {
			if f.describe(n).GetIsLeader() {
				leader = n
			}
		}
		return leader != nil
	})
	return leader
}

func (f *mixedFleet) service() *api.GetServiceResponse {
	f.t.Helper()
	service, err := f.admin.GetService(f.t.Context(), &api.GetServiceRequest{Service: "s"})
	if err != nil {
		f.t.Fatal(err)
	}
	return service
}

func TestControllersWithDifferentRulesShareOneLog(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	dir := t.TempDir()
	overlay, err := laterVersion.Overlay("../../..", dir)
	if err != nil {
		t.Fatal(err)
	}
	devtest.Run(t, "env", "CGO_ENABLED=0", "go", "build", "-overlay", overlay, "-o", dir, "../../../cmd/fleetwave")
	f := &mixedFleet{Fleet: devtest.Start(t), t: t, later: filepath.Join(dir, "fleetwave")}
	f.earlier, f.identity = f.Program, load(t, f.Admin())
	f.admin = client.New(f.identity)
	defer func() { f.Program = f.earlier }()
	spec := &api.Service{Name: "s", Run: &api.Run{Command: []string{"sleep", "1000"}}, Policy: &api.Policy{WavesPercent: []float64{100}}}
	if _, err := f.admin.ApplyService(t.Context(), &api.ApplyServiceRequest{Service: spec}); err != nil {
		t.Fatal(err)
	}
	f.Do(t, "ship", overlay, "--service", "s")
	shipped := f.service()

	// One controller gets the later version, and the lead.
	all := f.Of(api.Role_ROLE_CONTROLLER)
	f.run(f.later, all[0])
	f.await("the later version to lead", func() bool {
		leader := f.leader()
		if leader != all[0] {
			f.run(f.earlier, leader)
		}
		return leader == all[0]
	})
	for bug, want := range map[string]string{
		"panic": "planted", "second ending": records.ErrFinal.Error(), "barred build": records.ErrExcluded.Error(), "falling epoch": records.ErrRank.Error(),
	} {
		if _, err := f.admin.Freeze(t.Context(), &api.ServiceOrder{Service: "s", Reason: bug}); !client.Refused(err) || !strings.Contains(err.Error(), want) {
			t.Errorf("a rule with a %s: %v", bug, err)
		}
	}
	if now := f.service(); !proto.Equal(now, shipped) {
		t.Errorf("the bugs have left %v", now)
	}
	f.Do(t, "freeze", "s", "--reason", "sound")

	// The earlier version takes over what the later one has decided, and decides by its own rules.
	f.Halt(all[0])
	if version := f.describe(f.leader()).GetStateVersion(); version != state.SupportedVersion() {
		t.Errorf("the state has version %d, which two voters do not support", version)
	}
	if because := f.service().FrozenBecause; !strings.HasSuffix(because, "sound, by the later rules") {
		t.Errorf("it is frozen because %q", because)
	}
	f.Do(t, "freeze", "s", "--reason", "again")
	for _, n := range all {
		f.run(f.later, n)
		if because := f.service().FrozenBecause; n != all[2] && because != "admin: again; and admin: sound, by the later rules" {
			t.Errorf("with %s upgraded, it is frozen because %q", n.Name, because)
		}
	}

	// Once all support the migration it is made. The earlier version then makes up a majority, but leaves the lead to another.
	f.await("the migration", func() bool { return f.service().FrozenBecause == "migrated" })
	f.run(f.earlier, all[0])
	for _, n := range all[1:] {
		f.Halt(n)
		f.Do(t, "thaw", "s")
		if d := f.describe(all[0]); f.leader() == all[0] || !strings.Contains(d.GetCannotLeadBecause(), "upgrade this controller") {
			t.Errorf("the earlier version says %v", d)
		}
		f.run(f.later, n)
	}
	for _, n := range all {
		if log, _ := os.ReadFile(filepath.Join(f.LogDir(), n.Name+".log")); strings.Contains(string(log), "cannot apply") || strings.Contains(string(log), "\npanic") {
			t.Errorf("%s has stopped following the log:\n%s", n.Name, log)
		}
	}
}
