package main

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/terntables/tern"
)

// diskFaults are disks and folders that forget, zones that fail, and programs of an earlier version. They are part 4.
var diskFaults = []*fault{
	{"a zone's stores lose power", stall, p(40), 15, func(b *blow) { cutPower(inZone(b.any("store").zone(), "store")...) }},
	{"a zone's stores freeze", stall, p(40), 15, func(b *blow) { pause(inZone(b.any("store").zone(), "store")...) }},
	{"a zone loses power", recovery, p(1, 10), 10, func(b *blow) { cutPower(inZone(b.any("store").zone(), "")...); b.outlast() }},
	{"a zone is off, a store undoes its last second, and the third zone boots late", blackout, p(1, 2, 10, 47), 0, func(b *blow) {
		forgetBesideOffZone(b, undoLastSecond, "store")
	}},
	{"a zone is off, a store and a master undo their last second, and the third zone boots late", blackout, p(1, 2, 10, 47, 54), 0, func(b *blow) {
		forgetBesideOffZone(b, undoLastSecond, "store", "master")
	}},
	{"a zone is off, a store and a master go back to copies of their folders, and the third zone boots late", blackout, p(1, 2, 10, 47, 54), 0, func(b *blow) {
		forgetBesideOffZone(b, restoreCopies, "store", "master")
	}},
	{"a log's holder freezes, another undoes its last second, and the third boots late", blackout, p(1, 2, 10, 47), 0, func(b *blow) {
		holders := holdersOfALog(b)
		undoLastSecond(holders[:1], func() { pause(holders[1]) })
		bootLate(b, holders[2])
	}},
	{"a store's folder is copied", stall, p(40, 78), 0, func(b *blow) { copyFolders(b, b.any("store")) }},
	{"every store's folder is copied", blackout, p(1, 78), 0, func(b *blow) { copyFolders(b, members("store")...) }},
	{"a disk in each zone is replaced in turn, unattended", blackout, p(1, 47, 77), 0, replaceInTurn},
	{"nodes of an earlier version try to join", stall, nil, 0, joinOldNodes},
}

// undoLastSecond lets the cluster run for a second, from first on, and cuts the power. These disks come back as they were before that second,
// block for block, as if they had lied about every sync in it.
func undoLastSecond(liars []*node, first func()) {
	pause(liars...)
	for _, n := range liars {
		n.freeze()
	}
	together(len(liars), func(i int) { sh("cp --sparse=always %[1]s.img %[1]s.before", liars[i].disk()) })
	for _, n := range liars {
		n.thaw()
	}
	first()
	send(syscall.SIGCONT, liars...)
	sleep(1)
	cutPower(members("")...)
	for _, n := range liars {
		sh("mv %[1]s.before %[1]s.img", n.disk())
		n.newDisk = true
	}
}

// restoreCopies is undoLastSecond with copies of files, which are five seconds old.
func restoreCopies(restored []*node, first func()) {
	for _, n := range restored {
		n.snapshot("old", false)
	}
	first()
	sleep(5)
	cutPower(members("")...)
	for _, n := range restored {
		n.powerOn()
		n.replaceFolder("old")
	}
}

// forgetBesideOffZone is what three machines go through. One has been off for a while, so only the other two know of the last writes.
// After a power cut one of those has forgotten them, and the other boots late.
func forgetBesideOffZone(b *blow, forget func([]*node, func()), roles ...string) {
	zones := b.dice.Perm(3)
	cutPower(inZone(zones[0], "")...)
	b.outlast()
	time.Sleep(b.began + 20*time.Second - now())
	for _, role := range roles {
		b.struck = append(b.struck, inZone(zones[1], role)[0])
	}
	forget(b.struck, func() {})
	bootLate(b, inZone(zones[2], "")...)
}

// holdersOfALog returns the three storage nodes that have the log file which was written last.
func holdersOfALog(b *blow) (holders []*node) {
	by, written := map[string][]*node{}, map[string]time.Time{}
	for _, n := range members("store") {
		for _, path := range n.logs() {
			if info, err := os.Stat(path); err == nil {
				name, _, _ := strings.Cut(filepath.Base(path), ".log")
				by[name], written[name] = slices.Compact(append(by[name], n)), info.ModTime()
			}
		}
	}
	var latest time.Time
	for name, at := range written {
		if len(by[name]) == 3 && at.After(latest) {
			holders, latest = by[name], at
		}
	}
	if holders == nil {
		giveUp("no log was found on three storage nodes")
	}
	b.dice.Shuffle(3, func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	b.struck = holders
	return holders
}

// bootLate starts all other machines. The cluster may serve without the late ones, or wait for them and say so.
// If it serves, whatever it has lost shows in the audits.
func bootLate(b *blow, late ...*node) {
	revive(without(members(""), late...)...)
	until, said := now()+time.Minute, ""
	sleep(35) // Longer than any wait that ends by itself.
	if !within(until-now(), func() bool {
		if probe() == nil {
			count("power cuts that did not wait for a late machine")
			return true
		}
		said, _ = output("status", "--timeout", "3s")
		return judgeWait(said, late)
	}) {
		broken(10, "a minute after a power cut the cluster does not serve, and the status names none of %v: %s", late, said)
	}
	b.after = func() { awaitSound(); auditAll() }
}

// judgeWait reports whether the status tells which of the absent machines the cluster waits for. It is not enough to say that they are down.
func judgeWait(status string, absent []*node) bool {
	awaited := strings.Join(regexp.MustCompile(`(waits? for|these have not|bring back).*`).FindAllString(status, -1), " ")
	return slices.ContainsFunc(absent, func(n *node) bool {
		if n.role == "master" && strings.Contains(awaited, "a master with newer records") { // That wait is P54's, and only one master is absent.
			return true
		}
		return n.role != "server" && (strings.Contains(awaited, n.id) || strings.Contains(awaited, n.domain()))
	})
}

// copyFolders stops storage nodes, and starts them on whole copies of their folders.
func copyFolders(b *blow, stores ...*node) {
	end(syscall.SIGTERM, stores...)
	for _, n := range stores {
		sh("cd %s; rm -rf copy; cp -a %s copy; rm -rf %[2]s; mv copy %[2]s; sync -f .", n.disk(), n.dir())
	}
	b.after = func() { needsNobody(78) }
}

// needsNobody gives the cluster a minute to be sound again by itself.
func needsNobody(promise int) {
	var why any
	if !within(time.Minute, func() bool {
		needs, err := needs()
		why = []any{needs, err}
		return err == nil && len(needs) == 0
	}) {
		broken(promise, "after a minute the status asks for a person: %v", why)
	}
	if err := command("check", "--wait", "60s"); err != nil {
		broken(promise, "%v", err)
	}
}

func needs() ([]string, error) {
	ctx, cancel := limited(3 * time.Second)
	defer cancel()
	status, err := anyClient().Status(ctx)
	if err != nil {
		return nil, err
	}
	return status.Needs, nil
}

// replaceInTurn destroys a disk in each zone, each when the one before has been refilled. Nobody confirms any until all three are new.
// Writes may stop meanwhile.
func replaceInTurn(b *blow) {
	for _, zone := range b.dice.Perm(3) {
		n := inZone(zone, "store")[0]
		b.struck = append(b.struck, n)
		cutPower(n)
		n.powerOn()
		n.replaceFolder("none")
		revive(n)
		sleep(5)
		if err := awaitRefilled(); err != nil {
			broken(77, "%s is not refilled unattended: %v", n, err)
			break // To destroy another disk would be a second loss.
		}
		if said, _ := output("status", "--all"); !strings.Contains(said, "forget-disk") {
			broken(77, "the new disk of %s is unconfirmed, and the status does not say so: %s", n, said)
		}
	}
	confirmDisks()
	kill(members("server")...) // So that nothing is answered from memory.
	b.after = func() { awaitSound(); auditAll() }
}

func awaitRefilled() error { return command("check", "--wait", "120s") }

// confirmDisks is the operator's step after a disk has been replaced. The command fails if there is nothing to confirm.
func confirmDisks() {
	for _, n := range members("store") {
		if n.newDisk {
			_, n.newDisk = command("forget-disk", n.name), false
		}
	}
}

// giveUpAwaitedDisks is the operator's step if a recovery waits for a disk that was destroyed.
// Only one that may have had one of only two copies of a record may be waited for.
func giveUpAwaitedDisks(needs []string) {
	if !slices.ContainsFunc(needs, func(need string) bool { return strings.HasPrefix(need, "recovery waits for ") }) {
		return
	}
	said, _ := output("status", "--all", "--timeout", "3s")
	for _, n := range members("store") {
		if n.newDisk && strings.Contains(said, `"`+n.id+`" may have had one of only two copies`) && command("forget-disk", n.name) == nil {
			n.newDisk = false
			count("recoveries that waited for a lost disk to be given up")
		}
	}
}

// joinOldNodes runs the earlier program in each role on a spare machine, and then on a storage node's own folder, as after a rollback.
func joinOldNodes(b *blow) {
	if *oldProgram == "" {
		return
	}
	guest, store := named("master-4"), b.any("store")
	roles := []string{"server", "store", "master"}
	ctx, cancel := limited(15 * time.Second)
	defer cancel()
	together(len(roles)+1, func(i int) {
		if i < len(roles) {
			old := &node{name: guest.name, id: "old-" + roles[i], role: roles[i], ip: guest.ip, host: guest.host, folder: "old", join: true}
			args := old.arguments()
			if old.role == "master" {
				args[len(args)-1] += ",old-master=" + guest.at(":7031")
			}
			runOld(ctx, guest, args)
			return
		}
		for rest(ctx, time.Second) {
			if status, err := anyClient().Status(ctx); err == nil && listsOldNode(status) {
				broken(63, "a node of an earlier version has joined: %+v", status)
				return
			}
		}
	})
	end(syscall.SIGTERM, store)
	const digest = "cd %s; find . -type f -print0 | sort -z | xargs -0 cksum"
	sh(digest+" > %s", store.dir(), store.file("digest"))
	ctx, cancel = limited(5 * time.Second)
	defer cancel()
	runOld(ctx, store, store.arguments())
	if ctx.Err() != nil {
		broken(63, "the earlier program has run for 5 s on the folder of %s", store)
	}
	sh(digest+" | diff - %[2]s > %[2]s.diff || true", store.dir(), store.file("digest"))
	if changes, _ := os.ReadFile(store.file("digest") + ".diff"); len(changes) > 0 {
		broken(63, "the earlier program has changed the folder of %s: %s", store, changes)
	}
	count("tries of an earlier version", 63)
	b.after = func() { needsNobody(63) }
}

func listsOldNode(status *tern.Status) bool {
	old := func(name string) bool { return strings.HasPrefix(name, "old-") }
	return slices.ContainsFunc(status.Servers, func(s tern.ServerStatus) bool { return old(s.Name) }) ||
		slices.ContainsFunc(status.Stores, func(s tern.StoreStatus) bool { return old(s.Name) }) ||
		slices.ContainsFunc(status.Masters, func(s tern.MasterStatus) bool { return old(s.Name) })
}

func runOld(ctx context.Context, on *node, args []string) {
	line := on.onMachine(append([]string{*oldProgram}, args...)...)
	said, err := exec.CommandContext(ctx, line[0], line[1:]...).CombinedOutput()
	record("old program", map[string]any{"Args": args, "Said": string(said[max(0, len(said)-1500):]), "Err": text(err)})
}
