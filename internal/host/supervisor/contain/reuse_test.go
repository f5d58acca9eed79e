package contain

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func TestAStrangerThatIsGivenTheNumberOfAProcessDuringASearchIsLeftAlone(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	const owner, theirs = Owner(7), mark(7<<serialBits | 1)
	adopted := func(first process) *tree {
		return (&Description{PID: first.pid, Started: first.started, Mark: uint64(theirs)}).in(new(subreaper))
	}
	// The search reads the processes in the order of their numbers, and is held up at the gate.
	const number, gate = 7000, 8000
	startAs(t, gate)
	for name, search := range map[string]func(first process){
		"a sweep":              func(process) { _ = sweepMarked(t.Context(), owner, nil) },
		"an adopted container": func(first process) { Signal(adopted(first), syscall.SIGKILL) },
		"its orphans":          func(process) { Signal(adopted(process{}), syscall.SIGKILL) },
	} {
		t.Run(name, func(t *testing.T) {
			marked := startAs(t, number)
			theirs.putOn(number)
			first := statusOf(number).process
			pipe, limits := filepath.Join(t.TempDir(), "pipe"), fmt.Sprintf("/proc/%d/limits", gate)
			check(t, syscall.Mkfifo(pipe, 0o600))
			check(t, syscall.Mount(pipe, limits, "", syscall.MS_BIND, ""))
			done := make(chan struct{})
			go func() {
				defer close(done)
				search(first)
			}()
			held, err := os.OpenFile(pipe, os.O_WRONLY, 0) // This waits for the search to open it.
			check(t, err)
			check(t, syscall.Unmount(limits, syscall.MNT_DETACH))

			end(marked)
			time.Sleep(20 * time.Millisecond) // Start times are in hundredths of a second.
			stranger := startAs(t, number)
			held.Close()
			<-done
			// Of two signals that end a process, the first decides its status.
			_ = stranger.Process.Signal(syscall.SIGTERM)
			if _ = stranger.Wait(); stranger.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGTERM {
				t.Errorf("the stranger has ended with %v", stranger.ProcessState)
			}
		})
	}
}

// inOwnNamespaces reports whether this is the run of the test that has process numbers and mounts of its own. If not, it makes that run.
func inOwnNamespaces(t *testing.T) bool {
	if os.Getpid() == 1 && os.Getenv("IN_OWN_NAMESPACES") != "" {
		check(t, syscall.Mount("", "/", "", syscall.MS_PRIVATE|syscall.MS_REC, ""))
		if err := syscall.Mount("proc", "/proc", "proc", 0, ""); err != nil {
			t.Skip("cannot mount /proc:", err)
		}
		return true
	}
	cmd := exec.Command("/proc/self/exe", "-test.run=^"+t.Name()+"$", "-test.timeout=5m")
	cmd.Env = append(os.Environ(), "IN_OWN_NAMESPACES=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID | syscall.CLONE_NEWNS}
	if out, err := cmd.CombinedOutput(); cmd.ProcessState == nil {
		t.Skip("cannot make namespaces:", err)
	} else if err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
	return false
}

// startAs starts a process with the given number, in a process group of its own.
func startAs(t *testing.T, pid int) *exec.Cmd {
	for range 100 {
		if err := os.WriteFile("/proc/sys/kernel/ns_last_pid", fmt.Append(nil, pid-1), 0); err != nil {
			t.Skip("cannot choose a process's number:", err)
		}
		cmd := exec.Command("sleep", "600")
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		check(t, cmd.Start())
		if cmd.Process.Pid == pid {
			t.Cleanup(func() { end(cmd) })
			return cmd
		}
		end(cmd)
	}
	t.Skip("a thread of this process has taken the number")
	return nil
}

func end(cmd *exec.Cmd) {
	_ = cmd.Process.Kill()
	_ = cmd.Wait()
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
