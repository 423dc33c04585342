package wal_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/backoff"
	"github.com/terntables/tern/internal/files"
	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/registry"
	"github.com/terntables/tern/internal/store/storetest"
	"github.com/terntables/tern/internal/stored"
	"github.com/terntables/tern/internal/storerpc"
	"github.com/terntables/tern/internal/testkit"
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

// All three nodes of the last segment boot late after the power cut, and one of them never does.
func TestBugASegmentOnLateNodesIsNotAdopted(t *testing.T) {
	f := start(t, 6, 16<<10)
	for len(f.segments()) < 3 {
		f.write(10)
	}
	f.write(1)
	f.declareDead()
	f.writer.Close()
	segments, client := f.segments(), f.Client()
	f.endRecordsAt(segments[len(segments)-2])
	late := slices.DeleteFunc(slices.Clone(f.Nodes), func(n *storetest.Node) bool {
		return !slices.ContainsFunc(segments[len(segments)-1].Holders[:], func(h registry.Holder) bool { return h.Name == n.Name })
	})
	for _, n := range late {
		n.Kill()
	}
	for _, n := range late {
		for client.View().Node(n.Name).Away() < 20*time.Second {
			f.must(backoff.Sleep(f.ctx, 100*time.Millisecond))
		}
	}
	adopt := func() error {
		_, err := wal.AdoptLater(f.ctx, f.Registry, client, f.log.Writer)
		return err
	}
	if adopt() == nil {
		t.Fatal("the search has ended without any node of the last segment")
	}
	late[0].Start()
	late[1].Start()
	f.eventually(adopt)
	f.eventually(func() error { return wal.Seal(f.ctx, f.Registry, client, f.log.Writer) })
	f.checkLog()
}

// All that the records have has been trimmed, and so have some later segments.
func TestSegmentsAfterATrimmedStretchAreAdopted(t *testing.T) {
	f := start(t, 6, 16<<10)
	f.StopKeeper() // A repair that began before the trim would bring a file back.
	for len(f.segments()) < 6 {
		f.write(10)
	}
	f.write(1)
	segments := f.segments()
	f.must(f.writer.Trim(f.ctx, segments[2].Last))
	f.declareDead()
	f.writer.Close()
	for _, n := range f.Nodes { // Trim gives each node only a second.
		request := &storerpc.DeleteRequest{To: f.Client().View().Node(n.Name).To}
		for _, seg := range segments[:3] {
			request.Names = append(request.Names, stored.Segment(seg.File, seg.Lane))
		}
		_, err := storerpc.Delete.Call(f.ctx, f.Pool, f.Client().View().Node(n.Name).Addr, request)
		f.must(err)
	}
	f.endRecordsAt(segments[0])
	for _, step := range []func(context.Context, *registry.Registry, *files.Client, ids.Incarnation) (int, error){wal.ForgetDeleted, wal.AdoptLater} {
		f.eventually(func() error {
			_, err := step(f.ctx, f.Registry, f.Client(), f.log.Writer)
			return err
		})
	}
	f.seal()
	if first := f.segments()[0]; first.File != segments[3].File {
		t.Errorf("the log begins with %v, not %v", first.File, segments[3].File)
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

// B20. A node has missed the deletion of a trimmed segment, and the records are older than that trim.
func TestBugALeftoverOfATrimHidesTheRestOfTheLog(t *testing.T) {
	f := start(t, 6, 16<<10)
	f.StopKeeper() // These segments were never trimmed from the records, so it would copy their files back.
	for len(f.segments()) < 6 {
		f.write(10)
	}
	f.write(1)
	segments := f.segments()
	f.declareDead()
	f.writer.Close()
	f.endRecordsAt(segments[0])
	for _, n := range f.Nodes {
		node := f.Client().View().Node(n.Name)
		request := &storerpc.DeleteRequest{To: node.To}
		for i, seg := range segments[:3] {
			if i != 1 || n.Name != seg.Holders[0].Name {
				request.Names = append(request.Names, stored.Segment(seg.File, seg.Lane))
			}
		}
		_, err := storerpc.Delete.Call(f.ctx, f.Pool, node.Addr, request)
		f.must(err)
	}
	for _, step := range []func(context.Context, *registry.Registry, *files.Client, ids.Incarnation) (int, error){wal.ForgetDeleted, wal.AdoptLater} {
		f.eventually(func() error {
			_, err := step(f.ctx, f.Registry, f.Client(), f.log.Writer)
			return err
		})
	}
	f.seal()
	if first := f.segments()[0]; first.File != segments[3].File {
		t.Errorf("the log begins with %v, not %v", first.File, segments[3].File)
	}
	f.checkLog()
}

// B20. Nothing has been trimmed. A segment stops short of the next only because a record is damaged in all its copies.
func TestBugDamageIsTakenForATrim(t *testing.T) {
	f := start(t, 3, 16<<10)
	f.StopKeeper()
	for len(f.segments()) < 4 {
		f.write(10)
	}
	f.write(1)
	segments := f.segments()
	f.declareDead()
	f.writer.Close()
	f.endRecordsAt(segments[1])
	for _, n := range f.Nodes {
		n.Disk.Damage(func(name string, data []byte) []byte {
			if at := int(segments[1].Bytes / 2); name == stored.Segment(segments[1].File, segments[1].Lane).String() && at < len(data) {
				data[at] ^= 0x10
			}
			return data
		})
	}
	f.eventually(func() error {
		_, err := wal.AdoptLater(f.ctx, f.Registry, f.Client(), f.log.Writer)
		return err
	})
	if first := f.segments()[0]; first.File != segments[0].File {
		t.Errorf("the log begins with %v: the sound segment %v has been dropped", first.File, segments[0].File)
	}
	if f.trySeal() == nil {
		t.Error("the log has been sealed, and nobody is told of the loss")
	}
}

// What is left of B20. The records lack the last segment, and its first header is damaged in all copies. So it passes for one that never had a record.
func TestBugALaterSegmentWithADamagedFirstHeaderIsDropped(t *testing.T) {
	if testkit.KnownBug(t, 20) {
		return
	}
	f := start(t, 3, 16<<10)
	f.StopKeeper()
	for len(f.segments()) < 2 {
		f.write(1)
	}
	f.write(5)
	segments := f.segments()
	last := segments[len(segments)-1]
	f.declareDead()
	f.writer.Close()
	f.endRecordsAt(segments[len(segments)-2])
	for _, n := range f.Nodes {
		n.Disk.Damage(func(name string, data []byte) []byte {
			if name == stored.Segment(last.File, last.Lane).String() && len(data) > 0 {
				data[stored.HeaderBytes/2] ^= 0x10
			}
			return data
		})
	}
	if _, err := wal.AdoptLater(f.ctx, f.Registry, f.Client(), f.log.Writer); err == nil && f.trySeal() == nil {
		f.checkLog()
	}
}
