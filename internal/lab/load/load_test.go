package load

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

func TestMain(m *testing.M) {
	ServeWorker()
	os.Exit(m.Run())
}

// Run fails on a wrong answer. Its figures depend on the machine, so they are not checked here.
func TestASmallFleetOutlivesAllItsRelays(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "fleetwave")
	if out, err := exec.Command("go", "build", "-o", binary, "../../../cmd/fleetwave").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	result, err := Run(t.Context(), Config{
		Hosts: 80, Watchers: 5, RoundTrip: 2 * time.Millisecond, Bake: 200 * time.Millisecond, Phases: []string{"reconnect"},
		Fleetwave: binary, Dir: t.TempDir(), Logs: t.TempDir(), Progress: t.Output(),
	})
	if err != nil {
		t.Fatal(err)
	}
	if load := result.Phases[2].Load; load.RecordsIn == 0 || load.StatusRequests == 0 || load.Relay.PeakMB == 0 {
		t.Errorf("the meters missed a rollout: %+v", load)
	}
}

func TestTheWANDelaysAndCountsRecords(t *testing.T) {
	w, count := &wan{roundTrip: 80 * time.Millisecond}, new(traffic)
	sent := []byte{23, 3, 3, 0, 2, 'h', 'i', 23, 3, 3, 0, 0}
	near, far := net.Pipe()
	began := time.Now()
	go w.carry(near, bufio.NewReader(bytes.NewReader(sent)), count)
	got, _ := io.ReadAll(far)
	if records, _ := count.take(); !bytes.Equal(got, sent) || records != 2 || time.Since(began) < w.roundTrip/2 {
		t.Errorf("got %v in %v records after %v", got, records, time.Since(began))
	}
}
