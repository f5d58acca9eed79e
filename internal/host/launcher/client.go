package launcher

import (
	"encoding/json"
	"os"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// A Client is an agent's end of the launcher, or of the one that this process will become. It is safe for concurrent use.
type Client struct {
	Launch
	pipe *os.File // nil if there is no launcher
}

// Launched reports whether this agent has a launcher.
func (c *Client) Launched() bool { return c.pipe != nil }

// Progress says that the agent's control loop has turned. It may block.
func (c *Client) Progress() { _ = c.send(message{}) }

// Proved says that an agent on trial has been given a permit.
func (c *Client) Proved() { _ = c.send(message{Proved: true}) }

func (c *Client) send(m message) error {
	if c.pipe == nil {
		return nil
	}
	return json.NewEncoder(c.pipe).Encode(m)
}

// HandOver ends this agent at once, as a crash would, and has another started. It returns only if it fails.
func (c *Client) HandOver(h Handover) error {
	if c.pipe == nil {
		return syscall.Exec(selfPath, os.Args, append(os.Environ(), envOf(handoverEnv, h)))
	}
	if err := c.send(message{Handover: &h}); err != nil {
		return err
	}
	if h.Stuck {
		letGoOfFiles()
	}
	os.Exit(0)
	return nil
}

// letGoOfFiles does what the kernel does only once a process's last thread has ended. The launcher's pipe goes last, since that starts the
// next agent. Each number stays taken, so that a goroutine which is still running gets an error, and not another's file.
func letGoOfFiles() {
	useless, err := unix.Open("/", unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	open, _ := os.ReadDir("/proc/self/fd")
	for _, entry := range open {
		fd, _ := strconv.Atoi(entry.Name())
		target, _ := os.Readlink("/proc/self/fd/" + entry.Name())
		if isRuntimes := strings.HasPrefix(target, "anon_inode:"); fd > pipeFD && !isRuntimes {
			_ = unix.Dup3(useless, fd, unix.O_CLOEXEC)
		}
	}
	_ = unix.Dup3(useless, pipeFD, unix.O_CLOEXEC)
}
