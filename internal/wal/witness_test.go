package wal_test

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern/internal/errs"
	"github.com/terntables/tern/internal/kv"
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

// writeWitnessed writes one record. With three nodes, one that has waited for 250 ms may rightly have gone without a witness.
func (f *fixture) writeWitnessed() error {
	began := time.Now()
	err := f.writer.Wait(f.ctx, f.appendNext())
	if took := time.Since(began); err == nil && took >= 250*time.Millisecond {
		f.Skipf("the write took %v, so this machine is too busy to tell", took)
	}
	return err
}

// The record is acknowledged while the roll is on its way. That then lands, so the record is in the new segment alone.
func TestBugARecordThatMeetsARollHasNoWitness(t *testing.T) {
	f := start(t, 3, large)
	f.write(10)
	f.settle()
	rolling, land := f.holdUp("/heads/")
	f.writer.Expire(10)
	<-rolling
	before := map[string][]byte{}
	f.Nodes[0].Disk.Damage(func(name string, data []byte) []byte { before[name] = data; return data })
	f.Nodes[1].Freeze()
	f.must(f.writeWitnessed())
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
	f := start(t, 3, large)
	f.write(10)
	f.settle()
	f.Nodes[1].Freeze()
	f.declareDead()
	f.wantKind(f.writeWitnessed(), errs.Fenced)
}
