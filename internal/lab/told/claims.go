package told

// claims says who has a standing order about each host, such as a pin. Two operators' orders both stand.
type claims map[string]*hostClaims

type hostClaims struct {
	by map[string]bool
	// given counts all orders so far. If there have been several, and authorsLost is set, it is unknown which of them stand.
	given       int
	authorsLost bool
}

func (c claims) of(host string) *hostClaims {
	if c[host] == nil {
		c[host] = &hostClaims{by: map[string]bool{}}
	}
	return c[host]
}

func (c claims) add(host, operator string) {
	c.of(host).by[operator] = true
	c.of(host).given++
}

// end follows a confirmed order to end those about one host. It ends only the operator's own, if there is one and the order is not for
// all. It reports whether any stands afterwards, and whether that is known.
func (c claims) end(host, operator string, all bool) (stands, known bool) {
	h := c.of(host)
	if h.by[operator] && !all {
		delete(h.by, operator)
	} else {
		clear(h.by)
	}
	return len(h.by) > 0, all || !h.authorsLost || h.given <= 1
}

// restored follows a restore, which keeps an order that the goal shows, but may lose whose it is.
func (c claims) restored() {
	for _, h := range c {
		h.authorsLost = true
	}
}
