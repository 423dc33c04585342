package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

// strike deals one fault, undoes it, and waits until the cluster has recovered.
func strike(f *fault, seed uint64) {
	b := &blow{fault: f, dice: rand.New(rand.NewPCG(seed, 0)), leader: awaitServed(), began: now()}
	log.Print("fault: ", f.name)
	begin(b)
	f.deal(b)
	sleep(f.seconds)
	revive(members("")...)
	ended := now()
	if settle(); slices.ContainsFunc(lapsesSoFar(), func(l lapse) bool { return l.from >= b.began }) {
		readsGoOn()
		stampsGoOn(ended)
		noteCounted(b.began)
	}
	if b.after != nil {
		b.after()
	}
	if f.limit == stall {
		ended = now()
	}
	finish(b, ended, strings.TrimSuffix(f.name+": "+joined(b.struck, (*node).String), ": "))
	watchCalm(3.5) // test/outside puts a wait down to a fault for three seconds more.
}

// settle waits until every node has joined, and every tablet is served.
func settle() {
	limit := now() + time.Minute
	for _, n := range members("") {
		if !within(limit-now(), func() bool {
			if !n.running() {
				sleep(1)
				revive(n) // As its service would. If it should not have ended, start has said so.
			}
			return n.healthy()
		}) {
			broken(46, "%s has not rejoined a minute after the fault, and is restarted by hand", n)
			n.dumpStacks()
			kill(n)
			revive(n)
		}
	}
	awaitServed()
}

// awaitServed returns the leading master.
func awaitServed() (leader *node) {
	var why any
	served := func() bool {
		ctx, cancel := limited(3 * time.Second)
		defer cancel()
		status, err := anyClient().Status(ctx)
		if why = err; err == nil {
			why = fmt.Sprint(status.Unserved, " tablets are not served: ", status.Notes)
			giveUpAwaitedDisks(status.Needs)
			for _, n := range members("master") {
				if n.id == status.Leader {
					leader = n
				}
			}
		}
		if err != nil || status.Unserved > 0 || leader == nil {
			return false
		}
		why = probe()
		return why == nil
	}
	if !within(time.Minute, served) {
		broken(10, "after a minute: %v", why)
		if !within(time.Minute, served) {
			broken(46, "the cluster is stuck: %v", why)
			wrecked()
		}
	}
	return leader
}

// awaitSound waits for every copy to be in place. Until then the loss of another disk need not be survived.
func awaitSound() {
	if err := awaitRefilled(); err != nil {
		broken(47, "%v", err)
		wrecked()
	}
	confirmDisks()
}

var wrecking sync.Mutex

// wrecked ends a run that cannot go on, and first looks for what has been lost.
func wrecked() {
	wrecking.Lock()
	for _, n := range members("") {
		n.dumpStacks()
	}
	log.Printf("the run cannot go on. %v; %v", command("status", "--all", "--timeout", "5s"), command("check"))
	if err := readWhole(rowsTable, "audit", 0, 0); err != nil {
		broken(1, "acknowledged writes cannot be read: %v", err)
	}
	conclude()
}
