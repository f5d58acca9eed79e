package supervisor

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// holdDisks keeps the folders that a program writes to open until it has ended, so that their disks cannot be unmounted. At a shutdown
// systemd unmounts a `nofail` disk before it stops any program, and a program that saves as it stops may have no file open there.
func (p *program) holdDisks() {
	folders := slices.Concat(p.template.Shared, p.template.Writable)
	if c := p.template.Container; c != nil {
		for _, mount := range c.HostPaths() {
			if mount.Writable {
				folders = append(folders, mount.Path)
			}
		}
	}
	for _, folder := range folders {
		if held, err := os.OpenFile(folder, unix.O_PATH|unix.O_DIRECTORY, 0); err == nil {
			defer held.Close()
		}
	}
	<-p.grace.Done() // It ends with the program.
}
