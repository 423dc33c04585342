package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/terntables/tern"
)

// relayFaults strike relays, and make a server stall. With journalFaults they are part 6.
var relayFaults = []*fault{
	{"the relay is killed", recovery, p(1, 10), 0, func(b *blow) { loseRelay(b, kill); b.outlast() }},
	{"the relay freezes for 3 s", recovery, p(10), 0, func(b *blow) { loseRelay(b, pause) }},
	{"the relay freezes, and its lease holds", recovery, p(10), 0, withLongLeases(func(b *blow) { loseRelay(b, pause) })},
	{"the relay freezes until it is fenced", recovery, p(6, 10), 0, func(b *blow) { loseRelay(b, pause); b.outlast() }},
	{"the relay loses power, and then its deputy freezes", recovery, p(1, 6, 10), 0, func(b *blow) {
		loseRelay(b, cutPower)
		pause(b.relay())
		b.outlast()
	}},
	{"packets to the relay are held", recovery, nil, 0, func(b *blow) { holdShares(b.relay()) }},
	{"packets from the relay are held", recovery, nil, 0, func(b *blow) { b.relay(); holdShares(b.any("server")) }},
	{"a server stops for 2 s of every 2.1", recovery, p(6, 10), 0, func(b *blow) { keepStalling(b.any("server"), 2, 0.1) }},
	{"a server stops for 2 s of every 2.7", recovery, p(6, 10), 0, func(b *blow) { keepStalling(b.any("server"), 2, 0.7) }},
	{"the catalog's server stops for 2 s of every 2.1", recovery, p(6, 10), 0, func(*blow) { keepStalling(catalogServer(), 2, 0.1) }},
	{"a server with a long lease stops for 2 s of every 2.1", recovery, p(6, 10), 0, withLongLeases(func(b *blow) { keepStalling(b.any("server"), 2, 0.1) })},
	{"a server with a long lease stops for 2 s of every 2.7", recovery, p(6, 10), 0, withLongLeases(func(b *blow) { keepStalling(b.any("server"), 2, 0.7) })},
	{"the catalog's server, with a long lease, stops for 2 s of every 2.1", recovery, p(6, 10), 0, withLongLeases(func(*blow) { keepStalling(catalogServer(), 2, 0.1) })},
	{"a server stops for 0.7 s of every 0.8", recovery, p(6, 10), 0, func(b *blow) { keepStalling(b.any("server"), 0.7, 0.1) }},
}

// metric returns 0 if the node does not answer.
func (n *node) metric(name string) (sum float64) {
	reply, err := n.page("/metrics", time.Second)
	if err != nil {
		return 0
	}
	defer func() { _ = reply.Body.Close() }()
	page, _ := io.ReadAll(reply.Body)
	for line := range strings.Lines(string(page)) {
		if fields := strings.Fields(line); strings.HasPrefix(line, name) {
			value, _ := strconv.ParseFloat(fields[len(fields)-1], 64)
			sum += value
		}
	}
	return sum
}

// rises returns how much a counter of each node rises in some seconds.
func rises(of []*node, name string, seconds float64) []float64 {
	by := make([]float64, len(of))
	together(len(of), func(i int) {
		before := of[i].metric(name)
		sleep(seconds)
		by[i] = max(0, of[i].metric(name)-before)
	})
	return by
}

// watchCalm waits before a fault. Relays, carried records and journals get a verdict only if they were seen to carry writes then.
func watchCalm(seconds float64) {
	counters, sums := []string{"tern_server_relayed_rows_total", "tern_relay_carried_records_total"}, make([]float64, 2)
	together(len(counters), func(i int) {
		for _, by := range rises(members("server"), counters[i], seconds) {
			sums[i] += by
		}
	})
	rows, carried := sums[0], sums[1]
	journaling := len(slices.DeleteFunc(members("store"), func(n *node) bool { return len(n.journals()) == 0 }))
	record("calm", map[string]any{"RelayedRows": rows, "CarriedRecords": carried, "StoresWithJournals": journaling})
	if count("calms"); rows > 0 {
		count("calms in which owners took rows from relays", 82)
	}
	if carried > 0 {
		count("calms in which relays carried log records", 98)
	}
	if journaling > 0 {
		count("calms in which journals held records", 84)
	}
}

// relay picks the server that now passes on the most rows, of those that this blow has not struck. If none does, it picks any.
func (b *blow) relay() *node {
	left := without(members("server"), b.struck...)
	var by []float64
	if b.relaying = within(10*time.Second, func() bool { by = rises(left, "tern_relay_rows_total", 0.5); return slices.Max(by) > 0 }); !b.relaying {
		log.Print("    no server relays")
		return b.any("server")
	}
	n := left[slices.Index(by, slices.Max(by))]
	b.struck = append(b.struck, n)
	record("victim", n.name)
	return n
}

// loseRelay strikes the relay for three seconds, while batches go to a table of which it has no tablet.
func loseRelay(b *blow, lose func(...*node)) {
	name, c := fmt.Sprint("bystander-", serial.Add(1)), anyClient()
	ctx, cancel := limited(patience)
	defer cancel()
	if err := c.CreateTable(ctx, tern.Schema{Name: name, Families: []tern.Family{{Name: "all"}}}, []byte("1"), []byte("2")); err != nil {
		broken(46, "making a table in a calm: %v", err)
		return
	}
	spread(members("server"))
	defer overwriteMeanwhile()()
	n := b.relay()
	for i, owner := range without(members("server"), n) {
		_ = c.Move(ctx, name, fmt.Append(nil, i), owner.name) // What counts is where the tablets are afterwards.
	}
	write := func() error {
		var batch tern.Batch
		for i := range 3 {
			batch.Put(fmt.Append(nil, i, "/", serial.Add(1)), "all", nil, 1000, nil)
		}
		return c.Table(name).Write(ctx, &batch)
	}
	for range 20 {
		_ = write() // So that the client knows the owners.
	}
	if held, err := tabletsOf(n, name); err != nil || held > 0 || !b.relaying {
		lose(n)
		sleep(3)
		return
	}
	var writer sync.WaitGroup
	writer.Go(func() {
		var longest time.Duration
		for until := now() + 3*time.Second; now() < until; sleep(0.002) {
			began := now()
			if err := write(); err != nil {
				broken(82, "the relay %s was lost, and a batch for the other servers was told: %v", n, err)
			}
			longest = max(longest, now()-began)
		}
		log.Printf("    the longest batch for the other servers took %.2f s", longest.Seconds())
		if count("relays lost beside batches for other servers", 83); longest > time.Second {
			broken(83, "the relay %s was lost, and a batch for the other servers took %v", n, longest)
		}
	})
	sleep(0.2)
	lose(n)
	writer.Wait()
}

// overwriteMeanwhile adds callers of "latest" whose first writes are often given up, until the function that it returns is called.
func overwriteMeanwhile() (stop func()) {
	running, stop := context.WithCancel(context.Background())
	for i := range 24 {
		go func() {
			for rest(running, 100*time.Millisecond) {
				if i%3 == 0 {
					overwriteOverHTTP()
				} else {
					overwriteInBatch()
				}
			}
		}()
	}
	return stop
}

// holdShares delivers what was sent to a server after its senders have written the same rows again.
func holdShares(n *node) {
	spread(members("server"))
	defer overwriteMeanwhile()()
	for _, reset := range []bool{false, true} {
		sleep(1)
		h := holdConnections(n)
		sleep(1.8)
		h.spareNewConnections(reset)
		sleep(4)
		h.release()
		sleep(1)
		revive(n)
		auditLatest()
	}
}

// tabletsOf counts the tablets of these tables that a server has, or that nobody has.
func tabletsOf(n *node, tables ...string) (held int, _ error) {
	ctx, cancel := limited(time.Second)
	defer cancel()
	for _, table := range tables {
		tablets, err := anyClient().Tablets(ctx, table)
		if err != nil {
			return 0, err
		}
		for _, t := range tablets {
			if t.Server == n.name || t.Server == "" {
				held++
			}
		}
	}
	return held, nil
}

// keepStalling lets a server run just enough to renew its lease. It may be evicted for its silence all the same, or lose its lease, which shows nothing of P87.
func keepStalling(n *node, stopped, awake float64) {
	tables := []string{rowsTable, latestTable, tallTable, wideTable, metersTable}
	if !within(90*time.Second, func() bool { // One that has stalled gets no tablets for a minute.
		spread(members("server"))
		sleep(1)
		held, _ := tabletsOf(n, latestTable) // The load moves none of these.
		return held > 0
	}) {
		return
	}
	running, stop := context.WithCancel(context.Background())
	var staller sync.WaitGroup
	defer staller.Wait()
	defer stop()
	staller.Go(func() {
		for rest(running, time.Duration(awake*float64(time.Second))) {
			pause(n)
			rest(running, time.Duration(stopped*float64(time.Second)))
			send(syscall.SIGCONT, n)
		}
	})
	began, before := now(), fencesFor(stalling)
	if count("servers that kept stalling"); !within(30*time.Second, func() bool {
		held, err := tabletsOf(n, tables...)
		return err == nil && held == 0 && now() > began+2*time.Second
	}) {
		broken(87, "%s has kept stalling for 30 s, and its tablets are not all served by others", n)
		return
	}
	log.Printf("    the tablets of %s had moved after %.1f s", n, (now() - began).Seconds())
	if sleep(5); fencesFor(stalling) > before {
		count("servers that were fenced for stalling", 87)
	}
}

// The masters' words for two causes of a fence.
const stalling, silent = "it kept stalling", "it stopped answering the master"

func fencesFor(cause string) (found int) {
	for _, n := range members("master") {
		said, _ := os.ReadFile(n.logFile())
		found += strings.Count(string(said), cause)
	}
	return found
}
