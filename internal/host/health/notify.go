package health

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// A Notifier is the socket on which a program says that it is ready, as sd_notify(3) does.
type Notifier struct {
	// Name is for $NOTIFY_SOCKET. It is an abstract name, so that a program can reach it as any user.
	Name string
	conn *net.UnixConn
}

// NewNotifier opens a socket with a new name.
func NewNotifier() (*Notifier, error) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		closed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_PASSCRED, 1) })
		return errors.Join(closed, err)
	}}
	name := "@fleetwave/notify/" + rand.Text()
	conn, err := config.ListenPacket(context.Background(), "unixgram", name)
	if err != nil {
		return nil, err
	}
	return &Notifier{Name: name, conn: conn.(*net.UnixConn)}, nil
}

// Close closes the socket.
func (n *Notifier) Close() { n.conn.Close() }

// AwaitReady reports whether a process of the given user sent READY=1 before the context ended. Later messages are read
// and dropped until Close, because a program that goes on sending them would otherwise block.
func (n *Notifier) AwaitReady(ctx context.Context, uid uint32) bool {
	ready, markReady := context.WithCancel(ctx)
	go func() {
		defer markReady()
		message, control := make([]byte, 4096), make([]byte, unix.CmsgSpace(unix.SizeofUcred))
		for {
			size, controlSize, _, _, err := n.conn.ReadMsgUnix(message, control)
			if err != nil {
				return
			}
			if sentBy(control[:controlSize], uid) && slices.Contains(strings.Split(string(message[:size]), "\n"), "READY=1") {
				markReady()
			}
		}
	}()
	<-ready.Done()
	return ctx.Err() == nil
}

func sentBy(control []byte, uid uint32) bool {
	messages, err := unix.ParseSocketControlMessage(control)
	if err != nil || len(messages) == 0 {
		return false
	}
	sender, err := unix.ParseUnixCredentials(&messages[0])
	// A program started as root may have become another user by now.
	return err == nil && (sender.Uid == uid || uid == 0)
}
