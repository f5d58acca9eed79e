package sandbox

import (
	"net"
	"testing"
)

func TestBugM33ACommandReachesAHiddenSocket(t *testing.T) {
	hidden := t.TempDir()
	listener, err := net.Listen("unix", hidden+"/s")
	if err != nil {
		t.Skip(err)
	}
	defer listener.Close()
	command := Command{
		Args: []string{"/usr/bin/python3", "-c", "import socket, sys; socket.socket(socket.AF_UNIX).connect(sys.argv[1])", hidden + "/s"},
		Dir:  "/", Files: &Files{Read: []string{"/"}, Hidden: []string{hidden}},
	}
	if command.Run(t.Context(), nil, nil, nil) == nil {
		t.Error("it has connected")
	}
}
