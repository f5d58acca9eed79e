package portguard

// HasLastingClaims reports whether a folder has a record of some ports as an owner's.
func HasLastingClaims(dir, owner string) bool { return len((&Table{dir: dir}).lasting(owner)) > 0 }
