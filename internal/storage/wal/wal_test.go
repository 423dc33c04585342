package wal_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/store/storetest"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/wal"
)

const (
	small = 8 << 10 // Rolls every few dozen records.
	large = 1 << 30 // Never rolls for its size.
	brief = 100 * time.Millisecond
)

func TestAcknowledgedRecordsSurviveCrashes(t *testing.T) {
	for round := range 24 {
		t.Run(fmt.Sprint(round), func(t *testing.T) {
			f := start(t, 3+round%3, []int64{small, large}[round%2])
			random := f.random()
			pause := func() { time.Sleep(time.Duration(random.IntN(10_000)) * time.Microsecond) }
			crashSome := func() {
				pause()
				order := random.Perm(len(f.Nodes))[:random.IntN(len(f.Nodes)+1)]
				for _, i := range order {
					f.Nodes[i].Crash(random)
				}
				for _, i := range order {
					pause()
					f.Nodes[i].Start()
				}
			}
			stop := f.load()
			for range 3 {
				crashSome()
				f.must(f.writer.Wait(f.ctx, f.writer.Last()))
			}
			if random.IntN(2) == 0 { // Otherwise the writer lives on through its recovery.
				stop()
				f.writer.Close()
			}
			f.declareDead()
			var rival sync.WaitGroup
			rival.Go(func() { _ = f.trySeal() })
			crashSome()
			f.seal()
			rival.Wait()
			stop()
			for _, n := range f.Nodes {
				n.Crash(nil)
				n.Start()
			}
			f.Nodes[random.IntN(len(f.Nodes))].Kill() // The end must be on two.
			f.checkLog()
		})
	}
}

func TestPowerCutWithOneDiskLostToo(t *testing.T) {
	for round := range 18 {
		t.Run(fmt.Sprint(round), func(t *testing.T) {
			f := start(t, 3, large)
			random := f.random()
			victim := f.Nodes[random.IntN(3)]
			f.write(20)
			old, stop := victim.Disk.Clone(), f.load()
			time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
			for _, n := range f.Nodes {
				n.Freeze()
			}
			for _, n := range f.Nodes {
				n.Disk.Crash(random)
			}
			f.writer.Close()
			stop()
			for _, n := range f.Nodes {
				n.Kill()
			}
			switch round % 3 {
			case 0:
				victim.Disk = disk.NewMemory()
			case 1:
				victim.Disk = old
			case 2:
				flip(victim, random.Float64())
			}
			for _, n := range f.Nodes {
				n.Start()
			}
			f.seal()
			f.checkLog()
			f.awaitHealed()
		})
	}
}

func TestNothingIsAcknowledgedByOneNode(t *testing.T) {
	f := start(t, 3, large)
	f.write(3)
	resume := f.Nodes[0].Disk.Stall()
	defer resume()
	f.Nodes[1].Disk.Fail(errors.New("bad sector"))
	position := f.appendNext()
	ctx, cancel := context.WithTimeout(f.ctx, brief)
	defer cancel()
	if f.writer.Wait(ctx, position) == nil || f.writer.Durable() == position {
		t.Fatal("acknowledged after one sync")
	}
	f.must(f.writer.Confirm().Wait(f.ctx)) // Which needs no disk.
	resume()
	f.must(f.writer.Wait(f.ctx, position))
}

func TestNothingIsConfirmedByOneNode(t *testing.T) {
	f := start(t, 3, large)
	f.must(f.writer.Confirm().Wait(f.ctx))
	f.Nodes[0].Freeze()
	f.Nodes[1].Freeze()
	confirmation := f.writer.Confirm()
	ctx, cancel := context.WithTimeout(f.ctx, brief)
	defer cancel()
	if confirmation.Wait(ctx) == nil {
		t.Fatal("confirmed by one node")
	}
	f.Nodes[1].Thaw()
	f.must(confirmation.Wait(f.ctx))
}

func TestFencedWriterGetsNothing(t *testing.T) {
	for _, restart := range []bool{false, true} {
		for name, try := range map[string]func(*fixture) error{
			"append":  func(f *fixture) error { return f.writer.Wait(f.ctx, f.appendNext()) },
			"confirm": func(f *fixture) error { return f.writer.Confirm().Wait(f.ctx) },
		} {
			t.Run(fmt.Sprintf("%s,restart=%v", name, restart), func(t *testing.T) {
				f := start(t, 3, small)
				f.write(100)
				f.wantKind(f.trySeal(), errs.Precondition)
				f.etcd.down.Store(true) // The writer can learn only from the nodes.
				f.Nodes[2].Freeze()     // And one of them may not hear of the fence.
				f.seal()
				f.Nodes[2].Thaw()
				if restart {
					for _, n := range f.Nodes {
						n.Crash(nil)
						n.Start()
					}
					time.AfterFunc(brief, func() { f.etcd.down.Store(false) })
				}
				f.wantKind(try(f), errs.Fenced)
				<-f.writer.Done()
				if f.writer.Durable() != 100 {
					t.Fatal("a record became durable after the seal")
				}
				f.checkLog()
			})
		}
	}
}

func TestRecoverersAgree(t *testing.T) {
	f := start(t, 3, large)
	defer f.load()()
	f.must(f.writer.Wait(f.ctx, 50))
	f.declareDead()
	var recoverers sync.WaitGroup
	seen := make([][]wal.Segment, 4)
	for i := range seen {
		recoverers.Go(func() {
			f.eventually(f.trySeal)
			seen[i] = f.segments()
		})
	}
	recoverers.Wait()
	for _, segments := range seen {
		if !slices.Equal(segments, f.segments()) {
			t.Fatalf("one saw %v, and later there is %v", segments, f.segments())
		}
	}
	<-f.writer.Done()
	f.checkLog()
}

func TestOneBadNodeBlocksNothing(t *testing.T) {
	for i := range 3 {
		for name, fault := range map[string]func(*fixture){
			"frozen":  func(f *fixture) { f.Nodes[i].Freeze() },
			"dead":    func(f *fixture) { f.Nodes[i].Kill() },
			"hanging": func(f *fixture) { f.Cleanup(f.Nodes[i].Disk.Stall()) },
			"failing": func(f *fixture) { f.Nodes[i].Disk.Fail(errors.New("bad sector")) },
		} {
			t.Run(fmt.Sprint(name, i), func(t *testing.T) {
				f := start(t, 3, small)
				f.write(50)
				fault(f)
				f.write(100)
				f.must(f.writer.Confirm().Wait(f.ctx))
				f.seal()
				f.checkLog()
			})
		}
	}
}

func TestWriterReturnsToThreeCopies(t *testing.T) {
	f := start(t, 3, large)
	f.write(10)
	f.Nodes[0].Disk.Fail(errors.New("bad sector"))
	f.write(10)
	f.eventually(func() error { // The other two acknowledged those, perhaps before this one had tried any.
		record, err := f.Registry.Store(f.ctx, f.Nodes[0].Name)
		if err == nil && record.Condition.Failure == "" {
			return errors.New("no sync has failed yet")
		}
		return err
	})
	f.Nodes[0].Disk.Fail(nil)
	f.eventually(func() error {
		f.write(1)
		if segments := f.segments(); len(segments) == 1 {
			return errors.New("no roll yet")
		}
		return nil
	})
	f.write(10)
	f.awaitHealed()
	f.seal()
	f.awaitHealed()
	f.Nodes[0].Crash(nil) // What the failed sync left in memory must not have counted.
	f.Nodes[0].Start()
	f.Nodes[1].Kill()
	f.Nodes[2].Kill()
	f.checkLog()
}

func TestRestartedNodeIsNoWitness(t *testing.T) {
	f := start(t, 3, large)
	f.write(10)
	f.settle()
	old := f.Nodes[0].Disk.Clone()
	f.Nodes[1].Freeze()
	f.write(10) // On nodes 0 and 2 only.
	f.writer.Close()
	f.Nodes[1].Crash(nil)
	f.Nodes[0].Kill()
	f.Nodes[2].Kill()
	f.Nodes[0].Disk = old
	f.Nodes[0].Start()
	f.Nodes[1].Start()
	f.declareDead()
	f.wantKind(f.trySeal(), errs.Unreachable)
	f.Nodes[2].Start()
	f.seal()
	f.checkLog()
}

func TestSealBringsTheEndToTwoCopies(t *testing.T) {
	f := start(t, 3, large)
	f.write(10)
	f.settle()
	old := []*disk.Memory{f.Nodes[0].Disk.Clone(), f.Nodes[1].Disk.Clone()}
	f.write(10)
	f.settle()
	f.writer.Close()
	for i, n := range f.Nodes[:2] { // As if only the third had been sent the rest.
		n.Kill()
		old[i].Damage(func(name string, short []byte) []byte {
			n.Disk.Damage(func(same string, long []byte) []byte {
				if same == name {
					return short
				}
				return long
			})
			return short
		})
		n.Start()
	}
	f.seal()
	for _, n := range f.Nodes {
		n.Crash(nil)
	}
	f.Nodes[0].Start()
	f.Nodes[1].Start()
	f.checkLog()
}

func TestNodeThatWasLeftOutIsNotWaitedFor(t *testing.T) {
	f := start(t, 3, small)
	f.Nodes[0].Kill()
	f.write(200)
	f.eventually(func() error { // The writes do not wait for the roll that leaves it out.
		segments := f.segments()
		for _, holder := range segments[len(segments)-1].Holders {
			if holder.Name == f.Nodes[0].Name && holder.Run != 0 {
				return errors.New("the open segment still counts on the dead node")
			}
		}
		return nil
	})
	f.writer.Close()
	for _, n := range f.Nodes[1:] {
		n.Crash(nil)
		n.Start()
	}
	f.seal()
	f.checkLog()
}

func TestDamageInDifferentPlacesIsMerged(t *testing.T) {
	f := start(t, 3, large)
	f.write(100)
	f.settle()
	for i, n := range f.Nodes {
		flip(n, float64(i)/2)
	}
	f.seal()
	flip(f.Nodes[0], 0.3)
	f.checkLog()
	f.awaitHealed()
}

// deafTo is a network on which one address cannot be reached.
type deafTo struct {
	rpc.TCP
	addr string
}

func (n deafTo) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if addr == n.addr {
		return nil, errors.New("no route")
	}
	return n.TCP.Dial(ctx, addr)
}

// The writer is as good as frozen: it sends nothing, and so never learns to hang up.
func TestASegmentIsHealedThoughANodeMissedTheFence(t *testing.T) {
	f := start(t, 3, large)
	f.write(100)
	f.settle()
	f.declareDead()
	pool := rpc.NewPool(deafTo{addr: f.Client().View().Node(f.Nodes[2].Name).Addr})
	defer pool.Close()
	sealer, err := files.NewClient(f.ctx, f.Registry, pool, slog.New(slog.DiscardHandler))
	f.must(err)
	f.eventually(func() error { return wal.Seal(f.ctx, f.Registry, sealer, f.log.Writer) })
	flip(f.Nodes[0], 0.3)
	f.awaitHealed()
}

func TestDamageToEveryCopyIsNotAnEnd(t *testing.T) {
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart=", restart), func(t *testing.T) {
			f := start(t, 3, large)
			f.write(100)
			f.settle()
			f.writer.Close()
			for _, n := range f.Nodes {
				if flip(n, 0.5); restart {
					n.Kill()
					n.Start()
				}
			}
			f.declareDead()
			f.wantKind(f.trySeal(), errs.Corrupt)
			flip(f.Nodes[1], 0.5)
			f.seal()
			f.checkLog()
		})
	}
}

func TestTwoWipedDisksAreNotAnEmptyLog(t *testing.T) {
	f := start(t, 3, large)
	f.Nodes[2].Freeze()
	f.write(10)
	f.writer.Close()
	for i, n := range f.Nodes {
		if n.Crash(nil); i < 2 {
			n.Disk = disk.NewMemory()
		}
		n.Start()
	}
	f.declareDead()
	f.wantKind(f.trySeal(), errs.Corrupt)
}

// The stores' folders are restored by a program that leaves out whatever is called *.log*.
func TestASegmentThatIsMissingEverywhereIsNotAnEmptyLog(t *testing.T) {
	f := start(t, 3, large)
	f.write(10)
	f.settle()
	f.writer.Close()
	name := storefmt.Segment(f.segments()[0].File, f.log.Group).String()
	var whole *disk.Memory
	for _, n := range f.Nodes {
		n.Kill()
		whole = n.Disk.Clone()
		f.must(n.Disk.Mount().Remove(name))
		n.Start()
	}
	f.declareDead()
	for range 2 {
		f.wantKind(f.trySeal(), errs.Corrupt)
	}
	bootOn(f.Nodes[2], whole)
	f.seal()
	f.checkLog()
}

func TestReadErrorIsNotAnEnd(t *testing.T) {
	f := start(t, 3, large)
	f.write(100)
	f.settle() // Or a copy that lags could be made whole after the damage.
	f.seal()
	read := func() error {
		return wal.Read(f.ctx, f.Client(), f.segments()[0], func(ids.Position, []byte) error { return nil })
	}
	for _, n := range f.Nodes {
		n.Disk.Damage(func(_ string, data []byte) []byte { return data[:min(len(data), 1000)] })
	}
	f.wantKind(read(), errs.Corrupt)
	f.Nodes[0].Kill()
	f.wantKind(read(), errs.Unreachable)
}

func TestLargeRecord(t *testing.T) {
	f := start(t, 3, small)
	big := bytes.Repeat(payload(20), 20_000)
	f.must(f.writer.Wait(f.ctx, f.writer.Append(big[:5], nil, big[5:])))
	f.seal()
	for _, seg := range f.segments() { // A node that is slow with it makes the log roll.
		f.must(wal.Read(f.ctx, f.Client(), seg, func(_ ids.Position, record []byte) error {
			if !bytes.Equal(record, big) {
				return errors.New("it came back changed")
			}
			big = nil
			return nil
		}))
	}
	if len(big) > 0 {
		t.Fatal("it did not come back")
	}
}

func TestTrimSweepAndForget(t *testing.T) {
	f := start(t, 4, small)
	// Rolls take their own time. With three segments, the writer knows the first to be closed.
	grow := func() {
		defer f.load()()
		for f.writer.Durable() < 1000 || len(f.segments()) < 3 { // Sweeps race with rolls.
			f.must(f.replicationMgr.SweepSegments(f.ctx))
		}
	}
	grow()
	before, through := f.writer.BytesAfter(0), max(500, f.segments()[0].Last)
	f.must(f.writer.Trim(f.ctx, through))
	if first := f.segments()[0]; first.First == 1 || first.First > through+1 || f.writer.BytesAfter(through) >= before {
		t.Fatalf("after trimming through %d, the log begins at %d", through, first.First)
	}
	grow()
	f.seal()
	f.wantKind(f.writer.Trim(f.ctx, f.writer.Durable()), errs.Fenced)
	f.must(f.replicationMgr.SweepSegments(f.ctx))
	f.checkLog()

	f.writer.Close()
	f.must(wal.Forget(f.ctx, f.Registry, f.log.Writer))
	f.must(f.Registry.Advance(f.ctx, f.log.Writer, registry.Dead, registry.Forgotten))
	f.eventually(func() (err error) {
		f.must(f.replicationMgr.SweepSegments(f.ctx))
		for _, n := range f.Nodes {
			entries, _ := n.Disk.Mount().List()
			if slices.ContainsFunc(entries, func(e disk.Entry) bool { return strings.Contains(e.Name, ".log") }) {
				err = fmt.Errorf("%s still has %v", n.Name, entries)
			}
		}
		return err
	})
}

// cutPowerForGood leaves the first two nodes running again, and the third lost.
func (f *fixture) cutPowerForGood(meanwhile func()) {
	f.etcd.cutting.Store(true)
	f.writer.Close()
	for _, n := range f.Nodes {
		n.Crash(nil)
	}
	f.etcd.cutting.Store(false)
	meanwhile()
	f.Nodes[0].Start()
	f.Nodes[1].Start()
	f.declareDead()
	f.wantKind(f.trySeal(), errs.Unreachable)
	f.must(f.replicationMgr.Forget(f.ctx, f.Nodes[2].Name))
}

func TestTwoSoundDisksAreEnoughOnceTheThirdIsLost(t *testing.T) {
	f := start(t, 3, large)
	f.write(10)
	f.Nodes[1].Freeze()
	f.write(10)
	f.cutPowerForGood(func() {})
	f.must(f.trySeal())
	f.Nodes[0].Kill()
	f.checkLog()
}

// writeUntilCounted writes until any earlier copy of the node's disk is plainly old.
func (f *fixture) writeUntilCounted(n *storetest.Node) {
	count := func() uint64 {
		count, err := f.Registry.Count(f.ctx, n.Name)
		f.must(err)
		return count
	}
	for enough := max(count(), 1) + 2; count() < enough; time.Sleep(50 * time.Millisecond) {
		f.write(1)
	}
}

// writePastTheSecondNode returns a copy of the first node's disk that is plainly old.
func (f *fixture) writePastTheSecondNode() *disk.Memory {
	f.write(10)
	old := f.Nodes[0].Disk.Clone()
	f.writeUntilCounted(f.Nodes[0])
	f.Nodes[1].Freeze()
	f.write(10)
	return old
}

// inDoubt has a log whose last records are only on the third node, which is lost.
func inDoubt(t *testing.T) *fixture {
	f := start(t, 3, large)
	old := f.writePastTheSecondNode()
	f.cutPowerForGood(func() { f.Nodes[0].Disk = old })
	return f
}

func TestADiskThatGoesBackDuringASealIsNotBelieved(t *testing.T) {
	f := start(t, 3, large)
	old := f.writePastTheSecondNode()
	f.cutPowerForGood(func() {})
	view := f.Client().View()
	mute, err := net.Listen("tcp", view.Node(f.Nodes[2].Name).Addr)
	f.must(err)
	verdict := make(chan error, 1)
	go func() { verdict <- f.trySeal() }()

	// The seal waits for the third node, and the first, which has answered, goes back.
	fence, err := mute.Accept()
	f.must(err)
	time.Sleep(200 * time.Millisecond)
	f.Nodes[0].Kill()
	f.Nodes[0].Disk, f.Nodes[0].Addr = old, view.Node(f.Nodes[0].Name).Addr
	f.Nodes[0].Start()
	f.must(errors.Join(mute.Close(), fence.Close()))
	t.Logf("the seal said: %v", <-verdict)
	f.Nodes[2].Start()
	f.eventually(f.trySeal)
	f.checkLog()
}

func TestANodeThatReturnsDuringASealIsNotCountedAsHeard(t *testing.T) {
	f := inDoubt(t)
	f.wantKind(f.trySeal(), errs.Corrupt)
	var sealers sync.WaitGroup
	for range 16 { // Some are between their fences and their verdict at any moment.
		sealers.Go(func() {
			for f.trySeal() != nil && f.ctx.Err() == nil {
				runtime.Gosched()
			}
		})
	}
	time.Sleep(50 * time.Millisecond)
	f.Nodes[2].Start()
	sealers.Wait()
	f.checkLog()
}

func TestOldDiskIsNotBelievedOnceTheThirdIsLost(t *testing.T) {
	f := inDoubt(t)
	f.wantKind(f.trySeal(), errs.Corrupt)
	f.Nodes[0].Kill() // Starting again does not make it forget.
	f.Nodes[0].Start()
	f.wantKind(f.trySeal(), errs.Corrupt)
	f.Nodes[2].Start()
	f.eventually(f.trySeal)
	f.checkLog()
}

// bootOn restarts a node on another disk.
func bootOn(n *storetest.Node, d *disk.Memory) {
	n.Crash(nil)
	n.Disk = d
	n.Start()
}

// onTheFirstAndThird cuts all power to a log whose last records the second node lacks.
// It returns the disks of the first and the third, and an old copy of each.
func (f *fixture) onTheFirstAndThird() (own, old []*disk.Memory) {
	f.write(10)
	old = []*disk.Memory{f.Nodes[0].Disk.Clone(), f.Nodes[2].Disk.Clone()}
	f.writeUntilCounted(f.Nodes[0])
	f.writeUntilCounted(f.Nodes[2])
	f.Nodes[1].Freeze()
	f.write(10)
	f.writer.Close()
	for _, n := range f.Nodes {
		n.Crash(nil)
	}
	f.Nodes[1].Start()
	f.declareDead()
	return []*disk.Memory{f.Nodes[0].Disk, f.Nodes[2].Disk}, old
}

func TestDisksThatComeBackAfterABootWithoutThemAreBelieved(t *testing.T) {
	for _, standIn := range []string{"empty", "old"} {
		t.Run(standIn, func(t *testing.T) {
			f := start(t, 3, large)
			own, old := f.onTheFirstAndThird()
			nodes := []*storetest.Node{f.Nodes[0], f.Nodes[2]}
			for range 12 { // As a container does that is restarted without its volume.
				for i, n := range nodes {
					bootOn(n, map[string]*disk.Memory{"empty": disk.NewMemory(), "old": old[i].Clone()}[standIn])
				}
			}
			f.wantKind(f.trySeal(), errs.Corrupt)
			for i, n := range nodes {
				bootOn(n, own[i])
				bootOn(n, own[i])
			}
			f.must(f.trySeal())
			f.checkLog()
			f.awaitHealed()
		})
	}
}

func TestOldCopiesAreNotBelievedAfterABootWithoutAnyDisk(t *testing.T) {
	f := start(t, 3, large)
	own, old := f.onTheFirstAndThird()
	for i, n := range []*storetest.Node{f.Nodes[0], f.Nodes[2]} {
		bootOn(n, disk.NewMemory())
		bootOn(n, own[i])
		bootOn(n, disk.NewMemory())
		bootOn(n, old[i])
		bootOn(n, old[i])
	}
	f.wantKind(f.trySeal(), errs.Corrupt)
	bootOn(f.Nodes[0], own[0])
	f.must(f.trySeal())
	f.checkLog()
}
