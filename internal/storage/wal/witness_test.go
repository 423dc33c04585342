package wal_test

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/store/storetest"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/wal"
)

// holdUp stops the writer's transactions on some keys. It tells when the first has come.
func (f *fixture) holdUp(keys string) (came <-chan struct{}, release func()) {
	arrived, released := make(chan struct{}), make(chan struct{})
	arrive, release := sync.OnceFunc(func() { close(arrived) }), sync.OnceFunc(func() { close(released) })
	f.etcd.before.Store(new(func(ops []kv.Op) {
		if strings.Contains(ops[0].Key, keys) {
			arrive()
			<-released
		}
	}))
	f.Cleanup(release)
	return arrived, release
}

// inBothClusters runs a test with three nodes, and beside a fourth.
// With three, a record that has waited for 250 ms may rightly go without a witness. So those have a clock that a busy machine does not move.
func inBothClusters(t *testing.T, addFourth, test func(*fixture)) {
	t.Run("three nodes", func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) { test(newFixtureOn(t, new(memoryNetwork), 3, large)) })
	})
	t.Run("a fourth node", func(t *testing.T) { test(startBesideFourthNode(t, addFourth)) })
}

func answeringFourth(f *fixture) { f.StartNode("fourth") }

// silentFourth has a lease, and never answers.
func silentFourth(f *fixture) {
	lease, err := f.Registry.NewLease(f.ctx, time.Minute)
	f.must(err)
	f.Cleanup(lease.Release)
	f.must(f.Registry.PutStore(f.ctx, lease, registry.Store{Name: "fourth", Domain: "fourth", Addr: f.NewAddr(), Run: 1}))
}

// startBesideFourthNode adds a node in a fourth domain, which has no volume that is in use.
// It is the only witness, and the writer waits for it however long the machine stalls.
func startBesideFourthNode(t *testing.T, add func(*fixture)) *fixture {
	f := start(t, 3, large)
	f.StopReplicationMgr()
	add(f)
	members := [registry.Copies]string{f.Nodes[0].Name, f.Nodes[1].Name, "fourth"}
	f.must(f.Term.AddVolumes(f.ctx, []registry.Volume{{ID: 1000, Stores: members, Unstamped: true}}))
	f.eventually(func() error {
		if segments := f.segments(); segments[len(segments)-1].Witnesses[0] != "fourth" {
			return errors.New("the log does not name the fourth node")
		}
		return nil
	})
	f.eventually(func() error { // The tests want a log of one segment.
		if f.must(f.writer.Trim(f.ctx, 0)); len(f.segments()) > 1 {
			return errors.New("the first segment is still there")
		}
		return nil
	})
	return f
}

// The record is acknowledged while the roll is on its way. That then lands, so the record is in the new segment alone.
func TestBugARecordThatMeetsARollHasNoWitness(t *testing.T) {
	inBothClusters(t, answeringFourth, recordMeetsRoll)
}

func recordMeetsRoll(f *fixture) {
	f.write(10)
	f.settle()
	rolling, land := f.holdUp("/heads/")
	f.writer.Expire(10)
	<-rolling
	before := map[string][]byte{}
	f.Nodes[0].Disk.Damage(func(name string, data []byte) []byte { before[name] = data; return data })
	f.Nodes[1].Freeze()
	f.must(f.writer.Wait(f.ctx, f.appendNext()))
	f.etcd.down.Store(true)
	land()
	f.eventually(func() error {
		if len(f.segments()) < 2 {
			return errors.New("the roll has not landed")
		}
		return nil
	})
	f.cutPowerForGood(func() { f.Nodes[0].Disk.Damage(func(name string, _ []byte) []byte { return before[name] }) })
	f.wantKind(f.trySeal(), errs.Corrupt)
	f.Nodes[2].Start()
	f.eventually(f.trySeal)
	f.checkLog()
}

// A seal may have read the registry already, so what it is told by now proves nothing.
func TestBugADeadWritersReportCountsAsAWitness(t *testing.T) {
	inBothClusters(t, silentFourth, deadWriterReports)
}

func deadWriterReports(f *fixture) {
	f.write(10)
	f.settle()
	f.Nodes[1].Freeze()
	f.declareDead()
	f.wantKind(f.writer.Wait(f.ctx, f.appendNext()), errs.Fenced)
}

// besideWitnesses has six nodes. It puts the holders first, then the two that the segment names as witnesses.
func besideWitnesses(t *testing.T) *fixture {
	f := start(t, 6, large)
	f.StopReplicationMgr()
	f.write(10)
	open := f.segments()[0]
	order := []string{open.Holders[0].Name, open.Holders[1].Name, open.Holders[2].Name, open.Witnesses[0], open.Witnesses[1]}
	for i, name := range order {
		at := slices.IndexFunc(f.Nodes, func(n *storetest.Node) bool { return n.Name == name })
		f.Nodes[i], f.Nodes[at] = f.Nodes[at], f.Nodes[i]
	}
	return f
}

// The sixth node stays away throughout, and is not waited for.
func TestBugASealGoesOnWithoutTheOnlyWitnesses(t *testing.T) {
	f := besideWitnesses(t)
	f.Nodes[5].Kill()
	f.etcd.down.Store(true)
	before := map[string][]byte{}
	f.Nodes[0].Disk.Damage(func(name string, data []byte) []byte { before[name] = data; return data })
	f.Nodes[1].Freeze()
	f.write(1)
	f.Nodes[3].Crash(nil) // Before the writer ends, after which they could tell the registry.
	f.Nodes[4].Crash(nil)
	f.cutPowerForGood(func() { f.Nodes[0].Disk.Damage(func(name string, _ []byte) []byte { return before[name] }) })
	f.wantKind(f.trySeal(), errs.Unreachable)
	f.Nodes[3].Start()
	f.Nodes[4].Start()
	f.wantKind(f.trySeal(), errs.Corrupt)
	f.Nodes[2].Start()
	f.eventually(f.trySeal)
	f.checkLog()
}

func TestASealWaitsForNamedWitnessesOnlyAndUntilTheyAreForgotten(t *testing.T) {
	f := besideWitnesses(t)
	f.cutPowerForGood(func() {})
	f.Nodes[3].Start()
	if err := f.trySeal(); err == nil || !strings.Contains(err.Error(), strconv.Quote(f.Nodes[4].Name)+" may be the only witness") {
		t.Fatalf("the seal does not name the witness that it needs: %v", err)
	}
	f.must(f.replicationMgr.Forget(f.ctx, f.Nodes[4].Name))
	f.must(f.trySeal())
	f.checkLog()
}

// A writer of cluster version 2 asked any node if its segment named none. That node kept the note as the name of a file.
func TestANoteOfAnEarlierVersionIsFoundOnANodeThatTheSegmentDoesNotName(t *testing.T) {
	f := besideWitnesses(t)
	f.etcd.down.Store(true)
	before := map[string][]byte{}
	f.Nodes[0].Disk.Damage(func(name string, data []byte) []byte { before[name] = data; return data })
	f.Nodes[1].Freeze()
	f.write(1)
	seg, synced := f.segments()[0], f.writer.BytesAfter(0)
	f.Nodes[3].Crash(nil)
	f.Nodes[4].Crash(nil)
	f.cutPowerForGood(func() {
		f.Nodes[0].Disk.Damage(func(name string, _ []byte) []byte { return before[name] })
		for _, named := range f.Nodes[3:5] {
			named.Disk.Damage(func(string, []byte) []byte { return nil })
			named.Start()
		}
		folder := f.Nodes[5].Disk.Mount()
		_, err := folder.Edit(fmt.Sprintf("witness.%d.0.%d.%v", synced, synced, storefmt.Segment(seg.File, seg.Group)))
		f.must(errors.Join(err, folder.SyncNames()))
		seg.Witnesses, seg.OnlyNamed = [registry.Copies]string{}, false
		f.must(f.Registry.AdoptSegment(f.ctx, seg.File.Seq, nil, seg))
	})
	if err := f.trySeal(); !slices.Contains(wal.Awaited(err), f.Nodes[5].Name) {
		t.Fatalf("the seal does not wait for the node with the note: %v", err)
	}
	f.Nodes[5].Start()
	f.wantKind(f.trySeal(), errs.Corrupt)
	f.Nodes[2].Start()
	f.eventually(f.trySeal)
	f.checkLog()
}
