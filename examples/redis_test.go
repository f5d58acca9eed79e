package examples

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

func TestRedisLosesNoAcknowledgedWriteThroughTenShipsAndARollback(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	devtest.Need(t, "redis-server", "redis-cli")
	build := t.TempDir()
	fleet := devtest.Start(t)
	host := fleet.Of(api.Role_ROLE_HOST)[0]
	ip, _, _ := net.SplitHostPort(host.Address)

	if err := os.CopyFS(build, os.DirFS("redis/build")); err != nil {
		t.Fatal(err)
	}
	fleet.Do(t, "apply", "redis/service.yaml")
	fleet.Do(t, "ship", build, "--service", "redis")

	counter := &counter{address: net.JoinHostPort(ip, "8784")}
	ctx, stopClients := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopClients()
	clients.Go(func() { counter.incrementOnNewConnections(ctx, t) })

	const ships = 10
	for version := range ships {
		// A client that keeps its connection makes each switch take half of the drain, so it joins only for the last few.
		if version == ships-2 {
			clients.Go(func() { counter.incrementOnOneConnection(ctx) })
		}
		counter.awaitWrites(t)
		writeFile(t, filepath.Join(build, "version"), fmt.Sprint(version))
		fleet.Do(t, "ship", build, "--service", "redis")
	}
	fleet.Do(t, "rollback", "redis")
	awaitStops(t, fleet, "redis", ships+1, fleet.Of(api.Role_ROLE_HOST)...)
	counter.awaitWrites(t)
	stopClients()
	clients.Wait()

	requireOneSwitchAtATime(t, fleet, "redis")

	// Redis answers each INCR with the new value, so a value is given out twice only if a write was lost.
	acknowledged := len(counter.values)
	slices.Sort(counter.values)
	distinct := slices.Compact(counter.values)
	t.Logf("%d writes were acknowledged, and the counter reached %d", acknowledged, distinct[len(distinct)-1])
	if lost := acknowledged - len(distinct); lost > 0 {
		t.Errorf("%d acknowledged writes were lost", lost)
	}
}

func writeFile(t *testing.T, path, text string) {
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
}

// A counter is one key in Redis, and every value that Redis has acknowledged for it.
type counter struct {
	address string

	mu     sync.Mutex
	values []int
}

// incrementOnNewConnections must see no failure, because new clients wait while Redis is replaced.
func (c *counter) incrementOnNewConnections(ctx context.Context, t *testing.T) {
	for ctx.Err() == nil {
		conn, err := net.Dial("tcp", c.address)
		if err == nil {
			err = c.increment(conn)
			conn.Close()
		}
		if err != nil {
			t.Errorf("a new client failed: %v", err)
			return
		}
	}
}

// incrementOnOneConnection writes to each copy of Redis until that copy hangs up.
func (c *counter) incrementOnOneConnection(ctx context.Context) {
	for ctx.Err() == nil {
		if conn, err := net.Dial("tcp", c.address); err == nil {
			for ctx.Err() == nil && c.increment(conn) == nil {
			}
			conn.Close()
		}
	}
}

func (c *counter) increment(conn net.Conn) error {
	_ = conn.SetDeadline(time.Now().Add(supervisortest.Patience))
	fmt.Fprint(conn, "INCR counter\r\n")
	reply, err := bufio.NewReader(conn).ReadString('\n')
	if err != nil {
		return err
	}
	var value int
	if _, err := fmt.Sscanf(reply, ":%d", &value); err != nil {
		return fmt.Errorf("INCR was answered with %q", reply)
	}
	c.mu.Lock()
	c.values = append(c.values, value)
	c.mu.Unlock()
	time.Sleep(time.Millisecond) // so as not to use up the machine's ports
	return nil
}

func (c *counter) awaitWrites(t *testing.T) {
	count := func() int {
		c.mu.Lock()
		defer c.mu.Unlock()
		return len(c.values)
	}
	before := count()
	supervisortest.Eventually(t, "more writes are acknowledged", func() bool { return count() > before+10 })
}
