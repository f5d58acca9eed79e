package machine

import "time"

// noteMemory returns the memory of some processes, and keeps the peak. The caller holds mu.
//
// The builds that an agent has pinned are not its own memory, but Linux counts them in its resident set and in the high-water mark.
// So from then on only its anonymous memory counts, and the peak is the highest sample.
func (m *Machine) noteMemory(pids []int) (now int64) {
	total := func(field string) (bytes int64) {
		for _, pid := range pids {
			bytes += memoryBytes(pid, field)
		}
		return bytes
	}
	now, peak := total("VmRSS"), total("VmHWM")
	if m.pinsBuilds = m.pinsBuilds || total("VmLck") > 0; m.pinsBuilds {
		now = total("RssAnon")
		peak = now
	}
	m.peakRSSBytes = max(m.peakRSSBytes, peak)
	return now
}

// sampleMemory follows an agent's memory until its machine has ended.
func (m *Machine) sampleMemory(ended <-chan struct{}) {
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for {
		select {
		case <-ended:
			return
		case <-tick.C:
		}
		main := m.PIDs(Main)
		m.mu.Lock()
		m.noteMemory(main)
		m.mu.Unlock()
	}
}
