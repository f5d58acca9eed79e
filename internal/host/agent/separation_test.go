package agent

import (
	"os"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestARootAgentThatCannotHideProgramsFromEachOtherNeedsTrust(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	if lacks, err := checkPrivacy(false); err != nil || lacks != nil {
		t.Fatalf("with every right it gets %v and %v", lacks, err)
	}
	runtime.LockOSThread() // The thread ends with the test, and only it loses the right to mount.
	header, rights := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	check(unix.Capget(&header, &rights[0]))
	rights[0].Effective &^= 1 << unix.CAP_SYS_ADMIN
	check(unix.Capset(&header, &rights[0]))
	if _, err := checkPrivacy(false); err == nil || !strings.Contains(err.Error(), "--trust-programs") {
		t.Errorf("without trust it gets %v", err)
	}
	if lacks, err := checkPrivacy(true); err != nil || len(lacks) != 1 {
		t.Errorf("with trust it gets %v and %v", lacks, err)
	}
}
