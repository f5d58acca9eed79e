package sandbox

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"runtime"

	"golang.org/x/sys/unix"
)

// A Network says which network a command with Namespaces has.
type Network int

const (
	// SharedNetwork is the machine's own, with every server that another command has started.
	SharedNetwork Network = iota
	// NoNetwork reaches nothing.
	NoNetwork
	// OwnNetwork has a loopback and ports of its own, which nothing outside can reach. The program pasta passes on its connections to
	// other machines, and to the TCP ports that the machine itself listens on at loopback. See CheckOwnNetwork.
	OwnNetwork
)

const (
	resolverFile = "/etc/resolv.conf"
	// forwardedResolver is the address at which pasta answers for a resolver on the machine's loopback.
	forwardedResolver = "169.254.0.53"
)

// CheckOwnNetwork returns an error if OwnNetwork cannot be used on this machine.
func CheckOwnNetwork(ctx context.Context) error {
	return Command{Args: []string{"true"}, Dir: "/", Namespaces: &Namespaces{Network: OwnNetwork}}.Run(ctx, nil, nil, nil)
}

// open runs in the reaper, and returns the command's network namespace, or nil for the machine's. The reaper stays in the machine's.
func (n Network) open() (namespace *os.File, err error) {
	if n == SharedNetwork {
		return nil, nil
	}
	made := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		err := unix.Unshare(unix.CLONE_NEWNET)
		if err == nil {
			namespace, err = os.Open("/proc/thread-self/ns/net")
		}
		made <- err
	}()
	if err := <-made; err != nil {
		return nil, fmt.Errorf("making a network namespace: %w", err)
	}
	if n == NoNetwork {
		return namespace, nil
	}
	// Once it is ready, pasta goes into the background. It ends with the reaper's PID namespace. For a datagram that leaves, it opens
	// the sender's port on the machine. So the machine's UDP ports may be another command's, and are not passed on.
	pasta := exec.Command("pasta", "--quiet", "--config-net", "--runas", "0", "--netns", "/proc/self/fd/3", "--no-netns-quit", "--no-map-gw",
		"--tcp-ports", "none", "--udp-ports", "none", "--tcp-ns", "auto", "--udp-ns", "none")
	settings, _ := os.ReadFile(resolverFile)
	forwarded := withForwardedResolver(settings)
	if forwarded != nil {
		pasta.Args = append(pasta.Args, "--dns-forward", forwardedResolver)
	}
	pasta.ExtraFiles = []*os.File{namespace}
	if output, err := pasta.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("running pasta: %w: %s", err, bytes.TrimSpace(output))
	}
	if forwarded != nil {
		if err := showResolver(forwarded); err != nil {
			return nil, fmt.Errorf("replacing %s: %w", resolverFile, err)
		}
	}
	return namespace, nil
}

var nameserverLine = regexp.MustCompile(`(?m)^nameserver[ \t]+(\S+)`)

// withForwardedResolver returns the settings that the command needs if the machine's resolver is on loopback, as that of systemd is.
// Otherwise it returns nil.
func withForwardedResolver(settings []byte) (changed []byte) {
	changed = nameserverLine.ReplaceAllFunc(settings, func(line []byte) []byte {
		if address, _ := netip.ParseAddr(string(nameserverLine.FindSubmatch(line)[1])); address.IsLoopback() {
			return []byte("nameserver " + forwardedResolver)
		}
		return line
	})
	if bytes.Equal(changed, settings) {
		return nil
	}
	return changed
}

// showResolver mounts other settings over the resolver's. The mount keeps the file.
func showResolver(settings []byte) error {
	file, err := os.CreateTemp("/tmp", "resolv")
	if err != nil {
		return err
	}
	defer file.Close()
	defer os.Remove(file.Name())
	if _, err = file.Write(settings); err == nil {
		err = file.Chmod(0o644)
	}
	if err != nil {
		return err
	}
	return unix.Mount(file.Name(), resolverFile, "", unix.MS_BIND, "")
}
