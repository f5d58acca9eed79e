package supervisor

import (
	"maps"
	"net"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// The supervisor sends the agent copies of its fronts' sockets whenever those change, attached to a state. Each batch replaces the last.
// It begins with a file that means nothing, so that there can be a batch of no sockets.

// maxFiles is the most that the kernel passes in one message.
const maxFiles = 253

// newSockets returns a batch if the agent's is out of date. The caller holds mu, and closes the files.
func (s *supervisor) newSockets(agent *session) (batch []*os.File) {
	if agent.fronts != nil && maps.Equal(agent.fronts, s.fronts) {
		return nil
	}
	filler, err := os.Open(os.DevNull)
	if err != nil {
		return nil
	}
	agent.fronts, batch = maps.Clone(s.fronts), []*os.File{filler}
	for _, front := range s.fronts {
		if len(batch) == maxFiles {
			break
		}
		if socket, err := front.File(); err == nil {
			batch = append(batch, socket)
		}
	}
	return batch
}

// writeWithFiles writes a message with the files attached, and closes them.
func writeWithFiles(conn *net.UnixConn, message []byte, files []*os.File) error {
	defer closeAll(files)
	if len(files) > 0 {
		if _, _, err := conn.WriteMsgUnix(message[:1], unix.UnixRights(numbersOf(files)...), nil); err == nil {
			message = message[1:]
		}
	}
	_, err := conn.Write(message)
	return err
}

// numbersOf avoids File.Fd, which may make a socket block for all who share it.
func numbersOf(files []*os.File) (fds []int) {
	for _, file := range files {
		if raw, err := file.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { fds = append(fds, int(fd)) })
		}
	}
	return fds
}

func closeAll(files []*os.File) {
	for _, file := range files {
		file.Close()
	}
}

// keptSockets are the agent's copies. They are bare numbers, because Go's poller would wake for every client.
type keptSockets struct {
	fds []int
}

func (k *keptSockets) replace(fds []int) {
	for _, fd := range k.fds {
		unix.Close(fd)
	}
	k.fds = fds
}

// A socketKeeper reads from a supervisor, and keeps the sockets that come with its states.
type socketKeeper struct {
	conn *net.UnixConn
	kept *keptSockets
}

func (r socketKeeper) Read(p []byte) (int, error) {
	control := make([]byte, unix.CmsgSpace(4*maxFiles))
	n, controlBytes, _, _, err := r.conn.ReadMsgUnix(p, control)
	if err != nil {
		return 0, err
	}
	messages, _ := unix.ParseSocketControlMessage(control[:controlBytes])
	for message := range slices.Values(messages) {
		if fds, _ := unix.ParseUnixRights(&message); len(fds) > 0 {
			unix.Close(fds[0])
			r.kept.replace(fds[1:])
		}
	}
	return n, nil
}
