package volume

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// Version 0.4.0 gave a program the home of the user that it ran as. A service that it has run, or that it may run after a rollback of the
// agent, must have that same folder as its data, even while it is empty. Otherwise there would be two, and each version would hide one.

// KeepAccountHome makes the home of a run.user, or of an agent without root, the service's home that is data. It does nothing if the
// service has a home here already. Only a service that has had that home may share it with another.
func (k *Keeper) KeepAccountHome(service, userName string, hasHadIt bool) {
	home := k.formerAccountHome(userName)
	if home.Path == "" || k.KeepsHome(service, nil) || k.hasOwnHome(service) || !hasHadIt && k.isKeptHome(home.Path) {
		return
	}
	k.unrecorded.Store(service, home.Path) // findDataHome records it, or refuses the start.
}

// hasOwnHome reports whether a home that Fleetwave has made for the service is in use, even without its record.
func (k *Keeper) hasOwnHome(service string) bool {
	if UsersDir(k.DataDir) != "" {
		return isUsed(k.usualHome(k.keepIDs(service)))
	}
	found, err := volume{k, service, namedHome}.candidates()
	return err != nil || slices.ContainsFunc(found, func(r *record) bool { return isUsed(r.Path) })
}

// isKeptHome reports whether some service has the home of one of the machine's users as its data.
func (k *Keeper) isKeptHome(path string) bool {
	records := k.accountHomeFile("")
	entries, _ := os.ReadDir(records)
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		known, _ := readRecord(filepath.Join(records, entry.Name()))
		return known != nil && known.Path == path
	})
}

// checkOneHome returns an error if the user of an account's home has also written to the service's own. Version 0.5.0 left both
// after a rollback of the agent.
func (k *Keeper) checkOneHome(service string, id uint32, accountHome, userID string) error {
	own := k.usualHome(id)
	if UsersDir(k.DataDir) == "" {
		known, _ := readRecord(volume{k, service, namedHome}.recordFile())
		if known == nil {
			return nil
		}
		own = known.Path
	}
	if info, err := os.Stat(own); err != nil || fmt.Sprint(ownerOf(info)) != userID || isSameFile(own, accountHome) || !HasKeptFiles(own) {
		return nil
	}
	return fmt.Errorf("both %s and %s have the service's files: gather them in the second, and move the first away", own, accountHome)
}
