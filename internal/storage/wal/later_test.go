package wal_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/store/storetest"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
	"github.com/terntables/tern/internal/storage/wal"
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
	f.StopReplicationMgr() // A repair that began before the trim would bring a file back.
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
			request.Names = append(request.Names, storefmt.Segment(seg.File, seg.Group))
		}
		_, err := storerpc.Delete.Call(f.ctx, f.Pool, f.Client().View().Node(n.Name).Addr, request)
		f.must(err)
	}
	f.endRecordsAt(segments[0])
	f.sealFromOldRecords()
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
	f.StopReplicationMgr() // These segments were never trimmed from the records, so it would copy their files back.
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
				request.Names = append(request.Names, storefmt.Segment(seg.File, seg.Group))
			}
		}
		_, err := storerpc.Delete.Call(f.ctx, f.Pool, node.Addr, request)
		f.must(err)
	}
	f.sealFromOldRecords()
	if first := f.segments()[0]; first.File != segments[3].File {
		t.Errorf("the log begins with %v, not %v", first.File, segments[3].File)
	}
	f.checkLog()
}

// B20. Nothing has been trimmed. A segment stops short of the next only because a record is damaged in all its copies.
func TestBugDamageIsTakenForATrim(t *testing.T) {
	f := start(t, 3, 16<<10)
	f.StopReplicationMgr()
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
			if at := int(segments[1].Bytes / 2); name == storefmt.Segment(segments[1].File, segments[1].Group).String() && at < len(data) {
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

// B20. The records lack the last segment, and its first header is damaged in all copies. So it looks like one that never had a record.
func TestBugALaterSegmentWithADamagedFirstHeaderIsDropped(t *testing.T) {
	f := start(t, 3, 16<<10)
	f.StopReplicationMgr()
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
			if name == storefmt.Segment(last.File, last.Group).String() && len(data) > 0 {
				data[storefmt.HeaderBytes/2] ^= 0x10
			}
			return data
		})
	}
	if _, err := wal.AdoptLater(f.ctx, f.Registry, f.Client(), f.log.Writer); err == nil && f.trySeal() == nil {
		f.checkLog()
	}
}

// harm changes a segment's file on some nodes.
func harm(nodes []*storetest.Node, seg wal.Segment, change func([]byte) []byte) {
	for _, n := range nodes {
		n.Disk.Damage(func(name string, data []byte) []byte {
			if name == storefmt.Segment(seg.File, seg.Group).String() && len(data) > 0 {
				return change(data)
			}
			return data
		})
	}
}

func flipInHeader(data []byte) []byte {
	data[storefmt.HeaderBytes/2] ^= 0x10
	return data
}

// startWithLaterSegments returns a dead writer's segments, of which the records have only the first two.
func startWithLaterSegments(t *testing.T, count int) (*fixture, []wal.Segment) {
	f := start(t, 3, 16<<10)
	f.StopReplicationMgr()
	for len(f.segments()) < count {
		f.write(1)
	}
	f.write(5)
	segments := f.segments()
	f.declareDead()
	f.writer.Close()
	f.endRecordsAt(segments[1])
	return f, segments
}

func (f *fixture) tryAdopt() error {
	_, err := wal.AdoptLater(f.ctx, f.Registry, f.Client(), f.log.Writer)
	return err
}

// B20. The seal waits for a person, who can give up the harmed segment and keep all that came before it.
func TestBugALaterSegmentWithoutAFirstHeaderPutsTheLogInDoubt(t *testing.T) {
	for name, change := range map[string]func([]byte) []byte{
		"flipped": flipInHeader,
		"zeroed":  func(data []byte) []byte { return make([]byte, len(data)) },
		"emptied": func([]byte) []byte { return nil },
	} {
		for _, count := range []int{3, 4} {
			t.Run(fmt.Sprintf("%s, the third of %d", name, count), func(t *testing.T) {
				f, segments := startWithLaterSegments(t, count)
				for _, n := range f.Nodes {
					n.Kill()
					harm([]*storetest.Node{n}, segments[2], change)
					n.Start()
				}
				for range 2 { // A burial repeats its steps under a new leader.
					f.eventually(f.tryAdopt)
					err := f.trySeal()
					if err == nil && f.segments()[0].File == segments[0].File { // After a slow roll, the segment before has all its records too.
						f.checkLog()
						return
					}
					f.wantKind(err, errs.Corrupt)
				}
				f.eventually(func() error { return wal.SealAtALoss(f.ctx, f.Registry, f.Client(), f.log.Writer, nil) })
				f.eventually(f.tryAdopt)
				f.seal()
				var last ids.Position
				for _, seg := range f.segments() {
					f.must(wal.Read(f.ctx, f.Client(), seg, func(position ids.Position, record []byte) error {
						if last++; position != last || !bytes.Equal(record, payload(last)) {
							t.Fatalf("record %d came back wrong, as record %d", last, position)
						}
						return nil
					}))
				}
				if last < segments[1].Last {
					t.Errorf("the log ends at %d, though its sound segments go to %d", last, segments[1].Last)
				}
			})
		}
	}
}

// B20. The only sound copy is on a node that stays away. The search waits for it, and then nothing is lost.
func TestBugALaterSegmentWaitsForItsOnlySoundCopy(t *testing.T) {
	testkit.Slow(t)
	f, segments := startWithLaterSegments(t, 3)
	name, client := storefmt.Segment(segments[2].File, segments[2].Group).String(), f.Client()
	size := func(n *storetest.Node) (bytes int) {
		n.Disk.Damage(func(file string, data []byte) []byte {
			if file == name {
				bytes = len(data)
			}
			return data
		})
		return bytes
	}
	for _, n := range f.Nodes {
		n.Kill()
	}
	nodes := slices.SortedFunc(slices.Values(f.Nodes), func(a, b *storetest.Node) int { return size(b) - size(a) })
	harm(nodes[1:], segments[2], flipInHeader)
	nodes[1].Start()
	nodes[2].Start()
	for client.View().Node(nodes[0].Name).Away() < 20*time.Second {
		f.must(backoff.Sleep(f.ctx, 100*time.Millisecond))
	}
	if _, err := wal.AdoptLater(f.ctx, f.Registry, client, f.log.Writer); err == nil {
		t.Fatal("the search has ended without the only sound copy")
	}
	nodes[0].Start()
	f.eventually(f.tryAdopt)
	f.seal()
	f.checkLog()
}

// A power cut leaves a new segment empty, or with a first record that was never synced. That is no loss.
func TestALaterSegmentThatWasNeverSyncedIsPassedOver(t *testing.T) {
	for name, left := range map[string][]byte{"empty": nil, "cut short": {1, 0, 1}, "zeros": make([]byte, 700)} {
		t.Run(name, func(t *testing.T) {
			f, segments := startWithLaterSegments(t, 2)
			next := segments[len(segments)-1].File
			next.Seq += 100
			for _, n := range f.Nodes {
				n.Kill()
				file, err := n.Disk.Mount().Edit(storefmt.Segment(next, f.log.Group).String())
				f.must(err)
				_, err = file.WriteAt(left, 0)
				f.must(errors.Join(err, file.Sync(), file.Close(), n.Disk.Mount().SyncNames()))
				n.Start()
			}
			f.eventually(f.tryAdopt)
			f.seal()
			f.checkLog()
		})
	}
}

// B20. The nodes refused to end a log at damage that later records prove, even when a person had accepted the loss.
func TestBugALossInTheMiddleOfAnOpenSegmentCannotBeAccepted(t *testing.T) {
	f := start(t, 3, 0)
	f.write(5)
	f.settle()
	sound := f.writer.BytesAfter(0)
	f.write(5)
	f.settle()
	f.declareDead()
	f.writer.Close()
	harm(f.Nodes, f.segments()[0], func(data []byte) []byte {
		flipInHeader(data[sound:])
		return data
	})
	f.wantKind(f.trySeal(), errs.Corrupt)
	f.eventually(func() error { return wal.SealAtALoss(f.ctx, f.Registry, f.Client(), f.log.Writer, nil) })
	if last := f.segments()[0]; !last.Closed || last.Last != 5 || last.Bytes != sound {
		t.Errorf("the log ends with %+v, and not after 5 records of %d bytes", last, sound)
	}
}

// sealFromOldRecords brings the records of the log up to date with the storage nodes, and seals it.
func (f *fixture) sealFromOldRecords() {
	for _, step := range []func(context.Context, *registry.Registry, *files.Client, ids.Incarnation) (int, error){wal.ForgetDeleted, wal.AdoptLater} {
		f.eventually(func() error {
			_, err := step(f.ctx, f.Registry, f.Client(), f.log.Writer)
			return err
		})
	}
	f.seal()
}

// B301. A recovery compares this with a log's writer, which may be older than the node.
func TestBugAFirstDiskCountsAsWipedForEarlierWriters(t *testing.T) {
	f := start(t, 3, 16<<10)
	f.write(1)
	stores, err := f.Registry.Stores(f.ctx)
	f.must(err)
	if len(stores) != 3 || slices.ContainsFunc(stores, func(s registry.Store) bool { return s.IntactSince != 0 }) {
		t.Errorf("no disk has been found empty or old, and the records are %+v", stores)
	}
}
