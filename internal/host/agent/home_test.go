package agent

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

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
