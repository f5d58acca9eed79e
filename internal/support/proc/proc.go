// Package proc shortens the common calls of prometheus/procfs, which parses /proc.
package proc

import "github.com/prometheus/procfs"

// Of reads one thing about a process, as in Of(pid, procfs.Proc.Stat). If the process has ended, it returns the zero value and an error.
func Of[T any](pid int, read func(procfs.Proc) (T, error)) (none T, _ error) {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return none, err
	}
	return read(p)
}

// OfHost reads one thing about the machine, as in OfHost(procfs.FS.Meminfo).
func OfHost[T any](read func(procfs.FS) (T, error)) (none T, _ error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return none, err
	}
	return read(fs)
}

// Sysctl returns the first n numbers of a setting of the kernel, such as kernel.pid_max. Those that cannot be read are zero.
func Sysctl(name string, n int) []int {
	values, _ := OfHost(func(fs procfs.FS) ([]int, error) { return fs.SysctlInts(name) })
	return append(values, make([]int, n)...)[:n]
}
