package chaos

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/distribution/publish"
	"github.com/fleetwave/fleetwave/internal/lab/day"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/lab/told"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

// killedShipBytes makes an upload long enough to be interrupted.
const killedShipBytes = 30 << 20

// give gives the order of a step, in its manner.
func (d *realDay) give(ctx context.Context, step day.Step) {
	switch {
	case step.Act == day.ApplyMove && !d.plan.Data:
		return // It would name a user that hosts do not have.
	case step.Act == day.ShipKilled:
		d.fail(d.killShip(ctx, time.Duration(1+step.Choice)*50*time.Millisecond))
		return
	case step.Act == day.Ship:
		d.fail(d.upload(ctx, program.Harmless))
	case step.Act == day.ShipBad:
		d.fail(d.upload(ctx, program.Crashes))
	}
	for i, o := range d.team.Orders(step, day.Sight{View: d.view, Commits: d.branch.commits, Builds: d.builds, Waiting: d.waiting}) {
		o.GivenAt = d.model.Now()
		for _, delay := range step.Delays(i) {
			d.after(delay/hurry, func() { d.send(ctx, o) })
		}
	}
	d.waitUntil(ctx, 0, d.nothingIsDue)
}

// writeProgram makes one that comes from no commit.
func (d *realDay) writeProgram(text string, size int) (dir string, source *artifact.Source, err error) {
	dir, noise := d.bed.Scratch(d.name("program-")), make([]byte, size)
	rand.Read(noise)
	err = errors.Join(os.Mkdir(dir, 0o755), os.WriteFile(filepath.Join(dir, "by-hand.txt"), []byte(text), 0o644),
		os.WriteFile(filepath.Join(dir, "noise"), noise, 0o644))
	if err == nil {
		source, err = artifact.Cut(dir)
	}
	return dir, source, err
}

func (d *realDay) upload(ctx context.Context, text string) error {
	_, source, err := d.writeProgram(text, 100)
	if err != nil {
		return err
	}
	d.builds = append(d.builds, source.Manifest.ID())
	return testbed.Retry(ctx, recoveryTimeout, "an upload", func() error {
		publication, err := publish.Register(ctx, d.bed.API, d.bed.Admin, dayService, source)
		if err != nil {
			return err
		}
		return publication.Upload(ctx, nil)
	})
}

// killShip runs the real command, and kills it some time after it has registered its build.
func (d *realDay) killShip(ctx context.Context, after time.Duration) error {
	dir, source, err := d.writeProgram(program.Harmless, killedShipBytes)
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	life, kill := context.WithCancel(ctx)
	var ship sync.WaitGroup
	ship.Go(func() {
		defer kill()
		d.once(life, "ship", "--service", dayService, dir)
	})
	testbed.Await(life, func() bool {
		_, err := d.reader.GetBuild(life, &api.GetBuildRequest{Build: source.Manifest.ID()})
		return err == nil
	})
	wait.Sleep(life, after)
	kill()
	ship.Wait()
	return nil
}

// send repeats an order until its fate is known, and tells the model.
func (d *realDay) send(ctx context.Context, o told.Order) {
	d.look(ctx)
	var answer told.Answer
	d.fail(testbed.Retry(ctx, recoveryTimeout, fmt.Sprintf("an answer to {%v}", o.Request), func() error {
		rollout, err := d.call(ctx, o)
		if answer.Rollout = rollout.GetId(); client.Refused(err) && connect.CodeOf(err) != connect.CodeUnavailable || errors.Is(err, errRefused) {
			answer.Refusal, err = err.Error(), nil
		}
		return err
	}))
	d.bed.Log.Info(fmt.Sprintf("%T %.200v: %+v", o.Request, o.Request, answer))
	if d.busyUntil = time.Now(); !d.read(ctx) {
		return
	}
	key := o.Request.GetKey()
	_, repeated := d.confirmed[key]
	if answer.Refusal != "" {
		if d.counts["orders refused"]++; !repeated { // Not every refusal is on record, so none binds its key here.
			d.model.Changed(d.view)
			d.judge(nil)
			return
		}
	} else if d.counts["orders confirmed"]++; !repeated {
		d.confirmed[key] = d.model.Now() + 1
		d.noteSecret(o)
	}
	d.model.Answered(o, answer, d.view)
	d.judge(needExactSequence)
}

func (d *realDay) noteSecret(o told.Order) {
	if request, ok := o.Request.(*api.SetSecretRequest); ok {
		versions := slices.DeleteFunc(slices.Clone(d.view.Secrets), func(s *api.Secret) bool { return s.Name != request.Name })
		d.values[day.Choose(versions, 0).GetId()] = string(request.Value)
	}
}

var errRefused = errors.New("the command refuses")

func (d *realDay) call(ctx context.Context, o told.Order) (_ *api.Rollout, err error) {
	c := d.operators[o.By]
	if err := c.Aim(ctx, day.ToAim(o.Request)); err != nil {
		return nil, err
	}
	switch r := o.Request.(type) {
	case *api.StartRolloutRequest:
		return c.StartRollout(ctx, r)
	case *api.RollbackRequest:
		return c.Rollback(ctx, r)
	case *api.ApproveRequest:
		return c.Approve(ctx, r)
	case *api.SteerRequest:
		return c.Steer(ctx, r)
	case *api.ApplyServiceRequest:
		_, err = c.ApplyService(ctx, r)
	case *api.SetSecretRequest:
		_, err = c.SetSecret(ctx, r)
	case *api.DeleteSecretRequest:
		_, err = c.DeleteSecret(ctx, r)
	case told.Hold:
		_, err = c.HoldCommit(ctx, r.CommitOrder)
	case told.Accept:
		_, err = c.AcceptTip(ctx, r.CommitOrder)
	case told.Free:
		_, err = c.FreeCommit(ctx, r.CommitOrder)
	case *api.RebuildRequest:
		_, err = c.Rebuild(ctx, r)
	case told.Freeze:
		_, err = c.Freeze(ctx, r.ServiceOrder)
	case told.Thaw:
		_, err = c.Thaw(ctx, r.ServiceOrder)
	case *api.LiftBarRequest:
		_, err = c.LiftBar(ctx, r)
	case *api.KeepRequest: // It is the command that finds out what hosts run.
		var code int
		if _, code, err = d.bed.Command(ctx, "keep", dayService, "--thaw", "--key", r.Key, "--identity", d.bed.Scratch(o.By)); code == exitRefused {
			err = fmt.Errorf("%w: %w", errRefused, err)
		}
	default:
		panic(fmt.Sprintf("no call stands for a %T", r))
	}
	return nil, err
}
