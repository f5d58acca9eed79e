package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// rehearsalTimeout is for an overloaded host. A rehearsal takes a fraction of a second.
	rehearsalTimeout = 20 * time.Second
	understudySays   = "This is a rehearsal.\n"
)

// A Rehearsal shows whether a binary of Fleetwave can run programs on this host, without touching any service.
type Rehearsal struct {
	// Dir is a folder to make and to remove. Program is a binary of this version, on the same file system.
	Dir, Program string
	// UsersDir is as in api.StartProgram.
	UsersDir string
}

// Run has a supervisor from a binary start a program, check it, pass a client to it and stop it.
func (r Rehearsal) Run(ctx context.Context, binary string) error {
	ctx, cancel := context.WithTimeout(ctx, rehearsalTimeout)
	defer cancel()
	dir, build := filepath.Join(r.Dir, "service"), filepath.Join(r.Dir, "build")
	program := filepath.Join(build, "fleetwave")
	r.Clear()
	defer r.Clear()
	if err := errors.Join(os.MkdirAll(build, 0o755), os.Chmod(build, 0o755), os.Link(r.Program, program), os.Chmod(program, 0o555)); err != nil {
		return err
	}
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	address := free.Addr().String()
	free.Close()

	connected, disconnect := context.WithCancel(ctx)
	defer disconnect()
	states := make(chan *api.SupervisorState, 1)
	client := connect(connected, dir, binary, func(state *api.SupervisorState) { wait.SendLatest(states, state) })
	var orders uint64
	// do gives an order, and waits until the program is in a phase. One that has been forgotten is in none.
	do := func(order *api.SupervisorOrder, phase api.Program_Phase) error {
		orders++
		order.Number = orders
		client.Send(order)
		for {
			select {
			case <-ctx.Done():
				return fmt.Errorf("the program did not reach %v within %v", phase, rehearsalTimeout)
			case state := <-states:
				switch p := append(state.Programs, nil)[0]; {
				case state.Done < orders:
				case p.GetFault() != api.Program_FAULT_UNSPECIFIED:
					return errors.New("the program " + p.Why)
				case p.GetPhase() == phase:
					return nil
				}
			}
		}
	}

	service := &api.Service{Run: &api.Run{
		Command: []string{"./fleetwave", "supervisor", "understudy"}, Listen: address, Front: api.Run_FRONT_HTTP,
		Health: &api.Health{HttpPath: "/", TimeoutMs: rehearsalTimeout.Milliseconds()},
	}}
	fleet.FillDefaults(service)
	by := int64(clock.Boot() + rehearsalTimeout)
	err = do(&api.SupervisorOrder{Order: &api.SupervisorOrder_Start{Start: &api.StartProgram{
		Program: 1, Release: &api.Release{Id: "rehearsal", Build: "rehearsal", Run: service.Run}, ByNs: by, StartTimeoutMs: rehearsalTimeout.Milliseconds(),
		Dir: build, Listen: address, UsersDir: r.UsersDir, Env: map[string]string{"FLEETWAVE_SERVICE": fleet.AgentService},
	}}}, api.Program_PHASE_READY)
	if err == nil {
		err = do(&api.SupervisorOrder{Order: &api.SupervisorOrder_Switch{Switch: &api.SwitchProgram{Program: 1, ByNs: by}}}, api.Program_PHASE_SERVING)
	}
	if err == nil {
		err = askUnderstudy(ctx, address)
	}
	if err == nil {
		err = do(&api.SupervisorOrder{Order: &api.SupervisorOrder_Stop{Stop: 1}}, api.Program_PHASE_UNSPECIFIED)
	}
	return err
}

// Clear stops and removes whatever a rehearsal has left. If that fails, the supervisor stops by itself once its folder has gone.
func (r Rehearsal) Clear() {
	if _, err := os.Stat(r.Dir); err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), fleet.SupervisorKillAfter)
	defer cancel()
	_ = Stop(ctx, filepath.Join(r.Dir, "service"))
	_ = os.RemoveAll(r.Dir)
}

func askUnderstudy(ctx context.Context, address string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address, nil)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); string(body) != understudySays {
		return fmt.Errorf("a client got %s %q", response.Status, body)
	}
	return nil
}

// understudy is the program of a rehearsal.
func understudy() error {
	time.AfterFunc(2*rehearsalTimeout, func() { os.Exit(1) })
	return http.ListenAndServe("127.0.0.1:"+os.Getenv("PORT"), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, understudySays)
	}))
}
