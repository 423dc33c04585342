package main

import (
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

// upgrading is set while some node runs the program that -from names.
var upgrading atomic.Bool

// rollingUpgrade is the first fault of a cluster that the earlier program has founded. It follows docs/operating/operations.md.
var rollingUpgrade = &fault{"rolling upgrade", stall, p(40, 45, 90), 0, func(b *blow) {
	order, hadJournals := members(""), journaling() // From cluster version 4 on it has.
	b.dice.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	for _, n := range order {
		must(90, "safe-to-stop", n.id, "--wait", "5m")
		if !hadJournals && journaling() {
			broken(90, "a storage node keeps a journal while %s has the earlier program", n)
		}
		end(syscall.SIGTERM, n)
		record("upgraded", n.name)
		n.upgraded = true
		revive(n)
		settle()
		sleep(2)
	}
	if upgrading.Store(false); !within(time.Minute, journaling) {
		broken(90, "a minute after the upgrade no storage node keeps a journal: %v", command("status", "--all"))
	}
}}

func journaling() bool {
	return slices.ContainsFunc(members("store"), func(n *node) bool { return len(n.journals()) > 0 })
}

func (n *node) program() string {
	if upgrading.Load() && !n.upgraded {
		return *fromProgram
	}
	return filepath.Join(*work, "node")
}

func operatorsProgram() string {
	if upgrading.Load() {
		return *fromProgram
	}
	return filepath.Join(*work, "tern")
}
