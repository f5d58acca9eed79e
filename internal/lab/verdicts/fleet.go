package verdicts

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/dev"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

const (
	service, port = "shop", "8800"
	// settleRequests is how many requests every host serves on the stable build before the next rollout.
	settleRequests = 150
	settleTimeout  = 3 * time.Minute
	pollEvery      = 100 * time.Millisecond
)

// A Shape is the size of a fleet and of its load.
type Shape struct {
	Regions, HostsPerRegion int
	RequestsPerSecond       float64
	// Connections bounds how many the clients have open at once. Each host gets a part in proportion to its requests.
	Connections int
}

// A loadedFleet is a local fleet with one service, and that service's clients.
type loadedFleet struct {
	*dev.Fleet
	api     *client.Client
	seed    string
	work    string
	stop    context.CancelFunc
	clients sync.WaitGroup

	mu       sync.Mutex
	answered map[string]int     // by the name of the build
	streaks  map[string]*streak // by host
}

// A streak is how many answers in a row have come from one build.
type streak struct {
	build string
	count int
}

// startFleet starts the nodes and the clients. The seed decides which hosts are busy, and which are slow.
func startFleet(ctx context.Context, fleetwave string, shape Shape, seed int) (*loadedFleet, error) {
	f := &loadedFleet{seed: fmt.Sprint(seed), answered: map[string]int{}, streaks: map[string]*streak{}}
	var err error
	if f.work, err = os.MkdirTemp("", "verdicts"); err != nil {
		return nil, err
	}
	config := dev.Config{
		Dir: filepath.Join(f.work, "fleet"), Program: fleetwave, HostsPerRegion: shape.HostsPerRegion, Log: slog.Default(),
	}
	for i := range shape.Regions {
		config.Regions = append(config.Regions, fmt.Sprint("region", i+1))
	}
	if err = f.installProgram(); err == nil {
		f.Fleet, err = dev.Start(ctx, config)
	}
	if err != nil {
		return nil, err
	}
	ctx, f.stop = context.WithCancel(ctx)
	admin, err := identity.Load(f.Admin())
	if err != nil {
		return nil, errors.Join(err, f.Stop())
	}
	f.api = client.New(admin)

	hosts, total := f.Of(api.Role_ROLE_HOST), 0.0
	for _, host := range hosts {
		weight, _ := hostTraits(f.seed, host.Name)
		total += weight
		f.streaks[host.Name] = &streak{}
	}
	for _, host := range hosts {
		weight, _ := hostTraits(f.seed, host.Name)
		f.clients.Go(func() { f.load(ctx, host, shape, weight/total) })
	}
	return f, nil
}

// installProgram copies this binary to where the service's user can run it.
func (f *loadedFleet) installProgram() error {
	self, err := os.ReadFile("/proc/self/exe")
	return errors.Join(err, os.Chmod(f.work, 0o755), os.WriteFile(filepath.Join(f.work, "program"), self, 0o755))
}

func (f *loadedFleet) close() error {
	f.stop()
	f.clients.Wait()
	f.api.Close()
	return errors.Join(f.Stop(), os.RemoveAll(f.work))
}

// load sends a host its part of the requests at random moments, whether or not the earlier ones have been answered.
func (f *loadedFleet) load(ctx context.Context, host *api.Node, shape Shape, part float64) {
	ip, _, _ := net.SplitHostPort(host.Address)
	perSecond, connections := shape.RequestsPerSecond*part, max(int(float64(shape.Connections)*part), 1)
	transport := &http.Transport{MaxIdleConnsPerHost: connections, MaxConnsPerHost: connections}
	defer transport.CloseIdleConnections()
	for next := time.Now(); wait.Sleep(ctx, time.Until(next)); {
		next = next.Add(time.Duration(rand.ExpFloat64() / perSecond * float64(time.Second)))
		f.clients.Go(func() {
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+net.JoinHostPort(ip, port), nil)
			if response, err := transport.RoundTrip(request); err == nil {
				response.Body.Close()
				f.note(host.Name, response.Header.Get(nameHeader))
			}
		})
	}
}

func (f *loadedFleet) note(host, build string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.answered[build]++
	s := f.streaks[host]
	if s.build != build {
		*s = streak{build: build}
	}
	s.count++
}

func (f *loadedFleet) answeredBy(build string) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.answered[build]
}

// settle waits until every host has served a build for a while.
func (f *loadedFleet) settle(ctx context.Context, build string) error {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	for host, s := range f.streaks {
		settled := func() bool {
			f.mu.Lock()
			defer f.mu.Unlock()
			return s.build == build && s.count >= settleRequests
		}
		for !settled() {
			if !wait.Sleep(ctx, pollEvery) {
				return fmt.Errorf("%s does not serve %s: %w", host, build, ctx.Err())
			}
		}
	}
	return nil
}

// command runs a fleetwave command as the admin, and returns what it printed.
func (f *loadedFleet) command(ctx context.Context, args ...string) (string, error) {
	output, err := exec.CommandContext(ctx, f.Program, append(args, "--identity", f.Admin())...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("fleetwave %s: %w: %s", args[0], err, output)
	}
	return string(output), err
}

// apply applies a service file that ends with the given lines.
func (f *loadedFleet) apply(ctx context.Context, rest string) error {
	text := fmt.Sprintf("name: %s\nrun:\n  command: [%s/program, %s, '%s']\n  listen: ':%s'\n  health: {http: /healthz}\n%s\n",
		service, f.work, programCommand, f.seed, port, rest)
	path := filepath.Join(f.work, "service.yaml")
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		return err
	}
	_, err := f.command(ctx, "apply", path)
	return err
}

func (b Behaviour) write(dir string) error {
	text, err := json.Marshal(b)
	return errors.Join(err, os.MkdirAll(dir, 0o755), os.WriteFile(filepath.Join(dir, behaviourFile), text, 0o644))
}

// ship rolls a build out, and returns its rollout once that has ended.
func (f *loadedFleet) ship(ctx context.Context, b Behaviour) (*api.Rollout, error) {
	dir := filepath.Join(f.work, "build")
	if err := b.write(dir); err != nil {
		return nil, err
	}
	before, _ := f.latestRollout(ctx)
	_, failure := f.command(ctx, "ship", dir, "--service", service) // It also fails if the build is rolled back.
	r, err := f.latestRollout(ctx)
	if r.GetEnding() == nil || r.Id == before.GetId() {
		return nil, errors.Join(errors.New("the rollout did not end"), failure, err)
	}
	return r, nil
}

func (f *loadedFleet) latestRollout(ctx context.Context) (*api.Rollout, error) {
	list, err := f.api.ListRollouts(ctx, &api.ListRolloutsRequest{Service: service, Limit: 1})
	if len(list.GetRollouts()) == 0 {
		return nil, err
	}
	return list.Rollouts[0], nil
}
