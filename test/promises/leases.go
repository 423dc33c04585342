package main

import (
	"log"
	"syscall"
)

// longLeases starts servers with a lease just over the default, which the masters wait out. Only the goroutine that deals the faults uses it.
var longLeases bool

// withLongLeases deals a fault whose case is a server that pauses for seconds and keeps its tablets. By default that one is evicted for its silence.
func withLongLeases(deal func(*blow)) func(*blow) {
	restart := func(long bool) {
		longLeases = long
		for _, n := range members("server") {
			end(syscall.SIGTERM, n)
			revive(n)
			settle()
		}
	}
	return func(b *blow) {
		restart(true)
		sleep(1) // Until watchFences has seen those restarts.
		fenced, evicted := fences.Load(), fencesFor(silent)
		deal(b)
		revive(members("")...)
		sleep(1)
		if settle(); fencesFor(silent) > evicted {
			broken(275, "a server with a long lease was evicted for its silence")
		} else if fences.Load() == fenced {
			count("pauses that a long lease outlasted", 275)
			log.Print("    no server was fenced")
		}
		if b.after != nil {
			b.after()
		}
		b.after = nil
		restart(false)
	}
}
