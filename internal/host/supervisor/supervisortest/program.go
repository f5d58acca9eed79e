// Package supervisortest has what tests of real switches need: a small server to run, and clients that load it.
package supervisortest

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// The ways in which the program can misbehave.
const (
	Crashes        = "crashes"
	NeverReady     = "never-ready"
	Sick           = "sick"
	IgnoresSIGTERM = "ignores-sigterm"
	DiesOnSIGTERM  = "dies-on-sigterm"
	// ShutsItsSocket calls shutdown on its inherited socket when it is signalled.
	ShutsItsSocket = "shuts-its-socket"
	// HasChild starts a process that outlives it if it can. /child gives its id.
	HasChild = "has-child"
	// WaitsForFile does not listen until its folder has a file named "go".
	WaitsForFile = "waits-for-file"
	// AsksForTime asks its supervisor for an hour to start in.
	AsksForTime = "asks-for-time"
	// Hides keeps its open files from any process that may not trace all others.
	Hides = "hides"
)

// Command runs the test's own binary as a server that answers with its name. TestMain must call RunProgram.
func Command(name string, habits ...string) []string {
	self, err := os.Executable()
	if err != nil {
		panic(err)
	}
	return append([]string{self, "program", name}, habits...)
}

// RunProgram does not return if this process was started by Command.
func RunProgram() {
	if len(os.Args) < 3 || os.Args[1] != "program" {
		return
	}
	has := func(habit string) bool { return slices.Contains(os.Args[3:], habit) }
	if err := serve(os.Args[2], has); err != nil {
		fmt.Println(err)
		os.Exit(3)
	}
	syscall.Exit(0) // os.Exit takes a second under the race detector
}

func serve(name string, has func(string) bool) error {
	fmt.Println(name, "is starting")
	if has(Crashes) {
		return fmt.Errorf("%s crashes", name)
	}
	if has(Hides) {
		_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_DUMPABLE, 0, 0)
	}
	if has(AsksForTime) {
		if err := notify(fmt.Sprint("EXTEND_TIMEOUT_USEC=", time.Hour.Microseconds())); err != nil {
			return err
		}
	}
	for has(NeverReady) || has(WaitsForFile) && !exists("go") {
		time.Sleep(5 * time.Millisecond)
	}
	stop := make(chan os.Signal, 1)
	if has(IgnoresSIGTERM) {
		signal.Ignore(syscall.SIGTERM)
	} else if !has(DiesOnSIGTERM) {
		signal.Notify(stop, syscall.SIGTERM)
	}
	mux := routes(name, has(Sick))
	if has(HasChild) {
		child := exec.Command("sleep", "300")
		if err := child.Start(); err != nil {
			return err
		}
		fmt.Println(name, "has child", child.Process.Pid)
		mux.HandleFunc("/child", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, child.Process.Pid) })
	}
	listener, err := listen()
	if err != nil {
		return err
	}
	fmt.Println(name, "is listening")

	// Server.Shutdown hangs up on idle clients, and one may be sending a request just then. This lets each finish.
	var open sync.WaitGroup
	var leaving atomic.Bool
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if leaving.Load() {
				w.Header().Set("Connection", "close")
			}
			mux.ServeHTTP(w, r)
		}),
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateNew {
				open.Add(1)
			} else if state == http.StateClosed || state == http.StateHijacked {
				open.Done()
			}
		},
	}
	go func() {
		<-stop
		leaving.Store(true)
		if raw, err := listener.(*net.TCPListener).SyscallConn(); err == nil && has(ShutsItsSocket) {
			raw.Control(func(fd uintptr) { syscall.Shutdown(int(fd), syscall.SHUT_RDWR) })
		}
		listener.Close()
	}()
	_ = server.Serve(listener)
	open.Wait()
	return nil
}

func listen() (net.Listener, error) {
	if os.Getenv("LISTEN_FDS") == "" {
		return net.Listen("tcp", "127.0.0.1:"+os.Getenv("PORT"))
	}
	if os.Getenv("LISTEN_PID") != fmt.Sprint(os.Getpid()) {
		return nil, fmt.Errorf("LISTEN_PID is not this process")
	}
	if err := notify("STATUS=well\nREADY=1\n"); err != nil {
		return nil, err
	}
	inherited := os.NewFile(3, "socket")
	defer inherited.Close()
	return net.FileListener(inherited)
}

func notify(message string) error {
	conn, err := net.Dial("unixgram", os.Getenv("NOTIFY_SOCKET"))
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = fmt.Fprint(conn, message)
	return err
}

func routes(name string, startsSick bool) *http.ServeMux {
	var sick, moved atomic.Bool
	sick.Store(startsSick)
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		fmt.Fprint(w, name, string(body))
	})
	mux.HandleFunc("/health", func(w http.ResponseWriter, r *http.Request) {
		if sick.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if moved.Load() {
			http.Redirect(w, r, "https://shop.test/", http.StatusMovedPermanently)
		}
	})
	mux.HandleFunc("/move", func(http.ResponseWriter, *http.Request) { moved.Store(true) })
	mux.Handle("/elsewhere", http.RedirectHandler("https://shop.test/", http.StatusMovedPermanently))
	mux.HandleFunc("/client", func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, name, " ", r.RemoteAddr) })
	mux.HandleFunc("/die", func(http.ResponseWriter, *http.Request) { syscall.Exit(3) })
	mux.HandleFunc("/sicken", func(http.ResponseWriter, *http.Request) { sick.Store(true) })
	mux.HandleFunc("/recover", func(http.ResponseWriter, *http.Request) { sick.Store(false) })
	mux.HandleFunc("/self", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, "pid %d\nuid %d\n%s\n", os.Getpid(), os.Getuid(),
			strings.Join(append(os.Args[1:], os.Environ()...), "\n"))
	})
	mux.HandleFunc("/read", func(w http.ResponseWriter, r *http.Request) {
		text, err := os.ReadFile(r.URL.RawQuery)
		fmt.Fprint(w, string(text), err)
	})
	mux.HandleFunc("/dial", func(w http.ResponseWriter, r *http.Request) {
		conn, err := net.Dial("unix", r.URL.RawQuery)
		if err == nil {
			defer conn.Close()
			_, err = conn.Read(make([]byte, 1))
		}
		fmt.Fprint(w, err)
	})
	mux.HandleFunc("/upgrade", func(w http.ResponseWriter, _ *http.Request) {
		conn, buffered, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer conn.Close()
		fmt.Fprint(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: echo\r\n\r\n")
		_, _ = io.Copy(conn, buffered)
	})
	return mux
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
