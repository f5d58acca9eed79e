package builder

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/fleetwave/fleetwave/internal/support/sandbox"
)

// keptShellIdleLife is how long a build server may hold its memory without being used.
const keptShellIdleLife = time.Hour

var errShellEnded = errors.New("the shell that keeps the build server has ended")

// A keptShell runs one build after another in a single sandbox, so that the servers which they start live on. All of them end with it.
type keptShell struct {
	commands *os.File
	// endMark begins the line that follows each command's output, and that has its exit code.
	endMark string
	codes   chan int
	cancel  context.CancelFunc
	idle    *time.Timer
	// ended is closed once the sandbox has gone, and then err says why.
	ended chan struct{}
	err   error

	mu     sync.Mutex
	output io.Writer
}

func startKeptShell(a account, dir string) (*keptShell, error) {
	input, commands, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	s := &keptShell{
		commands: commands, endMark: rand.Text(), codes: make(chan int, 1), cancel: cancel,
		idle: time.AfterFunc(keptShellIdleLife, cancel), ended: make(chan struct{}), output: io.Discard,
	}
	printed, output := io.Pipe()
	go func() {
		s.err = errShellEnded
		if err := a.reading(input).run(ctx, dir, output, output, "sh"); err != nil {
			s.err = err
		}
		input.Close()
		commands.Close()
		output.Close()
	}()
	go s.forward(bufio.NewReader(printed))
	return s, nil
}

// forward passes on what the sandbox prints, until it has ended.
func (s *keptShell) forward(printed *bufio.Reader) {
	defer close(s.ended)
	for {
		line, err := printed.ReadSlice('\n')
		if rest, isMark := bytes.CutPrefix(line, []byte(s.endMark)); !isMark {
			s.mu.Lock()
			_, _ = s.output.Write(line)
			s.mu.Unlock()
		} else if code, err := strconv.Atoi(string(bytes.TrimSpace(rest))); err == nil && len(s.codes) == 0 {
			s.codes <- code
		}
		if err == io.EOF {
			return
		}
	}
}

func (s *keptShell) setOutput(w io.Writer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.output = w
}

// run runs a command. Unless that succeeds, it stops the shell.
func (s *keptShell) run(ctx context.Context, output io.Writer, args ...string) error {
	s.idle.Stop()
	s.setOutput(output)
	defer s.setOutput(io.Discard)
	var line strings.Builder
	for _, arg := range args {
		line.WriteString("'" + strings.ReplaceAll(arg, "'", `'\''`) + "' ")
	}
	defer context.AfterFunc(ctx, s.cancel)()
	fmt.Fprintf(s.commands, "%s</dev/null; printf '\\n%s %%d\\n' $?\n", &line, s.endMark) // If this fails, the shell has ended.
	select {
	case <-s.ended:
		return s.err
	case code := <-s.codes:
		if code != 0 {
			s.stop()
			return &sandbox.ExitError{WaitStatus: syscall.WaitStatus(code << 8)}
		}
	}
	s.idle.Reset(keptShellIdleLife)
	return nil
}

// alive and stop accept nil.
func (s *keptShell) alive() bool {
	if s == nil {
		return false
	}
	select {
	case <-s.ended:
		return false
	default:
		return true
	}
}

// stop returns once all of the sandbox's processes have gone.
func (s *keptShell) stop() {
	if s != nil {
		s.cancel()
		<-s.ended
	}
}
