package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/proxy"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/support/tail"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// The serving program outlives its supervisor, and the next one adopts it. That starts nothing and moves no traffic, so it needs no
// permit. One rule makes it safe: only the program that has the traffic is recorded as serving. Any other that has data is
// recorded too, and the next supervisor drains it. Every other program stays tethered, and dies with the supervisor. The agent
// keeps copies of the fronts' sockets meanwhile, so new clients wait in the backlog.

// save brings the record up to date. The caller holds mu.
func (s *supervisor) save() { s.saveWith(s.serving) }

// saveWith is save with the program that has the traffic, which may be nil.
func (s *supervisor) saveWith(serving *program) {
	if s.runDir == "" {
		return
	}
	r := &record{Dir: s.dir, Owner: s.owner, FiltersPorts: s.filtersPorts}
	for address, front := range s.fronts {
		r.Fronts = append(r.Fronts, frontRecord{Address: address, Resolved: front.Addr.String(), Named: front.Named(), Socket: front.SocketName()})
	}
	var running []*program
	for _, p := range s.programs {
		if p.status.Pid != 0 {
			running = append(running, p)
		}
	}
	if serving != nil {
		r.Serving = serving.record()
	}
	for _, p := range running {
		stopping := p != serving && p.isRunning() && (fleet.HasData(p.status) || s.handsOverAll)
		if stopping {
			r.Stopping = append(r.Stopping, p.record())
		}
		if p.outlivesSupervisor = p == serving || stopping; p.outlivesSupervisor {
			p.process.tether.hold(false) // This comes first, so that the record never names a program that would die.
		}
	}
	err := r.write(s.runDir)
	if err != nil {
		s.dropRecord()
	}
	for _, p := range running {
		p.process.tether.hold(!p.outlivesSupervisor || err != nil)
	}
}

// isRunning reports whether the program's command has begun, and any of its processes may be left.
func (p *program) isRunning() bool {
	return !p.status.Preparing && p.status.Phase != api.Program_PHASE_ENDED
}

// dropRecord leaves a successor nothing to adopt.
func (s *supervisor) dropRecord() {
	if s.runDir != "" {
		_ = os.Remove(filepath.Join(s.runDir, recordName))
	}
}

func (p *program) record() *programRecord {
	r := &programRecord{
		Container: contain.Describe(p.process.container), Output: p.process.outputName, Socket: p.socketName, NamedPorts: map[string]int{},
		Template: p.template, FilledIn: p.template.filledIn, StopSignal: p.stopSignal(), DrainMs: p.run.GetDrainMs(),
	}
	r.Order, _ = proto.Marshal(p.order)
	r.Status, _ = proto.Marshal(p.status)
	if p.port != nil {
		r.Port = p.port.number
	}
	for name, port := range p.namedPorts {
		r.NamedPorts[name] = port.number
	}
	if c := p.template.Container; c != nil {
		r.Image = imageRecord{WorkingDir: c.config.WorkingDir, StopSignal: c.config.StopSignal, User: c.user}
	}
	return r
}

// adopt takes over the fronts and the programs of a predecessor, if there was one. It is given the sockets that the agent has kept, and
// returns the folders of secret files that are still in use.
func (s *supervisor) adopt(sockets []*os.File) (secretsDirs []string, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := readRecord(s.runDir)
	survivor := r.survivor(s.dir)
	if survivor == nil && r.Serving != nil {
		// The program may have died only after the agent had spared its processes.
		if r.Serving.hasData() {
			r.Serving, r.Stopping = nil, append(r.Stopping, r.Serving)
		}
		ctx, cancel := context.WithTimeout(context.Background(), fleet.SupervisorKillAfter/2)
		defer cancel()
		_ = contain.SweepExcept(ctx, s.dir, r.Owner, r.spared(s.dir)...)
	}
	for _, stopping := range r.stillStopping(s.dir) {
		if err := s.adoptStopping(stopping); err != nil {
			return nil, fmt.Errorf("adopting a program that is draining: %w", err)
		}
		secretsDirs = append(secretsDirs, stopping.Template.SecretsDir)
	}
	s.filtersPorts = r.FiltersPorts
	for _, front := range r.Fronts {
		s.adoptFront(front, survivor != nil && r.Serving.Socket != "" && r.Serving.Port == 0)
	}
	for _, socket := range sockets {
		socket.Close()
	}
	if survivor == nil {
		s.save()
		return secretsDirs, nil
	}
	p, err := s.adoptProgram(r.Serving)
	if err != nil {
		return nil, fmt.Errorf("adopting the serving program: %w", err) // The agent then stops it.
	}
	p.status.Phase, p.status.AdoptedNs, p.skipped = api.Program_PHASE_SERVING, int64(s.now()), true
	p.status.HandedOver = os.Getenv(predecessorEnv) != ""
	p.setUnchecked(errJustAdopted)
	s.admit(p)
	if p.member != nil {
		for _, front := range s.fronts {
			front.Regroup()
		}
	}
	s.favour(p)
	s.programs, s.serving = append(s.programs, p), p
	s.router.Switch(p.backend, func() bool { return true })
	// The fronts of the programs that have died with the predecessor go too. Clients of this one may be waiting in them.
	for _, front := range s.fronts {
		s.serveOverlap(front)
	}
	p.setFrontKinds()
	s.closeUnusedFronts()
	s.resumeReloads(p)
	s.save()
	go func() {
		defer s.end(p)
		s.logf(p, "goes on as process %d under a new supervisor", p.process.pid)
		s.follow(p, func(context.Context) error { return nil })
	}()
	return append(secretsDirs, p.template.SecretsDir), nil
}

// adoptStopping goes on with a program's drain. Its clients have gone with the predecessor. The caller holds mu.
func (s *supervisor) adoptStopping(r *programRecord) error {
	p, err := s.adoptProcess(r)
	if err != nil {
		return err
	}
	_ = p.process.resume(p.template, s.log) // It is being stopped in any case.
	if r.Port != 0 {
		p.port = s.claims.keepPort(r.Port)
	}
	p.namedPorts = map[string]*port{}
	for name, number := range r.NamedPorts {
		p.namedPorts[name] = s.claims.keepPort(number)
	}
	p.status.Phase, p.status.Healthy = api.Program_PHASE_DRAINING, false
	p.retire()
	if p.run.GetReplace() == api.Run_REPLACE_STOP_FIRST {
		p.hurryClients(p.patienceInAPause())
	}
	s.programs = append(s.programs, p)
	go func() {
		defer s.end(p)
		s.drain(p)
	}()
	return nil
}

// adoptFront takes a front's socket from the agent, or else opens the address again. The serving program may be listening there too.
func (s *supervisor) adoptFront(r frontRecord, besideProgram bool) {
	router := s.router.For(r.Address, r.Named)
	held, _ := findHeld([]int{os.Getpid()}, map[string]bool{r.Socket: true})
	if socket, found := held[r.Socket]; found {
		if fd, err := socket.duplicate(); err == nil && proxy.HasSteppedAside(fd) {
			_ = stopListening(fd) // No client would ever reach it.
			unix.Close(fd)
			return
		} else if err == nil {
			s.fronts[r.Address] = proxy.InheritBeside(fd, router)
			if !besideProgram {
				s.fronts[r.Address].Regroup()
			}
			return
		}
	}
	resolved := cmp.Or(r.Resolved, r.Address)
	if _, err := s.openFront(r.Address, map[string]string{r.Address: resolved}, r.Named); errors.Is(err, unix.EADDRINUSE) && besideProgram {
		if front, err := proxy.ListenBeside(s.filteredSockets(r.Address), resolved, router); err == nil {
			s.fronts[r.Address] = front
		}
	}
}

// adoptProcess returns a recorded program with its process, but without ports or output.
func (s *supervisor) adoptProcess(r *programRecord) (_ *program, err error) {
	order := new(api.StartProgram)
	if err := proto.Unmarshal(r.Order, order); err != nil {
		return nil, err
	}
	p := newProgram(order, s.now())
	if err := proto.Unmarshal(r.Status, p.status); err != nil {
		return nil, err
	}
	p.template = r.Template
	p.template.filledIn = r.FilledIn
	if c := p.template.Container; c != nil {
		c.config.WorkingDir, c.config.StopSignal, c.user = r.Image.WorkingDir, r.Image.StopSignal, r.Image.User
	}
	for _, secret := range order.GetSecrets() {
		p.template.secrets.Add(string(secret.Value))
	}
	p.process = &process{pid: r.Container.PID, outputName: r.Output, output: tail.Buffer{MaxBytes: tailBytes}, err: errUnknownEnding}
	p.process.container, p.process.limiter, p.process.exited, err = contain.Adopt(s.containers, r.Container)
	if err == nil && p.inContainer() {
		p.process.exited = untilCommandExits(p.process.exited, r.Container, p.run)
	}
	return p, err
}

func (s *supervisor) adoptProgram(r *programRecord) (*program, error) {
	p, err := s.adoptProcess(r)
	if err != nil {
		return nil, err
	}
	if err := s.openFronts(p); err != nil {
		return nil, err
	}
	p.meter = s.meters.of(p.order.GetRelease())
	if err := p.process.resume(p.template, s.log); err != nil {
		s.recordFault(p, api.Program_FAULT_HOST, fmt.Sprint("has an output that its new supervisor cannot read: ", err))
	}

	if p.socketName = r.Socket; r.Port != 0 {
		p.port = s.claims.keepPort(r.Port)
	} else if p.inherits() {
		s.adoptOwnSocket(p)
	}
	p.setBackend()
	_ = p.setNamedPorts(func(name string) (*port, error) { return s.claims.keepPort(r.NamedPorts[name]), nil })
	_ = s.claims.claimFixed(p, s.programs) // The claims of the predecessor still stand.
	p.template.portFilter, _ = s.claims.filterFor(p)
	return p, nil
}

var errUnknownEnding = errors.New("ended with a status that only its first supervisor could have learnt")

// resume does for an adopted process what startProcess does for a new one. It fails only as reopenOutput does.
func (p *process) resume(s spec, log io.Writer) error {
	var markStarted context.CancelFunc
	p.started, markStarted = context.WithCancel(context.Background())
	markStarted()
	p.refusals = contain.Refusals(p.container)
	p.tether, _ = newTether(p.pid, false)

	output, err := p.reopenOutput()
	if output != nil {
		p.pipe = passOn(io.MultiWriter(&p.output, log), output, s.secrets)
	}
	return err
}

// reopenOutput returns nil if no process has the pipe. It fails if one may have it, and hides its files, as a program with
// file capabilities does from an agent that is not root. Such a program hangs once it has filled a pipe that nobody reads.
func (p *process) reopenOutput() (*os.File, error) {
	pids := p.container.Processes()
	held, _ := findHeld(pids, map[string]bool{p.outputName: true})
	if pipe, found := held[p.outputName]; found {
		output, _ := os.OpenFile(fmt.Sprintf("/proc/%d/fd/%d", pipe.pid, pipe.fd), os.O_RDONLY|unix.O_NONBLOCK, 0)
		return output, nil
	}
	for _, pid := range pids {
		if _, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid)); os.IsPermission(err) {
			return nil, err
		}
	}
	return nil, nil
}

func (r *programRecord) run() *api.Run { return r.order().GetRelease().GetRun() }

func (r *programRecord) order() *api.StartProgram {
	order := new(api.StartProgram)
	_ = proto.Unmarshal(r.Order, order)
	return order
}

// drain stops a program that has no supervisor, and reports whether it has exited. It is otherwise to be killed, unless the context has ended.
// It calls save with the program's status after each signal.
func (r *programRecord) drain(ctx context.Context, save func(*api.Program)) (exited bool) {
	run, container, status := r.run(), r.Container.Container(), new(api.Program)
	_ = proto.Unmarshal(r.Status, status)
	status.HomeInUse = status.HomeInUse || r.hasData()
	if !status.Signalled && !commandRuns(r.Container, run) && !fleet.HasData(status) {
		return true
	}
	mainFirst := run.GetSignalMainFirst() && commandRuns(r.Container, run)
	if !status.Signalled && mainFirst {
		signalMain(r.Container.PID, run, r.StopSignal, contain.PastWrappers)
	} else if !status.Signalled {
		contain.Signal(container, r.StopSignal)
	}
	status.Signalled, status.OthersAwaitSignal = true, status.OthersAwaitSignal || mainFirst
	save(status)
	limited, cancel := withRunningTimeout(ctx, fleet.Millis(fleet.DrainFor(status).Ms))
	defer cancel()
	for !contain.IsEmpty(container) {
		if status.OthersAwaitSignal && !commandRuns(r.Container, run) {
			contain.Signal(container, r.StopSignal)
			status.OthersAwaitSignal = false
			save(status)
		}
		if !wait.Sleep(limited, emptyPoll) {
			status.HomeInUse = status.HomeInUse || fleet.MayKill(status) && !fleet.DrainFor(status).Stated && r.Template.formerHomeHasFiles(ctx, r.order())
			if limited = ctx; ctx.Err() != nil || fleet.MayKill(status) {
				return false
			}
		}
	}
	return true
}

// restoreRunFolder makes the run folder again if it has been removed, as systemd does to a user's files in /dev/shm at a logout.
func (s *supervisor) restoreRunFolder() {
	if s.runDir == "" || runDirOf(s.dir) != s.runDir {
		return
	}
	if _, err := os.Lstat(filepath.Join(s.runDir, socketName)); os.IsNotExist(err) {
		_ = os.Mkdir(s.runDir, 0o700)
		s.offerIn(s.runDir)
		s.update(s.save)
	}
}

// checkFolder notices that the service's folder has been emptied or removed, as the builds that the programs run from then have too.
func (s *supervisor) checkFolder() {
	now := contain.OwnerOf(s.dir)
	if _, err := os.Stat(s.dir); now == 0 && !os.IsNotExist(err) {
		return // The disk is failing, which shows nothing.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if now == s.folder && now != 0 {
		return
	}
	defer s.notifyAgent()
	if s.agent == nil || s.agent.ended {
		s.shutDown() // It would hold the service's port for good.
		return
	}
	if s.folder != 0 {
		s.replacePrograms()
	}
	if s.folder = now; now != 0 {
		s.log.reopen.Store(true)
		go s.offerIn(s.dir)
	}
}

// replacePrograms has the agent start every program afresh. One that may be writing to a folder which is gone does not wait for that.
func (s *supervisor) replacePrograms() {
	for _, p := range slices.Clone(s.programs) {
		s.recordFault(p, api.Program_FAULT_HOST, "was running when the agent's data folder was emptied")
		if p.isStateful() && p.status.Phase != api.Program_PHASE_ENDED {
			s.stop(p)
		}
	}
}

// isStateful reports whether the program is known to keep something which it may have to save. The caller holds mu.
func (p *program) isStateful() bool {
	return fleet.HasData(p.status) || p.run.GetReplace() == api.Run_REPLACE_STOP_FIRST
}
