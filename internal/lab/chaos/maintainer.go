package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/fault"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

const (
	// These exit codes of the command line mean that no order was carried out.
	exitFailed, exitRefused = 1, 4
	// askTimeout is for one question to one controller.
	askTimeout = 2 * time.Second
)

var tasks = map[string]func(*maintainer, context.Context) error{
	"controllers": (*maintainer).changeControllers,
	"hand-over":   (*maintainer).handOver,
	"overrule":    (*maintainer).overrule,
	"refound":     (*maintainer).refound,
	"restore":     (*maintainer).restore,
	"keys":        (*maintainer).rotateKeys,
	"renew":       (*maintainer).renew,
	"revoke":      (*maintainer).revokeNode,
	"theft":       (*maintainer).revokeOperator,
	"exclude":     (*maintainer).exclude,
	"rack":        (*maintainer).loseRack,
	"upgrade":     (*maintainer).upgrade,
}

// TaskNames lists the maintenance tasks that Run can perform.
func TaskNames() []string { return slices.Sorted(maps.Keys(tasks)) }

// A maintainer performs the runbook's maintenance tasks one after another, through the command line, while faults are being
// injected. It repeats each step until it succeeds. A step that takes longer than recoveryTimeout fails the run.
type maintainer struct {
	bed      *testbed.Bed
	faults   *fault.Injector
	rng      *rand.Rand
	dataLoss chan struct{}
	orders   sync.Locker

	during  context.Context
	folder  string // its credentials
	named   int
	thieves sync.WaitGroup
}

func (c *maintainer) work(ctx, during context.Context, names []string) (err error) {
	if len(names) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer c.thieves.Wait()
	defer cancel()
	c.during, c.folder = during, c.bed.Admin.Dir()
	if c.folder, err = c.login(ctx, "maintainer"); err != nil {
		return err
	}
	for {
		for _, i := range c.rng.Perm(len(names)) {
			if !wait.Sleep(during, between(c.rng, 0.5, 4)) {
				return nil
			}
			if err := tasks[names[i]](c, ctx); err != nil {
				return fmt.Errorf("the maintenance task %s: %w", names[i], err)
			}
		}
	}
}

// name returns a unique name with the prefix.
func (c *maintainer) name(prefix string) string {
	c.named++
	return fmt.Sprint(prefix, 100+c.named)
}

// step calls do, and records it in the history as a maintenance step that took effect at some moment during the call.
func (c *maintainer) step(what string, nodes []string, do func() error) error {
	record := &history.Maintenance{Began: clock.Boot(), What: what, Nodes: nodes}
	err := do()
	if err != nil {
		record.Error = err.Error()
	}
	c.bed.Recorder.Record(history.Event{Maintenance: record})
	c.bed.Log.Info("maintenance", "what", what, "on", strings.Join(nodes, ","), "took", (clock.Boot() - record.Began).Round(time.Millisecond))
	return err
}

func (c *maintainer) once(ctx context.Context, args ...string) (stdout string, code int, err error) {
	return c.bed.Command(ctx, append(args, "--identity", c.folder)...)
}

// run repeats a command until it exits with 0.
func (c *maintainer) run(ctx context.Context, args ...string) (stdout string, err error) {
	err = testbed.Retry(ctx, recoveryTimeout, "fleetwave "+strings.Join(args, " "), func() (err error) {
		stdout, _, err = c.once(ctx, args...)
		return err
	})
	return strings.TrimSpace(stdout), err
}

// order is a step that repeats a command until it succeeds. It uses a new idempotency key after each refusal, but keeps the
// same key once any attempt may have taken effect.
func (c *maintainer) order(ctx context.Context, what string, nodes []string, args ...string) error {
	key, inDoubt := client.NewKey(), false
	return c.step(what, nodes, func() error {
		return testbed.Retry(ctx, recoveryTimeout, "fleetwave "+strings.Join(args, " "), func() error {
			_, code, err := c.once(ctx, append(args, "--key", key)...)
			if inDoubt = inDoubt || code != exitRefused && code != exitFailed; !inDoubt {
				key = client.NewKey()
			}
			return err
		})
	})
}

// awaitAudit waits until some audit record contains the words.
func (c *maintainer) awaitAudit(ctx context.Context, words string) error {
	// This client is not recorded, because the answers are too long for the history.
	reader := client.New(c.bed.Admin)
	defer reader.Close()
	return testbed.Retry(ctx, recoveryTimeout, fmt.Sprintf("P11: %q to be in the audit record", words), func() error {
		audit, err := reader.ListAudit(ctx, &api.ListAuditRequest{Limit: 10_000})
		if err == nil && !slices.ContainsFunc(audit.Records, func(r *api.AuditRecord) bool { return strings.Contains(r.What, words) }) {
			err = errors.New("it is not there")
		}
		return err
	})
}

// login enrols an admin, and returns the folder of its credentials.
func (c *maintainer) login(ctx context.Context, name string) (folder string, err error) {
	token, err := c.run(ctx, "token", "create", "--role", "admin", "--name", name)
	if err != nil {
		return "", err
	}
	folder = c.bed.Scratch(name)
	return folder, testbed.Retry(ctx, recoveryTimeout, name+" to log in", func() error {
		_, _, err := c.bed.Command(ctx, "login", name, "--token", token, "--identity", folder)
		return err
	})
}

// renewLabCredentials renews the lab's own certificate and member list, as any command does for an operator's.
func (c *maintainer) renewLabCredentials(ctx context.Context) error {
	return testbed.Retry(ctx, recoveryTimeout, "the lab's credentials to be renewed", func() error {
		return c.bed.API.RenewNow(ctx, "")
	})
}

// linger sleeps for up to most seconds, so that rollouts and faults overlap with the middle of a task.
func (c *maintainer) linger(most float64) { wait.Sleep(c.during, between(c.rng, 0, most)) }

// inject injects a fault that is part of a task.
func (c *maintainer) inject(spec scenario.Fault, nodes ...*testbed.Node) (undo func() error, err error) {
	var specs []scenario.Node
	for _, n := range nodes {
		specs = append(specs, n.Node)
	}
	if spec.Target.Role == "" {
		spec.Target.Role = nodes[0].Role
	}
	active, err := c.faults.Inject(spec, specs)
	if err != nil {
		return nil, err
	}
	return active.Undo, nil
}

// outage draws a way for a node to be out of action.
func (c *maintainer) outage() scenario.Fault {
	return scenario.Fault{Do: pick(c.rng, []string{scenario.Kill, scenario.Pause})}
}

// steal starts an attacker who uses stolen credentials for the rest of the run. It sends orders to random controllers, and
// tries to renew its certificate.
func (c *maintainer) steal(ctx context.Context, name string, id *identity.Identity) {
	rng := c.bed.Scenario.Rand(name)
	c.thieves.Go(func() {
		for began := time.Now(); wait.Sleep(ctx, 50*time.Millisecond+time.Since(began)/50); {
			ctx, cancel := context.WithTimeout(ctx, askTimeout)
			thief := c.bed.LocalClientAs(name, id, pick(rng, c.bed.Nodes(controller)))
			if id.Node().Generation < c.bed.Admin.Generation() {
				thief.RenewNow(ctx, "")
			}
			thief.ApplyService(ctx, testbed.RegisterWrite("loot", ""))
			thief.Close()
			cancel()
		}
	})
}
