package logpipe

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"
)

func TestMain(m *testing.M) {
	if os.Getenv("ONLY_LOG") != "" {
		fmt.Fprintln(New(os.Stderr), "a line")
		return
	}
	m.Run()
}

func TestAProcessOutlivesTheReaderOfItsLog(t *testing.T) {
	in, out, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	in.Close()
	node := exec.Command("/proc/self/exe")
	node.Env, node.Stderr = []string{"ONLY_LOG=1"}, out
	if err := node.Run(); err != nil {
		t.Error(err)
	}
}

func TestAReaderThatStallsHoldsNobodyUpAndGetsTheFirstLines(t *testing.T) {
	in, out := io.Pipe()
	log := New(out)
	for range 2 * maxBacklog {
		fmt.Fprint(log, "x")
	}
	got := make([]byte, maxBacklog)
	if _, err := io.ReadFull(in, got); err != nil || bytes.Count(got, []byte("x")) != maxBacklog {
		t.Errorf("it got %q: %v", got, err)
	}
}
