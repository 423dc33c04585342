package wal_test

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/kv"
	"github.com/terntables/tern/internal/registry"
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

// startBesideSilentNode adds a node in a fourth domain, which has a lease and no volume, and never answers.
// So the registry is the only witness, and the writer waits for it however long the machine stalls.
func startBesideSilentNode(t *testing.T) *fixture {
	f := start(t, 3, large)
	f.StopKeeper()
	lease, err := f.Registry.NewLease(f.ctx, time.Minute)
	f.must(err)
	t.Cleanup(lease.Release)
	f.must(f.Registry.PutStore(f.ctx, lease, registry.Store{Name: "silent", Domain: "silent", Addr: f.NewAddr(), Run: 1, Witnesses: true}))
	f.eventually(func() error {
		if n := f.files.View().Node("silent"); n == nil || !n.Running() {
			return errors.New("the writer has not heard of the fourth node")
		}
		return nil
	})
	return f
}

// The record is acknowledged while the roll is on its way. That then lands, so the record is in the new segment alone.
func TestBugARecordThatMeetsARollHasNoWitness(t *testing.T) {
	f := startBesideSilentNode(t)
	f.write(10)
	f.settle()
	rolling, land := f.holdUp("/heads/")
	f.writer.Expire(10)
	<-rolling
	before := map[string][]byte{}
	f.Nodes[0].Disk.Damage(func(name string, data []byte) []byte { before[name] = data; return data })
	f.Nodes[1].Freeze()
	f.write(1)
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
	f := startBesideSilentNode(t)
	f.write(10)
	f.settle()
	f.Nodes[1].Freeze()
	f.declareDead()
	f.wantKind(f.writer.Wait(f.ctx, f.appendNext()), errs.Fenced)
}
