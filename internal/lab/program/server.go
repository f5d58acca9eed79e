package program

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// What a service must put in the server's environment.
const (
	// EnvLab is the path of the lab's binary.
	EnvLab = "LAB_BINARY"
	// EnvLog is a file, on no host's disk, to which the server appends history.Process events.
	EnvLog = "LAB_PROCESS_LOG"
	// EnvCheck is "whole" to have every byte of the payload checked at each start, and not a sample.
	EnvCheck = "LAB_CHECK"
	// EnvOutages is the folder of Outages. A build command needs it too, and EnvRegion, which Fleetwave sets for programs.
	EnvOutages = "LAB_OUTAGES"
	EnvRegion  = "FLEETWAVE_REGION"
	// EnvStart, if set, is the service's start_s.
	EnvStart = "LAB_START_S"
	// EnvSettings and EnvSecret, if set, hold the marks of the service's settings and secret.
	EnvSettings = "LAB_SETTINGS"
	EnvSecret   = "LAB_SECRET"
)

// BadMark begins the mark of settings, or of a secret, with which no program can start.
const BadMark = "bad-"

// The server's paths. Any other answers with the headers below.
const (
	HealthPath = "/healthz"
	// CheckPath checks every byte of the payload.
	CheckPath = "/check"

	ProgramHeader = "Lab-Program"
	BuildHeader   = "Lab-Build"
	PIDHeader     = "Lab-Pid"
)

// firstListenFD is where systemd's protocol puts the first socket.
const firstListenFD = 3

// ErrCrashed ends a server whose behaviour is to crash.
var ErrCrashed = errors.New("crashing, as the scenario says")

type server struct {
	metadata
	dir     string
	payload *os.File
	self    history.Process
	sick    atomic.Bool
	// isChild says that this process has forked away from the one that self describes.
	isChild bool
}

// Serve runs the build in dir, on $PORT or on the socket that it inherits, until it is told to stop. It calls
// killSupervisor if its behaviour says so.
func Serve(dir string, killSupervisor func() error) error {
	started := clock.Boot()
	term := make(chan os.Signal, 1)
	signal.Notify(term, syscall.SIGTERM)
	s := load(dir, started)

	if err := s.checkSurroundings(); err != nil {
		s.log(clock.Boot(), history.Crashed, err)
		return err
	}
	b := s.Behaviour
	if !Applies(b, s.Hosts, s.self.Host, os.Getenv(EnvRegion)) {
		b = scenario.Behaviour{Kind: scenario.Healthy}
	}
	usualStart, _ := strconv.ParseFloat(os.Getenv(EnvStart), 64)
	b.Start = cmp.Or(b.Start, scenario.Seconds(usualStart))
	switch {
	case b.Kind == scenario.WritesToBuild:
		s.writeToBuild(dir)
	case s.isChild:
		go s.awaitParent()
	case b.Kind == scenario.ForksAway:
		return s.forkAway(term)
	}
	err := s.behave(b, term)
	if errors.Is(err, ErrCrashed) && b.Kind == scenario.KillsSupervisor {
		return errors.Join(err, killSupervisor())
	}
	return err
}

// checkSurroundings returns why no build can start here and now, or nil.
func (s *server) checkSurroundings() error {
	switch {
	case s.isChild:
	case strings.HasPrefix(s.self.Settings, BadMark):
		return errors.New("the settings are wrong")
	case strings.HasPrefix(s.self.Secret, BadMark):
		return errors.New("the secret is wrong")
	case isDown(scenario.OfStart):
		s.self.Outage = scenario.OfStart
		return errors.New("the database cannot be reached")
	}
	return nil
}

// behave gets ready, fails and stops as the behaviour says.
func (s *server) behave(b scenario.Behaviour, term <-chan os.Signal) error {
	var ready, turn <-chan time.Time
	switch b.Kind {
	case scenario.CrashOnStart:
		turn = time.After(b.Start.Duration())
	case scenario.NeverReady:
	default:
		ready = time.After(b.Start.Duration())
	}

	stop := func() error { return nil }
	for {
		select {
		case <-ready:
			var err error
			if stop, err = s.listen(); err != nil {
				return err
			}
			if b.Crashes() || b.Kind == scenario.UnhealthyAfter {
				turn = time.After(b.S.Duration())
			}
		case <-turn:
			if b.Crashes() {
				s.log(clock.Boot(), history.Crashed, nil)
				return ErrCrashed
			}
			s.log(clock.Boot(), history.Unhealthy, nil)
			s.sick.Store(true)
		case <-term:
			s.log(clock.Boot(), history.Terminated, nil)
			if b.Kind != scenario.IgnoresSigterm && !s.isChild {
				return stop()
			}
		}
	}
}

func inheritsSocket() bool { return os.Getenv("LISTEN_FDS") != "" }

// load reads the build and logs its start. A damaged build runs on, as a real one might, and says so in the log.
func load(dir string, started time.Duration) *server {
	s := &server{dir: dir, self: history.Process{
		Host:    os.Getenv("FLEETWAVE_HOST"),
		Service: os.Getenv("FLEETWAVE_SERVICE"),
		Build:   os.Getenv("FLEETWAVE_BUILD"),
		PID:     ownPID(),
		Forked:  forked(),

		Settings: os.Getenv(EnvSettings),
		Secret:   os.Getenv(EnvSecret),
	}}
	text, err := os.ReadFile(filepath.Join(dir, cardFile))
	if err == nil {
		err = json.Unmarshal(text, &s.metadata)
	}
	s.self.Program = s.ID
	s.isChild = json.Unmarshal([]byte(os.Getenv(envParent)), &s.self) == nil
	if !s.isChild {
		s.log(started, history.Started, nil)
	}
	if err == nil {
		// It stays open, so that a later check reads the very file that was started.
		s.payload, err = os.Open(filepath.Join(dir, PayloadFile))
	}
	if err == nil {
		err = s.check(s.payload, os.Getenv(EnvCheck) == "whole")
	}
	if err == nil && os.Getenv(EnvCheck) == "whole" {
		err = s.checkOthers(dir)
	}
	if err != nil {
		s.log(clock.Boot(), history.BadPayload, err)
	}
	return s
}

// forked is when the kernel made this process, on the boot clock.
func forked() time.Duration {
	const tick, startTimeField = 10 * time.Millisecond, 19
	stat, _ := os.ReadFile("/proc/self/stat")
	fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
	if len(fields) <= startTimeField {
		return 0
	}
	ticks, _ := strconv.ParseInt(fields[startTimeField], 10, 64)
	return time.Duration(ticks) * tick
}

func (s *server) log(at time.Duration, what string, detail error) {
	p := s.self
	p.What = what
	if what == history.Started && !s.Behaviour.Sound() {
		p.Made = &history.Program{ID: s.ID, Service: p.Service, Behaviour: s.Behaviour, Hosts: s.Hosts}
	}
	if detail != nil {
		p.Detail = detail.Error()
	}
	line, _ := json.Marshal(history.Event{At: at, Process: &p})
	file, err := os.OpenFile(os.Getenv(EnvLog), os.O_WRONLY|os.O_APPEND, 0)
	if err == nil {
		_, err = file.Write(append(line, '\n'))
		file.Close()
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "cannot log %s: %v\n", line, err)
	}
}

// listen starts serving. Its stop function answers every connection that has been accepted: http.Server.Shutdown would
// drop one whose request has not been read yet, and the failure would be blamed on the switch.
func (s *server) listen() (stop func() error, err error) {
	var l net.Listener
	if inheritsSocket() {
		socket := os.NewFile(firstListenFD, "inherited socket")
		defer socket.Close()
		l, err = net.FileListener(socket)
	} else {
		l, err = net.Listen("tcp4", "127.0.0.1:"+os.Getenv("PORT"))
	}
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	busy := map[net.Conn]bool{}
	web := &http.Server{Handler: s, ConnState: func(c net.Conn, state http.ConnState) {
		mu.Lock()
		defer mu.Unlock()
		if busy[c] = true; state != http.StateNew && state != http.StateActive {
			delete(busy, c)
		}
	}}
	s.log(clock.Boot(), history.Ready, nil)
	served, done := context.WithCancel(context.Background())
	go func() {
		defer done()
		web.Serve(l)
	}()
	daemon.SdNotify(false, daemon.SdNotifyReady)
	return func() error {
		l.Close()
		<-served.Done()
		for ; ; time.Sleep(time.Millisecond) {
			mu.Lock()
			n := len(busy)
			mu.Unlock()
			if n == 0 {
				return nil
			}
		}
	}, nil
}

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set(ProgramHeader, s.ID)
	w.Header().Set(BuildHeader, s.self.Build)
	w.Header().Set(PIDHeader, strconv.Itoa(s.self.PID))
	if r.URL.Path == CheckPath {
		if err := errors.Join(s.check(s.payload, true), s.checkOthers(s.dir)); err != nil {
			s.log(clock.Boot(), history.BadPayload, err)
		}
	}
	needs := scenario.OfRequests
	if r.URL.Path == HealthPath {
		needs = scenario.OfHealth
	}
	if s.sick.Load() || isDown(needs) {
		w.WriteHeader(http.StatusInternalServerError)
	}
	fmt.Fprintln(w, s.ID)
}
