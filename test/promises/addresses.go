package main

import (
	"fmt"
	"slices"
	"syscall"
	"time"
)

// addressFaults bring nodes back elsewhere. They are part 5. None needs a person, and clients that were connected go on.
var addressFaults = []*fault{
	{"a store returns at a new address", stall, p(40, 79), 0, func(b *blow) { renumber(b, b.any("store")) }},
	{"the leader returns at a new address", stall, p(40, 79), 0, func(b *blow) { renumber(b, b.any("leader")) }},
	{"a server returns at a new address", recovery, p(10, 79), 0, func(b *blow) { renumber(b, b.any("server")) }},
	{"all return at new addresses", recovery, p(1, 10, 79), 0, func(b *blow) { renumber(b, members("")...) }},
	{"two servers swap addresses", blackout, p(79), 0, func(b *blow) { swap(b, b.any("server"), b.any("server")) }},
	{"two stores swap addresses", blackout, p(79), 0, func(b *blow) { swap(b, b.any("store"), b.any("store")) }},
	{"two masters swap addresses", blackout, p(79), 0, func(b *blow) { swap(b, b.any("leader"), b.any("master")) }},
	{"a server and a store swap addresses", blackout, p(79), 0, func(b *blow) { swap(b, b.any("server"), b.any("store")) }},
	{"a store returns under a new host name", stall, p(40, 79), 0, func(b *blow) { rename(b, b.any("store")) }},
	{"all servers and stores return under new host names", recovery, p(1, 10, 79), 0, func(b *blow) {
		rename(b, without(members(""), members("master")...)...)
	}},
	{"a store's folder is moved", stall, p(40, 79), 0, func(b *blow) { moveFolders(b, b.any("store")) }},
	{"every folder is moved", blackout, p(1, 79), 0, func(b *blow) { moveFolders(b, without(members(""), members("server")...)...) }},
}

// freeAddress returns one that no machine has had for the longest.
var freeAddress = func() func() string {
	next := 0
	return func() string {
		for {
			next++
			ip := fmt.Sprint("10.99.0.", 40+next%200)
			if !slices.ContainsFunc(nodes, func(n *node) bool { return n.ip == ip }) {
				return ip
			}
		}
	}
}()

// renumber cuts the power, so that nothing answers the old connections, not even with a reset.
func renumber(b *blow, some ...*node) {
	cutPower(some...)
	for _, n := range some {
		n.ip = freeAddress()
		record("address", []string{n.name, n.host, n.ip})
	}
	publishNames()
	b.after = carriesOn
}

// swap leaves the names wrong for ten seconds, in which each leads to the other node.
func swap(b *blow, one, other *node) {
	cutPower(one, other)
	one.ip, other.ip = other.ip, one.ip
	revive(one, other)
	sleep(10)
	publishNames()
	b.after = carriesOn
}

// rename also gives new addresses and certificates. The names that the nodes advertised before no longer resolve, save their first.
func rename(b *blow, some ...*node) {
	for _, n := range some {
		n.host = fmt.Sprint(n.name, "-", serial.Add(1))
		n.certify()
	}
	renumber(b, some...)
}

func moveFolders(b *blow, some ...*node) {
	end(syscall.SIGTERM, some...)
	for _, n := range some {
		from := n.dir()
		n.within = fmt.Sprint("moved-", serial.Add(1))
		sh("cd %s; mkdir %s; mv %s %s; sync -f .", n.disk(), n.within, from, n.dir())
	}
	b.after = carriesOn
}

// carriesOn demands that each client that was connected all along reaches every server again, and that every gateway takes writes.
func carriesOn() {
	spread(members("server"))
	until := now() + time.Minute
	for i, c := range *clients.Load() {
		var err error
		if !within(until-now(), func() bool { err = probeWith(c, latestTable); return err == nil }) {
			broken(79, "a minute after the cluster served again, client %d does not: %v", i, err)
		}
	}
	for i, gateway := range gateways {
		var err error
		if !within(until-now(), func() bool {
			err = mutateRow(gateway, &op{Row: "probe", Mutations: []mutation{{Verb: "row"}}})
			return err == nil
		}) {
			broken(79, "a minute after the cluster served again, gateway %d does not: %v", i+1, err)
		}
	}
	needsNobody(79)
}
