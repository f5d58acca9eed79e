package launcher

import (
	"encoding/json"
	"os"
	"syscall"
)

// A Link is an agent's end of the launcher, or of the one that this process will become. It is safe for concurrent use.
type Link struct {
	Launch
	pipe *os.File // nil if there is no launcher
}

// Launched reports whether this agent has a launcher.
func (l *Link) Launched() bool { return l.pipe != nil }

// Progress says that the agent's control loop has turned. It may block.
func (l *Link) Progress() { _ = l.send(message{}) }

// Proved says that an agent on trial has been given a permit.
func (l *Link) Proved() { _ = l.send(message{Proved: true}) }

func (l *Link) send(m message) error {
	if l.pipe == nil {
		return nil
	}
	return json.NewEncoder(l.pipe).Encode(m)
}

// HandOver ends this agent at once, as a crash would, and has another started. It returns only if it fails.
func (l *Link) HandOver(h Handover) error {
	if l.pipe == nil {
		return syscall.Exec(selfPath, os.Args, append(os.Environ(), envOf(handoverEnv, h)))
	}
	if err := l.send(message{Handover: &h}); err != nil {
		return err
	}
	os.Exit(0)
	return nil
}
