package agent

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/supervisor"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

func TestAProgramIsStartedAgainIfItsHomeComesIntoUseWhileItStarts(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only a root agent gives out homes")
	}
	r := newRig(t)
	// The first program makes its first write once the second has read the home. The second is ready only after that.
	scripts := [][2]string{
		{"v1", "until [ -e ~/.read ]; do touch ~/.v1; sleep 0.01; done; echo 17 >~/orders"},
		{"v2", "[ -s ~/orders ] && echo informed is starting; touch ~/.read; until [ -s ~/orders ]; do sleep 0.01; done; touch ~/.v2"},
	}
	for _, script := range scripts {
		release := r.publish(script[0])
		run := release.Run
		run.Command, run.Health.Command = []string{"sh", "-c", script[1] + "; exec sleep 600"}, []string{"sh", "-c", "test -e ~/." + script[0]}
		run.Listen, run.Front, run.Health.HttpPath, run.User = "", api.Run_FRONT_NONE, "", ""
		release.Id = fleet.ReleaseID(release.Build, run)
		goal := r.nextGoal(release, nil)
		goal.ForbidsSharing = true
		r.relay.greetWith(&api.RelayToHost{Goals: []*api.Signed{r.fleet.Sign(goal)}, Neighbourhoods: []*api.Neighbourhood{r.place}})
		r.await(api.Fact_KIND_HEALTHY, release.Id)
	}
	supervisortest.Eventually(t, "a program has started that sees the write", func() bool { return r.starts("informed") == 1 })
	if r.says(api.Fact_KIND_FAILURES, "to-v2") {
		t.Error("its first start counts as a failure")
	}
}

func TestARenamedHostStopsTheProgramsOfItsFormerDataFolder(t *testing.T) {
	former, next := t.TempDir(), t.TempDir()
	t.Cleanup(func() { check(StopPrograms(former)) })
	r := newRigOn(t, former)
	r.serve("v1")
	program := r.programPID()
	r.stopAgent(syscall.SIGTERM)
	renamed := &api.Node{Name: "h2", Role: api.Role_ROLE_HOST, Region: "east", Number: 2, Address: r.host.Address}
	r.dir, r.data = t.TempDir(), next
	check(r.fleet.Identity(renamed).SaveTo(r.dir))
	r.startAgent()
	r.relay.await(t, "a report", func() bool { return r.relay.report != nil })
	if r.stopAgent(syscall.SIGTERM); r.seen.Alive(program) {
		t.Error("the program runs on, out of the agent's reach")
	}
}

func TestAProgramIsAdoptedThoughTheDataFolderIsNamedByWayOfALink(t *testing.T) {
	link := t.TempDir() + "/link"
	r := newRig(t)
	v1, program := r.serve("v1"), r.programPID()
	r.stopAgent(syscall.SIGTERM)
	killed := r.seen.Note(r.supervisorPID())
	check(syscall.Kill(killed, syscall.SIGKILL))
	supervisortest.Eventually(t, "the supervisor dies", func() bool { return !r.seen.Alive(killed) })
	check(os.Symlink(r.data, link))
	own := r.data
	r.data = link
	r.startAgent()
	r.data = own
	if r.await(api.Fact_KIND_HEALTHY, v1.Id); !r.seen.Alive(program) {
		t.Error("the program was killed")
	}
}

func TestAnAgentsLinksGoWithItsProgramsOrItsFolder(t *testing.T) {
	r := newRig(t)
	r.serve("v1")
	r.stopAgent(syscall.SIGTERM)
	own, stale := supervisor.RunPath(fmt.Sprintf("host h1 of %x", must(identity.Load(r.dir)).FleetFingerprint())), supervisor.RunPath(r.dir)
	check(os.Symlink(r.dir+"/gone", stale))
	check(unix.Lutimes(stale, make([]unix.Timeval, 2)))
	must(os.Readlink(own))
	check(StopPrograms(r.data))
	for _, link := range []string{own, stale} {
		if target, err := os.Readlink(link); err == nil {
			t.Errorf("the link to %s is left", target)
		}
	}
}
