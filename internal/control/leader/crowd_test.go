package leader_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/leader"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/control/track"
)

// A crowd is a leader with many services, and a log that takes its proposals in order.
type crowd struct {
	*leader.Leader
	log *statetest.Log
	// proposed are on their way to the log.
	proposed []*leader.Proposal
}

// newCrowd adds the services s0, s1 and so on. Each has a build that no store has reported yet.
func newCrowd(t testing.TB, services int) *crowd {
	c := &crowd{log: statetest.New(t, 3, nil)}
	for i := range services {
		name := fmt.Sprint("s", i)
		c.apply(&api.Command{Service: name, Kind: &api.Command_ApplyService{ApplyService: &api.Service{Name: name, Run: &api.Run{Command: []string{"./server"}}}}})
		c.apply(&api.Command{Service: name, Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{Build: statetest.BuildID("shared")}}})
	}
	c.Leader = leader.New(c.log.State, c.log.Stamp(), leader.Config{Begin: &api.BeginTerm{}})
	c.Inventory("store-a", &api.Inventory{})
	for range 1000 {
		c.step()
		c.commit(len(c.proposed))
	}
	return c
}

func (c *crowd) apply(cmd *api.Command) {
	cmd.At = c.log.Stamp()
	if err := c.log.State.Apply(c.log.Index()+1, cmd).Err; err != nil {
		c.log.T.Fatal(err)
	}
}

func (c *crowd) step() {
	c.log.Time += rollout.StepEvery
	c.proposed = append(c.proposed, c.Step(c.log.Stamp()).Proposals...)
}

// commit applies the oldest proposals.
func (c *crowd) commit(n int) {
	for _, p := range c.proposed[:n] {
		c.log.State.Apply(c.log.Index()+1, p.Command)
		c.Resolved(p, true)
	}
	c.proposed = c.proposed[n:]
	c.Durable(c.log.Stamp(), c.log.Index())
}

func TestARollbackPassesTheCommandsOfAThousandServices(t *testing.T) {
	t.Parallel()
	const services = 1000
	for _, service := range []string{statetest.ServiceName, "s999"} { // The second has a command of its own among them.
		c := newCrowd(t, services)
		c.Inventory("store-a", &api.Inventory{Builds: []string{statetest.BuildID("shared")}})
		c.step()
		order, _, err := c.Order(c.log.Stamp(), &api.Command{Service: service, Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Rollout: "r1"}}})
		if err != nil {
			t.Fatal(err)
		}
		before := c.log.Index()
		for c.step(); !slices.Contains(c.proposed, order); c.step() {
			c.commit(min(len(c.proposed), 10))
		}
		if ahead := int(c.log.Index()-before) + slices.Index(c.proposed, order); ahead > services/3 {
			t.Errorf("%d commands reach the log before the rollback of %s", ahead, service)
		}

		for range 100 {
			c.commit(len(c.proposed))
			c.step()
		}
		for _, svc := range c.log.Services() {
			if svc.Name() != statetest.ServiceName && len(svc.Builds[0].Stores) == 0 {
				t.Fatalf("the command of %s never reached the log", svc.Name())
			}
		}
	}
}

func TestADeadlineDoesNotWaitForItsServicesOwnCommand(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 1000)
	start := statetest.Start("shared")
	start.Service = "s999"
	c.apply(start)
	svc, _ := c.log.Service(start.Service)
	c.Durable(c.log.Stamp(), c.log.Index())
	c.Inventory("store-a", &api.Inventory{Builds: []string{statetest.BuildID("shared")}})
	c.step()
	c.log.Time = track.GiveUpAt(svc.Running())
	before := c.log.Index()
	for c.step(); svc.Running() != nil; c.step() {
		c.commit(min(len(c.proposed), 10))
	}
	if ahead := c.log.Index() - before; ahead > 1000/3 {
		t.Errorf("%d commands reach the log before the rollback", ahead)
	}
}

func BenchmarkIdleStep(b *testing.B) {
	for _, services := range []int{100, 5000} {
		c := newCrowd(b, services)
		b.Run(fmt.Sprint(services), func(b *testing.B) {
			for b.Loop() {
				c.step()
				c.commit(len(c.proposed))
			}
		})
	}
}
