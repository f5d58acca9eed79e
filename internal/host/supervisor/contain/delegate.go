package contain

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// In version 2 only the machine's root cgroup may both have processes and pass controllers on. A host that is a container sees an ordinary cgroup
// at the top, with the agent in it. So its processes are first moved to a cgroup below, as container engines do when they run in a container.

// hostCgroup is the name of that cgroup. It has no limits of its own.
const hostCgroup = "fleetwave-host"

// maxMoves bounds the rounds of moving, since processes may be forking meanwhile.
const maxMoves = 100

// passOn lets the cgroups below this one use a controller.
func (c *cgroup) passOn(controller string) error {
	err := errors.New("its processes fork faster than they can be moved")
	for range maxMoves {
		if stuck := c.moveProcessesDown(); stuck != nil {
			return stuck
		}
		// With processes left, the kernel would accept some controllers, and then allow no further cgroups.
		if len(c.processesInTheWay()) > 0 {
			continue
		}
		if err = c.set("cgroup.subtree_control", "+"+controller); !errors.Is(err, unix.EBUSY) {
			return err
		}
	}
	return fmt.Errorf("%s: %w", c.path, err)
}

// processesInTheWay returns the cgroup's own processes, unless it is the machine's root, which alone has no type.
func (c *cgroup) processesInTheWay() []string {
	if _, err := os.Stat(filepath.Join(c.path, "cgroup.type")); err != nil {
		return nil
	}
	text, _ := os.ReadFile(filepath.Join(c.path, "cgroup.procs"))
	return strings.Fields(string(text))
}

// canPassOn returns an error if a process is in the way that cannot be named from here.
func (c *cgroup) canPassOn() error {
	for _, pid := range c.processesInTheWay() {
		if number, _ := strconv.Atoi(pid); number == 0 {
			return fmt.Errorf("%s has a process from outside this container, and so cannot pass controllers on: give the container a cgroup of its own", c.path)
		}
	}
	return nil
}

func (c *cgroup) moveProcessesDown() error {
	if err := c.canPassOn(); err != nil {
		return err
	}
	below := &cgroup{filepath.Join(c.path, hostCgroup)}
	for _, pid := range c.processesInTheWay() {
		if err := os.Mkdir(below.path, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		if err := below.set("cgroup.procs", pid); err != nil && !errors.Is(err, unix.ESRCH) {
			return fmt.Errorf("moving process %s out of %s, which has to be empty: %w", pid, c.path, err)
		}
	}
	return nil
}
