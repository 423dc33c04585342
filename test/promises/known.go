package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	adminpb "cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"github.com/terntables/tern"
	"google.golang.org/grpc"
)

// knownFaults are the faults and requests behind known bugs, each under its bug's number. They are the second part of a run.
var knownFaults = []*fault{
	{"B1 callers leave a paused gateway, whose server is fenced", recovery, p(6, 10), 0, func(b *blow) { leaveGateway(b, true) }},
	{"B1 callers leave a gateway that is paused for 2 s", recovery, nil, 0, func(b *blow) { leaveGateway(b, false) }},
	{"B1 callers leave a paused gateway, whose lease holds", recovery, nil, 0, withLongLeases(func(b *blow) { leaveGateway(b, false) })},
	{"B2 writes are held past their repeat", recovery, nil, 0, func(b *blow) { holdWrites(b, false) }},
	{"B2 writes are held, their senders reset, and their tablets moved", recovery, nil, 0, func(b *blow) { holdWrites(b, true) }},
	{"B6 B7 B14 B15 B39 commands and patterns, with no fault", stall, nil, 0, func(*blow) { tryCommands() }},
	{"B16 a pattern whose size overflows", recovery, p(46), 0, func(*blow) { overflowPattern() }},
	{"B50 power cut of all, and a store reaches only etcd", recovery, p(10), 0, func(b *blow) { closeStore(b, nodes) }},
	{"B50 power cut of all, and the other stores miss a store", recovery, p(10), 0, func(b *blow) { closeStore(b, members("store")) }},
	{"B54 another program takes every store's last byte", blackout, p(50), 0, func(*blow) { fillAll() }},
	{"B55 leader cut from stores, and a server dies", recovery, p(10, 43), 0, func(b *blow) {
		b.any("leader").cutFrom(members("store")...)
		kill(b.any("server"))
		b.outlast()
	}},
	{"B56 the masters miss the catalog's server, and another dies", recovery, p(10), 0, func(b *blow) {
		n := catalogServer()
		b.struck = append(b.struck, n)
		n.closeTo(members("master")...)
		kill(b.any("server"))
		b.outlast()
	}},
	{"B57 a table is dropped while a server is cut from stores", recovery, p(10, 43), 0, dropDuringCut},
	{"B76 clients miss one server", recovery, p(10), 0, missServer},
}

// lastKnownFaults may wreck the cluster.
var lastKnownFaults = []*fault{
	{"B68 power cut while a master catches up, and another stays off", blackout, p(10), 0, func(b *blow) {
		restarted, off := b.any("master"), b.any("master")
		kill(restarted)
		revive(restarted)
		within(5*time.Second, func() bool { _, err := os.Stat(filepath.Join(restarted.dir(), "etcd.old")); return err == nil })
		cutPower(members("master")...)
		revive(without(members("master"), off)...)
		mustServe("two masters of three run on their own disks")
	}},
	{"B17 masters are killed at random while they vote", blackout, p(10, 53), 0, killVoters},
	{"B17 power cut while two masters vote, and then another pair runs", blackout, p(10, 53), 0, interruptVote},
	{"B8 a bit flips in a store's last records, and the other copy boots late", blackout, p(1, 2, 47), 0, func(b *blow) {
		damageTails(b, func(data []byte) []byte { data[len(data)-1] ^= 1; return data })
	}},
	{"B8 a store's logs are cut short, and the other copy boots late", blackout, p(1, 2, 47), 0, func(b *blow) {
		damageTails(b, func(data []byte) []byte { return data[:len(data)/2] })
	}},
	{"B3 all stores run on empty folders for two minutes", blackout, p(1, 48, 73), 0, func(b *blow) {
		useFolder("empty", members("store")...)
		sleep(120)
		ctx, cancel := limited(3 * time.Second)
		defer cancel()
		if status, err := anyClient().Status(ctx); err == nil && len(status.Needs) == 0 {
			broken(73, "every storage node has been without its disk for two minutes, and the status asks for nobody: %q", status.Notes)
		}
		useFolder("own", members("store")...)
		sleep(3)
		kill(members("server")...) // So that nothing is answered from memory.
		b.after = awaitSound
	}},
	{"B9 every master's records are lost", blackout, p(1, 57), 0, func(b *blow) {
		n := b.any("master")
		cutPower(members("master")...)
		n.powerOn()
		sh("cd %s; rm -rf etcd etcd.*; sync -f .", n.dir())
		sleep(1)
		recoverFrom(n, "--accept-loss")
		connect()
		b.after = awaitSound
	}},
}

// closeTo drops what these others send to the node's own port. It can still call them.
func (n *node) closeTo(others ...*node) {
	n.firewall("input", "ip saddr { "+joined(without(others, n), func(n *node) string { return n.ip })+" } tcp dport "+ports[n.role][0][1:]+" drop")
}

// mustServe gives the cluster a minute, as it now is, to serve every tablet and to change its records.
func mustServe(state string) {
	var err error
	if !within(time.Minute, func() bool {
		if err = probe(); err == nil {
			err = command("table", "create", fmt.Sprint("proof-", serial.Add(1)), "all", "--timeout", "3s")
		}
		return err == nil
	}) {
		broken(10, "%s, and after a minute: %v; %v", state, err, command("status", "--timeout", "3s"))
	}
}

// spread gives each of these servers a part of the table "latest". A try may fail.
func spread(servers []*node) {
	together(len(servers), func(i int) {
		ctx, cancel := limited(3 * time.Second)
		defer cancel()
		c, key := anyClient(), fmt.Appendf(nil, "%02x", 256*i/len(servers))
		_ = c.Split(ctx, latestTable, key)
		_ = c.Split(ctx, latestTable, fmt.Appendf(nil, "%02x", min(256*(i+1)/len(servers), 255)))
		record("reshape", []any{"moves", latestTable, string(key), text(c.Move(ctx, latestTable, key, servers[i].name))})
	})
}

// A mutableConn sends nothing once it is mute, like one through a balancer that has given up on its server.
type mutableConn struct {
	net.Conn
	mute *atomic.Bool
}

func (c mutableConn) Write(data []byte) (int, error) {
	if c.mute.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// leaveGateway has Bigtable's callers time out at a paused server, and go on at another. Half of their cancellations are lost.
// Some of their deletes are drops of ranges.
func leaveGateway(b *blow, fenced bool) {
	n, other := b.any("server"), gateways[slices.Index(members("server"), b.any("server"))]
	b.struck = b.struck[:1]
	spread(without(members("server"), n))
	var mute, speak atomic.Bool
	conns := make([]*grpc.ClientConn, 8)
	for i := range conns {
		conn, err := grpc.NewClient("passthrough:///"+n.gateway(), gatewayOptions(
			grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
				c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
				return mutableConn{c, []*atomic.Bool{&mute, &speak}[i%2]}, err
			}))...)
		if err != nil {
			giveUp("%v", err)
		}
		defer conn.Close()
		conns[i] = conn
		overwrite("MutateRow", p(75), false, func(o *op, _ int) error { return mutateRow(pb.NewBigtableClient(conn), o) })
	}
	pause(n)
	sleep(0.1)
	promises, paused := map[bool][]int{true: {6, 75}, false: {75}}[fenced], now()
	var callers sync.WaitGroup
	for i := range 160 {
		callers.Go(func() {
			overwrite("MutateRow at a paused gateway", promises, false, func(o *op, attempt int) error {
				conn := conns[i%len(conns)]
				if attempt > 0 {
					return mutateRow(other, o)
				} else if o.Mutations[0].Verb != "row" || i >= 2*len(conns) {
					return mutateRow(pb.NewBigtableClient(conn), o)
				}
				ctx, cancel := limited(time.Second)
				defer cancel()
				o.Via = "DropRowRange at a paused gateway"
				_, err := adminpb.NewBigtableTableAdminClient(conn).DropRowRange(ctx, &adminpb.DropRowRangeRequest{
					Name: latestPath, Target: &adminpb.DropRowRangeRequest_RowKeyPrefix{RowKeyPrefix: []byte(o.Row)}})
				return fromStatus(err)
			})
		})
	}
	sleep(0.6)
	mute.Store(true)
	if time.Sleep(paused + 2*time.Second - now()); fenced {
		sleep(6)
		b.outlast()
		callers.Wait()
	}
	send(syscall.SIGCONT, n)
	callers.Wait()
	sleep(4)
	b.after = auditLatest
}

// holdWrites has the network hold what clients and gateways send to a server for longer than their deadlines. They repeat it on new
// connections and go on. Then it arrives. A caller of Bigtable keeps to its gateway, which it always reaches.
func holdWrites(b *blow, reset bool) {
	n, servers := b.any("server"), members("server")
	spread(servers)
	running, stop := context.WithCancel(context.Background())
	var callers sync.WaitGroup
	for i := range 48 {
		callers.Go(func() {
			for gateway := pick(gateways...); rest(running, 50*time.Millisecond); {
				switch i % 3 {
				case 0:
					overwriteByApply(func() time.Duration { return time.Second })
				case 1:
					overwriteAtLeastOnce()
				case 2:
					overwrite("MutateRow at one gateway", p(75), false, func(o *op, _ int) error { return mutateRow(gateway, o) })
				}
			}
		})
	}
	sleep(1)
	h := holdConnections(n)
	sleep(1.8)
	h.spareNewConnections(reset)
	if sleep(3); reset {
		spread(slices.Concat(servers[1:], servers[:1]))
		spread(servers)
	}
	sleep(2)
	h.release()
	stop()
	b.after = func() { callers.Wait(); auditLatest() }
}

func closeStore(b *blow, to []*node) {
	n := b.any("store")
	cutPower(members("")...)
	n.powerOn()
	n.closeTo(to...)
	n.start()
	revive(without(members(""), n)...)
	b.outlast()
}

// fillAll keeps every storage node's disk full to the last byte, with writes in flight. Reads must go on.
func fillAll() {
	var over atomic.Bool
	var fillers sync.WaitGroup
	large, servers := make([]byte, 2<<20), members("server")
	_, _ = rand.Read(large)
	spread(servers)
	for i := range 2 * len(servers) {
		fillers.Go(func() {
			for row := fmt.Appendf(nil, "%02x/large", 128*i/len(servers)); !over.Load(); {
				if fateOf("Apply", call("Apply", 5*time.Second, func(ctx context.Context) error {
					return anyClient().Table(latestTable).Apply(ctx, row, tern.Put("all", nil, 1000, large), tern.DeleteRow())
				})) != acked {
					sleep(0.05)
				}
			}
		})
	}
	sleep(0.2)
	for _, n := range members("store") {
		fillers.Go(func() {
			for sh("fallocate -l 5G %s/filler || true", n.disk()); !over.Load(); sleep(0.1) {
				sh("cat /dev/zero >> %s/filler2 || true", n.disk())
			}
			sh("cd %s; rm -f filler filler2", n.disk())
		})
	}
	sleep(30)
	ctx, cancel := limited(15 * time.Second)
	defer cancel()
	if _, err := scan(ctx, anyClient().Table(rowsTable), tern.All(), tern.Where(tern.Nothing())); err != nil {
		broken(50, "30 s after the disks filled, reads do not go on: %v", err)
	}
	over.Store(true)
	fillers.Wait()
}

func catalogServer() (n *node) {
	insist("finding the catalog", func() error {
		ctx, cancel := limited(3 * time.Second)
		defer cancel()
		status, err := anyClient().Status(ctx)
		if err != nil {
			return err
		}
		n = named(slices.MaxFunc(status.Servers, func(a, b tern.ServerStatus) int { return a.CatalogTablets - b.CatalogTablets }).Name)
		return nil
	})
	return n
}

func dropDuringCut(b *blow) {
	name := fmt.Sprint("dropped-", serial.Add(1))
	must(28, "table", "create", name, "all")
	b.any("server").cutFrom(members("store")...)
	b.outlast()
	sleep(3) // The server joins again.
	ctx, cancel := limited(b.began + 70*time.Second - now())
	defer cancel()
	var err error
	for err = anyClient().DropTable(ctx, name); err != nil && !errors.Is(err, tern.ErrNotFound) && ctx.Err() == nil; sleep(0.1) {
		err = anyClient().DropTable(ctx, name)
	}
	if err != nil && !errors.Is(err, tern.ErrNotFound) {
		broken(43, "70 s into the cut, a table cannot be dropped: %v", err)
	}
}

// missServer reads the table "latest", since the others' tablets are moved all the time, and that could cure the cut.
func missServer(b *blow) {
	n := b.any("server")
	spread(members("server"))
	n.firewall("input", "ip saddr "+clientsIP+" tcp dport 7101 drop")
	ctx, cancel := limited(time.Minute)
	defer cancel()
	if _, err := scan(ctx, anyClient().Table(latestTable), tern.All(), tern.Where(tern.Nothing())); err != nil {
		broken(10, "a minute into the fault: %v", err)
	}
	b.outlast()
}

// killVoters restarts masters at any moment of their votes, which last 3 s since a storage node is off.
func killVoters(b *blow) {
	cutPower(b.any("store"), b.any("master"))
	for range 10 {
		n, what := members("master")[b.dice.IntN(3)], "restart"
		switch kind := b.dice.IntN(4); {
		case kind == 0 && n.running():
			what = "power cut"
			cutPower(n)
		default:
			kill(n)
			revive(n)
		}
		record("storm", n.name+": "+what)
		b.wait(3)
	}
	b.after = eachPairServes
}

// eachPairServes shows that no master has been left behind: the cluster can do without each in turn.
func eachPairServes() {
	for _, n := range members("master") {
		kill(n)
		mustServe("only " + n.name + " is down")
		revive(n)
		settle()
	}
}

// interruptVote restarts the leader while one master is off, and cuts the power while it and the third wait for the storage nodes' votes.
// The leader then serves with the one that was off, and at last with the third alone. No disk is old or lost.
func interruptVote(b *blow) {
	restarted, off, third := b.any("leader"), b.any("master"), b.any("master")
	cutPower(append(without(members(""), members("master")...), off)...)
	sleep(8)
	kill(restarted)
	revive(restarted)
	within(15*time.Second, func() bool {
		return strings.Contains(text(command("status", "--masters", restarted.addr(), "--timeout", "1s")), "must confirm")
	})
	cutPower(restarted, third)
	revive(without(members(""), third)...)
	mustServe("two masters of three run on their own disks")
	cutPower(off)
	revive(third)
	sleep(6) // The servers' leases may hold until then.
	mustServe("another two masters of three run on their own disks")
	b.after = eachPairServes
}

// damageTails leaves two storage nodes to take the last writes, and cuts the power. One's newest logs are damaged, and the other
// boots 40 s late. So only one disk loses anything.
func damageTails(b *blow, damage func([]byte) []byte) {
	damaged, late := b.any("store"), b.any("store")
	cutPower(without(members("store"), damaged, late)...)
	within(10*time.Second, func() bool { return probe() == nil })
	sleep(4)
	for _, n := range members("server") { // So that each log's last record is acknowledged.
		n.firewall("input", "ip saddr "+clientsIP+" drop")
	}
	sleep(0.3)
	cut := time.Now()
	cutPower(members("")...)
	damaged.powerOn()
	for _, path := range damaged.logs() {
		if info, err := os.Stat(path); err == nil && info.Size() > 0 && cut.Sub(info.ModTime()) < 5*time.Second {
			data, err := os.ReadFile(path)
			if err != nil || os.WriteFile(path, damage(data), 0o644) != nil {
				giveUp("%s could not be damaged", path)
			}
			record("damaged", path)
			count("logs damaged")
		}
	}
	damaged.harmJournals(func(path string, records []byte) error { return os.WriteFile(path, damage(records), 0o600) }) // Or they would mend the logs.
	sh("sync -f %s", damaged.disk())
	revive(without(members(""), late)...)
	sleep(40)
	b.after = awaitSound
}
