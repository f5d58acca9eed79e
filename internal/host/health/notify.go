package health

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fleetwave/fleetwave/internal/support/wait"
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

// A Notice is what a starting program has said.
type Notice struct {
	Ready bool
	// Extend is how long from now it may take to say more.
	Extend time.Duration
}

// Notices returns what the processes of a user say, until the context ends. Later messages are read and dropped until Close,
// because a program that goes on sending them would otherwise block.
func (n *Notifier) Notices(ctx context.Context, uid uint32) <-chan Notice {
	notices := make(chan Notice)
	go func() {
		message, control := make([]byte, 4096), make([]byte, unix.CmsgSpace(unix.SizeofUcred))
		for {
			size, controlSize, _, _, err := n.conn.ReadMsgUnix(message, control)
			if err != nil {
				return
			}
			if notice := parseNotice(string(message[:size])); notice != (Notice{}) && sentBy(control[:controlSize], uid) {
				wait.Send(ctx, notices, notice)
			}
		}
	}()
	return notices
}

// maxExtension is longer than any rollout may take.
const maxExtension = 24 * time.Hour

func parseNotice(message string) (notice Notice) {
	for line := range strings.SplitSeq(message, "\n") {
		if digits, ok := strings.CutPrefix(line, "EXTEND_TIMEOUT_USEC="); ok {
			micros, _ := strconv.ParseUint(digits, 10, 64)
			notice.Extend = time.Duration(min(micros, uint64(maxExtension.Microseconds()))) * time.Microsecond
		}
		notice.Ready = notice.Ready || line == "READY=1"
	}
	return notice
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
