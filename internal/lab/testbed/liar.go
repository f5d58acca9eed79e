package testbed

import "errors"

// Lie has the node serve wrong bytes to its peers.
func (n *Node) Lie() (stop func() error, err error) {
	return nil, errors.New("the lab cannot do this yet")
}
