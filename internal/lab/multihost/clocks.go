package multihost

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	clocksFile = "clocks.json"
	// askPeriod is how often the driver asks each machine for its time.
	askPeriod = time.Second

	// A request and its reply are four 64-bit words: timeMark, the driver's time, the share's session and the share's time.
	timeMark  = 0x74696d653f000000
	timeBytes = 32
)

// An offset is what must be added to a session's times to put them on the driver's boot clock. A share reads its clock
// between the driver's sending and receiving, so each reply bounds the offset from both sides without any wall clock.
type offset struct {
	// Least is the highest lower bound, and Most the lowest upper one. They cross if the clocks drift apart.
	Least time.Duration `json:"least"`
	Most  time.Duration `json:"most"`
	// LastAnswer is the time of the session's last reply, on its own clock.
	LastAnswer time.Duration `json:"last_answer"`
}

func (o offset) value() time.Duration       { return (o.Least + o.Most) / 2 }
func (o offset) uncertainty() time.Duration { return (o.Most - o.Least).Abs() / 2 }

type clockWatch struct {
	stop func()

	mu      sync.Mutex
	offsets map[sessionID]offset
}

func (id sessionID) answerTime(question []byte) []byte {
	if len(question) != timeBytes || binary.BigEndian.Uint64(question) != timeMark {
		return nil
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(question[:16:16], uint64(id)), uint64(clock.Boot()))
}

func watchClocks(peers []netip.AddrPort) (*clockWatch, error) {
	socket, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	w := &clockWatch{offsets: map[sessionID]offset{}, stop: func() { cancel(); socket.Close() }}
	go func() {
		question := make([]byte, timeBytes)
		binary.BigEndian.PutUint64(question, timeMark)
		for i := 0; wait.Sleep(ctx, askPeriod/time.Duration(len(peers))); i++ {
			binary.BigEndian.PutUint64(question[8:], uint64(clock.Boot()))
			socket.WriteToUDPAddrPort(question, peers[i%len(peers)])
		}
	}()
	go func() {
		for answer := make([]byte, timeBytes+1); ctx.Err() == nil; {
			size, _ := socket.Read(answer)
			w.receive(answer[:max(size, 0)], clock.Boot())
		}
	}()
	return w, nil
}

func (w *clockWatch) receive(answer []byte, now time.Duration) {
	if len(answer) != timeBytes || binary.BigEndian.Uint64(answer) != timeMark {
		return
	}
	word := func(i int) uint64 { return binary.BigEndian.Uint64(answer[8*i:]) }
	asked, session, theirs := time.Duration(word(1)), sessionID(word(2)), time.Duration(word(3))
	w.mu.Lock()
	defer w.mu.Unlock()
	o := offset{Least: asked - theirs, Most: now - theirs, LastAnswer: theirs}
	if old, known := w.offsets[session]; known {
		o = offset{max(o.Least, old.Least), min(o.Most, old.Most), max(o.LastAnswer, old.LastAnswer)}
	}
	w.offsets[session] = o
}

func (w *clockWatch) save(dir string) error {
	w.stop()
	w.mu.Lock()
	defer w.mu.Unlock()
	text, err := json.Marshal(w.offsets)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, clocksFile), text, 0o644)
}
