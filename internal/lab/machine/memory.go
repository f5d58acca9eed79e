package machine

import "path/filepath"

// MemoryDir is a folder on a memory file system, for what the sandbox's machines would lose with their power. It is
// removed with the scratch folder.
func (s Sandbox) MemoryDir() string {
	return "/dev/shm/fleetwave-" + filepath.Base(s.Scratch) + "-memory"
}
