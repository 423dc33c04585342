package wal_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/store/storetest"
)

// rollInDoubt returns once the writer has sent a roll whose fate it cannot learn.
func (f *fixture) rollInDoubt(fault *atomic.Bool) {
	f.etcd.down.Store(true)
	f.write(100) // The full segment goes on.
	fault.Store(true)
	f.etcd.down.Store(false)
	f.eventually(func() error {
		if f.etcd.lost.Load() == 0 {
			return errors.New("no roll yet")
		}
		return nil
	})
}

func TestTheLogGoesOnWhileARollIsInDoubt(t *testing.T) {
	for _, stores := range []int{3, 6} { // The two segments share all their nodes, or few.
		for i := range 4 {
			landed, learns := i&1 != 0, i&2 != 0
			t.Run(fmt.Sprintf("stores=%d,landed=%v,learns=%v", stores, landed, learns), func(t *testing.T) {
				f := start(t, stores, small)
				fault := map[bool]*atomic.Bool{false: &f.etcd.deaf, true: &f.etcd.mute}[landed]
				f.rollInDoubt(fault)
				f.write(100)
				f.must(f.writer.Confirm().Wait(f.ctx))
				f.must(f.replicationMgr.SweepSegments(f.ctx))
				fault.Store(!learns)
				f.write(100)

				stop := f.load()
				defer stop()
				f.seal()
				confirmation := f.writer.Confirm()
				ctx, cancel := context.WithTimeout(f.ctx, brief)
				defer cancel()
				if confirmation.Wait(ctx) == nil {
					t.Fatal("confirmed after the seal")
				}
				fault.Store(false) // A node that is fenced during a sync does not say why it stops.
				f.wantKind(confirmation.Wait(f.ctx), errs.Fenced)
				f.checkLog()
			})
		}
	}
}

// rollApart returns a log in doubt between two segments, and a quorum of one's nodes that
// the other lacks. Volumes are picked with some chance, so that can take several clusters.
func rollApart(t *testing.T, segment int) (*fixture, []*storetest.Node) {
	for range 20 {
		f := newFixture(t, 6, small)
		f.rollInDoubt(&f.etcd.mute)
		segments := f.segments()
		holds := func(segment int, n *storetest.Node) bool {
			return slices.ContainsFunc(segments[segment].Holders[:], func(h registry.Holder) bool { return h.Name == n.Name })
		}
		its := slices.DeleteFunc(slices.Clone(f.Nodes), func(n *storetest.Node) bool { return !holds(segment, n) || holds(1-segment, n) })
		if len(its) >= registry.Quorum {
			return f, its
		}
	}
	t.Fatal("a log's two segments always share most of their nodes")
	return nil, nil
}

// A recovery will fence and read just one of the two, and the writer cannot know which.
func TestNeitherSegmentIsEnoughWhileARollIsInDoubt(t *testing.T) {
	for i, name := range []string{"without the old", "without the new"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, its := rollApart(t, i)
			its[0].Freeze()
			its[1].Freeze()
			position, confirmation := f.appendNext(), f.writer.Confirm()
			for what, wait := range map[string]func(context.Context) error{
				"acknowledged": func(ctx context.Context) error { return f.writer.Wait(ctx, position) },
				"confirmed":    confirmation.Wait,
			} {
				ctx, cancel := context.WithTimeout(f.ctx, brief)
				if wait(ctx) == nil {
					t.Errorf("%s by one segment", what)
				}
				cancel()
			}

			f.etcd.mute.Store(false) // Once it knows, it needs only the new one.
			f.must(confirmation.Wait(f.ctx))
			f.write(100)
			its[0].Thaw()
			its[1].Thaw()
			f.seal()
			f.checkLog()
		})
	}
}

// The old segment's copies run past its recorded end, and the writer is still adding to them.
func TestASegmentThatIsLongerThanItsRecordIsCheckedRepairedAndTrimmed(t *testing.T) {
	f := start(t, 3, small)
	f.rollInDoubt(&f.etcd.mute)
	f.write(100)
	f.awaitHealed()
	flip(f.Nodes[0], 0.1)
	f.awaitHealed()
	flip(f.Nodes[1], 0.99) // Past the end of the old one.
	f.awaitHealed()
	f.write(100)
	f.must(f.writer.Trim(f.ctx, f.writer.Durable()))
	f.must(f.replicationMgr.SweepSegments(f.ctx))
	if segments := f.segments(); len(segments) != 2 {
		t.Fatalf("a roll in doubt has left %v", segments)
	}
	f.seal()
	f.awaitHealed()
	f.Nodes[2].Kill()
	f.checkLog()
}
