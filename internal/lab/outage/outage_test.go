package outage

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// The two controllers that are left elect a leader, but it can make nothing durable. So it answers, and permits nothing.
func TestHostsRecoverUnderALeaderThatCanPermitNothing(t *testing.T) {
	r := newRig(t)
	r.ship("v1")
	hosts := r.Of(api.Role_ROLE_HOST)
	leader := r.hearsAllHosts()
	for _, store := range r.Of(api.Role_ROLE_STORE) {
		r.Halt(store)
	}
	r.check(r.Signal(leader.Name, syscall.SIGKILL))

	r.crash(hosts[0])
	r.powerOff(hosts[1])
	r.check(r.Restart(hosts[1]))
	r.awaitStarts(hosts[0], "v1", "v1")
	r.awaitStarts(hosts[1], "v1", "v1")
}

// An ordinary permit has run out by the time that it arrives.
func TestHostsOnASlowLinkRecoverAndObeyARollback(t *testing.T) {
	r := newRig(t)
	r.ship("v1")
	r.ship("v2")
	r.slowDownRelays(2400 * time.Millisecond)
	r.hearsAllHosts()

	hosts := r.Of(api.Role_ROLE_HOST)
	r.crash(hosts[0])
	r.awaitStarts(hosts[0], "v1", "v2", "v2")

	r.rollBack()
	r.awaitStarts(hosts[0], "v1", "v2", "v2", "v1")
	r.awaitStarts(hosts[1], "v1", "v2", "v1")
}

// A frozen relay's machine still takes connections, so the host cannot tell it from one that is busy.
func TestAHostWhoseRelaysAreFrozenHearsOfAWithdrawalFromAnotherRegion(t *testing.T) {
	r := newRig(t)
	host, home := r.Of(api.Role_ROLE_HOST)[0], r.Of(api.Role_ROLE_RELAY)[0]
	var siblings []*os.Process
	for i := range 2 {
		address := spareAddress(home, 7001+i)
		siblings = append(siblings, r.startRelay(fmt.Sprint("sibling-", i), host.Region, address, address))
	}
	r.within(patience, "the host knows of every relay", func() bool {
		return len(r.identity(host.Name).Servers(api.Role_ROLE_RELAY)) == len(r.Of(api.Role_ROLE_RELAY))+len(siblings)
	})
	r.ship("good")
	r.ship("bad")

	r.powerOff(host)
	r.rollBack()
	r.check(r.Signal(home.Name, syscall.SIGSTOP))
	for _, sibling := range siblings {
		r.check(sibling.Signal(syscall.SIGSTOP))
	}
	r.check(r.Restart(host))
	r.awaitStarts(host, "good", "bad", "good")
	r.wantPermitsOnly(host)
}

// rollBack undoes the rollout in force.
func (r *rig) rollBack() {
	order := &api.RollbackRequest{Service: service}
	r.check(r.admin.Aim(r.t.Context(), order))
	_, err := r.admin.Rollback(r.t.Context(), order)
	r.check(err)
}
