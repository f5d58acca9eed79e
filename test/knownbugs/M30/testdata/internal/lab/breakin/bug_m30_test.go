package breakin

import (
	"testing"
)

func TestBugM30AProgramReadsAnothersTemporaryFile(t *testing.T) {
	h := newSharedHost(t)
	h.shipPython("victim", "", `
import atexit, signal, sys
path = "/tmp/orders-%d" % os.getpid()
open(path, "w").close()
atexit.register(os.remove, path), signal.signal(signal.SIGTERM, lambda *_: sys.exit())
tell("path", path)`)
	h.shipPython("thief", "", `tell("read", str(os.access(hear("path"), os.R_OK)))`)
	if h.await("read") == "True" {
		t.Error("it can read the file")
	}
}
