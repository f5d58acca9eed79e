package consensus

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/hashicorp/go-hclog"
)

// Raft repeats itself many times a second while a peer is down.
const repeatLogAfter = 30 * time.Second

// raftLogger passes Raft's messages to slog at one level lower, because what Raft calls an error, such as an
// unreachable peer, is routine here.
func raftLogger(log *slog.Logger) hclog.Logger {
	l := hclog.NewInterceptLogger(&hclog.LoggerOptions{Output: io.Discard, Level: hclog.Off})
	l.RegisterSink(&logSink{log: log, said: map[string]time.Time{}})
	return l
}

type logSink struct {
	log  *slog.Logger
	mu   sync.Mutex
	said map[string]time.Time
}

func (s *logSink) Accept(_ string, from hclog.Level, message string, args ...any) {
	level := slog.LevelDebug
	if from >= hclog.Error {
		level = slog.LevelWarn
	} else if from == hclog.Warn {
		level = slog.LevelInfo
	}
	if level > slog.LevelDebug && s.repeats(message) {
		level = slog.LevelDebug
	}
	if !s.log.Enabled(context.Background(), level) {
		return
	}
	plain := make([]any, len(args))
	for i, arg := range args {
		if f, ok := arg.(hclog.Format); ok {
			plain[i] = fmt.Sprintf(fmt.Sprint(f[0]), f[1:]...)
		} else {
			plain[i] = fmt.Sprint(arg)
		}
	}
	s.log.Log(context.Background(), level, "raft: "+message, plain...)
}

func (s *logSink) repeats(message string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at, ok := s.said[message]; ok && time.Since(at) < repeatLogAfter {
		return true
	}
	s.said[message] = time.Now()
	return false
}
