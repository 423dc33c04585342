package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/terntables/tern"
)

// The limits of time, as test/outside names them.
const (
	stall    = "stall"    // No request may wait over a second.
	recovery = "recovery" // Nor over a minute,
	blackout = "blackout" // counted here from the end of the fault.
)

// A fault is dealt, left for some seconds, and undone by revive.
type fault struct {
	name, limit string
	promises    []int // That it puts to the test.
	seconds     float64
	deal        func(b *blow)
}

// A blow is one dealing of a fault.
type blow struct {
	*fault
	dice         *rand.Rand
	leader       *node
	began, ended time.Duration // It ends when the cluster has settled.
	struck       []*node
	relaying     bool   // The last relay that it looked for was found.
	after        func() // Runs once all is revived.
}

// any picks a node of a role that this blow has not struck yet.
func (b *blow) any(role string) *node {
	n := b.leader
	if role != "leader" {
		left := without(members(role), b.struck...)
		n = left[b.dice.IntN(len(left))]
	}
	b.struck = append(b.struck, n)
	record("victim", n.name)
	return n
}

func (b *blow) wait(upTo float64) { sleep(b.dice.Float64() * upTo) }

// outlast leaves the fault in place until the cluster serves again.
func (b *blow) outlast() {
	var err error
	if !within(b.began+time.Minute-now(), func() bool { err = probe(); return err == nil }) {
		broken(10, "a minute into the fault: %v; %v", err, command("status", "--all", "--timeout", "3s"))
		if slices.Contains(b.promises, 43) {
			broken(43, "the cut has not been cured in a minute")
		}
	}
}

// probe writes to rows all over a table, and reads all of it.
func probe() error { return probeWith(anyClient(), rowsTable) }

func probeWith(c *tern.Client, name string) error {
	ctx, cancel := limited(5 * time.Second)
	defer cancel()
	var batch tern.Batch
	for i := range 256 {
		batch.Add(fmt.Appendf(nil, "%02x/probe", i), tern.DeleteRow())
	}
	table := c.Table(name)
	if err := table.Write(ctx, &batch); err != nil {
		return err
	}
	_, err := scan(ctx, table, tern.All(), tern.Where(tern.Nothing()))
	return err
}

func kill(victims ...*node)  { end(syscall.SIGKILL, victims...) }
func pause(victims ...*node) { send(syscall.SIGSTOP, victims...) }

// must runs an operator's command that the documents say works. It is repeated once if its outcome is unknown.
func must(promise int, args ...string) {
	err := command(args...)
	if err != nil && strings.Contains(err.Error(), "may or may not") {
		err = command(args...)
	}
	if err != nil {
		broken(promise, "%v", err)
	}
}

func p(numbers ...int) []int { return numbers }

var faults = []*fault{
	{"kill store", stall, p(40), 3, func(b *blow) { kill(b.any("store")) }},
	{"pause store", stall, p(40), 7, func(b *blow) { pause(b.any("store")) }},
	{"cut off store", stall, p(40), 7, func(b *blow) { b.any("store").isolate() }},
	{"store deaf to servers", stall, p(40), 5, func(b *blow) { b.any("store").deafen(members("server")...) }},
	{"power cut of store", stall, p(1, 40), 3, func(b *blow) { cutPower(b.any("store")) }},
	{"store's disk hangs", stall, p(40, 49), 12, func(b *blow) { b.any("store").freeze() }},
	{"store's disk fails", stall, p(40, 49), 4, func(b *blow) { n := b.any("store"); n.mayEnd.Store(true); n.failDisk() }},
	{"store's disk fills", stall, p(40, 49), 0, func(b *blow) { fill(b.any("store")) }},
	{"leader's disk fills", stall, p(40, 53), 0, func(b *blow) { n := b.any("leader"); n.mayEnd.Store(true); fill(n) }},
	{"kill leader", stall, p(40, 42), 3, func(b *blow) { kill(b.any("leader")) }},
	{"pause leader", stall, p(40, 42), 8, func(b *blow) { pause(b.any("leader")) }},
	{"cut off leader", stall, p(40, 42, 43), 8, func(b *blow) { b.any("leader").isolate() }},
	{"power cut of master", stall, p(40), 3, func(b *blow) { cutPower(b.any("master")); b.wait(6) }},
	{"leader's disk hangs", stall, p(40, 49), 8, func(b *blow) { b.any("leader").freeze() }},
	{"1% of packets lost", stall, p(41), 6, func(b *blow) {
		for _, n := range members("") {
			n.firewall("input", "iifname eth0 numgen random mod 100 < 1 drop")
		}
	}},
	{"rolling restart", stall, p(40, 45), 0, func(b *blow) {
		for _, role := range []string{"leader", "store", "server", "server"} {
			n := b.any(role)
			end(syscall.SIGTERM, n)
			revive(n)
			settle()
		}
	}},
	{"drain server", stall, p(40, 45, 60), 0, func(b *blow) { drain(b.any("server")) }},
	{"drain store", stall, p(40, 45, 60), 0, func(b *blow) { drain(b.any("store")); b.after = awaitSound }},
	{"empty store", stall, p(40, 47), 0, func(b *blow) { loseDisk(b, b.any("store"), "none") }},
	{"old store", stall, p(40, 47), 0, func(b *blow) { loseDisk(b, b.any("store"), "old") }},
	{"empty master", stall, p(40, 53), 0, func(b *blow) { loseDisk(b, b.any("master"), "none") }},
	{"old master", stall, p(40, 53), 0, func(b *blow) { loseDisk(b, b.any("master"), "old") }},
	{"leader hangs, is replaced, and wakes", stall, p(40, 56, 58), 0, func(b *blow) {
		old := b.any("leader")
		spare := without(nodes[1:5], members("master")...)[0]
		pause(old)
		old.mayEnd.Store(true)
		old.member = false
		must(58, "remove-master", old.id)
		add(spare)
		send(syscall.SIGCONT, old)
		sleep(4)
		kill(old)
	}},

	{"kill server, then another", recovery, p(1, 10), 0, func(b *blow) { kill(b.any("server")); b.wait(0.5); kill(b.any("server")); b.outlast() }},
	{"pause server for 30 s", recovery, p(6, 10), 0, func(b *blow) { pause(b.any("server")); b.outlast(); time.Sleep(b.began + 30*time.Second - now()) }},
	{"server hears only clients", recovery, p(6, 10), 2, func(b *blow) { b.any("server").cutFrom(nodes...); b.outlast() }},
	{"server deaf to masters", recovery, p(6, 10), 0, func(b *blow) { b.any("server").deafen(members("master")...); sleep(8); b.outlast() }},
	{"server cut from stores", recovery, p(6, 10, 43), 0, func(b *blow) { b.any("server").cutFrom(members("store")...); b.outlast() }},
	{"server cut from servers, and another dies", recovery, p(10, 43), 0, func(b *blow) {
		b.any("server").cutFrom(members("server")...)
		kill(b.any("server"))
		b.outlast()
	}},
	{"leader cut from servers, and a server dies", recovery, p(10, 43), 0, func(b *blow) {
		b.any("leader").cutFrom(members("server")...)
		cutPower(b.any("server"))
		b.outlast()
	}},
	{"power cut of server, store and leader", recovery, p(1, 10), 0, func(b *blow) { cutPower(b.any("server"), b.any("store"), b.any("leader")); b.outlast() }},
	{"power cut of all", recovery, p(1, 10), 1, func(b *blow) { cutPower(members("")...) }},
	{"power cut of all, and a store stays off", recovery, p(1, 2, 10), 0, func(b *blow) {
		cutPower(members("")...)
		revive(without(members(""), b.any("store"))...)
		b.outlast()
	}},
	{"power cut of all, and a store's disk is lost", recovery, p(1, 2, 10, 47), 0, func(b *blow) {
		n := b.any("store")
		cutPower(members("")...)
		n.powerOn()
		n.replaceFolder("none")
		b.after = awaitSound
	}},

	{"masters cut from each other", blackout, p(42), 9, func(b *blow) {
		for _, n := range members("master") {
			n.cutFrom(members("master")...)
		}
	}},
	{"all stores are full, and a server dies", blackout, p(10), 0, func(b *blow) {
		for _, n := range members("store") { // Less is left than its reserve, which is an eighth of its room.
			sh("cd %s; fallocate -l $(($(df -m --output=avail . | tail -1) - $(du -sm own 2>/dev/null | cut -f1) / 9 - 2))M filler", n.disk())
		}
		if within(20*time.Second, func() bool { return strings.Contains(text(probe()), "full") }) {
			count("times that the cluster was full", 50)
		}
		kill(b.any("server"))
		sleep(1)
		if err := readWhole(rowsTable, "audit", 0, 0); err != nil {
			broken(50, "reads do not go on: %v", err)
		}
		sh("rm %s/disks/*/filler", *work)
	}},
	{"two stores boot on empty folders", blackout, p(48), 0, func(b *blow) {
		two := []*node{b.any("store"), b.any("store")}
		cutPower(two...)
		bootOn("empty", 5, two...)
		b.after = awaitSound
	}},
	{"all masters boot on old folders", blackout, p(54), 0, func(b *blow) {
		for _, n := range members("master") {
			n.snapshot("old", false)
		}
		sleep(4)
		cutPower(members("master")...)
		bootOn("old", 6, members("master")...)
	}},
	{"all masters boot on empty folders, and init is run", blackout, p(54, 55), 0, func(b *blow) {
		refuseInit()
		cutPower(members("master")...)
		useFolder("empty", members("master")...)
		sleep(3)
		refuseInit()
		useFolder("own", members("master")...)
	}},
	{"recovery from the leader's folder", blackout, p(57, 58), 0, func(b *blow) {
		cutPower(members("master")...)
		recoverFromLeader(b.any("leader"))
	}},
	{"storm", blackout, p(1, 6, 10), 0, func(b *blow) { storm(b, nil) }},
	{"storm, and a store loses its folder", blackout, p(1, 2, 6, 10, 47), 0, func(b *blow) { storm(b, b.any("store")) }},
	{"storm, and a master loses its folder", blackout, p(1, 6, 10, 53), 0, func(b *blow) { storm(b, b.any("master")) }},
}

// lastFaults come after test/outside has ended, since its clients cannot connect again, and one known bug would hide the rest of its verdict.
var lastFaults = []*fault{
	{"the first master wakes", blackout, p(56), 0, func(b *blow) {
		first := named("master-0")
		send(syscall.SIGCONT, first)
		sleep(5)
		kill(first)
	}},
	{"init on empty masters while the stores are off", blackout, p(54, 55), 0, func(b *blow) {
		cutPower(members("")...)
		useFolder("empty", members("master")...)
		revive(members("server")...)
		sleep(2)
		refuseInit()
		sleep(3)
		for _, n := range members("store") {
			revive(n)
			n.mayEnd.Store(true) // It should refuse these masters.
		}
		sleep(3)
		useFolder("own", members("master")...)
	}},
	{"a store hangs with a master that is replaced", blackout, p(56), 0, strayStore},
	{"accept-loss from an old folder", blackout, p(57), 0, func(b *blow) { acceptLoss(b, members("master")) }},
	{"accept-loss after a power cut of all", blackout, p(57), 0, func(b *blow) { acceptLoss(b, members("")) }},
	{"all masters go back half a second", blackout, p(54), 0, func(b *blow) {
		pause(members("master")...)
		for _, n := range members("master") {
			sh("cd %s; rm -rf old; sleep 0.02; cp -a own old; sync -f .", n.disk())
		}
		send(syscall.SIGCONT, members("master")...)
		sleep(0.5)
		cutPower(members("master")...)
		bootOn("old", 8, members("master")...)
	}},
}

// storm overlaps faults on any nodes, and undoes some of them on the way. At some step the loser, if there is one, gets an empty or old folder.
func storm(b *blow, loser *node) {
	const steps = 14
	loss, with := -1, []string{"none", "old"}[b.dice.IntN(2)]
	if loser != nil {
		loss, b.after = b.dice.IntN(steps), awaitSound
		loser.snapshot("old", loss%2 == 0)
		sleep(2)
	}
	for step := range steps {
		n := members("")[b.dice.IntN(len(members("")))]
		kind := b.dice.IntN(13)
		others := slices.DeleteFunc(members(""), func(*node) bool { return b.dice.IntN(2) == 0 })
		what := "revive"
		switch {
		case step == loss:
			n, what = loser, "its folder is replaced by "+with
			cutPower(n)
			n.powerOn()
			n.replaceFolder(with)
			revive(n)
		case kind == 12 && b.dice.IntN(2) == 0:
			what = fmt.Sprint("power cut and restart of ", others)
			cutPower(others...)
			revive(others...)
		case kind >= 9 && len(b.struck) > 0:
			n, b.struck = b.struck[0], b.struck[1:]
			revive(n)
		case n.off || !n.running():
			revive(n)
		case kind == 0:
			what = "kill"
			kill(n)
		case kind == 1:
			what = "cut off"
			n.isolate()
		case kind == 2:
			what = fmt.Sprint("deaf to ", others)
			n.deafen(others...)
		case kind == 3:
			what = fmt.Sprint("cut from ", others)
			n.cutFrom(others...)
		case kind == 4:
			what = "lossy"
			n.firewall("input", "iifname eth0 numgen random mod 100 < 15 drop")
		case kind == 5 && n.role != "server" && !n.frozen:
			what = "disk hangs"
			n.freeze()
		case kind == 5 && n.role == "server":
			what = "SIGTERM"
			n.mayEnd.Store(true)
			send(syscall.SIGTERM, n)
		case kind == 6:
			what = "pause"
			pause(n)
		default:
			what = "power cut"
			cutPower(n)
		}
		if what != "revive" {
			b.struck = append(b.struck, n)
		}
		log.Printf("    %s: %s", n, what)
		record("storm", n.name+": "+what)
		b.wait(2)
	}
}

// fill takes the last byte of a disk for five seconds.
func fill(n *node) {
	sh("cd %s; fallocate -l 5G filler || true; for i in $(seq 20); do cat /dev/zero >> filler2 || sleep 0.25; done; rm filler filler2", n.disk())
}

func drain(n *node) {
	must(60, "drain", n.name)
	kill(n)
	if n.role == "store" {
		n.replaceFolder("none")
	}
	sleep(2)
	revive(n)
	must(60, "drain", n.name, "--cancel")
}

func loseDisk(b *blow, n *node, with string) {
	if with == "old" {
		n.snapshot(with, true)
		sleep(3)
	}
	kill(n)
	n.replaceFolder(with)
	b.after = awaitSound
}

// useFolder restarts nodes on another folder of their disks. Their own is left as it is.
// A storage node finds the other at the path of its own, as under a wrong disk, since only one node is admitted on a new folder elsewhere.
// Folders are renamed for that, so their files keep their times of birth, and are no copies.
func useFolder(folder string, some ...*node) {
	kill(some...)
	for _, n := range some {
		if n.off {
			n.powerOn()
		}
		if n.folder != "own" {
			sh("rm -rf %s", n.dir())
		}
		if n.role == "store" { // The sync keeps a power cut from undoing the move.
			sh("cd %s; [ ! -e own ] || mv -T own aside; [ ! -e %[2]s ] || mv -T %[2]s own; sync -f .", n.disk(), map[bool]string{true: "aside", false: folder}[folder == "own"])
		}
		n.folder = folder
	}
	revive(some...)
	for _, n := range some {
		n.mayEnd.Store(folder != "own") // It may refuse to run on that.
	}
}

func bootOn(folder string, seconds float64, some ...*node) {
	useFolder(folder, some...)
	sleep(seconds)
	useFolder("own", some...)
}

// strayStore has a storage node wake together with a master that was replaced. The real master must survive its next restart.
func strayStore(b *blow) {
	old, store := b.any("leader"), b.any("store")
	for _, n := range without(members("master"), old) {
		n.mayEnd.Store(true)
		must(58, "remove-master", n.id)
		kill(n)
		n.member = false
	}
	next := without(nodes[1:5], old)[0]
	pause(store)
	store.member = false
	store.mayEnd.Store(true)
	replaceByCopy(old, next)
	send(syscall.SIGCONT, old, store)
	sleep(8)
	kill(old, store)
	store.member = true
	revive(store)
	store.mayEnd.Store(true)
	sleep(2)
	kill(next)
	revive(next)
	next.mayEnd.Store(true) // What counts is whether it serves.
	serves := func() bool { return command("table", "describe", rowsTable, "--timeout", "2s") == nil }
	if !within(20*time.Second, serves) {
		broken(56, "the real master has not served for 20 s after its restart: %v", command("status", "--timeout", "2s"))
	}
	kill(store) // The cure in docs/operating/masters.md.
	store.replaceFolder("none")
	kill(next)
	revive(members("")...)
	within(time.Minute, next.healthy)
	addMasters()
	b.after = awaitSound
}
