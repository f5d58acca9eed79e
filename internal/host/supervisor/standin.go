package supervisor

import (
	"context"
	"os"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/proxy"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
)

// A supervisor that another has started begins as a stand-in: it passes new clients to the program that the record names, and does nothing
// else. The predecessor stays in charge. If that exits, the stand-in adopts the programs, and keeps its clients. If another program
// gets the traffic first, the stand-in is dismissed. It then gives its clients one drain, and exits.

// predecessorEnv gives a supervisor the process id of the one that has started it.
const predecessorEnv = "PREDECESSOR"

// A word passes between the two, over the successor's stdin and stdout.
type word byte

const (
	hasGone         word = iota // the other has closed its end
	offersToStandIn             // from the successor
	isToStandIn                 // the answer
	isDismissed                 // from the predecessor
	hasStoodDown                // from the successor: it passes nothing more to the program that it began with
)

func say(to *os.File, w word) bool {
	_, err := to.Write([]byte{byte(w)})
	return err == nil
}

func hear(from *os.File) word {
	var b [1]byte
	_, _ = from.Read(b[:])
	return word(b[0])
}

// A standIn is what a supervisor has of the time before it took over.
type standIn struct {
	program *program // has only what passing clients needs
	// predecessor is a copy of stdout. Go would end the process if a write to stdout itself found that the predecessor had gone.
	predecessor *os.File
}

// standIn does nothing if an agent has started this supervisor. Otherwise it returns when the one that has dismisses it, or has exited. It
// then kills what that leaves besides the programs that it hands over, such as a health command.
func (s *supervisor) standIn() (dismissed bool) {
	predecessor, err := strconv.Atoi(os.Getenv(predecessorEnv))
	if err != nil {
		return false
	}
	s.stood.predecessor, _ = copyOf(int(os.Stdout.Fd()))
	if r := readRecord(s.runDir); r.Serving != nil && say(s.stood.predecessor, offersToStandIn) && hear(os.Stdin) == isToStandIn {
		p := s.wayTo(r.Serving, func(address string) *proxy.Front { return s.shareFront(r, address) })
		s.stood.program = p
		s.router.Switch(p.backend, func() bool { return true })
		for _, front := range s.fronts {
			front.EndKeepAlive() // A dismissal would have to close idle connections.
		}
		p.setFrontKinds()
		if hear(os.Stdin) == isDismissed {
			for _, front := range s.fronts {
				front.Leave()
			}
			return true
		}
	}
	for os.Getppid() == predecessor {
		time.Sleep(time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(context.Background(), sweepWait)
	defer cancel()
	left := readRecord(s.runDir)
	_ = contain.SweepExcept(ctx, s.dir, left.Owner, left.spared(s.dir)...)
	return false
}

// shareFront makes a front of a socket that this process has inherited, and that the predecessor still has.
func (s *supervisor) shareFront(r *record, address string) *proxy.Front {
	for _, front := range r.Fronts {
		if front.Address != address {
			continue
		}
		held, _ := findHeld([]int{os.Getpid()}, map[string]bool{front.Socket: true})
		fd, err := held[front.Socket].duplicate()
		if err != nil {
			panic(err) // The predecessor then takes the clients again.
		}
		s.fronts[address] = proxy.InheritBeside(fd, s.router.For(address, front.Named))
	}
	return s.fronts[address]
}

// wayTo returns a recorded program with its backend and its fronts. It claims nothing, and does not follow the program's process.
func (s *supervisor) wayTo(r *programRecord, frontAt func(address string) *proxy.Front) *program {
	order := new(api.StartProgram)
	_ = proto.Unmarshal(r.Order, order)
	p := newProgram(order, s.now())
	p.process = &process{pid: r.Container.PID, container: r.Container.Container()}
	p.template, p.meter = r.Template, s.meters.of(order.GetRelease())
	p.template.filledIn = map[string]string{}
	if r.Port != 0 {
		p.port, p.front = &port{number: r.Port}, frontAt(order.Listen)
		p.setBackend()
	} else {
		// The program has inherited its socket, and takes its own clients there. Only those of its named ports are passed.
		p.backend = proxy.NewBackend(order.Listen, p.run)
	}
	for name, address := range order.PortListens {
		if front := frontAt(address); front != nil {
			p.namedFronts[name] = front
		}
	}
	_ = p.setNamedPorts(func(name string) (*port, error) { return &port{number: r.NamedPorts[name]}, nil })
	return p
}

// takeOverFromStandIn gives an adopted program the traffic. Its drain will wait for the clients that were passed to it earlier too.
func (s *supervisor) takeOverFromStandIn(p *program) {
	s.router.Switch(p.backend, func() bool { return true })
	if earlier := s.stood.program; earlier != nil && p.backend != nil {
		done := p.backend.AddClient()
		go func() {
			defer done()
			earlier.backend.AwaitClients()
			earlier.backend.CloseIdleConnections()
		}()
	}
}

// standDown follows a dismissal. A further request on a connection that is open goes to the program that serves by then.
func (s *supervisor) standDown() {
	first, ports := s.stood.program, map[int]bool{}
	for _, front := range s.fronts {
		ports[front.Addr.Port] = true
	}
	go func() {
		serving := first.process.pid
		for serving = s.followRecord(serving); serving == first.process.pid; serving = s.followRecord(serving) {
			time.Sleep(quietPoll)
		}
		go func() {
			first.backend.AwaitClients()
			first.backend.CloseIdleConnections()
			say(s.stood.predecessor, hasStoodDown)
		}()
		for ; ; time.Sleep(quietPoll) {
			serving = s.followRecord(serving)
		}
	}()
	awaitPresentClients(s.finished, ports, first.drainLimit())
}

// followRecord sends new requests to the program that the record names, unless that is the given process. It returns that program's.
func (s *supervisor) followRecord(pid int) int {
	serving := readRecord(s.runDir).Serving
	if serving == nil {
		s.router.Clear()
		return 0
	}
	if serving.Container.PID != pid {
		p := s.wayTo(serving, func(address string) *proxy.Front { return s.fronts[address] })
		s.router.Switch(p.backend, func() bool { return true })
	}
	return serving.Container.PID
}
