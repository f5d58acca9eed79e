package supervisortest

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
)

// Patience is how long a test waits for what should take moments.
const Patience = 30 * time.Second

// Address returns somewhere to listen that no other test is using: all of 127/8 is loopback.
func Address() string {
	return fmt.Sprintf("127.%d.%d.%d:%d", 200+rand.IntN(50), rand.IntN(256), 1+rand.IntN(254), 20000+rand.IntN(10000))
}

// Eventually waits until the condition holds.
var Eventually = waittest.Poller(2*time.Millisecond, Patience)

// Get returns the body of a page, or else the error as text.
func Get(address, path string) string {
	client := http.Client{Timeout: Patience, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + address + path)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

// A Load is clients that send POSTs as fast as they can, half of them on kept-alive connections. They are written by
// hand because net/http's would hide a failure by trying again.
type Load struct {
	stop    chan struct{}
	clients sync.WaitGroup

	mu       sync.Mutex
	answers  map[string]int
	kept     map[string]int
	failures []error
}

// StartLoad runs the clients until Stop.
func StartLoad(address string, clients int) *Load {
	l := &Load{stop: make(chan struct{}), answers: map[string]int{}, kept: map[string]int{}}
	for i := range clients {
		l.clients.Go(func() { l.run(address, i%2 == 0) })
	}
	return l
}

func (l *Load) run(address string, keepAlive bool) {
	for l.running() {
		conn, err := net.DialTimeout("tcp", address, Patience)
		if err != nil {
			l.note("", keepAlive, err)
			continue
		}
		for in, again := bufio.NewReader(conn), true; again; again = again && l.running() {
			var answer string
			answer, again, err = post(conn, in, keepAlive)
			l.note(answer, keepAlive, err)
		}
		conn.Close()
	}
}

func post(conn net.Conn, in *bufio.Reader, keepAlive bool) (answer string, again bool, err error) {
	request, _ := http.NewRequest(http.MethodPost, "http://service/", strings.NewReader("!"))
	request.Close = !keepAlive
	_ = conn.SetDeadline(time.Now().Add(Patience))
	if err := request.Write(conn); err != nil {
		return "", false, err
	}
	response, err := http.ReadResponse(in, request)
	if err != nil {
		return "", false, err
	}
	body, err := io.ReadAll(response.Body)
	answer, echoed := strings.CutSuffix(string(body), "!")
	if err != nil || response.StatusCode != http.StatusOK || !echoed {
		return "", false, fmt.Errorf("%s %q: %v", response.Status, body, err)
	}
	return answer, keepAlive && !response.Close, nil
}

func (l *Load) running() bool {
	select {
	case <-l.stop:
		return false
	default:
		return true
	}
}

func (l *Load) note(answer string, keepAlive bool, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.failures = append(l.failures, err)
		return
	}
	l.answers[answer]++
	if keepAlive {
		l.kept[answer]++
	}
}

// Await waits until both kinds of client have had a number of answers from the named program.
func (l *Load) Await(t testing.TB, name string) {
	t.Helper()
	const enough = 20
	Eventually(t, "all kinds of client reach "+name, func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.kept[name] >= enough && l.answers[name]-l.kept[name] >= enough
	})
}

// Stop ends the load, and fails the test if any request failed.
func (l *Load) Stop(t testing.TB) {
	t.Helper()
	close(l.stop)
	l.clients.Wait()
	total := 0
	for _, n := range l.answers {
		total += n
	}
	t.Logf("%d requests were answered, by %d programs", total, len(l.answers))
	if len(l.failures) > 0 {
		t.Errorf("%d requests failed, the first with: %v", len(l.failures), l.failures[0])
	}
}
