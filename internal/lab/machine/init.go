package machine

import (
	"bufio"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// InitCommand is the argument on which the lab's binary must call Init, with the arguments after it.
const InitCommand = "init"

// Init is a machine's first process. It adopts orphans, so a supervisor whose agent has died is still of this machine. For
// each line of its input it starts the command and prints its PID; when that ends it prints the PID and the status. Its
// input ends when the lab does, however that comes about, and it then kills all that is under it.
func Init(command []string) error {
	runtime.GOMAXPROCS(1)
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("becoming a subreaper: %w", err)
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGCHLD, syscall.SIGPIPE)
	orders := make(chan struct{})
	go func() {
		defer close(orders)
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			orders <- struct{}{}
		}
	}()
	null, err := os.Open(os.DevNull)
	if err != nil {
		return err
	}
	defer null.Close()

	main := 0
	reap := func() {
		for {
			var status syscall.WaitStatus
			pid, _ := syscall.Wait4(-1, &status, syscall.WNOHANG, nil)
			switch {
			case pid <= 0:
				return
			case pid == main && status.Signaled():
				fmt.Println(pid, "signal:", status.Signal())
			case pid == main:
				fmt.Println(pid, "exit status", status.ExitStatus())
			}
		}
	}
	left := func() []int {
		reap()
		return descendants(os.Getpid())
	}
	defer func() {
		freeze(left)
		kill(left)
	}()
	for {
		select {
		case <-signals:
			reap()
		case _, open := <-orders:
			if !open {
				return nil
			}
			files := []uintptr{null.Fd(), os.Stderr.Fd(), os.Stderr.Fd()}
			if main, err = syscall.ForkExec(command[0], command, &syscall.ProcAttr{Env: os.Environ(), Files: files}); err != nil {
				return fmt.Errorf("starting %s: %w", command[0], err)
			}
			fmt.Println(main)
		}
	}
}
