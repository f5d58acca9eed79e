package volume

import (
	"os"
	"path/filepath"
	"slices"
)

// HasFilesInDataFolder reports whether a program's files lie inside the agent's data folder, where versions before 0.4.0 put them.
// Emptying that folder would delete them. Most move out at the next start with no program running.
func (k *Keeper) HasFilesInDataFolder() bool {
	users := filepath.Join(k.DataDir, usersName)
	homeHasFiles := func(id uint32) bool { return isDir(HomeIn(users, id)) && HasKeptFiles(HomeIn(users, id)) }
	if slices.ContainsFunc(usersWithHomes(users), homeHasFiles) {
		return true
	}
	volumes := filepath.Join(k.DataDir, volumesName)
	services, _ := os.ReadDir(volumes)
	return !k.linksHaveOwnDisk() && slices.ContainsFunc(services, func(service os.DirEntry) bool {
		return service.IsDir() && !IsEmpty(filepath.Join(volumes, service.Name()))
	})
}
