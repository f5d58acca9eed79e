package volume

import (
	"os"
	"path/filepath"
)

// HasFilesInDataFolder reports whether a program's files lie inside the agent's data folder, where versions before 0.4.0 put them.
// Emptying that folder would delete them. They move out at the next start with no program running.
func (k *Keeper) HasFilesInDataFolder() bool {
	folders, _ := filepath.Glob(filepath.Join(k.DataDir, usersName, "*.home"))
	if !k.linksHaveOwnDisk() {
		services, _ := os.ReadDir(filepath.Join(k.DataDir, volumesName))
		for _, service := range services {
			folders = append(folders, filepath.Join(k.DataDir, volumesName, service.Name()))
		}
	}
	for _, folder := range folders {
		if isDir(folder) && !IsEmpty(folder) {
			return true
		}
	}
	return false
}
