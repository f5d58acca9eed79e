package testbed

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/distribution/publish"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/machine"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// A Bundle is a program that has been written to disk and is ready to ship.
type Bundle struct {
	program.Recipe
	SizeBytes int64
	Shipper   scenario.Shipper
	step      int
	dir       string
}

// Pack makes a recipe's files. That is no work of Fleetwave's, so it is done before a step's clock starts.
func (s *Service) Pack(r program.Recipe, step int) (p *Bundle, err error) {
	p = &Bundle{Recipe: r, step: step}
	if p.dir, err = os.MkdirTemp(s.bed.Scratch(), "bundle"); err != nil {
		return nil, err
	}
	if s.InContainer() {
		p.SizeBytes, err = makeImage(r, p.dir, s.bed.Scratch("cache"), []string{s.bed.lab, serveCommand, "."})
	} else {
		p.SizeBytes, err = r.Make(p.dir, s.bed.Scratch("cache"))
	}
	return p, err
}

// A ShipState is how far a shipment has got.
type ShipState struct {
	Build   string `json:"build,omitempty"`
	Rollout string `json:"rollout,omitempty"`
	// Refused means that there is no rollout, and never will be.
	Refused bool   `json:"refused,omitempty"`
	Error   string `json:"error,omitempty"`
	// Over is true once the shipper's process has exited.
	Over bool `json:"-"`
}

// Decided reports whether there is no more to learn about the order.
func (s ShipState) Decided() bool { return s.Rollout != "" || s.Refused || s.Over }

// A Shipment is a running or finished attempt to ship a Bundle.
type Shipment struct {
	// Stop ends the shipper. It ends by itself when the build is ready, or the rollout is over.
	Stop func()

	mu    sync.Mutex
	state ShipState
}

// State returns what is known so far.
func (s *Shipment) State() ShipState {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state
}

// A shipReport is one line of the shipper's output: a new state, or an event for the history.
type shipReport struct {
	State *ShipState     `json:"state,omitempty"`
	Event *history.Event `json:"event,omitempty"`
}

// Ship does what `fleetwave ship` does, with every call recorded. The shipper is a process of its own, so that its
// hashing is counted as Fleetwave's and does not hold up the packets that the lab carries.
func (s *Service) Ship(p *Bundle) *Shipment {
	ctx, stop := context.WithCancel(s.bed.life)
	shipment := &Shipment{Stop: stop}
	s.bed.workers.Go(func() {
		defer stop()
		err := s.runShipper(ctx, p, func(state ShipState) {
			switch old := shipment.State(); {
			case old.Build != state.Build:
				s.remember(state.Build, p.Recipe)
				s.recordProgram(p.Recipe, p.step, state.Build)
			case old.Rollout != state.Rollout:
				s.Follow(state.Rollout)
				s.bed.workers.Go(func() {
					Await(ctx, func() bool { return s.Rollout(state.Rollout).GetEnding() != nil })
					stop()
				})
			}
			shipment.mu.Lock()
			defer shipment.mu.Unlock()
			shipment.state = state
		})
		os.RemoveAll(p.dir)
		shipment.mu.Lock()
		defer shipment.mu.Unlock()
		shipment.state.Over = true
		if err != nil {
			shipment.state.Error = cmp.Or(shipment.state.Error, err.Error())
		}
	})
	return shipment
}

func (s *Service) runShipper(ctx context.Context, p *Bundle, changed func(ShipState)) error {
	b := s.bed
	shipper, _ := json.Marshal(p.Shipper)
	cmd := exec.Command(b.lab, shipCommand, b.Admin.Dir(), fmt.Sprintf("shipper-%s-%d", s.Name, p.step), s.Name, p.dir,
		string(shipper))
	cmd.Stderr = os.Stderr
	stdin, err1 := cmd.StdinPipe()
	reports, err2 := cmd.StdoutPipe()
	if err := errors.Join(err1, err2, cmd.Start()); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { stdin.Close() })()
	b.mu.Lock()
	b.shippers[cmd.Process.Pid] = true
	b.mu.Unlock()
	for lines := json.NewDecoder(reports); lines.More(); {
		var r shipReport
		if lines.Decode(&r) != nil {
			break
		}
		if r.Event != nil {
			b.Recorder.Record(*r.Event)
		} else {
			changed(*r.State)
		}
	}
	err := cmd.Wait()
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.shippers, cmd.Process.Pid)
	b.shipCPU += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	return err
}

// ship is the shipper's process. It works until its input ends.
func ship(identityDir, name, service, dir string, shipper scenario.Shipper) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		io.Copy(io.Discard, os.Stdin)
		cancel()
	}()
	var mu sync.Mutex
	report := func(r shipReport) {
		mu.Lock()
		defer mu.Unlock()
		json.NewEncoder(os.Stdout).Encode(r)
	}
	id, err := identity.Load(identityDir)
	if err != nil {
		return err
	}
	go client.KeepRenewed(ctx, id)
	c := recorded(client.New(id), name, func(e history.Event) { report(shipReport{Event: &e}) })

	began := time.Now()
	if shipper.Dies > 0 {
		time.Sleep(shipper.Dies.Duration())
		report(shipReport{State: &ShipState{Refused: true, Error: "the shipper was killed while it read the program"}})
		syscall.Kill(os.Getpid(), syscall.SIGKILL)
	}
	go publish.Connect(ctx, c)
	source, err := artifact.Cut(dir)
	if err != nil {
		return err
	}
	time.Sleep(shipper.Read.Duration() - time.Since(began)) // stands in for a slow disk
	state := &ShipState{Build: source.Manifest.ID()}
	report(shipReport{State: state})
	publication, err := publish.Register(ctx, c, id, service, source)
	if err != nil {
		// No rollout has been asked for, so none can follow.
		state.Refused, state.Error = true, err.Error()
		report(shipReport{State: state})
		return nil
	}
	// As in `fleetwave ship`, the upload comes first. The controllers refuse an order for a build that no store has.
	uploaded := publication.Upload(ctx, nil) == nil
	var upload sync.WaitGroup
	defer upload.Wait()
	upload.Go(func() {
		for (!uploaded || publication.AwaitReady(ctx) != nil) && wait.Sleep(ctx, time.Second) {
			uploaded = publication.Upload(ctx, nil) == nil
		}
	})
	state.Rollout, state.Refused, err = Order(ctx, func(key string) (*api.Rollout, error) {
		return c.StartRollout(ctx, &api.StartRolloutRequest{Key: key, Service: service, Build: state.Build})
	})
	if err != nil {
		state.Error = err.Error()
		cancel()
	}
	report(shipReport{State: state})
	return nil
}

// Order submits an order about a rollout, and repeats it with the same key until it is known to be accepted or refused.
func Order(ctx context.Context, give func(key string) (*api.Rollout, error)) (rollout string, refused bool, err error) {
	for key, inDoubt := client.NewKey(), false; ; inDoubt = true {
		r, err := give(key)
		// A refusal for lack of a majority does not show that an earlier attempt had no effect.
		refused := client.Refused(err) && !(inDoubt && connect.CodeOf(err) == connect.CodeUnavailable)
		if err == nil || refused || !wait.Sleep(ctx, apiPoll) {
			return r.GetId(), refused, err
		}
	}
}

// PlainOrder is Order for one that is not about a rollout.
func PlainOrder(ctx context.Context, give func(key string) error) error {
	_, _, err := Order(ctx, func(key string) (*api.Rollout, error) { return nil, give(key) })
	return err
}

// The arguments with which the lab's binary calls itself.
const (
	shipCommand   = "ship"
	buildCommand  = "build"
	verifyCommand = "verify"
	serveCommand  = "serve"
	// ordinaryCommand builds the program of an ordinary day if it has arguments, and otherwise is that program.
	ordinaryCommand = "ordinary"
)

// OrdinaryCommands returns the line of shell that builds the program of an ordinary day from src into out, and the command that runs it.
func (b *Bed) OrdinaryCommands() (build string, run []string) {
	return quote(b.lab) + " " + ordinaryCommand + " src out", []string{b.lab, ordinaryCommand}
}

// Internal runs the commands for which the lab starts its own binary, and reports whether the arguments named one.
func Internal(args []string) (handled bool, err error) {
	switch {
	case len(args) == 2 && args[0] == serveCommand:
		return true, program.Serve(args[1], machine.KillOwnSupervisor)
	case len(args) == 4 && args[0] == buildCommand:
		return true, program.Build(args[1], args[2], args[3])
	case len(args) == 2 && args[0] == verifyCommand:
		return true, program.Check(args[1])
	case len(args) == 1 && args[0] == ordinaryCommand:
		return true, program.ServeOrdinary()
	case len(args) == 3 && args[0] == ordinaryCommand:
		return true, program.BuildOrdinary(args[1], args[2])
	case len(args) == 6 && args[0] == shipCommand:
		var shipper scenario.Shipper
		if err := json.Unmarshal([]byte(args[5]), &shipper); err != nil {
			return true, err
		}
		return true, ship(args[1], args[2], args[3], args[4], shipper)
	case len(args) > 1 && args[0] == machine.InitCommand:
		return true, machine.Init(args[1:])
	}
	return false, nil
}
