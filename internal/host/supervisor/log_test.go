package supervisor

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestALogOnADiskThatHangsHoldsNoProgramUp(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := syscall.Mkfifo(filepath.Join(dir, logName), 0o600); err != nil { // Opening this waits for ever.
		t.Fatal(err)
	}
	log := openLog(dir)
	for range 1000 {
		if n, err := log.Write([]byte("line\n")); n != 5 || err != nil {
			t.Fatal(n, err)
		}
	}
}

func TestACrashIsExplainedByItsLastWordsEvenIfTheLogIsSlow(t *testing.T) {
	for name, first := range map[string]string{"alone": "", "a child keeps the output open": "sleep 300 & "} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, api.Run_FRONT_NONE)
			// Nobody reads this log, so a write to it hangs once it holds 64 KiB. The last words then wait behind that write.
			path := filepath.Join(r.dir, logName)
			if err := errors.Join(os.MkdirAll(r.dir, 0o700), syscall.Mkfifo(path, 0o600)); err != nil {
				t.Fatal(err)
			}
			log, err := os.OpenFile(path, os.O_RDWR, 0)
			if err != nil {
				t.Fatal(err)
			}
			defer log.Close()
			p := r.serve([]string{"sh", "-c", first + `until [ -e go ]; do sleep 0.01; done; yes | head -c 100000; echo last words; exit 3`})
			r.touch("go")
			r.awaitFault(p.Id, api.Program_FAULT_CRASHED, `status 3, after writing "last words"`)
		})
	}
}

func TestASupervisorStaysWhileAWriteToItsLogHangs(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	path := filepath.Join(r.dir, logName)
	if err := errors.Join(os.MkdirAll(r.dir, 0o700), syscall.Mkfifo(path, 0o600)); err != nil {
		t.Fatal(err)
	}
	log, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	// The pipes hold less than this, so the program gets further only once the log has begun to drop its output.
	p := r.serve([]string{"sh", "-c", `yes | head -c 1000000; exec sleep 600`})
	supervisortest.Eventually(r, "the log hangs", func() bool {
		name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", p.Pid))
		return string(name) == "sleep\n"
	})
	pid := r.supervisorPID()
	askToHandOver(r.dir)
	if time.Sleep(time.Second); !r.seen.Alive(pid) {
		t.Fatal("it has tried to exit")
	}
	go io.Copy(io.Discard, log)
	r.handOver()
	r.awaitAdoption(p)
}

// A thread that a disk holds up keeps all of its files open, even once its process has been killed.
func TestTheThreadThatWritesTheLogHoldsNoLockOfItsSupervisor(t *testing.T) {
	r := newRig(t, api.Run_FRONT_NONE)
	r.says("echo hello", "hello")
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", r.supervisorPID()))
	var writers int
	for _, thread := range threads {
		files, _ := filepath.Glob(thread + "/fd/*")
		open := map[string]bool{}
		for _, file := range files {
			target, _ := os.Readlink(file)
			open[target] = true
		}
		if open[filepath.Join(r.dir, logName)] {
			if writers++; open[filepath.Clean(r.dir)] || open[runDirOf(r.dir)] {
				t.Fatalf("%s has both", thread)
			}
		}
	}
	if writers == 0 {
		t.Error("no thread has the log")
	}
}
