package load

import "github.com/terntables/tern/internal/app/bench/fleet"

// Readings returns how many of a device's first readings are all acknowledged, and how many have been sent. It may be called during a run.
func (ws *Writers) Readings(d fleet.Device) (acknowledged, begun int64) {
	w := &ws.each[d.Writer()]
	return w.acknowledged(d), w.begun(d)
}

// Active returns how many of the writers have a device.
func (ws *Writers) Active() (n int) {
	for i := range ws.each {
		if !ws.each[i].stream.Empty() {
			n++
		}
	}
	return n
}
