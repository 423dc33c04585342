package main

import (
	"fmt"
	"log"
	"os"
	"strings"
	"time"
)

func refuseInit() {
	if command("init", "--timeout", "10s") == nil {
		broken(55, "tern init founded a second cluster")
	}
}

// add makes a master of a machine, with an empty folder.
func add(n *node) {
	if n.off {
		n.powerOn()
	}
	n.replaceFolder("none")
	n.member, n.join = true, true
	revive(n)
	if !within(time.Minute, n.healthy) {
		broken(58, "%s has not joined the other masters in a minute", n)
	}
}

// recoverFromLeader begins with the folder of the master that led, which need not have led Raft. All masters are off.
// That folder may be refused only if its log is behind another's, and then the newest must serve.
func recoverFromLeader(leader *node) {
	newest, ends := leader, map[*node]logEnd{}
	for _, n := range members("master") {
		ends[n] = n.endOfLog()
	}
	for _, n := range members("master") {
		if ends[newest].behind(ends[n]) {
			newest = n
		}
	}
	log.Printf("%s led, and the logs end at the terms and indexes %v", leader, ends)
	if !tryFolder(leader, newest != leader && ends[leader] != logEnd{}) {
		log.Printf("%s is behind and was refused, so %s is recovered", leader, newest)
		recoverFrom(newest)
	}
}

// recoverFrom follows docs/operating/masters.md, "Recovering from one folder". All masters have been stopped.
func recoverFrom(n *node, flags ...string) { tryFolder(n, false, flags...) }

// tryFolder is recoverFrom, but returns false if a folder that is behind has been refused as an old copy.
func tryFolder(n *node, behind bool, flags ...string) bool {
	others := without(members("master"), n)
	for _, other := range others {
		other.member = false
	}
	if n.off {
		n.powerOn()
	}
	must(57, append([]string{"recover-master", n.dir()}, flags...)...)
	before, _ := os.ReadFile(n.logFile())
	revive(members("")...)
	n.mayEnd.Store(behind)
	refused := false
	if !within(time.Minute, func() bool {
		if behind && !n.running() {
			said, _ := os.ReadFile(n.logFile())
			lines := strings.Split(strings.TrimSpace(string(said[len(before):])), "\n")
			refused = strings.Contains(lines[len(lines)-1], "old copy")
		}
		return refused || n.healthy()
	}) {
		broken(57, "%s does not serve a minute after recover-master: %v", n, command("status", "--timeout", "3s"))
		wrecked()
	}
	if refused {
		for _, other := range others {
			other.member = true
		}
		return false
	}
	n.mayEnd.Store(false)
	for _, other := range others {
		add(other)
	}
	must(57, "confirm-recovery")
	return true
}

func acceptLoss(b *blow, victims []*node) {
	n := b.any("master")
	n.snapshot("old", false)
	sleep(5)
	cutPower(victims...)
	n.powerOn()
	n.replaceFolder("old")
	revive(members("store")...)
	sleep(1)
	recoverFrom(n, "--accept-loss")
	connect() // "Native clients that were connected to the lost timeline must connect again."
}

// replaceByCopy hangs the only master, and recovers another from a copy of its disk. The nodes that run are given the new address.
func replaceByCopy(old, next *node) {
	old.mayEnd.Store(true)
	pause(old)
	next.replaceFolder("none")
	sh("sleep 0.1; cp -a %s %s; sync -f %[2]s", old.dir(), next.dir())
	old.member, next.member, next.id = false, true, old.id
	must(57, "recover-master", next.dir())
	kill(members("")...)
	revive(members("")...)
	within(time.Minute, next.healthy)
	must(57, "confirm-recovery")
}

// addMasters makes them three, and restarts the other nodes so that they know all their addresses.
func addMasters() {
	for len(members("master")) < 3 {
		n := without(nodes[1:5], members("master")...)[0]
		n.id = fmt.Sprint("master-", 10+serial.Add(1))
		add(n)
	}
	kill(without(members(""), members("master")...)...)
	revive(members("")...)
}

// found starts the cluster. Its first master hangs before there are storage nodes, and is replaced.
func found() {
	first := named("master-0")
	first.member = true
	first.start()
	if command("init", "--without-stores", "--instance", "i") != nil && command("init", "--without-stores") != nil { // Earlier versions lack the flags.
		must(55, "init")
	}
	within(time.Minute, first.healthy)
	for _, n := range nodes[5:] {
		n.member = true
	}
	founding.from = now()
	replaceByCopy(first, named("master-1"))
	founding.to = now()
	if addMasters(); *secure {
		createToken()
	}
}
