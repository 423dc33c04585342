package wal_test

import (
	"slices"
	"testing"

	"github.com/terntables/tern/internal/registry"
	"github.com/terntables/tern/internal/store/storetest"
	"github.com/terntables/tern/internal/wal"
)

// endRecordsAt makes the records of the log as they were while a segment was open.
func (f *fixture) endRecordsAt(open wal.Segment) {
	for _, seg := range f.segments() {
		if seg.File.Seq > open.File.Seq {
			f.must(f.Registry.ForgetDeletedSegment(f.ctx, seg))
		}
	}
	head, err := f.Registry.Head(f.ctx, f.log)
	f.must(err)
	open.Closed, open.Last, open.Bytes = false, 0, 0
	f.must(f.Registry.AdoptSegment(f.ctx, head, nil, open))
}

func TestRollsThatTheRecordsLackAreAdopted(t *testing.T) {
	f := start(t, 6, 16<<10)
	for len(f.segments()) < 5 {
		f.write(10)
	}
	f.write(1)
	f.declareDead()
	f.endRecordsAt(f.segments()[1])
	for _, wantSome := range []bool{true, false} { // The second attempt finds nothing left to do.
		f.eventually(func() error {
			adopted, err := wal.AdoptLater(f.ctx, f.Registry, f.Client(), f.log.Writer)
			if err == nil && adopted > 0 != wantSome {
				t.Errorf("%d segments were adopted", adopted)
			}
			return err
		})
		f.seal()
	}
	f.checkLog()
}

// The segment's first holders are intact and lack it, since its volume has moved. The new members are restarting.
func TestBugAMovedSegmentIsTakenForDeleted(t *testing.T) {
	f := start(t, 6, 0)
	f.write(10)
	f.declareDead()
	seg := f.segments()[0]
	var members []*storetest.Node
	var former []registry.Holder
	for _, n := range f.Nodes {
		record, err := f.Registry.Store(f.ctx, n.Name)
		f.must(err)
		if slices.ContainsFunc(seg.Holders[:], func(h registry.Holder) bool { return h.Name == n.Name }) {
			members = append(members, n)
		} else {
			former = append(former, registry.Holder{Name: record.Name, Disk: record.Disk, Run: record.Run})
		}
	}
	copy(seg.Holders[:], former)
	f.endRecordsAt(seg)
	for _, n := range members {
		n.Kill()
	}
	if forgotten, err := wal.ForgetDeleted(f.ctx, f.Registry, f.Client(), f.log.Writer); forgotten > 0 || err == nil {
		t.Errorf("%d segments were forgotten, and the error is %v", forgotten, err)
	}
}
