package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
)

func TestOneBadStoreStopsNothing(t *testing.T) {
	t.Parallel()
	for name, signal := range map[string]syscall.Signal{"dead": syscall.SIGKILL, "frozen": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, local.Options{})
			r.store(2)
			stop := r.load()
			r.signal(signal, "store-2")
			r.must(r.client.Flush(r.ctx, rigTable))
			r.must(r.client.Compact(r.ctx, rigTable))
			equal(t, "writes that failed", stop(), 0)
			r.write(1000)
			r.kill("server-1", "server-2")
			r.verify()
		})
	}
}

func TestStoreThatStaysAwayIsReplaced(t *testing.T) {
	r := newRig(t, local.Options{Stores: 5, MasterArgs: []string{"--lost-after=1s"}, ServerArgs: []string{"--log-bytes=16MiB"}})
	r.store(6)
	r.write(9000) // These are in closed segments, and nowhere else.
	for _, name := range []string{"store-1", "store-2"} {
		r.kill(name)
		r.awaitSound()
	}
	r.await("both have left the status", func() error { // That takes a collection, which shows that no file is only on them.
		if stores := r.status().Stores; len(stores) != 3 {
			return fmt.Errorf("it has %d storage nodes", len(stores))
		}
		return nil
	})
	r.kill("store-3", "server-1", "server-2", "server-3")
	r.restart("server-1")
	r.verify()

	// They return with files that have long been replaced, moved or deleted.
	r.must(r.client.Compact(r.ctx, rigTable))
	r.restart("store-1", "store-2", "store-3")
	r.store(2)
	r.awaitSound()
	r.await("every file has just three copies", func() error {
		copies := map[string]int{}
		for _, name := range r.names(local.Store) {
			for path := range r.filesOf(name, ".sorted") {
				copies[path[strings.LastIndex(path, "/"):]]++
			}
		}
		for file, count := range copies {
			if count != 3 {
				return fmt.Errorf("%s has %d", file, count)
			}
		}
		return nil
	})
	r.verify()
}

// fullestStores returns the two that hold most of the table, once no merge is left to move
// it. It is then in so few files that any one store of four may hold none.
func (r *rig) fullestStores() (first, second string) {
	r.must(r.client.Compact(r.ctx, rigTable))
	names, held := r.names(local.Store), map[string]int64{}
	r.await("the stores have three copies and no more", func() error {
		var total int64
		for _, name := range names {
			held[name] = r.sortedBytes(name)
			total += held[name]
		}
		if total > int64(r.rows)*3300 {
			return fmt.Errorf("they hold %v", held)
		}
		return nil
	})
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(held[b], held[a]) })
	return names[0], names[1]
}

func TestNewLeaderFinishesARepair(t *testing.T) {
	r := newRig(t, local.Options{Masters: 3, Stores: 4, StoreArgs: []string{"--repair-rate=512KiB"}})
	r.store(16)
	lost, other := r.fullestStores()
	forget := func() *process { return tern(t, "--cluster", r.ManifestPath(), "forget-store", lost) }
	forget().fails("is running")
	r.kill(lost)
	r.awaitNote(lost+" is down", "forget-store")
	forget().succeeds()
	r.awaitNote("being rebuilt")
	r.kill(r.status().Leader)
	r.awaitSound()
	r.kill(other, "server-1")
	r.verify()
}

func (r *rig) cutPower() { r.kill(r.names(local.Master, local.Store, local.Server)...) }

func TestPowerCutAndOneStoreNeverReturns(t *testing.T) {
	r := newRig(t, local.Options{})
	r.store(1)
	r.write(2000)
	r.cutPower()
	r.restart("master-1", "store-1", "store-2", "server-1", "server-2", "server-3")
	r.verify()
	r.store(1)
	r.awaitProblem(`"store-3" is out of reach`, "only two copies")

	r.restart("store-3") // After all.
	r.awaitSound()
	r.kill("store-1", "server-1")
	r.verify()
}

func TestLogInDoubtIsNeverGuessedAt(t *testing.T) {
	t.Run("a snapshot of the disk", func(t *testing.T) { logInDoubt(t, true) })
	t.Run("a copy of the files", func(t *testing.T) { logInDoubt(t, false) })
}

// A node cannot tell that its disk is a snapshot. It can tell a copy of its files, and then no server starts while store-3 is awaited (B44).
func logInDoubt(t *testing.T, snapshot bool) {
	r := newRig(t, local.Options{})
	r.write(500)
	rollBack, copied := r.copyFolder("store-1"), r.count("store-1")
	r.await("store-1 has counted twice", func() error { // So etcd has heard of the first.
		if r.write(1); r.count("store-1") < copied+2 {
			return errors.New("not yet")
		}
		return nil
	})
	r.signal(syscall.SIGSTOP, "store-2")
	r.write(500) // On stores 1 and 3 only.
	r.cutPower()
	servers := []string{"server-1", "server-2", "server-3"}
	if snapshot {
		r.keepingBirth("store-1", rollBack)
		r.relaunch(append([]string{"master-1", "store-1", "store-2"}, servers...)...)
	} else {
		rollBack()
		r.relaunch("master-1", "store-1", "store-2")
	}
	r.await("store-3 is forgotten", func() error { return r.client.ForgetStore(r.ctx, "store-3") })
	if !snapshot {
		r.restart(servers...)
	}
	r.awaitProblem("are not being served", "in doubt", `bring back storage node "store-3"`, `"store-1" came back empty or old`)
	ctx, cancel := context.WithTimeout(r.ctx, 2*time.Second)
	defer cancel()
	if r.readAll(ctx) == nil {
		t.Fatal("rows were served that no node within reach has")
	}
	r.restart("store-3")
	r.await("store-1's own disk is given up", func() error { // B460. Only that could show that store-3 has undone nothing.
		if err := r.client.ForgetDisk(r.ctx, "store-1"); !errors.Is(err, api.ErrPrecondition) || snapshot {
			return err
		}
		return nil // The copy may be confirmed already.
	})
	r.verify()
	r.awaitSound()
}

func TestFileWithNoSoundCopyIsNamed(t *testing.T) {
	r := newRig(t, local.Options{})
	r.store(1)
	r.awaitSound()
	large := func(data []byte) []byte { // Which spares the catalog's.
		if len(data) > 100_000 {
			return flipBits(data)
		}
		return data
	}
	r.kill("store-3")
	r.harm("store-1", ".sorted", large)
	r.harm("store-2", ".sorted", large)
	r.kill(r.names(local.Server)...) // Their caches are sound.
	r.restart("server-1")
	r.awaitProblem("table rows: reads of the keys", "no sound copy")
	ctx, cancel := context.WithTimeout(r.ctx, 2*time.Second)
	defer cancel()
	if r.readAll(ctx) == nil {
		t.Fatal("rows were served that no node within reach has")
	}
	r.restart("store-3")
	r.verify()
	r.awaitSound()
}

func TestStoreReturnsFromAnyDamage(t *testing.T) {
	r := newRig(t, local.Options{})
	r.store(1)
	rollBack := r.copyFolder("store-2")
	for i, harm := range []func(string){
		func(name string) { r.must(os.RemoveAll(r.node(name).Dir)) },
		func(string) { rollBack() },
		func(name string) { r.harm(name, "", flipBits) },
		func(name string) { r.harm(name, "", cutShort) },
	} {
		name := fmt.Sprintf("store-%d", i%3+1)
		r.store(1)
		r.write(500)
		r.kill(name, "server-1")
		harm(name)
		r.restart(name, "server-1")
		r.verify()
		r.awaitSound()
	}
	r.kill("store-2", "server-2", "server-3")
	r.verify()
}

func TestRotIsFoundUnasked(t *testing.T) {
	r := newRig(t, local.Options{})
	r.store(1)
	r.awaitSound()
	r.harm("store-1", ".sorted", flipBits)
	r.await("the copies are the same", func() error { return r.differ("store-1", "store-2", ".sorted") })
}

func TestRotInAnOpenSegmentIsFound(t *testing.T) {
	r := newRig(t, local.Options{})
	r.write(30)
	r.awaitSound()
	r.await("the copies are the same", func() error { return r.differ("store-1", "store-2", ".log0") })
	r.harm("store-1", ".log0", func(data []byte) []byte { return flipBits(data)[:len(data)] })
	problems, err := r.problems()
	r.must(errors.Join(err, lacks(problems, []string{`.log0 on storage node "store-1" is damaged`})))
	r.awaitSound()
	r.must(r.differ("store-1", "store-2", ".log0"))
}

func (r *rig) differ(a, b, suffix string) error {
	for path := range r.filesOf(a, suffix) {
		one, _ := os.ReadFile(path)
		other, _ := os.ReadFile(strings.Replace(path, r.node(a).Dir, r.node(b).Dir, 1))
		if string(one) != string(other) {
			return fmt.Errorf("%s is not as on %s", path, b)
		}
	}
	return nil
}

func TestNewStoreFillsUp(t *testing.T) {
	r := newRig(t, local.Options{StoreArgs: []string{"--capacity=160MiB"}})
	r.store(30)
	tern(t, "store", "--name=new", "--domain=new", "--dir", r.Dir+"/new", "--capacity=160MiB", "--listen=127.0.0.1:0", "--http=127.0.0.1:0",
		"--etcd", flagOf(r.node("store-1"), "--etcd"))
	r.Nodes = append(r.Nodes, local.Node{Name: "new", Dir: r.Dir + "/new"})
	r.await("the new store has a third of the data", func() error {
		if has := r.sortedBytes("new"); has < 10e6 {
			return fmt.Errorf("it has %d bytes", has)
		}
		return nil
	})
	r.awaitSound()
	r.kill("store-1", "server-1", "server-2")
	r.verify()
}

func flagOf(n local.Node, flag string) string {
	for i, arg := range n.Argv {
		if arg == flag {
			return n.Argv[i+1]
		}
	}
	return ""
}

// fill writes until the cluster refuses, which it must do plainly.
func (r *rig) fill() {
	r.Helper()
	for refusals := 0; refusals < 30; { // The first few pass, as the logs are flushed.
		switch err := r.tryWrite(r.ctx, 200); {
		case err == nil:
			refusals = 0
		case errors.Is(err, api.ErrUnknown):
			r.Fatalf("not a refusal: %v", err)
		case errors.Is(err, api.ErrRefused) && strings.Contains(err.Error(), "storage nodes are full"):
			refusals++
			time.Sleep(100 * time.Millisecond)
		}
	}
	r.Logf("full after %d rows", r.rows)
}

func TestFullCluster(t *testing.T) {
	r := newRig(t, local.Options{StoreArgs: []string{"--capacity=96MiB"}})
	r.fill()
	r.awaitNote("the cluster is full")
	r.must(r.readAll(r.ctx))
	r.must(r.client.Split(r.ctx, rigTable, []byte("5")))
	r.kill("server-1", "server-2")
	r.verify()
	r.restart("server-1")

	for _, prefix := range []string{"1", "3", "7", "9"} { // No file holds these alone.
		r.must(r.client.DropRows(r.ctx, rigTable, api.Prefix([]byte(prefix))))
	}
	r.await("writes resume after rows are dropped", func() error { return r.writeRows(r.ctx, r.rows, 10) })
	r.fill()
	r.must(r.client.DropTable(r.ctx, rigTable))
	r.createTable()
	r.write(30_000)
	r.verify()
	r.awaitSound()
}

func TestFullStoreIsLeftOut(t *testing.T) {
	r := newRig(t, local.Options{PerNode: map[string]local.NodeOptions{"store-1": {Args: []string{"--capacity=16MiB"}}}})
	r.store(20)
	r.await("status says that store-1 is full", func() error {
		s := r.status() // One status must have both, since the node soon has room again.
		err := lacks(strings.Join(s.Notes, "\n"), []string{"store-1 is full"})
		if err == nil {
			equal(t, "its state", s.Stores[0].State, "full")
		}
		return err
	})
	contains(t, "its log", r.logOf("store-1"), "the disk is full")
	r.verify()
	r.must(r.client.DropTable(r.ctx, rigTable))
	r.createTable()
	r.store(1)
	r.awaitSound()
}
