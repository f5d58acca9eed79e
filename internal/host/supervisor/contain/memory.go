package contain

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/procfs"

	"github.com/fleetwave/fleetwave/internal/support/proc"
)

var memoryCgroups = sync.OnceValue(func() []*cgroup { return enclosing("memory", v2) })

// Memory returns how many bytes this process and its containers may have in all, and how many of those can still be had without
// swapping. Each is the least that the machine or any enclosing cgroup allows. Both are zero if they are unknown.
func Memory() (total, available int64) {
	info, _ := proc.OfHost(procfs.FS.Meminfo)
	if info.MemTotalBytes == nil || info.MemAvailableBytes == nil {
		return 0, 0
	}
	return memoryWithin(memoryCgroups(), int64(*info.MemTotalBytes), int64(*info.MemAvailableBytes))
}

func memoryWithin(cgroups []*cgroup, total, available int64) (int64, int64) {
	machine := total
	for _, c := range cgroups {
		for _, file := range []string{"memory.max", "memory.high", "memory.limit_in_bytes"} {
			if limit := int64(c.number(file)); limit > 0 && limit < machine {
				total, available = min(total, limit), min(available, max(limit-c.memoryInUse(), 0))
			}
		}
	}
	return total, available
}

// memoryInUse leaves out the page cache, which the kernel takes back by itself.
func (c *cgroup) memoryInUse() int64 {
	used, prefix := int64(c.number("memory.current")), ""
	if used == 0 {
		used, prefix = int64(c.number("memory.usage_in_bytes")), "total_"
	}
	stat, _ := os.ReadFile(filepath.Join(c.path, "memory.stat"))
	for line := range strings.Lines(string(stat)) {
		if name, value, _ := strings.Cut(strings.TrimSpace(line), " "); name == prefix+"active_file" || name == prefix+"inactive_file" {
			cached, _ := strconv.ParseInt(value, 10, 64)
			used -= cached
		}
	}
	return used
}
